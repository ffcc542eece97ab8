"""When the voters wait for `stratus declare-lost`, and that nothing is lost after it."""

import shutil
from types import SimpleNamespace

import pytest

import stratus
from cluster.cases import assert_same_bits, eventually, nudging
from cluster.test_rescue import command
from cluster.voting import (
    CASE,
    commit_and_cut_power,
    copy_cluster_folder,
    copy_folder,
    create_token_at,
    cut_power,
    declaration,
    declare_lost,
    put_back,
    start,
    voting,
    wait_for_one_declaration,
    waits_for,
)
from stratus.cli.declare_lost import Member, _ask
from stratus.errors import ConflictError
from stratus.folder import ClusterFolder
from stratus.local import ports


def test_a_declaration_works_for_one_process_and_one_cluster():
    with stratus.LocalCluster(2, threads=1) as cluster:
        commit_and_cut_power(cluster)
        gone, survivor = cluster.nodes
        survivor.start()
        code, voter = declaration(survivor, gone)
        foreign = "0" * 16 + voter[16:]
        assert f"but for {voter}" in declare_lost(cluster, survivor, code, foreign)
        assert not declare_lost(cluster, survivor, code, voter, gone=[gone])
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
        assert not declare_lost(cluster, survivor, *declared, gone=[gone])
        gone.start()
        cluster.wait()
        before = simulation.run(6).load()

        gone.pause()
        survivor.wipe()
        (tmp_path / "old").rename(survivor.dir)
        survivor.start()
        assert waits_for(survivor, gone)[0] == [declared[1]]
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
        start(rest)
        declared = [declaration(node, gone) for node in rest]
        assert not declare_lost(cluster, rest[0], *declared[0], gone=[gone])
        if machines == 2:
            gone.wipe()
            gone.start()
            cluster.wait()
        simulation.run(6)
        assert_same_bits(simulation.read(3), before)


def lose_disk(node, _other):
    node.wipe()


def lose_disk_beside_a_copied_folder(node, other):
    node.wipe()
    put_back(other, other.dir.rename(other.dir.with_name("moved")))


def lose_disk_and_swap_addresses(node, other):
    node.wipe()
    node.port, other.port = other.port, node.port


def lose_log_and_swap_addresses(node, other):
    (node.dir / "raft.redb").unlink()
    node.port, other.port = other.port, node.port


@pytest.mark.parametrize(
    ("machines", "lose"),
    [
        (2, lose_disk),
        (3, lose_disk),
        (3, lose_disk_beside_a_copied_folder),
        (3, lose_disk_and_swap_addresses),
        (3, lose_log_and_swap_addresses),
        (5, lose_disk),
    ],
)
def test_two_three_or_five_machines_that_restart_with_lost_logs_need_one_declaration(
    machines, lose
):
    with stratus.LocalCluster(machines, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        acknowledged = simulation.observe(CASE.batch(0), id="0")
        _, before = commit_and_cut_power(cluster)
        lost = cluster.nodes[: machines // 2]
        addresses = [node.address for node in lost]
        for node in lost:
            lose(node, cluster.nodes[1])
        now_there = [node for node in cluster.nodes if node.address in addresses]
        start(cluster.nodes)
        wait_for_one_declaration(cluster, cluster.nodes[-1], *now_there)
        assert simulation.observe(CASE.batch(0), id="0") == acknowledged
        assert_same_bits(simulation.read(), before)
        simulation.run(4)


@pytest.mark.parametrize("has_former_disk", [False, True])
def test_the_running_survivor_of_a_pair_needs_one_declaration(has_former_disk, tmp_path):
    with stratus.LocalCluster(2, threads=1) as cluster:
        survivor, partner = cluster.nodes
        if has_former_disk:
            copy_folder(partner, tmp_path / "former")
            partner.wipe()
            wait_for_one_declaration(cluster, survivor, partner)
        before = cluster.simulation("cycle", nudging(), CASE.initial).run(3).load()
        partner.wipe()
        if has_former_disk:
            put_back(partner, tmp_path / "former")
        wait_for_one_declaration(cluster, survivor, partner)
        assert_same_bits(cluster.open("cycle").read(), before)


def test_one_declaration_is_enough_at_the_voter_with_the_older_log(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        gone, lagging, current = cluster.nodes
        lagging.kill()
        create_token_at(cluster, current, "kept")
        cut_power(cluster.nodes)
        gone.wipe()
        start(cluster.nodes)
        declaration(current, gone)
        wait_for_one_declaration(cluster, lagging, gone)
        assert "kept" in [token["name"] for token in cluster.tokens()]


def test_nothing_is_declared_while_a_machine_that_the_log_knows_is_silent():
    with stratus.LocalCluster(3, machines=["a", "b", "a"], threads=1) as cluster:
        survivor, gone, off = cluster.nodes
        assert voting(cluster) == [survivor, gone]
        cut_power(cluster.nodes)
        survivor.start()
        declared = declaration(survivor, gone)
        assert "a did not answer" in declare_lost(cluster, survivor, *declared, gone=[gone])
        assert "b did not answer" in declare_lost(cluster, survivor, *declared, gone=[off])
        assert declaration(survivor, gone) == declared
        assert not declare_lost(cluster, survivor, *declared, gone=[gone, off])
        survivor.wait()


def test_nothing_is_declared_while_a_machine_that_an_old_log_lacks_is_silent(tmp_path):
    with stratus.LocalCluster(2, threads=1) as cluster:
        old, emptied = cluster.nodes
        copy_folder(old, tmp_path / "old")
        newer = cluster.add_node()
        roster = cluster.dir / "members/list.json"
        eventually(lambda: roster.exists() and newer.url in roster.read_text())
        cut_power(cluster.nodes)
        put_back(old, tmp_path / "old")
        emptied.wipe()
        # No frontier survives, and at first no list either.
        own = copy_cluster_folder(cluster, tmp_path / "cluster")
        for node in old, emptied:
            node.arguments += ["--cluster", own]
        start((old, emptied))
        # Nodes that are started by hand have no launcher to list them.
        folder = ClusterFolder(cluster.dir)
        folder.write(folder.read() | {"nodes": [{"url": old.url}]})
        declared = declaration(old, emptied)
        refusal = declare_lost(cluster, old, *declared)
        assert "2 machines answer and 0 are named as gone, which is not 3" in refusal
        (own / "members").mkdir(exist_ok=True)
        shutil.copy(roster, own / "members")
        assert f"{newer.machine} did not answer" in declare_lost(
            cluster, old, *declared, machines=2
        )
        assert declaration(old, emptied) == declared


def test_nothing_is_declared_beside_a_node_of_an_earlier_release():
    answer = {"voting": "waiting", "nodes": [], "voter": "0:1.1", "machine": "b", "index": 1}
    node = SimpleNamespace(json=lambda *_: answer)
    with pytest.raises(ConflictError, match="https://b runs an earlier release"):
        _ask(lambda _: node, Member("b", "https://b", "10.0.0.2:7470"))


def test_a_voter_that_runs_with_its_disk_is_not_declared_lost():
    with stratus.LocalCluster(2, threads=1) as cluster:
        simulation, state = commit_and_cut_power(cluster)
        # Each moves, and knows only the other's former address.
        moved = ports.claim(cluster.dir, 2, cluster._ports())
        for node, port in zip(cluster.nodes, moved, strict=True):
            former, node.port = node.port, port
            node.start()
            node.port = former
        waiting, cut_off = cluster.nodes
        declaration(cut_off, waiting)
        refusal = declare_lost(cluster, waiting, *declaration(waiting, cut_off), gone=[cut_off])
        assert f"runs with its disk at {cut_off.url}" in refusal
        cut_power(cluster.nodes)
        start(cluster.nodes)
        assert_same_bits(simulation.read(3), state)


def test_another_machines_node_does_not_answer_for_one_that_is_off():
    with stratus.LocalCluster(3, machines=["a", "b", "a"], threads=1) as cluster:
        survivor, gone, off = cluster.nodes
        cut_power(cluster.nodes)
        gone.wipe()
        survivor.start()
        declared = declaration(survivor, gone)
        gone.http_port = off.http_port
        gone.start()
        assert "a did not answer" in declare_lost(cluster, survivor, *declared, gone=[gone])


def test_the_machines_that_answer_and_those_that_are_gone_must_make_the_operators_number():
    with stratus.LocalCluster(2, threads=1) as cluster:
        survivor, gone = cluster.nodes
        gone.kill()
        declared = declaration(survivor, gone)
        for machines in 1, 3:
            refusal = declare_lost(cluster, survivor, *declared, gone=[gone], machines=machines)
            assert f"1 machines answer and 1 are named as gone, which is not {machines}" in refusal
        assert declaration(survivor, gone) == declared
        words = ["declare-lost", survivor.url, *declared, "--machines", 3]
        done = command(cluster, *words, "--gone", gone.machine, "unlisted")
        rows = [line.split() for line in done.stdout.splitlines()]
        assert [survivor.machine, survivor.url, "yes"] in rows
        assert [gone.machine, gone.url, "no", "declared", "lost"] in rows
        assert done.returncode == 0
        survivor.wait()


def test_what_the_survivor_of_a_pair_confirms_alone_outlasts_its_disk_once_it_has_a_partner():
    with stratus.LocalCluster(2, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        before = simulation.run(3).load()
        survivor, partner = cluster.nodes
        partner.wipe()
        assert not declare_lost(cluster, survivor, *declaration(survivor, partner), gone=[partner])
        create_token_at(cluster, survivor, "kept")
        with (
            stratus.connect(survivor.url, cluster.token, discover=False, timeout_s=3) as client,
            pytest.raises(stratus.UnavailableError),
        ):
            client.open("cycle").observe(CASE.batch(0), id="refused")
        partner.start()
        cluster.wait()
        eventually(lambda: not cluster.status()["lacking_copies"])
        survivor.wipe()
        wait_for_one_declaration(cluster, partner, survivor)
        assert "kept" in [token["name"] for token in cluster.tokens()]
        assert_same_bits(simulation.read(), before)
