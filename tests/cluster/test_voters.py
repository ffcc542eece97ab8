"""What an operator is told when the voters cannot go on, and that following the advice works."""

import itertools
import re
import shutil
import subprocess
import sys
import time
import urllib.error
import urllib.request

import pytest

import stratus
from cluster.cases import Case, assert_same_bits, eventually, nudging

CASE = Case((4, 20, 30))


def complaint(node):
    try:
        urllib.request.urlopen(node.url + "/v1/health", timeout=5).close()
    except urllib.error.HTTPError as error:
        return error.read().decode()
    return ""


def commit_and_cut_power(cluster):
    """Returns a simulation, and its state at iteration 3."""
    simulation = cluster.simulation("cycle", nudging(), CASE.initial)
    simulation.run(3)
    state = simulation.read(3).load()
    for node in cluster.nodes:
        node.kill()
    return simulation, state


def declaration(node, gone):
    """The code and the voter's name, once `node` waits for the voter of `gone`."""
    advice = rf"Start voter (\S+) at {re.escape(gone.address)}\. .*declare-lost URL (\w+) "
    voter, code = eventually(lambda: re.search(advice, complaint(node))).groups()
    return code, voter


def declare_lost(cluster, node, code, voter):
    """Runs the command, and returns its complaint, if it has one."""
    command = [sys.executable, "-m", "stratus", "declare-lost", node.url, code, voter]
    done = subprocess.run([*command, "--cluster", cluster.dir], capture_output=True, text=True)
    assert bool(done.returncode) == bool(done.stderr)
    return done.stderr


def test_a_declaration_works_for_one_process_and_one_cluster():
    with stratus.LocalCluster(2, threads=1) as cluster:
        commit_and_cut_power(cluster)
        gone, survivor = cluster.nodes
        survivor.start()
        code, voter = declaration(survivor, gone)
        foreign = "0" * 16 + voter[16:]
        assert "have names like" in declare_lost(cluster, survivor, code, foreign)
        assert not declare_lost(cluster, survivor, code, voter)
        eventually(lambda: survivor.health() == 200)

        survivor.kill()
        survivor.start()
        assert declaration(survivor, gone)[1] == voter
        assert "does not wait under that code" in declare_lost(cluster, survivor, code, voter)


def test_a_copy_from_before_a_declaration_forgets_no_commit(tmp_path):
    with stratus.LocalCluster(2, threads=1) as cluster:
        simulation, _ = commit_and_cut_power(cluster)
        gone, survivor = cluster.nodes
        shutil.copytree(survivor.dir, tmp_path / "old")
        gone.wipe()
        survivor.start()
        declared = declaration(survivor, gone)
        assert not declare_lost(cluster, survivor, *declared)
        gone.start()
        cluster.wait()
        before = simulation.run(6).load()

        gone.pause()
        survivor.wipe()
        (tmp_path / "old").rename(survivor.dir)
        survivor.start()
        assert declaration(survivor, gone)[1] == declared[1]
        assert "does not wait under that code" in declare_lost(cluster, survivor, *declared)
        gone.resume()
        cluster.wait()
        assert simulation.committed == 6
        assert_same_bits(simulation.read(6), before)


@pytest.mark.parametrize("machines", [2, 3])
def test_a_cluster_goes_on_without_a_voter_that_is_declared_lost(machines):
    with stratus.LocalCluster(machines, threads=1) as cluster:
        simulation, before = commit_and_cut_power(cluster)
        gone, *rest = cluster.nodes
        for node in rest:
            node.start()
        first, *others = [(node, *declaration(node, gone)) for node in rest]
        assert not declare_lost(cluster, *first)
        for other in others:
            # This is refused if the first voter has been elected meanwhile.
            declare_lost(cluster, *other)
        if machines == 2:
            gone.wipe()
            gone.start()
            cluster.wait()
        simulation.run(6)
        assert_same_bits(simulation.read(3), before)


def test_two_voters_go_on_through_restarts_after_the_third_was_killed():
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        before = simulation.run(3).load()
        *rest, gone = cluster.nodes
        gone.kill()
        eventually(lambda: any(node["status"] == "down" for node in cluster.status()["nodes"]))
        for node, iteration in zip(rest, (5, 7), strict=True):
            node.kill()
            node.start()
            simulation.run(iteration)
        rest[0].wipe()
        for node in (rest[0], gone):
            node.start()
        cluster.wait()
        simulation.run(9)
        assert_same_bits(simulation.read(3), before)


def test_the_survivor_of_a_pair_confirms_no_change_until_its_partner_is_replaced():
    with stratus.LocalCluster(2, threads=1) as cluster:
        cluster.simulation("cycle", nudging(), CASE.initial).run(3)
        survivor, partner = cluster.nodes
        partner.wipe()
        partner.spawn(found=False)
        # If the partner is recruited before it is stopped, there is no leader to confirm anything.
        while "the other voter has lost its log" not in survivor.log.read_text():
            assert partner.running
            time.sleep(0.001)
        partner.kill()
        with (
            pytest.raises(stratus.UnavailableError),
            stratus.connect(survivor.url, cluster.token, discover=False, timeout_s=5) as client,
        ):
            client.open("cycle").set_retention(77)

        partner.start()
        cluster.wait()
        cluster.open("cycle").set_retention(77)


def test_a_pair_confirms_no_change_while_a_mislaid_folder_lacks_the_log(tmp_path):
    with stratus.LocalCluster(2, threads=1) as cluster:
        cluster.create_token("kept")
        eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) == 2)
        survivor, partner = cluster.nodes
        partner.kill()
        copy_folder(survivor, tmp_path / "old")
        shutil.move(partner.dir, tmp_path / "own")
        # It cannot write a log.
        (partner.dir / "raft.label.new").mkdir(parents=True)
        partner.start()
        eventually(lambda: "the other voter has lost its log" in survivor.log.read_text())
        for node in (partner, survivor):
            with (
                pytest.raises(stratus.UnavailableError),
                stratus.connect(node.url, cluster.token, discover=False, timeout_s=5) as client,
            ):
                client.create_token("unconfirmed")

        put_back(partner, tmp_path / "own")
        put_back(survivor, tmp_path / "old")
        for node in cluster.nodes:
            node.start()
        cluster.wait()
        assert "kept" in [token["name"] for token in cluster.tokens()]


def test_a_copied_folder_waits_for_a_voter_that_runs_on_an_empty_one(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) == 3)
        old, lagging, mislaid = cluster.nodes
        copy_folder(old, tmp_path / "old")
        lagging.kill()
        before = simulation.run(3).load()
        mislaid.kill()
        put_back(old, tmp_path / "old")
        own = mislaid.dir.rename(cluster.dir / "own")
        for node in cluster.nodes:
            node.start()
        eventually(lambda: mislaid.health() == 503)
        declaration(lagging, mislaid)
        with (
            pytest.raises(stratus.UnavailableError),
            stratus.connect(lagging.url, cluster.token, discover=False, timeout_s=5) as client,
        ):
            client.open("cycle")

        mislaid.wipe()
        own.rename(mislaid.dir)
        mislaid.start()
        cluster.wait()
        assert simulation.committed == 3
        assert_same_bits(simulation.read(3), before)


@pytest.mark.parametrize("in_place", [False, True])
@pytest.mark.parametrize("grows", [False, True])
def test_a_copy_and_an_empty_folder_forget_no_commit_after_every_node_has_restarted(
    grows, in_place, tmp_path
):
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        eventually(lambda: len(voting(cluster)) == 3)
        old, emptied, lagging = cluster.nodes
        simulation.run(3)
        copy_folder(old, tmp_path / "old")
        lagging.kill()
        newer = [cluster.add_node() for _ in range(3 if grows else 0)]
        eventually(lambda: len(voting(cluster)) == (5 if grows else 2))
        if in_place:
            # A copy that is written into the existing files shows once it is a second old.
            time.sleep(1)
        before = simulation.run(6).load()
        for node in cluster.nodes:
            node.kill()
        if not in_place:
            old.wipe()
        shutil.copytree(tmp_path / "old", old.dir, dirs_exist_ok=True)
        own = emptied.dir.rename(cluster.dir / "own")
        for node in (old, emptied, lagging):
            node.start()
        declaration(lagging, emptied)

        if not grows:
            put_back(emptied, own)
        for node in newer or [emptied]:
            node.start()
        cluster.wait()
        assert simulation.committed == 6
        assert_same_bits(simulation.read(6), before)


def create_token_at(cluster, node, name):
    """The call cannot be repeated, so it must not go to a node that has just been stopped."""
    with stratus.connect(node.url, cluster.token, discover=False) as client:
        client.status()
        client.create_token(name)


@pytest.mark.parametrize("is_full_first", [False, True])
def test_a_copy_in_place_is_noticed_on_a_file_system_that_took_no_new_file(is_full_first, tmp_path):
    def refuse_new_stamps():
        # The node has a draft of that name for a moment.
        eventually(lambda: subprocess.run(["mkdir", old.dir / "raft.stamp.new"]).returncode == 0)
        time.sleep(1)
        create_token_at(cluster, old, "earlier")

    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        old, mislaid, lagging = cluster.nodes
        lagging.kill()
        if is_full_first:
            refuse_new_stamps()
        copy_folder(old, tmp_path / "old")
        if not is_full_first:
            refuse_new_stamps()
        time.sleep(1)
        create_token_at(cluster, old, "kept")
        for node in cluster.nodes:
            node.kill()
        shutil.copytree(tmp_path / "old", old.dir, dirs_exist_ok=True)
        own = mislaid.dir.rename(cluster.dir / "own")
        for node in cluster.nodes:
            node.start()
        eventually(lambda: old.health() == 200 or "declare-lost" in complaint(old))

        put_back(mislaid, own)
        mislaid.start()
        assert "kept" in [token["name"] for token in cluster.tokens()]


def test_an_old_log_that_is_written_into_its_own_file_alone_is_noticed():
    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        old, mislaid, lagging = cluster.nodes
        lagging.kill()
        old.pause()
        earlier = (old.dir / "raft.redb").read_bytes()
        old.resume()
        # A copy that is written into the existing file shows once it is a second old.
        time.sleep(1)
        create_token_at(cluster, old, "kept")
        for node in cluster.nodes:
            node.kill()
        (old.dir / "raft.redb").write_bytes(earlier)
        own = mislaid.dir.rename(cluster.dir / "own")
        for node in cluster.nodes:
            node.start()
        eventually(lambda: old.health() == 200 or "declare-lost" in complaint(old))

        put_back(mislaid, own)
        mislaid.start()
        assert "kept" in [token["name"] for token in cluster.tokens()]


def test_a_voter_does_not_begin_until_its_folder_can_show_a_copy_in_place():
    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        node = cluster.nodes[2]
        node.wipe()
        (node.dir / "raft.stamp.new").mkdir(parents=True)
        node.start()
        # A voter makes its room last.
        eventually(lambda: "failing" in complaint(node) or (node.dir / "raft.redb.room").exists())
        (node.dir / "raft.stamp.new").rmdir()
        eventually(lambda: (node.dir / "raft.stamp").exists())
        cluster.wait()


def test_an_idle_cluster_needs_no_operator_once_a_full_file_system_takes_files_again():
    def is_stale():
        return (full.dir / "raft.stamp.stale").exists()

    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        full, emptied, _ = cluster.nodes
        draft, names = full.dir / "raft.stamp.new", itertools.count()
        # The node has a draft of that name for a moment.
        eventually(lambda: subprocess.run(["mkdir", draft]).returncode == 0)
        eventually(lambda: cluster.create_token(f"token-{next(names)}") and is_stale())
        draft.rmdir()
        eventually(lambda: not is_stale())
        for node in cluster.nodes:
            node.kill()
        emptied.wipe()
        for node in cluster.nodes:
            node.start()
        cluster.wait()


def test_an_old_copy_does_not_go_on_with_a_lagging_voter_that_was_moved_by_copying(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        old, emptied, lagging = cluster.nodes
        copy_folder(old, tmp_path / "old")
        lagging.kill()
        put_back(lagging, lagging.dir.rename(cluster.dir / "moved"))
        newer = [cluster.add_node() for _ in range(3)]
        eventually(lambda: len(voting(cluster)) == 5)
        create_token_at(cluster, old, "kept")
        for node in cluster.nodes:
            node.kill()
        put_back(old, tmp_path / "old")
        emptied.wipe()
        for node in (old, emptied, lagging):
            node.start()
        eventually(lambda: lagging.health() == 200 or "declare-lost" in complaint(lagging))

        for node in newer:
            node.start()
        with stratus.connect(lagging.url, cluster.token, discover=False) as client:
            assert "kept" in [token["name"] for token in client.tokens()]


def test_a_voter_that_began_as_a_copy_waits_beside_a_later_copy_and_an_empty_folder(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        simulation, _ = commit_and_cut_power(cluster)
        for node in cluster.nodes:
            put_back(node, node.dir.rename(cluster.dir / f"moved-{node.index}"))
        for node in cluster.nodes:
            node.start()
        cluster.wait()
        eventually(lambda: len(voting(cluster)) == 3)
        old, mislaid, lagging = cluster.nodes
        copy_folder(old, tmp_path / "old")
        lagging.pause()
        before = simulation.run(6).load()
        mislaid.kill()
        put_back(old, tmp_path / "old")
        own = mislaid.dir.rename(cluster.dir / "own")
        for node in (old, mislaid):
            node.start()
        lagging.resume()
        declaration(lagging, mislaid)

        put_back(mislaid, own)
        mislaid.start()
        cluster.wait()
        assert simulation.committed == 6
        assert_same_bits(simulation.read(6), before)


def test_a_second_founder_is_named_and_costs_no_data():
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation, before = commit_and_cut_power(cluster)
        first, *rest = cluster.nodes
        first.wipe()
        first.spawn(found=True)
        first.wait()
        for node in rest:
            node.start()
        eventually(lambda: f"{first.address} belongs to another cluster" in complaint(rest[0]))

        first.wipe()
        # Now that its seeds answer, the same mistake does no harm.
        first.spawn(found=True)
        cluster.wait()
        assert_same_bits(simulation.read(3), before)


@pytest.mark.parametrize("machines", [3, 4])
def test_an_old_disk_and_swapped_addresses_lose_no_commit(machines, tmp_path):
    with stratus.LocalCluster(machines, threads=1) as cluster:
        simulation = cluster.simulation("swapped", nudging(), CASE.initial)
        eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) == 3)
        roles = {n["address"]: (not n["leader"], not n["voter"]) for n in cluster.status()["nodes"]}
        leader, old, lagging, *others = sorted(cluster.nodes, key=lambda node: roles[node.address])
        old.pause()
        shutil.copytree(old.dir, tmp_path / "old", ignore=shutil.ignore_patterns("*.new"))
        old.resume()
        lagging.kill()
        simulation.observe(CASE.batch(0), id="0")
        before = simulation.run(3).load()
        for node in cluster.nodes:
            node.kill()
        old.wipe()
        (tmp_path / "old").rename(old.dir)
        taker = others[0] if others else old
        leader.port, taker.port = taker.port, leader.port
        for node in (old, lagging, *others):
            node.start()
        eventually(lambda: "waiting" in complaint(lagging) or lagging.health() == 200)
        leader.start()
        assert simulation.committed == 3
        assert_same_bits(simulation.read(3), before)


def copy_folder(node, to):
    node.pause()
    shutil.copytree(node.dir, to, ignore=shutil.ignore_patterns("*.new"))
    node.resume()


def put_back(node, copy):
    node.wipe()
    shutil.copytree(copy, node.dir)


@pytest.mark.filterwarnings("ignore:One machine cannot keep two copies")
def test_a_copy_from_when_the_founder_was_alone_erases_nothing_and_is_refilled(tmp_path):
    with stratus.LocalCluster(1, threads=1) as cluster:
        (founder,) = cluster.nodes
        copy_folder(founder, tmp_path / "alone")
        others = [cluster.add_node() for _ in range(2)]
        cluster.wait()
        simulation, before = commit_and_cut_power(cluster)
        founder.wipe()
        shutil.copytree(tmp_path / "alone", founder.dir)
        founder.start()
        eventually(lambda: founder.health() == 200)
        with (
            stratus.connect(founder.url, cluster.token, discover=False, timeout_s=2) as client,
            pytest.raises(stratus.UnavailableError, match="may be an old copy"),
        ):
            client.open("cycle")
        for node in others:
            node.start()
        eventually(lambda: not founder.running)
        assert "is an old copy" in founder.log.read_text()
        founder.start()
        cluster.wait()
        assert_same_bits(simulation.read(3), before)


def restore(node):
    command = [sys.executable, "-m", "stratus", "restore", "--name", "first", node.dir]
    return subprocess.run(command, capture_output=True, text=True)


def voting(cluster):
    addresses = {node["address"] for node in cluster.status()["nodes"] if node["voter"]}
    return [node for node in cluster.nodes if node.address in addresses]


def test_a_restore_is_refused_if_a_log_from_after_the_backup_is_left_in_the_folder(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        spare = cluster.add_node()
        cluster.wait()
        copy_folder(spare, tmp_path / "backup")
        cluster.nodes[1].kill()
        eventually(lambda: spare in voting(cluster))
        spare.kill()
        shutil.copytree(tmp_path / "backup", spare.dir, dirs_exist_ok=True)
        refused = restore(spare)
        assert refused.returncode
        assert "from after the backup" in refused.stderr
        spare.wipe()
        shutil.copytree(tmp_path / "backup", spare.dir)
        assert restore(spare).returncode == 0


def stop_without_labels(cluster):
    for node in cluster.nodes:
        node.stop()
        (node.dir / "raft.label").unlink()


def test_a_later_log_is_also_found_in_a_folder_of_0_2_which_has_no_label(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        spare = cluster.add_node()
        cluster.simulation("cycle", nudging(), CASE.initial).run(3)
        cluster.wait()
        stop_without_labels(cluster)
        for node in cluster.nodes:
            shutil.copytree(node.dir, tmp_path / str(node.index))
        for node in cluster.nodes:
            node.start()
        cluster.wait()
        cluster.nodes[1].kill()
        eventually(lambda: spare in voting(cluster))
        cluster.open("cycle").delete()
        stop_without_labels(cluster)
        for node in cluster.nodes:
            shutil.copytree(tmp_path / str(node.index), node.dir, dirs_exist_ok=True)
        assert "from after the backup" in restore(spare).stderr

        put_back(spare, tmp_path / str(spare.index))
        for node in cluster.nodes:
            assert restore(node).returncode == 0
        for node in cluster.nodes:
            node.start()
        cluster.wait()
        assert cluster.open("cycle").committed == 3


def move_vote(cluster, source, target):
    source.kill()
    eventually(lambda: target in voting(cluster) and len(voting(cluster)) == 3)
    source.start()
    cluster.wait()


def await_retirement(node):
    """Waits until the node has replaced its log by a marker. It abstains meanwhile."""
    eventually(lambda: "voter=None" in node.log.read_text())
    eventually(lambda: node.health() == 200)


def test_a_voter_that_came_and_went_after_a_backup_of_0_2_does_not_stall_its_restore(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        voter, spare = cluster.nodes[-1], cluster.add_node()
        before = cluster.simulation("cycle", nudging(), CASE.initial).run(3).load()
        cluster.wait()
        stop_without_labels(cluster)
        for node in cluster.nodes:
            shutil.copytree(node.dir, tmp_path / str(node.index))
        for node in cluster.nodes:
            node.start()
        cluster.wait()
        move_vote(cluster, voter, spare)
        move_vote(cluster, spare, voter)
        await_retirement(spare)
        cluster.open("cycle").delete()
        stop_without_labels(cluster)
        for node in cluster.nodes:
            shutil.copytree(tmp_path / str(node.index), node.dir, dirs_exist_ok=True)
            assert restore(node).returncode == 0
        for node in reversed(cluster.nodes):
            node.start()
        cluster.wait()
        assert_same_bits(cluster.open("cycle").read(3), before)


def test_a_retired_voter_in_a_backup_of_0_2_does_not_help_an_old_disk_to_lead(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        old, retired, lagging = cluster.nodes
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        simulation.run(3)
        copy_folder(old, tmp_path / "old")
        newer = [cluster.add_node()]
        lagging.kill()
        eventually(lambda: newer[0] in voting(cluster) and len(voting(cluster)) == 3)
        newer.append(cluster.add_node(retired.machine))
        move_vote(cluster, retired, newer[1])
        await_retirement(retired)
        simulation.run(6)
        for node in cluster.nodes:
            node.stop()
        put_back(old, tmp_path / "old")
        for node in cluster.nodes:
            put_back(node, node.dir.rename(cluster.dir / f"backup-{node.index}"))
            (node.dir / "raft.label").unlink()
            assert restore(node).returncode == 0
        for node in (old, retired, lagging):
            node.start()
        declaration(lagging, retired)

        for node in newer:
            node.start()
        cluster.wait()
        assert cluster.open("cycle").committed == 6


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
        for node in rest[:2]:
            node.wipe()
        for node in cluster.nodes:
            node.start()
        cluster.wait()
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
        eventually(lambda: states() == ["up"] * 5 and len(voting(cluster)) == 3)
        simulation.run(6)
        assert_same_bits(simulation.read(3).load(), state)


@pytest.mark.parametrize("first", [3, 4])
def test_a_recruit_replaces_the_lost_voter_and_not_one_that_is_down(first):
    with stratus.LocalCluster(5, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 5)
        x, y = cluster.nodes[first], cluster.nodes[7 - first]
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        simulation.run(3)
        x.kill()
        y.kill()
        eventually(lambda: sum(it["status"] == "down" for it in cluster.status()["nodes"]) == 2)
        x.machine, y.machine, x.port, y.port = y.machine, x.machine, y.port, x.port
        for iteration in 4, 5:
            eventually(lambda: len(voting(cluster)) == 3)
            x.start()
            eventually(lambda: x in voting(cluster))
            simulation.run(iteration)
            if iteration == 4:
                x.wipe()
        state = simulation.read(5).load()
        for node in cluster.nodes[:2]:
            node.wipe()
        for node in cluster.nodes:
            node.start()
        cluster.wait()
        assert_same_bits(cluster.open("cycle").read(5).load(), state)
