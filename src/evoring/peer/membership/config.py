"""The one value that the peers agree on: who is a member, which keys each holds, and how the search runs.

A config never changes. Each names the one before it, and is derived from it by one of the methods here.

Of two configs of one generation, the later epoch wins. `consensus.generations` says what happens between generations.
"""

import bisect
import enum
import functools
import hashlib
import heapq
import itertools
import zlib
from collections import Counter
from collections.abc import Container, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from evoring.model import limits
from evoring.model.search import StopRules
from evoring.peer.membership import peerset, placement
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.membership.place import NOWHERE, Place
from evoring.peer.membership.placement import LEAST_MACHINES, Placement
from evoring.peer.membership.totals import FormerTotals

KEYS = 1 << 64
ANCESTORS_KEPT = 32
COMMANDS_KEPT = 256
FORMER_HOSTS_KEPT = 512
WITNESSES = 4
GENERATIONS_KEPT = 16
RETIRED_LISTED = limits.PEERS  # at least
RETIRED_PACKED_AT_ONCE = 1024
FIELDS_ALWAYS_HASHED = 16
WIDEST_SHARES = 2.0  # a wider segment is evened out with its neighbours when a peer leaves
EVER_WIDEST_SHARES = 3.0  # joins make the shares smaller, and must not set that off
EVEN_SHARES = 1.5

Span = tuple[int, int]  # a segment's first key, and the next segment's
Version = tuple[int, int]  # an epoch, and a digest of its config


class Phase(enum.IntEnum):
    WAITING = 0
    RUNNING = 1
    FINISHED = 2


class Leaving(enum.IntEnum):
    NO = 0
    ON_EXIT = 1  # asked for by one process, and called off if the peer starts again
    DRAINED = 2  # asked for by an operator


class Member(msgspec.Struct, array_like=True, frozen=True, gc=False):
    id: int
    first_key: int  # its segment ends where the next member's begins; one that is leaving has none
    voter: bool = False
    leaving: Leaving = Leaving.NO
    seat: int = 0  # a hash of its machine and folder, by which a wiped peer finds its id again
    nonce: int = 0  # of the process that joined, which therefore knows that it has no past
    place: Place = NOWHERE


class Newcomer(NamedTuple):
    wanted_id: int | None
    seat: int
    nonce: int
    place: Place = NOWHERE


class LostZone(msgspec.Struct, array_like=True, frozen=True):
    """Most of it has been retired. The counts are from just before; see `reconfiguration.lost_zones`."""

    name: str
    members: int
    ring_members: int


class Config(msgspec.Struct, array_like=True, frozen=True, dict=True):
    members: tuple[Member, ...]  # clockwise, from the lowest key
    next_id: int
    epoch: int = 0
    ring: int = 0  # random, so that rings which were founded apart never mix
    ancestors: tuple[int, ...] = ()  # digests of the latest configs before this one
    previous_voters: bytes = b""
    reserved: bytes = b""  # ids of the run file's roster that have not joined yet
    phase: Phase = Phase.WAITING
    continuation: int = 0  # grows when a finished run is continued
    rules_version: int = 0  # grows then, and when the stop rules change
    done: bytes = b""  # when those rules began
    stop: StopRules | None = None  # None: the run file's
    settings: dict[str, Any] = {}  # those that replace the run file's, by dotted name
    retired: tuple[int, ...] = ()  # the latest that were given up on
    former_evaluations: int = 0  # of former members that `former` does not cover
    removed_in: int = 0  # no longer used
    founded_on_islands: bool = False  # some founders had those of an earlier ring, so all look for their own
    former: FormerTotals = FormerTotals()
    commands: int = 0  # of operators, so far; see `reconfiguration.command`
    command_ids: tuple[int, ...] = ()  # of the latest
    finished_after_s: float = 0.0  # the running time at the latest finish; see `termination.clock`
    retired_earlier: bytes = b""  # at most a bit for each id, as a long run may retire hundreds of thousands
    skips: int = 0  # no longer used
    generation: int = 0  # each `recover` draws another at random
    origins: tuple[tuple[int, int], ...] = ()  # the latest generations that led here, each with its last epoch that did
    committee: bytes = b""  # empty if it follows from the ids of the voters; see `consensus.committee`
    previous_committee: bytes = b""
    lost_zone: LostZone | None = None
    worn: tuple[tuple[str, int], ...] = ()  # by zone: how many members were retired, and have not been replaced there
    replacements: tuple[str, ...] = ()  # the zones of newcomers that came while as many members were absent
    former_hosts: tuple[tuple[int, str], ...] = ()  # by id, of the latest former members; until another joins there
    observed: bytes = b""  # members that were `uncounted` in the config before, and still have no vote

    @classmethod
    def unstarted(cls, roster: int) -> "Config":
        """What a process has that knows of no ring. The run file only sets ids aside."""
        return cls((), roster, reserved=peerset.pack(peerset.of(range(roster))))

    @classmethod
    def of_members(cls, members: Sequence[Member], next_id: int) -> "Config":
        """Evenly spaced."""
        by_id, count = sorted(members, key=lambda each: each.id), len(members)
        spaced = (
            replace(by_id[n], first_key=-(-at * KEYS // count)) for at, n in enumerate(placement.ring_order(count))
        )
        return cls(tuple(spaced), next_id, phase=Phase.RUNNING)

    @classmethod
    def of_roster(cls, peers: int) -> "Config":
        return cls.of_members([Member(id, 0, voter=True) for id in range(peers)], peers)

    @property
    def is_started(self) -> bool:
        return self.epoch > 0

    @functools.cached_property
    def version(self) -> Version:
        """The last fields are left out while they are unset, so that appending one changes no stored digest."""
        fields, unset = list(msgspec.structs.astuple(self)), msgspec.structs.astuple(Config((), 0))
        fields[0] = [msgspec.structs.astuple(each)[:-1] if each.place == NOWHERE else each for each in self.members]
        while len(fields) > FIELDS_ALWAYS_HASHED and fields[-1] == unset[len(fields) - 1]:
            fields.pop()
        fields = [each.as_hashed() if isinstance(each, FormerTotals) else each for each in fields]
        digest = hashlib.blake2b(msgspec.msgpack.encode(fields, order="deterministic"), digest_size=4).digest()
        return self.epoch, int.from_bytes(digest) if self.epoch else 0

    @functools.cached_property
    def by_id(self) -> dict[int, Member]:
        return {member.id: member for member in self.members}

    @functools.cached_property
    def by_seat(self) -> dict[int, Member]:
        return {member.seat: member for member in self.members}

    @functools.cached_property
    def by_nonce(self) -> dict[int, Member]:
        return {member.nonce: member for member in self.members}

    @functools.cached_property
    def everyone(self) -> PeerSet:
        return peerset.of(self.by_id)

    @functools.cached_property
    def voters(self) -> PeerSet:
        return peerset.of(member.id for member in self.members if member.voter)

    @functools.cached_property
    def staying(self) -> PeerSet:
        return peerset.of(member.id for member in self.members if not member.leaving)

    @functools.cached_property
    def observers(self) -> PeerSet:
        """Members that stay without a vote, since one more would give their machine half of them."""
        full = self.vote_limits(self.voters & self.staying)
        return peerset.of(id for id in self.staying - self.voters if self.by_id[id].place.host in full)

    @functools.cached_property
    def uncounted(self) -> PeerSet:
        """Members without a vote whose machine would else be needed for a majority of members, now or once.

        A machine that is down takes up no vote, so what others do meanwhile must not make these count again.
        """
        uncounted = self.observers | peerset.unpack(self.observed) & self.everyone - self.voters
        counted = Counter(each.place.host or each.id for each in self.members if each.id not in uncounted)
        if len(counted) < LEAST_MACHINES:
            return uncounted
        ((widest, count),) = counted.most_common(1)
        waiting = [id for id in self.everyone - self.voters - uncounted if self.by_id[id].place.host == widest]
        return uncounted | peerset.of(waiting[::-1][: max(0, 2 * count + 1 - counted.total())])

    def vote_limits(self, voters: PeerSet) -> dict[str, int]:
        """The most votes that a machine may have, for those that have so many or more among these members."""
        votes = Counter(self.by_id[id].place.host or id for id in voters)
        limits = {host: len(voters) - count - 1 for host, count in votes.items() if isinstance(host, str)}
        return {host: most for host, most in limits.items() if votes[host] >= most and len(votes) >= LEAST_MACHINES}

    @functools.cached_property
    def zones(self) -> dict[str, frozenset[int]]:
        """The members of each zone, by name. Those without a label are under the empty name."""
        zones: dict[str, list[int]] = {}
        for member in self.members:
            zones.setdefault(member.place.zone, []).append(member.id)
        return {name: frozenset(ids) for name, ids in sorted(zones.items())}

    def place_of(self, peer: int) -> Place:
        member = self.by_id.get(peer)
        return member.place if member else NOWHERE

    def zone_of(self, peer: int) -> str:
        return self.place_of(peer).zone

    @functools.cached_property
    def spans(self) -> dict[Span, int]:
        """The segments in order, each with the position of its usual owner."""
        owners = [(member.first_key, at) for at, member in enumerate(self.members) if not member.leaving]
        return {(key, owners[(index + 1) % len(owners)][0]): at for index, (key, at) in enumerate(owners)}

    @functools.cached_property
    def _span_list(self) -> list[Span]:
        return list(self.spans) or [(0, 0)]  # damage may take the config, and leave the entries

    def span_of(self, id: bytes) -> Span:
        return self._span_list[bisect.bisect(self._span_list, (int.from_bytes(id[:8]), KEYS)) - 1]

    def placement(self, copies: int) -> Placement:
        widths = {at: _width(span) for span, at in self.spans.items()}
        return placement.of(
            tuple((each.id, widths.get(at, 0), each.place) for at, each in enumerate(self.members)), copies
        )

    def is_newcomer(self, id: int) -> bool:
        """It may still be fetching its share."""
        return id not in self.voters and id not in self.observers

    def is_former(self, peer: int) -> bool:
        return 0 <= peer < self.next_id and peer not in self.by_id and not self.is_reserved(peer)

    def is_retired(self, peer: int) -> bool:
        return peer in self.retired or peer in peerset.unpack(self.retired_earlier)

    def is_reserved(self, peer: int) -> bool:
        return peer in peerset.unpack(self.reserved)

    def witnesses(self) -> list[int]:
        """The members that log this config too, since its decider may be killed before its own line is written."""
        return [self.members[(self.epoch + at) % len(self.members)].id for at in range(WITNESSES) if self.members]

    def descends_from(self, other: "Config") -> bool | None:
        """Whether `other` is this config or one that led to it. None if it is too far back to tell."""
        line = (*self.ancestors, self.version[1])
        if other.epoch <= self.epoch and other.version[1] in line:
            return True
        is_related = other.generation == self.generation or self.has_inherited(other.generation, other.epoch)
        return None if is_related and self.epoch - other.epoch >= len(line) else False

    def has_inherited(self, generation: int, epoch: int) -> bool:
        """Whether that epoch of an earlier generation led to this config."""
        return any(origin == generation and epoch <= last for origin, last in self.origins)

    def has_given_up(self, later: "Config") -> bool:
        """Whether both are of the first generation, but have parted. In one line, a retired id never returns."""
        return not (self.generation or later.generation) and any(peer in later.by_id for peer in self.retired)

    def in_generation(self, generation: int) -> "Config":
        origins = (*self.origins, (self.generation, self.epoch))[-GENERATIONS_KEPT:]
        return replace(self, generation=generation, origins=origins)

    def succeeding(self, before: "Config") -> "Config":
        """This config, made from `before`, as its successor. It has the next epoch, unless it names a later one."""
        ancestors = (*before.ancestors, before.version[1])[-ANCESTORS_KEPT:]
        epoch = max(before.epoch + 1, self.epoch)
        return replace(
            self,
            epoch=epoch,
            ancestors=ancestors,
            previous_voters=peerset.pack(before.voters),
            previous_committee=before.committee,
            observed=peerset.pack(before.uncounted & self.everyone - self.voters),
        )

    def joined(self, newcomers: Iterable[Newcomer]) -> "Config":
        """Each takes half of the widest segment, so little else moves."""
        reserved, next_id, members = peerset.unpack(self.reserved), self.next_id, list(self.members)
        widest = [_turn_to_split(span[0], _width(span)) for span in self.spans]
        heapq.heapify(widest)
        for id, seat, nonce, place in itertools.starmap(Newcomer, newcomers):
            if id is None or id not in reserved:
                id, next_id = next_id, next_id + 1
            reserved -= peerset.of([id])
            if widest:
                less_width, _, key = heapq.heappop(widest)
                middle = (key - less_width // 2) % KEYS
                heapq.heappush(widest, _turn_to_split(key, -less_width // 2))
                heapq.heappush(widest, _turn_to_split(middle, -less_width // 2))
            else:
                middle, widest = 0, [_turn_to_split(0, KEYS)]
            members.append(Member(id, middle, seat=seat, nonce=nonce, place=place))
        hosts = {each.place.host for each in members[len(self.members) :]}
        gone = tuple(each for each in self.former_hosts if each[1] not in hosts)
        return replace(self.with_members(members), reserved=peerset.pack(reserved), next_id=next_id, former_hosts=gone)

    def changed(self, ids: Container[int], **fields: Any) -> "Config":
        return self.with_members([replace(each, **fields) if each.id in ids else each for each in self.members])

    def placed(self, places: Mapping[int, Place]) -> "Config":
        """This very config, if all of those that are members have these places already."""
        members = tuple(replace(each, place=places[each.id]) if each.id in places else each for each in self.members)
        return self if members == self.members else replace(self, members=members)

    def without(self, ids: Container[int]) -> "Config":
        gone = ((each.id, each.place.host) for each in self.members if each.id in ids and each.place.host)
        following = self.with_members([each for each in self.members if each.id not in ids])
        return replace(following, former_hosts=(*self.former_hosts, *gone)[-FORMER_HOSTS_KEPT:])

    def with_retired(self, ids: Iterable[int]) -> "Config":
        listed, earlier = (*self.retired, *ids), self.retired_earlier
        if (excess := len(listed) - RETIRED_LISTED) >= RETIRED_PACKED_AT_ONCE:
            listed, earlier = listed[excess:], peerset.pack(peerset.unpack(earlier) | peerset.of(listed[:excess]))
        return replace(self, retired=listed, retired_earlier=earlier)

    def is_larger_side(self, peers: PeerSet) -> bool:
        """Whether these peers are a majority both of the voters and of all members.

        Members that do not vote yet count too, so that a few old voters cannot give up or leave behind the rest.
        The `uncounted` do not, or their machine would be needed after all.
        """
        return peerset.is_majority(peers, (self.voters, self.everyone - self.uncounted))

    def may_retire_others(self, peers: PeerSet) -> bool:
        """Members that had notice and have given up their votes were expected to go, so their absence is no split."""
        resigned = peerset.of(each.id for each in self.members if each.leaving == Leaving.ON_EXIT and not each.voter)
        counted = self.everyone - self.uncounted - resigned
        return self.is_larger_side(peers) or peerset.is_majority(peers, (self.voters, counted))

    def with_members(self, members: list[Member]) -> "Config":
        members.sort(key=_clockwise)
        staying = [member for member in members if not member.leaving]
        widest = WIDEST_SHARES if len(staying) < len(self.spans) else EVER_WIDEST_SHARES
        evened = _evened([each.first_key for each in staying], widest)
        keys = dict(zip((each.id for each in staying), evened, strict=True))
        moved = (replace(each, first_key=keys[each.id]) if each.id in keys else each for each in members)
        return replace(self, members=tuple(sorted(moved, key=_clockwise)))


def _clockwise(member: Member) -> tuple[int, int]:
    return member.first_key, member.id


def _width(span: Span) -> int:
    return (span[1] - span[0] - 1) % KEYS + 1


def _turn_to_split(key: int, width: int) -> tuple[int, int, int]:
    """Equal segments take scattered turns, since the holders of a long run of wide ones would all be overloaded."""
    return -width, zlib.crc32(key.to_bytes(8)), key


def _evened(first_keys: Sequence[int], widest_shares: float) -> list[int]:
    """Spreads each segment that is too wide over as few of the next ones as it takes. Their order stays."""
    # A peer that comes back from leaving may find its key taken.
    keys, count = list(itertools.accumulate(first_keys, lambda before, key: max(key, before + 1))), len(first_keys)
    for at in range(count):
        length, width = 1, _width((keys[at], keys[(at + 1) % count]))
        if width > widest_shares * KEYS / count:
            while length < count and width > EVEN_SHARES * length * KEYS / count:
                length += 1
                width = _width((keys[at], keys[(at + length) % count]))
            for step in range(1, length):
                keys[(at + step) % count] = (keys[at] + step * width // length) % KEYS
    return keys
