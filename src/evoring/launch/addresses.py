"""Free ports that stay free while their peer starts or restarts."""

import socket
from contextlib import ExitStack, suppress

TRIES = 50


def address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def port_of(text: str) -> int:
    return int(text.rpartition(":")[2])


def reserve(host: str, wanted: int, held: ExitStack) -> int:
    """Return a port that is free for both TCP and UDP, `wanted` if possible, and hold it until `held` closes.

    The hold is a TCP socket that is bound with SO_REUSEADDR and does not listen. Linux lets the peer listen on the
    same port, but gives it neither to another search for a free port nor to an outgoing connection.
    Raises OSError, which may pass: an address is away while its link is down.
    """
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    for port in (wanted, *[0] * TRIES):
        with ExitStack() as attempt, suppress(OSError), socket.socket(family, socket.SOCK_DGRAM) as datagrams:
            stream = attempt.enter_context(socket.socket(family))
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            stream.bind((host, port))
            datagrams.bind(stream.getsockname())
            held.push(attempt.pop_all())
            return int(stream.getsockname()[1])
    raise OSError(f"no port can be opened at {host}; is it an address of this machine?")
