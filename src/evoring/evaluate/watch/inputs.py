"""What one worker's results depend on, so that its peer knows when to check it.

The contract is that the fitness depends only on the snapshot and on what the run declares. `declared` watches
the latter. As a net for a broken contract, this module notes the other files and variables that `audit` sees read.

The *hash* is of the contents of code and data outside the snapshot, so it is the same on every machine that has them.
"""

import os
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress

from evoring.evaluate.isolation.own_copy import OwnCopy
from evoring.evaluate.project import contents
from evoring.evaluate.project.contents import (
    FOLDER,
    SUBFOLDERS,
    State,
    digest,
    file_clock_ns,
    is_listing,
    listing_of,
    state_of,
)
from evoring.evaluate.project.imports import import_from_copy, redirect_imports
from evoring.evaluate.project.plan import given_plan
from evoring.evaluate.protocol import MISSING, OUTPUT, PASSING, UNSURE, Hash, Hashed
from evoring.evaluate.watch import audit, starts
from evoring.evaluate.watch.audit import Use
from evoring.evaluate.watch.declared import Declared
from evoring.evaluate.watch.fingerprints import VOLATILE, fingerprint, last_states, versions
from evoring.evaluate.watch.fingerprints import Fingerprints as Fingerprints
from evoring.evaluate.watch.names import HIDDEN, Names, above
from evoring.evaluate.watch.project import Project
from evoring.evaluate.watch.scripts import Scripts, changed_since_read
from evoring.evaluate.watch.unread import UnreadFiles
from evoring.evaluate.watch.working_folder import HELD, Kind, Verdict, WorkingFolder
from evoring.model.errors import InvalidInput
from evoring.model.record import SETUP
from evoring.model.search import ProblemSettings

LATE_FILES, MISSING_FILES = 1000, 64
RESTLESS_AFTER = 4  # tries of one job under which an undeclared file changes; then it is watched no longer
UNSURE_TEARS = 2  # evaluations that are made again for an unsure file; then it is watched no longer
DECLARED = "\0declared"  # stands for all of them, in place of a path
FOREIGN = "\0foreign"  # likewise, for files that may have been added to the project
NOTHING_FOREIGN = fingerprint(FOREIGN, [])
BUILT_IN_HASH = digest([], 8).hex()  # of a problem that has no code or data outside its snapshot


class Inputs:
    """Make it before the problem is loaded, and call `loaded` after. It enters the folder in which to load.

    Files go by their portable names, as seen from the project.
    """

    def __init__(self, settings: ProblemSettings) -> None:
        self._settings, self._project = settings, settings.path_of(".")
        plan = given_plan()
        self.snapshot = self.basis = plan.snapshot  # the second names what checkpoints depend on
        if plan.snapshot and settings.is_a_call and not plan.project:  # the caller reads none of the shipped copies
            self.basis = digest(sorted(plan.inputs.items())).hex()
        self.code = ""  # a hash of the problem's own source, the same on every machine that has it
        self.sources: dict[str, str] = {}  # the digests of those outside the snapshot, without their comments
        self.outputs: set[str] = set()  # undeclared files that the problem writes
        self.on_output: Callable[[str], None] = lambda name: None
        self.on_read: Callable[[str], None] = lambda name: None  # for each state, before the problem reads or writes it
        self.has_checkpoints: Callable[[], bool] = lambda: False
        self.has_had_checkpoints = False
        self.states: dict[str, object] = {}  # as last read
        self._environment = {name: value for name, value in os.environ.items() if name not in VOLATILE}
        self._missed: set[str] = set()  # files that this evaluation has failed to find
        self._missing: set[str] = set()  # those that were still not there when their evaluation ended
        self._loading: dict[str, State | None] | None = {}  # every file that the load has read, by path
        self._loaded: set[str] = set()
        self._unsure: set[str] = set()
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
        self.uses = 0  # grows whenever the problem uses a file or a variable, or starts a process
        self._settled_at = -1  # until `uses` grows beyond this, no evaluation can change `_latest`
        self._began_ns = self._load_began_ns = file_clock_ns()
        copy = OwnCopy(settings, plan) if plan.copies else None
        self._files = Names(settings, plan, str(copy.root) if copy else "")
        self._real = copy.real if copy else str
        self._declared = Declared(settings, plan, self._note_declared)
        os.chdir(folder := copy.path if copy else os.fsdecode(plan.project) or self._project)
        self.project: WorkingFolder | None = copy or (Project(settings, plan) if plan.project else None)
        self._ledger = (os.path.join(os.fsdecode(plan.ledger), ""),) * bool(plan.ledger)  # each import asks it
        self._foreign: list[str] = []
        self._declared.look()
        self._declared_at_load, self._broken_at_load = self.states.get(DECLARED), self._declared.broken()
        if self._broken_at_load is None:  # the constructor might load an empty folder without an error
            raise InvalidInput(f"cannot read all of its inputs, {', '.join(settings.inputs)}")
        if self.project:
            os.environ["PWD"] = folder
            import_from_copy(plan.copies.homes, folder) if plan.copies else redirect_imports(settings, plan)
        self._loader = os.getpid()
        self._scripts = Scripts(self._note_reported)
        audit.listen(self._note)
        self._program_mark = os.fsdecode(plan.program_mark)
        if report := os.environ.pop(starts.REPORT, self._program_mark):
            audit.listen(starts.reporter(report))
        if self.project:
            os.register_at_fork(before=self._note_fork, after_in_child=self._scripts.report_to_the_parent)

    def enter_worker(self) -> None:
        self._unread.resume()
        if os.getpid() != self._loader:
            self._scripts.open()
        self._declared.enter_worker()

    def enter(self, kind: Kind, subject: bytes = b"") -> None:
        """Before a call of the problem. It may wait for long."""
        if self.project:
            self.project.begin(kind, subject)

    def leave(self, has_failed: bool) -> Verdict | None:
        """After that call. None if it counts."""
        if not (project := self.project):
            return None
        if self.uses != self._settled_at and self._may_have_children:
            self._scripts.finish()
        verdict = project.end(has_failed)
        if project.runs_programs or self._loading is not None:
            self.uses += 1
            if self._program_mark and os.access(self._program_mark, os.F_OK):  # it holds later workers' loads too
                return Verdict(True, HELD + starts.TOO_LATE)
        return verdict

    @property
    def _may_have_children(self) -> bool:
        has_children = self._runs_programs or bool(self.project and self.project.runs_programs)
        return has_children or "multiprocessing.spawn" in sys.modules  # it starts Pythons with no audit event

    def keep_reads_in(self, file: str) -> None:
        self.uses += 1
        self._scripts.keep_reads_in(file)

    def _note_fork(self) -> None:
        self.uses += 1
        if self.project:
            self.project.note_fork()

    def loaded(self) -> Fingerprints:
        self._scripts.finish()
        self._unread.look(self._is_accounted_for)
        self._unread.pause()
        files, self._loading = self._loading or {}, None
        self._declared.look_now()
        if self.states.get(DECLARED) != self._declared_at_load:
            raise InvalidInput("its inputs changed while it was loaded")
        package = sys.modules[self._settings.factory.partition(":")[0].partition(".")[0]]
        home = tuple(getattr(package, "__path__", [package.__file__ or ""]))
        own = [path for path in files if files[path] and (path.startswith(home) or not audit.is_installed(path))]
        sources = [path for path in own if path.endswith(".py") and os.path.exists(path)]
        self.code = digest(sorted(map(contents.file_digest, sources)), 6).hex()
        for path in sources:
            if not path.startswith(audit.OURS) and (name := self._files.name_of(path)):
                self.sources[name] = contents.source_digest(path) if state_of(path) == files[path] else UNSURE
        imported = (vars(each).get("__file__") for each in list(sys.modules.values()) if type(each) is type(sys))
        self._files.exempt(path for path in imported if path and not audit.is_installed(path))  # tracebacks
        self.states = {
            name: state
            for name, state in self.states.items()
            if name == DECLARED or state_of(self._files.path_of(name))
        }
        self._loaded, self._opened = (self.states.keys() - {DECLARED}) | self.sources.keys(), {}
        outside = (state for path, state in files.items() if audit.is_installed(path) or self._files.name_of(path))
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
        if (uses := self.uses) == self._settled_at:
            return self._latest
        found = self._fingerprints()
        needs_looks = self._may_have_children or self._held or self._declared.is_watching
        if self._evaluations and not (needs_looks or (self._settings.noisy and self._unread.has_folders)):
            self._settled_at = uses
        return found

    def _fingerprints(self) -> Fingerprints:
        if self._may_have_children:
            self._scripts.finish()
        self._scripts.keep_reads_in("")
        if self.project and len(self.project.foreign) != len(self._foreign):
            self._foreign, self._has_news = sorted(self.project.foreign), True
        self.look()
        self._declared.used.clear()
        if self._settings.noisy:
            self._has_news |= self._unread.look(self._is_accounted_for)
        elif self._evaluations and not self.has_had_checkpoints:
            self._unread.end()
        while self._missed:
            if (
                not os.path.lexists(self._files.path_of(name := self._missed.pop()))
                and len(self._missing) < MISSING_FILES
            ):
                self._missing, self._has_news = self._missing | {name}, True
        if not (self._opened or self._has_news):
            return self._latest
        opened, self._opened = self._opened, {}
        torn = [fingerprint(name, first) for name, first in opened.items() if self._is_torn(name, first)]
        if self._new:
            self._sort_new()
        self._listed = {}
        if self._has_news:
            late = [(name, state) for name, state in self.states.items() if name not in self._loaded]
            late += [(f"${name}", self._environment.get(name)) for name in sorted(self._variables)]
            late += [(MISSING + name, None) for name in sorted(self._missing)]
            late += [(f"\0{name}", None) for name in sorted(self._unread.doubted) if self._settings.noisy]
            late += [(FOREIGN, self._foreign)] * bool(self.project)
            self._latest, self._has_news = (self._latest[0], *(fingerprint(*each) for each in late)), False
        return (self._latest[0], *torn, *self._latest[1:]) if torn else self._latest

    def _sort_new(self) -> None:
        """After the load or the evaluation that first used them."""
        new, self._new, held = [name for name in self._new if name in self.states], [], contents.held_open()
        for name in new:
            if (
                not (state := state_of(path := self._files.path_of(name)))
                and self._runs_programs
                and not is_listing(name)
            ):
                self._give_up(name)  # a program has used it up
            elif name.endswith(SUBFOLDERS) and name not in self._expected and self._has_unused(name, self.states):
                self._give_up(name)  # the problem does not walk that folder
            elif state == self.states[name] and os.path.realpath(path) in held:
                self._held[name] = path

    def look(self) -> None:
        """At the inputs that may be read unseen."""
        if self._runs_programs:
            self._scripts.read()
        self._declared.look()
        for name, path in self._held.items():
            if (before := self.states.get(name)) and (state := state_of(path)) and state != before:
                self._opened.setdefault(name, before)
                self._set(name, state)

    def digest_of(self, name: str) -> str:
        """A listing, or a file that was loaded, counts as it was then. Empty if it cannot be read."""
        if name == DECLARED:
            return digest(self._broken_at_load or self._declared.broken()).hex()
        if name.startswith("$"):
            return contents.variable_digest(name[1:], self._environment.get(name[1:]))
        return UNSURE if name in self._unsure else self._digest(name, self._state_in_use(name))

    def sized_digest(self, name: str) -> tuple[int | None, str]:
        """Like `digest_of`, but it gives the size and the real digest of an unsure file that may be data."""
        is_data = name in self._unsure and not (name.endswith(FOLDER) or self._files.is_hidden(name))
        if is_data and isinstance(state := self._state_in_use(name), tuple):
            found = self._digest(name, state)
            return None if found in ("", UNSURE) else state[0], found
        return None, self.digest_of(name)

    def changed_reads(self, file: str) -> set[str]:
        """Gives the files that a killed evaluation's scripts had just read, and that have changed since."""
        paths = [path for path in changed_since_read(file) if not self._files.is_machines(path, lambda _: True)]
        names = (self._files.name_of(path) or (self.project and self.project.pinned_name(path)) for path in paths)
        return {name for name in names if name}

    def state_now(self, name: str) -> State | None:
        return state_of(self._files.path_of(name))

    def is_outdated(self, name: str) -> bool:
        """Whether a listing has changed since an earlier evaluation made it."""
        is_earlier = name == listing_of(name) and name in self.states and name not in (*self._opened, *self._loaded)
        return is_earlier and self.states[name] != state_of(self._files.path_of(name))

    def name_of(self, path: str) -> str | None:
        return self._files.name_of(path)

    @property
    def has_listed(self) -> bool:
        return self._unread.has_folders

    def may_have_read_others(self) -> bool:
        """Files in a listed folder that Python has passed over."""
        self._unread.take(self._is_accounted_for)
        return bool(self._unread.doubted)

    def has_only_grown(self, name: str, size: int | None, prefix: str, read: Iterable[str] | None) -> bool:
        """Whether an unsure file still begins as it did, or a listing has only gained names that are not read.

        It may have had such names before, if all that was `read` of it then has been read again. None: that is unknown.
        """
        if is_listing(name):
            used = {*self._opened, *self._loaded}
            is_alike = read is not None and used.issuperset(each for each in read if listing_of(each) == name)
            parts = self._parts(name, used, has_earlier=is_alike and not self.may_have_read_others())
            return any(each.startswith(prefix) for each in parts)
        with suppress(OSError):
            return size is not None and contents.prefix_digest(self._files.path_of(name), size).startswith(prefix)
        return False

    def _parts(self, listing: str, inputs: Iterable[str], has_earlier: bool) -> tuple[str, ...]:
        """The digest of its names that are used, and then any earlier ones. Empty if there are too many inputs."""
        if len(self.states) >= LATE_FILES:
            return ()
        names = self._names.get(listing) or contents.names_in(self._files.path_of(listing))
        used = contents.used_names(listing, names, (each for each in (*inputs, *self._too_new) if "*" not in each))
        path = self._files.path_of(listing)
        earlier = self._unread.earlier_digests(listing, path, names, used) if has_earlier else ()
        return contents.names_digest(used), *earlier

    def _is_accounted_for(self, name: str) -> bool:
        return any(name in each for each in (self.states, self._expected, self._too_new, self.outputs))

    def _has_unused(self, listing: str, inputs: Iterable[str]) -> bool:
        return contents.used_names(listing, self._names[listing], inputs) != self._names[listing]

    def _state_in_use(self, name: str) -> object:
        is_kept = name in self._loaded or (name in self.states and is_listing(name))
        return self.states.get(name) if is_kept else state_of(self._files.path_of(name))

    def _digest(self, name: str, state: object) -> str:
        if state is not None and (name, state) not in self._digests:  # opening a pipe would hang
            if state != state_of(path := self._files.path_of(name)):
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
        now = [fingerprint(name, self._state_in_use(name)) for name in seen if name not in self._loaded]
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
            self._broken_at_load or self._declared.broken(),
            versions() if request.others is None else {},
            {name: self._parts(name, self._in_use(name), self._settings.noisy) for name in files if is_listing(name)},
        )

    def _in_use(self, listing: str) -> Iterable[str]:
        """A load has read all that it will. Evaluations have yet to, so the run's inputs count for them."""
        return self.states if listing in self._loaded else self.states.keys() | self._expected

    def _note(self, use: Use, path: str) -> None:
        self.uses += 1
        if use is Use.VARIABLE:
            if path not in self._variables and path not in VOLATILE and path not in self._settings.environment:
                self._variables, self._has_news = self._variables | {path}, True
            return
        if path.startswith(self._ledger):
            return
        if self.project and not (starts.serves_an_import() if use is Use.RUN else audit.is_installed(path)):
            self.project.note(_or_a_quote(use, path, audit.is_chosen), path)
        path = self._real(path)
        if use is Use.MAKE:
            name = os.path.isfile(path) and self._files.name_of(path)  # so a shell sends its output there
            if name and name not in self.states and name not in self._expected:
                self._note_file(Use.WRITE, path, audit.is_chosen)
            return
        self._declared.note(path)
        if self._loading is not None and use is Use.READ and path not in self._loading:
            self._loading[path] = state_of(path)
        if use is Use.RUN:
            self._runs_programs = True
            if self.has_checkpoints():  # a kill may come before the next look
                self._scripts.follow()
        self._note_file(use, path, audit.is_chosen)

    def _note_declared(self, before: object, state: object) -> None:
        self._opened.setdefault(DECLARED, before)
        self._set(DECLARED, state)

    def _note_reported(self, use: Use, path: str, is_chosen: bool) -> None:
        """It is noted late, so a file that has changed under the evaluation may have been read in either state."""
        if path.startswith(self._ledger):
            return
        if self.project:
            self.project.note_fork()
            self.project.note(_or_a_quote(use, path, lambda _: is_chosen), path)
        path = self._real(path)
        if (
            (name := self._files.name_of(path)) in self.states
            and (state := state_of(path))
            and state[2] >= self._began_ns
        ):
            self._opened.setdefault(name, self.states[name])
        self._note_file(use, path, lambda _: is_chosen)

    def _note_file(self, use: Use, path: str, is_chosen: Callable[[str], bool]) -> None:
        if self.project and self._loading is not None and ("/." not in path or is_chosen(path)):  # no library's cache
            self.project.note_preparation(use, path)
        if self._files.is_machines(path, is_chosen) or not (name := self._files.name_of(path)):
            return
        if use in (Use.WRITE, Use.APPEND, Use.REPLACE):
            for each in (name, listing_of(name), *(each + SUBFOLDERS for each in above(os.path.dirname(name)))):
                if each in self.states or each in self._expected or os.path.isfile(self._files.path_of(each)):
                    self._give_up(each)
                    if each in self.outputs:
                        self.on_read(each)
        elif use is Use.REMOVE:
            known = (self.states.keys() | self._expected) if os.path.isdir(path) else ()
            for each in (name, *(each for each in known if each.startswith(f"{name}/"))):
                if each in self.states or each in self._expected:
                    self._give_up(each)
        elif use is Use.LIST and name.strip("./") and (state := state_of(path + FOLDER)):
            self._unread.watch(path, name)
            self._listed[name], kinds = state, (f"{name}/*.", name + SUBFOLDERS)
            for each in (name + FOLDER, *(each for each in tuple(self.states) if each.startswith(kinds))):
                self._read(each, is_sure=not each.endswith(FOLDER))
        elif os.path.isfile(path):
            is_named, is_first = use in (Use.PASS, Use.MENTION), name not in self.states
            is_program = is_named and (name.endswith((".py", ".sh")) or os.access(path, os.X_OK))
            is_outside = name.startswith(("/", "../")) or not self.snapshot
            if use is Use.READ and is_outside and self._files.is_hidden(name) and is_chosen(path):
                self._files.choose(name)
            self._read(name, is_sure=use is Use.READ or is_program or (is_named and contents.is_read_only(path)))
            if use is Use.MENTION and is_first and name in self.states:
                self._mentioned.add(name)
            for folder in filter(self._listed.__contains__, above(name)) if self._listed else ():
                self._read_listings(folder, name)
        elif use is Use.READ and self._settings.is_a_call and not (name in self._missing or HIDDEN.search(f"/{name}")):
            self._missed.add(name)

    def _read_listings(self, folder: str, name: str) -> None:
        """Of a folder that this evaluation has listed, as it reads a file in it or below it."""
        own = listing_of(name) if os.path.dirname(name) == folder else folder + SUBFOLDERS
        if name not in self.states:
            self._too_new.add(name)
        if self._listed[folder] != state_of(self._files.path_of(folder) + FOLDER):
            self._give_up(own)  # the evaluation has added something there unseen
        else:
            for each in {own, folder + SUBFOLDERS}.difference(self._opened):
                self._read(each, is_sure=True)

    def _read(self, name: str, is_sure: bool) -> None:
        """A file is *sure* if it is seen to be only read. One that is newer than the evaluation is its own work."""
        if name in self.outputs or not (state := state_of(self._files.path_of(name))):
            return
        is_known, is_old = name in self.states or name in self._expected, state[2] < self._began_ns
        is_sure, is_loading = is_sure and not self._files.is_hidden(name), self._loading is not None
        if is_known or ((is_old or is_loading) and len(self.states) < LATE_FILES):
            if name not in self._first_use:
                self._first_use[name] = max(self._evaluations, 1)
                self._new.append(name)
                if self._settings.is_a_call and state[2] >= self._load_began_ns:
                    self._passing.add(name)
            if is_listing(name):
                self._names[name] = contents.names_in(self._files.path_of(name))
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
        now = self.states.get(name) if name == DECLARED else state_of(self._files.path_of(name))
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
        is_untestable = self._settings.noisy or name.endswith(FOLDER) or self._files.is_hidden(name)
        return is_at_once or is_untestable or self._unsure_tears[name] > UNSURE_TEARS

    def _give_up(self, name: str) -> None:
        if name not in self.outputs and (name in self.states or len(self.outputs) < LATE_FILES):
            self.outputs.add(name)
            self._has_news |= self.states.pop(name, None) is not None
            self.on_output(name)


def _or_a_quote(use: Use, path: str, is_chosen: Callable[[str], bool]) -> Use:
    return Use.QUOTE if use is Use.READ and path.endswith(".py") and not is_chosen(path) else use
