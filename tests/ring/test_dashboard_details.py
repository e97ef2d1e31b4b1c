"""What a reader does on the dashboard of real peers: downloads, ancestors, ailing peers and the end of the run."""

import re
import tarfile

import pytest
from playwright.sync_api import expect

from evoring.client import Client, dashboard_link
from tests.ring.harness import PROBLEM, evoring, until, write_search
from tests.web.browser import PHONE, chromium, needs_chromium, new_page, overflowing

pytestmark = needs_chromium

SLOW_AT_THE_END = """() => {
  const usual = leaders.refresh.bind(leaders);
  leaders.refresh = (question, ...rest) => usual(() => sleep(finishedAt > 0 ? 2000 : 0).then(question), ...rest);
}"""
CLIMB = """
import os, evoring

class Climb:
    def random(self, rng):
        return {"x": rng.random(), "depth": 0}

    def breed(self, parents, rng):
        return {"x": parents[0].structure["x"] + rng.random(), "depth": parents[0].structure["depth"] + 1}

    def evaluate(self, structure, parents):
        while Path(f"hold-{os.environ.get('EVORING_PEER')}").exists():
            time.sleep(0.05)
        time.sleep(0.02)
        (folder := evoring.trial().dir / "models").mkdir()
        (folder / "large").write_bytes(repr(structure["x"]).encode() * 70_000 * (structure["depth"] < 0))
        (folder / "small é").write_text(repr(structure["x"]))
        return Result(structure["x"], files=evoring.trial().dir)
"""


@pytest.fixture
def browser():
    with chromium() as browser:
        yield browser


@pytest.fixture
def search(tmp_path):
    search = write_search(tmp_path, population=4, outputs=["hold-1"])
    (tmp_path / "hill.py").write_text(PROBLEM + CLIMB)
    search.write_text(search.read_text().replace(":Hill", ":Climb").replace("size = 20", "size = 2"))
    return search


@pytest.mark.deadline  # a busy disk rightly takes the headline, and long jobs put off the verdict of `stuck`
def test_files_ancestors_a_stuck_peer_and_a_restart(tmp_path, new_ring, search, browser):
    ring = new_ring(search, 3)
    ring.start()
    client = ring.clients[0]
    until(lambda: client.status().evaluations > 400, "evaluations")
    deep = until(lambda: (best := client.best()).structure["depth"] > 20 and best, "a long line")
    large = client.submit({"x": 1e9 + 0.123456, "depth": -1})
    with new_page(browser, **PHONE) as page:
        link, panel = dashboard_link(ring.run, ring.http[0]), page.locator("#panel")
        page.goto(f"{link}#candidate={large.id}")
        with page.expect_download() as download:
            panel.get_by_role("button", name="Download weights").click()
        with tarfile.open(download.value.path()) as archive:
            files = {each.name: each.isdir() or archive.extractfile(each).read() for each in archive}
        x = repr(large.fitness).encode()
        assert files == {"models": True, "models/large": x * 70_000, "models/small é": x}

        page.goto(f"{link}#candidate={deep.id}")
        panel.get_by_role("button", name="Further back").click()
        expect(panel.locator("dt", has_text="16 generations back")).to_be_visible()
        panel.locator("dt:has-text('16 generations back') + dd a").first.click()
        expect(panel.locator("pre")).to_contain_text(f'"depth": {deep.structure["depth"] - 16}')
        page.locator("#close").click()

        (tmp_path / "hold-1").touch()
        expect(page.locator("#headline")).to_contain_text("1 of 3 peers stuck")
        expect(page.locator("#peers tbody tr").first).to_contain_text("1stuck")
        expect(page.locator("#time")).to_contain_text(re.compile(r"% goodput.*% stuck"))
        assert re.search(r"seem stuck.*\(peer 1\)", evoring("status", *ring.at).stdout)
        assert client.status().gains and "Recent gains came from" in page.inner_text("#search")
        (tmp_path / "hold-1").unlink()
        expect(page.locator("#headline")).not_to_contain_text("stuck")

        ring.kill(2)
        ring.boot(2)
        report = until(lambda: ring.clients[2].this_peer().restart, "its report")
        expect(page.locator("#restarts")).to_contain_text({"disk": "its disk", "copy": "a copy"}[report.source])
        assert not overflowing(page)
        assert page.locator("#top td.clipped").first.bounding_box()["width"] > 200


def test_a_page_that_is_open_at_the_end_keeps_the_best_and_the_leaders(tmp_path, launch, search, browser):
    launcher = launch("run", search, "--peers", 3, dir=tmp_path / "ring")
    with new_page(browser) as page:
        page.goto(until(lambda: re.search(r"Dashboard: (\S+)\n", launcher.output), "the link")[1])
        expect(page.locator("#top-note")).to_contain_text("exact")
        page.evaluate(SLOW_AT_THE_END)
        launcher.ask(0, Client.stop)
        launcher.wait()
        expect(page.locator("#offline")).to_contain_text("The run has finished, and this peer has exited.")
        evoring("report", "--dir", tmp_path / "ring", "--out", report := tmp_path / "report.html")
        best, first = page.inner_text("#best"), page.locator("#top tbody a").first.inner_text()
        assert float(best) == pytest.approx(float(first), rel=1e-5)
        expect(page.locator("#top-note")).to_contain_text("These ranks were exact at the finish.")
        assert "Not current" not in page.inner_text("body")

        page.goto(report.as_uri())
        expect(page.locator("#headline")).to_contain_text(f"The best fitness is {best}.")
        expect(page.locator("#source")).to_contain_text(re.compile(r"made on .*20\d\d.*The run had finished\."))
        expect(page.locator("#obstacles li")).to_have_count(0)
        for path in (tmp_path / "ring").rglob("1-*.rows"):
            path.unlink()
        evoring("report", "--dir", tmp_path / "ring", "--out", report := tmp_path / "short.html")
        page.goto(report.as_uri())
        expect(page.locator("#obstacles")).to_contain_text(re.compile(r"the history: [\d,]+ rows .*peer 1"))
