"""The page tells one story, of one run, and says when it is old."""

from msgspec.structs import replace
from playwright.sync_api import expect

from evoring.cli.history import _described
from evoring.client import Client
from evoring.launch.addresses import reserve
from evoring.model import views
from evoring.model.errors import Unsure
from tests.web.browser import heights, needs_chromium
from tests.web.fakes import FakeApi, make_run, serving
from tests.web.fixtures.dashboard import browser, obstacle, page, refresh, small, visit  # noqa: F401

# ruff: noqa: F811

pytestmark = needs_chromium
FINISHED = {"state": "finished", "epoch": 9, "evaluations": 6000}
NO_MAJORITY = {"obstacles": [obstacle("no_majority")], "best": None, "up": 1}
AFTER_A_REFRESH = "async (ids) => { await refresh(); render(); return ids.map((id) => byId(id).innerText); }"


def test_leaders_and_lineages_have_every_digit(page, small):
    best = 1 + 96e-13
    for number in range(12):
        small.api.add(number, best)
    visit(page, small)
    for part in ("top", "lineages"):
        expect(page.locator(f"#{part} tbody a").first).to_have_text(repr(best))


def test_a_noisy_run_shows_its_winner_and_calls_the_rest_single_draws(page, small):
    small.api.changes = {"winner": views.Winner("ab" * 16, 0, -250.0, 11.7, 119)}
    visit(page, small)
    expect(page.locator("#best")).to_contain_text("250")
    expect(page.locator("#best-note")).to_contain_text("± 12, from 119 fresh repeats")
    expect(page.locator(".draws:visible")).to_have_count(2)
    small.api.changes = {"winner": views.Winner("ab" * 16, 0, 296.0, None, 0)}
    refresh(page)
    expect(page.locator("#best-note")).to_contain_text("one draw")


def test_a_noisy_runs_winner_has_its_mean_in_the_panel_and_in_the_comparison(page, small):
    small.api.add("the luckiest", 0.99)
    winner = small.api.add("the winner", 0.875)
    small.api.changes = {"winner": views.Winner(winner.id, winner.structure, 0.625, 0.011, 119)}
    visit(page, small, f"#candidate={winner.id}")
    expect(page.locator("#panel-body")).to_contain_text("Fitness0.625 ± 0.011, from 119 fresh repeats")
    expect(page.locator("#panel-body")).to_contain_text("Its best single draw0.875")
    expect(page.locator("#compare-card input").first).to_have_value(winner.id)
    expect(page.locator("#compare")).to_contain_text("0.625")


def test_the_room_is_used_up_if_the_leaders_lack_some(page, small):
    small.api.changes = {"leaders": 3, "obstacles": [obstacle("no_room")]}
    visit(page, small)
    expect(page.locator("#room")).to_have_text("100%")
    expect(page.locator("#room-note")).to_contain_text("archived entries use")


def test_a_page_that_stays_open_through_a_rescoring_shows_only_new_scores(page):
    old, new, run = FakeApi(peers=12, entries=0), FakeApi(peers=12, entries=0), make_run(12)
    id = old.add("the same", 0.375).id
    new.add("the same", 100.625)
    with serving(old, run) as served:
        visit(page, served, f"#candidate={id}")
        expect(page.locator("#panel-body")).to_contain_text("0.375")
    with serving(new, replace(run, run_id="one.1.beef"), served.port):
        refresh(page)
        expect(page.locator("#panel-body")).to_contain_text("100.625")
        expect(page.locator("body")).not_to_contain_text("0.375")


def test_a_run_that_is_begun_again_replaces_the_finished_one(page, small):
    api = small.api
    api.changes = FINISHED
    visit(page, small)
    expect(page.locator("#state")).to_have_text("finished")
    api.samples, api.changes = [], {"epoch": 1, "evaluations": 7, "best": None}
    refresh(page)
    expect(page.locator("#evaluations")).to_have_text("7")
    expect(page.locator("#top tbody tr")).to_have_count(0)
    expect(page.locator("#best-note")).to_have_text("none can be read")
    expect(page.locator("#fitness .curve")).to_have_count(0)


def test_a_finished_page_says_as_of_when_and_gives_way_to_another_run(page, held):
    with serving(FakeApi(peers=3), make_run(3), reserve("127.0.0.1", 0, held)) as served:
        served.api.changes = FINISHED
        visit(page, served)
    refresh(page)
    expect(page.locator("#state")).to_have_text("finished")
    expect(page.locator("#offline")).to_contain_text("If the run has been continued since")
    expect(page.locator("#top-note")).to_contain_text("were exact at the finish")
    with serving(FakeApi(peers=3), make_run(3, "two"), served.port):
        refresh(page)
        expect(page.locator("#state")).to_have_text("wrong key")
        expect(page.locator("#top-stale")).to_contain_text("Not current")


def test_a_finished_peer_that_refuses_has_not_exited(page, small):
    small.api.changes = FINISHED
    visit(page, small)
    small.api.error = Unsure("it is restarting")
    refresh(page)
    expect(page.locator("#state")).to_have_text("no contact")


def test_the_curve_keeps_its_last_record_when_the_majority_goes(page, small):
    api = small.api
    api.samples, api.changes = [views.Sample(time, 0, time / 100, 0.0) for time in (0.0, 9.0)], {"elapsed_s": 20.0}
    visit(page, small)
    api.changes = {"elapsed_s": 23.0, **NO_MAJORITY}
    refresh(page)
    expect(page.locator("#best-note")).to_contain_text("cannot be read now")
    expect(page.locator("#fitness")).to_have_attribute("aria-label", "From 0 to 0.38 in 23 s")
    assert heights(page, "fitness") == sorted(heights(page, "fitness"))


def test_old_data_is_marked_as_soon_as_the_tab_is_seen_again(page, small):
    visit(page, small)
    state = page.evaluate("""() => {
        overview.time -= 15;
        document.dispatchEvent(new Event("visibilitychange"));
        return [byId("state").innerText, byId("board").classList.contains("outdated"), byId("best").innerText];
    }""")
    assert state == ["checking", True, "\N{EN DASH}"]
    expect(page.locator("#state")).to_have_text("running, 1 down")
    expect(page.locator("#best")).to_have_text("0.38")


def test_a_majority_that_goes_in_the_middle_of_a_refresh_gives_one_story(page, small):
    api = small.api

    async def top(k, partial=False):
        api.changes = NO_MAJORITY
        raise Unsure("it reaches 1 of 12 peers")

    visit(page, small)
    page.evaluate("() => { window.setTimeout = () => 0; wake(); }")  # no refresh by itself after this one
    refresh(page)
    api.top = top
    api.add("a record", 0.9)
    up, stale = page.evaluate(AFTER_A_REFRESH, ["up", "top-stale"])
    assert up == "1 / 12" and stale.startswith("Not current")


def test_a_count_of_several_messages_says_so(page, small):
    for error in ("KeyError: 'a'", "KeyError: 'b'", "KeyError: 'b'", "OSError: full", "OSError: full"):
        small.api.fail(error)
    visit(page, small)
    expect(page.locator("#failures summary")).to_contain_text(["KeyError: 'b' (or a similar message) on", "full on"])
    with Client(small.run, small.address) as client:
        headings = [_described(each).splitlines()[0] for each in client.failures().causes]
    assert headings == ["3 x KeyError: 'b' (or a similar message)", "2 x OSError: full"]
