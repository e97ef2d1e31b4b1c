"""The dashboard in a real browser, on real peers, on the real clock."""

import re
import signal
import sys
from dataclasses import dataclass, fields
from pathlib import Path

import pytest
from msgspec.structs import asdict
from playwright.sync_api import expect

from evoring.client import Client, dashboard_link
from evoring.launch.process import PeerCommand
from evoring.proving.drill.conditions import Board, Condition
from evoring.proving.drill.layout import on_this_machine
from evoring.proving.faults import Partition
from evoring.proving.scenario import RingSettings
from evoring.proving.workload import PLACE
from tests.ring.harness import Ring, evoring, is_of_an_intact_disk, saved_at, until, write_search
from tests.web.browser import chromium, heights, needs_chromium, new_page

pytestmark = needs_chromium


@pytest.fixture
def page():
    with chromium() as browser, new_page(browser) as page:
        yield page


@dataclass(frozen=True)
class FaultyCommand(PeerCommand):
    board: Path = Path()

    def argv(self):
        plain = super().argv()
        entry = ["env", f"{PLACE}={self.id}", sys.executable, "-m", "evoring.proving.drill.faulty_peer", self.board]
        return entry + plain[plain.index("peer") + 1 :]


class CuttableRing(Ring):
    def __init__(self, folder, search, peers):
        super().__init__(folder, search, peers)
        self._layout, self._board = on_this_machine(RingSettings(peers=peers), self._held), folder / "conditions.json"
        self.listen = [self._layout.address(peer, 0) for peer in self.ids]
        self.cut_off()

    def cut_off(self, *peers):
        Board(self._layout, (Condition(Partition(), peers),)).post(self._board)

    def command(self, peer):
        plain = super().command(peer)
        return FaultyCommand(*(getattr(plain, each.name) for each in fields(plain)), self._board)


@pytest.fixture
def ring(tmp_path):
    ring = CuttableRing(tmp_path, write_search(tmp_path / "search"), 4)
    try:
        ring.start()
        yield ring
    finally:
        ring.close()


def expect_badge(page, level):
    expect(page.locator("#state")).to_have_class(f"badge {level}")


def expect_agreement(page, ring, level):
    expect_badge(page, level)
    status = [ring.run_file, "--at", ring.http[0]]
    until(lambda: evoring("status", *status).stdout.startswith(page.inner_text("#headline") + "\n"), "the same verdict")


def test_a_stall_a_partition_and_a_blocked_finish(ring, page):
    page.goto(dashboard_link(ring.run, ring.http[0]))
    expect_agreement(page, ring, "healthy")
    expect(page.locator("#top-note")).to_contain_text("exact")
    expect(page.locator("#peers tbody td:last-child")).to_have_text([re.compile("^[1-9]")] * 4)  # each has a rate
    until(lambda: any(sample.best is not None for sample in ring.clients[0].ring().history), "a sample of the best")

    ring.processes[0].send_signal(signal.SIGSTOP)
    expect_badge(page, "stale")
    expect(page.locator("#best")).to_have_text("\N{EN DASH}")
    links = {link.get_attribute("href") for link in page.locator("#offline a").all()}
    assert {link.partition("?")[0] for link in links} == {f"http://{address}/" for address in ring.http[1:]}
    assert [page.request.get(link).status for link in links] == [200] * 3
    until(lambda: ring.clients[1].submit({"x": 0.25}), "a record that the stalled peer misses")
    ring.processes[0].send_signal(signal.SIGCONT)
    expect(page.locator("#best")).to_have_text("0")
    assert heights(page, "fitness") == sorted(heights(page, "fitness"))
    assert int(page.inner_text("#rate").replace(",", "")) < 1.05 * 4 * 60 / 0.05

    ring.cut_off(0)
    expect_agreement(page, ring, "attention")
    expect(page.locator("#top-stale")).to_contain_text("Not current")
    expect(page.locator("#best-note")).to_contain_text("cannot be read now")
    expect(page.locator("#up-note")).to_have_text("2 short of a majority")
    ring.cut_off()
    expect_badge(page, "healthy")
    expect(page.locator("#top-stale")).to_be_hidden()

    bests = [sample.best for sample in ring.clients[0].ring().history if sample.best is not None]
    assert bests == sorted(bests) and bests[0] < bests[-1] == 0

    ring.kill(2)
    saved = saved_at(ring.data(2), 2)
    until(lambda: ring.anyone.stop() is None, "the stop")
    expect(page.locator("#obstacles .attention", has_text="cannot finish")).to_contain_text("Peers: 2.")
    expect_agreement(page, ring, "attention")
    ring.boot(2)
    expect_agreement(page, ring, "finished")
    report = until(lambda: ring.clients[2].this_peer().restart, "its report")
    assert is_of_an_intact_disk(asdict(report), saved), report
    row = "2resumednothing" if report.outcome == "resumed" else "2recovered"
    expect(page.locator("#restarts tbody tr")).to_contain_text(row)


def test_a_reload_keeps_the_candidate_and_the_page_sees_evoring_run_finish(tmp_path, launch, page):
    launcher = launch("run", write_search(tmp_path / "search"), "--peers", 3, dir=tmp_path / "ring")
    page.goto(until(lambda: re.search(r"Dashboard: (\S+)\n", launcher.output), "the link")[1])
    expect(page.locator("#problem")).to_have_text("hill:Hill")
    id = launcher.ask(0, lambda client: client.submit({"x": 0.25})).id
    page.locator(f"#top tr[data-key='{id}'] a").click()
    page.reload()
    expect(page.locator("#panel")).to_contain_text(id)
    with page.expect_download() as download:
        page.get_by_role("button", name="Download weights").click()
    assert download.value.path().read_bytes() == b"0.25" * 100

    launcher.ask(0, Client.stop)
    launcher.wait()
    expect(page.locator("#offline")).to_contain_text("The run has finished, and this peer has exited.")
    expect_badge(page, "finished")
    expect(page.locator("#best")).to_have_text("0")
    expect(page.locator("#elapsed-note")).to_have_text("finished")
