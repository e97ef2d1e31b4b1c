"""What the dashboard shows of a candidate and of the search, beyond the fitness."""

import re

from msgspec.structs import replace
from playwright.sync_api import expect

from tests.web.browser import needs_chromium
from tests.web.fakes import FakeApi, make_run, serving
from tests.web.fixtures.dashboard import browser, page, visit  # noqa: F401

pytestmark = needs_chromium


def test_objectives_the_niche_costs_notes_and_gains(page):  # noqa: F811
    run, api = make_run(3), FakeApi(peers=3)
    run = replace(run, problem=replace(run.problem, objectives={"lift": "maximize", "mass": "minimize"}, niches=(4, 4)))
    entry = api.add("wing", 9.5)
    api.entries[entry.id] = replace(entry, objectives=(9.5, 120.0), niche=(3, 1), cost=0.25, notes={"why": "<b>a</b>"})
    api.changes = {"cost": 12.5, "gains": {"wide": 0.75, "sheltered": 0.25}, "wide_share": 0.9}
    with serving(api, run) as served:
        visit(page, served, f"#candidate={entry.id}")
        for text in ("lift9.5mass120Niche3, 1", "Cost0.25", "Noteswhy<b>a</b>"):
            expect(page.locator("#panel")).to_contain_text(text)
        expect(page.locator("#compare")).to_contain_text(re.compile("cost0.25.*notes.why.?<b>a</b>"))
        expect(page.locator("#evaluations-note")).to_contain_text("cost 12.5")
        expect(page.locator("#search")).to_contain_text("came fromthe wide island 75%, sheltered islands 25%")
        expect(page.locator("#search")).to_contain_text("Children of the wide island90%")
