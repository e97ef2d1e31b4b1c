"""The rules of access that clients and peers share. Clients import this, so it stays light."""

import hmac
import ipaddress

RUN_HEADER = "Evoring-Run"  # the id of the run that answers, since a rescored run has the keys of the last
PEER_NAME = "peer.evoring.invalid"
"""Every peer's certificate carries this name, so a client can check it whatever address leads there."""


def is_loopback(host: str) -> bool:
    """Whether traffic with this IP address stays on the machine, and so may go without TLS."""
    try:
        return ipaddress.ip_address(host.removeprefix("::ffff:")).is_loopback
    except ValueError:
        return False


def proof(key: bytes, text: str) -> str:
    """By which a peer shows that it has a key."""
    return _signed(key, f"evoring proof {text}")


def signature(viewing_key: bytes, place: str, time: str, path: str) -> str:
    """What the dashboard sends in place of its key. It is good for one path, at one peer, for a short time."""
    return _signed(viewing_key, f"evoring request {place} {time} {path}")


def proof_at(api_token: str, challenge: str, host: str, port: int) -> str:
    """For a client that has no certificate. It names the peer's own address, so that no other process can relay it."""
    place = f"{ipaddress.ip_address(host.removeprefix('::ffff:'))} {port}"
    return proof(api_token.encode(), f"{place} {challenge}")


def viewing_key(api_token: str) -> str:
    """A token that only reads. It lasts as long as the run, so Prometheus uses it, and no link holds it."""
    return hmac.digest(api_token.encode(), b"evoring viewing key 1", "sha256")[:16].hex()


def link_key(viewing_key: bytes, address: str, time_ms: int) -> str:
    """Opens the dashboard at that address, but only of a process that had started by then.

    A link may be opened when its peer has gone and anybody has the port. Its key then opens nothing any more.
    """
    return f"{time_ms:012x}{_signed(viewing_key, f'evoring link {address} {time_ms}')[:20]}"


def _signed(key: bytes, text: str) -> str:
    return hmac.digest(key, text.encode(errors="replace"), "sha256").hex()
