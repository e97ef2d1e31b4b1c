"""Tells whether another process, such as a server, may use files for this one.

Native code connects with no event. So it is enough that the process has the means, and once is enough for good.
"""

import os
import stat
from contextlib import suppress

from evoring.evaluate.project.contents import family, mapped
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.audit import Unwatched, Use

SYMBOL_BYTES = 2**24  # a library names the functions that it needs near its start


class Helpers:
    def __init__(self) -> None:
        self.are_possible = False
        self._seen = {path for path in mapped() if not audit.is_installed(path)}  # Python itself, and libc
        self._written: set[str] = set()

    def note(self, use: Use, path: str) -> None:
        """For a file that is not watched. An answer may come through a pipe, or a file that another has written."""
        if use in (Use.WRITE, Use.APPEND, Use.REPLACE):
            self._written.add(path)
        elif use in (Use.READ, Use.UPDATE, Use.CONNECT) and path not in self._written:
            with suppress(OSError):
                file = os.stat(path)
                is_news = use is not Use.READ or (
                    stat.S_ISREG(file.st_mode) and file.st_mtime_ns >= audit.call_began_ns
                )
                self.are_possible |= is_news or stat.S_ISFIFO(file.st_mode)

    def after_a_call(self, has_met_others: bool) -> bool:
        """The search is dear, so it waits until another process has used the project."""
        self._written.clear()
        self.are_possible |= audit.has_connected
        if has_met_others and not self.are_possible:
            new = mapped() - self._seen
            self._seen |= new
            self.are_possible = len(list(family(os.getpid()))) > 1 or any(map(_can_connect, new))
        return self.are_possible


def _can_connect(path: str) -> bool:
    """Python's own modules tell the audit hook, and `hashlib` loads OpenSSL."""
    name = os.path.basename(path)
    if ".so" not in name or "/lib-dynload/" in path or name.startswith(("libcrypto", "libssl", "libuuid")):
        return False
    with suppress(OSError), open(Unwatched(path), "rb") as file:
        return b"socket\0" in file.read(SYMBOL_BYTES)
    return True
