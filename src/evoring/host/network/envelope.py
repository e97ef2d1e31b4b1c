"""Encrypts and authenticates what peers send, with no handshake and no socket in sight.

Every process draws a random salt, and its key follows from that salt and the ring's key. Under that key a counter is
the nonce, so no nonce is ever used twice, however long the run. A receiver derives the sender's key from the salt in
the header, and remembers which counters it has seen.

A receiver that restarts has forgotten them, so it also asks each sender which counters are new; see `challenges`. For
that, a salt begins with its process's port.
"""

import bisect
import enum
import os
import struct
import time
from collections import OrderedDict, deque
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from evoring.model import limits

WIRE_VERSION = 7
SALT_BYTES = 16
TAG_BYTES = 16
HEADER = struct.Struct(f">BB{SALT_BYTES}sQ")  # version, kind, salt, counter; the last 12 bytes are the nonce
SALT = slice(2, 2 + SALT_BYTES)
OVERHEAD_BYTES = HEADER.size + TAG_BYTES
REKEY_BYTES = 2**36  # a sixth of what TLS 1.3 lets one AES-GCM key seal; large weights reach it within a day
REPLAY_WINDOW = 8192  # of the sender's envelopes, to all receivers
SENDERS = 2 * limits.PEERS

_NONCE = slice(HEADER.size - 12, HEADER.size)
_WINDOW_MASK = (1 << REPLAY_WINDOW) - 1


class Kind(enum.IntEnum):
    # The first two keep their numbers and their headers in every version, so that any two can say that they differ.
    KNOCK = 1
    STRANGER = 2
    ANSWER = 3
    DATAGRAM = 4
    HELLO = 5
    SEED_DATAGRAM = 6
    SEED_HELLO = 7
    RELIABLE = 8
    SEED_RELIABLE = 9
    STREAM = 10
    SEED_STREAM = 11
    CHALLENGE = 12
    RESPONSE = 13
    REACH = 14


_UNBOUND = {
    Kind.DATAGRAM: Kind.SEED_DATAGRAM,
    Kind.HELLO: Kind.SEED_HELLO,
    Kind.RELIABLE: Kind.SEED_RELIABLE,
    Kind.STREAM: Kind.SEED_STREAM,
}


def derive(key: bytes, purpose: bytes, salt: bytes | None = None) -> bytes:
    return HKDF(SHA256(), 32, salt, b"evoring %d %s" % (WIRE_VERSION, purpose)).derive(key)


def port_in(salt: bytes) -> int:
    return int.from_bytes(salt[:2])


class ReplayWindow:
    __slots__ = ("_highest", "_seen")

    def __init__(self) -> None:
        self._highest = -1
        self._seen = 0  # bit i: the counter `_highest - i`

    def admit(self, counter: int) -> bool:
        """True only the first time, and never for a counter too old to tell."""
        age = self._highest - counter
        if age < 0:
            self._seen = (self._seen << -age | 1) & _WINDOW_MASK if -age < REPLAY_WINDOW else 1
            self._highest = counter
            return True
        if age >= REPLAY_WINDOW or self._seen >> age & 1:
            return False
        self._seen |= 1 << age
        return True


class _Sender(NamedTuple):
    cipher: AESGCM
    window: ReplayWindow


class Envelopes:
    """Seals this process's envelopes, and opens those of everyone who has the same key."""

    def __init__(self, key: bytes, senders: int | None = None, port: int = 0) -> None:
        self.most_senders = senders or SENDERS
        self.salt = port.to_bytes(2) + os.urandom(SALT_BYTES - 2)
        self._sealed_at = deque[float](maxlen=REPLAY_WINDOW)
        self._key = key
        self._cipher = self._cipher_of(self.salt)
        self._counter = 0
        self._senders: OrderedDict[bytes, _Sender] = OrderedDict()

    def seal(self, kind: Kind, payload: bytes, context: bytes = b"") -> bytes:
        """`context` is not sent, but only a receiver that supplies the same can open the envelope."""
        self._counter += 1
        self._sealed_at.append(time.monotonic())
        header = HEADER.pack(WIRE_VERSION, kind, self.salt, self._counter)
        return header + self._cipher.encrypt(header[_NONCE], payload, header + context)

    def open(self, envelope: bytes, context: bytes = b"") -> bytes | None:
        """None unless it is authentic. Raises Replayed if it is, but has been opened before."""
        if len(envelope) < OVERHEAD_BYTES or envelope[0] != WIRE_VERSION:
            return None
        header = envelope[: HEADER.size]
        _, _, salt, counter = HEADER.unpack(header)
        sender = self._senders.get(salt) or _Sender(self._cipher_of(salt), ReplayWindow())
        try:
            payload = sender.cipher.decrypt(header[_NONCE], envelope[HEADER.size :], header + context)
        except InvalidTag:
            return None
        if not sender.window.admit(counter):
            raise Replayed
        self._senders[salt] = sender
        self._senders.move_to_end(salt)
        if len(self._senders) > self.most_senders:
            self._senders.popitem(last=False)
        return payload

    def counter_at(self, monotonic_s: float) -> int:
        """The highest that was in use by then, or a later one if that is too long ago."""
        return self._counter - len(self._sealed_at) + bisect.bisect_right(self._sealed_at, monotonic_s)

    def is_own(self, envelope: bytes) -> bool:
        return envelope[SALT] == self.salt

    def _cipher_of(self, salt: bytes) -> AESGCM:
        return AESGCM(derive(self._key, b"sender", salt))


class Replayed(Exception):
    pass


class StreamCipher:
    """One direction of one connection. Its key is random and travels in the hello; frames are numbered implicitly."""

    KEY_BYTES = 32

    def __init__(self, key: bytes) -> None:
        self._key = key
        self._cipher = AESGCM(key)
        self._frames = 0
        self._bytes_under_key = 0

    def seal(self, payload: bytes) -> bytes:
        nonce = self._advance(len(payload) + TAG_BYTES)
        return self._cipher.encrypt(nonce, payload, None)

    def open(self, frame: bytes | memoryview) -> bytes | None:
        nonce = self._advance(len(frame))
        try:
            return self._cipher.decrypt(nonce, frame, None)
        except InvalidTag:
            return None

    def _advance(self, frame_bytes: int) -> bytes:
        """The next frame's nonce. Both ends count alike, and so change the key at the same frame."""
        if self._bytes_under_key >= REKEY_BYTES:
            self._key = derive(self._key, b"next key")
            self._cipher, self._bytes_under_key = AESGCM(self._key), 0
        self._bytes_under_key += frame_bytes
        self._frames += 1
        return self._frames.to_bytes(12)


class Postmaster:
    """Envelopes of the ring proper, each bound to the address that it is for, so it cannot be replayed at another peer.

    A seed, an address given to join, may be any alias of its peer, which then cannot supply it. Those go unbound.
    """

    def __init__(self, key: bytes, own_address: str, seeds: frozenset[str], senders: int | None = None) -> None:
        self.has_heard_another_peer = False
        self.envelopes = Envelopes(key, senders, int(own_address.rpartition(":")[2]))
        self._own_address = own_address.encode()
        self.seeds = seeds

    def seal(self, address: str, payload: bytes, kind: Kind = Kind.DATAGRAM) -> bytes:
        if address in self.seeds:
            return self.envelopes.seal(_UNBOUND[kind], payload)
        return self.envelopes.seal(kind, payload, address.encode())

    def is_own(self, envelope: bytes) -> bool:
        return self.envelopes.is_own(envelope)

    def open(self, envelope: bytes, kind: Kind = Kind.DATAGRAM) -> bytes | None:
        if len(envelope) < OVERHEAD_BYTES or envelope[1] not in (kind, _UNBOUND[kind]):
            return None
        try:
            payload = self.envelopes.open(envelope, self._own_address if envelope[1] == kind else b"")
        except Replayed:
            return None
        if not self.has_heard_another_peer and payload is not None:
            self.has_heard_another_peer = not self.envelopes.is_own(envelope)
        return payload
