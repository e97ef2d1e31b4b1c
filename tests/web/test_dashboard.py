import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from evoring.client import dashboard_link
from evoring.model import views
from evoring.model.errors import Unsure
from tests.web.fakes import FakeApi, make_run, serving

CHROMIUM = shutil.which("chromium")
MARKUP = '</script><img src=x onerror="document.title=1">'
pytestmark = pytest.mark.skipif(not CHROMIUM, reason="needs chromium")
expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM)


@pytest.fixture
def page(browser):
    """A page on a clock that the test winds. A script error or a breach of the page's policy fails the test."""
    with browser.new_context(ignore_https_errors=True, viewport={"width": 1360, "height": 900}) as context:
        page, faults = context.new_page(), []
        page.clock.install()
        page.on("pageerror", lambda error: faults.append(error))
        page.on("console", lambda line: "Failed to load resource" in line.text or faults.append(line.text))
        yield page
        assert not faults


def refresh(page):
    """Wind the clock until the page has asked again."""
    answers = []
    page.on("response", lambda response: answers.append(response.url))
    while not any(url.endswith("/v1/ring") for url in answers):
        page.clock.run_for(200)
        page.wait_for_timeout(10)


@pytest.mark.parametrize("scheme", ["", "https://"])
def test_it_shows_600_peers_and_loads_nothing_from_elsewhere(served, page, scheme):
    asked = []
    page.on("request", lambda request: asked.append(request.url))
    page.goto(dashboard_link(served.run, scheme + served.address))
    expect(page.locator("#top summary").first).to_contain_text("0.38")
    expect(page.locator("#top summary").first).to_contain_text("cell: gru, layers: [35, 8]")
    expect(page.locator("#ring .peer")).to_have_count(600)
    expect(page.locator("#ring .down")).to_have_count(17)
    expect(page.locator("#ring .token")).to_have_count(1)
    expect(page.locator(".plot .curve")).to_have_count(2)
    expect(page.locator("#throughput")).to_contain_text("40,000")
    expect(page.locator("#restarts tr").nth(1)).to_contain_text("lost")
    assert {url.split("/")[2] for url in asked} == {served.address}
    assert not page.context.cookies()


def test_pointing_at_a_peer_describes_it(page):
    with serving(FakeApi(peers=12), make_run(12)) as served:
        page.goto(dashboard_link(served.run, served.address))
        page.locator("#ring .down circle").hover()
        expect(page.locator("#ring")).to_contain_text("peer 5down, at 10.0.0.5:7000")


def test_text_stays_text(served, page):
    served.api.add({MARKUP: MARKUP}, 1.0, {MARKUP: 1.0})
    served.api.obstacles = [views.Obstacle("disk", MARKUP, [], MARKUP)]
    page.goto(dashboard_link(served.run, served.address))
    expect(page.locator("#top summary").first).to_contain_text("<img src=x")
    expect(page.locator("#obstacles")).to_have_text(MARKUP * 2)
    expect(page.locator("img")).to_have_count(0)


def test_it_asks_the_ring_little_while_the_best_stands(served, page):
    page.goto(dashboard_link(served.run, served.address))
    expect(page.locator("#top summary", has_text="gru")).to_have_count(8)
    served.api.calls.clear()
    refresh(page)
    refresh(page)
    assert {call[0] for call in served.api.calls} == {"ring", "status"}
    served.api.add("a record", 0.9)
    refresh(page)
    expect(page.locator("#top summary").first).to_contain_text("a record")
    assert [call[0] for call in served.api.calls].count("get") == 1


def test_it_says_when_its_peer_is_silent_and_recovers(served, page):
    served.api.error = Unsure(MARKUP)
    page.goto(dashboard_link(served.run, served.address))
    expect(page.locator("#offline")).to_contain_text(MARKUP)
    served.api.error = None
    refresh(page)
    expect(page.locator("#offline")).to_be_hidden()
    expect(page.locator("#best")).to_have_text("0.38")


@pytest.mark.parametrize("bests", [[], [0.0, 0.0], [-1e300, 1e300], [5.0, -3e-9], [1.0, 1.0000000000000002]])
def test_any_history_can_be_drawn(page, bests):
    api = FakeApi(peers=1, entries=0)
    api.history = [views.Sample(index * 2.0, 0, best) for index, best in enumerate(bests)]
    with serving(api, make_run(1)) as served:
        page.goto(dashboard_link(served.run, served.address))
        expect(page.locator("#fitness text").first).to_be_visible()
        expect(page.locator("#fitness .curve")).to_have_count(1 if bests else 0)
        expect(page.locator("#offline")).to_be_hidden()
