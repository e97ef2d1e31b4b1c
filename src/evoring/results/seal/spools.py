"""What stopped peers have only in their spools. The readers of their folders take it in as a resume would."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from evoring.evaluate.check import Passes, Standing
from evoring.evaluate.memory import recall
from evoring.evaluate.protocol import Raised, Scored
from evoring.evaluate.replies import spooled
from evoring.evaluate.spool import Spool
from evoring.host.folder import SPOOL, id_in
from evoring.model.errors import Unsure, cannot_read
from evoring.model.record import Record
from evoring.peer.orders import Spooled
from evoring.peer.saved.manifest import Head, Manifest
from evoring.peer.search.unsaved import made_since


def with_unsaved(
    versions: Iterable[tuple[int, Manifest]], folders: Sequence[Path]
) -> Iterator[tuple[int, Head, list[Spooled], Path]]:
    """Each version's owner and head, the evaluations that were made after it, and the folder that has those."""
    of_owner: dict[int | None, list[Path]] = defaultdict(list)
    for folder in folders:
        of_owner[id_in(folder)].append(folder)
    for owner, manifest in versions:
        found = ((made_since(manifest.head, trusted_outcomes(folder)) or [], folder) for folder in of_owner[owner])
        most = max(found, key=lambda each: len(each[0]), default=([], Path()))  # one may be a copy of another
        yield owner, manifest.head, *most


def trusted_outcomes(folder: Path) -> list[Spooled]:
    """A machine that was refused, or whose check was cut short, has none."""
    return list(map(spooled, _entries(folder, Standing.PASSED)))


def held_records(folders: Sequence[Path]) -> Iterator[Record]:
    """Wild records whose check was cut short. They are only in a spool, until their peer starts again."""
    for folder in folders:
        latest = {each.job: each for each in _entries(folder, Standing.IN_DOUBT)}
        yield from filter(None, (each.record for each in latest.values() if isinstance(each, Scored) and each.inputs))


def _entries(folder: Path, standing: Standing) -> list[Scored | Raised]:
    if recall(folder, Passes).standing == standing:
        try:
            return Spool(folder / SPOOL).salvage()
        except OSError as error:  # one without a file says that the spool has gaps, and a resume leaves it out too
            if error.filename and not isinstance(error, FileNotFoundError):
                raise Unsure(cannot_read(error.filename, error)) from None
    return []
