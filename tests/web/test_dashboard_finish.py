"""The answer that waits for the finish may be the last that a page gets."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

from playwright.sync_api import expect

from evoring.model.errors import Unsure
from tests.web.browser import needs_chromium
from tests.web.fakes import FakeApi, make_run, serving
from tests.web.fixtures.dashboard import browser, page, visit  # noqa: F401
from tests.web.fixtures.dashboard_finish import Finishing

HOLD_TOP = """() => {
  const usual = leaders.refresh.bind(leaders);
  const hold = (answer) => new Promise((resolve) => (window.deliver = () => resolve(answer)));
  leaders.refresh = (question) => usual(() => question().then(hold));
}"""


@needs_chromium
def test_the_page_has_the_best_though_its_peer_exits_at_the_finish(page):  # noqa: F811
    with serving(api := Finishing(), make_run(3)) as served:
        visit(page, served)
        assert api.is_awaited.wait(60)
        page.route("**/v1/**", lambda route: route.abort())
        expect(page.locator("#offline")).to_contain_text("no connection")
        api.add("last", 7.0)
        api.has_finished.set()
        expect(page.locator("#offline")).to_contain_text("The run has finished, and this peer has exited.")
        expect(page.locator("#best")).to_have_text("7")


@needs_chromium
def test_an_answer_to_top_that_was_on_its_way_does_not_replace_that_best(page):  # noqa: F811
    with serving(api := Finishing(), make_run(3)) as served:
        visit(page, served)
        assert api.is_awaited.wait(60)
        page.evaluate(HOLD_TOP)
        page.wait_for_function("() => Boolean(window.deliver)")
        page.route("**/v1/**", lambda route: route.abort())
        api.add("last", 7.0)
        api.has_finished.set()
        page.wait_for_function("() => best.value.fitness === 7")
        page.evaluate("() => deliver()")
        expect(page.locator("#offline")).to_contain_text("The run has finished, and this peer has exited.")
        expect(page.locator("#best")).to_have_text("7")


@needs_chromium
def test_that_answer_has_the_leaders_too_and_a_refusal_before_the_exit_takes_nothing_away(page):  # noqa: F811
    with serving(api := Finishing(), make_run(3)) as served:
        visit(page, served)
        assert api.is_awaited.wait(60)
        page.route("**/v1/**", lambda route: route.abort())
        api.add("last", 7.0)
        api.has_finished.set()
        expect(page.locator("#offline")).to_contain_text("this peer has exited")
        page.unroute("**/v1/**")
        api.error = Unsure("this peer is stopping")
        expect(page.locator("#offline")).to_contain_text("this peer is stopping")
    expect(page.locator("#offline")).to_contain_text("this peer has exited")
    assert page.inner_text("#best") == "7" and "last" in page.locator("#top tbody tr").first.inner_text()
    assert page.locator("#lineages tbody a").first.inner_text() == "7"
    assert "were exact at the finish" in page.inner_text("#top-note") and "Not current" not in page.inner_text("body")


@needs_chromium
def test_archived_candidates_below_the_leaders_have_no_rank_and_cast_no_doubt(page):  # noqa: F811
    with serving(api := FakeApi(peers=3), make_run(3)) as served:
        api.exact_to, api.changes = 2, {"leaders": 2}
        visit(page, served)
        expect(page.locator("#top-note")).to_contain_text("These ranks are exact. The rest have no rank")
        assert page.locator("#top td:first-child").all_inner_texts()[:4] == ["1", "2", *"\N{EN DASH}" * 2]


def test_a_page_holds_the_launcher_up_until_it_has_that_answer_though_a_read_is_refused():
    async def top(k):
        api.top = usual
        raise Unsure("too few peers voted")

    with ThreadPoolExecutor(1) as thread, serving(api := Finishing(), make_run(3)) as served:
        usual, api.top = api.top, top
        answer = thread.submit(served.ask, "GET", "/v1/overview?wait_s=1&leaders=2")
        assert api.is_awaited.wait(60)
        api.changes = {"state": "finished"}  # a peer says so before it has synced that
        assert served.ask("GET", "/v1/peer")[1]["is_watched"]
        api.has_finished.set()
        assert [entry["fitness"] for entry in answer.result()[1]["last"]["entries"]] == [0.38, 0.36]
        assert not served.ask("GET", "/v1/peer")[1]["is_watched"]


def test_a_best_that_is_slow_to_read_does_not_hold_that_answer_up():
    with serving(api := Finishing(), make_run(3)) as served:
        api.has_finished.set()
        api.best = asyncio.Event().wait
        status = served.ask("GET", "/v1/overview?wait_s=1")[1]["status"]
        assert (status["state"], status["best"]) == ("finished", None)


def test_a_slow_best_is_waited_for_while_the_peer_stays():
    with serving(api := Finishing(), make_run(3)) as served:
        api.has_finished.set()
        api.delay_s = 0.4
        assert served.ask("GET", "/v1/overview?wait_s=1")[1]["status"]["best"]["fitness"] == 0.38


def test_a_peer_that_exits_during_that_read_still_tells_of_the_finish():
    async def best():
        is_reading.set()
        await asyncio.Event().wait()

    with ThreadPoolExecutor(1) as thread, serving(api := Finishing(), make_run(3)) as served:
        api.has_finished.set()
        is_reading, api.best = threading.Event(), best
        answer = thread.submit(served.ask, "GET", "/v1/overview?wait_s=1")
        assert is_reading.wait(60)
    assert answer.result()[1]["status"]["state"] == "finished"
