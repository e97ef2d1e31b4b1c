"""The messages of the reliable transport, which carries every payload that is too large for one datagram.

A sender keeps a *channel* for each address. The channel numbers its payloads, cuts them into *pieces*, and keeps each
payload until the receiver has acknowledged it. The sender asks for acknowledgements with a *poll*, and only polls are
repeated on a timer. So a slow link or a paused receiver is never sent a piece twice.

Pieces have two carriers, and the receiver does not care which one brought a piece. TCP is the usual one, because the
kernel then does the work for each packet and controls congestion. But TCP takes every loss for congestion, and all but
stops where a fifth of the packets are lost. The channel then sends datagrams, in rounds: each acknowledgement names the
pieces that the receiver wants next. Acknowledgements are always datagrams, and so is every poll on a timer.

Every piece and poll describes itself, so a receiver that has restarted needs no handshake. Payloads arrive whole, but
in any order, and one that was not acknowledged may reach a receiver's next process too.
"""

from collections.abc import Callable

import msgspec

PIECE_BYTES = 1060  # with its header, within DATAGRAM_PAYLOAD_BYTES
FRAME_PIECES = 128  # in one frame of a connection. A short payload waits for the end of a frame, not of a payload
FRAME_BYTES = (FRAME_PIECES + 1) * PIECE_BYTES  # with room for the header and the tag


class Message(msgspec.Struct, array_like=True, frozen=True):
    channel: bytes  # random


class Pieces(Message, frozen=True, tag=0):
    """One or more consecutive pieces of a payload."""

    number: int  # of the payload
    size_bytes: int  # of the payload
    first: int
    content: memoryview


class Poll(Message, frozen=True, tag=1):
    reply_to: str
    round: int
    time: float
    acknowledged: int  # the sender has no payload with a lower number
    offered: list[tuple[int, int]]  # the number and size of payloads, most urgent first; none while TCP carries them
    burst: int  # how many of their pieces the receiver may ask for
    is_lossy: bool  # pieces of the last round were lost


class Acknowledgement(Message, frozen=True, tag=2):
    round: int  # this and the time are the poll's
    time: float
    below: int  # every payload with a lower number has arrived
    arrived: list[int]  # and so have these of the offered ones
    wanted: list[tuple[int, list[int]]]  # offered payloads, each with the pieces to send next
    received_bytes: int  # on this channel so far, which shows whether a long payload is moving
    lacked_room: bool  # the receiver has discarded pieces, which TCP will not send again


class Parcel(msgspec.Struct, array_like=True, frozen=True, tag=3):
    """Small payloads that share a datagram. They are neither acknowledged nor repeated."""

    payloads: list[bytes]


def pieces_in(size_bytes: int) -> int:
    return -(-size_bytes // PIECE_BYTES)


encode = msgspec.msgpack.Encoder().encode
decode: Callable[[bytes], Pieces | Poll | Acknowledgement | Parcel] = msgspec.msgpack.Decoder(
    Pieces | Poll | Acknowledgement | Parcel
).decode
