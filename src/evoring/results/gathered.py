"""The whole result of a ring that other machines have joined, in the folder of `evoring run` or `minimize`.

The disks there hold only their share. So at the finish the launcher takes a backup, whose seal names that finish.
Readers use it in place of the disks for as long as those know of no later `continue` or result, and beside them from
then on.
"""

from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.client import Client
from evoring.evaluate.project import updates
from evoring.host.folder import DATABASE, id_in
from evoring.host.stopped import agreed_on
from evoring.launch import resume
from evoring.launch.folder import RingFolder
from evoring.migrate.backups import is_of_the_last_finish
from evoring.model import limits
from evoring.model.candidate import Candidate
from evoring.model.elites import order_of
from evoring.model.errors import EvoringError, NotFound
from evoring.model.history import History
from evoring.model.search import Run
from evoring.model.syncing import sync
from evoring.peer.archive.keyset import key_of
from evoring.peer.consensus.run_state import Best
from evoring.results import held
from evoring.results.backup.folder import SEALS, Backup
from evoring.results.backup.mark import RESTORED
from evoring.results.collect import one_of_seal, top_of
from evoring.results.finished import FinishedRing
from evoring.results.history import history_of
from evoring.results.seal.folders import Folders
from evoring.results.seal.seal import Seal, Sealed
from evoring.results.seal.together import Together
from evoring.system.bundles.unread import candidate_in

PATIENCE_S = 20.0
ASKED, ANSWER_S = 8, 2.0  # of the members elsewhere, before a command trusts the gathered result


def outdate(folder: RingFolder) -> None:
    """Notes that the ring has gone on elsewhere, which the disks here cannot show."""
    if folder.gathered_mark.exists():
        folder.gathered_mark.unlink()
        sync(folder.path)


def is_needed(folder: RingFolder, client: Client) -> bool:
    """An earlier backup is added to even if the others have gone, as it may have all that is left of their results."""
    if folder.contacts().peers or folder.gathered.exists():
        return True
    return not set(map(id_in, folder.all_data())).issuperset(client.status().members)


def gather(
    client: Client, folder: RingFolder, report: Callable[[str], None], call: Callable[[], dict[str, bytes]] = dict
) -> None:
    """`call` reads the files that `minimize` keeps beside its ring."""
    from evoring.results.backup import taking, writer  # slow to import

    with writer.writing(folder.gathered, resume.with_last_rules(folder, updates.latest(folder.load_run()))) as backup:
        seal, lacks = taking.from_ring(client, backup, PATIENCE_S, report)
        backup.add_call(call())
        if seal.finish is None:  # a client has just continued the run
            outdate(folder)
        backup.commit(seal, lacks := lacks + backup.add_snapshot())
    if seal.finish is not None:
        folder.gathered_mark.write_text(str(seal.finish))
        sync(folder.path)
    if lacks:
        report(f"the result is incomplete: {'; '.join(lacks)}. Start the other machines, and repeat this")


def is_current(folder: RingFolder) -> bool:
    """Whether a result was gathered, and nothing in this folder shows that the ring has gone on since."""
    backup = _gathered(folder)
    return backup is not None and _is_current(folder, backup)


def is_whole(folder: RingFolder) -> bool:
    backup = _gathered(folder)
    return backup is not None and not backup.notes and _is_current(folder, backup)


def stands_for_absent_disks(folder: RingFolder) -> bool:
    """Whether some members' disks are not here, and the gathered result is still all that the ring has."""
    here = {id_in(data) for data in folder.all_data() if (data / DATABASE).is_file()}
    with suppress(EvoringError):  # the members' folders are then owed, as if nothing had been gathered
        if (backup := _gathered(folder)) and not here.issuperset(backup.seal.members):
            return is_whole(folder) and not backup.damaged() and not has_gone_on(folder)
    return False


def lacks_a_leader(folder: RingFolder, client: Client) -> bool:
    """A result that comes after the finish may arrive later than its count."""
    if not (backup := _gathered(folder)):
        return False
    known = {(each.id, each.fitness) for each in top_of(backup.seal).candidates}
    leaders = client.top(min(backup.seal.board.size, limits.TOP_K)).candidates
    return any((each.id, each.fitness) not in known for each in leaders)


def has_gone_on(folder: RingFolder) -> bool:
    """Whether a member elsewhere says that the run was continued after its result was gathered."""
    if not (backup := _gathered(folder)):
        return False
    run, seal = folder.load_run(), backup.seal

    def says_so(address: str) -> bool:
        with suppress(EvoringError), Client(run, address, timeout_s=ANSWER_S, patience_s=0.0) as client:
            status = client.status_at_the_finish(1)  # unlike `status`, this asks nobody else for the best
            is_continued = status.epoch > seal.epoch and status.state != "finished"
            return is_continued or status.evaluations > seal.progress.totals.evaluations
        return False

    with ThreadPoolExecutor(ASKED) as threads:
        if found := any(threads.map(says_so, folder.contacts().http[:ASKED])):
            with suppress(OSError):  # the folder may be read-only, and the next command asks again
                outdate(folder)
    return found


def has_disks(folder: RingFolder) -> bool:
    return any((data / DATABASE).is_file() for data in folder.all_data())


def backup_to_read(folder: RingFolder) -> Path | None:
    """The gathered one, or else the one that the ring was restored from."""
    paths = folder.gathered, folder.path / RESTORED
    return next((path for path in paths if any((path / seal).exists() for seal in SEALS)), None)


@contextmanager
def source_of(run: Run, folder: RingFolder) -> Iterator[Sealed]:
    """All that a ring's folder holds. Every reader of a stopped folder goes through this."""
    path, backup = backup_to_read(folder), _gathered(folder)
    is_latest = backup is not None and _is_current(folder, backup)
    if path and (not has_disks(folder) or (backup and is_latest and not backup.notes)):
        backup = backup or Backup.open(path)
        if not is_latest and (path == folder.gathered or folder.launched.exists() or folder.all_whereabouts()):
            backup.notes.append(f"incomplete: no peer's disk is here, and the ring may have gone on since {path}")
            backup.seal = replace(backup.seal, unread=backup.seal.members, may_lack_leaders=True, may_lack_entries=True)
        yield backup
        return
    with Folders(run, folder.all_data()) as disks:
        if backup:
            yield Together(backup, disks) if is_latest else Together(disks, backup)
        else:
            yield Together(disks, Backup.open(path)) if path and disks.seal.is_half_imported else disks


def _gathered(folder: RingFolder) -> Backup | None:
    return Backup.open(path, latest=True) if (path := folder.gathered) == backup_to_read(folder) else None


def _is_current(folder: RingFolder, backup: Backup) -> bool:
    if not folder.gathered_mark.exists():
        return False
    run, seal = folder.load_run(), backup.seal
    if not has_disks(folder):
        return True
    if seal.finish is None:
        with Folders(run, folder.all_data()) as disks:
            made = disks.seal.progress.totals.evaluations - seal.progress.totals.evaluations
            return is_of_the_last_finish(made, disks.seal.epoch - seal.epoch, disks.seal.finish is not None)
    configs = {data: config for data in folder.all_data() if (config := agreed_on(run, data / DATABASE)[1])}
    if not configs or any(each.continuation > seal.finish for each in configs.values()):
        return False
    # What only a disk from before the finish has never reached the ring, so no gathering would bring it.
    if not (since := [data for data, each in configs.items() if each.epoch >= seal.epoch]):
        return True
    with Folders(run, since) as disks:
        return not (disks.errors or _knows_more(disks.seal, seal))


def _knows_more(disks: Seal, seal: Seal) -> bool:
    """A machine that returns after the finish brings results, and they may come before or after their count."""
    scores, least = {each.id: each.score for each in seal.ranking()}, max(seal.board.floor, seal.board.gap)
    due = (each for each in disks.ranking() if each.is_archived or each[:2] > least)
    kept, keys = seal.elites()[0], {*seal.lost, *map(key_of, scores)}
    return (
        disks.progress.totals.evaluations > seal.progress.totals.evaluations
        or any(each.id not in scores or each.score > scores[each.id] for each in due)
        or any(each.is_lacked_by(kept) for each in disks.elites()[1])
        or not keys.issuperset(disks.lost)
    )


def history_in(run: Run, folder: RingFolder) -> History:
    with source_of(run, folder) as source:
        return history_of(run, source)


def candidates_in(folder: RingFolder, results: Iterable[tuple[str, float]]) -> Iterator[Candidate | None]:
    """Of each id with its fitness. None if the folder lacks it."""
    backup, results = Backup.open(path, latest=True) if (path := backup_to_read(folder)) else None, list(results)
    for (id, fitness), found in zip(results, held.candidates_of(folder.all_data(), results), strict=True):
        if backup and not found:
            records = backup.records([ref for ref in backup.seal.results if ref.startswith(bytes.fromhex(id))])
            if tied := [each for each in records if each.fitness == fitness]:
                found = candidate_in(max(tied, key=lambda each: order_of(each, 1.0)), backup.folders)
        yield found


class GatheredRing(FinishedRing):
    def __init__(self, run: Run, folder: RingFolder) -> None:
        """For a folder that `is_whole`. Raises NotFound if the ring has no result."""
        self._backup = Backup.open(folder.gathered, latest=True)
        if not (listed := top_of(self._backup.seal).candidates):
            raise NotFound("no evaluation gave a fitness")
        self._archived = {each.id for each in listed if each.archived}
        best = self.candidate(listed[0].id)
        score, structure = best.fitness * run.problem.sign, msgspec.json.encode(best.structure)
        super().__init__(run, {}, Best(score, bytes.fromhex(best.id), structure), self._backup.seal.winner)

    def _source(self) -> AbstractContextManager[Sealed]:
        return nullcontext(self._backup)

    def _find(self, id: str) -> tuple[Candidate, bool, list[int]]:
        (found,) = one_of_seal(self._backup, id).candidates
        return found, found.id in self._archived, []
