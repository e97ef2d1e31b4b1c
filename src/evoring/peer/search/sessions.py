"""What every earlier session of this peer has counted, so that a state counts once however late it turns up.

A version vector travels with each commit, so it lists only the last few sessions. The whole list changes only when a
state is merged. It is saved and copied as one more record of the state, which therefore crosses a link once a restart.

Of a version that has no such record, only the sum beyond its watermark is known. Nothing is added to that sum.
"""

import msgspec
from msgspec.structs import replace

from evoring.model.candidate import Result, structure_id
from evoring.model.record import Record, seal
from evoring.peer.island_replication.manifest import Head, VersionVector
from evoring.peer.membership.totals import Account, Totals
from evoring.peer.search.tallies import Tally, account_in, tally_in


class Sessions:
    def __init__(self, current: int) -> None:
        self.late: dict[int, int] = {}  # the evaluations of sessions that grew when they were beyond the watermark
        self._current = current
        self._account = Account()
        self._read: dict[bytes, Account] = {}  # by ref. A version is merged again with the results of its spool
        self._record: Record | None = None

    @property
    def tally(self) -> Tally:
        return tally_in(self._account.totals)

    def merge(self, merged: VersionVector, other: Head, record: Record | None) -> VersionVector:
        """Takes in a version with its record. Gives the vector that has merged it, with any work that this missed."""
        listed, before = account_in(other), self._evaluations()
        if record:
            self._read[record.ref] = msgspec.json.decode(record.open().structure, type=Account)
        stored = self._read.get(other.sessions, listed)
        for sessions in (stored.sessions, listed.sessions):
            earlier = tuple(each for each in sessions or () if each.session != self._current)
            self._account = self._account.merge(Account(Totals(), earlier, stored.rest))
        self._record = None
        named = {each.session for each in merged.earlier}
        beyond = {session: made for session, made in self._evaluations().items() if session not in named}
        if (total := self._account.rest.counts[0] + sum(beyond.values())) <= merged.watermark.evaluations:
            return merged
        self.late |= {session: made for session, made in beyond.items() if made > before.get(session, 0)}
        return replace(merged, watermark=replace(merged.watermark, evaluations=total))

    def saved(self, vector: VersionVector) -> dict[bytes, Record]:
        """By its ref, unless the vector lists all the work."""
        if not vector.watermark.evaluations:
            return {}
        if self._record is None:
            id = structure_id({"sessions before": self._current})
            self._record = seal(id, msgspec.json.encode(self._account), (), Result(0.0))
        return {self._record.ref: self._record}

    def _evaluations(self) -> dict[int, int]:
        return {each.session: each.counts[0] for each in self._account.sessions or ()}
