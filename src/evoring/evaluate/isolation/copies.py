"""Where the evaluators of one peer or command make their copies, and who removes them.

They lie beside the project, so that `..` is the real folder above. Their owner retires them as it ends. If it is
killed, a janitor does. If both are, as by a power cut, the next owner of that project on this machine does.
"""

import fcntl
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from evoring.evaluate.isolation import leftovers
from evoring.evaluate.isolation.leftovers import LEFT, LOCK, PREFIX
from evoring.evaluate.isolation.tidying import place_of
from evoring.evaluate.project import snapshot
from evoring.evaluate.project.contents import digest, some_of
from evoring.evaluate.project.plan import ADDED, Layout, Plan
from evoring.model.errors import InvalidInput
from evoring.model.search import TIDIED, Run, stays_inside

JANITOR_S = 5.0  # that an owner waits for it, if workers were still there
# It is a shell until it is needed, which saves each peer the memory of a Python. Slurm signals every process of a job.
_JANITOR = 'trap "" HUP INT TERM; read _; [ -d "$1" ] && exec "$0" -P -m evoring.evaluate.isolation.leftovers "$@"'


class Copies:
    def __init__(self, run: Run, store: Path, own: Path, evaluators: int) -> None:
        """`own` is their place if they cannot lie beside the project. Raises InvalidInput or OSError."""
        problem, project = run.problem, os.path.realpath(run.problem.path_of("."))
        files = {name: entry for name, entry in run.project.files.items() if not name.startswith(ADDED)}
        (place := _place(run) or (own := own.resolve())).mkdir(parents=True, exist_ok=True)
        self._left = Path(project if os.access(project, os.W_OK) else place, LEFT)
        # Locks may not reach other machines. A container has a new name at each start, but the same peer's folder.
        owner = PREFIX + digest((project, os.uname().nodename if place != own else ""), 3).hex()
        for old in filter(leftovers.is_own_folder, place.glob(f"{owner}-*")):
            if old.name.count("-") == owner.count("-") + 2:
                leftovers.retire(old, self._left)
        is_tidied = problem.isolated == TIDIED
        self._inner = place_of(project) if is_tidied else "."
        for name in (each for each in problem.outputs if is_tidied or not inside((each,))):
            os.makedirs(problem.path_of(os.path.dirname(name)), exist_ok=True)
        links = users_links(run)
        inputs = copied_inputs(run)
        require_room(run, store, own, evaluators)
        self._records = place / f"{owner}-{time.strftime('%Y%m%dT%H%M%S')}-{os.urandom(3).hex()}"
        self._lock, self._janitor = _begin(self._records, self._left)
        files |= dict.fromkeys(inside(tuple(map(os.path.dirname, problem.outputs))), "")  # a joined machine has no link
        homes = tuple(map(os.fsencode, {project, problem.path_of(".")})) * _is_here(run)
        left_out = (*run.project.left_out, *map(os.path.normpath, problem.ignore))
        paths = os.fsencode(project), bytes(store.resolve()), bytes(self._records)
        lies_apart = bool(homes) and not is_tidied and place == own != Path(tempfile.gettempdir()).resolve()
        layout, private = Layout(homes, inputs, links, lies_apart), run.project.private
        self.plan = Plan(run.snapshot, run.project.inputs, *paths, files, left_out, copies=layout, private=private)

    def written(self) -> list[str]:
        found = leftovers.written_in(self._records)
        names = (re.sub("^changed/", "tree/", each) if self._inner != "." else each for each in found)
        return sorted({os.path.relpath(each, self._inner) for each in names})

    def release(self) -> None:
        """The janitor retires them once their workers have left."""
        self._lock.close()
        assert self._janitor.stdin
        self._janitor.stdin.close()

    def close(self) -> None:
        self._lock.close()
        leftovers.retire(self._records, self._left)
        self.release()
        with suppress(subprocess.TimeoutExpired):
            self._janitor.wait(JANITOR_S)


def _begin(records: Path, left: Path) -> tuple[BinaryIO, "subprocess.Popen[bytes]"]:
    command = "/bin/sh", "-c", _JANITOR, sys.executable, records, left
    quiet = subprocess.DEVNULL
    janitor = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=quiet, stderr=quiet, start_new_session=True)
    records.mkdir(0o700)
    fcntl.flock(lock := (records / "new").open("w+b"), fcntl.LOCK_SH)
    (records / "new").rename(records / LOCK)  # only now, or another owner might take them for abandoned
    return lock, janitor


def inside(declared: tuple[str, ...]) -> list[str]:
    """Those that lie in the project, by their names there. A path that is written in full leads to the real one."""
    relative = (each for each in declared if not each.startswith(("/", "~")))
    return list(filter(stays_inside, map(os.path.normpath, relative)))


def users_links(run: Run) -> dict[str, bytes]:
    """Those within the snapshot, and this machine's links from the project to what is declared."""
    problem, project = run.problem, os.path.realpath(run.problem.path_of("."))
    declared = (*problem.inputs, *problem.outputs)
    places = tuple(os.path.realpath(problem.path_of(each)) + "/" for each in declared)
    targets = {name: f"{project}/{target}" for name, target in run.project.links.items()}
    for name in (*inside(declared), *run.project.left_out):
        if os.path.islink(path := f"{project}/{name}") and f"{os.path.realpath(path)}/".startswith(places):
            if (target := os.path.realpath(path)).startswith(f"{project}/") and name in inside(declared):
                continue  # what it leads to may be no part of a copy
            targets[name] = target
    return {name: os.fsencode(_from(f"{project}/{name}", target, project)) for name, target in targets.items()}


def copied_inputs(run: Run) -> tuple[str, ...]:
    links = users_links(run)
    return tuple(name for name in inside(run.problem.inputs) if name not in links and run.problem.isolated != TIDIED)


def _from(link: str, target: str, project: str) -> str:
    return os.path.relpath(target, os.path.dirname(link)) if target.startswith(f"{project}/") else target


def _paths_above(run: Run) -> Iterator[str]:
    """The relative ones that the problem is known to use."""
    problem, reference = run.problem, run.reference
    names = map(os.path.normpath, (*problem.inputs, *problem.outputs, *reference.files, *reference.sources))
    return (name for name in dict.fromkeys(names) if name.startswith("../"))


def _is_here(run: Run) -> bool:
    """Whether this machine has the project, in whatever state."""
    return any(entry and os.path.lexists(run.problem.path_of(name)) for name, entry in run.project.files.items())


def _place(run: Run) -> Path | None:
    """The folder above a project that is mounted, as in a container, may not outlast what is written there."""
    require_a_place(run)
    project = os.path.realpath(run.problem.path_of("."))
    is_wanted = any(_paths_above(run)) or (_is_here(run) and not os.path.ismount(project))
    return Path(project).parent if is_wanted and os.access(Path(project).parent, os.W_OK) else None


def require_a_place(run: Run) -> None:
    above = os.path.dirname(os.path.realpath(run.problem.path_of(".")))
    if run.problem.isolated != TIDIED and (needs := list(_paths_above(run))) and not os.access(above, os.W_OK):
        raise InvalidInput(
            f"the problem uses {some_of(needs)}, so its isolated copies must lie beside the project, but {above} is "
            "not writable. Give those paths in full"
        )


def require_room(run: Run, store: Path, own: Path, copies: int) -> None:
    """`store` has the snapshot's files."""
    place = _place(run) or next(filter(Path.exists, (own, *own.absolute().parents)))
    inputs = (path for name in copied_inputs(run) for path in snapshot.input_files(run.problem, name))
    disk, files = (
        os.statvfs(place),
        [*filter(os.path.isfile, (f"{store}/{name}" for name in run.project.files)), *inputs],
    )
    needed = copies * sum(-(-os.path.getsize(each) // disk.f_frsize) * disk.f_frsize for each in files)
    if needed > (free := disk.f_bavail * disk.f_frsize):
        lack = f"{needed / 1e6:,.0f} MB, but {place} has {free / 1e6:,.0f} MB free"
    elif disk.f_files and copies * len(files) > disk.f_favail:
        lack = f"{copies * len(files):,} files, but {place} has room for {disk.f_favail:,}"
    else:
        return
    raise InvalidInput(
        f"a copy of the project for each evaluator, of which there are {copies}, needs {lack}. Make room, use fewer "
        "evaluators, or move large data out of the project and list it in `inputs`"
    )
