"""The cards that explain a search, in a real browser: as a report, and on the dashboard."""

import subprocess
import sys
from random import Random
from unittest.mock import MagicMock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from evoring.client import dashboard_link
from evoring.launch.folder import RingFolder
from evoring.model import views
from evoring.model.candidate import Origin
from evoring.model.errors import Unsure
from evoring.model.sampling import Point, Sample
from evoring.model.search import ProblemSettings
from evoring.results.report import Report, report_of_ring
from evoring.web.dashboard import Objective, Subject, offline_page
from tests.web.browser import PHONE, WIDE, chromium, contrasts, needs_chromium, new_page, overflowing
from tests.web.fakes import FakeApi, make_run, serving

MARKUP = '</script><!--<script><img src=x onerror="document.title=1">/* script */'
pytestmark = needs_chromium


@pytest.fixture(scope="module")
def browser():
    with chromium() as browser:
        yield browser


@pytest.fixture
def page(browser):
    with new_page(browser) as page:
        yield page


def point(at, structure, *scores, niche=(), metrics=None):
    raw = msgspec.Raw(msgspec.json.encode(structure))
    return Point(f"{at:08x}" * 4, scores[0], scores * (len(scores) > 1), niche, raw, metrics or {}, float(at))


def visit(page, folder, points=(), names=("error",), grid=(), **lists):
    subject = Subject([Objective(name, -1) for name in names], grid, ())
    sample, best = Sample(list(points), len(points), len(points), 1), sorted(points, key=lambda each: each.fitness)[:1]
    report = Report("run", names[0], subject, len(points), 0, sample, best, [names[0]], **lists)
    (folder / "report.html").write_bytes(offline_page(report))
    page.goto((folder / "report.html").as_uri())


def shares(page):
    return dict(page.locator("progress").evaluate_all("bars => bars.map(bar => [bar.ariaLabel, bar.value])"))


def dots(page, selector):
    path = page.locator(selector).get_attribute("d")
    return np.array([each.removesuffix("h0").split() for each in path.split("M")[1:]], float)


def compared(page):
    return {name: sides for name, *sides in (row.split("\t") for row in page.locator("#compare tr").all_inner_texts())}


def ishigami(x):
    return np.sin(x[:, 0]) * (1 + 0.1 * x[:, 2] ** 4) + 7 * np.sin(x[:, 1]) ** 2


def steep(x):
    return np.exp(4 * x[:, 0] + 2 * x[:, 1] + x[:, 2])


@pytest.mark.parametrize("function", [ishigami, steep])
def test_importances_are_near_the_total_sobol_indexes_of_the_ranks(page, tmp_path, function):
    x, others = np.random.default_rng(1).uniform(-np.pi, np.pi, (2, 100_000, 6))
    rank = np.sort(function(x)).searchsorted
    changed = (np.where(np.arange(6) == at, others, x) for at in range(6))
    jansen = np.array([np.mean((rank(function(x)) - rank(function(each))) ** 2.0) for each in changed])
    results = zip(x[:2000].tolist(), function(x[:2000]).tolist(), strict=True)
    visit(page, tmp_path, [point(at, *result) for at, result in enumerate(results)])
    assert shares(page) == pytest.approx(dict(zip("012345", jansen / jansen.sum(), strict=True)), abs=0.05)
    expect(page.locator("#importance-note")).to_contain_text("2,000 results")


def test_noise_ranks_no_parameter(page, tmp_path):
    rng = Random(0)
    visit(page, tmp_path, [point(at, [rng.random(), rng.random()], rng.random()) for at in range(500)])
    assert not shares(page)
    expect(page.locator("#importance-note")).to_contain_text("too little")


def test_a_conditional_parameter_is_drawn_where_it_exists_and_takes_no_credit_from_its_choice(page, tmp_path):
    rng, points = Random(0), []
    for at in range(400):
        optimizer = {"kind": "adam"} if at % 4 else {"kind": "sgd", "momentum": rng.random()}
        structure = {"optimizer": optimizer, "rate": 10.0 ** -(at % 5), "inputs": rng.sample("abc", 1 + at % 3)}
        points.append(point(at, structure, (optimizer["kind"] == "sgd") + rng.random()))
    visit(page, tmp_path, points)
    assert shares(page)["optimizer.kind"] > 0.9
    assert "inputs has b" in shares(page)
    expect(page.locator("#against")).to_contain_text("adamsgd")
    page.locator("#parameter").select_option("optimizer.momentum")
    assert len(dots(page, "#against .results")) == 100
    page.locator("#parameter").select_option("rate")
    assert np.ptp(np.diff(np.unique(dots(page, "#against .results")[:, 0]))) < 1
    page.locator("#scale").select_option("Linear")
    assert np.ptp(np.diff(np.unique(dots(page, "#against .results")[:, 0]))) > 100


def test_members_of_the_front_are_compared_by_a_click_or_an_id(page, tmp_path):
    front = [point(at, {"n": 2**60 + at, "same": 1} | {f"only{at}": 0}, at + 1.0, 9.0 - at) for at in range(5)]
    visit(page, tmp_path, names=("error", "size"), front=front)
    assert compared(page)["size"] == ["9", "5"]
    x, y = dots(page, "#front .members")[2]
    page.locator("#front svg").click(position={"x": x, "y": y})
    page.get_by_label("The id of candidate A").fill(front[3].id[:8])
    found = compared(page)
    assert (found["Name"], found["size"], found["only3"]) == (["A", "B"], ["6", "7"], ["0", "\N{EN DASH}"])
    assert found["n"] == [str(2**60 + 3), str(2**60 + 2)]
    expect(page.locator("#compare [data-key=same] .differs")).to_have_count(0)


@pytest.mark.parametrize(("grid", "cell"), [((4, 5), "3, 4"), ((100_000,), "90000"), ((4, 5, 5000), "3, 4, 0")])
def test_a_click_on_the_map_picks_the_best_cell_there(page, tmp_path, grid, cell):
    cells = [Point(f"{at:032x}", float(at), niche=niche) for at, niche in enumerate(np.ndindex(grid))]
    visit(page, tmp_path, grid=grid, niches=cells)
    page.locator("#niches").click(position={"x": page.locator("#niches").bounding_box()["width"] * 0.9025, "y": 5})
    assert compared(page)["niche"][1] == cell
    colours = page.locator("#niches").evaluate(
        "map => [...map.getContext('2d').getImageData(0, map.height - 1, 1, 1).data]"
    )
    assert colours == [245, 220, 50, 255]
    assert page.locator("*").count() < 200


@pytest.mark.parametrize("options", [WIDE | {"color_scheme": "dark"}, PHONE])
def test_the_report_is_legible_fetches_nothing_and_keeps_text_as_text(browser, tmp_path, options):
    rng, asked = Random(0), []
    points = [
        point(
            at,
            {MARKUP: MARKUP + str(at % 2), "__proto__": at},
            at % 2 + rng.random(),
            1e300 * at,
            -at,
            1.0,
            niche=(at % 5, at // 5),
            metrics={MARKUP: MARKUP},
        )
        for at in range(50)
    ]
    with new_page(browser, **options) as page:
        page.on("request", lambda request: asked.append(request.url))
        visit(page, tmp_path, points, (MARKUP, "b", "c", "d"), (5, 10), front=points, niches=points)
        expect(page.locator("#front .members")).to_have_count(6)
        assert compared(page)[f"metrics.{MARKUP}"] == [MARKUP, MARKUP]
        assert shares(page).keys() == {MARKUP, "__proto__"}
        assert not page.locator("img").count()
        assert asked == [page.url]
        assert not overflowing(page)
        assert min(contrasts(page))[0] >= 4.5


def test_the_dashboard_says_when_its_front_is_not_current(page):
    api, run = (
        FakeApi(peers=3),
        replace(make_run(3), problem=ProblemSettings(objectives=dict.fromkeys("ab", "maximize"))),
    )
    answers = [views.Elites([views.Elite("ab" * 16, 1.0, True, (1.0, 2.0), ())], 0, False)]

    async def front(partial):
        if not answers:
            raise Unsure("no majority")
        return answers.pop()

    api.front = front
    with serving(api, run) as served:
        page.goto(dashboard_link(run, served.address))
        expect(page.locator("#explore-stale")).to_contain_text("may be missing from the front")
        api.changes = {"epoch": 5}
        expect(page.locator("#explore-stale")).to_contain_text("no majority")
        assert len(dots(page, "#front .members")) == 1


PROBLEM = """
import time
from evoring import Result

class Line:
    def random(self, rng):
        return {"x": rng.randrange(8), "idle": rng.random()}

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        time.sleep(0.02)
        return Result((structure["x"], 8 - structure["x"]), niche=divmod(structure["x"], 4))
"""
SEARCH = '[problem]\nfactory = "line:Line"\nobjectives = {a = "minimize", b = "minimize"}\nniches = [4, 4]\n'


def test_a_live_ring_its_folder_and_its_backup_show_the_same(page, tmp_path):
    (tmp_path / "project").mkdir()
    (tmp_path / "project/line.py").write_text(PROBLEM)
    (tmp_path / "project/search.toml").write_text(SEARCH)
    evoring = [sys.executable, "-m", "evoring"]

    def check():
        expect(page.locator("#front-note")).to_contain_text("8 members")
        expect(page.locator("#niches-note")).to_contain_text("8 of 16 cells")
        expect(page.locator("#importance li").first).to_have_text("x100%")
        assert compared(page)["x"] == ["0", "7"]

    command = [*evoring, "run", "project/search.toml", "--peers", "1", "--dir", "ring"]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as ring:
        try:
            page.goto(next(word for line in ring.stdout for word in line.split() if "?key=" in word))
            check()
            for words in ("report --dir ring --out live.html", "backup --dir ring --out backup"):
                subprocess.run([*evoring, *words.split()], cwd=tmp_path, check=True)
        finally:
            ring.terminate()
            ring.communicate()
    for source in ("ring", "backup"):
        subprocess.run([*evoring, "report", "--dir", source, "--out", f"{source}.html"], cwd=tmp_path, check=True)
    run = RingFolder(tmp_path / "ring").load_run()
    for name in ("live.html", "ring.html", "backup.html"):
        page.goto((tmp_path / name).as_uri())
        check()
        assert not any(secret in page.content() for secret in (run.secret, run.api_token))
    again = subprocess.run(
        [*evoring, "report", "--dir", "ring", "--out", "live.html"], cwd=tmp_path, capture_output=True
    )
    assert again.returncode == 2 and b"exists" in again.stderr


def test_a_click_on_a_grey_dot_beside_a_member_picks_that_dot(page, tmp_path):
    front = [point(at, at, at + 1.0, 9.0 - at) for at in range(5)]
    visit(page, tmp_path, [point(9, 9, 3.05, 7.03)], ("error", "size"), front=front)
    grey, member = dots(page, "#front .others")[0], dots(page, "#front .members")[2]
    assert 5 < np.hypot(*(grey - member)) < 15
    for x, y in (grey, member):
        page.locator("#front svg").click(position={"x": x, "y": y})
    assert compared(page)["structure"] == ["2", "9"]


def test_an_id_that_names_no_candidate_or_two_shows_none(page, tmp_path):
    visit(page, tmp_path, [point(at, at, at + 1.0) for at in range(3)])
    for typed, shown in (("00000002", "2"), ("ffffffff", "\N{EN DASH}"), ("00000001", "1"), ("000000", "\N{EN DASH}")):
        page.get_by_label("The id of candidate A").fill(typed)
        assert compared(page)["structure"][0] == shown


def test_the_short_id_of_a_leader_that_is_not_in_the_sample_is_found(page, served):
    page.goto(dashboard_link(served.run, served.address))
    entry = list(served.api.entries.values())[15]
    expect(page.locator("#top")).to_contain_text(entry.id[:8])
    page.get_by_label("The id of candidate A").fill(entry.id[:8])
    expect(page.locator("#compare [data-key='layers.0'] td").nth(1)).to_have_text("31")


def test_choosing_the_other_axis_swaps_them_and_the_share_of_cells_is_right(page, tmp_path):
    cells = [Point(f"{at:032x}", float(at), niche=niche) for at, niche in enumerate(np.ndindex(4, 5, 5))]
    visit(page, tmp_path, grid=(4, 5, 5), niches=cells[:29])
    page.locator("#niches-across").select_option("Side 1 across")
    axes = [page.locator(f"#niches-{axis} span").nth(1).inner_text() for axis in "xy"]
    assert (axes, "(29%)" in page.inner_text("#niches-note")) == (["side 1", "side 0"], True)


def test_an_integer_that_no_double_holds_is_shown(page, tmp_path):
    visit(page, tmp_path, [point(at, {"mask": 2**1100 + at % 2}, float(at)) for at in range(50)])
    assert compared(page)["mask"][0] == str(2**1100)


@pytest.fixture
def with_front(page):
    run = replace(make_run(3), problem=ProblemSettings(objectives=dict.fromkeys("ab", "maximize")))
    with serving(FakeApi(peers=3), run) as served:
        page.goto(dashboard_link(run, served.address))
        page.wait_for_function("() => Boolean(front.value && sample.value) && !isExploring")
        expect(page.locator("#explore-stale")).to_be_hidden()
        page.evaluate("() => { isExploring = true; }")  # as while the next read is on its way
        yield served.api


def doubts_after_a_refresh(page):
    return page.evaluate("async () => { await refresh(); render(); return byId('explore-stale').textContent; }")


def test_the_front_stays_marked_after_a_pause_until_it_is_read_again(page, with_front):
    for with_front.error in (Unsure("it is paused"), None):
        assert "The front is that of" in doubts_after_a_refresh(page)


def test_a_front_and_a_sample_from_before_the_finish_have_their_date(page, with_front):
    with_front.changes = {"state": "finished"}
    doubts = doubts_after_a_refresh(page)
    assert "The front is that of" in doubts and "The sample is that of" in doubts
    assert "It was taken at" in page.inner_text("#parameter-note")


def test_the_sample_is_drawn_anew_at_the_finish(served):
    before = served.ask("GET", "/v1/sample")[1]
    served.api.is_finished = True
    assert served.ask("GET", "/v1/sample")[1]["time"] > before["time"]


def test_a_wide_choice_has_its_share_and_a_name_is_said_to_be_left_out(page, tmp_path):
    structures = [{"net": f"n{at % 101}", "tag": f"t{at}", "rate": Random(at).random()} for at in range(808)]
    visit(page, tmp_path, [point(at, each, at % 101 % 2 + 1.7 * each["rate"]) for at, each in enumerate(structures)])
    assert shares(page).keys() == {"net", "rate"}
    expect(page.locator("#importance-note")).to_contain_text("It leaves out tag")


def test_a_noisy_runs_report_shows_the_winner_with_its_cost_and_notes(page, tmp_path):
    origin = Origin(0, 1.0, "code", notes={"model": "large"}, breeding_cost=0.25)
    entry = views.Entry("ab" * 16, 0.5, True, {"x": 7}, {}, [], origin, [0], cost=0.25, notes=origin.notes)
    luckiest = replace(entry, id="cd" * 16, fitness=0.125, structure={"x": 3})
    client = MagicMock(answering_run=make_run, get={each.id: each for each in (entry, luckiest)}.get)
    client.status.return_value = MagicMock(winner=views.Winner(entry.id, {"x": 7}, 0.75, 0.01, 40))
    client.status().evaluations, client.status().failures, client.top = (
        2,
        0,
        lambda *_, **__: views.Top([luckiest], 0, 1),
    )
    (tmp_path / "report.html").write_bytes(offline_page(report_of_ring(client, False)))
    page.goto((tmp_path / "report.html").as_uri())
    expect(page.locator("#compare-card input").first).to_have_value(entry.id)
    sides = {name: each[0] for name, each in compared(page).items()}
    assert sides.items() >= {"fitness": "0.75", "x": "7", "cost": "0.25", "notes.model": "large"}.items()
