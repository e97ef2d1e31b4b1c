"""Free ports that stay free while their peer starts or restarts."""

import ipaddress
import socket
from collections.abc import Sequence
from contextlib import ExitStack, suppress

from evoring.model.errors import InvalidInput
from evoring.system import exclusive

TRIES = 50
PEERS_ASKED = 4
CONNECT_S = 0.5


def address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def port_of(text: str) -> int:
    return int(text.rpartition(":")[2])


def own_address(host: str, option: str, peers: Sequence[str] = ()) -> str:
    """Of a name with both kinds of address, the kind that `peers` use, or else IPv4.

    Debian resolves a machine's own name to 127.0.1.1, at which no other machine can reach it.
    """
    try:
        found = _addresses_of(host)
    except (OSError, UnicodeError) as error:
        raise InvalidInput(f"{option} {host} cannot be resolved: {error}") from None
    found = [
        each for each in found if not ((ip := ipaddress.ip_address(each)).is_loopback or ip.is_link_local)
    ] or found
    wants_ipv6 = len({":" in each for each in found}) > 1 and _use_ipv6(peers[:PEERS_ASKED])
    address = min(found, key=lambda each: (":" in each) != wants_ipv6)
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


def _addresses_of(host: str) -> list[str]:
    return [str(each[4][0]) for each in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)]


def _use_ipv6(peers: Sequence[str]) -> bool:
    """The first that listens decides. If none does yet, their addresses do."""
    lead = 0
    for peer in peers:
        with suppress(OSError, ValueError):
            kinds = {":" in each: each for each in _addresses_of(peer.rpartition(":")[0].strip("[]"))}
            for is_ipv6, ip in kinds.items():
                lead += 1 if is_ipv6 else -1
                with suppress(OSError), socket.create_connection((ip, port_of(peer)), CONNECT_S):
                    return is_ipv6
    return lead > 0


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
