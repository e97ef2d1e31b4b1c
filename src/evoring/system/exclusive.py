"""Names that only one holder on this machine can have, for things that the kernel would let several share."""

import errno
import socket
from contextlib import ExitStack


def take(name: str, held: ExitStack) -> bool:
    """Take the name until `held` closes or this process ends, unless another has it.

    It is an abstract socket's name, which needs no clean-up, and which like a port belongs to a network namespace.
    """
    with ExitStack() as attempt:
        try:
            attempt.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0evoring-{name}")
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            return False
        held.push(attempt.pop_all())
    return True
