"""A worker's replies in the peer's terms."""

from collections.abc import Sequence

from evoring.evaluate.protocol import Raised, Scored
from evoring.model.record import Subject
from evoring.peer.orders import WITHDRAWN, Details, Evaluated, Failed, Spooled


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
        {row.job - first: row.cost for row in rows if row.cost},
    )


def spooled(entry: Scored | Raised) -> Spooled:
    if isinstance(entry, Raised):
        details = Details(entry.subject, entry.seconds) if entry.subject else None
        return Spooled(entry.previous, entry.job, entry.id, failure_of(entry), details, cost=entry.cost)
    record, subject, metrics, traits = entry.record, entry.subject, entry.metrics, entry.traits
    if record and not subject:
        body = record.open()
        began = entry.began or (body.origin.time - entry.seconds if body.origin else 0.0)
        subject = Subject(body.structure, body.parents, record.lineage, began)
        metrics, traits = metrics or body.metrics, traits or body.traits
    details = Details(subject, entry.seconds, metrics, traits) if subject else None
    id, fitness = (record.id, record.fitness) if record else (entry.id, entry.fitness)
    outcome = record if record and not entry.is_loser else fitness
    return Spooled(entry.previous, entry.job, id, outcome, details, cost=entry.cost)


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
    told = raised.job, raised.error, raised.traceback, raised.seconds, raised.infeasible
    return Failed(*told, pruned=raised.pruned, cost=raised.cost, rest_s=raised.rest_s)
