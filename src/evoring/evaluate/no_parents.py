"""Tells whether a repeat that lacks a result's parents is a repeat of that result all the same."""

from collections import UserList
from collections.abc import Sequence
from typing import Any

from evoring.model.candidate import Candidate
from evoring.model.record import Record


class NoParents(UserList[Candidate]):
    """What `evaluate` then gets. If it never looks at them, it would have done the same with the parents."""

    were_used = False

    def __getattribute__(self, name: str) -> Any:
        if name != "were_used":  # every method of a UserList reads `data`
            self.were_used = True
        return super().__getattribute__(name)


def no_parents_for(result: Record, parents: Sequence[Record]) -> NoParents | None:
    """None if it has its parents, or never had any."""
    return NoParents() if not parents and result.open().parents else None


def were_missed(no_parents: NoParents | None) -> bool:
    return no_parents is not None and no_parents.were_used
