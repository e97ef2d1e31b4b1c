"""Gives each worker a private working folder over the run's snapshot.

    ROOT/plan                  what the workers need to know. ROOT is locked for as long as it is in use
    ROOT/tree/                 the template, in which nothing runs
    ROOT/tree/a/b/c/           stands for the folder that holds the project, and has links to the project's neighbours
    ROOT/tree/a/b/c/PROJECT/   copies of the snapshot's small files, and links to all else
    ROOT/links/                links to the files of declared folders, which the slots share; see `links`
    ROOT/0/, ROOT/1/, ...      each has one slot's copy of the template; see `private`

ROOT is a temporary folder. It is outside the peer's own, so that a stalled disk there stops no evaluation, and a backup
follows no link. What evaluations leave in their folders is moved to the peer's at its exit, or else at its next start.
"""

import itertools
import os
import shutil
import tempfile
import threading
from contextlib import suppress
from pathlib import Path

import msgspec

from evoring.evaluate import private, selection, snapshot
from evoring.evaluate.contents import Digests, differing, some_of, variable_digest
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.search import ProblemSettings, Run

VARIABLE = "EVORING_WORKSPACE"  # ROOT
WRITTEN = "written"  # in a peer's folder
COPIED_BYTES = 8_000_000  # for each worker; the larger files are linked
LEVELS, NEIGHBOURS = 3, 1000
_PREFIX = "evoring-work-"


class Plan(msgspec.Struct, frozen=True):
    snapshot: str = ""
    project: str = ""  # its place in the template. Empty: the workers share the project's own folder
    inputs: Digests = {}  # the declared ones
    linked: Digests = {}  # the snapshot's large files, by path
    keep_in: bytes = b""


class Workspace:
    def __init__(self, run: Run, data: Path | None = None) -> None:
        """`data` is the peer's folder. Raises InvalidInput if this machine's files or variables are not the run's."""
        require_variables(run)
        self.snapshot = run.snapshot
        self.environment: dict[str, str] = {}  # for its workers
        if not run.snapshot:
            return
        threading.Thread(target=_sweep, daemon=True).start()
        try:
            self._root = Path(tempfile.mkdtemp(prefix=_PREFIX)).resolve()
            self._lock, self.environment = private.lock(self._root), {VARIABLE: str(self._root)}
            project, linked = _lay_out(run, self._root) if run.problem.has_project else ("", {})
            keep_in = bytes(data.absolute() / WRITTEN) if data else b""
            plan = Plan(run.snapshot, project, run.project.inputs, linked, keep_in)
            (self._root / "plan").write_bytes(msgspec.msgpack.encode(plan))
        except BaseException as error:
            self.close()
            if isinstance(error, OSError):
                raise Unsure(f"cannot make the evaluators' folders, which go in TMPDIR: {error}") from None
            raise

    def written(self) -> list[str]:
        """The names of the files that evaluations have left in their private folders."""
        return sorted({name for _, _, name in _written(self._root)}) if self.environment else []

    def close(self) -> None:
        if self.environment:
            self.environment = {}
            with suppress(OSError):  # the next start tries again
                _retire(self._root)
            os.close(self._lock)


def require_variables(run: Run) -> None:
    variables = {name: variable_digest(name, os.environ.get(name)) for name in run.project.environment}
    if names := differing(variables, run.project.environment):
        raise InvalidInput(
            f"the environment variable {some_of(names)} had another value when the run began. Values are never sent, "
            "even those that a script sets: export the same here, or fork the run"
        )


def plan_in(root: str | Path | None) -> Plan:
    return msgspec.msgpack.decode(Path(root, "plan").read_bytes(), type=Plan) if root else Plan()


def _lay_out(run: Run, root: Path) -> tuple[str, Digests]:
    try:
        files = snapshot.store(run, Path(run.folder or root))
    except OSError:  # the run file's folder is full or read-only
        files = snapshot.store(run, root)
    project, entries = Path(run.problem.path_of(".")), run.project.files
    place = Path(*("up",) * (LEVELS + 2 - len(project.parts)), *project.parts[1:][-LEVELS - 1 :])
    template = root / private.TREE / place
    for name in {".", *(os.path.dirname(name) if entries[name] else name for name in entries)}:
        (template / name).mkdir(parents=True, exist_ok=True)
    room, linked = COPIED_BYTES, {}
    for size, name in sorted(((files / name).stat().st_size, name) for name in entries if entries[name]):
        if (room := room - size) >= 0 or name.endswith(".py"):
            shutil.copy2(files / name, template / name)
            (template / name).chmod(0o755 if entries[name].endswith(snapshot.EXECUTABLE) else 0o644)
        else:
            (template / name).symlink_to(files / name)
            linked[str(files / name)] = entries[name].removesuffix(snapshot.EXECUTABLE)
    _link_the_rest(run.problem, run.project.left_out, template)
    return str(place), linked


def _link_the_rest(settings: ProblemSettings, left_out: tuple[str, ...], template: Path) -> None:
    names = [*settings.inputs, *settings.outputs, *selection.spelt_out(settings, left_out)]
    for up in ("../" * level for level in range(1, LEVELS + 1)):
        with suppress(OSError), os.scandir(settings.path_of(up)) as neighbours:
            names += (up + each.name for each in itertools.islice(neighbours, NEIGHBOURS))
    for name in settings.outputs:
        os.makedirs(settings.path_of(os.path.dirname(name)), exist_ok=True)
    for target in sorted(set(map(settings.path_of, names))):
        link = Path(os.path.normpath(template / os.path.relpath(target, settings.path_of("."))))
        is_ours = link.parent.resolve() == link.parent and link.is_relative_to(template.parents[LEVELS - 1])
        if is_ours and not template.is_relative_to(link):  # nothing may be made or removed through another link
            shutil.rmtree(link, ignore_errors=True)  # an output that was declared after the snapshot was taken
            link.unlink(missing_ok=True)
            link.parent.mkdir(parents=True, exist_ok=True)
            link.symlink_to(target)


def _written(root: Path) -> list[tuple[Path, Path, str]]:
    """For each file that the problem has written: its tree, its path, and its name as seen from the project."""
    project = plan_in(root).project
    files = ((tree, tree / name) for tree, name in private.written(root))
    return [(tree, path, os.path.relpath(path, tree / project)) for tree, path in files if path.is_file()]


def _retire(root: Path) -> None:
    if (root / "plan").exists() and (keep_in := os.fsdecode(plan_in(root).keep_in)):
        for tree, path, name in _written(root):
            Path(keep_in).mkdir(exist_ok=True)  # this fails, and so keeps the files, while the peer's folder is away
            folder = f"{root.name.removeprefix(_PREFIX)}-{tree.parent.name}-{tree.name}"
            parts = ("parent" if part == ".." else part for part in Path(name).parts)
            target = Path(keep_in, folder.removesuffix(f"-{private.TREE}"), *parts)
            target.parent.mkdir(parents=True, exist_ok=True)
            shutil.move(path, target)
    shutil.rmtree(root)


def _sweep() -> None:
    """Retires the workspaces of this user's processes that were killed."""
    for plan in Path(tempfile.gettempdir()).glob(f"{_PREFIX}*/plan"):
        with suppress(OSError, msgspec.DecodeError):
            if plan.parent.lstat().st_uid == os.getuid():
                lock = private.lock(plan.parent)
                try:
                    _retire(plan.parent)
                finally:
                    os.close(lock)
