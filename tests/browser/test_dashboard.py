"""Chromium watches a real cluster. Screenshots go to $STRATUS_SCREENSHOTS, if it is set."""

import os
import random
import re
import shutil
from pathlib import Path
from urllib.parse import urlsplit

import pytest

import stratus
from cluster.test_strangers import listening
from stratus.models import storm
from stratus.synthetic import SyntheticStorm

pytestmark = pytest.mark.browser
TIMEOUT_MS = 120_000
FLAGS = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"]
FLAGS += ["--disable-background-networking", "--disable-component-update"]


@pytest.fixture(scope="module")
def cluster():
    with stratus.LocalCluster(nodes=12, threads=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def weather():
    return SyntheticStorm(shape=(40, 180, 280), observations=600_000, seed=3)


@pytest.fixture(scope="module")
def forecast(cluster, weather):
    options = {"priority": 1, "readers": ["*"], "deadline_s": 60}
    sim = cluster.simulation("forecast", storm, weather.initial, shape=weather.shape, **options)
    for name in "trial-wide-reach", "reanalysis-may":
        cluster.simulation(name, storm, dict.fromkeys(storm.state, 0), shape=(4, 8, 8)).run(3)
    sim.ingest((f"0-{index}", weather.batch(0, index)) for index in range(weather.batches))
    sim.run(50)
    return sim


@pytest.fixture
def expect():
    from playwright.sync_api import expect

    expect.set_options(timeout=TIMEOUT_MS)
    return expect


@pytest.fixture
def page(request):
    """A page that must raise no script error, and send no request to another host."""
    from playwright.sync_api import sync_playwright

    found = filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"]))
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=next(found, None), args=FLAGS)
        page = browser.new_page(
            viewport={"width": 1440, "height": 1100}, **getattr(request, "param", {})
        )
        page.set_default_timeout(TIMEOUT_MS)
        errors, urls = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda line: "Content Security" in line.text and errors.append(line))
        page.on("request", lambda request: urls.append(request.url))
        yield page
        browser.close()
    assert not errors
    assert all(re.match(r"https?://127\.0\.0\.1:", url) and "stratus_" not in url for url in urls)


def sign_in(page, url, token):
    page.goto(url)
    page.fill("#token", token)
    page.click("#login button")


def photograph(page, name):
    if folder := os.environ.get("STRATUS_SCREENSHOTS"):
        page.screenshot(path=Path(folder) / f"dashboard-{name}.png", full_page=True)


def colours(page, canvas):
    script = """canvas => {
        const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
        return new Set(new Uint32Array(data.buffer)).size;
    }"""
    return page.eval_on_selector(canvas, script)


# This stands for a browser that trusts the lab's certificate.
@pytest.mark.parametrize("page", [{"ignore_https_errors": True}], indirect=True)
def test_a_token_shows_only_its_own_simulations_until_it_is_revoked(
    cluster, forecast, page, expect
):
    sign_in(page, cluster.url, "wrong")
    expect(page.locator("#refusal")).to_contain_text("unknown or revoked")
    sign_in(page, cluster.url, cluster.create_token("on-call", "read"))
    expect(page.locator("nav b")).to_have_text(["forecast"])
    cluster.revoke_token("on-call")
    expect(page.locator("#login")).to_be_visible()
    expect(page.locator("#board")).to_be_hidden()


def test_the_link_opens_with_no_warning_and_its_page_stops_asking_once_it_has_ended(
    cluster, page, expect
):
    with stratus.connect(cluster.dir) as client:
        page.goto(link := client.dashboard())
        expect(page.locator("#board")).to_be_visible()
    expect(page.locator("#trouble")).to_contain_text("This link has ended")
    expect(page.locator("#login")).to_be_hidden()
    with listening(urlsplit(link).port) as (_, heard):
        page.wait_for_timeout(3000)
    assert not heard


def test_a_composite_shows_the_strongest_echo_of_any_level(cluster, forecast, page, expect):
    page.goto(cluster.dashboard())
    page.select_option("#field", "dbz")
    expect(page.locator("#slice-legend")).to_contain_text("dBZ")
    with page.expect_response(re.compile("/products$")) as answer:
        page.check("#composite")
    wanted = forecast.read().dbz.max("z").values
    assert answer.value.body() == wanted.tobytes()
    assert colours(page, "#slice") > 50
    photograph(page, "composite")


def test_a_storm_with_a_paused_node_names_the_node(cluster, forecast, weather, page, expect):
    page.goto(cluster.dashboard())
    page.select_option("#field", "dbz")
    expect(page.locator("#slice-legend")).to_contain_text("dBZ")
    assert colours(page, "#slice") > 50
    page.select_option("#statistic", "miss_squared")
    expect(page.locator("#statistic-note")).to_contain_text(" to ")
    voters = {node["id"] for node in cluster.status()["nodes"] if node["voter"]}
    victim = next(node for node in cluster.nodes[1:] if node.id not in voters)
    label = f"node {victim.id} on {victim.machine}"

    forecast.ingest((f"1-{index}", weather.batch(1, index)) for index in range(weather.batches))
    forecast.run(70)
    victim.pause()
    try:
        forecast.run(100, wait=False)
        expect(page.locator("#verdict")).to_contain_text(re.compile(label, re.IGNORECASE))
        expect(page.locator("#tiles :is(.late, .down)").first).to_be_visible()
        expect(page.locator("#node-table")).to_contain_text(victim.machine)
        forecast.wait(85)
        assert colours(page, "#map") > 5
        photograph(page, "paused")
        expect(page.locator("#verdict")).to_contain_text("Iteration 100 is committed")
    finally:
        victim.resume()
    expect(page.locator("#slice-note")).to_have_text("iteration 100")
    expect(page.locator("#events")).to_contain_text(re.compile(label, re.IGNORECASE))
    expect(page.locator("#slowest > span").first).to_contain_text("on simulated-")
    page.click("nav >> text=reanalysis-may")
    expect(page.locator("#slice-note")).to_have_text("iteration 3")


def test_a_saved_page_shows_the_same_and_has_no_secret(cluster, forecast, page, expect):
    page.goto(link := cluster.dashboard())
    expect(page.locator("#slice-note")).to_contain_text("iteration")
    with page.expect_download() as saving:
        page.click("#save")
    saved, facts = saving.value.path().read_text(), page.text_content("#facts")
    assert not re.search(f"<script|href=|src=|{link.split('/')[-2]}|{cluster.token}", saved)
    page.goto("about:blank")
    page.set_content(saved)
    expect(page.locator("#facts")).to_have_text(facts)
    expect(page.locator("#slice")).to_have_css("background-image", re.compile("data:image/png"))
    photograph(page, "saved")


def test_a_thousand_nodes_fit_on_the_screen_with_the_culprit_first(cluster, forecast, page, expect):
    def enlarge(route):
        """The real status, with its nodes repeated and one of them holding up the forecast."""
        status = route.fetch().json()
        healthy = status["nodes"][0] | {"status": "up", "voter": False, "leader": False}
        healthy["activity"], draw = "computing", random.Random(0).triangular
        status["nodes"] = [
            healthy | {"id": n, "machine": f"rack{n // 40}-{n % 40}", "load": draw()}
            for n in range(1000)
        ]
        status["nodes"][200] |= {"status": "down", "silent_s": 95}
        status["nodes"][731] |= {"activity": "flushing"}
        holdup = {"node": 731, "blocks": 4, "reason": "it is waiting for its disk", "waited_s": 8}
        sim = status["simulations"][0]
        sim |= {"status": "running", "until": sim["committed"] + 50, "waiting_for": [holdup]}
        route.fulfill(json=status)

    page.route("**/v1/status", enlarge)
    page.goto(cluster.dashboard())
    expect(page.locator(".tile")).to_have_count(1000)
    expect(page.locator("#verdict")).to_contain_text("node 731 on rack18-11: it is waiting for its")
    expect(page.locator("#node-table tr").nth(1)).to_contain_text("rack18-11")
    expect(page.locator("#node-table tr").nth(2)).to_contain_text("down")
    expect(page.locator("#slice-note")).to_contain_text("iteration")
    assert page.locator(".tile").first.bounding_box()["width"] >= 8
    bottom = "tiles => tiles.closest('section').getBoundingClientRect().bottom + 20 <= innerHeight"
    assert page.eval_on_selector("#tiles", bottom)
    photograph(page, "thousand")
    page.unroute_all(behavior="ignoreErrors")


def test_markup_in_a_label_is_shown_as_text(page, expect):
    with stratus.LocalCluster(nodes=2, machines=["<i>a</i>", "b"]) as small:
        page.goto(small.dashboard())
        expect(page.locator("#node-table")).to_contain_text("<i>a</i>")
        expect(page.locator("#empty")).to_be_visible()
