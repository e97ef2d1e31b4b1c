"""Notices that a problem starts programs, whose use of files evoring can only guess."""

import os
import sys
from collections.abc import Callable
from types import FrameType

from evoring.evaluate.watch import audit
from evoring.evaluate.watch.audit import Unwatched, Use

REPORT = "EVORING_STARTS"  # in the environment: a file that a worker makes once its problem has started one
TOO_LATE = (
    "the noisy problem has started a program, which `init` did not see: under [problem], set `isolated = true` and "
    "fork the run, or set `isolated = false` and resume it. In the project itself, an edit that only a program reads "
    "can change scores unseen"
)
_STARTERS = "subprocess", "os", "asyncio"  # they start one for their caller
# With these, libraries look at the machine or for other libraries.
_LOOKS = "lscpu", "nproc", "uname", "sysctl", "getconf", "nvidia-smi", "rocm-smi", "ldconfig", "file", "fc-list"


def is_own() -> bool:
    """For a listener that hears of a program: whether the user's own code starts it, and not a library."""
    frame: FrameType | None = sys._getframe(1)
    while frame and frame.f_code.co_filename.startswith(audit.OURS):
        frame = frame.f_back
    while frame and str(frame.f_globals.get("__name__")).partition(".")[0] in _STARTERS:
        frame = frame.f_back
    if frame is None or str(frame.f_globals.get("__name__")).startswith(("threading", "concurrent.", "multiproc")):
        return True  # as in `pool.map(subprocess.run, commands)`
    return not (audit.is_installed(file := frame.f_code.co_filename) or file.startswith("<frozen "))


def serves_an_import() -> bool:
    """Whether an installed package is being imported. Many ask a program about the machine then."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_code.co_name != "<module>":
        frame = frame.f_back
    return bool(frame and audit.is_installed(file := frame.f_code.co_filename) and not file.startswith(audit.OURS))


def reporter(file: str) -> Callable[[Use, str], None]:
    """A listener. A library that drives a solver counts too."""
    is_a_librarys = False

    def note(use: Use, path: str) -> None:
        nonlocal is_a_librarys
        has_started = is_own() if use is Use.RUN else is_a_librarys and os.path.basename(path) not in _LOOKS
        is_a_librarys = use is Use.RUN and not serves_an_import()  # the command's first word comes next
        if has_started:
            os.close(os.open(Unwatched(file), os.O_WRONLY | os.O_CREAT, 0o600))

    return note
