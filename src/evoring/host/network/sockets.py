"""Binds a peer's ports, and works out the address that others should use."""

import contextlib
import errno
import socket
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

from evoring.host.network.addresses import Address, parse_address
from evoring.model.errors import InvalidInput

BACKLOG = 1024
DATAGRAM_BUFFER_BYTES = 1024 * 1024  # a wish, which the kernel silently cuts down to its limit
FREE_PORT_ATTEMPTS = 20
ROUTES_TRIED = 8


@dataclass(frozen=True)
class Endpoint:
    """A peer's bound sockets."""

    datagrams: socket.socket
    listener: socket.socket
    advertised: Address
    seeds: tuple[str, ...]  # the addresses given to join
    bound_at: float = field(default_factory=time.monotonic)  # no other process has had the ports since

    def close(self) -> None:
        self.datagrams.close()
        self.listener.close()


def open_endpoint(listen: str, advertise: str | None = None, join: Sequence[str] = ()) -> Endpoint:
    """Port 0 takes any free port."""
    wanted = parse_address(listen, "--listen", lowest_port=0)
    advertised = None if advertise is None else parse_address(advertise, "--advertise")
    if advertised is not None and advertised.is_wildcard:
        raise InvalidInput(f"--advertise must be an address that other peers can reach, not {advertised}")
    seeds = [parse_address(seed, "--join") for seed in join]
    with contextlib.ExitStack() as opened:
        listener, datagrams = (opened.enter_context(bound) for bound in _bind_both(wanted))
        bound = Address(*listener.getsockname()[:2])
        check_reach(listen, bound, seeds)
        if advertised is None:
            advertised = _outward_address(listener.family, bound.port, seeds) if bound.is_wildcard else bound
        opened.pop_all()
    return Endpoint(datagrams, listener, advertised, tuple(join))


def listen_on(address: str, option: str) -> socket.socket:
    """A listening TCP socket."""
    wanted = parse_address(address, option, lowest_port=0)
    try:
        return _listen(wanted)
    except (OSError, UnicodeError) as error:
        raise _cannot_listen(option, wanted, error) from None


def _listen(address: Address) -> socket.socket:
    found = socket.getaddrinfo(address.host, address.port, type=socket.SOCK_STREAM)
    family, *_, resolved = min(found, key=lambda entry: entry[0] != socket.AF_INET)
    return socket.create_server(resolved, family=family, backlog=BACKLOG)


def _bind_both(address: Address, attempts: int = FREE_PORT_ATTEMPTS) -> tuple[socket.socket, socket.socket]:
    try:
        with contextlib.ExitStack() as opened:
            listener = opened.enter_context(_listen(address))
            datagrams = opened.enter_context(socket.socket(listener.family, socket.SOCK_DGRAM))
            if listener.family == socket.AF_INET6:
                datagrams.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
            for buffer in (socket.SO_RCVBUF, socket.SO_SNDBUF):
                datagrams.setsockopt(socket.SOL_SOCKET, buffer, DATAGRAM_BUFFER_BYTES)
            datagrams.bind(listener.getsockname())
            opened.pop_all()
            return listener, datagrams
    except (OSError, UnicodeError) as error:
        if address.port == 0 and attempts > 1 and _is_in_use(error):  # free for TCP, but not for UDP
            return _bind_both(address, attempts - 1)
        raise _cannot_listen("--listen", address, error) from None


def _is_in_use(error: Exception) -> bool:
    return isinstance(error, OSError) and error.errno == errno.EADDRINUSE


def _cannot_listen(option: str, address: Address, error: OSError | UnicodeError) -> InvalidInput:
    if _is_in_use(error):
        reason = "the port is in use"
    elif isinstance(error, socket.gaierror | UnicodeError):
        reason = "the host name is not known"
    elif error.errno == errno.EADDRNOTAVAIL:
        reason = "this machine has no such address"
    else:
        reason = str(error.strerror)
    return InvalidInput(f"cannot listen on {address} ({option}): {reason}")


def check_reach(listen: str, bound: Address, seeds: Sequence[Address]) -> None:
    """Such a peer would only ever hear silence. Many machines give their own name a loopback address."""
    for seed in seeds:
        if bound.ip is not None and seed.ip is not None and bound.ip.version != seed.ip.version:
            raise InvalidInput(f"--listen {listen} is IPv{bound.ip.version} and cannot reach --join {seed}")
    if bound.is_loopback and seeds and all(map(_is_remote, seeds[:ROUTES_TRIED])):
        raise InvalidInput(
            f"--listen {listen} is the loopback address {bound.host} and cannot reach --join {seeds[0]}; "
            "listen on this machine's network address, or on 0.0.0.0"
        )


def _is_remote(address: Address) -> bool:
    try:
        found = socket.getaddrinfo(*address, type=socket.SOCK_DGRAM)
    except (OSError, UnicodeError):
        return False
    return not any(Address(str(resolved[0]), 0).is_loopback for *_, resolved in found)


def _outward_address(family: socket.AddressFamily, port: int, seeds: Sequence[Address]) -> Address:
    """The address from which this machine reaches the others, or else that of its own name."""
    routes = []
    for target in (*seeds[:ROUTES_TRIED], Address(socket.gethostname(), port)):
        with contextlib.suppress(OSError, UnicodeError), socket.socket(family, socket.SOCK_DGRAM) as probe:
            probe.connect(target)  # asks the routing table; nothing is sent
            route = Address(probe.getsockname()[0], port)
            if not route.is_loopback:
                return route
            routes.append(route)
    if routes and seeds and not any(map(_is_remote, seeds[:ROUTES_TRIED])):
        return routes[0]
    raise InvalidInput("--listen names no host and none can be inferred; add --advertise HOST:PORT for the other peers")
