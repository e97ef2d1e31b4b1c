"""What the token's holder tells every peer. It rides on the poll of the leaders; see `termination/token.py`."""

from evoring.peer.rpc.calls import Message

Identity = tuple[int, int, int]  # a token's serial number, and the peer and incarnation that made it


class Mark(Message, frozen=True):
    identity: Identity
    travel: int  # laps and position, so that two copies compare rightly even if the ring changed between them
    hops: int
    heartbeats: int


class Heartbeat(Message, frozen=True):
    mark: Mark
    holder: int
    best_score: float | None  # the last that a majority is known to have
    run_state: bytes  # a digest
    census: bytes = b""  # an encoded request for rows; see `termination/census.py`
