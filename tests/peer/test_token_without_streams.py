"""The token reaches peers that only datagrams reach (P6)."""

from collections import defaultdict
from itertools import pairwise

import pytest

from tests.peer.fixtures.no_progress import SMALL, Padded, block_streams, observe
from tests.peer.watched import calm


@pytest.mark.parametrize("side", [(0,), (0, 1), (1, 3, 5)])
def test_each_side_of_a_cut_of_streams_has_a_token_that_carries_its_counts(side, monkeypatch):
    seen = defaultdict(list)

    def note(stage, nodes):
        for peer, node in nodes.items() if 5 < stage.now() < 55 else ():
            seen[peer, "token"].append((stage.now(), node.token._visited))
            for other, row in node.progress.rows.items():
                if other != peer and (other in side) == (peer in side):
                    seen[peer, other].append((stage.now(), row.tick))

    block_streams(monkeypatch, lambda sender, receiver, time: (sender in side) != (receiver in side) and 8 < time < 55)
    observe(calm(7, SMALL, duration_s=65, settle_s=5), Padded(100), must_pass=False, also=note)
    assert {(peer, "token") for peer in range(7)} <= seen.keys()
    for key, signs in seen.items():
        changes = [time for (_, before), (time, after) in pairwise(signs) if after != before]
        assert max(later - earlier for earlier, later in pairwise([8, *changes, 55])) <= 20, key
