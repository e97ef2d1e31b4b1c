"""How a process that is no member gets an id. Until it has one it is an *applicant*, and answers nothing else.

It asks at its join addresses. A member answers with the config and the applicant's id: a new one, or the one that its
machine and folder had before a wipe, unless that was last started on another machine, or runs in another folder. Where
nobody knows of a ring, the applicants can found one (`founding`). Where no member is left to let them in, an operator's
`recover` has one of them *stand in*: it starts an absent member's id, as any machine may, and its disk counts as lost.

An applicant passes on the rows of the members that answer it, since it may be the only join address that they share.
While nobody can let them in, applicants are also told of each other, and they may hold the last copies of entries. Such
a *shelter* saves what it knows of the ring. That is no vote: after a restart it counts only as an old welcome would.

A welcome holds the config and the whole table, and all applicants ask the same few join addresses. So a member sends
only so many rows a second, and refers further applicants to other members. The first welcome goes out through a tree.
"""

import asyncio
import hashlib
import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from evoring.model import limits
from evoring.model.errors import Unsure
from evoring.peer.archive.intake import FOR_SHELTERS, SHELTER_EVERY_S, Intake
from evoring.peer.consensus.agreement import Agreement
from evoring.peer.consensus.generations import Meet
from evoring.peer.consensus.register import Register
from evoring.peer.consensus.run_state import RunState
from evoring.peer.context import Context
from evoring.peer.membership.config import Config, Member
from evoring.peer.membership.failure_detector import PING_S, WhereAmI
from evoring.peer.membership.members import MemberState
from evoring.peer.ports import PeerStopped
from evoring.peer.reconfiguration.coordinator import Coordinator
from evoring.peer.reconfiguration.founding import (
    ASK_S,
    UNCHECKED,
    Applicant,
    AskFounder,
    Election,
    Founding,
    KeepTicket,
    digest_of,
)
from evoring.peer.reconfiguration.next_config import ROW_SEATS, Application, has_a_stand_in
from evoring.peer.rpc.calls import ANYONE, Message, Request
from evoring.peer.rpc.scatter_gather import DIRECT_PEERS
from evoring.peer.storage.store import until_readable
from evoring.peer.waiting import AutoResetEvent, now, until, within

SHELTERED = "sheltered"
SEEDS_AT_ONCE = 3
FELLOWS_NAMED = 8
ROWS_PASSED_ON = 4
SEATS = limits.PEERS + 1  # of one machine and folder: each member that moves away takes one with it
GRANT_S = 3.0
FIRST_ROUND_S = 0.05
ROUND_PER_APPLICANT_S = 0.0005  # since they all ask the same few addresses
WELCOME_ROWS_PER_S = 10_000


class Welcome(Request[bool], frozen=True):
    """What a member knows of the ring."""

    run_state: RunState
    config: Config
    rows: list[MemberState]
    is_latest: bool = False  # a majority has just confirmed the config
    onward: Sequence[str] = ()  # the addresses of founders to which the receiver passes it on


class ApplyReply(Message, frozen=True):
    welcome: Welcome | None = None
    election: Election | None = None  # from one that knows of no ring
    mine: MemberState | None = None  # from a member
    lacks_holders: bool = False  # it reaches too few members with room for the copies of its entries
    referral: str = ""  # the address of another member, from one that is too busy to send a welcome
    fellows: Sequence[str] = ()  # the addresses of applicants, from one that cannot let them in


class Sheltered(Message, frozen=True):
    """The ring whose entries an applicant holds."""

    run_state: RunState
    config: Config
    rows: list[MemberState]
    fellows: list[str]


class Apply(Request[ApplyReply], frozen=True):
    election: Election
    application: Application | None  # once it has a config, so that it knows when it may have been granted an id
    heard: list[MemberState]


APPLICANTS_ANSWER = (Apply, AskFounder, KeepTicket, Meet, Welcome, *FOR_SHELTERS)


@dataclass(frozen=True)
class Admitted:
    """What the next node of this process starts from."""

    id: int
    granted: int  # the nonce with which that id was
    run_state: RunState
    config: Config
    rows: Sequence[MemberState] = ()
    is_new: bool = False  # it was granted to this very process
    stands_in: bool = False
    taken: tuple[int, ...] = ()  # ids that it has had to leave to other peers
    crosses_from: tuple[RunState, Config] | None = None  # in another generation; see `consensus.generations`


def id_of(applicant: Applicant, config: Config) -> int | None:
    """The one that was granted to it, or else the one that it came with, or else that of its machine and folder."""
    named = None if applicant.id is None else config.by_id.get(applicant.id)
    named = named if named and applicant.granted in (0, named.nonce) else None
    member = config.by_nonce.get(applicant.nonce) or named or config.by_seat.get(applicant.seat)
    return member.id if member else None


class Joining:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        coordinator: Coordinator,
        intake: Intake,
        seeds: Sequence[str],
        seat: str,
        unnamed_seat: str,
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._coordinator = coordinator
        self._intake = intake
        address, host = ctx.members.mine.address, ctx.members.mine.host
        seat_hash = _hashed(seat or address)
        self._unnamed_seats = _seats_from(_hashed(unnamed_seat)) if unnamed_seat else range(0)
        self._seeds = [seed for seed in seeds if seed != address]
        id = None if ctx.me == ANYONE else ctx.me
        rules = digest_of(ctx.run_file.stop)
        self._me = Applicant(True, ctx.session, address, host, id, seat_hash, place=ctx.place, rules=rules)
        self._is_applying = self._has_relayed = False
        self._rows: list[MemberState] = []
        self._heard: deque[MemberState] = deque(maxlen=ROWS_PASSED_ON)
        self._fellows: list[str] = []  # the addresses of other applicants, the latest heard of first
        self._saved: object = None  # tells whether `Sheltered` has changed
        self._is_only_recalled = False  # no member of its ring has answered since
        self._asking: set[str] = set()
        self._taken: set[int] = set()  # ids of this process's seats, with which other processes run
        self._stands_in_for: int | None = None
        self._informants: list[str] = []  # the last member to answer, or the last to show a later config
        self._welcomes_paid_at = -math.inf  # when the rows that it has sent so far will be within its rate
        self._wake = AutoResetEvent()
        self.founding = Founding(ctx, self._me, seeds, self._wake, self._announce)
        register.listeners.append(self._on_run_state)
        ctx.rpc.serve(Apply, self._on_apply)
        ctx.rpc.serve(Welcome, lambda welcome, _: self._on_welcome(welcome))

    async def apply(self, has_islands: bool = False, taken: Sequence[int] = ()) -> Admitted | None:
        """Until this process has an id in a started ring, which may be the one that it came with.

        None if another ring answers in place of the one that it has recalled. Only a new node can hear that ring.
        """
        ctx, began, self._is_applying = self._ctx, now(), True
        self._taken.update(taken)
        me = self._me = replace(self._me, has_islands=has_islands, granted=ctx.members.mine.granted)
        self.founding.view = Election(me, me)
        while (id := await self._free_id()) is None:
            if self._is_only_recalled and ctx.rpc.turned_away_by:
                return None
            if now() - max(began, self.founding.referred_at) > SHELTER_EVERY_S and await self._recall_the_ring():
                continue
            known = self._addresses()
            asked = ctx.rng.sample(known, min(len(known), 1 if ctx.config.is_started else SEEDS_AT_ONCE))
            caller = [ctx.rpc.last_caller] if ctx.rpc.last_caller else []  # the join addresses may all have moved
            informants, self._informants = self._informants, []  # most of the other addresses may be dead
            for address in dict.fromkeys([*self.founding.candidates(), *asked, *caller, *informants]):
                if address != me.address and address not in self._asking:
                    self._asking.add(address)
                    ctx.spawn(self._ask(address))
            round_s = ASK_S if ctx.config.is_started else FIRST_ROUND_S + (now() - began) / 4
            round_s = max(round_s, ROUND_PER_APPLICANT_S * max(ctx.run.peers, self.founding.view.waiting))
            await self._wake.wait(min(self.founding.round_s, round_s + ctx.health.slack_s))
        self._is_applying, granted = False, ctx.config.by_id[id].nonce
        is_new, stands_in = granted == me.nonce, id == self._stands_in_for
        return Admitted(id, granted, self._register.run_state, ctx.config, self._rows, is_new, stands_in)

    @property
    def id(self) -> int | None:
        config = self._ctx.config
        if granted := config.by_nonce.get(self._me.nonce):  # which spares the search for its seat
            return granted.id
        if (id := id_of(self._seated(), config)) is not None:
            return id
        return self._stands_in_for if self._stands_in_for in config.by_id.keys() - self._taken else None

    async def require_no_member(self) -> None:
        """Raises Unsure if one answers. The others may know a later config, with other members."""
        ctx, asked = self._ctx, {self._me.address}
        if not ctx.has_passed.is_set():
            raise Unsure(UNCHECKED)
        request, rows = Apply(Election(self._me, self._me), None, []), []
        while addresses := sorted({*self._addresses(), *(row.address for row in self._heard)} - asked):
            asked.update(addresses)
            for answer in await asyncio.gather(*(ctx.rpc.call(ANYONE, request, ASK_S, 3, each) for each in addresses)):
                if answer and answer.referral:
                    raise Unsure("a peer that may be a member is too busy to say so; try again")
                if answer and answer.welcome and answer.welcome.config.ring == ctx.config.ring:
                    self._on_welcome(answer.welcome)
                    rows += [answer.mine] if answer.mine else []
        for row in [row for row in rows if row.peer in ctx.config.by_id]:
            raise Unsure(
                f"this peer is no member, but peer {row.peer} at {row.address} is; run `evoring recover` there"
            )

    def stand_in(self) -> None:
        """By chance, so that two which are asked at once seldom take the same id."""
        config, unretired = self._ctx.config, self._register.unretired
        if self._stands_in_for is None or self._stands_in_for not in config.by_id:
            self._stands_in_for = self._ctx.rng.choice(list(unretired & config.staying or unretired))
        self._wake.set()

    def _addresses(self) -> list[str]:
        """The join addresses may all leave before this process is let in."""
        rows = self._rows or self._ctx.members.table()
        members = (row.address for row in rows if row.peer != self._ctx.me)
        return [*self._seeds, *self._ctx.behind_seeds(), *members, *self._fellows]

    def _hear_of(self, fellows: Sequence[str]) -> None:
        known = dict.fromkeys([*fellows, *self._fellows])
        self._fellows = [each for each in known if each != self._me.address][: limits.PEERS]

    async def _save_the_ring(self) -> None:
        ctx = self._ctx
        known = ctx.config.version, set(self._addresses())
        if ctx.is_applicant and ctx.config.is_started and known != self._saved and not ctx.store.has_just_failed:
            self._saved, ring = known, Sheltered(self._register.run_state, ctx.config, self._rows, self._fellows)
            if not await ctx.store.put(SHELTERED, ring):
                self._saved = None

    async def _recall_the_ring(self) -> bool:
        """Only once no ring has answered for a while. The run may have been started anew, and two rings never mix."""
        ctx = self._ctx
        if ctx.config.is_started or not self._intake.may_have_the_last_copies:
            return False
        ring = await until_readable(lambda: ctx.store.get(SHELTERED, Sheltered))
        if ring and not ctx.config.is_started:
            self._hear_of(ring.fellows)
            self._on_welcome(Welcome(ring.run_state, ring.config, ring.rows))
            self._is_only_recalled = True
        return ctx.config.is_started

    async def _free_id(self) -> int | None:
        while (id := self.id) is not None and id not in self._taken and await self._runs_elsewhere(id):
            self._taken.add(id)
        return self.id

    async def _runs_elsewhere(self, id: int) -> bool:
        """Of an id that is only that of a seat. A row does not name the folder, so the process is asked."""
        ctx, me, granted = self._ctx, self._me, self._ctx.config.by_id[id].nonce
        row = next((row for row in self._rows or ctx.members.table() if row.peer == id), None)
        if id == me.id or granted == me.nonce or not (row and row.up) or row.address in ("", me.address):
            return False
        pong = await ctx.rpc.call(ANYONE, WhereAmI(), PING_S, 2, row.address)
        return pong is not None and (pong.mine.peer, pong.mine.granted) == (id, granted) and pong.can_store

    def _seated(self) -> Applicant:
        """At the seat of the latest member that was last on this machine, or else at a free one."""
        me, by_seat = self._me, self._ctx.config.by_seat
        rows = {row.peer: row for row in self._rows or self._ctx.members.table()}
        own = {each.id: seat for seat, each in by_seat.items() if self._was_here(each, rows.get(each.id))}
        if ids := own.keys() - self._taken:
            return replace(me, seat=own[max(ids)])
        free = (seat for seat in _seats_from(me.seat) if seat not in by_seat)
        return replace(me, seat=next(seat for seat in free if not has_a_stand_in(seat, rows.values())))

    def _was_here(self, member: Member, row: MemberState | None) -> bool:
        me, host = self._me, row.host if row else ""  # one that was never heard from has none
        if member.seat in self._unnamed_seats:  # the machine was then named by its address
            return host in ("", me.host, me.address.rpartition(":")[0].strip("[]"))
        has_moved_in = row is not None and row.seat != 0 and row.seat == self.seat_for_the_row(member)
        return host in ("", me.host) and (member.seat in _seats_from(me.seat) or has_moved_in)

    def seat_for_the_row(self, member: Member, stands_in: bool = False) -> int:
        """The config has the seat at which it joined. If it runs at another, its row says so."""
        is_elsewhere = (member.seat or stands_in) and member.seat not in _seats_from(self._me.seat)
        return self._me.seat % ROW_SEATS if is_elsewhere else 0

    def _on_run_state(self) -> None:
        if self._is_applying and self.id is not None:
            self._wake.set()

    async def _ask(self, address: str) -> None:
        config, me, application = self._ctx.config, self._seated(), None
        if config.is_started and not _is_unknown(me, config):
            id = None if me.id is None or config.is_former(me.id) or me.id in config.by_id else me.id
            application = Application(id, me.seat, me.nonce, config.next_id, me.place)
        election = Election(me, me) if config.is_started else self.founding.view
        request = Apply(election, application, list(self._heard))
        answer = await self._ctx.rpc.call(ANYONE, request, ASK_S, 8 if application else 2, address) or ApplyReply()
        self._asking.discard(address)
        self.founding.on_answer(address, answer.election)
        self._hear_of(answer.fellows)
        self._is_only_recalled &= not answer.mine
        if answer.mine and answer.mine not in self._heard:
            self._heard.append(answer.mine)
        if answer.referral:
            self._informants = [answer.referral]
            self.founding.referred_at = now()
        if welcome := answer.welcome:
            self._on_welcome(welcome)
            if welcome.is_latest and _is_unknown(me, self._ctx.config):
                raise PeerStopped(f"this ring has never had a peer {me.id}; leave out --id to join as a new one")
            if answer.lacks_holders and self.id is None and welcome.config.ring == self._ctx.config.ring:
                self._intake.shelter(address)
            if answer.mine or self._ctx.config is not config:
                self._informants = [address]
            if self._ctx.config is not config:
                self._wake.set()
        if (answer.lacks_holders or self._intake.may_have_the_last_copies) and self.id is None:
            await self._save_the_ring()

    def _on_welcome(self, welcome: Welcome) -> bool:
        if self._ctx.config.ring in (0, welcome.config.ring):  # two rings may have answered at once
            if welcome.config.version >= self._ctx.config.version or not self._rows:
                self._rows = welcome.rows or self._rows
            self._register.merge(welcome.run_state, welcome.config)
        if welcome.onward and not self._has_relayed:  # a repeat must not multiply on its way down the tree
            self._has_relayed, count = True, len(welcome.onward)
            groups = count if count <= DIRECT_PEERS else math.isqrt(count)
            for relay, *onward in (welcome.onward[first::groups] for first in range(groups)):
                self._ctx.rpc.call(ANYONE, replace(welcome, onward=onward), 2 * ASK_S, 2, relay)
        return True

    def _announce(self, config: Config, founders: list[Applicant]) -> None:
        """Each founder gets the whole table, so that none has to look for the others."""
        self._ctx.log("decided", config=config)
        by_nonce = {each.nonce: each for each in founders}
        rows = [
            MemberState.first(each, by_nonce[each.nonce].address, by_nonce[each.nonce].host) for each in config.members
        ]
        others = [each.address for each in founders if each.nonce != self._me.nonce]
        self._on_welcome(Welcome(RunState(Agreement.on(config)), config, rows, onward=others))

    async def _on_apply(self, request: Apply, sender: int) -> ApplyReply:
        ctx, applicant = self._ctx, request.election.applicant
        if not ctx.config.is_started:
            if request.application:  # so that no ring is founded beside one that a live process knows of
                self._informants = [applicant.address]
                return ApplyReply()
            return ApplyReply(election=self.founding.on_report(request.election))
        is_latest = False
        ctx.members.merge(() if ctx.is_applicant else request.heard)
        if not ctx.is_applicant and id_of(applicant, ctx.config) is None:
            if request.application:
                ctx.spawn(self._coordinator.ask_once(request.application))
                await within(GRANT_S, until(self._register.listeners, lambda: applicant.seat in ctx.config.by_seat))
            elif _is_unknown(applicant, ctx.config):
                is_latest = await self._register.read_with_writeback(caught_up=True) is not None
        rows = ctx.members.table() if len(ctx.members.rows) >= len(self._rows) else self._rows
        if self._welcomes_paid_at > now() + 1.0:
            return ApplyReply(referral=ctx.rng.choice(rows).address)
        self._welcomes_paid_at = max(self._welcomes_paid_at, now()) + len(rows) / WELCOME_ROWS_PER_S
        able = ctx.members.up & ctx.config.staying - ctx.members.failing_disks
        are_few = len(able) - bool(ctx.store.trouble) < self._register.copies
        if is_stuck := are_few or ctx.members.margin < 0:
            self._hear_of([applicant.address])
        return ApplyReply(
            Welcome(self._register.run_state, ctx.config, rows, is_latest),
            mine=None if ctx.is_applicant else ctx.members.mine,
            lacks_holders=self._intake.may_have_the_last_copies if ctx.is_applicant else are_few,
            fellows=self._fellows[:FELLOWS_NAMED] if is_stuck else (),
        )


def _hashed(seat: str) -> int:
    return int.from_bytes(hashlib.blake2b(seat.encode(), digest_size=7).digest())


def _seats_from(first: int) -> range:
    return range(first, first + SEATS)


def _is_unknown(applicant: Applicant, config: Config) -> bool:
    return applicant.id is not None and applicant.id >= config.next_id and not applicant.granted
