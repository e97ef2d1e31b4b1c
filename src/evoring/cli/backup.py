"""`evoring backup` and `evoring restore`, which save a whole run to a folder and make a new ring from it."""

import gc
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from evoring.cli import words
from evoring.cli.export import Disks, stopped_source
from evoring.cli.present_code import OLD_CODE, beside_disks, is_behind_its_disks, is_behind_the_ring
from evoring.cli.target import ANY, Json, RunFile, Target
from evoring.evaluate.checks.memory import SHIFTS, baseline_of, decoded
from evoring.evaluate.checks.state import Tested
from evoring.evaluate.project import bans, updates, withholding
from evoring.evaluate.project.contents import some_of
from evoring.evaluate.project.credentials import stored_with_keys
from evoring.launch import resume
from evoring.launch.folder import RingFolder
from evoring.model.baseline import Baseline
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.search import Run
from evoring.results.backup import restoring, taking
from evoring.results.backup.folder import Backup, warn_of_a_later_one
from evoring.results.backup.mark import WHOLE
from evoring.results.backup.writer import writing
from evoring.results.seal.seal import Sealed
from evoring.system.terminal import print_json, say, warn

PATIENCE_S = 60.0
NO_RECORD = (
    "it lacks the record of which files the function reads. Take it with the --dir of the call of `minimize`, or "
    "while that machine's peers are up"
)
YOUNG_OBJECTS = 1_000_000  # a seal of 100,000 leaders is millions of tuples, and has no cycles


def backup(
    run_file: RunFile = None, /, *, out: Path, data: Disks = (), target: Target = ANY, json: Json = False
) -> None:
    """
    Parameters
    ----------
    out
        A new folder, or that of an earlier backup of this run, to which only what is new is added.
    """
    gc.set_threshold(YOUNG_OBJECTS)
    run = updates.latest(as_written := beside_disks(target.load_run(run_file), data))
    target = target.bound_to(run)
    home = RingFolder(Path(path)) if (path := target.dir or run.folder or (data and data[0].parent)) else None
    with stopped_source(run, target, data) as source, writing(out, resume.with_last_rules(home, run)) as writer:
        for damage in writer.damaged.values():
            warn(f"{damage}, so what it held is copied again, as far as the run still has that")
        if source:
            seal, lacks = taking.from_stopped(source, writer)
            if isinstance(source, Backup) and target.backup:
                is_behind = OLD_CODE in source.contents.lacks
            else:
                is_behind = is_behind_its_disks(as_written, data, writer.snapshots)
        else:
            with target.connect(run_file, usual_wait_s=10.0) as client:
                is_behind = is_behind_the_ring(run, client)
                seal, lacks = taking.from_ring(client, writer, PATIENCE_S if target.wait is None else target.wait, warn)
                if not is_behind and writer.snapshots - {run.snapshot}:  # an update may have come meanwhile
                    with suppress(Unsure):  # a backup outlasts the peer that it was pointed at
                        is_behind = is_behind_the_ring(run, client)
                has_news = withholding.look(withholding.at_home(as_written))
                (bans.tell_the_ring if has_news else bans.exchange)(run, [client.address])
        lacks += [OLD_CODE] * is_behind
        lacks += _why_it_gets_no_snapshot(run) or writer.add_snapshot()
        if run.problem.noisy or run.problem.objectives:
            for baseline in _baselines(run, run_file, target, data, source):
                writer.add_baseline(baseline)
        if run.problem.is_a_call:
            writer.add_call(files := _files_of_the_call(run_file, target, data, source))
            is_the_calls_own = target.dir and not (target.at or RingFolder(target.dir).launched.exists())
            lacks += [NO_RECORD] * (not (files or is_the_calls_own))
        seal = writer.commit(seal, lacks).seal
    entries, evaluations = len(seal.scores(seal.entries())), seal.progress.totals.evaluations
    if json:
        counts = {"results": len(seal.results), "entries": entries, "evaluations": evaluations}
        print_json(
            {"path": str(out), **counts, "added_bytes": writer.added_bytes, "unread": seal.unread, "lacks": lacks}
        )
    else:
        say(
            f"Wrote {out}: {len(seal.results):,} results, of which {entries:,} are entries, and the history of "
            f"{evaluations:,} evaluations. It added {writer.added_bytes / 1e6:,.1f} MB."
        )
    if lacks:
        kept = ". The last whole backup is kept beside it" * (out / WHOLE).exists()
        raise Unsure(f"the backup is incomplete: {'; '.join(lacks)}{kept}")
    if seal.unread:
        warn(
            f"{words.named(seal.unread)} could not be read. Every acknowledged entry is in the backup, but their "
            "islands and history come from copies, which may lack some"
        )


def _why_it_gets_no_snapshot(run: Run) -> list[str]:
    if run.operator and (exposed := stored_with_keys(run)):
        return [
            f"it has no snapshot, since the run's holds a key in {some_of(exposed)}. Move that out of the project, "
            "and take a new snapshot with `evoring update --same-fitness`"
        ]
    try:
        withholding.require_sendable(withholding.at_home(run))
    except InvalidInput as error:
        return [f"it has no snapshot, since it would be sent {error}"]
    return []


def _baselines(run: Run, run_file: RunFile, target: Target, data: Disks, source: Sealed | None) -> Iterator[Baseline]:
    yield baseline_of(run, [*data, *(RingFolder(target.dir).all_data() if target.dir else ())])
    if not source:
        with suppress(Unsure), target.connect(run_file, usual_wait_s=10.0) as client:
            yield from (decoded(each.get(SHIFTS, b""), Tested).baseline for each in taking.files_of_the_call(client))


def _files_of_the_call(run_file: RunFile, target: Target, data: Disks, source: Sealed | None) -> dict[str, bytes]:
    from evoring.optimize.resuming import keeping  # slow to import

    if isinstance(source, Backup) and target.backup:
        return source.files_of_the_call()
    for path in filter(None, [target.dir, *(each.parent for each in data)]):
        if files := keeping.of_folder(RingFolder(path)):
            return files
    if source:
        return {}
    with target.connect(run_file, usual_wait_s=10.0) as client:
        return keeping.of_peers(taking.files_of_the_call(client))


def restore(backup: Path, /, *, dir: Path, peers: int | None = None, partial: bool = False) -> None:
    """
    Parameters
    ----------
    backup
        The folder that `evoring backup` wrote. It is only read.
    dir
        A new folder for the ring. It gets a run file with new keys, and its own copy of the backup.
    peers
        How many ids to set aside. Without it, peers get their ids when they join, or from `evoring run`.
    partial
        Take what is left of a damaged backup, and the latest backup even if it is incomplete.
    """
    restored, faults = restoring.restore(backup, folder := RingFolder(dir), peers, partial)
    seal, taken = restored.seal, time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(restored.contents.began))
    problem = folder.load_run().problem
    how = (
        f"Your call of minimize or maximize goes on with it, given dir={str(dir)!r}."
        if problem.is_a_call and not problem.has_project
        else f"`evoring run --dir {dir}` goes on with it here. On a cluster, launch {folder.run_file} on every "
        f"machine, with `--dir {dir}` on this one, and start it."
    )
    say(
        f"Wrote {dir} from the backup of {taken}: {len(seal.results):,} results, after "
        f"{seal.progress.totals.evaluations:,} evaluations. The run has a new id and new keys.\n{how}"
    )
    for fault in faults:
        warn(f"the restored run lacks some of the old one: {fault}")
    if not partial:
        warn_of_a_later_one(backup)
