"""Tags and the retention, in scripts that run again and in jobs that make the same calls."""

import itertools

import pytest

import stratus
from cluster.cases import eventually
from cluster.test_scripts_again import halving, refused, scan

MOVE, OPEN, LEAVE = "move=True", "cluster.open(", "leave out this call"


def retag(sim, name, commit=None, *, is_edited=False):
    """Gives a tag another commit in two calls, or else in the one that a refusal names."""
    if not is_edited:
        sim.untag(name)
    return sim.tag(name, commit, move=is_edited)


def after_expiry(sim, commit):
    eventually(lambda: sim.status()["oldest"] > commit)
    return sim


def tags(cluster, name):
    return cluster.open(name).status()["tags"]


@pytest.mark.parametrize("keeper", ["tag", "retention"])
@pytest.mark.parametrize("has_initial", [True, False])
def test_a_script_that_runs_again_frees_nothing_that_it_kept_later(
    cluster, name, keeper, has_initial
):
    halving(cluster, name, retention=1)

    def script(is_edited=False):
        scan(sim := halving(cluster, name, retention=1, has_initial=has_initial), 0)
        for until in 60, 120:
            sim.run(until)
            if keeper == "tag":
                commit = until if is_edited else None
                assert retag(sim, "analysis", commit, is_edited=is_edited) == until
            elif until == 120 or not is_edited:
                sim.set_retention(2 if until == 60 else None)
        sim.run(300)
        return sim.status()

    first = script()
    after_expiry(cluster.open(name), 60 if keeper == "tag" else 0)
    with refused(cluster, name, MOVE if keeper == "tag" else LEAVE):
        script()
    again = script(True)
    assert (again["tags"], again["retention"]) == (first["tags"], first["retention"])
    (opened := cluster.open(name)).read(120).load()
    opened.untag("analysis")
    assert not opened.status()["tags"]


def test_a_script_that_runs_again_sets_and_frees_the_tags_that_are_new(cluster, name):
    def script(cycles, is_edited=False):
        sim = halving(cluster, name)
        for until in cycles:
            sim.run(until)
            retag(sim, "analysis", until, is_edited=is_edited)
            sim.tag("reading", until)
            sim.untag("reading")
        assert sim.status()["tags"] == {"analysis": cycles[-1]}

    script([5, 10])
    with refused(cluster, name, MOVE):
        script([5, 10, 15])
    script([5, 10, 15], True)


@pytest.mark.parametrize(
    ("has_initial", "commit"), [(False, None), (False, 3), (True, 8), (True, 10)]
)
def test_a_job_that_sends_old_input_again_can_move_a_tag(cluster, name, has_initial, commit):
    scan(sim := halving(cluster, name), 0)
    sim.run(10)
    sim.tag("best", 5)
    scan(job := halving(cluster, name, has_initial=has_initial), 0)
    with refused(cluster, name, OPEN):
        retag(job, "best", commit)
    if commit != 3:
        with refused(cluster, name, OPEN):
            retag(job, "best", commit, is_edited=True)
    assert retag(cluster.open(name), "best", commit) == job.status()["tags"]["best"]
    assert tags(cluster, name) == {"best": commit or 10}


def test_what_a_script_frees_first_is_kept_unless_it_is_meant(cluster, name):
    def script(is_edited=False):
        sim = halving(cluster, name)
        if not is_edited:
            sim.untag("best")
            sim.set_retention(5)
        sim.run(10)
        sim.tag("best", 10, move=is_edited)
        sim.set_retention(None)
        sim.run(150)
        sim.read([10, 11]).load()

    script()
    with refused(cluster, name, MOVE):
        script()
    with refused(cluster, name, OPEN):
        halving(cluster, name).set_retention(5)
    script(True)
    (job := halving(cluster, name)).run(151)
    job.untag("best")
    job.set_retention(5)
    assert (job.status()["tags"], job.retention) == ({}, 5)


@pytest.mark.parametrize("has_spin_up", [False, True])
def test_a_jobs_tag_has_moved_once_it_runs_further(cluster, name, has_spin_up):
    def job(hour, is_edited=False):
        scan(sim := halving(cluster, name), 0)
        if has_spin_up or not hour:
            sim.run(10)
        keeper = cluster.open(name) if is_edited else sim
        commit = retag(keeper, "previous", sim.committed if has_spin_up else None)
        sim.run(sim.committed + 10)
        assert sim.status()["tags"]["previous"] == commit == 10 * (hour + 1)

    job(0)
    for hour in 1, 2:
        with refused(cluster, name, OPEN):
            job(hour)
        job(hour, True)


def test_a_job_with_only_new_input_is_not_behind(cluster, name):
    for hour in range(3):
        scan(job := halving(cluster, name), hour)
        assert retag(job, "background") == 10 * hour
        job.set_retention(50 - hour)
        job.run(10 * hour + 10)


def test_late_input_and_later_changes_undo_nothing_that_is_kept(cluster, name):
    def script(files, is_edited=False):
        sim = halving(cluster, name)
        if not is_edited:
            sim.set_retention(5)
        sim.run(10)
        retag(sim, "background", 8, is_edited=is_edited)
        sim.ingest([(str(it), {"x": [it]}) for it in range(files)])
        sim.set_retention(None)
        sim.run(20)

    script(1)
    with refused(cluster, name, LEAVE):
        script(2)
    script(2, True)
    assert (cluster.open(name).retention, tags(cluster, name)) == (None, {"background": 8})


def test_a_script_that_tags_an_earlier_commit_can_run_again(cluster, name):
    def script(is_edited=False):
        (sim := halving(cluster, name, retention=5)).run(10)
        retag(sim, "background", 8, is_edited=is_edited)
        sim.run(150)
        return after_expiry(sim, 99)

    script()
    with refused(cluster, name, MOVE):
        script()
    script(True).read(8).load()


@pytest.mark.parametrize("commit_of", [lambda sim: None, lambda sim: sim.committed])
def test_a_script_that_tags_the_newest_commit_first_can_run_again(cluster, name, commit_of):
    def script(edits=0):
        sim = halving(cluster, name)
        for cycle in range(2):
            before = scan(sim, cycle).first_iteration - 1
            retag(sim, "background", before if edits > 1 else commit_of(sim), is_edited=edits > 0)
            last = sim.run(10 * (cycle + 1))
            yield last.stratus_iteration - sim.read("background").stratus_iteration

    assert [*script()] == [10, 10]
    for edits, edit in enumerate([MOVE, "tag('background', "]):
        with refused(cluster, name, edit):
            list(script(edits))
    assert [*script(2)] == [10, 10]
    assert tags(cluster, name) == {"background": 10}


def test_a_repeated_tag_means_the_commit_that_it_was_given(cluster, name):
    def script(is_edited=False):
        sim = halving(cluster, name, retention=100)
        for until in 10, 210, 220:
            sim.run(until)
            assert retag(sim, "analysis", until, is_edited=is_edited) == until
            if until > 10:
                assert sim.read("analysis").stratus_iteration == until
                assert sim.fork(f"{name}-{until}", "analysis").committed == until
            elif is_edited:
                with pytest.raises(stratus.ExpiredError):
                    sim.read("analysis")
        after_expiry(sim, 10)

    script()
    with refused(cluster, name, MOVE):
        script()
    script(True)


def test_a_tag_that_cannot_move_back_says_so(cluster, name):
    (sim := halving(cluster, name)).run(10)
    sim.tag("best")
    with pytest.warns(UserWarning, match="stays at commit 10"):
        assert sim.tag("best", 5, move=True) == sim.read("best").iteration == 10


@pytest.mark.parametrize("has_spin_up", [False, True])
def test_a_jobs_tags_hold_from_when_it_sets_them(cluster, name, has_spin_up):
    sim = halving(cluster, name, retention=1)
    for tag, until in {"current.before": 5, "previous": 10, "current": 20}.items():
        sim.run(until)
        sim.tag(tag)
    sim.run(150)
    job = after_expiry(halving(cluster, name, retention=1), 99)
    if has_spin_up:
        job.run(10)
    for tag, commit in {"previous": 20, "current": job.committed}.items():
        for is_edited in False, True:
            with refused(cluster, name, OPEN):
                retag(job, tag, commit, is_edited=is_edited)
        cluster.open(name).tag(tag, commit, move=True)
    assert sim.status()["tags"] == {"current.before": 5, "previous": 20, "current": 150}
    sim.read("previous").load()


def test_a_script_that_rotates_two_tags_keeps_both_when_it_runs_again(cluster, name):
    def script(edits=0):
        sim = halving(cluster, name, retention=1)
        for until in 10, 20, 30:
            sim.run(until)
            if until > 10:
                before = until - 10 if edits > 1 else sim.status()["tags"]["analysis"]
                retag(sim, "previous", before, is_edited=edits > 0)
            retag(sim, "analysis", until, is_edited=edits > 0)
        sim.run(150)
        after_expiry(sim, 99)

    script()
    for edits in 0, 1:
        with refused(cluster, name, MOVE):
            script(edits)
    script(2)
    assert tags(cluster, name) == {"previous": 20, "analysis": 30}


def test_a_job_with_nothing_new_does_not_rotate_its_tags_again(cluster, name):
    def job(until):
        (sim := halving(cluster, name)).run(until)
        sim.tag("previous", sim.status()["tags"].get("analysis", 0), move=True)
        sim.tag("analysis", until, move=True)

    job(10)
    job(20)
    with refused(cluster, name, OPEN):
        job(20)
    assert tags(cluster, name) == {"previous": 10, "analysis": 20}


def test_a_jobs_run_undoes_no_later_call_of_another(cluster, name):
    (sim := halving(cluster, name)).set_retention(None)
    sim.run(20)
    sim.tag("storm", 10)
    job = halving(cluster, name)
    for call in lambda it: it.untag("storm"), lambda it: it.set_retention(5):
        with refused(cluster, name, OPEN):
            call(job)
        call(cluster.open(name))
    sim.tag("storm", 10)
    sim.set_retention(None)
    job.run(21)
    assert (sim.status()["tags"], sim.retention) == ({"storm": 10}, None)


def test_a_late_file_in_the_first_cycle_frees_nothing(cluster, name):
    def script(files, is_edited=False):
        sim = halving(cluster, name, retention=1)
        sim.ingest([(str(it), {"x": [it]}) for it in range(files)])
        if not is_edited:
            sim.set_retention(1)
        for until in 10, 20:
            sim.run(until)
            assert retag(sim, "analysis", until, is_edited=is_edited) == until
        sim.run(150)
        after_expiry(sim, 20).set_retention(None)

    script(1)
    with pytest.raises(stratus.ConflictError, match=LEAVE):
        script(2)
    with refused(cluster, name, LEAVE):
        script(2)
    script(2, True)
    assert (cluster.open(name).retention, tags(cluster, name)) == (None, {"analysis": 20})


def moving(sim, until, is_edited):
    yield sim.run(until)
    yield is_edited or sim.untag("analysis")
    yield sim.tag("analysis", until, move=is_edited)


def keeping_two(sim, until, is_edited):
    yield sim.run(until)
    yield sim.tag(f"turn{until // 60 % 2}" if is_edited else f"at{until}", until, move=is_edited)
    yield is_edited or sim.untag(f"at{until - 120}")


def waiting(sim, until, is_edited):
    yield sim.run(until, wait=False)
    yield sim.wait(until)
    yield sim.tag(f"at{until}")


@pytest.mark.parametrize("cycle", [moving, keeping_two, waiting])
def test_a_script_goes_on_wherever_its_runs_were_ended(cluster, name, cycle):
    def script(name, steps=None, is_edited=True):
        (sim := halving(cluster, name, retention=1)).tag("start")
        calls = itertools.chain(*(cycle(sim, until, is_edited) for until in range(60, 301, 60)))
        list(itertools.islice(calls, steps))
        kept = sim.status()["tags"]
        # The edit of `keeping_two` gives its tags other names.
        return sorted(kept.values()) if cycle is keeping_two else kept

    for steps in 9, 2, 3, 10, 11, 12:
        script(name, steps)
    whole = f"{name}-whole"
    assert script(name) == script(whole, is_edited=False)
    if cycle is not waiting:
        after_expiry(cluster.open(whole), 249)
        with refused(cluster, whole, MOVE):
            script(whole, is_edited=False)


def test_a_script_goes_on_after_it_was_ended_between_a_tag_and_its_removal(cluster, name):
    def script(is_edited=False):
        (sim := halving(cluster, name)).run(10)
        sim.tag("background", 10, move=is_edited)
        if not is_edited:
            sim.untag("background")
        sim.run(20)
        return sim.tag("background", 20, move=is_edited)

    script()
    with refused(cluster, name, MOVE):
        script()
    assert script(True) == 20


def test_a_repeat_that_is_killed_loses_no_tag_at_a_later_run(cluster, name):
    def script(cycles, is_edited=False):
        sim = halving(cluster, name, retention=1)
        for until in cycles:
            scan(sim, until // 10)
            sim.run(until)
            retag(sim, "analysis", until, is_edited=is_edited)
        return sim

    script([10, 20, 30]).run(150)
    after_expiry(cluster.open(name), 99)
    with refused(cluster, name, MOVE):
        script([10])
    script([10], True)
    halving(cluster, name, retention=1).run(160)
    assert script([10, 20, 30], True).read("analysis").load().iteration == 30


def test_a_hold_of_the_last_release_is_a_tag_like_any_other(cluster, name):
    (sim := halving(cluster, name, retention=1)).run(10)
    sim.tag(hold := "stratus:holds-10-at-10")
    (job := halving(cluster, name, retention=1)).run(150)
    assert after_expiry(job, 10).read(hold).load().iteration == 10
    job.untag(hold)
    assert not tags(cluster, name)


def test_an_assignment_counts_once_although_its_source_has_expired(cluster, name):
    def script():
        sim = halving(cluster, name, retention=1)
        # The first run holds no result, which would keep commit 10.
        sim.run(10)
        ack = sim.assign({"t": sim.run(10).t if sim.batch("forecast") else 0}, id="forecast")
        sim.run(150)
        after_expiry(sim, 10)
        return ack

    assert script() == script()
    with pytest.raises(stratus.ExpiredError):
        (sim := halving(cluster, name, retention=1)).assign({"t": sim.run(10).t}, id="new")
