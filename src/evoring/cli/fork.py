"""`evoring fork`, which makes a new run that begins with an old one's results."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter
from msgspec.structs import replace

from evoring.cli.init import new_run, write_new_run
from evoring.evaluate.checks.memory import baseline_of
from evoring.evaluate.seeding import without_seeds
from evoring.host.beside import has_read_undeclared
from evoring.launch.folder import RingFolder
from evoring.launch.resume import as_written
from evoring.launch.share import local_peers
from evoring.model.errors import InvalidInput
from evoring.model.files import is_run_file, load_run, load_search, refuse_existing
from evoring.model.search import SLOW_REFERENCE_S, Fork, Run, Search
from evoring.results import gathered
from evoring.results.backup.folder import Backup
from evoring.results.backup.mark import is_backup
from evoring.results.fork import folders
from evoring.results.fork.cost import cost_of
from evoring.results.fork.part import PROBES
from evoring.system.terminal import say

CODE_DIGITS = 12

Old = Annotated[Path | None, Parameter(name="--from")]


def fork(
    run_file: Path,
    /,
    *,
    out: Path,
    search: Path | None = None,
    peers: int | None = None,
    rescore: bool = False,  # see `Fork.rescore`
    drop_peer: tuple[int, ...] = (),
    drop_code: tuple[str, ...] = (),
    folders_in: Old = None,
) -> None:
    """
    Parameters
    ----------
    run_file
        The old run's file, or its backup.
    out
        Where to write the new run file, which has new keys. An existing file is never replaced.
    search
        The new run's search. Default: the old run file's.
    peers
        How many ids to set aside. Default: as in the old run file.
    rescore
        Score every result again, even if no change of the problem can be seen.
    drop_peer
        Leave out the results that this peer evaluated. Repeat it for more.
    drop_code
        Leave out the results of this version of the problem's code, the `code` of their origin. Repeat it for more.
    folders_in
        The backup to import, or the old run's folder, to count the evaluations that the fork will spend.
    """
    old = Backup.open(run_file).load_run() if is_backup(run_file) else load_run(run_file)
    settings = load_search(search) if search else old
    if wrong := [code for code in drop_code if len(code) != CODE_DIGITS or code.strip("0123456789abcdef")]:
        raise InvalidInput(f"--drop-code takes a hash of {CODE_DIGITS} hex digits, not {wrong[0]!r}")
    if min(drop_peer, default=0) < 0:
        raise InvalidInput(f"--drop-peer takes a peer's id, not {min(drop_peer)}")
    refuse_existing(out)
    folders.refuse_half_an_import(old, folders_in)
    folders_in = folders_in or (run_file if is_backup(run_file) else None)
    run = forked(old, settings, (old.peers or None) if peers is None else peers, folders_in, search, rescore)
    run = replace(run, fork=replace(run.fork, drop_peers=drop_peer, drop_code=drop_code))
    cost = describe(run, folders_in)
    write_new_run(_bound_to_its_backup(run, folders_in), out)
    say(f"Wrote {out}: run {run.run_id}, a fork of {old.run_id}. Keep it private. {cost}")
    if drop_peer and old.fork.run_id and not old.fork.rescore:
        say(
            "An origin names no run, so --drop-peer also leaves out what was inherited from an earlier peer of that id."
        )
        say("To keep those, give --rescore instead.")
    if not search:
        say("Its search is the old run file's. To keep what `configure` or `stop-rules` changed, give a --search.")
    say("End the old run's peers, and start the new ones in new folders, with `--from` naming the old ones.")


def search_in(file: Path | None, old: Path | None, new: RingFolder) -> Search | None:
    """What `evoring run` was given, unless that is a fork's run file."""
    if not (file and old and is_run_file(file)):
        return load_search(file) if file else None
    if new.run_file.exists() and new.load_run().run_id != load_run(file).run_id:
        raise InvalidInput(f"{new.path} holds another run than that of {file}; give a new --dir")
    return None


def for_local_ring(file: Path | None, old: Path, new: RingFolder, peers: int | None, listens: bool = False) -> Run:
    """From a search file, a fork's run file, or neither."""
    is_shared = False  # other machines may be launched with the same run file, and import their own folders
    if file and is_run_file(file):
        run, is_shared = load_run(file), listens
        run = replace(run, peers=peers or run.peers or len(folders.data_folders(old)) or local_peers(run))
    else:
        before = Backup.open(old).load_run() if is_backup(old) else RingFolder(old).load_run()
        count = len(folders.data_folders(old)) or local_peers(before) if peers is None else peers
        run = forked(before, load_search(file) if file else before, count, old, file)
    is_of_gathered = not is_shared and gathered.stands_for_absent_disks(RingFolder(old))
    if is_of_gathered:
        folders.require_rest(old)
        folders.refuse_half_an_import(folders.run_before(run), old)
    run = replace(run, fork=replace(run.fork, is_of_gathered=is_of_gathered or run.fork.is_of_gathered))
    if is_backup(old) and not is_shared:
        run = replace(run, fork=replace(run.fork, is_of_backup=True))
    folders.check(run, old, new.path)
    say(describe(run, old))
    return _bound_to_its_backup(run, old)


def describe(run: Run, old: Path | None) -> str:
    """What the import will cost."""
    results, again = cost_of(run, old) if old else (0, 0)
    cost = f"{results:,} evaluations" if old else "one evaluation each; --from OLD_DIR counts them"
    over = " That is more than `stop.evaluations`, and the import is never cut short for it." * (
        again > (run.stop.evaluations or again)
    )
    if run.fork.rescore or 0 < results == again:
        return f"Every old result will be scored again: {cost}.{over}"
    others = f" {again:,} results of other snapshots, or in doubt, will be scored again.{over}" * bool(again)
    return (
        f"Old scores will be kept, after up to {PROBES} evaluations for each old peer. If any of those "
        f"comes out differently, all are scored again: {cost}.{others}"
    )


def forked(
    old: Run, search: Search, peers: int | None, folders_in: Path | None, file: Path | None, rescore: bool = False
) -> Run:
    """Old scores that are kept bring their baseline, so that the new peers are tested against them."""
    run = new_run(search, peers, old, file)
    rescore = rescore or not _is_known_to_score_alike(run, old) or _has_read_undeclared(old, folders_in)
    baseline = baseline_of(old, () if is_backup(folders_in) else folders.data_folders(folders_in))
    if not (rescore := rescore or bool(run.problem.still_flagged(baseline))) and baseline.structure:
        run = run.with_baseline(baseline)
    fork = Fork(
        old.run_id, old.peers, old.islands.population, old.problem.sign, rescore, format_at_init=old.format_at_init
    )
    fork = replace(fork, objectives=old.problem.objectives, niches=old.problem.niches, steps=old.problem.steps)
    fork = replace(fork, is_of_backup=is_backup(folders_in))
    return replace(run, fork=replace(fork, earlier_run_id=old.fork.run_id, earlier_without=old.fork.without))


def _bound_to_its_backup(run: Run, old: Path | None) -> Run:
    backup = folders.backup_in(run, old) if old else None
    evaluations = Backup.open(backup).seal.progress.totals.evaluations if backup else 0
    return replace(run, fork=replace(run.fork, backup_evaluations=evaluations))


def _is_known_to_score_alike(run: Run, old: Run) -> bool:
    """A problem that is seen to read undeclared data may read more of it unseen. `init` sees only what an evaluation
    reads if that ends in time, and with a noisy fitness no sample can make up for that."""
    from evoring.results.trial import undeclared_files

    is_unseen = run.problem.noisy and max(run.reference.seconds, old.reference.seconds) >= SLOW_REFERENCE_S
    if is_unseen or not old.reference.hashes or undeclared_files(run) or undeclared_files(old):
        return False
    return _fitness_of(run) == _fitness_of(old) and _has_same_packages(run, old)


def _has_same_packages(run: Run, old: Run) -> bool:
    """One that the code imports, and that the old run did not note, may have had any version."""
    from evoring.evaluate.project.packages import imports_of, may_import_others, requirements_of

    if not old.reference.installed.items() <= run.reference.installed.items():
        return False
    if not old.reference.installed and run.problem.has_project and may_import_others(run):
        return False
    versions, pins = old.reference.packages, old.reference.requirements
    imported = imports_of(run) & run.reference.requirements.keys() if run.problem.has_project else set()
    are_same = all(versions.get(name, each) == each for name, each in run.reference.packages.items())
    return are_same and imported <= {*versions, *pins} and requirements_of(pins).items() <= pins.items()


def _has_read_undeclared(old: Run, folders_in: Path | None) -> bool:
    """As far as can be told here. The new peers ask each part that they import, too."""
    if folders_in and is_backup(folders_in):
        return Backup.open(folders_in).seal.has_read_undeclared is not False
    seen = (has_read_undeclared(old, data) for data in folders.data_folders(folders_in))
    return old.fork.has_read_undeclared or any(seen)


def _fitness_of(run: Run) -> Sequence[object]:
    variables = {name: each for name, each in run.reference.files.items() if name.startswith("$")}
    problem = run.problem.factory, as_written(run.problem).options, without_seeds(run.identity)
    aims = run.problem.direction, list(run.problem.objectives.items()), run.problem.niches
    return run.snapshot, problem, run.reference.sources, variables, aims
