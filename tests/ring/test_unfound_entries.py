"""Entries whose holders are down are unfound. They are lost only once those have come back without them."""

import shutil
import urllib.request

from tests.ring.harness import evoring, until, write_search


def test_entries_are_unfound_while_their_holders_are_down_and_lost_once_those_are_wiped(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path / "project"), 7)
    ring.start()
    for peer in ring.ids:
        ring.await_evaluations(peer, 20)  # so that the islands are too good for the submits
    holders = [sorted(ring.anyone.submit({"x": x}).holders) for x in range(100, 130)]
    victims = max(holders, key=holders.count)
    survivor = min(set(ring.ids) - set(victims))

    def counts():
        status = ring.clients[survivor].status()
        return bool(status.lost_entries), bool(status.unfound_entries)

    ring.kill(*victims)
    until(lambda: counts() == (False, True), "unfound entries")
    assert "No peer in reach has" in evoring("status", *ring.at).stdout
    request = urllib.request.Request(f"http://{ring.http[survivor]}/metrics")
    request.add_header("Authorization", f"Bearer {ring.run.api_token}")
    with urllib.request.urlopen(request) as answer:
        (line,) = (each for each in answer if each.startswith(b"evoring_ring_unfound_entries"))
    assert float(line.split()[-1]) > 0

    for peer in victims:
        shutil.rmtree(ring.data(peer))
    ring.boot(*victims)
    until(lambda: counts() == (True, False), "lost entries")
