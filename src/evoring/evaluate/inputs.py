"""What one worker's results depend on, so that its peer knows when to check it.

The contract is that the fitness depends only on the snapshot and on what the run declares. This module watches the
declared inputs. As a net for a broken contract, it also notes the other files and variables that `audit` sees read.

A *fingerprint* is 8 bytes: 4 name an input, and 4 its state. The first stands for the machine, the environment and
every file that was read while the problem loaded. An input that changed under one evaluation has two fingerprints.
A change only ever leads to a check, so a needless one costs an evaluation or two.

The *hash* is of the contents of code and data outside the snapshot, so it is the same on every machine that has them.
"""

import os
import re
import sys
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from evoring.evaluate import audit, contents, snapshot, workspace
from evoring.evaluate.audit import Use
from evoring.evaluate.contents import FOLDER, SUBFOLDERS, State, digest, file_clock_ns, is_listing, listing_of, state_of
from evoring.evaluate.imports import redirect_imports
from evoring.evaluate.links import Links
from evoring.evaluate.private import PrivateFolder
from evoring.evaluate.protocol import MISSING, OUTPUT, PASSING, SCRATCH_PREFIX, TRIALS, UNSURE, Hash, Hashed
from evoring.evaluate.scripts import Scripts
from evoring.evaluate.sharing import is_a_librarys_own
from evoring.evaluate.unread import UnreadFiles
from evoring.evaluate.watch import READ, Watch
from evoring.model.errors import InvalidInput
from evoring.model.record import SETUP
from evoring.model.search import ProblemSettings

LATE_FILES, MISSING_FILES = 1000, 64
RESTLESS_AFTER = 4  # tries of one job under which an undeclared file changes; then it is watched no longer
UNSURE_TEARS = 2  # evaluations that are made again for an unsure file; then it is watched no longer
LOOK_S_PER_FILE, ALWAYS_LOOKED_AT = 0.0005, 16  # more declared files are watched, and looked at for 1% of the time
DECLARED = "\0declared"  # stands for all of them, in place of a path
VOLATILE = frozenset((  # these differ from one launch to the next
    "EVORING_PEER", "EVORING_PEER_PID", "EVORING_SLOT", "EVORING_TRIALS", "EVORING_TRIALS_SCRATCH", "EVORING_CHECK",
    "CUDA_VISIBLE_DEVICES", "_", "OLDPWD", "PWD", "SHLVL", "TERM", "TMP", "TMPDIR", "TMUX", "TMUX_PANE",
    "SSH_AUTH_SOCK", "SSH_CLIENT", "SSH_CONNECTION", "SSH_TTY", "XDG_SESSION_ID", "DBUS_SESSION_BUS_ADDRESS",
    "INVOCATION_ID", "JOURNAL_STREAM", "SYSTEMD_EXEC_PID", "PBS_JOBID", "LSB_JOBID", "SLURM_JOBID", "SLURM_JOB_ID",
    "SLURM_JOB_START_TIME", "SLURM_JOB_END_TIME", "SLURM_RESTART_COUNT", "SLURM_TASK_PID", workspace.VARIABLE,
    "OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "BLIS_NUM_THREADS", "NUMEXPR_NUM_THREADS",
    "EVORING_ZONE", "EVORING_USES", "ROCR_VISIBLE_DEVICES", "ZE_AFFINITY_MASK",
))  # fmt: skip
BUILT_IN_HASH = digest([], 8).hex()  # of a problem that has no code or data outside its snapshot
_MACHINES = ("/etc/", "/usr/", "/lib/", "/bin/", "/run/", os.path.join(sys.prefix, "bin", ""))
HIDDEN = re.compile(r"/\.[^./]")  # such folders hold settings and caches

Fingerprints = tuple[bytes, ...]


def changed(inputs: Fingerprints, known: Fingerprints) -> bool:
    """A file that is read for the first time is no change."""
    passed = set(known)
    new = [each[: len(SETUP)] for each in inputs if each not in passed]
    return not {SETUP, *(each[: len(SETUP)] for each in passed)}.isdisjoint(new) or bool(new and is_torn(inputs))


def last_states(inputs: Fingerprints) -> Fingerprints:
    return tuple({each[: len(SETUP)]: each for each in inputs}.values())


def is_torn(inputs: Fingerprints) -> bool:
    """Whether an input changed under the evaluation."""
    return len(last_states(inputs)) < len(inputs)


def portable_name(path: str, home: str) -> str:
    """A file in or near the project moves with it."""
    near = os.path.relpath(path, home)
    return path if near.startswith("../../../") else near


def is_checkpoint(path: str) -> bool:
    trials = os.environ.get(TRIALS)
    return f"/{SCRATCH_PREFIX}" in path or bool(trials and path.startswith((trials, os.path.realpath(trials))))


class Inputs:
    """Make it before the problem is loaded, and call `loaded` after. It enters the folder in which to load.

    Files go by their portable names, as seen from the project.
    """

    def __init__(self, settings: ProblemSettings) -> None:
        self._settings, self._project = settings, settings.path_of(".")
        self._root = os.environ.get(workspace.VARIABLE)
        self._plan = plan = workspace.plan_in(self._root)
        self.snapshot = plan.snapshot
        self.code = ""  # a hash of the problem's own source, the same on every machine that has it
        self.sources: dict[str, str] = {}  # the digests of those outside the snapshot, without their comments
        self.outputs: set[str] = set()  # undeclared files that the problem writes
        self.on_output: Callable[[str], None] = lambda name: None
        self.on_read: Callable[[str], None] = lambda name: None  # for each state, before the problem reads or writes it
        self.has_checkpoints: Callable[[], bool] = lambda: False
        self.states: dict[str, object] = {}  # as last read
        self._environment = {name: value for name, value in os.environ.items() if name not in VOLATILE}
        declared = map(settings.path_of, (*settings.inputs, *settings.outputs, contents.own_cache()))
        self._exempt = tuple(f"{each}/" for path in declared for each in (path, os.path.realpath(path)))
        self._used: set[str] = set()  # the paths of declared inputs that this evaluation has used
        self._declared_states: set[State | None] = set()
        self._looked_ns, self._has_many_files = 0, False
        self._watch: Watch | None = None  # it shows this machine's edits, and which files any process here has read
        self._ever_read: set[str] = set()
        self._mapped: list[str] = []  # declared files that this process reads with no call of the kernel
        self._missed: set[str] = set()  # files that this evaluation has failed to find
        self._missing: set[str] = set()  # those that were still not there when their evaluation ended
        self._loading: dict[str, State | None] | None = {}  # every file that the load has read, by path
        self._loaded: set[str] = set()
        self._unsure: set[str] = set()
        self._chosen: set[str] = set()  # in hidden folders outside the project, by the problem's own code
        self._evaluations = 0
        self._first_use: dict[str, int] = {}  # the number of the evaluation. The load counts with the first
        self._unsure_tears = Counter[str]()
        self._mentioned: set[str] = set()  # by a shell script, at their first use
        self._new: list[str] = []  # inputs that this evaluation is the first to use
        self._held: dict[str, str] = {}  # the paths of those that stay open or mapped, and so are read unseen
        self._passing: set[str] = set()  # those that came after the load began
        self._too_new: set[str] = set()  # files in listed folders that this evaluation has read, and that are no inputs
        self._expected: set[str] = set()  # inputs of the run, however new they are here
        self._variables: set[str] = set()
        self._opened: dict[str, object] = {}  # as this evaluation first read them
        self._listed: dict[str, State] = {}  # the folders that this evaluation has listed
        self._names: dict[str, list[str]] = {}  # in each listing, when it was last read
        self._unread = UnreadFiles()
        self._tears = Counter[str]()
        self._digests: dict[tuple[str, object], str] = {}
        self._latest: Fingerprints = ()
        self._runs_programs = self._has_news = False
        self._is_watching, self._next_look = bool(plan.linked or (self._root and settings.inputs)), 0.0
        self._began_ns = self._load_began_ns = file_clock_ns()
        self._private = PrivateFolder(Path(self._root), plan.project) if self._root and plan.project else None
        self._folder = self._private.path if self._private else self._project
        self.links = Links(settings, self._private, self._root, plan.linked) if self._private and self._root else None
        self._declared_places, self._output_places = self._places(settings.inputs), self._places(settings.outputs)
        os.chdir(self._folder)
        self.look_at_declared()
        self._declared_at_load, self._broken_at_load = self.states.get(DECLARED), self._broken()
        if self._broken_at_load is None:  # the constructor might load an empty folder without an error
            raise InvalidInput(f"cannot read all of its inputs, {', '.join(settings.inputs)}")
        if self._private and self.links:
            redirect_imports(self._project, self._folder)
            for name in set(settings.inputs) - plan.inputs.keys():  # the folders of few files, for programs to walk
                self.links.unfold(self.links.place_of(settings.path_of(name)), is_deep=True)
        self._loader, self._loaded_in = os.getpid(), self._folder
        self._scripts = Scripts(self._note_reported)
        audit.listen(self._note)

    def _places(self, names: tuple[str, ...]) -> tuple[str, ...]:
        """The prefixes of all paths by which the problem may reach these declared files and folders."""
        paths = [*map(self._settings.path_of, names)]
        paths += [*map(os.path.realpath, paths), *(map(self.links.place_of, paths) if self.links else ())]
        return tuple(f"{path}/" for path in paths)

    def enter_worker(self) -> None:
        """A fork of the process that has loaded the problem finds the folder as the load left it."""
        self._unread.resume()
        if os.getpid() != self._loader:
            self._scripts.open()
        if self._private and os.getpid() != self._loader:
            with audit.paused():
                self._private.restore()
                os.chdir(self._loaded_in)  # an earlier worker may have removed it
        if self._has_many_files:
            self._watch, self._next_look = Watch(), 0.0
            self._find_mapped()
            self.look_at_declared()

    def tidy(self, has_failed: bool) -> Collection[str]:
        """After a call of the problem. Gives the names of what it had changed in the private folder."""
        if not (self._private and self.links):
            return ()
        self.links.complete_writes()
        return self._private.tidy(has_failed)

    @property
    def is_spent(self) -> bool:
        """Whether the problem's memory may no longer match its files."""
        return bool(self._private and self._private.holds_state)

    def loaded(self) -> Fingerprints:
        self._scripts.finish()
        self._unread.look(self._is_accounted_for)
        self._unread.pause()
        files, self._loading, self._next_look = self._loading or {}, None, 0.0
        self.look_at_declared()
        if self.states.get(DECLARED) != self._declared_at_load:
            raise InvalidInput("its inputs changed while it was loaded")
        if self._private and self.links:
            self.links.complete_writes()
            self._loaded_in = os.getcwd()
            with audit.paused():
                self._private.keep_as_loaded()
        package = sys.modules[self._settings.factory.partition(":")[0].partition(".")[0]]
        home = tuple(getattr(package, "__path__", [package.__file__ or ""]))
        own = [path for path in files if files[path] and (path.startswith(home) or not audit.is_installed(path))]
        sources = [path for path in own if path.endswith(".py") and os.path.exists(path)]
        self.code = digest(sorted(map(contents.file_digest, sources)), 6).hex()
        for path in sources:
            if not path.startswith(audit.OURS) and (name := self._name_of(path)):
                self.sources[name] = contents.source_digest(path) if state_of(path) == files[path] else UNSURE
        imported = (vars(each).get("__file__") for each in list(sys.modules.values()) if type(each) is type(sys))
        self._exempt += tuple(f"{path}/" for path in imported if path and not audit.is_installed(path))  # tracebacks
        self.states = {
            name: state for name, state in self.states.items() if name == DECLARED or state_of(self._path_of(name))
        }
        self._loaded, self._opened = (self.states.keys() - {DECLARED}) | self.sources.keys(), {}
        outside = (state for path, state in files.items() if audit.is_installed(path) or self._name_of(path))
        read = sorted(state for state in outside if state and state[2] < self._began_ns)
        machine = os.uname(), sys.version, sorted(self._environment.items()), self._settings.threads
        self._latest, self._has_news = (SETUP + digest((machine, self.snapshot, self.code, read)),), True
        return self.fingerprints()

    def begin(self, is_repeat: bool) -> float:
        """An evaluation. Gives the time."""
        if self._tears and not is_repeat:
            self._tears.clear()
        self._began_ns, self._evaluations = file_clock_ns(), self._evaluations + 1
        self._too_new.clear()
        return time.time()

    def fingerprints(self) -> Fingerprints:
        """Ends an evaluation."""
        if self._runs_programs or "multiprocessing.spawn" in sys.modules:  # it starts Pythons with no audit event
            self._scripts.finish()
        self.look()
        self._used.clear()
        self._has_news |= self._unread.look(self._is_accounted_for)
        while self._missed:
            if not os.path.lexists(self._path_of(name := self._missed.pop())) and len(self._missing) < MISSING_FILES:
                self._missing, self._has_news = self._missing | {name}, True
        if not (self._opened or self._has_news):
            return self._latest
        opened, self._opened = self._opened, {}
        torn = [_fingerprint(name, first) for name, first in opened.items() if self._is_torn(name, first)]
        if self._new:
            self._sort_new()
        self._listed = {}
        if self._has_news:
            late = [(name, state) for name, state in self.states.items() if name not in self._loaded]
            late += [(f"${name}", self._environment.get(name)) for name in sorted(self._variables)]
            late += [(MISSING + name, None) for name in sorted(self._missing)]
            late += [(f"\0{name}", None) for name in sorted(self._unread.doubted)]
            self._latest, self._has_news = (self._latest[0], *(_fingerprint(*each) for each in late)), False
        return (self._latest[0], *torn, *self._latest[1:]) if torn else self._latest

    def _sort_new(self) -> None:
        """After the load or the evaluation that first used them."""
        new, self._new, held = [name for name in self._new if name in self.states], [], contents.held_open()
        for name in new:
            if not (state := state_of(path := self._path_of(name))) and self._runs_programs and not is_listing(name):
                self._give_up(name)  # a program has used it up
            elif name.endswith(SUBFOLDERS) and name not in self._expected and self._has_unused(name, self.states):
                self._give_up(name)  # the problem does not walk that folder
            elif state == self.states[name] and os.path.realpath(path) in held:
                self._held[name] = path

    def look(self) -> None:
        """At the inputs that may be read unseen."""
        if self._runs_programs:
            self._scripts.read()
        self.look_at_declared()
        for name, path in self._held.items():
            if (before := self.states.get(name)) and (state := state_of(path)) and state != before:
                self._opened.setdefault(name, before)
                self._set(name, state)

    def look_at_declared(self) -> None:
        if self._is_watching and self._is_a_look_due():
            paths, self._looked_ns = list(self._plan.linked), file_clock_ns()
            with suppress(OSError):
                paths += (path for name in self._settings.inputs for path in snapshot.input_paths(self._settings, name))
            if self._watch:
                self._watch.add_all(paths)
            paths = [path for path in paths if path in self._plan.linked or os.path.isfile(path)]
            self._has_many_files = len(paths) > ALWAYS_LOOKED_AT
            self._next_look = time.monotonic() + LOOK_S_PER_FILE * len(paths) * self._has_many_files
            if (state := [(path, state_of(path)) for path in paths]) != (before := self.states.get(DECLARED)):
                self._opened.setdefault(DECLARED, state if before is None else before)
                self._declared_states = {each for _, each in state}
                self._set(DECLARED, state)

    def _is_a_look_due(self) -> bool:
        changes = self._watch.changes() if self._watch else {}
        if changes is None:
            self._find_mapped()
            return True
        if changes:
            changes = {path: kinds for path, kinds in changes.items() if not f"{path}/".startswith(self._output_places)}
            if not self._ever_read.issuperset(changes):
                self._ever_read.update(changes)
                self._find_mapped()
            if any(kinds & ~READ for kinds in changes.values()):
                return True
        return time.monotonic() >= self._next_look or any(map(self._is_new, {*self._used, *changes, *self._mapped}))

    def _find_mapped(self) -> None:
        declared = (path for path in contents.mapped() if f"{path}/".startswith(self._declared_places))
        self._mapped = [path for path in declared if not f"{path}/".startswith(self._output_places)]

    def _is_new(self, path: str) -> bool:
        """Whether a declared file is not as at the last look. A folder, or a missing file's, is judged by its time."""
        if state := state_of(path):
            return state not in self._declared_states
        while not (state := state_of(path + FOLDER)):
            path = os.path.dirname(path)
        return state[2] >= self._looked_ns

    def digest_of(self, name: str) -> str:
        """A listing, or a file that was loaded, counts as it was then. Empty if it cannot be read."""
        if name == DECLARED:
            return digest(self._broken_at_load or self._broken()).hex()
        if name.startswith("$"):
            return contents.variable_digest(name[1:], self._environment.get(name[1:]))
        return UNSURE if name in self._unsure else self._digest(name, self._state_in_use(name))

    def sized_digest(self, name: str) -> tuple[int | None, str]:
        """Like `digest_of`, but it gives the size and the real digest of an unsure file that may be data."""
        is_data = name in self._unsure and not (name.endswith(FOLDER) or self._is_hidden(name))
        if is_data and isinstance(state := self._state_in_use(name), tuple):
            found = self._digest(name, state)
            return None if found in ("", UNSURE) else state[0], found
        return None, self.digest_of(name)

    def is_outdated(self, name: str) -> bool:
        """Whether a listing has changed since an earlier evaluation made it."""
        is_earlier = name == listing_of(name) and name in self.states and name not in (*self._opened, *self._loaded)
        return is_earlier and self.states[name] != state_of(self._path_of(name))

    def has_only_grown(self, name: str, size: int | None, prefix: str) -> bool:
        """Whether an unsure file still begins as it did, or a listing has only gained names that are not read."""
        if is_listing(name):
            return any(each.startswith(prefix) for each in self._parts(name, (*self._opened, *self._loaded))[:1])
        with suppress(OSError):
            return size is not None and contents.prefix_digest(self._path_of(name), size).startswith(prefix)
        return False

    def _parts(self, listing: str, inputs: Iterable[str]) -> tuple[str, ...]:
        """The digest of its names that are used, and then any earlier ones. Empty if there are too many inputs."""
        if len(self.states) >= LATE_FILES:
            return ()
        names = self._names.get(listing) or contents.names_in(self._path_of(listing))
        used = contents.used_names(listing, names, (each for each in (*inputs, *self._too_new) if "*" not in each))
        earlier = self._unread.earlier_digests(listing, self._path_of(listing), names, used)
        return contents.names_digest(used), *(earlier if self._settings.noisy else ())

    def _is_accounted_for(self, name: str) -> bool:
        return any(name in each for each in (self.states, self._expected, self._too_new, self.outputs))

    def _has_unused(self, listing: str, inputs: Iterable[str]) -> bool:
        return contents.used_names(listing, self._names[listing], inputs) != self._names[listing]

    def _state_in_use(self, name: str) -> object:
        is_kept = name in self._loaded or (name in self.states and is_listing(name))
        return self.states.get(name) if is_kept else state_of(self._path_of(name))

    def _digest(self, name: str, state: object) -> str:
        if state is not None and (name, state) not in self._digests:  # opening a pipe would hang
            if state != state_of(path := self._path_of(name)):
                return UNSURE
            with suppress(OSError):
                self._digests[name, state] = contents.data_digest(path)
        return self._digests.get((name, state), "")

    def hash(self, request: Hash) -> Hashed:
        """This reads all the data, so it is asked for only if a fingerprint is new."""
        self._expected.update(request.others or ())
        self._unsure -= self._expected
        seen = sorted(self.states.keys() - self.sources.keys() - {DECLARED})
        wanted = dict.fromkeys([*request.data_files, *(seen if request.others is None else request.others)])
        files = {name: found for name in wanted if (found := request.given.get(name) or self.digest_of(name))}
        digests = [*self.sources.values(), *(files.get(name, "") for name in request.data_files)]
        now = [_fingerprint(name, self._state_in_use(name)) for name in seen if name not in self._loaded]
        variables = (f"${name}" for name in sorted(self._variables) if request.others is None and name.isprintable())
        return Hashed(
            digest(sorted(map(bytes.fromhex, digests)), 8).hex() if all(digests) else "",
            files
            | dict.fromkeys((*self.outputs, *(MISSING + name for name in self._missing)), OUTPUT)
            | dict.fromkeys((PASSING + name for name in self._passing), OUTPUT)
            | {name: self.digest_of(name) for name in variables},
            last_states((*self._latest, *now)),
            self.sources,
            tuple(digest(name) for name in request.others or () if files.get(name, UNSURE) != UNSURE),
            self._broken_at_load or self._broken(),
            _versions() if request.others is None else {},
            {name: self._parts(name, self._in_use(name)) for name in files if is_listing(name)},
        )

    def _in_use(self, listing: str) -> Iterable[str]:
        """A load has read all that it will. Evaluations have yet to, so the run's inputs count for them."""
        return self.states if listing in self._loaded else self.states.keys() | self._expected

    def _broken(self) -> tuple[str, ...] | None:
        """The declared inputs and linked files that are not the run's. None if one cannot be read."""
        if self._is_watching and (key := (DECLARED, digest(self.states.get(DECLARED), 16))) not in self._digests:
            try:
                found = snapshot.input_digests(self._settings) | {p: contents.file_digest(p) for p in self._plan.linked}
            except OSError:
                return None
            self._digests[key] = "\0".join(contents.differing(found, self._plan.inputs | self._plan.linked))
        return tuple(filter(None, self._digests[key].split("\0"))) if self._is_watching else ()

    def _path_of(self, name: str) -> str:
        return os.path.normpath(os.path.join(self._project, name))

    def _is_hidden(self, name: str) -> bool:
        """Among settings and caches. A project without a snapshot may keep its data in a hidden folder of its own."""
        if not HIDDEN.search(f"/{name}") or name in self._chosen:
            return False
        is_users = self._path_of(name).startswith(os.path.expanduser("~/."))
        return bool(self.snapshot and self._private) or name.startswith(("/", "../")) or is_users

    def _name_of(self, path: str) -> str | None:
        """None for a file that the run accounts for: it is in the snapshot, private, declared or a checkpoint."""
        if self._root and path.startswith(self._root):
            if (real := os.path.realpath(path)).startswith(self._root) or f"/{snapshot.STORE}/" in real:
                return None
            path = self._path_of(os.path.relpath(path, self._folder))
        is_exempt = f"{path}/".startswith(self._exempt) or f"/{snapshot.STORE}/" in path or is_checkpoint(path)
        return None if is_exempt or not path.isprintable() else portable_name(path, self._project)

    def _note(self, use: Use, path: str) -> None:
        if use is Use.VARIABLE:
            if path not in self._variables and path not in VOLATILE and path not in self._settings.environment:
                self._variables, self._has_news = self._variables | {path}, True
            return
        if self._private and self.links:
            self._private.note(use, path)
            if use is Use.LIST:
                self.links.unfold_in(path)
            elif use is Use.RUN and not is_a_librarys_own(sys._getframe()):
                self.links.unfold_all()
        if f"{path}/".startswith(self._declared_places) and not f"{path}/".startswith(self._output_places):
            self._used.add(path)
        if self._loading is not None and use is Use.READ and path not in self._loading:
            self._loading[path] = state_of(path)
        if use is Use.RUN:
            self._runs_programs = True
            if self.has_checkpoints():  # a kill may come before the next look
                self._scripts.follow()
        self._note_file(use, path, audit.is_chosen)

    def _note_reported(self, use: Use, path: str, is_chosen: bool) -> None:
        """It is noted late, so a file that has changed under the evaluation may have been read in either state."""
        if (name := self._name_of(path)) in self.states and (state := state_of(path)) and state[2] >= self._began_ns:
            self._opened.setdefault(name, self.states[name])
        self._note_file(use, path, lambda _: is_chosen)

    def _note_file(self, use: Use, path: str, is_chosen: Callable[[str], bool]) -> None:
        is_machines = path.startswith(_MACHINES) and not path.startswith(f"{self._project}/")
        if is_machines or audit.is_installed(path) or not (name := self._name_of(path)):
            return
        if use in (Use.WRITE, Use.APPEND, Use.REPLACE):
            for each in (name, listing_of(name), *(above + SUBFOLDERS for above in _above(os.path.dirname(name)))):
                if each in self.states or each in self._expected or os.path.isfile(self._path_of(each)):
                    self._give_up(each)
                    if each in self.outputs:
                        self.on_read(each)
        elif use is Use.REMOVE:
            known = (self.states.keys() | self._expected) if os.path.isdir(path) else ()
            for each in (name, *(each for each in known if each.startswith(f"{name}/"))):
                if each in self.states or each in self._expected:
                    self._give_up(each)
        elif use is Use.LIST and name.strip("./") and (state := state_of(path + FOLDER)):
            if self._settings.noisy:
                self._unread.watch(path, name)
            self._listed[name], kinds = state, (f"{name}/*.", name + SUBFOLDERS)
            for each in (name + FOLDER, *(each for each in tuple(self.states) if each.startswith(kinds))):
                self._read(each, is_sure=not each.endswith(FOLDER))
        elif os.path.isfile(path):
            is_named, is_first = use in (Use.PASS, Use.MENTION), name not in self.states
            is_program = is_named and (name.endswith((".py", ".sh")) or os.access(path, os.X_OK))
            is_outside = name.startswith(("/", "../")) or not self.snapshot
            if use is Use.READ and is_outside and self._is_hidden(name) and is_chosen(path):
                self._chosen.update((name, listing_of(name), *(each + SUBFOLDERS for each in _above(name))))
            self._read(name, is_sure=use is Use.READ or is_program or (is_named and contents.is_read_only(path)))
            if use is Use.MENTION and is_first and name in self.states:
                self._mentioned.add(name)
            for folder in filter(self._listed.__contains__, _above(name)) if self._listed else ():
                self._read_listings(folder, name)
        elif use is Use.READ and self._settings.is_a_call and not (name in self._missing or HIDDEN.search(f"/{name}")):
            self._missed.add(name)

    def _read_listings(self, folder: str, name: str) -> None:
        """Of a folder that this evaluation has listed, as it reads a file in it or below it."""
        own = listing_of(name) if os.path.dirname(name) == folder else folder + SUBFOLDERS
        if name not in self.states:
            self._too_new.add(name)
        if self._listed[folder] != state_of(self._path_of(folder) + FOLDER):
            self._give_up(own)  # the evaluation has added something there unseen
        else:
            for each in {own, folder + SUBFOLDERS}.difference(self._opened):
                self._read(each, is_sure=True)

    def _read(self, name: str, is_sure: bool) -> None:
        """A file is *sure* if it is seen to be only read. One that is newer than the evaluation is its own work."""
        if name in self.outputs or not (state := state_of(self._path_of(name))):
            return
        is_known, is_old = name in self.states or name in self._expected, state[2] < self._began_ns
        is_sure, is_loading = is_sure and not self._is_hidden(name), self._loading is not None
        if is_known or ((is_old or is_loading) and len(self.states) < LATE_FILES):
            if name not in self._first_use:
                self._first_use[name] = max(self._evaluations, 1)
                self._new.append(name)
                if self._settings.is_a_call and state[2] >= self._load_began_ns:
                    self._passing.add(name)
            if is_listing(name):
                self._names[name] = contents.names_in(self._path_of(name))
            if is_sure and is_old:
                self._unsure.discard(name)
            if is_sure and (is_listing(name) or (is_loading and self._settings.noisy)):
                self._digest(name, state)  # now, as nothing else could show later what it held
            if not (is_known or (is_sure and is_old)):
                self._unsure.add(name)
            self._opened.setdefault(name, self.states.get(name) if name in self._loaded else state)
            if name in self._loaded or self.states.get(name) != state:
                self._set(name, state)

    def _set(self, name: str, state: object) -> None:
        self.states[name], self._has_news = state, True
        self._loaded.discard(name)
        self.on_read(name)

    def _is_torn(self, name: str, first: object) -> bool:
        now = self.states.get(name) if name == DECLARED else state_of(self._path_of(name))
        if self._runs_programs and is_listing(name):  # files in it that are not read may be a program's reports
            if self._has_unused(name, self.states):
                self._give_up(name)
            return False
        if name in self.outputs or now in (first, None):
            return False
        self._tears[name] += name != DECLARED
        if self._is_rewritten(name) or self._tears[name] >= RESTLESS_AFTER:
            self._give_up(name)
            return False
        self._set(name, now)
        return True

    def _is_rewritten(self, name: str) -> bool:
        """By evaluations. An unsure file that has outlasted one is given up only once tests have found no harm."""
        is_at_once = self._first_use.get(name, 0) >= self._evaluations
        if name not in self._unsure:
            return is_at_once and name in self._mentioned and name not in self._expected  # the script builds it
        self._unsure_tears[name] += 1
        is_untestable = self._settings.noisy or name.endswith(FOLDER) or self._is_hidden(name)
        return is_at_once or is_untestable or self._unsure_tears[name] > UNSURE_TEARS

    def _give_up(self, name: str) -> None:
        if name not in self.outputs and (name in self.states or len(self.outputs) < LATE_FILES):
            self.outputs.add(name)
            self._has_news |= self.states.pop(name, None) is not None
            self.on_output(name)


def _above(name: str) -> Iterator[str]:
    while (name := os.path.dirname(name)).strip("./"):
        yield name


def _versions() -> dict[str, str]:
    """Of the packages that this process has imported."""
    names = sys.modules.keys() - sys.stdlib_module_names - {"evoring", "msgspec"}
    modules = {name: getattr(sys.modules[name], "__dict__", {}) for name in sorted(names) if name.isidentifier()}
    return {name: str(each["__version__"]) for name, each in modules.items() if "__version__" in each}


def _fingerprint(name: str, state: object) -> bytes:
    return digest(name) + digest(state)
