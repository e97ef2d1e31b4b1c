"""Chooses the folder in which a machine's evaluators work, and tells them of it and of the run's snapshot.

That folder is the project itself, wherever a machine has it. Any other machine works in a copy of the snapshot; see
`working_copy`. No link stands for a file, and nothing that a problem writes is ever moved or removed. In an isolated
run, each evaluator has a copy of its own instead; see `isolation`.
"""

import glob
import itertools
import os
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import msgspec

from evoring.evaluate.isolation.copies import Copies
from evoring.evaluate.project import snapshot, working_copy
from evoring.evaluate.project.contents import Digests, differing, digest, own_cache, some_of, variable_digest
from evoring.evaluate.project.plan import ADDED, VARIABLE, Plan
from evoring.evaluate.project.privacy import lack_in_words
from evoring.evaluate.watch.calls import is_text
from evoring.evaluate.watch.ledger import PRODUCTS, TURNS, UNTRIED, WHOLE, Ledger
from evoring.evaluate.watch.tree import Listing, Tree, changed_between
from evoring.migrate.documents import could_be_isolated
from evoring.model import layout
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.search import SLOW_REFERENCE_S, Run

COPIES = "working-copies"  # in a peer's folder


class Workspace:
    def __init__(self, run: Run, data: Path | None = None, evaluators: int = 1) -> None:
        """`data` is the peer's folder. Raises InvalidInput if this machine's files or variables are not the run's."""
        require_variables(run)
        self.snapshot, self._run, self._evaluators = run.snapshot, run, evaluators
        self._copies: Copies | None = None
        marks = layout.layout_of(run.identity)
        self.environment = {layout.VARIABLE: marks} if marks else {}  # for its workers
        self._plan, self._held = Plan(run.snapshot, run.project.inputs), ExitStack()
        if not run.snapshot:
            return
        try:
            if run.problem.has_project:
                plan, project = self._lay_out(data), run.project
                self._plan = msgspec.structs.replace(plan, withheld=project.withheld, times=project.times)
            file = self._held.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
            file.write(msgspec.msgpack.encode(self._plan))
            file.flush()
            self.environment |= {VARIABLE: f"/proc/{os.getpid()}/fd/{file.fileno()}"}
        except BaseException as error:
            self.close()
            if isinstance(error, OSError):
                raise Unsure(f"cannot prepare the folder in which evaluators work: {error}") from None
            raise

    def listing(self) -> Listing:
        """Of the undeclared files in that folder."""
        return Tree(self._run.problem, self._plan).listing() if self._plan.project and not self._copies else {}

    def written(self, before: Listing) -> list[str]:
        """The files there that have changed since that listing."""
        return self._copies.written() if self._copies else changed_between(before, self.listing())

    def release(self) -> None:
        """Once its workers have been told to move to another, their copies may go."""
        if self._copies:
            self._copies.release()

    def taking_turns_for(self) -> str:
        """The files for whose sake this machine's evaluations run one at a time, in words. Empty if they do not."""
        return Ledger(os.fsdecode(self._plan.ledger)).read(TURNS) if self._plan.ledger else ""

    def close(self) -> None:
        self.environment = {}
        self._held.close()

    def _lay_out(self, data: Path | None) -> Plan:
        run = self._run
        try:
            store = snapshot.store(run, Path(run.folder or self._temporary()))
        except OSError:  # the run file's folder is full or read-only
            store = snapshot.store(run, Path(self._temporary()))
        if run.problem.isolated:
            self._copies = Copies(run, store, data / COPIES if data else Path(tempfile.gettempdir()), self._evaluators)
            self._held.callback(self._copies.close)
            return self._copies.plan
        entries = {name: entry for name, entry in run.project.files.items() if not name.startswith(ADDED)}
        files = {name: entry for name, entry in entries.items() if entry}
        folder = os.path.realpath(run.problem.path_of("."))
        is_the_project, lasting = self._is_the_project(folder, files), b""
        if is_the_project and data:
            lasting = os.fsencode(remember_the_project(run, store))
        if not is_the_project:
            folder = self._place_for_a_copy(folder, data)
            working_copy.fill(Path(folder), store, entries, run.run_id, self._held)
        read = run.project.private.keys() & run.reference.files.keys()
        if lacking := sorted(name for name in read if not os.path.exists(f"{folder}/{name}")):
            raise InvalidInput(lack_in_words(lacking))
        for name in run.problem.outputs:
            os.makedirs(run.problem.path_of(os.path.dirname(name)), exist_ok=True)
        place, mark = _ledger_of(run, folder), WHOLE if is_the_project else COPIES
        is_new = not Ledger(place).read(mark)
        Ledger(place).write(mark, folder)
        if not (Ledger(place).read(mark) and os.access(place, os.W_OK)):
            place = self._temporary()
        if is_new and run.reference.seconds < SLOW_REFERENCE_S:
            Ledger(place).write(UNTRIED, "yes")
        left_out = (*run.project.left_out, *map(os.path.normpath, run.problem.ignore))
        paths = os.fsencode(folder), bytes(store.resolve()), os.fsencode(place)
        plan = Plan(run.snapshot, run.project.inputs, *paths, files, left_out, lasting)
        if data and may_isolate(run):
            plan = msgspec.structs.replace(plan, program_mark=os.fsencode(f"{self._temporary()}/starts"))
        return msgspec.structs.replace(plan, private=run.project.private)

    def _is_the_project(self, folder: str, files: Digests) -> bool:
        """Once it has been, it stays so through every edit."""
        if snapshot.is_a_draft(self._run) or any(each.read(WHOLE) for each in _ledgers(self._run, self.snapshot)):
            return True
        edited = {name for name in files if not snapshot.holds(Path(folder, name), files[name])}
        has_the_code = any(name.endswith(".py") and os.path.exists(f"{folder}/{name}") for name in files)
        if has_the_code and not (self._run.copied_from or working_copy.is_one(folder)):
            edited = set(itertools.filterfalse(is_text, edited))  # the ledger has been lost since an edit
        return os.path.isdir(folder) and not edited and not working_copy.is_one(folder)

    def _place_for_a_copy(self, folder: str, data: Path | None) -> str:
        """A relative path to anything outside the snapshot leads there only from the folder that the run file names."""
        problem, reference = self._run.problem, self._run.reference
        outside = (*problem.inputs, *problem.outputs, problem.seed_from, *reference.files, *reference.sources)
        if any(name and not name.startswith(("/", "~", "$")) for name in outside):
            return folder
        if data:
            return os.path.realpath(data / COPIES / self.snapshot)
        self._held.callback(working_copy.remove, place := Path(tempfile.mkdtemp(prefix="evoring-project-")).resolve())
        return str(place)

    def _temporary(self) -> str:
        return self._held.enter_context(tempfile.TemporaryDirectory(prefix=".evoring-", ignore_cleanup_errors=True))


def may_isolate(run: Run) -> bool:
    """Whether its first program calls for copies, since its user has not chosen."""
    problem = run.problem
    is_open = problem.isolated is None and could_be_isolated(run.format_at_init)
    return is_open and problem.noisy and problem.has_project and not problem.is_a_call


def products_of(run: Run) -> set[str]:
    """The undeclared files in the project that this machine's evaluators were seen to write."""
    return {name for each in _ledgers(run, "*") for name in each.names(PRODUCTS)}


def remember_the_project(run: Run, store: Path) -> str:
    """Notes that the run's folder is the project of this stored snapshot. Gives that ledger, if it is writable."""
    ledger = Ledger(place := str(store.with_name(_lasting_name(run))))
    if not ledger.read(WHOLE):
        ledger.write(WHOLE, "yes")
    ledger.add_names(PRODUCTS, products_of(run))
    return place if os.access(place, os.W_OK) else ""


def _ledgers(run: Run, snapshots: str) -> Iterator[Ledger]:
    """Of the project: the one in the cache, and those beside the stored snapshots whose names match."""
    yield Ledger(_ledger_of(run, os.path.realpath(run.problem.path_of("."))))
    for folder in filter(None, (run.folder, *run.copied_from)):
        yield from map(Ledger, glob.glob(f"{glob.escape(folder)}/{snapshot.STORE}/{snapshots}/{_lasting_name(run)}"))


def _lasting_name(run: Run) -> str:
    return f"project-{digest((run.run_id, *_identity(os.path.realpath(run.problem.path_of('.')))), 12).hex()}"


def require_variables(run: Run) -> None:
    variables = {name: variable_digest(name, os.environ.get(name)) for name in run.project.environment}
    if names := differing(variables, run.project.environment):
        raise InvalidInput(
            f"the environment variable {some_of(names)} had another value when the run began. Values are never sent, "
            "even those that a script sets: export the same here, or fork the run"
        )


def _identity(folder: str) -> tuple[str, int]:
    """Machines that share a ledger's place may each have a folder of that path."""
    return folder, os.stat(folder).st_ino if os.path.isdir(folder) else 0


def _ledger_of(run: Run, folder: str) -> str:
    declared = run.problem.inputs, run.problem.outputs
    return os.path.join(own_cache(), "projects", digest((run.snapshot, declared, *_identity(folder)), 12).hex())
