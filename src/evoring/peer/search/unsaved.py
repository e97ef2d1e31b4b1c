"""Which of a spool's outcomes a saved version lacks. A peer that resumes asks, and so do the readers of its folder."""

from collections.abc import Sequence

from msgspec.structs import replace

from evoring.model.gaps import Count
from evoring.peer.island_replication.manifest import Head
from evoring.peer.orders import WITHDRAWN, Failed, Spooled
from evoring.peer.search.tallies import with_outcomes


def made_since(head: Head, spool: Sequence[Spooled]) -> list[Spooled] | None:
    """The evaluations that the version's workers finished after it was committed. None if some of them are lost.

    It is all or none, so that a session's count always means its first so many.
    """
    saved_ids = {child.number: child.id for child in head.waiting}
    under_way = {*head.submitted, *saved_ids}

    def is_unsaved(job: int) -> bool:
        return job in under_way or 0 < job - head.last_job < 1 << head.job_bits

    unsaved = {each.job: each for each in spool if is_unsaved(each.job)}
    if any(each.job in unsaved and is_unsaved(each.previous) and each.previous not in unsaved for each in spool):
        return None
    made = filter(_was_made, unsaved.values())
    receipts = {child.id: child.receipt for child in head.waiting}
    named = ((each, each.id or saved_ids.get(each.job, b"")) for each in made)
    return [
        replace(each, id=id, is_submitted=each.job in head.submitted, receipt=receipts.get(id)) for each, id in named
    ]


def count_of(head: Head) -> Count:
    vector = head.stamp.vector
    return Count(vector.evaluations, vector.current.session, vector.current.evaluations)


def counting(head: Head, made: Sequence[Spooled]) -> Head:
    """The head whose session is credited with these evaluations too."""
    vector, last = head.stamp.vector, head.stamp.vector.current
    later = replace(last, step=last.step + bool(made), evaluations=last.evaluations + len(made))
    head = with_outcomes(head, made)
    return replace(head, stamp=replace(head.stamp, vector=replace(vector, current=later)))


def _was_made(each: Spooled) -> bool:
    return not isinstance(each.outcome, Failed) or (each.outcome.began and each.outcome.error != WITHDRAWN)
