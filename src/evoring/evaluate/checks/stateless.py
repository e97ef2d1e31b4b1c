"""The objects that cannot be pickled, and yet hide nothing that a score could depend on."""

import copyreg
import io
import weakref
from types import CodeType, MappingProxyType
from typing import Any

STATELESS = (  # the beginnings of the names of classes whose objects hold nothing that a score could depend on
    "_thread.lock", "_thread.RLock", "threading.", "concurrent.futures.", "multiprocessing.pool.", "_queue.",
    "multiprocessing.synchronize.", "asyncio.", "uvloop.", "socket.", "ssl.", "selectors.", "ipykernel.iostream.",
    "logging.", "functools._lru_list_elem", "random.SystemRandom", "_csv.writer",
    "rich.console.Console", "rich.progress.Progress",
)  # fmt: skip


def hides_a_state(value: Any) -> bool:
    """For an object that refuses to be pickled: whether an evaluation could leave a change in it."""
    is_known = (
        isinstance(value, CodeType | MappingProxyType | property | weakref.ref) or type(value) in copyreg.dispatch_table
    )
    is_a_log = isinstance(value, io.IOBase) and (value.closed or not value.readable())
    return not (is_known or is_a_log or f"{type(value).__module__}.{type(value).__name__}".startswith(STATELESS))
