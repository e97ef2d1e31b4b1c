"""A worker's replies in the peer's terms."""

from collections.abc import Sequence

from evoring.evaluate.protocol import Raised, Scored
from evoring.peer.orders import WITHDRAWN, Evaluated, Failed, Spooled


def evaluated(rows: Sequence[Scored], snapshot: str, code: str) -> Evaluated:
    """The results of consecutive jobs."""
    first = rows[0].job
    return Evaluated(
        first,
        [row.fitness for row in rows],
        [row.began for row in rows],
        [row.seconds for row in rows],
        {row.job - first: row.metrics for row in rows if row.metrics},
        {row.job - first: row.record for row in rows if row.record and not row.is_loser},
        snapshot,
        code,
        {row.job - first: row.traits for row in rows if row.traits},
    )


def spooled(entry: Scored | Raised) -> Spooled:
    if isinstance(entry, Raised):
        return Spooled(entry.previous, entry.job, entry.id, failure_of(entry))
    if (record := entry.record) is None:
        return Spooled(entry.previous, entry.job, entry.id, entry.fitness)
    return Spooled(entry.previous, entry.job, record.id, record.fitness if entry.is_loser else record)


def failure_of(raised: Raised) -> Failed:
    if raised.is_interrupted:
        return Failed(raised.job, WITHDRAWN, "", raised.seconds)
    if raised.blames_machine:
        return Failed(
            raised.job,
            raised.error,
            raised.traceback,
            raised.seconds,
            began=False,
            may_be_at_fault=raised.may_be_at_fault,
        )
    return Failed(raised.job, raised.error, raised.traceback, raised.seconds, raised.infeasible, pruned=raised.pruned)
