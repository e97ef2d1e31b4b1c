"""What the checker concludes."""

from collections.abc import Iterable
from typing import Literal

import msgspec

from evoring.proving.history import NotApplied

BREACHES_SHOWN = 20


class Breach(msgspec.Struct, frozen=True):
    time: float
    peers: tuple[int, ...]
    message: str  # times in it count from the first launch


class Verdict(msgspec.Struct, frozen=True):
    name: str  # P1 to P9, `members`, `rules`, `answers`, `storage` or `progress`
    title: str
    outcome: Literal["kept", "breached", "not exercised"]
    summary: str  # what was examined, and how much of it the promise's own limits excused
    breaches: tuple[Breach, ...]  # the earliest few
    breach_count: int


class Report(msgspec.Struct, frozen=True):
    began: float  # the first launch
    verdicts: tuple[Verdict, ...]
    not_applied: tuple[NotApplied, ...]

    @property
    def passed(self) -> bool:
        return not self.not_applied and not self.breached

    @property
    def breached(self) -> list[str]:
        return [verdict.name for verdict in self.verdicts if verdict.breaches]

    def __getitem__(self, name: str) -> Verdict:
        return {verdict.name: verdict for verdict in self.verdicts}[name]


def verdict(name: str, title: str, breaches: Iterable[Breach], *, exercised: bool, summary: str) -> Verdict:
    found = sorted(breaches, key=lambda breach: breach.time)
    shown = tuple(found[:BREACHES_SHOWN])
    return Verdict(
        name, title, "breached" if found else "kept" if exercised else "not exercised", summary, shown, len(found)
    )
