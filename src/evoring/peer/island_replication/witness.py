"""How much work this peer has done, noted outside its database (P2).

The note follows each commit, whether that succeeded or not. A start that restores less than the note says has lost
work, even if every peer that heard of that work has gone down too. If it finds less than this very disk had
committed, the database has been rolled back, and may lack votes as well (P4). There any commit counts, as a peer
that evaluates nothing still votes.
"""

from collections.abc import Iterable

import msgspec

from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import Manifest, Session, VersionVector

Note = tuple[int, Session, bool]  # the peer, its work, and whether its own disk has taken that


def note(ctx: Context, version: Session, is_saved: bool, is_here: bool) -> None:
    """The last session's note stays until this one has either results or a saved report of its start."""
    if is_saved or version.evaluations:
        ctx.store.note(msgspec.msgpack.encode((ctx.me, version, is_here)), is_saved)


def is_covered_by(vector: VersionVector, me: int, noted: bytes | None) -> bool:
    """A note that cannot be read may have said anything. The work of an earlier id has been adopted by others."""
    if not noted:
        return noted is None
    peer, work, _ = msgspec.msgpack.decode(noted, type=Note)
    results = msgspec.structs.replace(work, step=0)  # a version without new results adds nothing
    return peer != me or not work.evaluations or vector.is_past(results)


def shows_a_rollback(on_disk: Iterable[Manifest], me: int, noted: bytes | None) -> bool:
    if not noted:
        return False
    peer, work, is_here = msgspec.msgpack.decode(noted, type=Note)
    return peer == me and is_here and not any(each.head.stamp.vector.is_past(work) for each in on_disk)
