"""Lets small messages for one address share a datagram, which costs both ends more than most messages do.

The first payload of a burst leaves at once, and the others together at the end of the loop's turn.
"""

import asyncio
from collections.abc import Callable

from evoring.host.network.envelope import Kind
from evoring.host.network.pieces import Parcel, encode
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES

BURST_S = 0.005
ROOM_BYTES = DATAGRAM_PAYLOAD_BYTES - 5  # beside a parcel's tag and count
LENGTH_BYTES = 3  # of each payload in a parcel, at most


class Packer:
    def __init__(self, send: Callable[[str, bytes, Kind], None]) -> None:
        self._send = send
        self._loop = asyncio.get_running_loop()
        self._burst_ends = 0.0
        self._sent_to: set[str] = set()  # in this burst
        self._parcels: dict[str, tuple[list[bytes], int]] = {}  # by address, each with its size

    def send(self, address: str, payload: bytes, is_lossy: bool) -> None:
        """On a lossy link each goes by itself, so that they are not all lost together."""
        if (time := self._loop.time()) > self._burst_ends:
            self._burst_ends, self._sent_to = time + BURST_S, set()
        if address in self._sent_to and not is_lossy:
            self._gather(address, payload)
        else:
            self._sent_to.add(address)
            self._send(address, payload, Kind.DATAGRAM)

    def flush(self) -> set[str]:
        """Gives the addresses of the last burst."""
        for address in list(self._parcels):
            self._send_parcel(address)
        return self._sent_to

    def _gather(self, address: str, payload: bytes) -> None:
        more_bytes = len(payload) + LENGTH_BYTES
        if address not in self._parcels:
            self._loop.call_soon(self._send_parcel, address)
        elif self._parcels[address][1] + more_bytes > ROOM_BYTES:
            self._send_parcel(address)
        payloads, size_bytes = self._parcels.get(address, ([], 0))
        self._parcels[address] = [*payloads, payload], size_bytes + more_bytes

    def _send_parcel(self, address: str) -> None:
        payloads, _ = self._parcels.pop(address, ([], 0))
        if len(payloads) > 1:
            self._send(address, encode(Parcel(payloads)), Kind.RELIABLE)
        elif payloads:
            self._send(address, payloads[0], Kind.DATAGRAM)
