"""Free ports that stay free while their peer starts or restarts."""

import ipaddress
import socket
from contextlib import ExitStack, suppress

from evoring.model.errors import InvalidInput
from evoring.system import exclusive

TRIES = 50


def address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def port_of(text: str) -> int:
    return int(text.rpartition(":")[2])


def own_address(host: str, option: str) -> str:
    """Debian resolves a machine's own name to 127.0.1.1, at which no other machine can reach it."""
    try:
        address = str(socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)[0][4][0])
    except (OSError, UnicodeError) as error:
        raise InvalidInput(f"{option} {host} cannot be resolved: {error}") from None
    if ipaddress.ip_address(address).is_unspecified:
        raise InvalidInput(f"{option} is the address at which others reach this machine, which {host} is not")
    if ipaddress.ip_address(address).is_loopback and host not in (address, "localhost"):
        raise InvalidInput(
            f"{option} {host} means {address} here, which no other machine can reach; give this machine's network "
            "address, or 127.0.0.1 for a ring that stays on it"
        )
    with ExitStack() as held:
        reserve(address, 0, held)  # refuses an address that this machine does not have
    return address


def check_ports(port: int, http_port: int, peers: int) -> None:
    if port and http_port and abs(port - http_port) < peers:
        raise InvalidInput(f"--port and --http-port must be at least {peers} apart, for {peers} peers")


def reserve(host: str, wanted: int, held: ExitStack) -> int:
    """Return a port that is free for both TCP and UDP, `wanted` if possible, and hold it until `held` closes.

    The hold is a TCP socket that is bound with SO_REUSEADDR and does not listen. Linux lets the peer listen on the
    same port, but gives it neither to another search for a free port nor to an outgoing connection. It would let a
    second launcher hold a port that it asks for by number, so the hold includes an exclusive name.
    Raises OSError, which may pass: an address is away while its link is down.
    """
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    for port in (wanted, *[0] * TRIES):
        with ExitStack() as attempt, suppress(OSError), socket.socket(family, socket.SOCK_DGRAM) as datagrams:
            stream = attempt.enter_context(socket.socket(family))
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            stream.bind((host, port))
            datagrams.bind(stream.getsockname())
            ip, bound = stream.getsockname()[:2]
            if exclusive.take(f"port-{address(ip, bound)}", attempt):
                held.push(attempt.pop_all())
                return int(bound)
    raise OSError(f"no port can be opened at {host}; is it an address of this machine?")
