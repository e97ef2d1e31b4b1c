"""A function that asks whether a file exists, and is told that it does not, depends on that as if it had opened it."""

import functools
import os
import sys
from typing import Any

from evoring.evaluate.watch.audit import is_installed


def announce() -> None:
    """From now on, in this process. Python has no audit event for such a question, so it gets that of a failed read."""
    plain = os.stat

    @functools.wraps(plain)
    def stat(path: Any, **options: Any) -> os.stat_result:
        try:
            return plain(path, **options)
        except FileNotFoundError:
            frame = sys._getframe(1)
            while frame.f_back and frame.f_globals.get("__name__", "").partition(".")[0] in ("genericpath", "pathlib"):
                frame = frame.f_back
            if not (options.get("dir_fd") or is_installed(file := frame.f_code.co_filename) or "<frozen " in file):
                sys.audit("open", path, "r", os.O_RDONLY)
            raise

    for functions in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
        functions.add(stat)
    os.stat = stat
