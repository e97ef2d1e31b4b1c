"""Large weights in a worker: results become bundles, and parents' bundles are read when the problem asks for them.

A parent's folder is unpacked for one job alone. So nothing that user code does to it, even as root, reaches the bundle.
"""

import contextlib
import fcntl
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from pathlib import Path
from typing import BinaryIO

from msgspec.structs import replace

from evoring.evaluate import protocol
from evoring.evaluate.watch import audit
from evoring.model.candidate import Candidate, Result
from evoring.model.errors import InvalidInput
from evoring.model.record import Bundle
from evoring.system.bundles.format import BUNDLES, DRAFT, LOST, UNPACKED, BundleDamaged, open_any, path_of, require_room
from evoring.system.bundles.packing import Source, pack_weights, read_weights, unpack
from evoring.system.bundles.unread import unread


class Job:
    """What the running job has done with bundles."""

    def __init__(self) -> None:
        self.has_used_any = False
        self.fault: BundleDamaged | OSError | None = None  # it then has no outcome, even if user code catches this
        self.show_life: Callable[[], None] = lambda: None  # copying is no part of the timeout
        self.draft: Bundle | None = None
        self.folders = contextlib.ExitStack()

    def outcome(self, number: int, seconds: float, previous: int) -> protocol.Raised:
        """What a job with a `fault` has come to."""
        raised = protocol.Raised(number, str(self.fault), "", seconds, previous=previous)
        if isinstance(self.fault, BundleDamaged):
            return replace(raised, is_interrupted=True, lacks=self.fault.bundle)
        return replace(raised, blames_machine=True)

    @contextlib.contextmanager
    def using(self) -> Iterator[None]:
        self.has_used_any = True
        try:
            yield
        except (BundleDamaged, OSError) as error:
            self.fault = error
            raise

    def drop_draft(self) -> None:
        """The job has no result after all, as when it had caught `Pruned`."""
        if self.draft:
            with contextlib.suppress(OSError):
                os.unlink(audit.Unwatched(path_of(folder(), self.draft.name, DRAFT)))

    def end(self) -> None:
        self.has_used_any, self.fault, self.draft = False, None, None
        with audit.paused():
            self.folders.close()


job = Job()
current = ContextVar("job", default=job)  # each call of a breeder has its own


def with_bundle(candidate: Candidate, bundle: Bundle) -> Candidate:
    job = current.get()

    def load() -> bytes | Path:
        with _opened(bundle, job) as stream:
            return _unpacked(stream, bundle, job) if bundle.is_folder else read_weights(stream, bundle)

    return unread(candidate, bundle, load)


def source_of(files: object, weights: bytes) -> Source:
    """A loser's folder is checked too, so that whether a structure fails does not depend on its rivals."""
    if not isinstance(files, str | os.PathLike):
        raise InvalidInput(f"files must be the path of a folder, not {type(files).__name__}")
    if weights:
        raise InvalidInput("a result has either weights or files; write the weights into the folder")
    with audit.paused():
        return Source(files)


def is_here(bundle: Bundle) -> bool:
    with open_any(folder(), bundle.name, audit.Unwatched) or contextlib.nullcontext() as file:
        return file is not None


def pack(result: Result) -> Bundle:
    """For a result of `problem.score`."""
    with job.using(), audit.paused():
        if isinstance(result.files, Source):
            job.draft = result.files.pack(folder(), job.show_life)
        else:
            job.draft = pack_weights(folder(), result.weights, job.show_life)
    return job.draft


def folder() -> Path:
    return Path(os.environ.get(protocol.DATA) or os.environ[protocol.SCRATCH], BUNDLES)


class _Watched:
    def __init__(self, file: BinaryIO) -> None:
        self._file = file

    def read(self, size: int, /) -> bytes:
        job.show_life()
        try:
            return self._file.read(size)
        except OSError as error:
            if error.errno not in LOST:
                raise
            return b""


@contextlib.contextmanager
def _opened(bundle: Bundle, job: Job) -> Iterator[_Watched]:
    with job.using():
        if (file := open_any(folder(), bundle.name, audit.Unwatched)) is None:
            raise BundleDamaged(bundle, "the file is missing")
        with file:
            yield _Watched(file)


def _unpacked(stream: _Watched, bundle: Bundle, job: Job) -> Path:
    """The prefix says that these files are no input of the problem, and the lock that their user lives."""
    require_room(folder(), bundle.size)
    root = tempfile.mkdtemp(UNPACKED, protocol.SCRATCH_PREFIX, folder())
    lock = job.folders.enter_context(Path(root, "lock").open("wb"))  # noqa: SIM115
    job.folders.callback(shutil.rmtree, root, ignore_errors=True)
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.write(lock.fileno(), b"!")
    (files := Path(root, "files")).mkdir()
    job.folders.callback(shutil.rmtree, files, ignore_errors=True)  # before the lock, in case of a kill
    unpack(stream, bundle, files, is_read_only=True)
    return files
