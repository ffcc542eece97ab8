"""Times cycles of the storm, back to back, while something disturbs a local cluster.

python -m bench.disturbances sweep restarts far-witness lost-room

Each ends with a JSON line. `over_calm` is the slowest disturbed cycle over the median calm one.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import math
import random
import statistics
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pyarrow as pa

import stratus
from stratus.local import LocalNode
from stratus.synthetic import SyntheticStorm

ITERATIONS = 50
CALM_CYCLES = 4
DISTINCT_CYCLES = 3
WITNESS_DELAY_S = 0.04

Result = dict[str, Any]


class Forecast:
    """Runs cycles in the background, and records when each cycle and each commit ended."""

    def __init__(self, cluster: stratus.Cluster, args: argparse.Namespace) -> None:
        ny = round(180 * math.sqrt(args.shares))
        shape = (100, ny, round(180 * 280 * args.shares / ny))
        storm = SyntheticStorm(shape, round(750_000 * args.shares), args.seed)
        options: dict[str, Any] = {"shape": shape, "priority": args.priority, "retention": 50}
        self.sim = cluster.simulation("storm", stratus.models.storm, storm.initial, **options)
        self.cycles: list[tuple[float, float]] = []
        self.commits: list[tuple[float, int]] = [(time.monotonic(), 0)]
        self._tables = [_tables(storm, cycle) for cycle in range(DISTINCT_CYCLES)]
        self._is_over = False
        self._pool = ThreadPoolExecutor(10)
        self._tasks = [self._pool.submit(self._cycle), self._pool.submit(self._watch)]

    def close(self) -> None:
        self._is_over = True
        for task in self._tasks:
            task.result()

    def until(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            for task in (it for it in self._tasks if it.done()):
                task.result()
            time.sleep(0.005)

    def cycles_s(self, since: float, more: int) -> list[float]:
        """The cycles that were under way `since` then, once `more` further ones have ended."""
        goal = len(self.cycles) + more
        self.until(lambda: len(self.cycles) >= goal)
        return [round(end - start, 2) for start, end in self.cycles if end > since]

    def calm_s(self) -> list[float]:
        self.cycles_s(0, 2)
        return self.cycles_s(time.monotonic(), CALM_CYCLES)

    def longest_gap_s(self, since: float) -> float:
        """The longest time between two commits of one cycle."""
        pairs = [(a, b) for a, b in itertools.pairwise(self.commits) if a[1] % ITERATIONS]
        return round(max(b[0] - a[0] for a, b in pairs if b[0] > since), 2)

    def _cycle(self) -> None:
        for cycle in itertools.takewhile(lambda _: not self._is_over, itertools.count()):
            start, tables = time.monotonic(), self._tables[cycle % DISTINCT_CYCLES]
            send = self.sim.observe
            sent = [self._pool.submit(send, it, id=f"{cycle}-{n}") for n, it in enumerate(tables)]
            for batch in sent:
                batch.result()
            self.sim.run(ITERATIONS * (cycle + 1), wait=False)
            self.sim.wait(ITERATIONS * (cycle + 1))
            self.cycles.append((start, time.monotonic()))

    def _watch(self) -> None:
        while not self._is_over:
            with contextlib.suppress(stratus.Error):
                newest = self.sim.wait(self.commits[-1][1] + 1, timeout_s=1)
                self.commits.append((time.monotonic(), newest))


def sweep(args: argparse.Namespace) -> Result:
    """Many users' forks all ask to run. Each must end with the reference's bits."""
    tiny, model, until = SyntheticStorm((12, 45, 70), 6000, args.seed), stratus.models.storm, 11
    tables, initial = _tables(tiny, 0), tiny.initial(*[slice(None)] * 3)
    with _cluster(args) as cluster, ThreadPoolExecutor(32) as pool:
        tokens = [cluster.create_token(f"user{n}", "write") for n in range(args.users)]
        users = [stratus.connect(cluster.dir, token) for token in tokens]
        bases = [it.simulation(f"base{n}", model, initial) for n, it in enumerate(users)]
        for base in bases:
            for number, table in enumerate(tables):
                base.observe(table, id=str(number))
            base.run(1)
        forks = list(pool.map(lambda n: bases[n % len(bases)].fork(f"f{n}"), range(args.forks)))
        with contextlib.closing(Forecast(cluster, args)) as forecast:
            calm_s, began = forecast.calm_s(), time.monotonic()
            list(pool.map(lambda fork: fork.run(until, wait=False), forks))
            asking_s = time.monotonic() - began
            cycles_s = forecast.cycles_s(began, CALM_CYCLES)
        print(f"calm {calm_s}, asked in {asking_s:.1f} s, then {cycles_s}", file=sys.stderr)
        began = time.monotonic()
        list(pool.map(lambda fork: fork.wait(until), forks))
        rest_s = time.monotonic() - began
        right = stratus.reference(model, initial, [(1, it) for it in tables], until)
        are_right = pool.map(lambda fork: _has_bits(fork.read(until), right), forks)
        times = {"asking_s": round(asking_s, 1), "rest_s": round(rest_s, 1)}
        return _compare(calm_s, cycles_s) | times | {"correct": all(are_right)}


def restarts(args: argparse.Namespace) -> Result:
    """Each node is stopped and started in turn, as soon as the last is healthy."""
    with _cluster(args) as cluster, contextlib.closing(Forecast(cluster, args)) as forecast:
        calm_s, began = forecast.calm_s(), time.monotonic()
        for node in cluster.nodes:
            node.kill() if args.kill else node.stop()
            node.start()
            node.wait()
        restarts_s = round(time.monotonic() - began, 1)
        result = _compare(calm_s, forecast.cycles_s(began, 2))
        return result | {"restarts_s": restarts_s, "gap_s": forecast.longest_gap_s(began)}


def far_witness(args: argparse.Namespace) -> Result:
    """The calls to a witness take 40 ms longer each way, in every other pair of cycles."""
    times_s: dict[float, list[float]] = {0: [], WITNESS_DELAY_S: []}
    link = DelayedLink()
    with (
        _cluster(args, racks=2, witness=True, place=link.lead_to) as cluster,
        contextlib.closing(Forecast(cluster, args)) as forecast,
    ):
        forecast.cycles_s(0, 2)
        for link.delay_s in [*times_s] * 3:
            times_s[link.delay_s] += forecast.cycles_s(time.monotonic(), DISTINCT_CYCLES)
    near_s, far_s = times_s.values()
    return _compare(near_s, far_s) | {"mean_over_calm": round(sum(far_s) / sum(near_s), 3)}


def lost_room(args: argparse.Namespace) -> Result:
    """The leader's room falls silent in mid-cycle, and then the other, beside a far witness."""
    gaps_s, link = [], DelayedLink(WITNESS_DELAY_S)
    with (
        _cluster(args, racks=2, witness=True, place=link.lead_to) as cluster,
        contextlib.closing(Forecast(cluster, args)) as forecast,
    ):
        for has_leader in (True, False):
            forecast.cycles_s(0, 2)
            forecast.until(lambda: cluster.status()["racks"]["can_lose_one"])
            leads = next(it["rack"] for it in cluster.status()["nodes"] if it["leader"])
            room = [it for it in cluster.nodes if it.rack and (it.rack == leads) == has_leader]
            forecast.until(lambda: 20 <= forecast.commits[-1][1] % ITERATIONS < 35)
            began = time.monotonic()
            for node in room:
                node.pause()
            forecast.cycles_s(began, 2)
            gaps_s.append(forecast.longest_gap_s(began))
            for node in room:
                node.wipe()
                node.start()
            cluster.wait()
    return {"gaps_s": gaps_s}


class DelayedLink:
    """A proxy before the witness, which holds back all bytes for `delay_s`."""

    def __init__(self, delay_s: float = 0) -> None:
        self.delay_s = delay_s
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def lead_to(self, node: LocalNode) -> None:
        async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError), contextlib.closing(writer):
                back, onward = await asyncio.open_connection(node.ip, node.port)
                await asyncio.gather(self._pump(reader, onward), self._pump(back, writer))

        if node.witness:
            serving = asyncio.start_server(join, node.ip, 0)
            self._server = asyncio.run_coroutine_threadsafe(serving, self._loop).result()
            node.advertise = f"{node.ip}:{self._server.sockets[0].getsockname()[1]}"

    async def _pump(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        due = 0.0
        while data := await reader.read(1 << 20):
            due = max(due + 1e-6, self._loop.time() + self.delay_s)
            self._loop.call_at(due, writer.write, data)
        self._loop.call_at(due + 1e-6, writer.close)


@contextlib.contextmanager
def _cluster(
    args: argparse.Namespace, place: Callable[[LocalNode], None] = lambda _: None, **options: Any
) -> Iterator[stratus.LocalCluster]:
    def configure(node: LocalNode) -> None:
        node.ip = f"127.0.1.{1 + node.index}"
        place(node)

    limits: dict[str, Any] = {"threads": args.threads, "memory": args.memory, "disk": "16GB"}
    with stratus.LocalCluster(args.nodes, configure=configure, **limits, **options) as cluster:
        yield cluster


def _tables(storm: SyntheticStorm, cycle: int) -> list[pa.Table]:
    return [pa.table(storm.batch(cycle, number)) for number in range(storm.batches)]


def _has_bits(state: Any, right: Any) -> bool:
    return all(state[name].values.tobytes() == right[name].values.tobytes() for name in right)


def _compare(calm_s: list[float], cycles_s: list[float]) -> Result:
    over_calm = round(max(cycles_s) / statistics.median(calm_s), 2)
    return {"calm_s": calm_s, "cycles_s": cycles_s, "over_calm": over_calm}


def main() -> None:
    cases = {it.__name__.replace("_", "-"): it for it in (sweep, restarts, far_witness, lost_room)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=cases)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--threads", type=int, default=1, help="of each node")
    parser.add_argument("--memory", default="1GiB", help="of each node")
    parser.add_argument("--kill", action="store_true", help="restart with no planned stop")
    parser.add_argument("--priority", type=int, default=1)
    parser.add_argument("--shares", type=float, default=2)
    parser.add_argument("--forks", type=int, default=2000)
    parser.add_argument("--users", type=int, default=40)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    args = parser.parse_args()
    results = []
    for name in args.cases:
        results.append({"case": name, "seed": args.seed} | cases[name](args))
        print(json.dumps(results[-1]), flush=True)
    raise SystemExit(not all(result.get("correct", True) for result in results))


if __name__ == "__main__":
    main()
