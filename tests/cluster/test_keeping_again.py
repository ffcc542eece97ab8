"""Tags and the retention, in scripts that run again and in jobs that make the same calls."""

import itertools

import pytest

import stratus
from cluster.cases import eventually
from cluster.test_scripts_again import halving

pytestmark = pytest.mark.filterwarnings("ignore:This script is repeating")


@pytest.mark.parametrize("keeper", ["tag", "retention"])
@pytest.mark.parametrize("has_initial", [True, False])
def test_a_script_that_runs_again_frees_nothing_that_it_kept_later(
    cluster, name, keeper, has_initial
):
    halving(cluster, name, retention=1)

    def script():
        sim = halving(cluster, name, retention=1, has_initial=has_initial)
        sim.observe({"x": [0]})
        for until in 60, 120:
            sim.run(until)
            if keeper == "tag":
                sim.untag("analysis")
                assert sim.tag("analysis") == until
            else:
                sim.set_retention(2 if until == 60 else None)
        sim.run(300)
        return sim.status()

    first = script()
    if keeper == "tag":
        after_expiry(cluster.open(name), 60)
    with pytest.warns(UserWarning, match="repeating an earlier part"):
        again = script()
    assert (again["tags"], again["retention"]) == (first["tags"], first["retention"])
    (opened := cluster.open(name)).read(120).load()
    opened.untag("analysis")
    assert not opened.status()["tags"]


def test_a_script_that_runs_again_sets_and_frees_the_tags_that_are_new(cluster, name):
    for cycles in (5, 10), (5, 10, 15):
        sim = halving(cluster, name)
        for until in cycles:
            sim.run(until)
            sim.untag("analysis")
            sim.tag("analysis", until)
            sim.tag("reading", until)
            sim.untag("reading")
        sim.run(30)
        assert sim.status()["tags"]["analysis"] == cycles[-1]
    sim.run(31)
    assert sim.status()["tags"] == {"analysis": 15}


@pytest.mark.parametrize(
    ("has_initial", "commit"), [(False, None), (False, 3), (True, 8), (True, 10)]
)
def test_a_job_that_sends_old_input_again_can_move_a_tag(cluster, name, has_initial, commit):
    (sim := halving(cluster, name)).observe({"x": [0]})
    sim.run(10)
    sim.tag("best", 5)
    (job := halving(cluster, name, has_initial=has_initial)).observe({"x": [0]})
    job.untag("best")
    assert job.tag("best", commit) == job.status()["tags"]["best"] == (commit or 10)


def test_what_a_script_frees_first_is_kept_until_it_does_something_new(cluster, name):
    def cleaned():
        sim = halving(cluster, name)
        sim.untag("best")
        sim.set_retention(5)
        return sim

    for _ in range(2):
        (sim := cleaned()).run(10)
        sim.tag("best", 10)
        sim.set_retention(None)
        sim.run(150)
        sim.read([10, 11]).load()
    (job := cleaned()).run(151)
    assert (job.status()["tags"], job.retention) == ({}, 5)


@pytest.mark.parametrize("has_spin_up", [False, True])
def test_a_jobs_tag_has_moved_once_it_runs_further(cluster, name, has_spin_up):
    for hour in range(3):
        (job := halving(cluster, name)).observe({"x": [0]})
        if has_spin_up or not hour:
            job.run(10)
        job.untag("previous")
        commit = job.tag("previous", job.committed if has_spin_up else None)
        job.run(job.committed + 10)
        assert job.status()["tags"]["previous"] == commit == 10 * (hour + 1)


def test_late_input_and_later_changes_undo_nothing_that_is_kept(cluster, name):
    for files in 1, 2:
        (sim := halving(cluster, name)).set_retention(5)
        sim.run(10)
        sim.untag("background")
        sim.tag("background", 8)
        sim.ingest([(str(it), {"x": [it]}) for it in range(files)])
        assert files == 1 or sim.retention is None
        sim.set_retention(None)
        sim.run(20)
    (job := halving(cluster, name)).set_retention(5)
    cluster.open(name).set_retention(50)
    job.run(21)
    assert (job.retention, job.status()["tags"]) == (50, {"background": 8})


def test_a_script_that_tags_an_earlier_commit_can_run_again(cluster, name):
    for _ in range(2):
        (sim := halving(cluster, name, retention=5)).run(10)
        sim.untag("background")
        sim.tag("background", 8)
        sim.run(150)
    sim.read(8).load()


def test_a_script_that_tags_the_newest_commit_first_can_run_again(cluster, name):
    for _ in range(2):
        sim = halving(cluster, name)
        for cycle in range(2):
            sim.observe({"x": [cycle]})
            sim.untag("background")
            sim.tag("background", sim.committed)
            sim.run(10 * (cycle + 1))
    assert sim.status()["tags"] == {"background": 20, "stratus:holds-10-at-20": 10}


def after_expiry(sim, commit):
    eventually(lambda: sim.status()["oldest"] > commit)
    return sim


def test_a_repeated_tag_means_the_commit_that_it_was_given(cluster, name):
    for is_again in False, True:
        sim = halving(cluster, name, retention=100)
        for until in 10, 210, 220:
            sim.run(until)
            sim.untag("analysis")
            sim.tag("analysis", until)
            if until > 10:
                assert sim.read("analysis").stratus_iteration == until
                assert sim.fork(f"{name}-{until}", "analysis").committed == until
            elif is_again:
                with pytest.raises(stratus.ExpiredError):
                    sim.read("analysis")
        after_expiry(sim, 10)


@pytest.mark.parametrize("has_spin_up", [False, True])
def test_a_jobs_tags_hold_from_when_it_sets_them(cluster, name, has_spin_up):
    sim = halving(cluster, name, retention=1)
    for tag, until in {"current.before": 5, "previous": 10, "current": 20}.items():
        sim.run(until)
        sim.tag(tag)
    sim.run(150)
    job = after_expiry(halving(cluster, name, retention=1), 20)
    if has_spin_up:
        job.run(10)
    for tag, commit in {"previous": 20, "current": job.committed}.items():
        job.untag(tag)
        job.tag(tag, commit)
    wanted = {"current.before": 5, "previous": 20, "current": 150}
    job.run(150)
    assert sim.status()["tags"] == wanted | {"stratus:holds-10-at-150": 10}
    job.run(151)
    assert sim.status()["tags"] == wanted


def test_a_jobs_run_undoes_no_later_call_of_another(cluster, name):
    (sim := halving(cluster, name)).set_retention(None)
    sim.run(20)
    sim.tag("storm", 10)
    (job := halving(cluster, name)).untag("storm")
    job.set_retention(5)
    sim.tag("storm", 10)
    sim.set_retention(None)
    job.run(21)
    assert (sim.status()["tags"], sim.retention) == ({"storm": 10}, None)


def test_a_late_file_in_the_first_cycle_frees_nothing(cluster, name):
    for files in 1, 2:
        sim = halving(cluster, name)
        sim.ingest([(str(it), {"x": [it]}) for it in range(files)])
        sim.set_retention(1)
        assert files == 1 or sim.retention is None
        for until in 10, 20:
            sim.run(until)
            sim.untag("analysis")
            assert sim.tag("analysis") == until
        sim.run(150)
        after_expiry(sim, 20).set_retention(None)
    assert sim.status()["tags"] == {"analysis": 20}


def moving(sim, until):
    yield sim.run(until)
    yield sim.untag("analysis")
    yield sim.tag("analysis", until)


def keeping_two(sim, until):
    yield sim.run(until)
    yield sim.tag(f"at{until}", until)
    yield sim.untag(f"at{until - 120}")


def waiting(sim, until):
    yield sim.run(until, wait=False)
    yield sim.wait(until)
    yield sim.tag(f"at{until}")


@pytest.mark.parametrize("cycle", [moving, keeping_two, waiting])
def test_a_script_goes_on_wherever_its_runs_were_ended(cluster, name, cycle):
    def script(name, steps=None):
        (sim := halving(cluster, name, retention=1)).tag("start")
        calls = itertools.chain(*(cycle(sim, until) for until in range(60, 301, 60)))
        list(itertools.islice(calls, steps))
        return sim.status()["tags"]

    for steps in 9, 2, 3, 10, 11, 12:
        script(name, steps)
    assert script(name) == script(f"{name}-whole")


def test_a_hold_outlasts_its_script_but_not_a_later_run(cluster, name):
    (sim := halving(cluster, name, retention=1)).run(10)
    sim.tag("best")
    sim.run(150)
    after_expiry(halving(cluster, name, retention=1), 10).untag("best")
    halving(cluster, name, retention=1).tag("best", 10)
    assert sim.status()["tags"] == {"best": 10}
    for until in 151, 152:
        (job := halving(cluster, name, retention=1)).untag("best")
        job.tag("best")
        sim.run(until)
    assert sim.status()["tags"] == {"best": 151, "stratus:holds-150-at-151": 150}


def test_an_assignment_counts_once_although_its_source_has_expired(cluster, name):
    def script():
        sim = halving(cluster, name, retention=1)
        state = sim.run(10)
        ack = sim.assign({"t": state.t if sim.batch("forecast") else 0}, id="forecast")
        sim.run(150)
        after_expiry(sim, 10)
        return ack

    assert script() == script()
    with pytest.raises(stratus.ExpiredError):
        (sim := halving(cluster, name, retention=1)).assign({"t": sim.run(10).t}, id="new")
