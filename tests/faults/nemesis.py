"""The faults. Each starts from a settled cluster, breaks it, and then undoes what it did.

Where the cluster should come through by itself, progress is demanded *while* the fault lasts.
Sleeps here choose when a fault strikes or how long it lasts; no test waits by them.
"""

import contextlib
import itertools
import math
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random

import stratus
from stratus.local.node import LocalNode

from .clients import PATIENCE_S
from .rig import Rig
from .workload import Columns, Workload

Fault = Callable[[Rig, Random], None]

FAULTS: dict[str, Fault] = {}


def fault(strike: Fault) -> Fault:
    FAULTS[strike.__name__] = strike
    return strike


def inflict(name: str, rig: Rig, random: Random) -> None:
    """One fault, at a random moment of the work, and the recovery from it."""
    time.sleep(random.uniform(0, 0.5))
    with rig.recorder.call("fault", name=name) as call:
        FAULTS[name](rig, random)
    assert call.ok, f"{name}: {call.message}"
    rig.settle()


def _victim(rig: Rig, random: Random) -> LocalNode:
    """The leader, a voter or any node, equally often."""
    role = random.choice(["leader", "voter", None])
    return random.choice(rig.having(role) if role else rig.nodes)


def _two_victims(rig: Rig, random: Random) -> list[LocalNode]:
    first = _victim(rig, random)
    return [first, random.choice(rig.others([first]))]


def _start(nodes: list[LocalNode], random: Random) -> None:
    for node in random.sample(nodes, len(nodes)):
        node.start()


@fault
def kill(rig: Rig, random: Random) -> None:
    (node := _victim(rig, random)).kill()
    rig.progress()
    node.start()


@fault
def kill_the_leader_and_its_heir(rig: Rig, random: Random) -> None:
    (first := rig.having("leader")[0]).kill()
    (second := rig.having("leader")[0]).kill()
    rig.progress()
    _start([first, second], random)


@fault
def crash_again_and_again(rig: Rig, random: Random) -> None:
    """Each crash falls in the recovery from the last."""
    node = _victim(rig, random)
    for _ in range(5):
        node.kill()
        node.start()
        time.sleep(random.uniform(0, 0.4))


@fault
def pause(rig: Rig, random: Random) -> None:
    (node := _victim(rig, random)).pause()
    rig.progress()
    with rig.ambush(node):
        node.resume()


@fault
def pause_until_given_up(rig: Rig, random: Random) -> None:
    """It wakes believing all that it did, the leader perhaps, when its promises are long void."""
    node = _victim(rig, random)
    id = node.id
    node.pause()
    rig.until(
        lambda: any(n["id"] == id and n["status"] != "down" for n in rig.cluster.status()["nodes"])
    )
    rig.progress()
    with rig.ambush(node):
        node.resume()


@fault
def stutter(rig: Rig, random: Random) -> None:
    """Pauses of about the length at which a node is taken to be late."""
    for _ in range(20):
        (node := random.choice(rig.nodes)).pause()
        time.sleep(random.uniform(0.05, 0.7))
        node.resume()


@fault
def kill_everything(rig: Rig, random: Random) -> None:
    rig.kill(rig.nodes)
    _start(rig.nodes, random)


@fault
def kill_a_majority(rig: Rig, random: Random) -> None:
    voters = rig.having("voter")
    dead = random.sample(voters, len(voters) // 2 + 1)
    rig.kill(dead)
    with rig.minority(rig.others(dead)):
        pass
    _start(dead, random)


@fault
def wipe(rig: Rig, random: Random) -> None:
    (node := _victim(rig, random)).wipe()
    if random.random() < 0.5:
        rig.progress()
    node.start()


@fault
def destroy_two_machines(rig: Rig, random: Random) -> None:
    """They vanish without closing a connection. Most pairs share both copies of some block."""
    pair = _two_victims(rig, random)
    rig.isolate(pair)
    rig.kill(pair)
    for node in pair:
        node.wipe()
    rig.progress()
    rig.cut([])
    _start(pair, random)


@fault
def roll_back(rig: Rig, random: Random) -> None:
    node = _victim(rig, random)
    rig.copy_disk(node, rig.folder / "snapshot")
    rig.progress()
    rig.swap_disk(node, rig.folder / "snapshot")
    with rig.ambush(node):
        node.start()


@fault
def restart_everything_with_one_bad_disk(rig: Rig, random: Random) -> None:
    """A voter forgets what it has promised, and nobody is left running to remember it."""
    node = random.choice(rig.having(random.choice(["leader", "voter"])))
    rig.copy_disk(node, rig.folder / "snapshot")
    rig.progress()
    rig.kill(rig.nodes)
    if random.random() < 0.7:
        rig.swap_disk(node, rig.folder / "snapshot")
    else:
        node.wipe()
    _start(rig.nodes, random)


@fault
def tempt_an_old_disk_to_vote(rig: Rig, random: Random) -> None:
    """Two voters miss some commits. Then they are left with only a third, whose disk has forgotten
    them too. The three are a majority, and would elect a leader that lacks those commits."""
    forgetful, *behind = random.sample(rig.having("voter"), 3)
    rig.copy_disk(forgetful, rig.folder / "snapshot")
    rig.kill(behind)
    rig.progress()
    rig.kill(rig.nodes)
    rig.swap_disk(forgetful, rig.folder / "snapshot")
    _start([forgetful, *behind], random)
    with rig.minority([forgetful, *behind]):
        time.sleep(2)
    _start(rig.nodes, random)


@fault
def swap_in_another_clusters_disk(rig: Rig, random: Random) -> None:
    """The node must refuse it, and its operator then empties it."""
    foreign = rig.folder / "foreign"
    if not foreign.exists():
        stratus.LocalCluster(3, foreign, threads=1).close()
    node = _victim(rig, random)
    rig.swap_disk(node, foreign / "nodes" / "0")
    node.spawn(found=False)
    rig.until(lambda: node.running)
    assert node.returncode > 0, "it should say why it stops"
    node.wipe()
    node.start()


@fault
def flip_bits(rig: Rig, random: Random) -> None:
    """Under a running node or a stopped one. A start verifies the whole disk, so this ends with
    one: rot that nobody has found yet would make a later fault more than is promised."""
    node = _victim(rig, random)
    if random.random() < 0.3:
        node.kill()
    files = [path for path in sorted(node.dir.iterdir()) if path.suffix != ".new"]
    for path in random.sample(files, random.randint(1, len(files))):
        _flip(path, random)
    rig.progress()
    node.kill()
    node.start()


def _flip(path: Path, random: Random) -> None:
    with path.open("r+b", buffering=0) as file:
        # Much of a file may be free space, so there are enough flips to hit what is in use.
        size_bytes = path.stat().st_size
        for _ in range(min(size_bytes, 1 + size_bytes // random.choice([8192, 65_536]))):
            file.seek(at := random.randrange(size_bytes))
            if byte := file.read(1):
                file.seek(at)
                file.write(bytes([byte[0] ^ 1 << random.randrange(8)]))


@fault
def fail_a_disk(rig: Rig, random: Random) -> None:
    rig.fail_disk(node := _victim(rig, random))
    rig.progress()
    rig.fail_disk(node, False)


@fault
def fail_every_disk(rig: Rig, random: Random) -> None:
    for node in rig.nodes:
        rig.fail_disk(node)
    refused = rig.clients.observe(f"unflushable-{random.random()}", random.choice(rig.nodes).url)
    assert not refused.ok, "a batch was acknowledged that no disk could take"
    for node in rig.nodes:
        rig.fail_disk(node, False)


@fault
def cut_off_a_minority(rig: Rig, random: Random) -> None:
    minority = _two_victims(rig, random)[: random.randint(1, 2)]
    rig.isolate(minority)
    with rig.minority(minority):
        rig.progress()
    with rig.ambush(minority[0]):
        rig.cut([])


@fault
def cut_one_way(rig: Rig, random: Random) -> None:
    """A node is deaf, or else dumb."""
    node = _victim(rig, random)
    is_deaf = random.random() < 0.5
    rig.cut((other, node) if is_deaf else (node, other) for other in rig.others([node]))
    with rig.minority([node]):
        rig.progress()
    rig.cut([])


@fault
def cut_between_two(rig: Rig, random: Random) -> None:
    """Both still reach all the others, so neither looks dead."""
    one, other = _two_victims(rig, random)
    rig.cut([(one, other), (other, one)])
    rig.progress()
    rig.progress()
    rig.cut([])


@fault
def flap(rig: Rig, random: Random) -> None:
    for _ in range(6):
        rig.isolate(random.sample(rig.nodes, random.randint(1, len(rig.nodes) // 2)))
        time.sleep(random.uniform(0.05, 1.5))
        rig.cut([])
        time.sleep(random.uniform(0, 0.3))


@fault
def mayhem(rig: Rig, random: Random) -> None:
    """Any number of faults at once, and each in the midst of others. One disk may forget."""
    forgetful = random.choice(rig.nodes)
    rig.copy_disk(forgetful, rig.folder / "snapshot")
    for _ in range(25):
        node = random.choice(rig.nodes)
        match random.choice(["kill", "pause", "disk", "cut", "heal", "mend", "mend", "mend"]):
            case "kill" if node is forgetful:
                rig.swap_disk(node, rig.folder / "snapshot")
            case "kill":
                node.kill()
            case "pause":
                node.pause()
            case "disk" if node.running:
                rig.fail_disk(node)
            case "cut":
                rig.cut(p for p in itertools.permutations(rig.nodes, 2) if random.random() < 0.15)
            case "heal":
                rig.cut([])
            case _:
                for ailing in random.sample(rig.nodes, 2):
                    _mend(rig, ailing)
        time.sleep(random.uniform(0, 0.5))
    rig.cut([])
    for node in rig.nodes:
        _mend(rig, node)


def _mend(rig: Rig, node: LocalNode) -> None:
    node.resume()
    node.start()
    rig.fail_disk(node, False)


@fault
def drain_two_and_destroy_their_disks(rig: Rig, random: Random) -> None:
    """What has left in good order is not missed, even when another machine is then lost."""
    drained = _two_victims(rig, random)
    for node in drained:
        node.end(signal.SIGTERM, PATIENCE_S)
        assert node.returncode == 0, f"{node} did not drain; see {node.log}"
        node.wipe()
    (lost := random.choice(rig.others(drained))).wipe()
    rig.progress()
    _start([*drained, lost], random)


@fault
def crash_while_draining(rig: Rig, random: Random) -> None:
    node = _victim(rig, random)
    node.signal(signal.SIGTERM)
    time.sleep(random.uniform(0, 0.2))
    (crashed := random.choice([node, _victim(rig, random)])).kill()
    rig.progress()
    crashed.start()
    if crashed is not node:
        rig.until(lambda: node.running)
        node.start()


@contextlib.contextmanager
def _wanting_every_node(rig: Rig, nodes: int) -> Iterator[tuple[Callable, Callable]]:
    """The blocks of a running simulation that is promised all of `nodes`, and a way to settle.

    It is the clients', unless docs/operations.md lets one so small keep to a few. Then a larger
    one runs beside it.
    """
    if nodes <= 8 or math.prod(rig.clients.workload.shape) * 16 >= nodes * (256 << 10):
        yield rig.clients.patient.blocks, rig.settle
        return
    large, storm = Workload(rig.clients.workload.seed, (24, 96, 128)), stratus.models.storm
    sim = rig.cluster.simulation("large", storm, large.initial(), progress=False)
    batches: list[tuple[int, Columns]] = []

    def observe() -> int:
        batch = large.batch(id := str(len(batches)))
        batches.append((sim.observe(batch, id).first_iteration, batch))
        return batches[-1][0]

    def settle() -> None:
        # A run that never rests is seldom without a new anchor that awaits its third copy.
        sim.cancel()
        rig.settle()
        sim.run(10**6, wait=False)

    first = observe()
    sim.run(10**6, wait=False)
    sim.wait(first, timeout_s=PATIENCE_S)
    observe()
    yield sim.blocks, settle
    state = sim.read(sim.wait(observe() + 2, timeout_s=PATIENCE_S)).load()
    sim.delete()
    expected = stratus.reference(storm, large.initial(), batches, until=state.stratus_iteration)
    for name in state.data_vars:
        assert state[name].values.tobytes() == expected[name].values.tobytes(), name


@fault
def replace_a_node(rig: Rig, random: Random) -> None:
    """A new machine joins while another crashes, and then an old one leaves for good."""
    with _wanting_every_node(rig, len(rig.nodes) + 1) as (blocks, settle):
        (crashed := _victim(rig, random)).kill()
        rig.nodes.append(new := rig.cluster.add_node())
        crashed.start()
        rig.until(lambda: new.id not in {block["node"] for block in blocks()})
        settle()
        # Later nodes are told of the first few only, so one of those always stays.
        old = random.choice(rig.nodes[1:-1])
        old.end(signal.SIGTERM, PATIENCE_S)
        assert old.returncode == 0, f"{old} did not drain; see {old.log}"
        rig.nodes.remove(old)
        rig.clients.urls[rig.clients.urls.index(old.url)] = new.url
        old.wipe()
