"""Peers that meet again: after a mistaken `recover`, a suspend, or a cut of TCP alone."""

from itertools import pairwise

from tests.known_issues.verdict import demand, known
from tests.peer.test_lost_work import SMALL
from tests.peer.test_no_progress import Padded, block_streams, observe
from tests.peer.watched import calm


@known("heartbeats from the other side tell of a token that cannot come")
def test_a_side_that_only_datagrams_reach_has_a_token(monkeypatch):
    seen = []

    def note(stage, nodes):
        if stage.now() > 5 and 0 in nodes:
            seen.append((stage.now(), max(nodes[peer].token._visited_at for peer in (0, 1))))

    block_streams(monkeypatch, lambda sender, receiver, time: (sender < 2) != (receiver < 2) and 8 < time < 55)
    observe(calm(7, SMALL, duration_s=65, settle_s=5), Padded(100), must_pass=False, also=note)
    visits = [time for (_, before), (time, after) in pairwise(seen) if after != before]
    gap_s = max(later - earlier for earlier, later in pairwise(visits))
    demand(gap_s <= 20, f"it had none for {gap_s:.0f} s")
