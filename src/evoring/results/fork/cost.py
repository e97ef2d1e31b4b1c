"""What a fork's import will cost, from the seals of the old run."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from evoring.model.candidate import ID_BYTES
from evoring.model.search import Run
from evoring.results.backup.folder import Backup
from evoring.results.backup.restoring import require_whole
from evoring.results.fork import folders
from evoring.results.fork.part import MAY_PASS
from evoring.results.fork.source import opened
from evoring.results.seal.seal import Sealed


def cost_of(run: Run, old: Path) -> tuple[int, int]:
    """How many results there are, and how many of them must be scored again whatever the samples show."""
    again: dict[bytes, bool] = {}

    def count(source: Sealed) -> None:
        again.update(_verdicts(run, source, [ref for ref in source.seal.results if ref[:ID_BYTES] not in again]))

    if path := folders.backup_in(run, old):
        require_whole(backup := Backup.to_import(path, run.fork))
        count(backup)
    for id, paths in folders.of_the_old_run(run, old).items() if not path and folders.data_folders(old) else ():
        with suppress(*MAY_PASS), opened(run, id, paths) as part:  # the import waits for one that cannot be read
            count(part.source)
    return len(again), sum(again.values())


def _verdicts(run: Run, source: Sealed, refs: list[bytes]) -> Iterator[tuple[bytes, bool]]:
    results, is_due = source.seal.results, run.fork.rescore or source.seal.has_read_undeclared is not False
    unread = [ref for ref in refs if results[ref].snapshot is None and not is_due]
    snapshots = {record.ref: record.snapshot for record in source.records(unread)}
    for ref in refs:
        differs = snapshots.get(ref, results[ref].snapshot) != run.snapshot
        yield ref[:ID_BYTES], is_due or differs or results[ref].is_doubted
