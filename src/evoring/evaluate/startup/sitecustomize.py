"""Makes a Python program that the problem starts append the files that it uses to its worker's log; see `scripts`.

It runs in any Python from 3.8, so it imports nothing of evoring, and little else.
"""

from __future__ import annotations

import os
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any

VARIABLE = "EVORING_USES"  # the path of the log, and its identity
_TAKES_ARGS, _TAKES_KEYWORDS = 4, 8  # flags of a code object


def looks_for_packages(frame: FrameType) -> bool:
    """An import lists the folders of `sys.path`, and so does a search for plugins. That does not make them data."""
    is_metadata = frame.f_globals.get("__name__") in ("importlib.metadata", "importlib_metadata")
    return is_metadata or frame.f_code.co_filename.startswith("<frozen importlib")


def is_chosen(path: str, frame: FrameType | None, is_installed: Callable[[str], bool]) -> bool:
    """Whether the user's code opens the path itself, or has passed it or a hidden folder above it to a library."""
    called = None
    while frame and (is_installed(file := frame.f_code.co_filename) or file.startswith("<frozen ")):
        called, frame = frame, frame.f_back
    if not (frame and called):
        return bool(frame)
    code = called.f_code
    values: list[object] = []
    count = code.co_argcount + code.co_kwonlyargcount
    count += bool(code.co_flags & _TAKES_ARGS) + bool(code.co_flags & _TAKES_KEYWORDS)
    for value in map(called.f_locals.get, code.co_varnames[:count]):
        value = [*value.values()] if type(value) is dict else value
        values += value if isinstance(value, (list, tuple)) else [value]
    given = (os.path.abspath(os.path.expanduser(each)) for each in values if isinstance(each, (str, os.PathLike)))
    return any(f"{path}/".startswith(f"{each}/") and "/." not in path[len(each) :] for each in given)


def identity(path: str) -> str:
    """The log's path holds the numbers of a process and a descriptor, which may come to stand for another file."""
    status = os.stat(path)
    return f"{status.st_dev}:{status.st_ino}:{status.st_nlink}"


def _report_to(log: str, expected: str) -> None:
    libraries = os.path.dirname(os.__file__), os.path.dirname(os.path.dirname(os.path.dirname(__file__))) + "/"
    reported: set[tuple[str, int, str]] = set()

    def is_installed(path: str) -> bool:
        return f"{path}/".startswith(libraries) or "-packages/" in f"{path}/"

    def report(event: str, name: Any, flags: int, frame: FrameType) -> None:
        path = os.path.abspath(os.fsdecode(name))
        if (
            path != log
            and not is_installed(path)
            and (event, flags, path) not in reported
            and identity(log) == expected
        ):
            is_own = "/." in path and is_chosen(path, frame, is_installed)
            descriptor = os.open(log, os.O_WRONLY | os.O_APPEND)
            try:
                os.write(descriptor, os.fsencode(f"{event} {flags} {is_own:d} {path}\0"))
            finally:
                os.close(descriptor)
            reported.add((event, flags, path))

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        try:
            if event == "open":
                report(event, arguments[0], arguments[2], sys._getframe(1))
            elif event == "os.rename":
                report("open", arguments[1], os.O_WRONLY, sys._getframe(1))
            elif event == "os.remove" and arguments[1] in (-1, None):
                report(event, arguments[0], 0, sys._getframe(1))
            elif event in ("os.listdir", "os.scandir") and not looks_for_packages(sys._getframe(1)):
                report(event, arguments[0] or ".", 0, sys._getframe(1))
        except Exception:  # a descriptor, a bad argument or a worker that has gone must not fail the program
            return

    sys.addaudithook(hook)


if __name__ == "sitecustomize":
    if VARIABLE in os.environ:
        _report_to(*os.environ[VARIABLE].partition(" ")[::2])
    sys.path[:] = [each for each in sys.path if each != os.path.dirname(__file__)]
    _this = sys.modules.pop(__name__)
    try:
        __import__(__name__)  # the one that this one hides
    except ImportError:
        sys.modules[__name__] = _this
