"""What stopped peers have only in their spools. The readers of their folders take it in as a resume would."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from evoring.evaluate.checks.memory import recall_or_raise
from evoring.evaluate.checks.state import Passes, Standing
from evoring.evaluate.protocol import Raised, Scored
from evoring.evaluate.workers.replies import spooled
from evoring.evaluate.workers.spool import Spool, Stalled
from evoring.host.folder import SPOOL
from evoring.model.errors import Unsure, cannot_read
from evoring.model.record import Record
from evoring.peer.orders import Spooled


def trusted_outcomes(folder: Path) -> list[Spooled]:
    """A machine that was refused, or whose check was cut short, has none."""
    return list(map(spooled, _entries(folder, Standing.PASSED)))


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
