"""A script that runs again gets what its first run got, and one client's call spoils no other's."""

import contextlib
import itertools
import re
import shutil
import subprocess
import sys
import warnings

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from click.testing import CliRunner

import stratus
from cluster.cases import eventually
from stratus import cli

SETTLED = stratus.Below("miss", 0.01)


def halving(cluster, name, lifetime=8, *, has_initial=True, **options):
    """Each observation's miss halves in each iteration, and so meets `SETTLED` in its eighth."""
    sums = {"miss": stratus.Sum()}
    model = stratus.Model({"t": "f8"}, {}, sums, lifetime=lifetime, statistics=sums)

    @model.trigger
    def trigger(obs, state, emit):
        miss = 1 - state.interpolate(obs).t
        emit.statistics(miss=miss)
        emit(int(obs.x), miss=miss)

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.miss / 2

    return cluster.simulation(name, model, {"t": np.zeros(4)} if has_initial else None, **options)


def scan(sim, x, at=None):
    return sim.observe({"x": [x]}, id=f"scan-{x}-{at}", at=at)


@contextlib.contextmanager
def refused(cluster, name, edit):
    """Requires a refusal that names this edit, and that nothing in the block changes anything."""
    before = cluster.open(name).status()
    with pytest.raises((stratus.ConflictError, stratus.ExpiredError), match=re.escape(edit)):
        yield
    assert cluster.open(name).status() == before


@pytest.mark.parametrize("spin_up", [0, 2])
def test_each_cycle_with_a_stop_rule_gives_its_own_commit_again(cluster, name, spin_up):
    def script(cycles):
        sim = halving(cluster, name)
        for cycle in range(cycles):
            ack = scan(sim, cycle)
            if spin_up:
                sim.run(ack.first_iteration + spin_up)
            yield int(sim.run(1000, stop=SETTLED).iteration)

    assert list(script(3)) == [8, 16, 24]
    assert list(script(4)) == [8, 16, 24, 32]


@pytest.mark.parametrize("send", ["observe", "assign"])
def test_a_script_that_ended_before_a_run_gets_its_earlier_commits_again(cluster, name, send):
    def script(is_edited=False):
        ack = scan(sim := halving(cluster, name), 0)
        assert sim.run(1000, stop=SETTLED, after=ack if is_edited else None).iteration == 8
        getattr(sim, send)({"x": [1]} if send == "observe" else {"t": 0}, id="second")
        return sim

    script()
    with refused(cluster, name, "`after=ack`"):
        script()
    assert script(True).run(1000, stop=SETTLED).iteration == (16 if send == "observe" else 9)


@pytest.mark.parametrize("is_fork", [False, True])
def test_a_rule_before_the_first_batch_gives_its_commit_again(cluster, name, is_fork):
    base, last = (10, f"{name}-fork") if is_fork else (0, name)

    def script(after=None):
        sim = halving(cluster, name)
        if is_fork:
            scan(sim, 3)
            sim = sim.fork(last, int(sim.run(base).iteration))
        yield int(sim.run(base + 5, stop=SETTLED, after=after).iteration) - base
        scan(sim, 0)
        yield int(sim.run(1000, stop=SETTLED).iteration) - base

    assert list(script()) == [1, 9]
    with refused(cluster, last, f"`after={base}`"):
        list(script())
    assert list(script(base)) == [1, 9]
    assert cluster.open(last).run(1000, stop=SETTLED).iteration == 9 + base


def test_a_script_with_no_input_gives_its_commits_again(cluster, name):
    for _ in range(2):
        sim = halving(cluster, name)
        commits = sim.run(50, stop=SETTLED), sim.run(5), sim.run(50, stop=stratus.Below("miss", 1))
        assert [it.iteration for it in (*commits, sim.run(9))] == [1, 5, 5, 9]


@pytest.mark.parametrize(
    "options", [{"iteration": 8}, {"iteration": 8, "later_batches": True}, {"without": ["b"]}]
)
def test_cycles_on_a_fork_give_their_commits_again(cluster, name, options):
    parent = halving(cluster, name)
    for x, id in enumerate("ab"):
        parent.observe({"x": [x]}, id=id)
        parent.run(1000, stop=SETTLED)

    def script(after=None):
        fork = parent.fork(f"{name}-fork", **options)
        yield int(fork.run(1000, stop=SETTLED, after=after).iteration)
        for x in 2, 3:
            scan(fork, x)
            yield int(fork.run(1000, stop=SETTLED).iteration)

    first, base = list(script()), options.get("iteration", 16)
    assert np.diff(first).tolist() == [8, 8]
    with refused(cluster, f"{name}-fork", f"`after={base}`"):
        list(script())
    assert list(script(base)) == first


def test_a_job_for_each_cycle_is_not_taken_for_a_script_that_runs_again(cluster, name):
    def job(cycle, after=None):
        sim = halving(cluster, name)
        assert sim.run(sim.committed + 100, stop=SETTLED, after=after).iteration == 1 + 8 * cycle
        scan(sim, cycle)
        sim.run(1000, stop=SETTLED)

    job(0)
    for cycle in 1, 2:
        with refused(cluster, name, '`after="newest"`'):
            job(cycle)
        job(cycle, "newest")


def test_a_rule_that_reached_its_limit_does_so_again_after_the_script_ran_on(cluster, name):
    for _ in range(2):
        scan(sim := halving(cluster, name), 0)
        assert sim.run(5, stop=SETTLED).iteration == 5
        sim.run(30)


def test_a_program_that_only_runs_takes_in_what_another_sends(cluster, name):
    assert halving(cluster, name).run(1000, stop=SETTLED).iteration == 1
    for cycle in range(2):
        scan(halving(cluster, name), cycle)
        for _ in range(2):
            with refused(cluster, name, '`after="newest"`'):
                halving(cluster, name).run(1000, stop=SETTLED)
            state = halving(cluster, name).run(1000, stop=SETTLED, after="newest")
            assert state.iteration == 9 + 8 * cycle


def test_cycles_give_their_commits_again_although_another_handle_sends(cluster, name):
    def script(is_edited=False):
        sim = halving(cluster, name)
        for cycle in range(2):
            ack = scan(cluster.open(name), cycle)
            yield int(sim.run(100, stop=SETTLED, after=ack if is_edited else None).iteration)

    assert [*script()] == [8, 16]
    with refused(cluster, name, "`after=ack`"):
        list(script())
    assert [*script(True)] == [8, 16]


def test_cycles_with_two_rules_and_a_booking_give_their_commits_again(cluster, name):
    def script(is_edited=False):
        scan(sim := halving(cluster, name), 3, at=500)
        for cycle in range(3):
            ack = scan(sim, cycle)
            after = ack if is_edited else None
            for rule in stratus.Below("miss", 0.2), SETTLED:
                sim.run(1000, stop=rule, after=after, wait=False)
                yield int(sim.run(1000, stop=rule, after=after).iteration)

    assert list(script()) == [4, 8, 12, 16, 20, 24]
    with refused(cluster, name, "`after=ack`"):
        list(script())
    assert list(script(True)) == [4, 8, 12, 16, 20, 24]


@pytest.mark.parametrize("is_reopened", [False, True])
def test_a_batch_that_is_sent_in_every_cycle_hides_nobodys_new_one(cluster, name, is_reopened):
    scan(driver := halving(cluster, name), 3)
    driver.run(1000, stop=SETTLED)
    for cycle in range(3):
        scan(driver := cluster.open(name) if is_reopened else driver, 3)
        scan(cluster.open(name), cycle)
        scan(cluster.open(name), cycle, at=500)
        with refused(cluster, name, '`after="newest"`'):
            driver.run(1000, stop=SETTLED)
        assert driver.run(1000, stop=SETTLED, after="newest").iteration == 16 + 8 * cycle


def test_a_rule_does_not_pass_over_input_that_another_has_sent_and_run(cluster, name):
    scan(driver := halving(cluster, name), 0)
    driver.run(1000, stop=SETTLED)
    scan(other := cluster.open(name), 1)
    other.run(20)
    with refused(cluster, name, '`after="newest"`'):
        driver.run(1000, stop=SETTLED)


def test_a_rule_is_met_anew_once_a_booking_has_entered(cluster, name):
    def script(is_edited=False):
        sim = halving(cluster, name)
        for ack in [scan(sim, cycle, at=20 * cycle + 1) for cycle in range(3)]:
            sim.run(ack.first_iteration)
            yield int(sim.run(100, stop=SETTLED, after=ack if is_edited else None).iteration)

    assert list(script()) == [8, 28, 48]
    with refused(cluster, name, "`after=ack`"):
        list(script())
    assert list(script(True)) == [8, 28, 48]


def test_a_rule_that_is_repeated_after_a_plain_run_gives_its_commit_in_both_runs(cluster, name):
    for _ in range(2):
        scan(sim := halving(cluster, name), 0)
        commits = sim.run(1000, stop=SETTLED), sim.run(9), sim.run(1000, stop=SETTLED)
        assert [it.iteration for it in commits] == [8, 9, 8]


def test_a_rule_that_the_history_has_answered_gives_its_commit_after_a_new_run(cluster, name):
    for _ in range(2):
        scan(sim := halving(cluster, name), 0)
        sim.run(100, stop=SETTLED)
    assert sim.run(100, stop=(coarse := stratus.Below("miss", 1))).iteration == 8
    sim.run(15)
    assert sim.run(100, stop=coarse).iteration == 8


def test_cycles_that_one_handle_repeats_do_not_all_get_the_last_commit(cluster, name):
    def cell(is_edited=False):
        for cycle in range(2):
            acks = sim.ingest([(f"scan-{cycle}", {"x": [cycle]})])
            yield int(sim.run(100, stop=SETTLED, after=acks if is_edited else None).iteration)

    sim = halving(cluster, name)
    assert [*cell()] == [8, 16]
    with refused(cluster, name, "`after=ack`"):
        list(cell())
    assert [*cell(True)] == [8, 16]


def test_old_batches_that_are_sent_with_a_new_one_do_not_hide_it_from_a_rule(cluster, name):
    for count in 1, 2:
        sim = halving(cluster, name)
        sim.ingest([(f"scan-{x}", {"x": [x]}) for x in reversed(range(count))], threads=1)
        assert sim.run(1000, stop=SETTLED).iteration == 8 * count


def test_a_booking_from_before_a_rule_is_no_new_input(cluster, name):
    def script():
        sim = halving(cluster, name, lifetime=1)
        for iteration in range(1, 12):
            scan(sim, 1, at=iteration)
        return sim

    for handle in (sim := script()), sim, cluster.open(name):
        assert handle.run(30, stop=SETTLED).iteration == 8
    with refused(cluster, name, "`after=0`"):
        script().run(30, stop=SETTLED)
    assert script().run(30, stop=SETTLED, after=0).iteration == 8
    scan(sim, 2)
    assert sim.run(30, stop=SETTLED).iteration == 10


@pytest.mark.parametrize(("names_the_batch", "is_own"), [(0, 1), (1, 1), (0, 0)])
def test_a_rule_after_a_cancel_begins_with_the_batch_that_has_moved_up(
    cluster, name, names_the_batch, is_own
):
    def batch_that_moves_up():
        sim.run(10**6, wait=False)
        sim.wait(sim.committed + 20)
        sim.assign({"t": 0})
        ack = sim.observe({"x": [0]}, id=f"scan-{next(numbers)}")
        (sim if is_own else cluster.open(name)).cancel()
        return sim.batch(ack.id) != ack and ack

    sim, numbers = halving(cluster, name), itertools.count()
    ack = next(filter(None, (batch_that_moves_up() for _ in range(100))))
    first = sim.committed + 1
    assert sim.batch(ack.id).first_iteration == first
    after = ack if names_the_batch else None
    assert sim.run(10**6, stop=SETTLED, after=after).iteration == first + 7


def test_a_run_that_anothers_rule_could_end_is_refused(cluster, name):
    sim = halving(cluster, name)
    sim.run(10**7, stop=stratus.Below("miss", -1), wait=False)
    try:
        with pytest.raises(stratus.ConflictError, match="may end it before iteration 1000000;"):
            cluster.open(name).run(10**6, wait=False)
    finally:
        sim.cancel()


@pytest.mark.parametrize("is_opened", [False, True])
def test_a_jobs_rule_begins_at_the_newest_commit_after_old_input(cluster, name, is_opened):
    def script(sim, after=None):
        scan(sim, 0)
        return sim.run(30, stop=stratus.Below("miss", 1e9), after=after).stratus_iteration

    sim = halving(cluster, name)
    assert script(sim) == 1
    sim.run(20)
    if is_opened:
        with refused(cluster, name, '`after="newest"`'):
            script(cluster.open(name))
    else:
        assert script(halving(cluster, name)) == 1
    scan(sim, 1)
    assert script(cluster.open(name) if is_opened else halving(cluster, name), "newest") == 21


def test_a_job_that_sends_the_first_batch_again_goes_on_from_the_newest_cycle(cluster, name):
    def job(hour, after=None):
        scan(sim := cluster.open(name), 3)
        assert sim.run(sim.committed + 100, stop=SETTLED, after=after).iteration == 8 + 8 * hour
        scan(sim, hour)
        sim.run(sim.committed + 100, stop=SETTLED)

    halving(cluster, name)
    job(0)
    for hour in 1, 2:
        with refused(cluster, name, '`after="newest"`'):
            job(hour)
        job(hour, "newest")


@pytest.mark.parametrize("first_call", [id, lambda sim: sim.run(1), lambda sim: scan(sim, 3)])
def test_a_job_whose_rule_comes_before_its_input_advances(cluster, name, first_call):
    def job(hour, after=None):
        first_call(sim := halving(cluster, name))
        commit = sim.run(1000, stop=SETTLED, after=after).stratus_iteration
        sim.ingest([(str(x), {"x": [x]}) for x in range(hour + 1)], threads=1)
        return commit

    first = job(0)
    for hour in 1, 2:
        with refused(cluster, name, '`after="newest"`'):
            job(hour)
        assert job(hour, "newest") == first + 8 * hour


def test_a_met_rule_outlasts_a_later_booking_in_both_runs(cluster, name):
    def script(is_edited=False):
        ack = scan(sim := halving(cluster, name), 0)
        sim.run(100, stop=SETTLED, after=(after := ack if is_edited else None))
        sim.run(10)
        scan(sim, 1, at=20)
        assert sim.run(100, stop=SETTLED, after=after).iteration == 8

    script()
    with refused(cluster, name, "`after=ack`"):
        script()
    script(True)


def test_a_script_that_prints_its_progress_gets_its_rules_commits_again(cluster, name):
    def script():
        scan(sim := halving(cluster, name), 0)
        for below in 0.3, 0.1, 0.03:
            yield sim.run(50, stop=stratus.Below("miss", below)).stratus_iteration
            assert sim.committed
        sim.run(20)

    assert [*script()] == [*script()] == [3, 5, 7]


def test_after_counts_only_later_commits_and_needs_a_rule_that_can_end(cluster, name):
    scan(sim := halving(cluster, name, step="2s"), 0)
    for after, commit in (20, 21), (0, 8), (8, 9), (pd.Timedelta("20s"), 11):
        assert sim.run(50, stop=SETTLED, after=after).iteration == commit
    for options in {"after": 0}, {"stop": SETTLED, "after": 50}, {"stop": SETTLED, "after": []}:
        with pytest.raises(stratus.InvalidError):
            sim.run(50, **options)
    assert sim.status()["until"] == 21


def test_http_and_the_command_line_take_after_and_move(cluster, name):
    scan(sim := halving(cluster, name), 0)
    sim.run(20)
    sim.tag("best", 5)

    def change(method, route, request):
        return cluster._transport.change(method, f"/v1/simulations/{name}/{route}", request)

    rule = {"until": 50, "stop": {"statistic": "miss", "below": 0.01}}
    answer = change("POST", "run", rule | {"after": 0})
    assert (answer["stop_from"], answer["until"]) == (8, 20)
    for request in {"until": 50, "after": 0}, rule | {"after": 50}:
        with pytest.raises(stratus.InvalidError, match="after"):
            change("POST", "run", request)
    words = ["tag", name, "best", "--iteration", "8", "--move", "--cluster", str(cluster.dir)]
    assert CliRunner().invoke(cli.stratus, words).output == "best is iteration 8.\n"
    assert change("PUT", "tags/best", {"iteration": 6, "move": True}) == {"iteration": 8}


def test_a_threshold_of_32_bits_means_the_same_to_the_client_and_the_node():
    assert stratus.Below("miss", np.float32(0.1)).is_met({"miss": 0.1})


def test_an_export_that_was_made_is_left_alone_after_its_commit_has_expired(
    cluster, name, tmp_path
):
    def has_expired():
        try:
            sim.read(1)
        except stratus.ExpiredError:
            return True

    sim = halving(cluster, name, retention=0)
    sim.run(1)
    first = sim.export(tmp_path / "first", 1)
    sim.run(60)
    last = sim.export(tmp_path / "last")
    eventually(has_expired)
    assert sim.export(first, 1) == first
    for path in tmp_path / "new", last:
        with pytest.raises(stratus.ExpiredError):
            sim.export(path, 1, overwrite=True)
    assert xr.open_zarr(last).iteration == 60


def test_an_assignment_with_no_id_does_not_count_again_in_a_second_run(cluster, name):
    sim = halving(cluster, name)
    acks = [sim.assign({"t": 1}), sim.assign({"t": 1})]
    assert [ack.sequence for ack in acks] == [0, 1]
    again = halving(cluster, name)
    for _ in range(3):
        with pytest.raises(stratus.ConflictError, match=f"give id='{acks[0].id}'"):
            again.assign({"t": 1})
    assert again.assign({"t": 1}, id=acks[0].id) == acks[0]
    assert again.assign({"t": 2}).sequence == 2
    sim.run(1)
    assert sim.fork(f"{name}-fork").assign({"t": 1}).first_iteration == 2


def still(state, **options):
    model = stratus.Model(state, **options)
    model.aggregate(lambda cell, total: None)
    return model


def test_every_cell_of_a_large_initial_function_is_compared(cluster, name):
    def initial(bubble):
        def cells(rows, columns):
            y, x = np.ogrid[rows, columns]
            return {"t": bubble * ((y == 530) & (x == 530))}

        return cells

    sim = cluster.simulation(name, still({"t": "f8"}), initial(0), shape=(3000, 3000))
    with pytest.raises(stratus.ConflictError, match="another initial state"):
        cluster.simulation(name, still({"t": "f8"}), initial(5), shape=(3000, 3000))
    sim.delete()


def mixed_export(cluster, name, folder):
    """An export in which one field is of a later commit, and its model."""
    model = still({"u": "f4", "v": "f4"})
    sim = cluster.simulation(name, model, {"u": np.zeros(8), "v": 0})
    sim.assign({"u": 1, "v": 1})
    sim.run(1)
    early, late = (sim.export(folder / str(number), number) for number in (0, 1))
    shutil.copytree(late / "u", early / "u", dirs_exist_ok=True)
    return early, model


def test_an_export_of_two_commits_is_refused_though_xarray_opened_it(cluster, name, tmp_path):
    path, model = mixed_export(cluster, name, tmp_path)
    for opened in xr.open_zarr(path), xr.load_dataset(path, engine="zarr"):
        with pytest.raises(stratus.InvalidError, match="u/c/0 has changed"):
            stratus.reference(model, opened)
    assert stratus.reference(model, xr.open_zarr(path).drop_encoding()).u.all()


def test_a_series_of_members_goes_by_the_labels_of_a_later_field(cluster, name):
    initial = {
        "a": pd.Series({"p2": 2.0, "ctl": 0.0, "p1": 1.0}),
        "b": xr.DataArray(np.zeros((4, 3)), {"member": ["ctl", "p1", "p2"]}, ("x", "member")),
    }
    for _ in range(2):
        sim = cluster.simulation(name, still(dict.fromkeys("ab", ("f8", 3))), initial)
        assert sim.read().a[0].values.tolist() == [0, 1, 2]


@pytest.mark.parametrize(("step", "iteration"), [(10 / 3, 18), (20 / 3, 9)])
def test_a_step_that_is_no_whole_number_of_nanoseconds_keeps_its_times(step, iteration):
    axis = stratus.TimeAxis.of("2026-05-01", step)
    assert axis.locate("2026-05-01T00:01") == (iteration, True)
    assert axis.locate(axis.times(iteration)) == (iteration, True)
    assert axis.locate("2026-05-01T00:01:00.000001") == (iteration + 1, False)


def test_the_command_keeps_its_output_if_the_newest_file_is_gone(cluster, name, tmp_path):
    def exported():
        words = ["run", "job.py", "in", "--cluster", cluster.dir, "--name", name, "-o", "out"]
        subprocess.run([sys.executable, "-m", "stratus", *words], cwd=tmp_path, check=True)
        return xr.open_zarr(tmp_path / "out").iteration

    (tmp_path / "job.py").write_text(
        "import stratus\nmodel, initial = stratus.Model({'t': 'f8'}), {'t': [0.0, 0.0]}\n"
        "model.aggregate(lambda cell, total: None)\n"
    )
    (tmp_path / "in").mkdir()
    for number in 1, 2:
        (newest := tmp_path / f"in/{number}.csv").write_text(f"x,site\n1,a{number}\n")
        assert exported() == number
    newest.unlink()
    assert exported() == 2


def test_a_model_of_an_earlier_release_does_not_run_on_in_silence(cluster, name, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setitem(stratus.Model.compile.__kwdefaults__, "interface", 3)
        halving(cluster, name)
    with warnings.catch_warnings(action="error", category=stratus.CrossCheckWarning):
        halving(cluster, name).run(1)
    for handle in cluster.open(name), cluster.open(name).fork(f"{name}-fork"):
        with pytest.warns(stratus.CrossCheckWarning, match="An earlier release compiled"):
            handle.run(2)


def test_a_history_from_the_next_iteration_has_the_batches_that_wait(cluster, name):
    sim = halving(cluster, name, lifetime=1)
    acks = [sim.observe({"x": [0]}, at=at) for at in (2, 50)]
    sim.run(2)
    assert sim.history(3).batches == acks[1:]


def test_a_history_from_a_time_is_refused_at_once(cluster, name):
    with pytest.raises(stratus.InvalidError, match="whole number"):
        halving(cluster, name).statistics(start=pd.Timestamp("2026-05-01"))


def test_attributes_that_are_copied_from_a_commit_say_nothing_of_another(cluster, name):
    ring = cluster.simulation(f"{name}-ring", still({"t": "f8"}), {"t": [0, 1]}, periodic=True)
    attributes = ring.read().attrs | {"title": "a line"}
    for _ in range(2):
        line = cluster.simulation(name, still({"t": "f8"}), {"t": [1, 2]}, attributes=attributes)
    assert line.read().title == "a line"
    assert "stratus_periodic" not in line.read().attrs
    assert "stratus_digest" not in line.read([0]).attrs


def test_a_model_with_other_units_neither_resumes_nor_forks_a_simulation(cluster, name):
    def model(units):
        return still({"t": "f8"}, attributes={"t": {"units": units}})

    sim = cluster.simulation(name, model("K"), {"t": [280, 290]})
    with pytest.raises(stratus.ConflictError, match="in K, but this model declares degC"):
        sim.fork(f"{name}-fork", model=model("degC"))
    with pytest.raises(stratus.ConflictError, match="in K, but this model declares degC"):
        cluster.simulation(name, model("degC"))
    assert sim.fork(f"{name}-fork", model=model("kelvin")).committed == 0
