"""The whole result of a ring that other machines have joined, in the folder of `evoring run` or `minimize`.

The disks there hold only their share. So at the finish the launcher takes a backup, which readers then use instead.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path

import msgspec

from evoring.client import Client
from evoring.evaluate import updates
from evoring.host.folder import DATABASE
from evoring.launch.folder import RingFolder
from evoring.model.candidate import Candidate
from evoring.model.errors import NotFound
from evoring.model.history import History
from evoring.model.search import Run
from evoring.model.syncing import sync
from evoring.peer.quorum.run_state import Best
from evoring.results import held
from evoring.results.backup.folder import Backup
from evoring.results.backup.mark import RESTORED
from evoring.results.collect import one_of_seal, top_of
from evoring.results.finished import FinishedRing
from evoring.results.history import history_of
from evoring.results.seal.folders import Folders
from evoring.results.seal.seal import Sealed
from evoring.system.bundles.unread import candidate_in

BACKUP, IS_CURRENT = "gathered", "gathered.ok"
PATIENCE_S = 20.0


def outdate(folder: RingFolder) -> None:
    """Marks the gathered result as out of date. Call it before any peer starts."""
    if backup_in(folder):
        (folder.path / IS_CURRENT).unlink()
        sync(folder.path)


def is_needed(folder: RingFolder) -> bool:
    """An earlier backup is added to even if the others have gone, as it may have all that is left of their results."""
    return bool(folder.contacts().peers) or (folder.path / BACKUP).exists()


def gather(client: Client, folder: RingFolder, report: Callable[[str], None]) -> None:
    from evoring.results.backup import taking, writer  # slow to import

    with writer.writing(folder.path / BACKUP, updates.latest(folder.load_run())) as backup:
        seal, lacks = taking.from_ring(client, backup, PATIENCE_S, report)
        backup.commit(seal, lacks := lacks + backup.add_snapshot())
    (folder.path / IS_CURRENT).touch()
    if lacks:
        report(f"the result is incomplete: {'; '.join(lacks)}. Start the other machines, and repeat this")


def backup_in(folder: RingFolder) -> Path | None:
    """None if the ring may have gone on since."""
    return folder.path / BACKUP if (folder.path / IS_CURRENT).exists() else None


def is_whole(folder: RingFolder) -> bool:
    return bool((path := backup_in(folder)) and not Backup.open(path, latest=True).notes)


def backup_to_read(folder: RingFolder) -> Path | None:
    """Instead of the disks: the gathered one, or a restored one that no peer has begun to import."""
    if (folder.path / RESTORED).exists() and not has_disks(folder):
        return folder.path / RESTORED
    return backup_in(folder)


def has_disks(folder: RingFolder) -> bool:
    return any((data / DATABASE).is_file() for data in folder.all_data())


def source_of(run: Run, folder: RingFolder) -> AbstractContextManager[Sealed]:
    path = backup_to_read(folder)
    return nullcontext(Backup.open(path, latest=True)) if path else Folders(run, folder.all_data())


def history_in(run: Run, folder: RingFolder) -> History:
    with source_of(run, folder) as source:
        return history_of(run, source)


def candidates_in(folder: RingFolder, results: Iterable[tuple[str, float]]) -> Iterator[Candidate | None]:
    """Of each id with its fitness. None if the folder lacks it."""
    if not (path := backup_to_read(folder)):
        yield from held.candidates_of(folder.all_data(), results)
        return
    backup = Backup.open(path, latest=True)
    for key, fitness in ((bytes.fromhex(id), fitness) for id, fitness in results):
        records = backup.records([ref for ref in backup.seal.results if ref.startswith(key)])
        yield next((candidate_in(each, backup.folders) for each in records if each.fitness == fitness), None)


class GatheredRing(FinishedRing):
    def __init__(self, run: Run, folder: RingFolder) -> None:
        """For a folder that `is_whole`. Raises NotFound if the ring has no result."""
        self._backup = Backup.open(folder.path / BACKUP, latest=True)
        if not (listed := top_of(self._backup.seal).candidates):
            raise NotFound("no evaluation gave a fitness")
        self._archived = {each.id for each in listed if each.archived}
        best = self.candidate(listed[0].id)
        score, structure = best.fitness * run.problem.sign, msgspec.json.encode(best.structure)
        super().__init__(run, {}, Best(score, bytes.fromhex(best.id), structure))

    def _source(self) -> AbstractContextManager[Sealed]:
        return nullcontext(self._backup)

    def _find(self, id: str) -> tuple[Candidate, bool, list[int]]:
        (found,) = one_of_seal(self._backup, id).candidates
        return found, found.id in self._archived, []
