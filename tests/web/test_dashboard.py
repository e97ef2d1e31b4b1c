"""The page against a stand-in for a peer, which can say anything. `ring/test_dashboard.py` has it on real ones."""

import itertools
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from evoring.cli import words
from evoring.client import Client, dashboard_link
from evoring.launch.addresses import reserve
from evoring.model import views
from evoring.model.candidate import Origin
from evoring.model.errors import Unsure
from evoring.web.access import viewing_key
from tests.web.browser import PHONE, WIDE, contrasts, heights, needs_chromium, new_page, overflowing
from tests.web.fakes import FakeApi, make_run, serving
from tests.web.fixtures.dashboard import (
    browser,  # noqa: F401
    obstacle,
    page,  # noqa: F401
    refresh,
    small,  # noqa: F401
    visit,
)

# ruff: noqa: F811

MARKUP = '</script><img src=x onerror="document.title=1">'
# The page refreshes by itself only once, and its time passes only when a test says so.
OWN_CLOCK = """{
  const usual = setTimeout;
  window.setTimeout = (then, ms) => (then === wake ? (window.isResting = true) : usual(then, ms));
  performance.now = () => window.elapsedMs ?? 0;
}"""
pytestmark = needs_chromium


def add(api, structure, fitness, metrics=None, **fields):
    entry = replace(api.add(structure, fitness, metrics), **fields)
    api.entries[entry.id] = entry
    return entry


@pytest.mark.parametrize("scheme", ["", "https://"])
def test_it_shows_2000_peers_and_loads_nothing_from_elsewhere(page, scheme):
    asked = []
    page.on("request", lambda request: asked.append(request.url))
    with serving(FakeApi(peers=2000), make_run(2000)) as served:
        page.goto(dashboard_link(served.run, scheme + served.address))
        expect(page.locator("#top tbody tr").first).to_contain_text("0.38")
        expect(page.locator("#top tbody tr").first).to_contain_text("cell: gru, layers: [35, 8]")
        expect(page).to_have_title("running, 54 down · evoring.pitch:PitchProblem · evoring")
        assert page.locator("#ring .down path").get_attribute("d").count("M") == 54
        expect(page.locator("#ring .token")).to_have_count(1)
        expect(page.locator(".plot .curve")).to_have_count(2)
        expect(page.locator("#throughput")).to_contain_text("40,000")
        expect(page.locator("#restarts tbody tr").nth(1)).to_contain_text("all its islands")
        expect(page.locator("#peers tbody tr").first).to_contain_text("5down")
        assert page.locator("*").count() < 2000
        page.locator("#filter").fill("1999")
        expect(page.locator("#peers tbody tr")).to_have_count(1)
    assert {url.split("/")[2] for url in asked} == {served.address}
    assert not page.context.cookies()


def test_the_badge_says_what_status_says(page, small):
    visit(page, small)
    blocked = [obstacle("down", [5])]
    cases = [
        ("healthy", {"down": [], "up": 12}),
        ("degraded", {"obstacles": blocked}),
        ("attention", {"obstacles": [obstacle("no_majority")], "best": None}),
        ("attention", {"obstacles": [obstacle("failing")]}),
        ("attention", {"obstacles": blocked, "stop_reason": "asked"}),
        ("attention", {"obstacles": blocked, "not_done": [5]}),
        ("waiting", {"state": "waiting"}),
        ("finished", {"state": "finished"}),
    ]
    with Client(small.run, small.address) as client:
        for level, small.api.changes in cases:
            refresh(page)
            expect(page.locator("#state")).to_have_class(f"badge {level}")
            headline = words.report(client.status(), [], "").splitlines()[0]
            expect(page.locator("#headline")).to_have_text(headline.replace("`", ""))


def test_a_candidate_has_its_digits_its_origin_its_ancestors_and_its_weights(page, small):
    api, big = small.api, 2**64 + 1
    grandparent = add(api, "old", -2.0, parents=["ab" * 16])
    parent = add(api, "parent", -1.0, parents=[grandparent.id])
    child = add(
        api, {"seed": big}, 0.9, {"kind": "text", "gap": None}, parents=[parent.id], origin=Origin(7, 1e9, "c0de")
    )
    visit(page, small)
    expect(page.locator("#top tbody tr").first).to_contain_text(f"seed: {big}")
    page.locator("#top a").first.click()
    panel = page.locator("#panel")
    expect(panel).to_contain_text(f"Grandparents{grandparent.id[:8]} -2 3 generations backabababab not kept")
    for text in (child.id, "by peer 7", "2001", "c0de", "kindtext", "gapmissing", f'"seed": {big}'):
        expect(panel).to_contain_text(text)
    saved = {}
    for name in ("weights", "JSON"):
        with page.expect_download() as download:
            panel.get_by_role("button", name=f"Download {name}").click()
        saved[name] = download.value.path().read_bytes()
    assert saved["weights"] == api.blob and json.loads(saved["JSON"])["structure"] == {"seed": big}
    panel.get_by_role("link", name=parent.id[:8]).click()
    expect(panel.locator("pre")).to_have_text('"parent"')
    panel.get_by_role("link", name="abababab").click()
    expect(panel).to_contain_text("No peer that answered keeps")
    page.go_back()
    expect(panel.locator("pre")).to_have_text('"parent"')
    page.reload()
    expect(panel.locator("pre")).to_have_text('"parent"')


def test_a_refresh_keeps_focus_scrolling_selection_and_what_is_open(page, small):
    api = small.api
    api.fail("ValueError: 1")
    long = api.add(list(range(200)), 0.05)
    visit(page, small)
    page.locator("#failures summary").click()
    link = page.locator(f"#top tr[data-key='{long.id}'] a")
    link.focus()
    position = "[scrollY, Math.round(document.activeElement.getBoundingClientRect().top), document.activeElement.href]"
    before = page.evaluate(position)
    assert before[0] > 0 and page.evaluate("byId('top').scrollTop") > 0
    api.add("a record", 0.9)
    api.fail("ValueError: 2")
    refresh(page)
    expect(page.locator("#top tbody tr").first).to_contain_text("a record")
    expect(page.locator("#failures details[open]")).to_contain_text("2 \N{MULTIPLICATION SIGN} ValueError: 2")
    assert page.evaluate(position) == before

    page.keyboard.press("Enter")
    structure = page.locator("#panel pre")
    structure.evaluate("(node) => { node.focus(); node.scrollTop = 300; getSelection().selectAllChildren(node); }")
    api.add("another", 1.0)
    refresh(page)
    expect(structure).to_be_focused()
    assert structure.evaluate("(node) => [node.scrollTop, String(getSelection()).length > 1000]") == [300, True]
    page.keyboard.press("Escape")
    expect(link).to_be_focused()


def test_peers_are_reached_by_pointer_and_by_keyboard(page, small):
    visit(page, small)
    page.locator("#ring .down circle").hover()
    expect(page.locator("#ring")).to_contain_text("peer 5down10.0.0.5:7000")
    page.mouse.move(0, 0)
    reached = []
    while "peers" not in reached and len(reached) < 20:
        page.keyboard.press("Tab")
        reached.append(page.evaluate("document.activeElement.id"))
    assert {"ring", "range", "metric", "top", "restarts", "filter", "peers"} <= set(reached)
    for _ in range(12):
        page.keyboard.press("ArrowDown")
        reached.append(page.evaluate("document.activeElement.hash"))
    assert set(reached[-12:]) == {f"#peer={id}" for id in range(12)}
    page.locator("#ring").focus()
    for key in ("ArrowRight", "ArrowLeft", "Enter"):
        page.keyboard.press(key)
    expect(page.locator("#panel-title")).to_have_text(f"Peer {small.api.members[-1].id}")
    page.keyboard.press("Escape")
    expect(page.locator("#ring")).to_be_focused()


def test_peers_are_reached_by_touch(browser, small):
    with new_page(browser, **PHONE) as page:
        visit(page, small)
        page.locator("#ring .down circle").tap()
        expect(page.locator("#panel")).to_contain_text("Peer 5")
        page.get_by_role("button", name="Close").tap()
        expect(page.locator("#panel")).to_be_hidden()


@pytest.mark.parametrize(("scheme", "screen"), [("light", WIDE), ("dark", PHONE)])
def test_all_text_fits_and_can_be_read(browser, small, scheme, screen):
    api = small.api
    api.entries.clear()
    entry = api.add({"x" * 300: "y" * 300}, -1.2345678e-105, {"size": 1.2345678e-105})
    api.samples = [views.Sample(time, 0, -1.2345679e-105, 123_456_789.0) for time in (0.0, 9.0)]
    api.members[:2] = [replace(api.members[0], role="joining"), replace(api.members[1], role="draining")]
    api.obstacles = [obstacle("disk", range(12)), obstacle("leaving")]
    api.changes = {"evaluations": 12_345_678_901}
    api.fail("Error" * 60)
    with new_page(browser, color_scheme=scheme, **screen) as page:
        visit(page, small, f"#candidate={entry.id}")
        expect(page.locator("#best")).to_have_text("-1.23457e-105")
        for api.error in (None, Unsure("gone")):
            refresh(page)
            assert overflowing(page) == []
            ratios = contrasts(page)
            assert len(ratios) > 100 and min(ratios)[0] >= 4.5, min(ratios)


def test_text_stays_text(page):
    run = make_run(12, MARKUP)
    with serving(
        FakeApi(peers=12), replace(run, api_token="t", problem=replace(run.problem, factory=MARKUP))
    ) as served:
        entry = add(served.api, {MARKUP: MARKUP}, 1.0, {MARKUP: 1.0, "__proto__": MARKUP}, origin=Origin(1, 0, MARKUP))
        served.api.obstacles = [views.Obstacle("disk", MARKUP, [], MARKUP)]
        served.api.changes = {"stop_reason": MARKUP}
        served.api.fail(MARKUP)
        visit(page, served, f"#candidate={entry.id}")
        for part in ("problem", "headline", "obstacles", "top", "metric", "failures", "panel"):
            expect(page.locator(f"#{part}")).to_contain_text("<img src=x")
        page.goto(page.url.partition("#")[0] + "#run")
        expect(page.locator("#panel")).to_contain_text(f"Problem{MARKUP}")
        expect(page.locator("img")).to_have_count(0)


def test_fitness_is_drawn_against_any_metric_and_the_choice_is_kept(page, small):
    for size, fitness in ((10, 0.5), (30, 0.6), (20, 0.7)):
        small.api.add(size, fitness, {"size": size, "cell": "gru"})
    visit(page, small)
    expect(page.locator("#metric option")).to_have_text(["error", "size", "when they were found"])
    expect(page.locator("#scatter circle")).to_have_count(3)
    front = page.locator("#scatter a:has(.unbeaten) title")
    expect(front).to_have_count(0)
    for better, sizes in (("lower", (10, 20)), ("higher", (30, 20))):
        page.locator("#better").select_option(better)
        assert [int(text.split()[-1]) for text in front.all_text_contents()] == list(sizes)
        expect(page.locator("#scatter-note")).to_contain_text(f"a {better} value")
    page.locator("#metric").select_option("error")
    page.reload()
    expect(page.locator("#scatter circle")).to_have_count(20)
    expect(page.locator("#better")).to_have_value("")
    page.locator("#scatter circle").last.click()
    expect(page.locator("#panel")).to_contain_text("Fitness0.38")


def test_it_tells_of_joins_drains_room_and_ranks_that_may_be_wrong(page, small):
    api = small.api
    visit(page, small)
    api.changes = {"epoch": 5, "members": (*range(1, 12), 12), "joining": (12,), "leaving": (3,), "margin": 2}
    api.members[0] = replace(api.members[0], archive_share=0.83)
    api.exact_to = 3
    api.add("a record", 0.9)
    refresh(page)
    for text in ("Epoch 5. Joining: 12. Draining: 3.", "joined: 12.", "left: 0."):
        expect(page.locator("#membership")).to_contain_text(text)
    expect(page.locator("#up-note")).to_contain_text("2 more")
    expect(page.locator("#room")).to_have_text("83%")
    expect(page.locator("#top-note")).to_contain_text("Only the first 3 ranks")
    assert page.locator("#top td:first-child").all_inner_texts()[2:4] == ["3", "4?"]


def test_it_asks_the_ring_little_while_the_best_stands(served, page):
    page.add_init_script(OWN_CLOCK)
    visit(page, served)
    page.wait_for_function("() => window.isResting && !isExploring")  # its own first reads may outlast those of `visit`
    expect(page.locator("#top tr", has_text="gru")).to_have_count(20)
    served.api.calls.clear()
    page.evaluate("() => { window.elapsedMs = REFRESH_MS; }")
    refresh(page)
    refresh(page)
    assert {call[0] for call in served.api.calls} <= {"ring", "status"}
    served.api.add("a record", 0.9)
    refresh(page)
    expect(page.locator("#top tbody tr").first).to_contain_text("a record")
    assert [call[0] for call in served.api.calls].count("get") == 1


def test_seven_tabs_do_not_use_up_the_browsers_connections(page, small):
    for tab in [page, *(page.context.new_page() for _ in range(6))]:
        began = time.monotonic()
        visit(tab, small)
        assert time.monotonic() - began < 20  # a request that waits for the finish ends after 25 s


def test_it_says_when_its_peer_is_silent_and_recovers(served, page):
    served.api.error = Unsure(MARKUP)
    page.goto(dashboard_link(served.run, served.address))
    expect(page.locator("#offline")).to_contain_text(MARKUP)
    expect(page.locator("#state")).to_have_text("no contact")
    served.api.error = None
    expect(page.locator("#offline")).to_be_hidden()
    expect(page.locator("#best")).to_have_text("0.38")


def test_its_verdict_does_not_wait_for_a_read_of_candidates_that_hangs(page, small):
    visit(page, small)
    page.evaluate("() => { entries.loadSome = () => new Promise(() => (window.hangs = true)); wake(); }")
    page.wait_for_function("() => window.hangs")
    small.api.error = Unsure("paused")
    expect(page.locator("#state")).to_have_text("no contact", timeout=15_000)


def test_it_shows_lost_entries_and_the_age_of_the_counts(page, small):
    small.api.changes = {"lost_entries": 7, "missing_copies": 0, "counts_age_s": 31.0}
    visit(page, small)
    expect(page.locator("#room-note")).to_contain_text("3 copies of each, every copy of 7 lost")
    expect(page.locator("#evaluations-note")).to_contain_text("counted 31")


def test_it_shows_unfound_entries_apart_from_lost_ones(page, small):
    small.api.changes = {"unfound_entries": 4, "missing_copies": 0}
    visit(page, small)
    expect(page.locator("#room-note")).to_contain_text("3 copies of each, no copy of 4 in reach")
    expect(page.locator("#room-note")).not_to_contain_text("lost")


def test_it_shows_each_zone_and_the_one_that_is_lost(page, small):
    zones = views.Zone("<b>a</b>", 6, 6, 48, False), views.Zone("", 3, 3, 12, True), views.Zone("d", 3, 1, 4, True)
    small.api.changes = {"zones": zones, "lost_zone": views.LostZone("c", 5)}
    visit(page, small)
    rows = [
        "closthad 5\N{EN DASH}",
        "<b>a</b>must stay up6 / 648",
        "(no label)can be lost3 / 312",
        "dmostly down1 / 34",
    ]
    expect(page.locator("#zones tbody tr")).to_have_text(rows)


def test_an_answer_that_it_cannot_draw_does_not_leave_the_last_verdict_up(page, small):
    visit(page, small)
    small.api.changes = {"token": None}
    expect(page.locator("#state")).to_have_text("no contact")
    small.api.changes = {}
    page.evaluate("wake()")
    expect(page.locator("#state")).to_have_text("running, 1 down")


def test_a_peer_that_has_yet_to_join_has_a_page_too(page):
    api = FakeApi(peers=0, entries=0)
    api.samples, api.changes = [], {"state": "waiting", "peer": None, "elapsed_s": 0.0}
    with serving(api, make_run(0)) as served:
        visit(page, served, "#peer=3")
        expect(page.locator("#state")).to_have_text("waiting")
        expect(page.locator("#panel")).to_contain_text("no such member")


def test_it_shows_the_lineages_and_how_the_search_is_going(page, small):
    founder = "cd" * 16
    best = add(small.api, "a record", 0.9, origin=Origin(1, 0, "c0de", founder))
    small.api.changes = {"since_improvement_s": 7200.0, "evaluations_since_improvement": 9000, "success_share": 0.25}
    visit(page, small)
    for text in ("2 h, 9,000 evaluations", "25%"):
        expect(page.locator("#search")).to_contain_text(text)
    page.locator("#lineages a").first.click()
    expect(page.locator("#panel")).to_contain_text(best.id)
    expect(page.locator("#panel")).to_contain_text(f"founded by {founder[:8]}")


def test_a_missing_or_wrong_key_gets_a_page_that_says_what_to_do(page):
    with serving(FakeApi(peers=3), make_run(3)) as served:
        for query in ("", "?key=0123"):
            assert page.goto(f"http://{served.address}/{query}").status == 401
            expect(page.locator("main")).to_contain_text("evoring status --dir DIR")
        assert not served.api.calls
        visit(page, served)
    with serving(FakeApi(peers=3), make_run(3, "two"), served.port):
        refresh(page)
        expect(page.locator("#state")).to_have_text("wrong key")
        expect(page.locator("#offline")).to_contain_text("another run")


def test_any_history_can_be_drawn(page):
    api = FakeApi(peers=1, entries=0)
    histories = [[], [0.0, 0.1], [-1.7e308, 1.7e308], [1e-300, 1e300], [-5.0, -3e-9], [1.0, 1.0000000000000002]]
    with serving(api, make_run(1)) as served:
        visit(page, served)
        for epoch, (bests, span) in enumerate(itertools.product(histories, ("all", "half", "300")), 10):
            api.samples = [views.Sample(98.0 + index, 0, best, 0.0) for index, best in enumerate(bests)]
            api.changes = {"epoch": epoch, "elapsed_s": 100.0}
            page.locator("#range").select_option(span)
            refresh(page)
            expect(page.locator("#fitness .curve")).to_have_count(1 if bests else 0)
            assert not bests or all(-200 < height <= 0 for height in heights(page, "fitness"))
            expect(page.locator("#offline")).to_be_hidden()


def test_a_panel_says_that_its_peer_has_died(browser):
    with new_page(browser, **PHONE) as page:
        with serving(FakeApi(peers=12), make_run(12)) as served:
            visit(page, served, "#peer=0")
            expect(page.locator("#panel .badge")).to_have_text("up")
            expect(page.locator("#panel-stale")).to_be_hidden()
        refresh(page)
        expect(page.locator("#panel .badge")).to_have_text("no contact")
        for fragment in ("#peer=2", "#run", f"#candidate={next(iter(served.api.entries))}"):
            page.evaluate("(fragment) => { location.hash = fragment; }", fragment)
            expect(page.locator("#panel-stale")).to_be_in_viewport()
        assert set(page.locator("#peers .badge").all_text_contents()) == {"no contact", "not known"}
        assert_no_live_claims(page)


def test_a_finished_page_claims_nothing_of_the_present(page):
    with serving(FakeApi(peers=12), make_run(12)) as served:
        served.api.changes = {"state": "finished", "evaluations": 6000, "elapsed_s": 120.0}
        served.api.obstacles = [obstacle("down", [5])]
        visit(page, served, "#peer=0")
        expect(page.locator("#rate")).to_have_text("3,000")
    refresh(page)
    expect(page.locator("#state")).to_have_text("finished")
    expect(page.locator("#obstacles")).to_be_hidden()
    expect(page.locator("#board")).not_to_contain_text("Peers up")
    assert_no_live_claims(page)


def assert_no_live_claims(page):
    text = page.locator("body").inner_text()
    assert [each for each in ("are up", "survives", " a peer", "token at", "foreseen", " left") if each in text] == []
    assert set(page.locator("#peers tbody td:last-child").all_text_contents()) == {"\N{EN DASH}"}


def test_a_peer_is_found_by_any_of_its_addresses(page, small):
    moved = {"address": "10.9.9.9:7123", "http": "node9:8456"}
    small.api.members = [replace(each, **moved) if each.id == 9 else each for each in small.api.members]
    visit(page, small)
    for wanted in ("7123", ":7123", "8456", "node9:8456", "NODE9", "10.9.9.9", "9"):
        page.locator("#filter").fill(wanted)
        assert page.locator("#peers tbody td:first-child").all_text_contents() == ["9"]


def test_the_key_is_not_sent_to_whatever_takes_the_port(page, held):
    heard = []

    class Stranger(BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(f"{self.path} {self.headers}")
            self.send_error(404)

    with serving(FakeApi(peers=3), make_run(3), reserve("127.0.0.1", 0, held)) as served:
        visit(page, served)
    with ThreadingHTTPServer(("127.0.0.1", served.port), Stranger) as stranger:
        threading.Thread(target=stranger.serve_forever, daemon=True).start()
        expect(page.locator("#state")).to_have_text("wrong key")
        stranger.shutdown()
    assert heard and not [text for text in heard if viewing_key(served.run.api_token) in text]
