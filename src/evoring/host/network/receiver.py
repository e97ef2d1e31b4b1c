"""The receiving end of the protocol in `pieces`. It has no socket and no clock."""

import io
from collections import defaultdict

from evoring.host.network.pieces import PIECE_BYTES, Acknowledgement, Pieces, Poll, pieces_in
from evoring.model import limits

ALL_PARTIAL_BYTES = 2 * limits.MESSAGE_BYTES  # a further payload then waits at its sender
SILENT_SWEEPS = 15  # a channel is forgotten after these, by when its sender has given up


class _Partial:
    """A payload of which some pieces are here. It has room for all of them, so it can always be completed."""

    def __init__(self, size_bytes: int) -> None:
        self.size_bytes = size_bytes
        self.has = bytearray(pieces_in(size_bytes))  # a byte for each piece
        self.content = io.BytesIO(bytes(size_bytes))  # unlike a bytearray, it gives bytes without a copy

    def add(self, first: int, content: memoryview) -> None:
        count = pieces_in(len(content))
        self.has[first : first + count] = b"\1" * count
        self.content.seek(first * PIECE_BYTES)
        self.content.write(content)

    def lacking(self, most: int) -> list[int]:
        found, at = list[int](), -1
        while len(found) < most and (at := self.has.find(0, at + 1)) >= 0:
            found.append(at)
        return found


class _Channel:
    def __init__(self) -> None:
        self.below = 0  # every payload with a lower number has arrived
        self.arrived: set[int] = set()  # and so have these
        self.partial: dict[int, _Partial] = {}
        self.received_bytes = 0
        self.lacked_room = False
        self.silent_sweeps = 0

    def has(self, number: int) -> bool:
        return number < self.below or number in self.arrived

    def advance(self, at_least: int) -> None:
        self.below = max(self.below, at_least)
        while self.below in self.arrived:
            self.below += 1
        self.arrived = {number for number in self.arrived if number > self.below}


class Receiver:
    def __init__(self) -> None:
        self.partial_bytes = 0
        self._channels: defaultdict[bytes, _Channel] = defaultdict(_Channel)

    def take(self, pieces: Pieces) -> bytes | None:
        """Gives the payload that these pieces complete, and gives it only once."""
        channel, number = self._heard(pieces.channel), pieces.number
        channel.received_bytes += len(pieces.content)
        if channel.has(number):
            return None
        if number not in channel.partial:
            if len(pieces.content) == pieces.size_bytes:
                channel.arrived.add(number)
                return bytes(pieces.content)
            if self.partial_bytes >= ALL_PARTIAL_BYTES:
                channel.lacked_room = True
                return None
            channel.partial[number] = _Partial(pieces.size_bytes)
            self.partial_bytes += pieces.size_bytes
        partial = channel.partial[number]
        partial.add(pieces.first, pieces.content)
        if 0 in partial.has:
            return None
        del channel.partial[number]
        self.partial_bytes -= partial.size_bytes
        channel.arrived.add(number)
        return partial.content.getvalue()

    def answer(self, poll: Poll) -> Acknowledgement:
        channel = self._heard(poll.channel)
        channel.advance(poll.acknowledged)
        if poll.offered:  # the sender now sends whatever is wanted
            channel.lacked_room = False
        arrived, wanted, burst = [], [], poll.burst
        for number, size_bytes in poll.offered:
            if channel.has(number):
                arrived.append(number)
            elif burst and (number in channel.partial or self.partial_bytes < ALL_PARTIAL_BYTES):
                lacking = (channel.partial.get(number) or _Partial(size_bytes)).lacking(burst)
                wanted.append((number, lacking))
                burst -= len(lacking)
        progress = channel.received_bytes, channel.lacked_room
        return Acknowledgement(poll.channel, poll.round, poll.time, channel.below, arrived, wanted, *progress)

    def sweep(self) -> None:
        for name, channel in list(self._channels.items()):
            channel.silent_sweeps += 1
            if channel.silent_sweeps > SILENT_SWEEPS:
                self.partial_bytes -= sum(partial.size_bytes for partial in channel.partial.values())
                del self._channels[name]

    def _heard(self, name: bytes) -> _Channel:
        self._channels[name].silent_sweeps = 0
        return self._channels[name]
