"""Notes what a problem's results can depend on, so that a peer knows when to check its workers.

A *fingerprint* is 8 bytes: 4 name an input, and 4 its state. The first stands for the machine, the environment and
every file that was read while the problem loaded. The others are for files that it first read later, and for
those that its source or its options name, since what native code opens is not seen. A change only ever leads to a
check, so a needless one costs an evaluation or two. A file that changed under one evaluation has two fingerprints.
If it reads all the files of one kind in a folder that it has listed, their names are an input too.

The *hash* is of contents, so it is the same on every machine that has the same code, comments apart, and the same data.
"""

import functools
import importlib.util
import math
import os
import re
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import starmap
from pathlib import Path
from typing import NamedTuple

from evoring.evaluate import contents
from evoring.evaluate.contents import FILE_CLOCK_S, State, digest, listing_of, state_of
from evoring.evaluate.listings import Listings
from evoring.evaluate.protocol import OUTPUT, SCRATCH_PREFIX, TRIALS, Hash, Hashed
from evoring.evaluate.scripts import SUFFIXES, joined_files, path_parts, scripts_of
from evoring.evaluate.watched import Watched
from evoring.model.record import SETUP
from evoring.model.search import ProblemSettings

LATE_FILES = 1000
RESTLESS_AFTER = 4  # tries of one job under which a file changes; then a program of theirs writes it
FILE_EVENTS = ("open", "os.rename")  # of audit hooks
FOLDER_EVENTS = ("os.listdir", "os.scandir")
LOOKS = 2  # the first evaluations of a worker, which show the named files that it writes
_VOLATILE = frozenset((  # these differ from one launch to the next
    "EVORING_PEER", "EVORING_PEER_PID", "EVORING_SLOT", "EVORING_TRIALS", "EVORING_TRIALS_SCRATCH",
    "CUDA_VISIBLE_DEVICES", "_", "OLDPWD", "PWD", "SHLVL", "TERM", "TMP", "TMPDIR", "TMUX", "TMUX_PANE",
    "SSH_AUTH_SOCK", "SSH_CLIENT", "SSH_CONNECTION", "SSH_TTY", "XDG_SESSION_ID", "DBUS_SESSION_BUS_ADDRESS",
    "INVOCATION_ID", "JOURNAL_STREAM", "SYSTEMD_EXEC_PID", "PBS_JOBID", "LSB_JOBID", "SLURM_JOBID", "SLURM_JOB_ID",
    "SLURM_JOB_START_TIME", "SLURM_JOB_END_TIME", "SLURM_RESTART_COUNT", "SLURM_TASK_PID",
))  # fmt: skip
_PYTHON = tuple(os.path.join(prefix, "") for prefix in (sys.prefix, sys.base_prefix))
_OURS = os.path.join(Path(__file__).parents[1], "")  # an upgrade is no change to the problem
_OUTPUT = b"\xff" * len(SETUP)  # the state of a file that the problem names or reads, but also writes
_SYSTEM = re.compile("/proc/|/sys/|/dev/(?!shm/)|/dev/shm/evoring")
_HIDDEN = re.compile(r"/(\.[^/]*)(?=/([^/]*)|$)")  # with what follows it
_TEMPORARY = ("/tmp", "/var/tmp", "/dev/shm")
_MACHINES = ("/etc/", "/usr/", "/lib/", "/run/", *_PYTHON, _OURS)  # may differ where the fitness does not

Fingerprints = tuple[bytes, ...]


class Use(NamedTuple):
    """Of a data file, by an evaluation."""

    path: str
    state: State | None  # None: it is written
    is_unsure: bool  # it may be written unseen


def changed(inputs: Fingerprints, known: Fingerprints) -> bool:
    """A file that is read for the first time is no change, and nor is one that the problem writes."""
    passed = set(known)
    new = [each[: len(SETUP)] for each in inputs if each not in passed and not each.endswith(_OUTPUT)]
    names = {SETUP, *(each[: len(SETUP)] for each in passed)}
    return any(name in names and name + _OUTPUT not in passed for name in new) or bool(new and is_torn(inputs))


def last_states(inputs: Fingerprints) -> Fingerprints:
    return tuple({each[: len(SETUP)]: each for each in inputs}.values())


def is_torn(inputs: Fingerprints) -> bool:
    """Whether a file changed under the evaluation."""
    return len(last_states(inputs)) < len(inputs)


def portable_name(path: str, home: str = os.curdir) -> str:
    """A file in or near the problem's folder moves with it."""
    near = os.path.relpath(path, home)
    return path if near.startswith("../../../") else near


def is_checkpoint(path: str) -> bool:
    return path.startswith(_spellings(os.environ.get(TRIALS))) or f"/{SCRATCH_PREFIX}" in path


@functools.cache
def _spellings(folder: str | None) -> tuple[str, ...]:
    return (folder, os.path.realpath(folder)) if folder else ()


def file_use(event: str, arguments: tuple[object, ...]) -> tuple[str, bool] | None:
    """The path, and whether it is written. So it is when a draft is renamed to it."""
    name, flags = (arguments[0], arguments[2]) if event == "open" else (arguments[1], os.O_WRONLY)
    if isinstance(name, str | bytes | os.PathLike) and not isinstance(name, contents.Unwatched):
        with suppress(OSError, ValueError):
            return os.path.abspath(os.fsdecode(name)), isinstance(flags, int) and flags & os.O_ACCMODE != os.O_RDONLY
    return None


class Inputs:
    """Make it before the problem is loaded, and call `loaded` after."""

    def __init__(self) -> None:
        self.code = ""  # a hash of the problem's own source, the same on every machine that has it
        self.hash_of_code = ""  # the same, without comments
        self._environment = sorted(item for item in os.environ.items() if item[0] not in _VOLATILE)
        self._opened: dict[str, State] = {}  # as they were before the last read
        self._torn: dict[str, State] = {}  # and before the first, where that differs
        self._tears = Counter[str]()
        self._written: set[str] = set()
        self.folders_written: set[str] = set()  # by this evaluation
        self._setup = b""
        self._late: dict[str, State] = {}  # as last read
        self._fingerprints: dict[str, bytes] = {}
        self._latest: Fingerprints = ()
        self._sources: dict[str, bytes] = {}  # their digests
        self._scripts: set[str] = set()  # which another process reads
        self._data: dict[str, State] = {}  # as first read
        self._named: dict[str, State | None] = {}  # that Python has not opened; see `_look_at_named`
        self._named_by_source: set[str] = set()
        self._looks = 0
        self._watched = Watched(can_test=False)
        self._listings = Listings()
        self._path_parts: set[str] = set()  # in the source and the options
        self._folders: tuple[str, ...] = ()
        self._loaded: dict[str, State] = {}
        self._began_loading = time.time()
        self._fresh: dict[str, str] = {}  # the digests, as read, of files that were written during the load
        self._stale_sources: list[str] = []
        self._unread: set[str] = set()
        self.on_output: Callable[[str], None] = lambda name: None  # for one that the run takes for an input
        self._only_named: set[str] = set()  # any of which may be another program's log
        self._updated: dict[str, State | None] = {}  # as they were when first opened for update
        self._made: set[str] = set()  # by earlier evaluations
        self._expected: set[str] = set()  # inputs of the run, however new they are here
        self._outputs: set[str] = set()
        self._digests: dict[tuple[str, State | None], str] = {}
        self._follower: Callable[[Use], None] | None = None
        self.began = math.inf  # the evaluation; a new file that was written since is its output
        sys.addaudithook(self._audit)

    def loaded(self, settings: ProblemSettings) -> Fingerprints:
        self._look_at_updated()
        written, files = self._written, self._take()
        package = sys.modules[settings.factory.partition(":")[0].partition(".")[0]]
        home = tuple(getattr(package, "__path__", [package.__file__ or ""]))
        own = [path for path in files if path.startswith(home) or not path.startswith(_PYTHON)]
        sources = {path: contents.read(path) for path in own if path.endswith(".py")}
        users = {path: source for path, source in sources.items() if not path.startswith(_OURS)}
        self._sources = {path: contents.source_digest(source) for path, source in users.items()}
        self._data = {path: files[path] for path in own}
        self.code = digest(sorted(digest(source, 8) for source in sources.values()), 6).hex()
        self.hash_of_code = digest(sorted(self._sources.values()), 8).hex()
        state = (os.uname(), sys.version, self._environment, settings.threads, self.code, sorted(files.items()))
        self._latest = (setup := SETUP + digest(state),)
        self._setup, options = setup, ascii(settings.options).encode()
        scripts = scripts_of({"": options} | users) - files.keys() - written
        quoted = _quoted_data([options, *sources.values()])
        quoted |= {path for path in joined_files(users) if not path.endswith(SUFFIXES)}
        indirect = _quoted_data(map(contents.read, scripts))
        for path in (quoted | indirect) - scripts - files.keys() - written:
            self._named[path] = state_of(path)
        self._named_by_source, self._only_named = quoted, set(self._named)
        self._path_parts, self._watched = path_parts([options, *users.values()]), Watched(not settings.noisy)
        folders = contents.quoted_folders(b"".join([options, *users.values(), *map(contents.read, scripts)]))
        folders = (each for each in folders if each not in _TEMPORARY and not _SYSTEM.match(each + "/"))
        self._folders = tuple(portable_name(each) for each in folders if self._is_data(each + "/"))
        self._loaded = {path: files[path] for path in own if path not in sources}
        self._stale_sources = [path for path in users if state_of(path) != files[path]]
        self._watched.add_those_held_open(each for each in self._loaded.items() if self._is_data(each[0]))
        for path in sorted((quoted | indirect | scripts) - written):
            if path in files:
                self._data[path] = files[path]
            else:
                self._note(path, writes=False)
        inputs, self._scripts = self.fingerprints(), scripts
        return inputs

    def follow(self, follower: Callable[[Use], None]) -> None:
        """It is told of the uses so far, and then of each before it happens."""
        self._follower = follower
        for use in self.uses():
            follower(use)

    def uses(self) -> list[Use]:
        read = [*(self._data | self._late | self._torn).items(), *self._opened.items()]
        return list(filter(None, starmap(self._use, [*read, *dict.fromkeys(self._written).items()])))

    def mark(self) -> object:
        """Quicker than `uses`, and differs whenever that does."""
        named = [state_of(path) for path in self._only_named & self._named_by_source]
        written = {path for path in self._written if path in self._data or path in self._opened}
        read = [dict(each) for each in (self._late, self._torn, self._opened)]
        return len(self._data), len(self._outputs), len(self._updated), named, written, read

    def outputs(self) -> set[str]:
        return set(map(portable_name, filter(self._is_data, self._outputs)))

    def partly_read(self) -> set[str]:
        """Listings, so far."""
        return set(map(portable_name, self._listings.partly_read()))

    def stale(self, request: Hash) -> str | None:
        """One of those files that is no longer as it was loaded, so that its digest says nothing of this worker.

        One that was written during the load, before it was read, is compared by contents: it may be half a copy, or
        the constructor's work, which other workers do again.
        """
        paths = {os.path.abspath(name) for name in (*(request.data_files or ()), *(request.others or ()))}
        paths -= self._outputs.union(map(os.path.abspath, request.given))
        touched = (path for path in paths & self._loaded.keys() if state_of(path) != self._loaded[path])
        stale = (path for path in touched if self._fresh.get(path) != self._digest(portable_name(path)))
        return next(map(portable_name, [*self._stale_sources, *stale]), None)

    def hash(self, request: Hash) -> Hashed:
        """This reads all the data, so it is asked for only if a fingerprint is new."""
        self._expected.update(map(os.path.abspath, request.others or ()))
        self._unread.update(map(os.path.abspath, request.unread))
        if self.began == math.inf:  # a constructor does not stop halfway, as an evaluation may
            self._outputs |= self._listings.partly_read() & self._expected
        now = {path: state_of(path) for path in self._data}
        read = [path for path in now.keys() - self._outputs if self._is_data(path) and now[path] == self._data[path]]
        with_data = {listing_of(path) for path in read if path != listing_of(path)}  # and not only caches
        names = sorted(portable_name(path) for path in read if path != listing_of(path) or path in with_data)
        inside = tuple(name for name in names if not name.startswith(("../", "/")))
        data_files = inside if request.data_files is None else request.data_files
        wanted = dict.fromkeys([*data_files, *(names[:LATE_FILES] if request.others is None else request.others)])
        files = {name: found for name in wanted if (found := request.given.get(name) or self._digest(name))}
        digests = [*self._sources.values(), *(bytes.fromhex(files.get(name, "")) for name in data_files)]
        states = (_fingerprint(path, state) for path in self._late.keys() - self._outputs if (state := now[path]))
        return Hashed(
            digest(sorted(digests), 8).hex() if all(digests) else "",
            data_files,
            files | dict.fromkeys(self.outputs(), OUTPUT),
            (self._setup, *states, *(self._fingerprints[path] for path in self._outputs & self._fingerprints.keys())),
            {portable_name(path): each.hex() for path, each in self._sources.items() if path.isprintable()},
            self._folders,
            tuple(digest(os.path.abspath(name)) for name in request.others or () if name in files),
        )

    def begin(self, is_repeat: bool) -> float:
        """An evaluation. Gives the time."""
        if self._tears and not is_repeat:
            self._tears.clear()
        self.began, self._follower = time.time(), None
        self.folders_written.clear()
        self._look_at_scripts()
        return self.began

    def fingerprints(self) -> Fingerprints:
        """After an evaluation."""
        self._look_at_scripts()
        self._look_at_updated()
        self._look_at_listings()
        if self._watched and self.began < math.inf:
            self._look_at_watched()
        if self._named and self.began < math.inf:
            self._look_at_named()
        if not (self._opened or self._written):
            return self._latest
        torn, self._torn, new = self._torn, {}, {}
        for path, state in (opened := self._take()).items():
            first = torn.get(path, state)
            if self._is_input(path, first):
                if path not in self._data:
                    self._data[path] = new[path] = first
                if self._late.get(path) != state:
                    self._late[path], self._fingerprints[path] = state, _fingerprint(path, state)
        if new:
            self._watched.add_those_held_open(each for each in new.items() if self._is_data(each[0]))
        torn = {path: first for path, first in torn.items() if path in opened and path in self._late}
        self._tears.update(torn.keys())
        self._outputs |= {path for path, count in self._tears.items() if count >= RESTLESS_AFTER}
        self._fingerprints |= {path: digest(path) + _OUTPUT for path in self._outputs}
        self._latest = (self._setup, *self._fingerprints.values())
        earlier = [_fingerprint(path, torn[path]) for path in torn.keys() - self._outputs]
        return (self._setup, *earlier, *self._latest[1:]) if earlier else self._latest

    def _is_input(self, path: str, state: State) -> bool:
        is_old = path in self._expected or state[1] < (self.began - FILE_CLOCK_S) * 1e9
        return path in self._late or (is_old and not path.startswith(_PYTHON) and len(self._late) < LATE_FILES)

    def _is_data(self, path: str) -> bool:
        """Whether every machine must have the same. Hidden folders hold settings and caches, unless it names them."""
        is_inside = path.startswith(os.path.join(os.getcwd(), "")) and not path.startswith((_OURS, *_PYTHON))
        is_hidden = any(part and part not in self._path_parts for parts in _HIDDEN.findall(path) for part in parts)
        is_shared = is_inside or not (path.startswith(_MACHINES) or is_hidden)
        return is_shared and path not in self._sources and path.isprintable()

    def _digest(self, name: str) -> str:
        """Empty if it cannot be read."""
        if (key := (name, state_of(name))) not in self._digests and key[1]:
            with suppress(OSError):
                self._digests[key] = contents.file_digest(name).hex()
        return self._digests.get(key, "")

    def _look_at_scripts(self) -> None:
        for path in tuple(self._scripts):
            self._note(path, writes=False)

    def _look_at_named(self) -> None:
        """What another program writes is not seen either. So a named file that changes at first is an output.

        One that the problem's own source names is more likely data, unless all of the first evaluations change it.
        """
        self._looks += 1
        for path, state in tuple(self._named.items()):
            now, is_own = state_of(path), path in self._named_by_source
            if now != state and is_own and self._looks < LOOKS:
                self._named[path] = now
            elif now != state:
                self._note(path, writes=True)
                self._named.pop(path, None)
            elif (is_own or self._looks == LOOKS) and (self._watched.add_named(path, now) or is_own):
                self._named.pop(path, None)

    def _look_at_watched(self) -> None:
        edited, harmless = self._watched.look()
        for path, before in edited.items():
            self._torn.setdefault(path, before)
            self._note(path, writes=False)
        for path in set(harmless) - self._named_by_source:
            self._note(path, writes=True)

    def _look_at_listings(self) -> None:
        """One that used to be read whole is an output once it has files that the problem does not want."""
        for listing in (self._listings.partly_read() & self._data.keys()) - self._outputs:
            if self._listings.has_passed_over(listing, self._opened):
                self._note(listing, writes=True)

    def _look_at_updated(self) -> None:
        for path, state in tuple(self._updated.items()):
            if state_of(path) != state:
                self._note(path, writes=True)
                del self._updated[path]

    def _take(self) -> dict[str, State]:
        opened, written, self._opened, self._written = self._opened, self._written, {}, set()
        self._outputs |= (written & self._data.keys()) | (written & self._expected)
        self._outputs |= set(filter(self._is_data, self._made & (opened.keys() - written)))  # a cache
        if len(self._made) < LATE_FILES:
            self._made |= written
        return {path: state for path, state in opened.items() if path not in written}

    def _audit(self, event: str, arguments: tuple[object, ...]) -> None:
        if event in FILE_EVENTS and (use := file_use(event, arguments)) and not is_checkpoint(path := use[0]):
            with suppress(OSError, ValueError):
                path = importlib.util.source_from_cache(path) if path.endswith(".pyc") and not use[1] else path
                self._scripts.discard(path)  # what is imported stays as it was
                self._named.pop(path, None)
                self._only_named.discard(path)
                if (
                    is_update := opens_for_update(event, arguments)
                    and len(self._updated) < LATE_FILES
                    and state_of(path)
                ):
                    self._updated.setdefault(path, state_of(path))
                self._note(path, use[1] and not is_update)
                self._note_listing(path, use[1] and not is_update)
        elif event in FOLDER_EVENTS and not sys._getframe(1).f_code.co_filename.startswith("<frozen importlib"):
            folder, _ = file_use("open", (arguments[0], None, os.O_RDONLY)) or (None, None)
            if folder:
                self._listings.note_listed(folder, self.began)

    def _note_listing(self, path: str, writes: bool) -> None:
        """Not of the problem's own folder, where people keep other things too."""
        if writes:
            self._note(listing_of(path), writes=True)
        elif (folder := os.path.dirname(path)) in self._listings and not path.endswith(SUFFIXES):
            is_input = self._has_read(path) and self._is_data(path) and folder != os.getcwd()
            if self._listings.is_completed_by(path, is_input, self._has_read):
                self._note(listing_of(path), writes=False)

    def _has_read(self, path: str) -> bool:
        """As an input."""
        state = self._opened.get(path)
        return self._is_input(path, state) if state else path in self._data

    def _note(self, path: str, writes: bool) -> None:
        if writes:
            if path not in self._outputs and (path in self._expected or path in self._unread):
                self._outputs.add(path)
                self.on_output(portable_name(path))
            self._watched.forget(path)
            self._written.add(path)
            self.folders_written.add(os.path.dirname(path))
            self._tell(path, None)
        elif not _SYSTEM.match(path) and (state := state_of(path)) and (before := self._opened.get(path)) != state:
            self._opened[path] = state
            if before:
                self._torn.setdefault(path, before)
            is_fresh = not self._setup and state[1] >= (self._began_loading - FILE_CLOCK_S) * 1e9
            if is_fresh and path not in self._written and not path.startswith(_PYTHON):
                self._fresh[path] = self._digest(portable_name(path))
            self._tell(path, state)

    def _tell(self, path: str, state: State | None) -> None:
        if self._follower and (use := self._use(path, state)):
            self._follower(use)

    def _use(self, path: str, state: State | None) -> Use | None:
        """A file that only a script names is too likely its output."""
        first, is_named = self._torn.get(path) or self._opened.get(path), path in self._only_named
        if not (path in self._data or (first and self._is_input(path, first))) or not self._is_data(path):
            return None
        if state is None or path in self._outputs:
            return Use(path, None, False)
        if is_named:
            return Use(path, now, True) if path in self._named_by_source and (now := state_of(path)) else None
        return Use(path, state, path in self._updated)


def opens_for_update(event: str, arguments: tuple[object, ...]) -> bool:
    """Mode "r+", in which data is often mapped and only read."""
    flags = arguments[2] if event == "open" else None
    return isinstance(flags, int) and flags & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC | os.O_APPEND) == os.O_RDWR


def _quoted_data(sources: Iterable[bytes]) -> set[str]:
    return {path for path in contents.quoted_files(b"".join(sources)) if not path.endswith(SUFFIXES)}


def _fingerprint(path: str, state: State) -> bytes:
    return digest(path) + digest(state)


BUILT_IN_HASH = digest([], 8).hex()  # of a problem that is part of this package, and has no data
