"""What a copy of a run lacks of all that its seal says the run had. A backup is whole if this finds nothing.

It judges live rings, stopped folders and other backups alike, and a stored seal keeps all that it looks at. So no copy
of a copy is more complete than its source.
"""

from collections.abc import Container, Iterator

from evoring.peer.archive.keyset import key_of
from evoring.peer.storage.archive import Retention
from evoring.results.seal.seal import Seal

NAMED = 12


def lacks_of(seal: Seal, held: Container[bytes], due: Container[bytes] | None = None) -> Iterator[str]:
    """In words, for a copy with these refs.

    `due` has the ids of the leaders and the refs of the members that it must have, beside the archive. None means all.
    """
    scores = seal.scores(ref for ref in seal.entries() if ref in held)
    unheld = [*(each for each, ref in seal.elites(held)[1].items() if not ref), *seal.unheld(scores)]
    entries = {each.id: each for each in unheld if due is None or each.id in due or each.retention > Retention.LEADER}
    if entries:
        best = max(entries.values()).score * seal.sign + 0.0
        yield f"{len(entries):,} entries have no intact copy in reach; the best has the fitness {best!r}"
    if seal.may_lack_entries:
        doubt = "and may hold every copy of some entries (start or retire them)"
        yield f"the disks of peers {_some(seal.unread)} were not read whole, {doubt}"
    elif lost := set(seal.lost).difference(map(key_of, (*scores, *entries))):
        unless = f", unless peers {_some(seal.unread)} have one" * bool(seal.unread)
        yield f"the ring has lost every copy of {len(lost):,} acknowledged entries{unless}"
    if absent := sorted(set(seal.unread) - {each.owner for each in seal.islands}):
        yield f"no copy of the islands of peers {_some(absent)} was found"
    members = seal.members_of_islands() - seal.only_borrowed()
    if count := sum(ref not in held and (due is None or ref in due) for ref in members):
        remedy = "if a peer has `bundles.away`, put its `bundles/` back, or delete that file and restart it"
        yield f"{count:,} members of islands have no intact copy in reach ({remedy})"
    if seal.unread_history:
        yield f"some of the history could not be read: {_some(seal.unread_history)}"
    if seal.is_half_imported:
        yield "the run has yet to import some results of the run before it"


def _some(names: list[int] | list[str]) -> str:
    return ", ".join(map(str, names[:NAMED])) + f" and {len(names) - NAMED:,} more" * (len(names) > NAMED)
