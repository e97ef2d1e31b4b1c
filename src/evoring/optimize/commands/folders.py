"""The folder of one evaluation, and the last few of those that have failed."""

import fcntl
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from evoring.evaluate.isolation.leftovers import is_own_folder
from evoring.evaluate.project.contents import digest, own_cache
from evoring.evaluate.protocol import DATA, SCRATCH_PREFIX, TRIALS
from evoring.evaluate.trials.checkpoints import remove_tree
from evoring.evaluate.watch import audit

WORK = "work"  # the copy of the template. The program's output and temporary files lie beside it
KEPT = 5


def _prefix() -> str:
    """Locks may not reach other machines."""
    return f"{SCRATCH_PREFIX}{digest(os.uname().nodename, 2).hex()}-"


@contextmanager
def fresh() -> Iterator[Path]:
    """If the worker is killed, its server removes this; see `evaluate.workers.temporary`."""
    with tempfile.TemporaryDirectory(prefix=_prefix(), ignore_cleanup_errors=True) as name:
        lock = os.open(name, os.O_RDONLY)
        try:
            fcntl.flock(lock, fcntl.LOCK_SH)
            Path(name, WORK).mkdir()
            yield Path(name)
        finally:
            os.close(lock)


def sweep() -> None:
    """Removes those whose server was killed too, as by a power cut."""
    with audit.paused():
        for work in Path(tempfile.gettempdir()).glob(f"{_prefix()}*/{WORK}"):
            with suppress(OSError):
                lock = os.open(work.parent, os.O_RDONLY | os.O_DIRECTORY)
                try:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    if is_own_folder(work.parent):
                        remove_tree(work.parent)
                finally:
                    os.close(lock)


def keep(folder: Path) -> str:
    """In the peer's folder. `try` has none that lasts. Gives a sentence that says where."""
    place = Path(os.environ[DATA] if TRIALS in os.environ else own_cache(), "failed").absolute()
    target = place / f"{time.strftime('%Y%m%dT%H%M%S', time.gmtime())}.{time.time_ns() % 10**9:09}"
    with audit.paused():
        try:
            place.mkdir(0o700, parents=True, exist_ok=True)
            for old in sorted(place.iterdir())[: 1 - KEPT]:
                remove_tree(old)
            shutil.move(folder / WORK, target)
            for name in ("stdout", "stderr"):
                shutil.move(folder / name, target / f"evoring-{name}.txt")
        except OSError as error:
            remove_tree(target)
            return f"Its folder could not be kept in {place} ({type(error).__name__})."
    return f"Its folder is {target} on {os.uname().nodename}, until {KEPT} more have failed there."
