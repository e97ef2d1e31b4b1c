"""This peer's view of the members: each peer's incarnation and address, and whether it can be reached.

Rows merge by (incarnation, version), so news may come in any order. An odd version declares a peer down, and only
that peer makes it even again. Besides, a peer is *silent* if this peer alone cannot reach it. A wrong view
costs time and spare copies, never an answer.

The ring's order is the config's. After it come the peers that the last change has removed, while their votes still
count, and this peer if it is no member.
"""

import enum
import functools
import hashlib
import itertools
import math
import struct
from collections import deque
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Sequence
from random import Random
from typing import Any

import msgspec

from evoring.model import limits
from evoring.peer.membership import peerset
from evoring.peer.membership.config import KEYS, Config, Member, Span
from evoring.peer.membership.holders import Holders, Rule
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.membership.placement import ISLAND_COPIES, Placement
from evoring.peer.waiting import now

TIE_BREAK_BITS = 24
BUCKETS = 32
GIVEN_UP_KEPT = 16
SLOW_ONE_IN = 4  # at most so many of the live are passed over as slow
NEWS_ROWS = 10  # what fits in a datagram beside a quorum round

Stamp = tuple[int, int, int]


class Wish(enum.IntEnum):
    NONE = 0
    VOTE = 1
    LEAVE = 2  # it has notice
    RESIGN = 3  # and its time is nearly over: if it cannot leave, it should at least not be needed for a majority
    GO = 4  # it is leaving, and has handed everything over


class MemberState(msgspec.Struct, array_like=True, frozen=True, gc=False):
    peer: int
    incarnation: int
    version: int
    address: str
    host: str
    granted: int = 0  # the nonce with which its id was granted; 0: not recorded
    wish: Wish = Wish.NONE
    down_s: float = 0.0  # since it was declared down
    seat: int = 0  # the low bits of the seat that it runs at, if it joined at another
    stands_in: bool = False  # `recover` gave it the id of an absent member, which may yet return
    is_slow: bool = False  # see `slowness`

    @classmethod
    def first(cls, member: Member, address: str, host: str) -> "MemberState":
        """Of the process that the id was granted to. No earlier one has voted, so the crash vector leaves it out."""
        return cls(member.id, member.nonce % (1 << TIE_BREAK_BITS), 0, address, host, member.nonce)

    @property
    def up(self) -> bool:
        return self.version % 2 == 0

    @property
    def stamp(self) -> Stamp:
        """Two rows with one stamp differ at most in `down_s`."""
        return self.peer, self.incarnation, self.version

    def declared_down(self) -> "MemberState":
        return msgspec.structs.replace(self, version=self.version | 1)


class Members:
    def __init__(self, config: Config, me: int, address: str, host: str, rng: Random, copies: int) -> None:
        self.me = me
        self.rows: dict[int, MemberState] = {}
        self.counted = NOBODY  # the members, and the previous voters while their votes count
        self.digest = 0  # of their rows
        self.digests = [0] * BUCKETS  # of the rows of every 32nd peer
        self.incarnations_digest = 0  # of the incarnations alone: the crash vector, as quorum rounds compare it
        self.silent: dict[int, None] = {}
        self.given_up: deque[str] = deque(maxlen=GIVEN_UP_KEPT)  # addresses: they may have gone on as a ring
        self.failing_disks = NOBODY  # of other peers, as the progress table has it. What they hold may be gone
        self.suspects: set[int] = set()  # alive as far as anyone knows, but being checked
        self.listeners: list[Callable[[int], None]] = []  # told of a peer that came, went, restarted or began to leave
        self.own_row_listeners: list[Callable[[MemberState], None]] = []  # told of another row for this very peer
        self.on_merged: Callable[[int], None] = lambda rows: (
            None
        )  # told how many were new; the simulator charges for it
        self._rng = rng
        self._copies = copies
        self._is_alive: set[int] = set()
        self._holds: set[int] = set()  # the members that are alive, and not leaving
        self._flagged: set[int] = set()  # those of them that say that they are slow
        self._up = NOBODY
        self._flipped: set[int] = set()  # the peers that have come or gone since `_up` was right
        self._alive: list[int] | None = None
        self._live_addresses: set[str] | None = None
        self._live_holders: Holders | None = None
        self._margin: int | None = None
        self._new_incarnations: deque[tuple[float, int]] = deque(maxlen=NEWS_ROWS)
        self._by_peer: list[dict[int, Any]] = []
        self.mine = MemberState(me, 0, 0, address, host)
        self.config = config
        self.config_listeners: list[Callable[[Config, Config], None]] = []  # told of the last one and the next
        self.follow(config, (config.voters,))

    def follow(self, config: Config, electorates: tuple[PeerSet, ...]) -> None:
        """Looks only at the rows of peers that the change concerns."""
        for listener in self.config_listeners:
            listener(self.config, config)
        before, self.config = self.config, config
        self.electorates = electorates
        self._placement: Placement | None = None
        self._spans_held: dict[int, list[Span]] = {}
        counted_before, self.counted = self.counted, config.everyone | electorates[-1]
        self.order = list(dict.fromkeys([*config.by_id, *self.counted - config.everyone, self.me]))
        self.positions = dict(zip(self.order, itertools.count()))
        self.size = len(self.order)
        changed = set(self.counted ^ counted_before | before.everyone - config.everyone)
        if config is not before:
            changed.update(peer for peer, _ in config.by_id.items() ^ before.by_id.items())
        concerned = [row for peer, row in self.rows.items() if peer in changed]
        for row in concerned:
            if row.peer != self.me and not self._is_counted(row):
                del self.rows[row.peer]
                self.silent.pop(row.peer, None)
            if (row.peer in self.rows and row.peer in self.counted) != (row.peer in counted_before):
                self._toggle(row)
        if gone := [row for row in concerned if row.peer not in self.rows]:
            retired = peerset.of(config.retired) | peerset.unpack(config.retired_earlier)
            self.given_up.extend(row.address for row in gone if row.peer in retired)
        for table in self._by_peer:
            for peer in [peer for peer in table if peer not in self.positions]:
                del table[peer]
        self._forget_what_is_derived()
        for peer in [row.peer for row in concerned if self._update(row.peer)]:
            self._tell_listeners(peer)

    def by_peer(self) -> dict[int, Any]:
        """A table that loses the entries of former members, of whom a long run has hundreds of thousands."""
        self._by_peer.append({})
        return self._by_peer[-1]

    @property
    def is_displaced(self) -> bool:
        """Whether this peer's id was granted in a history that the ring has given up."""
        member, granted = self.config.by_id.get(self.me), self.mine.granted
        return bool(granted) and (member.nonce != granted if member else not self.config.is_former(self.me))

    @property
    def up(self) -> PeerSet:
        """The live peers."""
        if self._flipped:
            self._up, self._flipped = self._up ^ peerset.of(self._flipped), set()
        return self._up

    @property
    def slow(self) -> Collection[int]:
        """The live peers that are passed over. None passes itself over, or two might drop a copy for each other."""
        return self._flagged if len(self._flagged) <= self.most_slow else sorted(self._flagged)[: self.most_slow]

    @property
    def most_slow(self) -> int:
        return len(self._holds) // SLOW_ONE_IN

    @property
    def unpolled(self) -> PeerSet:
        """The slow, unless a majority needs them."""
        return slow if self._flagged and self.is_majority(self.up - (slow := peerset.of(self.slow))) else NOBODY

    def is_prompt(self, peer: int) -> bool:
        return peer in self._is_alive and (peer == self.me or peer not in self.slow)

    def is_alive(self, peer: int) -> bool:
        return peer in self._is_alive

    def is_alive_at(self, address: str) -> bool:
        if self._live_addresses is None:
            self._live_addresses = {self.rows[peer].address for peer in self._is_alive}
        return address in self._live_addresses

    def stays(self, peer: int) -> bool:
        return peer in self.config.staying

    def alive(self) -> list[int]:
        if self._alive is None:
            self._alive = sorted(self._is_alive)
        return self._alive

    def is_majority(self, peers: PeerSet) -> bool:
        return peerset.is_majority(peers, self.electorates)

    @property
    def margin(self) -> int:
        """How many more voters can fail before the majority is gone. Below zero, it is."""
        if self._margin is None:
            self._margin = min(len(self.up & voters) - len(voters) // 2 - 1 for voters in self.electorates)
        return self._margin

    def incarnation_of(self, peer: int) -> int:
        row = self.rows.get(peer)
        return row.incarnation if row else 0

    def table(self) -> list[MemberState]:
        return list(self.rows.values())

    def differences(self, digests: list[int]) -> list[MemberState]:
        """The rows of each bucket in which another peer's table differs, and all whose `down_s` may."""
        differs = [mine != theirs for mine, theirs in zip(self.digests, digests, strict=True)]
        return [row for row in self.rows.values() if differs[row.peer % BUCKETS] or not row.up]

    def new_incarnations(self, within_s: float) -> list[MemberState]:
        """The latest few incarnations that this peer has learned of, which others may not know yet."""
        since = now() - within_s
        return [row for when, peer in self._new_incarnations if when >= since and (row := self.rows.get(peer))]

    def clockwise(self, position: int) -> Iterator[int]:
        """The live peers from a position, once round."""
        return self._walk(position, self._is_alive)

    def prompt(self, position: int) -> Iterator[int]:
        """As `clockwise`, without the slow."""
        return filter(self.is_prompt, self.clockwise(position))

    def distance(self, position: int, peer: int) -> int:
        """How many places clockwise from a position the peer sits."""
        return (self.positions[peer] - position) % self.size

    def staying(self, position: int) -> Iterator[int]:
        """The live peers from a position that are not leaving."""
        return self._walk(position, self._holds)

    def position_of(self, id: bytes) -> int:
        """Of the usual owner of a candidate."""
        return self.config.spans[self.config.span_of(id)]

    def position_by_capacity(self, id: bytes) -> int:
        """Of a member that is drawn by its capacity, and stays the same unless a newcomer is drawn in its place.

        Keys arrive at random times, and a member's clock runs as fast as it is wide. The first to see one wins.
        """
        time, best = 0.0, (math.inf, 0)
        while True:
            time -= math.log((int.from_bytes(id[8:16]) + 1) / (KEYS + 1))
            if time / self.placement.widest > best[0]:
                return best[1]
            position = self.position_of(id)
            best = min(best, (time / self.config.members[position].place.capacity, position))
            id = hashlib.blake2b(id, digest_size=16).digest()

    @property
    def placement(self) -> Placement:
        if self._placement is None:
            self._placement = self.config.placement(self._copies)
        return self._placement

    def owner_of(self, id: bytes) -> int:
        usual = self.order[position := self.position_of(id)]
        return usual if usual in self._holds and usual not in self._flagged else next(self.holders(position), self.me)

    def spans_held(self, copies: int) -> list[Span]:
        """This peer's segment, and then the others of which it is a usual holder."""
        if copies not in self._spans_held:
            rows = self.placement.entries
            held = [
                (rows[at][0] != self.me, span) for span, at in self.config.spans.items() if self.me in rows[at][:copies]
            ]
            self._spans_held[copies] = [span for _, span in sorted(held)]
        return self._spans_held[copies]

    def usual_holders(self, position: int, copies: int) -> Sequence[int]:
        """Of a segment, whether they are up or not."""
        return self.placement.entries[position][:copies]

    def holders(self, position: int) -> Iterator[int]:
        """Every live peer that stays: a segment's owner, its other holders, and then the peers that follow."""
        return self._holders.in_order(Rule(position, self._copies))

    def successors(self, peer: int) -> Iterator[int]:
        """The peers that may hold a peer's islands, in order of preference."""
        return self._holders.in_order(self.islands_rule(peer))

    def islands_rule(self, owner: int, copies: int = ISLAND_COPIES) -> Rule:
        position = self.positions[owner] if owner in self.config.by_id else 0
        return Rule(position, copies, by_capacity=True, owner=owner)

    def holders_by(
        self, rule: Rule, unable: Container[int] = (), slow: Container[int] = (), kept: Sequence[int] = ()
    ) -> list[int]:
        """See `Holders.of`."""
        return self._holders.of(rule, unable, slow, kept)

    def stand_ins(self, rule: Rule, willing: Collection[int], asked: Container[int]) -> list[int]:
        """See `Holders.elsewhere`."""
        return list(self._holders.elsewhere(rule, willing, asked))

    def are_apart(self, having: Collection[int], able: Collection[int]) -> bool:
        """Whether no zone and no machine has all these copies, unless it has all the able peers too."""
        share_a_machine = self.placement.share_a_machine
        could_be_on_two = share_a_machine(having) and not share_a_machine({*having, *able})
        return self.span_two_zones(having, able) and not could_be_on_two

    def may_leave_to(
        self, having: Collection[int], asked: Collection[int], unable: Container[int], rule: Rule, heirs: PeerSet
    ) -> bool:
        """Whether the copies are apart without this peer's.

        The last one outside a domain also waits for a usual holder that is down or unable. It waits for one that is
        passed over only to take entries, and only if that is asked to. Islands and rows would take it for ever.
        """
        asked = [peer for peer in asked if not (rule.by_capacity and peer in self.slow and peer != rule.owner)]
        willing, usual = [peer for peer in asked if peer not in unable], self._holders.usual(rule)[: rule.copies]
        awaited = [peer for peer in usual if peer in heirs and (peer in asked or not self.is_alive(peer))]
        return self.are_apart(having, [*willing, *(() if self.are_apart(having, [*having, self.me]) else awaited)])

    def is_apart(self, peer: int) -> bool:
        """Whether its copy outlasts the domain that this peer shares with others: the zone, and else the machine."""
        config, placement = self.config, self.placement
        if len(config.zones) > 1:
            return config.zone_of(peer) != config.zone_of(self.me)
        return placement.peers_by_machine[placement.machines.get(self.me)] > 1 and not self.is_sibling(peer)

    def is_sibling(self, peer: int) -> bool:
        """Whether it shares this peer's machine, in a ring that has others. What it is sent crosses no link."""
        machines = self.placement.machines
        return peer != self.me and peer in machines and machines[peer] == machines.get(self.me)

    def span_two_zones(self, holders: Iterable[int], willing: Iterable[int]) -> bool:
        """Whether the holders do, or the peers that are willing to hold the set do not either (P9)."""
        zone_of = self.config.zone_of
        return len(set(map(zone_of, holders))) > 1 or len(set(map(zone_of, willing))) <= 1

    def widest_first(self, position: int) -> Iterator[int]:
        """As `staying`, but the narrow peers come last."""
        return self._holders.clockwise(position, self.placement.median_capacity)

    @property
    def _holders(self) -> Holders:
        if self._live_holders is None:
            self._live_holders = Holders(self.placement, self._holds, set(self.slow) - {self.me})
        return self._live_holders

    def next_alive(self) -> int:
        """The first live peer after this one, which is this one if it is alone."""
        return next(self.clockwise(self.positions[self.me] + 1))

    def others(self, count: int, among: Iterable[int] | None = None) -> list[int]:
        """Up to `count` live peers, at random."""
        alive = self.alive() if among is None else list(filter(self.is_alive, among))
        return [peer for peer in self._rng.sample(alive, min(len(alive), count + 1)) if peer != self.me][:count]

    def renumber(self, above: int, by_one: bool = False) -> None:
        """Take an incarnation number higher than `above`, which is -1 for a newcomer.

        The random part keeps two starts from one old disk apart. `by_one` is for `consensus/handover.py`.
        """
        incarnation = ((above >> TIE_BREAK_BITS) + 1 << TIE_BREAK_BITS) | self._rng.getrandbits(TIE_BREAK_BITS)
        if above < 0:
            incarnation = MemberState.first(self.config.by_id[self.me], "", "").incarnation
        self.mine = msgspec.structs.replace(self.mine, incarnation=above + 1 if by_one else incarnation, version=0)
        self._replace(self.mine)

    def refute(self, verdict: MemberState) -> None:
        self.mine = msgspec.structs.replace(self.mine, version=(verdict.version | 1) + 1)
        self._replace(self.mine)

    def wish_for(self, wish: Wish) -> None:
        self.mine = msgspec.structs.replace(self.mine, version=self.mine.version + 2, wish=wish)
        self._replace(self.mine)

    def declare_slow(self, is_slow: bool) -> None:
        self.mine = msgspec.structs.replace(self.mine, version=self.mine.version + 2, is_slow=is_slow)
        self._replace(self.mine)

    def merge(self, rows: Iterable[MemberState]) -> None:
        new = 0
        for row in rows:
            known = self.rows.get(row.peer)
            if row == known or not self._is_counted(row):
                continue
            if row.peer != self.me and (known is None or _age(row) > _age(known)):
                self._replace(row)
                new += 1
            elif row.peer == self.me and row.granted in (0, self.mine.granted or row.granted):  # a twin's, not a fork's
                for listener in self.own_row_listeners:
                    listener(row)
        self.on_merged(new)

    def add_downtime(self, rows: Iterable[MemberState], seconds: float) -> None:
        """To rows as they were before those seconds, since an account that has come meanwhile may include them."""
        for row in rows:
            known = self.rows.get(row.peer)
            if known and known.stamp == row.stamp and known.down_s < row.down_s + seconds:
                self.rows[row.peer] = msgspec.structs.replace(row, down_s=row.down_s + seconds)

    def set_silent(self, peer: int, silent: bool) -> None:
        if silent != (peer in self.silent) and peer in self.rows:
            if silent:
                self.silent[peer] = None
            else:
                del self.silent[peer]
            if self._update(peer):
                self._tell_listeners(peer)

    def _is_counted(self, row: MemberState) -> bool:
        member = self.config.by_id.get(row.peer)
        return row.granted in (0, member.nonce) if member else row.peer in self.positions

    def _walk(self, position: int, among: Container[int]) -> Iterator[int]:
        order = self.order
        return (peer for step in range(len(order)) if (peer := order[(position + step) % len(order)]) in among)

    def _replace(self, row: MemberState) -> None:
        old, self.rows[row.peer] = self.rows.get(row.peer), row
        if row.peer != self.me or row.peer in self.counted:
            self._toggle(row)
            if old:
                self._toggle(old)
        if restarted := old is None or old.incarnation != row.incarnation:
            self.silent.pop(row.peer, None)
            if row.incarnation >> TIE_BREAK_BITS:
                self._new_incarnations.append((now(), row.peer))
            self._forget_what_is_derived()
        if self._update(row.peer) or restarted or row.peer == self.me:
            self._tell_listeners(row.peer)

    def _toggle(self, row: MemberState) -> None:
        mark = _mark(row.peer, row.incarnation)
        versioned = mark * (2 * row.version + 1) & (1 << 64) - 1
        self.digest ^= versioned
        self.digests[row.peer % BUCKETS] ^= versioned
        self.incarnations_digest ^= mark if row.incarnation >> TIE_BREAK_BITS else 0

    def _update(self, peer: int) -> bool:
        """Whether it has changed."""
        row, member = self.rows.get(peer), self.config.by_id.get(peer)
        is_alive = row is not None and row.up and peer not in self.silent
        before = peer in self._holds, peer in self._flagged
        self._holds.discard(peer)
        self._flagged.discard(peer)
        if row and is_alive and member and not member.leaving:
            self._holds.add(peer)
            self._flagged.update([peer] * row.is_slow)
        if is_alive != (peer in self._is_alive):
            self._is_alive ^= {peer}
            self._flipped ^= {peer}
        elif before == (peer in self._holds, peer in self._flagged):
            return False
        self._forget_what_is_derived()
        return True

    def _forget_what_is_derived(self) -> None:
        self._alive = self._live_addresses = self._live_holders = self._margin = None

    def _tell_listeners(self, peer: int) -> None:
        for listener in self.listeners:
            listener(peer)


def _age(row: MemberState) -> tuple[int, int, float]:
    return row.incarnation, row.version, row.down_s


@functools.lru_cache(maxsize=limits.PEERS)  # every new version of a row needs it twice
def _mark(peer: int, incarnation: int) -> int:
    return int.from_bytes(hashlib.blake2b(struct.pack("<QQ", peer, incarnation), digest_size=8).digest())
