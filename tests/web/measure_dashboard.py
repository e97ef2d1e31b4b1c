"""What the dashboard costs: `python -m tests.web.measure_dashboard {large,real} [SCREENSHOT.png]`.

large  One refresh at 2,000 members, three weeks into a run. The peer's code answers `status` and `ring` from a table
       of made-up rows, through the real server to a real Chromium. Candidates come from a stand-in.
real   The CPU time of five real peers whose evaluations sleep, with and without an open page, by turns.
"""

import asyncio
import contextlib
import math
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from msgspec.structs import replace

from evoring.client import dashboard_link
from evoring.peer import status
from evoring.peer.island_replication.manifest import Losses
from evoring.peer.membership.config import Phase
from evoring.peer.membership.members import MemberState
from evoring.peer.node import Node
from evoring.peer.ports import Ports
from evoring.peer.termination.progress import ProgressSnapshot, Sample
from evoring.peer.termination.rows import Row
from tests.ring.harness import Ring, write_search
from tests.web.browser import chromium, new_page
from tests.web.fakes import FakeApi, make_run, serving

PEERS = 2000
ELAPSED_S = 20 * 86400.0
TURN_S = 30
TIMED_REFRESH = """async () => {
    ring.error = leaders.error = new Error();  // so that both are read again
    const began = performance.now();
    await refresh();
    const read = performance.now();
    render();
    document.body.getBoundingClientRect();
    return [performance.now() - began, performance.now() - read];
}"""


def large_node(run):
    rng, now = random.Random(1), int(time.time())
    network = SimpleNamespace(address="10.0.0.0:7000", host="0", attach=lambda *_: None)
    node = Node(run, 0, Ports(network, None, SimpleNamespace(slots=1), rng, time.time, lambda *_, **__: None), ())
    members = node.ctx.members
    members.follow(replace(members.config, phase=Phase.RUNNING, epoch=57), members.electorates)
    members.listeners.clear()
    addresses = {peer: f"10.0.{peer // 250}.{peer % 250}:7000" for peer in range(1, PEERS)}
    members.merge(MemberState(peer, 1, rng.random() < 0.03, at, at) for peer, at in addresses.items())

    def row(peer):
        outcome = rng.choices((1, 2, 3), (60, 39, 1))[0]
        started = now - int(rng.expovariate(1 / 20_000))
        counts = Row(peer, 1, 1, 1, 1, now, 2_000_000 + rng.randrange(10**5), 0, 0, 0, False, outcome, started, 0, 0)
        lost = {"state_time": started - 62, "lost_evaluations": 3, "losses": Losses(30, 0, started)}
        return replace(counts, per_hour=4500, archive_percent=rng.randrange(25, 38), http=":8000", **lost)

    samples = [
        Sample(at * ELAPSED_S / 600, 7_000_000 * at, 0.38 - 0.3 / math.sqrt(1 + at // 9), rng.gauss(145_000, 500))
        for at in range(600)
    ]
    node.progress.merge(ProgressSnapshot([row(peer) for peer in range(PEERS)], ELAPSED_S, samples))
    return node


class LargeApi(FakeApi):
    node = None

    async def status(self, read_best=True, of_a_member=False):
        self.node = self.node or large_node(make_run(PEERS))
        return status.of_ring(self.node, self._ranked()[0], best_refused=False)

    async def ring(self, of_a_member=False):
        return status.of_members(self.node)


def large(screenshot):
    api = LargeApi(PEERS, entries=0)
    for rank in range(100):
        size = random.randrange(500, 8000)
        api.add({"rank": rank, "size": size}, 0.35 - rank / 20_000, {"size": size})

    async def thread_time():
        return time.thread_time()

    with serving(api, make_run(PEERS)) as served, chromium() as browser, new_page(browser) as page:

        def server_s():
            return asyncio.run_coroutine_threadsafe(thread_time(), served.loop).result()

        page.goto(dashboard_link(served.run, served.address))
        page.wait_for_timeout(10_000)
        began_s, sizes = server_s(), []
        page.on("response", lambda response: sizes.append(int(response.headers["content-length"])))
        page.wait_for_timeout(60_000)
        print(f"an open page: {(server_s() - began_s) / 60:.2%} of a core, {sum(sizes) / 60e3:.0f} KB/s")
        timings = [page.wait_for_timeout(300) or page.evaluate(TIMED_REFRESH) for _ in range(20)]
        for name, times in zip(("a refresh of everything", "drawing it"), zip(*timings, strict=True), strict=True):
            print(f"{name}: median {statistics.median(times):.0f} ms, worst {max(times):.0f} ms")
        print(f"{page.locator('*').count()} elements")
        if screenshot:
            page.screenshot(path=screenshot, full_page=True)


def real(screenshot):
    with tempfile.TemporaryDirectory() as folder, chromium() as browser:
        search = write_search(Path(folder, "search"), problem="options = {sleep_s = 0.8}")
        with contextlib.closing(Ring(Path(folder), search, 5)) as ring:
            ring.start()

            def cpu_s():
                tasks = (Path(f"/proc/{process.pid}/task").iterdir() for process in ring.processes.values())
                return [sum(int((task / "schedstat").read_text().split()[0]) for task in each) / 1e9 for each in tasks]

            for is_open in (False, True) * 3:
                with new_page(browser) as page:
                    page.goto(dashboard_link(ring.run, ring.http[0]) if is_open else "about:blank")
                    before = page.wait_for_timeout(3000) or cpu_s()
                    page.wait_for_timeout(1000 * TURN_S)
                    own, *others = ((after - began) / TURN_S for began, after in zip(before, cpu_s(), strict=True))
                    print(f"page {is_open}: its peer {own:.2%} of a core, each other {statistics.mean(others):.2%}")
                    if screenshot and is_open:
                        page.screenshot(path=screenshot, full_page=True)


if __name__ == "__main__":
    {"large": large, "real": real}[sys.argv[1]](sys.argv[2:] and sys.argv[2])
