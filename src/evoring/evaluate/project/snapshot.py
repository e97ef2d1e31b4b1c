"""Takes and stores the snapshot of a project, so that no later edit can reach the run.

The run file lists the snapshot's files by SHA-256. Their copies lie beside it, in `evoring-snapshots/NAME/files`. A
machine that lacks a copy takes the file from wherever it has that digest, so no source needs to be trusted.
"""

import atexit
import fcntl
import hashlib
import itertools
import os
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.evaluate.project.contents import (
    Digests,
    digest,
    file_digest,
    is_an_idle_journal,
    private_digest,
    some_of,
    variable_digest,
    walk,
)
from evoring.evaluate.project.credentials import Credentials
from evoring.evaluate.project.outgoing import Why, staying
from evoring.evaluate.project.privacy import left_out_in_words, may_be_data
from evoring.evaluate.project.selection import ABSENT, Selection
from evoring.evaluate.project.selection import MOST_BYTES as MOST_BYTES
from evoring.model.errors import InvalidInput
from evoring.model.files import COMMAND_FACTORY
from evoring.model.files import STORE as STORE
from evoring.model.search import ProblemSettings, Run, Snapshot
from evoring.model.syncing import sync_written
from evoring.system.terminal import warn

NAMED_INPUTS = 1000  # a declared folder of more files has one digest for them all
EXECUTABLE = "+x"  # follows the digest of a program
_DRAFT = ".evoring-snapshot-"

Downloads = Callable[[str], Iterable[Path]]  # gives one untrusted copy after another of the file with that name


def with_snapshot(run: Run, added: Mapping[str, Path] | None = None, old: Run | None = None) -> Run:
    """Raises InvalidInput if the project is too large or holds a key, or if a declared input is missing.

    It hashes copies, which last as long as this process, since a log in the project may grow before `store` is called.
    The `added` files join the project's under those names. `old` is the run that this one is a fork of.
    """
    settings, copied = run.problem, Snapshot()
    if not (settings.has_project or settings.inputs or settings.environment):
        return replace(run, snapshot="", project=Snapshot())
    try:
        variables = {name: variable_digest(name, os.environ.get(name)) for name in settings.environment}
        atexit.register(shutil.rmtree, folder := tempfile.mkdtemp(prefix=_DRAFT), ignore_errors=True)
        (draft := Path(folder, STORE, "draft")).mkdir(parents=True)
        if settings.has_project:
            copied = _copy_project(Selection(settings, added or {}), draft / "files", (run, old or run))
        snapshot = replace(copied, inputs=input_digests(settings), environment=variables)
        draft.rename(draft.with_name(name_of(snapshot)))
    except OSError as error:
        raise InvalidInput(f"cannot take the run's snapshot: {error.strerror}: {error.filename}") from None
    taken = replace(run, snapshot=name_of(snapshot), project=snapshot, folder=folder)
    return with_links(taken) if settings.isolated is True else taken


def links_in(run: Run) -> dict[str, str]:
    """The project's symbolic links from one file or folder of the snapshot to another."""
    home, files = os.path.realpath(run.problem.path_of(".")), run.project.files
    paths = {name: os.path.realpath(path) for name in files if os.path.islink(path := f"{home}/{name}")}
    return {name: target for name, path in paths.items() if (target := path.removeprefix(f"{home}/")) in files}


def with_links(run: Run) -> Run:
    """For a snapshot that has just been taken. It follows links, but in a copy a write must reach both names."""
    if not (links := links_in(run)):
        return run
    snapshot = replace(run.project, links=links)
    with suppress(FileExistsError):
        Path(run.folder, STORE, name_of(snapshot)).symlink_to(run.snapshot)
    return replace(run, snapshot=name_of(snapshot), project=snapshot)


def edited_files(run: Run) -> list[str]:
    home, files = Path(run.problem.directory), run.project.files
    return [name for name in files if files[name] and (home / name).exists() and not holds(home / name, files[name])]


def edits_in_words(run: Run) -> str:
    """Tells a user who resumes a run after an edit that the edit has no effect. Empty if there is none."""
    edited = edited_files(run)
    waiting = "" if run.problem.isolated else "Evaluations wait if they read such a file other than by an import. "
    return bool(edited) * (
        f"the run keeps its snapshot of {some_of(edited)}, which you have changed since. {waiting}"
        "`evoring update` takes up an edit that changes no score; for any other, fork the run"
    )


def name_of(snapshot: Snapshot) -> str:
    """Folders count only by their files, since a run adds one such as `runs` to its own project."""
    parts = {name: each for name, each in snapshot.files.items() if each}, snapshot.inputs, snapshot.environment
    named = (*parts, *filter(None, (snapshot.links, snapshot.private)))
    return hashlib.sha256(msgspec.json.encode(named, order="sorted")).hexdigest()[:16]


def input_paths(settings: ProblemSettings, name: str) -> Iterator[str]:
    """Of files and folders."""
    outputs = set(map(settings.path_of, settings.outputs))
    return walk(
        settings.path_of(name),
        lambda path: path in outputs or path.endswith("/__pycache__") or is_an_idle_journal(path),
    )


def input_files(settings: ProblemSettings, name: str) -> list[str]:
    return list(filter(os.path.isfile, input_paths(settings, name)))


def input_digests(settings: ProblemSettings) -> Digests:
    found: Digests = {}
    for name in settings.inputs:
        os.stat(root := settings.path_of(name))
        spelt = {os.path.normpath(name) + path.removeprefix(root): path for path in input_files(settings, name)}
        files = {each if each.isprintable() else ascii(each): file_digest(path) for each, path in spelt.items()}
        found |= files if len(files) <= NAMED_INPUTS else {name: digest(files, 32).hex()}
    return found


def _copy_project(chosen: Selection, target: Path, runs: Iterable[Run]) -> Snapshot:
    """Keys are looked for in the copies, which cannot change any more."""
    files = {name: "" if path.is_dir() else _copy(path, target / name) for name, path in chosen.files.items()}
    copies = {name: target / name for name in files if files[name]}
    credentials = Credentials(runs, (*copies.values(), *chosen.run_files_left_out()))
    reasons = staying(chosen.settings, chosen.files, copies, credentials, copies)
    keys = {name for name, each in reasons.items() if each.why is not Why.PRIVATE}
    notable = {each.name for name, each in reasons.items() if name in copies and name not in keys}
    private = {name for name, each in reasons.items() if each.name in notable}
    pinned = {name: private_digest(str(copies[name])) for name in copies if name in private and may_be_data(name)}
    for name in keys | private:
        if files.pop(name):
            copies[name].unlink()
    if notable:
        warn(left_out_in_words(chosen.settings, sorted(notable)))
    inside = tuple(f"{each}/" for each in notable)
    keys = {name for name in keys if not name.startswith(inside)}
    left_out = sorted({*chosen.left_out(), *keys, *notable})
    withheld = sorted({*chosen.unasked, *notable, *(name for name in keys if reasons[name].why is Why.KEY)})
    timed = (name for name in files if files[name] and chosen.settings.factory == COMMAND_FACTORY)
    times = {name: copies[name].stat().st_mtime_ns for name in timed}
    return Snapshot(files, left_out=tuple(left_out), private=pinned, withheld=tuple(withheld), times=times)


def _copy(source: Path, target: Path) -> str:
    """Gives the copy's entry."""
    target.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy2(source, target)
    target.chmod(0o555 if (is_program := bool(target.stat().st_mode & 0o100)) else 0o444)
    return file_digest(str(target)) + EXECUTABLE * is_program


def store(run: Run, folder: Path, downloads: Downloads = lambda name: ()) -> Path:
    """Completes the snapshot's copy in this folder, and gives the folder of its files.

    What it writes is synced, since after an edit of the project it is the only copy. Raises OSError if the disk fails.
    """
    target = folder.absolute() / STORE / run.snapshot / "files"
    if not all(holds(target / name, entry) for name, entry in run.project.files.items() if entry):
        target.parent.mkdir(0o700, parents=True, exist_ok=True)
        with (target.parent / "manifest.json").open("wb") as manifest:
            fcntl.flock(manifest, fcntl.LOCK_EX)  # the peers of one launcher start together
            manifest.write(msgspec.json.encode(run.project))
            if wrong := list(_fill(run, target, downloads)):
                raise InvalidInput(
                    f"the project in {run.problem.directory} is not the run's: it lacks or differs in "
                    f"{some_of(wrong)}. Copy the folder {STORE} from beside the original run file to this machine's"
                )
            manifest.flush()
            sync_written(target.parent)
    return target


def is_a_draft(run: Run) -> bool:
    """Whether this process has just taken the snapshot."""
    return os.path.basename(run.folder).startswith(_DRAFT)


def remove_draft(run: Run) -> None:
    """The copies that `with_snapshot` has made. A launcher lives for weeks, and may be killed in the end."""
    if is_a_draft(run):
        shutil.rmtree(run.folder, ignore_errors=True)


def _fill(run: Run, target: Path, downloads: Downloads) -> Iterator[str]:
    """Gives the names of the files for which it finds no source."""
    stores = (Path(each, STORE, run.snapshot, "files") for each in (run.folder, *run.copied_from) if each)
    sources, draft = (*stores, Path(run.problem.directory)), target.with_name("draft")
    for name, entry in run.project.files.items():
        if entry and not holds(path := target / name, entry):
            copies = itertools.chain((each / name for each in sources), downloads(name))
            errors: list[OSError] = []
            if source := next((each for each in copies if holds(each, entry, errors.append)), None):
                path.parent.mkdir(parents=True, exist_ok=True)
                draft.unlink(missing_ok=True)
                shutil.copy2(source, draft)
                draft.chmod(0o555 if entry.endswith(EXECUTABLE) else 0o444)
                draft.replace(path)
            if not holds(path, entry, errors.append):
                if errors:  # a copy that cannot be read just now may well be the run's
                    raise errors[0]
                yield name


def holds(path: Path, entry: str, on_error: Callable[[OSError], None] = lambda error: None) -> bool:
    try:
        return file_digest(str(path)) == entry.removesuffix(EXECUTABLE)
    except OSError as error:
        if error.errno not in ABSENT:
            on_error(error)
        return False
