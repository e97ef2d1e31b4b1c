"""Keeps a backup of a live ring true to its own counts and history (P8).

Those are read first, and each peer commits its results before it gives its next inventory. So a result that they
include is a leader in those inventories, or is outdone by a whole leaderboard there. If the backup has all of those
leaders, it has the best of its history. If one was displaced before it was fetched, no rank from there down is exact.
A leader that came later is in neither the counts nor the history, so the backup may do without it.
"""

import math
from collections.abc import Container, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from evoring.peer.storage.leaders import Label, Rank
from evoring.results.seal.seal import Progress, Seal, elites_among


class Cut(NamedTuple):
    turn: int  # of the first round after it
    progress: Progress
    unread_files: list[str]  # of the history
    leaders: list[Rank]  # that this round has listed
    elites: Sequence[Label] = ()  # likewise

    def with_its_gap(self, seal: Seal, fetched: Container[bytes]) -> Seal:
        held, board = _held(seal, fetched), seal.board
        missed = (rank for rank in self.leaders if rank >= board.floor and held.get(rank[1], -math.inf) < rank[0])
        labels = (seal.results[ref].label(ref, seal.sign) for ref in seal.entries() if ref in fetched)
        kept, _ = elites_among(labels, seal.signs, seal.steps)
        lacks_elites = any(each.is_lacked_by(kept) for each in self.elites) or board.lacks_elites
        doubted = [ref for ref, each in seal.results.items() if each.is_doubted and ref not in fetched]
        gap = max([board.gap, *missed, *(seal.results[ref].label(ref, seal.sign)[:2] for ref in doubted)])
        return replace(seal, board=replace(board, gap=gap, lacks_elites=bool(doubted and self.elites) or lacks_elites))

    def without_the_unfetched(self, seal: Seal, fetched: Container[bytes]) -> Seal:
        """Drops the results that were not fetched, since a whole backup names no leader that it does not hold."""
        held, board = _held(seal, fetched), self.with_its_gap(seal, fetched).board
        dropped = sum(each >= board.floor for each in seal.unheld(held))
        leaders = [each for each in board.leaders if held.get(each.id, -math.inf) >= each.score]
        results = {ref: each for ref, each in seal.results.items() if ref in fetched}
        board = replace(board, leaders=leaders, indexed=max(0, board.indexed - dropped))
        return replace(seal, results=results, board=board)


def _held(seal: Seal, fetched: Container[bytes]) -> dict[bytes, float]:
    return seal.scores(ref for ref in seal.entries() if ref in fetched)
