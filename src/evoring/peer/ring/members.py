"""This peer's view of the roster: each peer's boot and address, and whether it can be reached.

Rows merge by (boot, version), so news may come in any order. An accusation makes the version odd; only the
accused makes it even again. Besides, a peer is *silent* if this peer alone cannot reach it. A wrong view
costs time and spare copies, never an answer.
"""

import hashlib
import itertools
import struct
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from random import Random

import msgspec

from evoring.peer.ring import placement
from evoring.peer.waiting import now

TIE_BREAK_BITS = 24
BUCKETS = 32
NEWS_ROWS = 10  # what fits in a datagram beside a ballot


class Presence(msgspec.Struct, array_like=True, frozen=True, gc=False):
    peer: int
    boot: int
    version: int
    address: str
    host: str

    @property
    def up(self) -> bool:
        return self.version % 2 == 0

    def accused(self) -> "Presence":
        return msgspec.structs.replace(self, version=self.version | 1)


class Members:
    def __init__(self, size: int, me: int, address: str, host: str, rng: Random, copies: int) -> None:
        self.size = size
        self.me = me
        self.majority = placement.majority(size)
        self.order = placement.ring_order(size)
        self.positions = placement.positions(size)
        self.rows: list[Presence | None] = [None] * size
        self.silent: dict[int, None] = {}
        self.suspects: set[int] = set()  # alive as far as anyone knows, but being checked
        self.digest = 0  # of all rows
        self.digests = [0] * BUCKETS  # of the rows of every 32nd peer
        self.boots_digest = 0  # of the boots alone: the crash vector, as ballots compare it
        self.listeners: list[Callable[[int], None]] = []  # told of a peer that came, went or rebooted
        self.on_contradiction: Callable[[Presence], None] = lambda row: None  # another row for this very peer
        self.on_doubt: Callable[[int], None] = lambda peer: None
        self._rng = rng
        self._copies = copies
        self._distant_holders: dict[int, int] | None = None
        self._is_alive = [False] * size
        self._alive: list[int] | None = None
        self._live_hosts: Counter[str] = Counter()
        self._new_boots: deque[tuple[float, int]] = deque(maxlen=NEWS_ROWS)
        self.mine = Presence(me, 0, 0, address, host)

    def is_alive(self, peer: int) -> bool:
        return self._is_alive[peer]

    def alive(self) -> list[int]:
        if self._alive is None:
            self._alive = list(itertools.compress(range(self.size), self._is_alive))
        return self._alive

    def boot_of(self, peer: int) -> int:
        row = self.rows[peer]
        return row.boot if row else 0

    def table(self) -> list[Presence]:
        return [row for row in self.rows if row]

    def differences(self, digests: list[int]) -> list[Presence]:
        """The rows of each bucket in which another peer's table differs."""
        buckets = (bucket for bucket, digest in enumerate(digests) if digest != self.digests[bucket])
        return [row for bucket in buckets for row in self.rows[bucket::BUCKETS] if row]

    def new_boots(self, within_s: float) -> list[Presence]:
        """The latest few boots that this peer has learned of, which others may not know yet."""
        since = now() - within_s
        return [row for when, peer in self._new_boots if when >= since and (row := self.rows[peer])]

    def clockwise(self, position: int) -> Iterator[int]:
        """The live peers from a position, once round."""
        for step in range(self.size):
            peer = self.order[(position + step) % self.size]
            if self._is_alive[peer]:
                yield peer

    def distance(self, position: int, peer: int) -> int:
        """How many places clockwise from a position the peer sits."""
        return (self.positions[peer] - position) % self.size

    def owner(self, segment: int) -> int:
        usual = self.order[segment]
        return usual if self._is_alive[usual] else next(self.clockwise(segment))

    def owner_of(self, id: bytes) -> int:
        return self.owner(placement.segment_of(id, self.size))

    def holders(self, position: int) -> Iterator[int]:
        """The successor list: live peers clockwise, but among the nearest few those on a new host come first."""
        walk = self.clockwise(position)
        first = list(itertools.islice(walk, self._copies + placement.LOOK_AHEAD))
        if len(self._live_hosts) > 1:
            first = placement.hosts_first(first, self._host)
            if self._host(first[0]) == self._host(first[1]):
                if self._distant_holders is None:
                    self._distant_holders = placement.distant_holders(list(self.clockwise(0)), self._host, self._copies)
                if first[0] in self._distant_holders:
                    first.insert(1, self._distant_holders[first[0]])
        return itertools.chain(first, (peer for peer in walk if peer not in first))

    def successors(self, peer: int) -> Iterator[int]:
        return (other for other in self.holders(self.positions[peer]) if other != peer)

    def next_alive(self) -> int:
        """The first live peer after this one, which is this one if it is alone."""
        return next(self.clockwise(self.positions[self.me] + 1))

    def others(self, count: int) -> list[int]:
        """Up to `count` live peers, at random."""
        alive = self.alive()
        return [peer for peer in self._rng.sample(alive, min(len(alive), count + 1)) if peer != self.me][:count]

    def renumber(self, above: int) -> None:
        """Take a boot id higher than `above`. The random part keeps two starts from one old disk apart."""
        boot = ((above >> TIE_BREAK_BITS) + 1 << TIE_BREAK_BITS) | self._rng.getrandbits(TIE_BREAK_BITS)
        self.mine = msgspec.structs.replace(self.mine, boot=boot, version=0)
        self._replace(self.mine)

    def refute(self, accusation: Presence) -> None:
        self.mine = msgspec.structs.replace(self.mine, version=(accusation.version | 1) + 1)
        self._replace(self.mine)

    def merge(self, rows: Iterable[Presence]) -> None:
        for row in rows:
            known = self.rows[row.peer]
            if row == known:
                continue
            if row.peer == self.me:
                self.on_contradiction(row)
            elif known is None or (row.boot, row.version) > (known.boot, known.version):
                self._replace(row)

    def set_silent(self, peer: int, silent: bool) -> None:
        if silent != (peer in self.silent):
            if silent:
                self.silent[peer] = None
            else:
                del self.silent[peer]
            self._refresh(peer, rebooted=False)

    def _host(self, peer: int) -> str:
        row = self.rows[peer]
        return row.host if row else ""

    def _count_host(self, peer: int, change: int) -> None:
        if self._is_alive[peer]:
            host = self._host(peer)
            self._live_hosts[host] += change
            if not self._live_hosts[host]:
                del self._live_hosts[host]

    def _replace(self, row: Presence) -> None:
        self._count_host(row.peer, -1)
        old, self.rows[row.peer] = self.rows[row.peer], row
        self._count_host(row.peer, +1)
        rebooted = old is None or old.boot != row.boot
        for each in (old, row) if old else (row,):
            mark = _mark(each.peer, each.boot)
            versioned = mark * (2 * each.version + 1) & (1 << 64) - 1
            self.digest ^= versioned
            self.digests[row.peer % BUCKETS] ^= versioned
            self.boots_digest ^= mark
        if rebooted:
            self.silent.pop(row.peer, None)
            self._new_boots.append((now(), row.peer))
        self._refresh(row.peer, rebooted or row.peer == self.me)

    def _refresh(self, peer: int, rebooted: bool) -> None:
        row = self.rows[peer]
        alive = row is not None and row.up and peer not in self.silent
        if rebooted or alive != self._is_alive[peer]:
            self._count_host(peer, -1)
            self._is_alive[peer] = alive
            self._count_host(peer, +1)
            self._alive = self._distant_holders = None
            for listener in self.listeners:
                listener(peer)


def _mark(peer: int, boot: int) -> int:
    return int.from_bytes(hashlib.blake2b(struct.pack("<QQ", peer, boot), digest_size=8).digest())
