"""A file for each call, named by its job. It is locked while the call runs, and then has its answer, synced.

So any later peer process can tell the calls that still run from those that have an answer and those that were cut off.
A disk that is full costs only this protection. Everything here blocks.
"""

import fcntl
import os
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

import msgspec

from evoring.peer.orders import Answer

decode_answer = msgspec.msgpack.Decoder(Answer).decode


def begin(folder: Path, job: int) -> int | None:
    """Gives a descriptor for `end`."""
    with suppress(OSError):
        folder.mkdir(0o700, exist_ok=True)
        descriptor = os.open(folder / str(job), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        with suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        return descriptor
    return None


def end(folder: Path, descriptor: int | None, answer: bytes) -> None:
    if descriptor is not None:
        with suppress(OSError), open(descriptor, "wb") as file:
            file.write(answer)
            file.flush()
            os.fsync(descriptor)
            fcntl.flock(descriptor, fcntl.LOCK_UN)  # a fork of user code may have it too
            _sync(folder)


def read(folder: Path, is_known: Callable[[int], bool]) -> tuple[list[Answer], int]:
    """The answers of all other jobs, and how many of those still run."""
    answers, running = list[Answer | None](), 0
    with suppress(OSError):
        for job in sorted(int(name) for name in os.listdir(folder) if name.isdecimal() and not is_known(int(name))):
            with suppress(OSError), (folder / str(job)).open("rb") as file:
                try:
                    fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                except BlockingIOError:
                    running += 1
                    continue
            answers.append(answer_of(folder, job))
    return list(filter(None, answers)), running


def has_running_calls(folder: Path) -> bool:
    """Unlike `read`, it changes nothing."""
    for path in folder.glob("*"):
        with suppress(OSError), path.open("rb") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
    return False


def answer_of(folder: Path, job: int) -> Answer | None:
    """Of a call that runs no more. The file of one that was cut off is deleted."""
    with suppress(OSError):
        if answer := answer_in(folder / str(job)):
            return answer
        (folder / str(job)).unlink()
    return None


def answer_in(path: Path) -> Answer | None:
    """If it is whole. Raises OSError."""
    with suppress(msgspec.DecodeError, UnicodeError):
        answer = decode_answer(path.read_bytes())
        if all(each.is_intact() for each in answer.parents):
            return answer
    return None


def forget(folder: Path, jobs: Collection[int]) -> bool:
    """Whether they are gone for good."""
    try:
        for job in jobs:
            (folder / str(job)).unlink(missing_ok=True)
        _sync(folder)
    except OSError as error:
        return isinstance(error, FileNotFoundError)
    return True


def _sync(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
