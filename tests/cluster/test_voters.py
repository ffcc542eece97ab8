"""Which machines vote, and the failures that they survive with no operator."""

import signal

import pytest

import stratus
from cluster.cases import assert_same_bits, eventually, nudging
from cluster.voting import (
    CASE,
    assert_unavailable,
    await_demotion,
    commit_and_cut_power,
    complaint,
    create_token_at,
    cut_power,
    declaration,
    start,
    voting,
    wait_for_one_declaration,
    waits_for,
)


@pytest.mark.parametrize(("machines", "lost"), [(4, 1), (6, 2), (8, 2)])
def test_a_power_cut_that_destroys_voters_needs_no_operator(machines, lost):
    with stratus.LocalCluster(machines, threads=1) as cluster:
        voters = voting(cluster)
        assert len(voters) == min(machines, 7)
        simulation, before = commit_and_cut_power(cluster)
        start(node for node in cluster.nodes if node not in voters[:lost])
        simulation.run(4)
        assert_same_bits(simulation.read(3), before)


@pytest.mark.parametrize("how", ["kill", "pause"])
def test_two_machines_restart_in_any_way_once_the_third_has_been_off_for_a_while(how):
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        before = simulation.run(3).load()
        *rest, off = cluster.nodes
        await_demotion(cluster, getattr(off, how), voters=2)
        with stratus.connect([it.url for it in rest], cluster.token, discover=False) as client:
            for iteration, restarted in enumerate([rest[:1], rest[1:], rest], 4):
                cut_power(restarted)
                start(restarted)
                client.open("cycle").run(iteration)
        off.kill()
        rest[0].wipe()
        wait_for_one_declaration(cluster, rest[1], rest[0])
        assert simulation.committed == 6
        simulation.run(7)
        assert_same_bits(simulation.read(3), before)


@pytest.mark.parametrize("how", ["kill", "wipe"])
def test_any_machine_may_stop_once_a_returning_voter_is_healthy(how):
    with stratus.LocalCluster(3, threads=1) as cluster:
        stopped, staying, returning = cluster.nodes
        await_demotion(cluster, getattr(returning, how), voters=2)
        returning.start()
        returning.wait()
        stopped.kill()
        create_token_at(cluster, staying, "confirmed")


def test_a_demoted_voter_does_not_stand_in_for_one_that_stopped_before_it_returned():
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        stopped, staying, returning = cluster.nodes
        await_demotion(cluster, returning.kill, voters=2)
        before = simulation.run(3).load()
        stopped.kill()
        returning.start()
        declaration(staying, stopped)
        assert_unavailable(cluster, staying)
        stopped.start()
        cluster.wait()
        assert_same_bits(simulation.read(), before)


@pytest.mark.parametrize("machines", [4, 8])
def test_a_voter_drains_while_the_only_machine_that_could_take_its_vote_is_down(machines):
    with stratus.LocalCluster(machines, threads=1) as cluster:
        voters = voting(cluster)
        *_, leaving, down = sorted(cluster.nodes, key=lambda node: node not in voters)
        down.kill()
        leaving.signal(signal.SIGTERM)
        eventually(lambda: not leaving.running)
        assert leaving.returncode == 0
        create_token_at(cluster, voters[0], "confirmed")


def test_a_moved_node_whose_known_members_have_all_left_joins_once_it_is_told_of_one():
    with stratus.LocalCluster(3, threads=1) as cluster:
        *first, away = cluster.nodes
        away_id = away.id
        away.kill()
        new = [cluster.add_node() for _ in range(2)]
        cluster.remove(away_id)
        for node in first:
            node.stop(drain=True)
        # This keeps the new nodes' addresses out of its `--join`.
        for node in new:
            node.advertise = first[0].address
        away.ip = "127.0.0.2"
        away.start()
        waits_for(away, *first)
        create_token_at(cluster, new[0], "kept")

        away.kill()
        for node in new:
            node.advertise = None
        away.start()
        away.wait()
        with stratus.connect(away.url, cluster.token, discover=False) as client:
            assert "kept" in [token["name"] for token in client.tokens()]


def test_a_node_that_is_no_voter_names_the_missing_voters_whether_or_not_it_restarted():
    with stratus.LocalCluster(5, machines=3, threads=1) as cluster:
        votes = {node["address"] for node in cluster.status()["nodes"] if node["voter"]}
        *missing, _ = (node for node in cluster.nodes if node.address in votes)
        restarted, running = (node for node in cluster.nodes if node.address not in votes)
        cut_power([*missing, restarted])
        restarted.start()
        for node in restarted, running:
            eventually(lambda node=node: all(it.address in complaint(node) for it in missing))
            assert "declare-lost" not in complaint(node), "a code works only at its own voter"
        start(missing)
        cluster.wait()


def test_a_second_founder_is_named_and_costs_no_data():
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation, before = commit_and_cut_power(cluster)
        first, *rest = cluster.nodes
        first.wipe()
        first.spawn(found=True)
        first.wait()
        start(rest)
        eventually(lambda: f"{first.address} belongs to another cluster" in complaint(rest[0]))

        first.wipe()
        # Now that its seeds answer, the same mistake does no harm.
        first.spawn(found=True)
        wait_for_one_declaration(cluster, rest[0], first)
        assert_same_bits(simulation.read(3), before)


def test_a_voter_that_cannot_write_its_log_fails_its_health_check():
    with stratus.LocalCluster(3, threads=1) as cluster:
        node = cluster.nodes[2]
        node.kill()
        (node.dir / "raft.redb.draft").mkdir()
        node.start()
        client = eventually(lambda: stratus.connect(node.url, cluster.token, discover=False))
        with client:
            client.status()
        assert "its disk is failing" in complaint(node)
        (node.dir / "raft.redb.draft").rmdir()
        cluster.wait()


def count_down(cluster):
    return sum(node["status"] == "down" for node in cluster.status()["nodes"])


def lose_the_first_two_disks(cluster):
    """Two of the four machines that vote lose their disks, and the fifth returns."""
    cut_power(lost := cluster.nodes[:2])
    for node in lost:
        node.wipe()
    wait_for_one_declaration(cluster, cluster.nodes[2], *lost)


def test_two_lost_disks_are_survived_after_a_voter_took_the_label_of_one_that_just_stopped():
    with stratus.LocalCluster(5, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 5)
        *rest, x, y = cluster.nodes
        state = cluster.simulation("cycle", nudging(), CASE.initial).run(3).load()
        x.kill()
        y.kill()
        x.machine, y.machine = y.machine, x.machine
        x.start()
        eventually(lambda: any(it["status"] == "down" for it in cluster.status()["nodes"]))
        x.wait()
        eventually(lambda: voting(cluster) == [*rest, x])
        lose_the_first_two_disks(cluster)
        assert_same_bits(cluster.open("cycle").read(3).load(), state)


def test_a_folder_moves_to_the_machine_of_a_running_node_and_both_stay():
    def states():
        return [node["status"] for node in cluster.status()["nodes"]]

    with stratus.LocalCluster(5, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 5)
        *_, moved, neighbour = cluster.nodes
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        state = simulation.run(3).load()
        moved.kill()
        moved.machine = neighbour.machine
        moved.start()
        eventually(lambda: len({node["machine"] for node in cluster.status()["nodes"]}) == 4)
        eventually(lambda: states() == ["up"] * 5 and len(voting(cluster)) == 4)
        simulation.run(6)
        assert_same_bits(simulation.read(3).load(), state)


@pytest.mark.parametrize("has_run_there", [False, True])
@pytest.mark.parametrize("first", [3, 4])
def test_no_lost_voter_keeps_a_vote_once_its_node_is_refilled_in_anothers_place(
    first, has_run_there
):
    with stratus.LocalCluster(5, threads=1) as cluster:
        x, y = cluster.nodes[first], cluster.nodes[7 - first]
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        simulation.run(3)
        cut_power([x, y])
        eventually(lambda: count_down(cluster) == 2)
        x.machine, y.machine, x.port, y.port = y.machine, x.machine, y.port, x.port
        for iteration in (4, 5) if has_run_there else (5,):
            if iteration == 5:
                x.wipe()
            eventually(lambda: len(voting(cluster)) == 3)
            x.start()
            eventually(lambda: x in voting(cluster))
            state = simulation.run(iteration).load()
        lose_the_first_two_disks(cluster)
        assert_same_bits(simulation.read(), state)


def add_a_machine_beside_two_down_voters_in_one_place(cluster):
    *_, x, y = cluster.nodes
    simulation = cluster.simulation("cycle", nudging(), CASE.initial)
    cut_power([x, y])
    eventually(lambda: count_down(cluster) == 2)
    x.machine, x.port = y.machine, y.port
    x.start()
    eventually(lambda: x in voting(cluster))
    simulation.run(1)
    x.kill()
    eventually(lambda: count_down(cluster) == 2)
    spare = cluster.add_node()
    eventually(lambda: spare in voting(cluster))
    return simulation


def test_a_drain_ends_beside_two_down_voters_that_were_last_in_one_place():
    with stratus.LocalCluster(5, threads=1) as cluster:
        simulation = add_a_machine_beside_two_down_voters_in_one_place(cluster)
        cluster.nodes[2].stop(drain=True)
        assert cluster.nodes[2].returncode == 0
        simulation.run(2)


def test_two_down_voters_that_were_last_in_one_place_do_not_both_keep_their_votes():
    with stratus.LocalCluster(5, threads=1) as cluster:
        rest = cluster.nodes[:3]
        simulation = add_a_machine_beside_two_down_voters_in_one_place(cluster)
        simulation.run(2)
        rest.pop().kill()
        simulation.run(3)
