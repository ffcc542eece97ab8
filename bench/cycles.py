"""The timed part: load the initial state, then run each cycle under its scenario.

Every rank runs this code, and rank 0 takes the times.
"""

import json
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import numpy as np

import stratus
from bench import check, faults, figures, job
from bench.counters import NodeCounters
from bench.faults import Fault, FaultInjector
from bench.job import Box
from bench.ranks import Ranks
from bench.readers import Readers, composite_s
from bench.scenarios import SCENARIOS, Scenario
from bench.senders import Senders
from bench.site import Site
from bench.users import Experiment, Users
from bench.variants import MODELS
from stratus.synthetic import SyntheticStorm

_NAME = "storm"
_MAX_LOADERS = 100


@dataclass
class Record:
    """The measurements that rank 0 has collected by the end of a run."""

    start_up: dict = field(default_factory=dict)
    cycles: list[dict] = field(default_factory=list)
    reads: list = field(default_factory=list)
    experiments: list[Experiment] = field(default_factory=list)
    #: The results to check: the digest of the whole state after each cycle, or else windows.
    digests: list[str] = field(default_factory=list)
    steps: list[check.Step] = field(default_factory=list)
    first_cycle_window: dict | None = None
    #: Whether the steps took the fast path, and with which instructions.
    path: dict = field(default_factory=dict)


class Day:
    """A forecast day: consecutive cycles of one simulation."""

    def __init__(self, args: Namespace, storm: SyntheticStorm, ranks: Ranks, site: Site) -> None:
        self._args, self._storm, self._ranks, self._site = args, storm, ranks, site
        self._injector = FaultInjector(site, ranks)
        self._clocks: list[tuple[float, float]] = []
        self._sampled: list[check.Step] = []
        self._slow_node, self._unlucky_node = map(
            int, np.random.default_rng(storm.seed).integers(args.nodes, size=2)
        )
        self.record = Record()

    def run(self) -> Record:
        scenario = SCENARIOS[self._args.scenario]
        idle = self._ranks.gather_lists(self._site.usage())
        start = time.monotonic()
        self._sim = self._load()
        if self._ranks.leads:
            self.record.start_up = figures.start_up(idle, time.monotonic() - start)
        readers = Readers(self._sim, len(self._ranks.share(scenario.readers)))
        try:
            if scenario.calm_first:
                self._cycle(0, SCENARIOS["calm"])
            numbers = self._user_numbers(scenario.users)
            users = Users(self._site.cluster, numbers, self._storm.seed + 1)
            for cycle in range(self._args.cycles):
                is_calm = scenario.map_readers and cycle % 2
                self._cycle(scenario.calm_first + cycle, SCENARIOS["calm"] if is_calm else scenario)
            experiments = self._ranks.gather_lists(users.stop(self._clocks))
            self.record.experiments = [Experiment(*each) for each in experiments]
            self.record.reads = self._ranks.gather_lists(readers.stop(self._clocks))
        finally:
            self._injector.close()
        return self.record

    def _user_numbers(self, count: int) -> list[int]:
        """The users that this machine runs. If there are spare machines, only they run users."""
        ranks, spare = self._ranks, self._args.spare
        ours = ranks.share(count)
        if spare:
            ours = [n for n in range(count) if self._args.nodes + n % spare == ranks.rank]
        return list(ours)

    def _load(self) -> stratus.Simulation:
        job.say("loading the initial state")
        loaders = min(self._ranks.size, _MAX_LOADERS)
        for part in self._ranks.share(loaders):
            self._site.cluster.simulation(
                _NAME,
                MODELS[self._args.model],
                initial=self._storm.initial,
                shape=self._storm.shape,
                retention=self._args.retention,
                priority=1,
                part=(part, loaders),
            )
        self._ranks.barrier()
        sim = self._site.cluster.open(_NAME)
        sim.wait(0, timeout_s=self._args.timeout_s)
        if self._ranks.leads:
            # The first read imports xarray. Do that now, so that it takes no CPU from a timed
            # cycle.
            check.read(sim.read(0), check.windows(self._storm, 0)["corner"])
        if SCENARIOS[self._args.scenario].map_readers:
            # So is the product compiled.
            composite_s(sim, 0)
        return sim

    def _cycle(self, cycle: int, scenario: Scenario) -> None:
        ranks, site = self._ranks, self._site
        senders = Senders(self._sim, self._storm, cycle, ranks, scenario.small_batches)
        # Restart wiped nodes just before the cycle, so that the cycle includes refilling them.
        ranks.barrier()
        restarted = self._injector.revive()
        if scenario.slow_node:
            self._injector.slow(self._slow_node)
        usage = ranks.gather_lists(site.usage(self._injector.unpowered))
        counters = NodeCounters(site, restarted) if ranks.leads else None

        job.say(f"starting cycle {cycle + 1}")
        ranks.barrier()
        timing = figures.Timing(start=time.monotonic())
        ranks.broadcast()
        pool, last = ThreadPoolExecutor(max(scenario.map_readers, 1)), cycle * job.ITERATIONS
        maps = [
            pool.submit(composite_s, self._sim, last) for _ in ranks.share(scenario.map_readers)
        ]
        self._ingest(senders, scenario, timing)
        if counters is None:
            self._injector.inflict(())
        else:
            self._iterate(cycle, scenario, counters, timing)
        ranks.broadcast()
        self._clocks.append((timing.start, time.monotonic()))
        if scenario.map_readers:
            timing.map_reads_s = ranks.gather_lists([it.result() for it in maps])

        self._injector.resume()
        usages = usage, ranks.gather_lists(site.usage(self._injector.unpowered))
        if counters is not None:
            counters.finish()
            self.record.cycles.append(figures.cycle(self._storm, cycle, timing, counters, usages))
            # Print each cycle now, so that an interrupted run still gives some results.
            job.say(f"cycle {cycle + 1}: {json.dumps(figures.rounded(self.record.cycles[-1]))}")
            profile = self._sim.profile()
            self.record.path = {"path": profile.path, "path_instructions": profile.instructions}
            self._keep_answer(cycle)
        ranks.barrier()

    def _ingest(self, senders: Senders, scenario: Scenario, timing: figures.Timing) -> None:
        senders.go()
        senders.wait_half()
        if scenario.small_batches:
            self._ranks.gather()
            timing.killed_s = timing.elapsed_s()
            timing.faults += self._injector.inflict([Fault([self._unlucky_node])])
        timing.acks = self._ranks.gather_lists(senders.acks(), among=senders.sending_ranks)
        timing.ingested_s = timing.elapsed_s()

    def _iterate(
        self, cycle: int, scenario: Scenario, counters: NodeCounters, timing: figures.Timing
    ) -> None:
        sim, before = self._sim, cycle * job.ITERATIONS
        until = max(first for first, *_ in timing.acks) + job.ITERATIONS - 1
        sim.run(until, wait=False)

        calm_s = self.record.cycles[0]["median_iteration_s"] if self.record.cycles else 0
        # A `with` block would wait for the other threads for ever if the cycle stalled.
        pool = ThreadPoolExecutor()
        schedule = faults.schedule(scenario, sim, before, counters, calm_s, self._args.rack)
        inflicted = pool.submit(self._injector.inflict, schedule)
        windowed = self._args.check == "windows"
        sampled = pool.submit(check.sample, sim, self._storm, cycle) if windowed else None
        followed = pool.submit(self._follow, before, timing)
        marked = pool.submit(self._mark, before + 1, counters)
        pool.shutdown(wait=False)
        sim.wait(until, timeout_s=self._args.timeout_s)
        timing.cycle_s = timing.elapsed_s()
        if SCENARIOS[self._args.scenario].map_readers:
            timing.composite_s = composite_s(sim, until)
        followed.result()
        marked.result()
        timing.faults += inflicted.result()
        self._sampled = (sampled.result() if sampled else None) or []

    def _mark(self, first: int, counters: NodeCounters) -> None:
        self._sim.wait(first)
        counters.mark_first_commit()

    def _follow(self, before: int, timing: figures.Timing) -> None:
        """Records each commit's time. Commits that are seen together get evenly spaced times."""
        seen, last = before, before + job.ITERATIONS
        while seen < last:
            newest, now_s = min(self._sim.wait(seen + 1), last), timing.elapsed_s()
            then_s = timing.commits_s[-1] if timing.commits_s else now_s
            timing.longest_gap_s = max(timing.longest_gap_s, now_s - then_s)
            timing.commits_s += np.linspace(then_s, now_s, newest - seen + 1)[1:].tolist()
            if newest // 10 > seen // 10:
                job.say(f"iteration {newest} at {now_s:.1f} s")
            seen = newest

    def _keep_answer(self, cycle: int) -> None:
        until = (cycle + 1) * job.ITERATIONS
        state = self._sim.read(until)
        if self._args.check == "windows":
            # Reading a superseded commit replays the cycle, so the counters are read before this.
            self.record.steps += self._sampled or check.steps(
                self._storm, cycle, self._sim.read(until - 1), state
            )
        if self._args.check == "whole":
            self.record.digests.append(job.digest(check.read(state, Box.whole(self._storm.shape))))
        elif cycle == 0:
            box = check.windows(self._storm, 0)["edge"]
            digest = job.digest(check.read(state, box))
            self.record.first_cycle_window = {"box": box, "digest": digest, "even": self._args.even}
