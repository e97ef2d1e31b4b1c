"""Tells a peer that does not belong why nobody hears it.

A starting peer knocks at its seeds under a key that depends on the secret alone. A peer with that secret answers with
its terms, and the knocker compares. Any other peer can only reply, unauthenticated, that it is a stranger.

A refusal is believed only if it echoes the header of a recent knock, which nobody off the path can guess, and only
until the first good contact. So nothing can talk a peer out of a ring that it is in. A peer turns others away only once
it has been let in itself, or found nobody: otherwise one with a wrong file could stop right ones that start beside it.
"""

import asyncio
import contextlib
import hashlib
import random
import struct
import time
from collections import OrderedDict
from collections.abc import Callable, Sequence

import msgspec

from evoring.host.network.addresses import Address
from evoring.host.network.envelope import HEADER, WIRE_VERSION, Envelopes, Kind, Replayed, derive
from evoring.host.network.terms import Terms, differences, is_of_the_run_before, terms_of
from evoring.model.errors import EvoringError
from evoring.model.search import Run

SILENCE_S = 0.25
SECOND_OPINION_S = 2.0  # after a refusal, how long the silent seeds have to say otherwise
FIRST_KNOCKS_EVERY_S = 0.1
LATER_KNOCKS_EVERY_S = 1.0
OWN_RELEASE_S = 3.5  # a ring calls its absent members each second, and those it has given up every third
SEEDS_PER_ROUND = 32
KNOCKS_REMEMBERED = 1024

_ECHO = slice(2, HEADER.size)  # a knock's salt and counter
_ECHO_BYTES = HEADER.size - 2
_STRANGER = struct.Struct(f">BB{_ECHO_BYTES}s8s")  # version, kind, echo, digest of the run id; shorter than any knock
_UPGRADE_ALL = ". Stop every peer before you upgrade any, as `evoring up` does, or run the ring's release here"
_UPGRADE_THIS = ". This machine has missed an upgrade: install the ring's release here, or repeat `evoring up`"


class Refused(EvoringError):
    """The peers at the addresses to join are of another run or search."""


class Handshake:
    def __init__(
        self, run: Run, seeds: Sequence[str], send: Callable[[str, bytes], None], has_heard_ring: Callable[[], bool]
    ) -> None:
        self.last_knock = -float("inf")  # when a process of this run last knocked here, by the monotonic clock
        self.last_caller: tuple[str, int] | None = None  # whence the ring's last datagram came
        self.other_caller: tuple[str, int] | None = None  # whence the last of another wire version came
        self._run = run
        self._terms = terms_of(run)
        self._run_digest = hashlib.blake2b(run.run_id.encode(), digest_size=8).digest()
        self._envelopes = Envelopes(derive(run.secret.encode(), b"handshake"))
        self._send = send
        self._has_heard_ring = has_heard_ring
        self._seeds = dict.fromkeys(seeds)
        self._knocks: OrderedDict[bytes, str] = OrderedDict()
        self._refusals: dict[str, str] = {}
        self._other_releases: dict[str, str] = {}  # those of the refusals that come from this very run
        self._is_welcome = False
        self._turns_away = False
        self._news = asyncio.Event()

    async def enter(self) -> None:
        """Return at the first good answer, or after a short silence. Raises Refused."""
        await self._knock_until(lambda: bool(self._refusals), SILENCE_S, FIRST_KNOCKS_EVERY_S)
        await self._weigh_refusals()
        self._turns_away = True

    async def await_own_release(self, last_seen: Sequence[str]) -> None:
        """Before a folder is converted, which cannot be undone. Raises Refused if only another release answers.

        So it waits longer than `enter`, and also knocks at whoever calls, since a ring looks for its absent members.
        """
        seeds, self._seeds = self._seeds, self._seeds | dict.fromkeys(last_seen)
        for _ in range(int(OWN_RELEASE_S / FIRST_KNOCKS_EVERY_S)):
            if self._is_welcome or self._has_heard_ring():
                break
            if self.other_caller:
                self._seeds[str(Address(*self.other_caller[:2]))] = None
            self._knock()
            await asyncio.sleep(FIRST_KNOCKS_EVERY_S)
        else:
            for seed, reason in self._other_releases.items():
                raise Refused(f"cannot join the peer at {seed}: {reason}. This peer's folder has not been changed")
        self._seeds = seeds
        self._refusals = {seed: reason for seed, reason in self._refusals.items() if seed in seeds}

    async def keep_knocking(self) -> None:
        """After `enter`: return at the first good contact, whenever that is. Raises Refused."""
        await self._knock_until(lambda: bool(self._refusals), float("inf"), LATER_KNOCKS_EVERY_S)
        await self._weigh_refusals()

    async def announce(self) -> None:
        """Keeps knocking until it is cancelled, and heeds no answer. Peers that are about to exit then stay.

        It may have no seed but itself. The ring keeps calling its absent members, so it knocks at the last caller too.
        """
        while True:
            await asyncio.sleep(LATER_KNOCKS_EVERY_S)
            callers = [str(Address(*self.last_caller[:2]))] if self.last_caller else []
            for address in (*self._some_seeds(), *callers):
                self._send(address, self._envelopes.seal(Kind.KNOCK, self._terms.fingerprint))

    def receive(self, datagram: bytes) -> bytes | None:
        """Take a datagram that is not the ring's, and perhaps give a reply for its sender."""
        if len(datagram) < _STRANGER.size:
            return None
        with contextlib.suppress(Replayed):
            if datagram[1] == Kind.KNOCK:
                return self._on_knock(datagram)
            if datagram[1] == Kind.ANSWER:
                self._on_answer(datagram)
            elif datagram[1] == Kind.STRANGER:
                self._on_stranger(datagram)
        return None

    @property
    def _is_settled(self) -> bool:
        return self._is_welcome or not self._seeds or self._has_heard_ring()

    def _everyone_refused(self) -> bool:
        return self._refusals.keys() >= self._seeds.keys()

    async def _weigh_refusals(self) -> None:
        if self._refusals:
            await self._knock_until(self._everyone_refused, SECOND_OPINION_S, 2 * FIRST_KNOCKS_EVERY_S)
            if not self._is_settled:
                seed, reason = next(iter(self._refusals.items()))
                raise Refused(f"cannot join the peer at {seed}: {reason}")

    async def _knock_until(self, enough: Callable[[], bool], limit_s: float, every_s: float) -> None:
        """Counts rounds, not time, so that a starved process still gets to read the answers."""
        waited_s = 0.0
        while waited_s < limit_s and not (self._is_settled or enough()):
            self._knock()
            pause_s = min(every_s, limit_s - waited_s)
            waited_s += pause_s
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(pause_s):
                    while not (self._is_settled or enough()):
                        self._news.clear()
                        await self._news.wait()

    def _some_seeds(self) -> list[str]:
        return random.sample(list(self._seeds), min(SEEDS_PER_ROUND, len(self._seeds)))

    def _knock(self) -> None:
        for seed in self._some_seeds():
            knock = self._envelopes.seal(Kind.KNOCK, self._terms.fingerprint)
            self._knocks[knock[_ECHO]] = seed
            if len(self._knocks) > KNOCKS_REMEMBERED:
                self._knocks.popitem(last=False)
            self._send(seed, knock)

    def _on_knock(self, knock: bytes) -> bytes | None:
        if self._envelopes.is_own(knock):
            self._seeds.pop(self._knocks.pop(knock[_ECHO], ""), None)  # that seed is this peer, by another name
            self._news.set()
            return None
        fingerprint = self._envelopes.open(knock)
        if fingerprint == self._terms.fingerprint:
            self.last_knock = time.monotonic()
        elif not self._turns_away:
            return None
        if fingerprint is None:
            return _STRANGER.pack(WIRE_VERSION, Kind.STRANGER, knock[_ECHO], self._run_digest)
        return self._envelopes.seal(Kind.ANSWER, knock[_ECHO] + msgspec.msgpack.encode(self._terms))

    def _on_answer(self, answer: bytes) -> None:
        if (payload := self._envelopes.open(answer)) is None:
            return
        try:
            theirs = msgspec.msgpack.decode(payload[_ECHO_BYTES:], type=Terms)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return
        if (seed := self._knocks.pop(payload[:_ECHO_BYTES], None)) is None:
            return
        if theirs.fingerprint == self._terms.fingerprint:
            self._is_welcome = True
        elif not is_of_the_run_before(self._run, theirs):  # its launcher needs this peer up, to fetch the word
            self._refusals[seed] = f"its run file differs from this one: {differences(self._run, theirs)}"
        self._news.set()

    def _on_stranger(self, reply: bytes) -> None:
        version, _, echo, run_digest = _STRANGER.unpack_from(reply)
        if (seed := self._knocks.pop(echo, None)) is None:
            return
        if version != WIRE_VERSION:
            self._refusals[seed] = f"it speaks wire version {version}, and this version of evoring {WIRE_VERSION}"
            if run_digest == self._run_digest:
                self._refusals[seed] += _UPGRADE_ALL if version < WIRE_VERSION else _UPGRADE_THIS
                self._other_releases[seed] = self._refusals[seed]
        elif run_digest != self._run_digest:
            self._refusals[seed] = "it belongs to another run, with another secret"
        else:
            self._refusals[seed] = "its secret is not the one in this run file"
        self._news.set()
