"""The answer that waits for the finish may be the last that a page gets."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

from playwright.sync_api import expect

from tests.web.browser import needs_chromium
from tests.web.fakes import make_run, serving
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
