"""Decides whether workers can be forks of one process that has loaded the problem.

They can if a fork is as good as a process that loaded the problem itself. It is not if the load has left something
that a fork lacks (a thread, a child), something that forks would use together (a connection, a device, a file that it
writes or locks, shared memory), or a name that was meant for one process (its id, its slot, a temporary folder).
A wrong "no" costs only time and memory, so every doubt is settled that way.
"""

import fcntl
import functools
import mmap
import os
import random
import secrets
import stat
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from types import FrameType
from typing import Any

from evoring.evaluate import generators
from evoring.evaluate.devices import SLOT
from evoring.evaluate.inheritance import OpenFiles, descriptors
from evoring.evaluate.server import fork

_PERSONAL = {  # what these give, or do, may be meant for one process
    os: ("getpid", "urandom", "system"),
    secrets: ("token_bytes", "randbelow", "choice"),
    tempfile: ("mkdtemp", "mkstemp", "mktemp", "NamedTemporaryFile"),
    subprocess.Popen: ("__init__",),
}
_FORK_SAFE_THREAD = "jemalloc_bg_thd\n"  # pyarrow's, and so pandas's

_watching: "Sharing | None" = None


def common_memory(size: int) -> mmap.mmap:
    """For a constructor of ours: zeroed bytes that all forks are meant to share, and that so outlast each of them."""
    before = _exclusive_holdings() if _watching else set()
    memory = mmap.mmap(-1, size)
    if _watching:
        _watching.harmless |= _exclusive_holdings() - before
    return memory


def forbid() -> None:
    """For a constructor of ours whose problem every worker must load for itself."""
    if _watching:
        _watching.is_personal = True


class Sharing:
    """Load the problem while `watching`. If `prepare` then says yes, call `after_fork` in each fork."""

    def __init__(self, is_noisy: bool) -> None:
        self.is_personal = False
        self._is_noisy = is_noisy
        self.harmless = _exclusive_holdings()
        self._entropy: set[int] = set()  # that the system has given, from which numpy seeds its generators
        self._is_seeded: dict[int, bool] = {}  # by the identity of one of Python's generators
        self._global_state: Any = None  # of the module `random`, if the problem has seeded it

    @contextmanager
    def watching(self) -> Iterator[None]:
        global _watching
        state = random.getstate()
        with ExitStack() as spies:
            for owner, names in _PERSONAL.items():
                for name in names:
                    spies.enter_context(_spy(owner, name, self._note_personal))
            spies.enter_context(_spy(type(os.environb), "__getitem__", self._note_variable))  # and `os.environ`
            spies.enter_context(_spy(random, "_urandom", lambda drawn, *_: self._entropy.add(int.from_bytes(drawn))))
            spies.enter_context(_spy(random.Random, "seed", self._note_seed))
            spies.enter_context(_spy(random, "seed", lambda _, *seed: self._note_seed(None, random, *seed)))
            _watching = self
            try:
                yield
            finally:
                _watching = None
        if self._is_seeded.get(id(random)):
            self._global_state = random.getstate()
        elif random.getstate() != state:
            self.is_personal = True

    def prepare(self) -> bool:
        if self.is_personal or _exclusive_holdings() - self.harmless or _has_children() or _has_threads():
            return False
        self._files = OpenFiles()
        self._unseeded = [each for each in generators.find() if self._is_noisy or self._is_unseeded(each)]
        return True

    def after_fork(self) -> None:
        """A seeded generator keeps its state, as the fitness may depend on it. In a noisy problem none does, or each
        new worker would repeat the noise of the last."""
        self._files.reopen()
        for generator in self._unseeded:
            generators.reseed(generator)
        if self._global_state and not self._is_noisy:  # Python reseeds that one in every fork
            random.setstate(self._global_state)
        if (torch := sys.modules.get("torch")) and (self._is_noisy or torch.initial_seed() >= 2**32):
            generators.reseed_torch()

    def _is_unseeded(self, generator: Any) -> bool:
        if isinstance(generator, random.Random):
            return not self._is_seeded.get(id(generator), True)
        entropy = getattr(generator.seed_seq, "entropy", None)
        return isinstance(entropy, int) and entropy in self._entropy

    def _note_seed(self, _result: None, generator: object, seed: object = None, *_: object) -> None:
        self._is_seeded[id(generator)] = seed is not None

    def _note_variable(self, _value: str, _environment: object, name: object) -> None:
        if name == SLOT:
            self._note_personal()

    def _note_personal(self, *_: object) -> None:
        self.is_personal = self.is_personal or not is_a_librarys_own(sys._getframe())


@contextmanager
def _spy(owner: object, name: str, note: Callable[..., object]) -> Iterator[None]:
    """`note` gets the result and the arguments of each call. A module may keep the wrapper, which then does nothing."""
    function = getattr(owner, name)

    @functools.wraps(function)
    def wrapper(*arguments: object, **options: object) -> object:
        result = function(*arguments, **options)
        if _watching:
            note(result, *arguments, *options.values())
        return result

    setattr(owner, name, wrapper)
    try:
        yield
    finally:
        if getattr(owner, name) is wrapper:
            setattr(owner, name, function)


def is_a_librarys_own(frame: FrameType | None) -> bool:
    """Whether a call serves a log record, or the import of an installed package. Those expect to be forked."""
    while frame:
        if frame.f_globals.get("__name__") == "logging":
            return True
        if frame.f_code.co_name == "<module>":
            path = frame.f_code.co_filename
            return "-packages/" in path or path.startswith((os.path.dirname(os.__file__), "<frozen "))
        if frame.f_globals.get("__name__") == "evoring.evaluate.problem":
            break
        frame = frame.f_back
    return False


def _exclusive_holdings() -> set[object]:
    """The descriptors and the writable shared memory that forks could not each use as their own."""
    held: set[object] = {line for line in Path("/proc/self/maps").read_bytes().splitlines() if b" rw-s " in line}
    for descriptor, status in descriptors().items():
        with suppress(OSError):
            flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
            is_plain = flags & (os.O_ACCMODE | os.O_APPEND) in (os.O_RDONLY, os.O_WRONLY | os.O_APPEND)
            is_locked = b" WRITE " in Path(f"/proc/self/fdinfo/{descriptor}").read_bytes()
            if is_locked or not (is_plain and stat.S_ISREG(status.st_mode)):
                held.add((descriptor, status.st_ino))
    return held


def _has_children() -> bool:
    with suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return True
    return False


def _has_threads() -> bool:
    """OpenBLAS ends its threads before a fork and starts them again when it needs them, so those do not count."""
    if len(os.listdir("/proc/self/task")) == 1:
        return False
    if (pid := fork()) == 0:
        os._exit(0)
    with suppress(OSError):
        os.waitpid(pid, 0)
        return sum(each.read_text() != _FORK_SAFE_THREAD for each in Path("/proc/self/task").glob("*/comm")) > 1
    return True
