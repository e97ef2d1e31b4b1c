"""What a run whose scores vary knows of them: draws of one structure, and the results that a shift has put in doubt."""

import time

import msgspec
from msgspec.structs import replace

from evoring.model.rows import Evaluation

MOST_FLAGGED = 200
NAMED = 5
RESCORE = "`evoring fork --rescore` scores all results again, as does start_from under minimize."


class Flagged(msgspec.Struct, frozen=True, order=True, forbid_unknown_fields=True):
    """The results that a peer began between its last sound test and its hold."""

    since: float  # Unix seconds, by that peer's clock
    peer: int
    until: float = 0.0
    objective: str = ""  # that had shifted
    was_measured: bool = False

    def has(self, row: Evaluation) -> bool:
        return row.peer == self.peer and self.since <= row.time <= self.until

    def in_words(self) -> str:
        since, until = (time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(each)) for each in (self.since, self.until))
        return f"peer {self.peer} from {since} to {until} UTC"


class Baseline(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """One machine makes it, and its draws never change."""

    structure: str = ""  # JSON; empty if there is no baseline yet
    began: float = 0.0  # Unix seconds
    seconds: float = 0.0  # of one draw
    draws: tuple[tuple[float, ...], ...] = ()  # the objectives of each. Empty if the function gives no fresh draws
    flagged: tuple[Flagged, ...] = ()

    @property
    def is_cached(self) -> bool:
        """Each process keeps to its first draw of a structure."""
        return bool(self.structure) and not self.draws

    def merged(self, other: "Baseline") -> "Baseline":
        """The earlier, with what either has flagged. Any order of merges gives the same."""
        first = min(self, other, key=lambda each: (not each.structure, each.began, each.structure, each.draws))
        spans = {(each.since, each.peer): each for each in sorted((*self.flagged, *other.flagged), reverse=True)}
        return replace(first, flagged=tuple(sorted(spans.values()))[:MOST_FLAGGED])


def in_words(flagged: list[Flagged]) -> str:
    spans = [each.in_words() for each in flagged[:NAMED]] + [f"{len(flagged) - NAMED} more"] * (len(flagged) > NAMED)
    return f"Scores had shifted on a machine, so the results of {'; '.join(spans)} may be wrong."
