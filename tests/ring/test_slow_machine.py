"""A peer that runs for 3% of the time is named, and the others do without it: journal/slow-machines.md."""

import itertools
import signal
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from tests.ring.harness import until, write_search

SLOW = 3


def starve(process, over):
    while not over.is_set():
        process.send_signal(signal.SIGSTOP)
        over.wait(1.5)
        process.send_signal(signal.SIGCONT)
        over.wait(0.05)


def test_a_starved_peer_is_named_and_no_list_or_submit_needs_it(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 4)
    ring.start()
    client, over = ring.clients[0], Event()

    def is_named():
        return any(each.kind == "passed_over" and each.peers == [SLOW] for each in client.status().obstacles)

    with ThreadPoolExecutor() as pool:
        pool.submit(starve, ring.processes[SLOW], over)
        try:
            until(is_named, "status naming the slow peer")
            until(lambda: (top := client.top(3)).exact_to >= 3 and top.unreachable == 1, "an exact list without it")
            structures = ({"x": x} for x in itertools.count(20))
            until(lambda: client.submit(next(structures)).holders == [0, 1, 2], "a submit without it")
        finally:
            over.set()
    assert "processor" in [each["cause"] for each in ring.events(SLOW, "slow")]
