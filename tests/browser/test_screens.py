"""No screen of the dashboard says something that is not so."""

import re
import time

import numpy as np
import pytest
import xarray as xr

import stratus
from bench.costly_models import spinning, spinning_state
from browser.test_dashboard import colours, expect, page, sign_in
from cluster import voting
from cluster.cases import eventually
from cluster.test_timings import leader_first

__all__ = ["expect", "page"]
pytestmark = pytest.mark.browser
trusting = pytest.mark.parametrize("page", [{"ignore_https_errors": True}], indirect=True)
ROW = {"y": [1.0], "x": [1.0], "v": [1.0]}


def counter(lifetime=50, **fields):
    model = stratus.Model(
        state={"t": "f4", **fields},
        observation={"v": "f4"},
        transition={"add": stratus.Sum()},
        lifetime=lifetime,
    )

    @model.trigger
    def trigger(obs, state, emit):
        if obs.v < 0:
            raise ValueError("negative")
        emit(int(obs.y), int(obs.x), add=obs.v)

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.add

    return model


@pytest.fixture(scope="module")
def cluster():
    with stratus.LocalCluster(3, threads=1) as cluster:
        yield cluster


def create(cluster, name, **options):
    return cluster.simulation(name, counter(), {"t": 0}, shape=(8, 8), **options)


def visit(page, cluster, sim):
    page.goto(f"{cluster.dashboard()}#{sim.status()['id']}")


@pytest.fixture
def edit_status(page):
    """Passes each status that the page gets through a function."""

    def install(edit):
        def answer(route):
            edit(status := route.fetch().json())
            route.fulfill(json=status)

        page.route("**/v1/status", answer)

    yield install
    page.unroute_all(behavior="ignoreErrors")


def test_an_outage_stalls_a_run_and_counts_against_its_deadline(page, expect):
    with stratus.LocalCluster(3, threads=1) as cluster:
        model = stratus.Model(
            state={"t": "f4"}, observation={"v": "f4"}, transition={"v": stratus.Sum()}, lifetime=1
        )

        @model.trigger
        def trigger(obs, state, emit):
            emit(int(obs.y), int(obs.x), v=obs.v)

        @model.aggregate
        def aggregate(cell, total):
            cell.t += total.v

        sim = cluster.simulation("endless", model, {"t": np.eye(8, dtype="f4")}, deadline_s=5)
        create(cluster, "other")
        sim.run(10**9, wait=False)
        visit(page, cluster, sim)
        expect(page.locator("#slice-note")).to_contain_text("iteration")
        voting.cut_power(cluster.nodes[1:])
        expect(page.locator("#verdict")).to_contain_text("Stalled")
        so_far = page.locator("#figures dd").nth(2)
        expect(so_far).not_to_have_text(so_far.text_content())
        page.click("nav >> text=other")
        expect(page.locator("#name")).to_have_text("other")
        assert colours(page, "#slice") == 1


@trusting
def test_no_run_is_called_good_while_a_named_token_gets_no_status(page, expect):
    with stratus.LocalCluster(3, threads=1) as cluster:
        create(cluster, "endless", readers=["ada"]).run(10**9, wait=False)
        sign_in(page, cluster.nodes[0].url, cluster.create_token("ada", "read"))
        expect(page.locator("#verdict")).to_have_class("good")
        voting.cut_power(cluster.nodes[1:])
        expect(page.locator("#trouble")).to_contain_text("the cluster folder's token")
        expect(page.locator("#verdict")).to_have_class("failed")
        for node in cluster.nodes[1:]:
            node.start()
        expect(page.locator("#verdict")).to_have_class("good")


@trusting
def test_a_page_that_is_opened_after_an_outage_counts_it(page, expect, edit_status):
    deadline_s = 8
    with stratus.LocalCluster(4, threads=1) as cluster:
        options = {"shape": (8, 8), "deadline_s": deadline_s}
        sim = cluster.simulation("late", counter(lifetime=1), {"t": 0}, **options)
        *stopped, _, survivor = leader_first(cluster)
        near = stratus.connect(survivor.url, cluster.token, discover=False).open("late")
        sim.run(10**9, wait=False)
        near.wait(20)
        voting.cut_power(stopped)
        time.sleep(deadline_s)
        for node in stopped:
            node.start()
        near.wait(near.committed + 1)
        near.cancel()

        def in_mid_cycle(status):
            (it,) = status["simulations"]
            first = it["iterations"][0]["iteration"] - 1 if it["iterations"] else 0
            it |= {"status": "running", "first": first, "until": it["committed"] + 1}

        edit_status(in_mid_cycle)
        sign_in(page, survivor.url, cluster.token)
        expect(page.locator("#verdict")).to_contain_text("misses its deadline")


@pytest.mark.parametrize("event", ["cancel", "set aside", "new leader"])
def test_the_timings_so_far_stay(page, expect, event):
    with stratus.LocalCluster(3, threads=1) as cluster:
        (sim := create(cluster, "timed")).run(10**9, wait=False)
        sim.wait(100)
        if event == "set aside":
            sim.observe(ROW | {"v": [-1.0]}, id="bad")
            eventually(lambda: sim.status()["failure"])
        sim.cancel()
        if event == "set aside":
            sim.set_aside("bad")
        visit(page, cluster, sim)
        expect(page.locator("#slowest-note")).to_contain_text("took")
        expect(page.locator("#map-legend")).to_contain_text("a cell")
        if event == "new leader":
            leader_first(cluster)[0].kill()
            expect(page.locator("#verdict")).to_contain_text("is down")
            for _ in range(2):
                page.wait_for_event("response", lambda it: it.ok and it.url.endswith("/blocks"))
            expect(page.locator("#map-legend")).to_contain_text("a cell")
            page.reload()
        expect(page.locator("#times")).to_contain_text(f"iteration {sim.committed}:")


def test_a_run_that_makes_way_blames_no_node(page, expect):
    with stratus.LocalCluster(2, threads=1) as cluster:
        waiting = cluster.simulation("waiting", spinning, spinning_state(10**7))
        first = cluster.simulation("first", spinning, spinning_state(10**7), priority=1)
        for sim in first, waiting:
            sim.run(1, wait=False)
        visit(page, cluster, waiting)
        expect(page.locator("#verdict")).to_contain_text(
            re.compile(r"waited [\d.]+ \w+: it is making way")
        )


def test_a_cycle_that_a_new_leader_took_over_is_not_called_on_time(
    cluster, page, expect, edit_status
):
    (sim := create(cluster, "taken-over", deadline_s=3600)).run(20)

    def forget_early_times(status):
        for each in status["simulations"]:
            each |= {"status": "running", "until": 50, "iterations": each["iterations"][10:]}

    edit_status(forget_early_times)
    visit(page, cluster, sim)
    expect(page.locator("#verdict")).to_contain_text("It may be late")


def test_a_cycle_begins_with_its_batch_or_its_fork(cluster, page, expect):
    (sim := create(cluster, "offset")).run(25)
    sim.observe(ROW, id="a")
    sim.run(60)
    visit(page, cluster, sim)
    expect(page.locator("#gauges")).to_contain_text("35 iterations")
    sim.fork("branch").run(67)
    page.click("nav >> text=branch")
    expect(page.locator("#gauges")).to_have_text("Work7 iterations")


def test_a_failure_names_its_batch_by_id(cluster, page, expect):
    sim = create(cluster, "failing")
    sim.observe(ROW, id="1")
    sim.observe(ROW | {"v": [-1.0]}, id="2")
    sim.run(1, wait=False)
    visit(page, cluster, sim)
    expect(page.locator("#verdict")).to_contain_text('batch "2"')


def test_north_is_up_and_a_narrow_range_has_enough_digits(cluster, page, expect):
    pressure = 101_300 + np.arange(40, dtype="f4").reshape(8, 5)
    coordinates = {"latitude": np.arange(50.0, 42, -1), "longitude": np.arange(5.0)}
    initial = xr.Dataset({"t": (list(coordinates), pressure)}, coordinates)
    visit(page, cluster, cluster.simulation("falling", counter(), initial))
    expect(page.locator("#slice-legend")).to_contain_text("101300101339")
    for canvas in "#slice", "#map":
        expect(page.locator(canvas)).to_have_css("scale", "1 -1")


def test_members_and_fields_with_missing_values_are_drawn(cluster, page, expect):
    gappy = np.arange(64, dtype="f4").reshape(8, 8)
    gappy[3, 3] = np.nan
    model, initial = counter(u=("f4", 3), gappy="f4?"), {"t": 0, "u": 7, "gappy": gappy}
    visit(page, cluster, cluster.simulation("members", model, initial, shape=(8, 8)))
    page.select_option("#field", "u[1]")
    expect(page.locator("#slice-legend")).to_have_text("77")
    page.select_option("#field", "gappy")
    expect(page.locator("#slice-legend")).to_have_text("063")
    expect(page.locator("#slice-note")).to_contain_text("grey cells have no value")


def test_events_stay_when_another_node_answers(cluster, page, expect, edit_status):
    unsent = [[{"time_s": 1e9, "text": "Node 1 on b is down"}]]
    edit_status(lambda it: it.update(node=7 + len(unsent), events=unsent.pop() if unsent else []))
    page.goto(cluster.dashboard())
    expect(page.locator("#summary")).to_contain_text("seen from node 7")
    expect(page.locator("#events")).to_contain_text("Node 1 on b is down")


def test_a_link_goes_on_after_its_browser_was_offline(cluster, page, expect):
    page.goto(cluster.dashboard())
    expect(page.locator("#board")).to_be_visible()
    page.context.set_offline(True)
    expect(page.locator("#board")).to_have_class("stale")
    page.context.set_offline(False)
    expect(page.locator("#trouble")).to_be_empty()


@trusting
def test_a_token_that_no_header_can_hold_is_refused(cluster, page, expect):
    sign_in(page, cluster.url, "stratus_\N{HORIZONTAL ELLIPSIS}")
    expect(page.locator("#refusal")).to_contain_text("no token")


@trusting
def test_nothing_stays_of_a_simulation_that_may_no_longer_be_read(cluster, page, expect):
    sim = create(cluster, "withdrawn", readers=["ada"])
    create(cluster, "public", readers=["ada"])
    sign_in(page, f"{cluster.url}#{sim.status()['id']}", cluster.create_token("ada", "read"))
    expect(page.locator("#slice-note")).to_contain_text("iteration")
    sim.set_readers([])
    expect(page.locator("#empty")).to_be_visible()
    assert not re.search(f"withdrawn|{sim.status()['digest']}", page.content())
    page.click("nav >> text=public")
    expect(page).to_have_title(re.compile("public"))
    cluster.revoke_token("ada")
    expect(page.locator("#login")).to_be_visible()
    assert "public" not in page.content()
