"""Takes and stores the snapshot of a project, so that no later edit can reach the run.

The run file lists the snapshot's files by SHA-256. Their copies lie beside it, in `evoring-snapshots/NAME/files`. A
machine that lacks a copy takes the file from wherever it has that digest, so no source needs to be trusted.
"""

import atexit
import fcntl
import hashlib
import itertools
import os
import re
import shutil
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.evaluate.contents import Digests, digest, file_digest, is_an_idle_journal, some_of, variable_digest, walk
from evoring.model.errors import InvalidInput
from evoring.model.files import STORE as STORE
from evoring.model.search import ProblemSettings, Run, Snapshot

MOST_FILES, MOST_BYTES = 5000, 256_000_000
NAMED_INPUTS = 1000  # a declared folder of more files has one digest for them all
EXECUTABLE = "+x"  # follows the digest of a program
_DRAFT = ".evoring-snapshot-"
_IGNORED = (
    ".git", ".hg", ".svn", ".idea", ".vscode", ".ipynb_checkpoints", ".*cache", ".DS_Store", ".*.sw?", "*~", ".nfs*",
    ".env", ".env.*", "*.env", ".envrc", ".netrc", ".ssh", ".aws", ".config", "nohup.out", "slurm-*.out",
    ".*_history", ".ipython", ".jupyter", ".local", ".gnupg", ".kube", ".docker", ".azure", ".git-credentials",
    ".pypirc", ".pgpass", STORE, ".evoring-*", "evoring-work-*", "*.ticket", "peer-[0-9m]*",
)  # fmt: skip
# Files that mark a virtual environment, or the folder of a ring, a peer, an export or a backup.
_MARKS = "pyvenv.cfg", "conda-meta", "launcher.lock", "peer.db", "check.passes", "export.json", "backup.json"
_SECRET = re.compile(rb"(?m)^api_token *=|^\W*(private_key\W+)?-----BEGIN [A-Z ]*PRIVATE KEY")
_SEARCH_FILE = re.compile(rb"(?ms)^\W*\[problem\].*^factory *=")

Downloads = Callable[[str], Iterable[Path]]  # gives one untrusted copy after another of the file with that name


def with_snapshot(run: Run, added: Mapping[str, Path] | None = None) -> Run:
    """Raises InvalidInput if the project is too large, or a declared input is missing.

    It hashes copies, which last as long as this process, since a log in the project may grow before `store` is called.
    The `added` files join the project's under those names.
    """
    settings, left_out = run.problem, list[str]()
    if not (settings.has_project or settings.inputs or settings.environment):
        return replace(run, snapshot="", project=Snapshot())
    try:
        paths = _project_files(settings, left_out, added or {}) if settings.has_project else {}
        variables = {name: variable_digest(name, os.environ.get(name)) for name in settings.environment}
        atexit.register(shutil.rmtree, folder := tempfile.mkdtemp(prefix=_DRAFT), ignore_errors=True)
        (draft := Path(folder, STORE, "draft")).mkdir(parents=True)
        files = {name: _copy(path, draft / "files" / name) if path.is_file() else "" for name, path in paths.items()}
        snapshot = Snapshot(files, input_digests(settings), variables, tuple(left_out))
        draft.rename(draft.with_name(name_of(snapshot)))
    except OSError as error:
        raise InvalidInput(f"cannot take the run's snapshot: {error.strerror}: {error.filename}") from None
    return replace(run, snapshot=name_of(snapshot), project=snapshot, folder=folder)


def edited_files(run: Run) -> list[str]:
    home, files = Path(run.problem.directory), run.project.files
    return [name for name in files if files[name] and (home / name).exists() and not holds(home / name, files[name])]


def edits_in_words(run: Run) -> str:
    """Tells a user who resumes a run after an edit that the edit has no effect. Empty if there is none."""
    edited = edited_files(run)
    return bool(edited) * (
        f"the run keeps its snapshot of {some_of(edited)}, which you have changed since. Evaluations wait if they read "
        "such a file other than by an import. `evoring update` takes up an edit that changes no score; for any other, "
        "fork the run"
    )


def name_of(snapshot: Snapshot) -> str:
    """Folders count only by their files, since a run adds one such as `runs` to its own project."""
    parts = {name: each for name, each in snapshot.files.items() if each}, snapshot.inputs, snapshot.environment
    return hashlib.sha256(msgspec.json.encode(parts, order="sorted")).hexdigest()[:16]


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


def _project_files(settings: ProblemSettings, left_out: list[str], added: Mapping[str, Path]) -> dict[str, Path]:
    home, patterns = settings.path_of("."), (*_IGNORED, *map(os.path.normpath, settings.ignore))
    declared = set(map(settings.path_of, (*settings.inputs, *settings.outputs, settings.trials_dir)))

    walked = Counter[str]()  # a part that is too large by itself is refused, so it need not be walked to its end

    def skips(path: str) -> bool:
        name = os.path.relpath(path, home)
        if path in declared or path.endswith("/__pycache__") or walked[top := name.partition("/")[0]] > MOST_FILES:
            return True
        is_ignored = any(fnmatchcase(each, pattern) for each in (name, os.path.basename(name)) for pattern in patterns)
        if is_left_out := is_ignored or not _belongs(path):
            left_out.append(name.encode(errors="replace").decode())
        elif name != name.encode(errors="replace").decode():
            raise InvalidInput(f"the name {name!a} is not UTF-8 here. Rename the file, or list it in `problem.ignore`")
        walked[top] += not is_left_out
        return is_left_out

    paths = {os.path.relpath(path, home): Path(path) for path in walk(home, skips) if path != home} | dict(added)
    _refuse_if_too_large({name: path.stat().st_size for name, path in paths.items()}, home)
    return paths


def _copy(source: Path, target: Path) -> str:
    """Gives the copy's entry."""
    target.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy2(source, target)
    target.chmod(0o555 if (is_program := bool(target.stat().st_mode & 0o100)) else 0o444)
    return file_digest(str(target)) + EXECUTABLE * is_program


def _belongs(path: str) -> bool:
    """Run files, client files and keys are known by their contents, because they can have any name."""
    if os.path.isdir(path):
        return os.access(path, os.R_OK) and not any(os.path.exists(os.path.join(path, each)) for each in _MARKS)
    is_our_log = os.path.realpath(path) in map(os.path.realpath, ("/dev/stdout", "/dev/stderr"))
    if is_our_log or not (os.path.isfile(path) and os.access(path, os.R_OK)):
        return False
    with open(path, "rb") as file:
        head = file.read(16384).replace(b"\0", b"")  # an editor may have saved it as UTF-16
    return not (_SECRET.search(head) or (path.endswith(".toml") and _SEARCH_FILE.search(head)))


def _refuse_if_too_large(sizes: dict[str, int], home: str) -> None:
    size, count, largest = Counter[str](), Counter[str](), {}
    for name, each in sizes.items():
        size[name.partition("/")[0]] += each
        count[name.partition("/")[0]] += 1
    while size.total() > MOST_BYTES or count.total() > MOST_FILES:
        ((name, _),) = (size if size.total() > MOST_BYTES else count).most_common(1)
        over = "over " * (count[name] > MOST_FILES)
        largest[name] = f"{name} ({over}{size[name] / 1e6:,.0f} MB in {count[name]:,} files)"
        del size[name], count[name]
    if largest:
        raise InvalidInput(
            f"the project in {home} is too large for a snapshot, which holds {MOST_BYTES / 1e6:.0f} MB and "
            f"{MOST_FILES:,} files. Its largest parts are {some_of(list(largest.values()))}. If the fitness reads "
            f"them, add `inputs = {msgspec.json.encode(list(largest)[:20]).decode()}` under [problem]. Otherwise "
            'list them as `outputs` if it writes there, or as `ignore`, which also takes patterns such as "*.csv"'
        )


def store(run: Run, folder: Path, downloads: Downloads = lambda name: ()) -> Path:
    """Completes the snapshot's copy in this folder, and gives the folder of its files.

    Nothing is synced, because every use verifies the files, and repairs them from their other sources.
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
            if source := next((each for each in copies if holds(each, entry)), None):
                path.parent.mkdir(parents=True, exist_ok=True)
                draft.unlink(missing_ok=True)
                shutil.copy2(source, draft)
                draft.chmod(0o555 if entry.endswith(EXECUTABLE) else 0o444)
                draft.replace(path)
            if not holds(path, entry):
                yield name


def holds(path: Path, entry: str) -> bool:
    with suppress(OSError):
        return file_digest(str(path)) == entry.removesuffix(EXECUTABLE)
    return False
