"""What stopped peers have only in their spools. The readers of their folders take it in as a resume would."""

import os
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from evoring.evaluate.breeders.spool import answer_in
from evoring.evaluate.checks.memory import recall_or_raise
from evoring.evaluate.checks.state import Passes, Standing
from evoring.evaluate.project.contents import state_of
from evoring.evaluate.protocol import Raised, Scored
from evoring.evaluate.workers.replies import spooled
from evoring.evaluate.workers.spool import Spool, Stalled
from evoring.host.folder import CALLS, SPOOL
from evoring.model.errors import Unsure, cannot_read
from evoring.model.record import Record
from evoring.peer.island_replication.manifest import Head
from evoring.peer.orders import Answer, Spooled
from evoring.peer.search.unsaved import made_since

_unsaved: dict[Path, tuple[object, list[Spooled]]] = {}  # by folder, with the state in which it was read


def trusted_outcomes(folder: Path) -> list[Spooled]:
    """A machine that was refused, or whose check was cut short, has none."""
    return list(map(spooled, _entries(folder, Standing.PASSED)))


def unsaved_in(folder: Path, head: Head) -> list[Spooled]:
    """A quick search leaves some 100,000 entries, and one call reads its folder several times."""
    key = None
    with suppress(OSError):  # reading says what is wrong
        files = [(each.name, state_of(each.path), each.inode()) for each in os.scandir(folder / SPOOL)]
        key = head, sorted(files), recall_or_raise(folder, Passes).standing
    if key is None or _unsaved.get(folder, (None,))[0] != key:
        _unsaved[folder] = key, made_since(head, trusted_outcomes(folder)) or []
    return _unsaved[folder][1]


def answers_in(folder: Path) -> list[Answer]:
    """Of the breeders, which finish their calls after the peer has gone. Raises OSError."""
    with suppress(FileNotFoundError, NotADirectoryError):
        return list(filter(None, map(answer_in, sorted((folder / CALLS).iterdir()))))
    return []


def held_records(folders: Sequence[Path]) -> Iterator[Record]:
    """Wild records whose check was cut short. They are only in a spool, until their peer starts again."""
    for folder in folders:
        latest = {each.job: each for each in _entries(folder, Standing.IN_DOUBT)}
        yield from filter(None, (each.record for each in latest.values() if isinstance(each, Scored) and each.inputs))


def _entries(folder: Path, standing: Standing) -> list[Scored | Raised]:
    try:
        if (passes := recall_or_raise(folder, Passes)).standing == standing:
            entries = (spool := Spool(folder / SPOOL)).salvage()
            doubted = [each for each, doubts in spool.doubted if standing == Standing.IN_DOUBT and not doubts.shared]
            return [*entries, *(each for each in doubted if set(each.inputs) <= set(passes.fingerprints))]
    except (FileNotFoundError, NotADirectoryError, Stalled):  # a resume leaves such a spool out too
        pass
    except OSError as error:
        raise Unsure(cannot_read(error.filename or folder, error)) from None
    return []
