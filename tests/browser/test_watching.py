"""A page that an operator keeps open stays true, and stays usable."""

import re

import numpy as np
import pytest

import stratus
from browser.test_dashboard import colours, expect, page, photograph
from browser.test_screens import ROW, cluster, counter, create, edit_status, visit
from cluster import voting
from cluster.test_faulty_machines import spoil_the_compiled_model, start
from cluster.test_timings import leader_first

__all__ = ["cluster", "edit_status", "expect", "page"]
pytestmark = pytest.mark.browser


def refresh(page, times=2):
    """Waits until the page has shown a status that it asked for after this call."""
    for _ in range(times):
        page.wait_for_event("response", lambda it: it.url.endswith("/v1/status"))


def running(status, sim, **changes):
    (entry,) = (it for it in status["simulations"] if it["name"] == sim.name)
    entry |= {"status": "running", **changes}
    return entry


def test_a_failure_stays_on_show_and_its_text_can_be_copied(page, expect):
    with stratus.LocalCluster(3, threads=1) as cluster:
        create(cluster, "older").run(1)
        (sim := create(cluster, "failing")).run(10**9, wait=False)
        page.goto(cluster.dashboard())
        expect(page.locator("#name")).to_have_text("failing")
        sim.observe(ROW | {"v": [-1.0]}, id="long" * 50)
        expect(page.locator("#verdict")).to_contain_text("negative")
        page.locator("#verdict").select_text()
        refresh(page)
        assert "negative" in page.evaluate("getSelection().toString()")
        page.set_viewport_size({"width": 390, "height": 800})
        page.wait_for_function("() => document.documentElement.scrollWidth <= innerWidth")


def test_each_iteration_is_a_cycle_if_batches_last_for_one(cluster, page, expect, edit_status):
    options = {"shape": (8, 8), "deadline_s": 3}
    sim = cluster.simulation("filter", counter(lifetime=1), {"t": 0}, **options)
    for cycle in range(25):
        sim.observe(ROW, id=str(cycle))
        sim.run(cycle + 1)
    times = [{"iteration": k, "duration_s": 0.5} for k in range(1, 26)]
    edit_status(lambda status: running(status, sim, until=26, iterations=times))
    visit(page, cluster, sim)
    expect(page.locator("#verdict")).to_contain_text("On time")
    expect(page.locator("#gauges")).to_contain_text("1 iteration")


def test_a_cycle_across_a_restart_of_the_cluster_is_not_green(page, expect):
    with stratus.LocalCluster(3, threads=1) as cluster:
        (sim := create(cluster, "restarted", deadline_s=3600)).run(20)
        voting.cut_power(cluster.nodes)
        for node in cluster.nodes:
            node.start()
        sim.run(50)
        visit(page, cluster, sim)
        expect(page.locator("#gauges .track").nth(1)).to_have_class("track unknown")
        expect(page.locator("#figures")).to_contain_text("So far, at least")


def test_a_cycle_of_more_iterations_than_a_status_times_is_on_time(
    cluster, page, expect, edit_status
):
    options = {"shape": (8, 8), "deadline_s": 3600}
    sim = cluster.simulation("long", counter(lifetime=400), {"t": 0}, **options)
    sim.run(150)
    edit_status(lambda status: running(status, sim, until=400))
    visit(page, cluster, sim)
    expect(page.locator("#figures")).to_contain_text("150 of 400")
    sim.run(300)
    expect(page.locator("#figures")).to_contain_text("300 of 400")
    expect(page.locator("#verdict")).to_contain_text("On time")


def test_nothing_stays_once_the_token_of_a_link_is_revoked(cluster, page, expect):
    sim = create(cluster, "shared", readers=["guest"])
    with stratus.connect(cluster.dir, cluster.create_token("guest", "read")) as guest:
        page.goto(guest.dashboard())
        expect(page.locator("#slice-note")).to_contain_text("iteration")
        cluster.revoke_token("guest")
        expect(page.locator("#trouble")).to_contain_text("revoked")
    assert not re.search(f"shared|{sim.status()['digest']}", page.content())
    assert colours(page, "#slice") == 1
    expect(page.locator("#save")).to_be_hidden()
    expect(page.locator("#login")).to_be_hidden()


def test_no_level_is_shown_under_the_name_of_another(cluster, page, expect):
    levels = np.arange(4 * 8 * 8, dtype="f4").reshape(4, 8, 8)
    model = stratus.Model(state={"t": "f4"})
    model.aggregate(lambda cell, total: None)
    visit(page, cluster, cluster.simulation("levels", model, {"t": levels}))
    expect(page.locator("#slice-legend")).to_have_text("128191")
    page.route("**/pin", lambda route: route.abort())
    page.locator("#level").fill("0")
    expect(page.locator("#slice-note")).to_have_text("The node does not answer.")
    expect(page.locator("#slice-legend")).to_be_empty()
    assert colours(page, "#slice") == 1
    page.unroute_all()
    expect(page.locator("#slice-legend")).to_have_text("063")


def test_a_click_that_spans_a_refresh_opens_its_simulation(cluster, page, expect):
    create(cluster, "clicked")
    visit(page, cluster, create(cluster, "first"))
    page.hover("nav >> text=clicked")
    page.mouse.down()
    refresh(page)
    page.mouse.up()
    expect(page.locator("#name")).to_have_text("clicked")


def test_a_statistic_with_a_narrow_range_has_enough_digits(cluster, page, expect):
    model = stratus.Model(state={"p": "f4"}, statistics={"pressure": stratus.Sum()})

    @model.aggregate
    def aggregate(cell, total, state, emit):
        emit.statistics(pressure=cell.p)
        cell.p += 1

    (sim := cluster.simulation("rising", model, {"p": 101_300}, shape=(1, 1))).run(40)
    visit(page, cluster, sim)
    expect(page.locator("#statistic-note")).to_have_text("101300 to 101339")


def test_a_link_names_a_paused_node_and_never_doubts_the_leader(page, expect):
    with stratus.LocalCluster(4, threads=1) as cluster:
        create(cluster, "endless").run(10**9, wait=False)
        leaders = []
        page.on(
            "response",
            lambda it: it.url.endswith("/v1/status") and leaders.append(it.json()["leader"]),
        )
        page.goto(cluster.dashboard())
        for node in leader_first(cluster)[1:]:
            node.pause()
            try:
                expect(page.locator("#node-table")).to_contain_text("down")
                expect(page.locator("#verdict")).to_contain_text(node.machine)
            finally:
                node.resume()
            expect(page.locator("#node-key")).to_contain_text("4 up")
        assert None not in leaders


def test_the_pictures_shrink_with_the_window(cluster, page, expect):
    visit(page, cluster, cluster.simulation("wide", counter(), {"t": 0}, shape=(8, 64)))
    expect(page.locator("#slice-note")).to_contain_text("iteration")
    page.set_viewport_size({"width": 1050, "height": 1100})
    page.wait_for_function(
        """() => [...document.querySelectorAll("canvas")].every(
            (it) => it.offsetWidth <= it.parentElement.clientWidth)"""
    )
    assert page.eval_on_selector(
        "#slice", "it => it.getContext('2d').getImageData(1, 1, 1, 1).data[3]"
    )


def test_a_witness_a_faulty_node_and_its_doubtful_commits_are_named(page, expect):
    with stratus.LocalCluster(4, racks=2, witness=True, threads=1) as cluster:
        sim, _, wrong = start(cluster)
        visit(page, cluster, sim)
        rows, verdict = page.locator("#node-table tr"), page.locator("#verdict")
        expect(rows.filter(has_text="simulated-witness")).to_contain_text("only voting")
        spoil_the_compiled_model(wrong)
        with pytest.raises(stratus.ModelError):
            sim.run(100)
        expect(verdict).to_contain_text(f"on {wrong.machine} has computed wrong")
        expect(rows.filter(has_text=wrong.machine)).to_contain_text("wrong")
        photograph(page, "faulty")
        sim.clear_failure()
        expect(verdict).to_contain_text(f"from {sim.status()['doubt']['first']} on are in doubt")
        photograph(page, "doubt")
        visit(page, cluster, sim.go_on("mended"))
        expect(verdict).to_contain_text(f"on {wrong.machine} computed wrongly, and gets no work")
        photograph(page, "mended")
