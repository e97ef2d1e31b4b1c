"""How a ring is founded, once, from the processes that know of none.

They all report to the one with the lowest nonce. That election may have several winners, so it only names a candidate.
A *ticket* names one process, and only a process that is shown its own ticket writes a first config. So whoever keeps
the first ticket that it is given, and repeats only that, founds one ring at most. The operator keeps it in a file. For
a start without one, processes keep it of which any other start would need one: most of the roster, or else all at the
join addresses.

All founders vote in the first config. Each is named there by its nonce, so it knows that it has promised nothing.
"""

import asyncio
import math
import zlib
from collections.abc import Callable, Iterable, Sequence

import msgspec
from msgspec.structs import replace

from evoring.model.errors import Conflict, InvalidInput, Unsure
from evoring.model.search import Restored, StopRules
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Member
from evoring.peer.membership.place import NOWHERE, Place
from evoring.peer.membership.totals import FormerTotals, Totals
from evoring.peer.rpc.calls import ANYONE, Message, Reply, Request
from evoring.peer.waiting import AutoResetEvent, now

ASK_S = 0.5
SETTLED_IN_S = 1.5
KEPT_ROUNDS = 4
FOUNDER_TRIES = 10
ABSENT_NAMED = 40
USED_UP = "0@"
UNCHECKED = "this peer has yet to show that its machine reproduces the run's results"
FINDING = "the peers are still finding each other"
REFERRED = "the run has been started, and this peer is waiting for a busy member to let it in"
REFERRAL_LASTS_S = 30.0  # that ring may be gone afterwards
STARTED_BEFORE = (
    "this run was started before, and this peer can reach nobody who knows of it. Start its peers on their folders. "
    "If those are gone, `evoring start --anew` begins again from whatever islands are left"
)


class Applicant(Message, frozen=True, order=True):
    lacks_ticket: bool  # first, so that the holder of the ticket wins the election
    nonce: int
    address: str
    host: str
    id: int | None  # the one that it was given
    seat: int
    has_islands: bool = False
    granted: int = 0  # the nonce with which `id` was, if its disk knows
    place: Place = NOWHERE
    rules: int = 0  # `digest_of` its run file's

    @property
    def ticket(self) -> str:
        return f"{self.nonce:x}@{self.address}"


class Election(Message, frozen=True):
    """As one applicant sees it."""

    applicant: Applicant
    founder: Applicant
    waiting: int = 1
    absent: bytes = b""  # of the roster


class TicketOffer(Message, frozen=True):
    ticket: str = ""
    refusal: str = ""
    roster: tuple[str, ...] = ()  # the addresses of its peers, if the start waits for most of them


class AskFounder(Request[TicketOffer], frozen=True):
    """Without a ticket it only asks for one."""

    least_peers: int
    ticket: str


class KeepTicket(Request[str], frozen=True):
    """Answered with the first that this process was offered."""

    ticket: str


def as_received(rules: StopRules) -> StopRules:
    """A duration of 60 arrives as 60.0, and a config must have the same digest at both ends."""
    return msgspec.convert(msgspec.to_builtins(rules), StopRules)


def digest_of(rules: StopRules) -> int:
    return zlib.crc32(msgspec.json.encode(as_received(rules)))


def distinct(applicants: Iterable[Applicant]) -> list[Applicant]:
    """Of those with one id, or with none and one seat, the last."""
    return list({(each.id, each.seat if each.id is None else 0): each for each in applicants}.values())


def first_config(roster: int, founders: Sequence[Applicant], ring: int, restored: Restored | None = None) -> Config:
    """Founders keep the ids that they have. The rest of the roster stays reserved."""
    given = {each.id for each in founders if each.id is not None}
    first_free = max([roster - 1, *given]) + 1
    fresh = iter(range(first_free, first_free + len(founders)))
    members = [
        Member(next(fresh) if each.id is None else each.id, 0, True, seat=each.seat, nonce=each.nonce, place=each.place)
        for each in founders
    ]
    config = replace(
        Config.of_members(members, max(first_free, 1 + max(each.id for each in members))),
        ring=ring,
        reserved=peerset.pack(peerset.of(set(range(roster)) - given)),
        founded_on_islands=any(each.has_islands for each in founders),
    )
    if restored:  # the old ring's work counts as that of former members, and the clock goes on from its time
        former = FormerTotals(earlier=Totals(*restored.totals))
        config = replace(config, former=former, finished_after_s=restored.elapsed_s)
    return config.succeeding(Config.unstarted(roster))


class Founding:
    def __init__(
        self,
        ctx: Context,
        me: Applicant,
        seeds: Sequence[str],
        wake: AutoResetEvent,
        found: Callable[[Config, list[Applicant]], None],
    ) -> None:
        self.view = Election(me, me)
        self.referred_at = -math.inf  # by a peer that knows of a ring, and was too busy to send its config
        self._ctx = ctx
        self._seeds = sorted(set(seeds)) or [me.address]
        self._wake = wake
        self._announce = found
        self._rumoured = me
        self._began = self._founder_since = now()
        self._reports: dict[str, tuple[Applicant, float]] = {}  # by address, the latest last
        self._kept = ""
        ctx.rpc.serve(AskFounder, lambda request, _: self._found(request))
        ctx.rpc.serve(KeepTicket, self._keep)

    @property
    def round_s(self) -> float:
        return ASK_S + self.view.waiting / 100 + self._ctx.health.slack_s

    @property
    def _was_referred(self) -> bool:
        return now() < self.referred_at + REFERRAL_LASTS_S

    async def ticket(self, least_peers: int) -> TicketOffer:
        """Changes nothing. Raises Unsure until the run could be started."""
        if self._ctx.config.is_started:
            return TicketOffer(USED_UP)
        outcome = await self._ask(self.view.founder.address, AskFounder(least_peers, ""), tries=4) or TicketOffer()
        if not outcome.ticket:
            raise Unsure(outcome.refusal or FINDING)
        return outcome

    async def start(self, least_peers: int, ticket: str | None) -> None:
        """Returns once some process has the first config."""
        if ticket is None:
            offer = await self.ticket(least_peers)
            ticket = USED_UP if offer.ticket == USED_UP else await self._agree_on(offer)
        _, at, address = ticket.partition("@")
        if not at:
            raise InvalidInput("that is no ticket; `POST /v1/ticket` gives one")
        outcome = None
        if address and not self._ctx.config.is_started:
            outcome = await self._ask(address, AskFounder(least_peers, ticket), FOUNDER_TRIES)
        if self._ctx.config.is_started or not (refusal := outcome.refusal if outcome else STARTED_BEFORE):
            return
        if refusal == STARTED_BEFORE and now() - self._began > SETTLED_IN_S:
            raise Conflict(refusal)
        raise Unsure(FINDING if refusal == STARTED_BEFORE else refusal)

    def candidates(self) -> list[str]:
        """Whom to report to in this round."""
        rumoured, self._rumoured = self._rumoured, self.view.founder
        self._count()
        return [self.view.founder.address, rumoured.address]

    def on_report(self, theirs: Election) -> Election:
        self._reports.pop(theirs.applicant.address, None)
        if theirs.applicant.nonce != self.view.applicant.nonce:
            self._reports[theirs.applicant.address] = theirs.applicant, now()
            self._hear_of(min(theirs.applicant, theirs.founder))
        return self.view

    def on_answer(self, address: str, theirs: Election | None) -> None:
        """Only one that answers for itself is reported to, so that one that has died is forgotten."""
        if address == self.view.founder.address and (theirs is None or theirs.applicant != self.view.founder):
            self._report_to(self.view.applicant)
        if theirs is not None:
            if theirs.applicant < self.view.founder:
                self._report_to(theirs.applicant)
            if theirs.applicant == self.view.founder:
                self.view = replace(self.view, waiting=theirs.waiting, absent=theirs.absent)
            self._hear_of(theirs.founder)

    def _report_to(self, founder: Applicant) -> None:
        self.view, self._founder_since = replace(self.view, founder=founder), now()

    def _hear_of(self, applicant: Applicant) -> None:
        if applicant < min(self._rumoured, self.view.founder):
            self._rumoured = applicant
            self._wake.set()

    def _count(self) -> list[Applicant]:
        since, me = now() - KEPT_ROUNDS * self.round_s, self.view.applicant
        self._reports = {address: each for address, each in self._reports.items() if each[1] > since}
        founders = distinct([*(applicant for applicant, _ in self._reports.values()), me])
        if self.view.founder == me:
            absent = set(range(self._ctx.run.peers)).difference(each.id for each in founders)
            self.view = replace(self.view, waiting=len(founders), absent=peerset.pack(peerset.of(absent)))
        return founders

    def _found(self, request: AskFounder) -> TicketOffer:
        ctx, me = self._ctx, self.view.applicant
        if ctx.config.is_started:
            return TicketOffer(USED_UP)
        if self._was_referred:
            return TicketOffer(refusal=REFERRED)
        if request.ticket not in ("", me.ticket):
            return TicketOffer(refusal=STARTED_BEFORE)
        if request.ticket and me.lacks_ticket:
            me = replace(me, lacks_ticket=False)
            self.view = replace(self.view, applicant=me, founder=me)
        founders = self._count()
        is_whole_roster = bool(ctx.run.peers) and not self.view.absent and me == min(founders)
        is_settled = is_whole_roster or bool(request.ticket) or now() - self._founder_since >= SETTLED_IN_S
        if self.view.founder != me or not is_settled:
            return TicketOffer(refusal=FINDING)
        if len(founders) < request.least_peers:
            there = f"{len(founders)} of the {request.least_peers} peers that the start waits for are there"
            absent = list(peerset.unpack(self.view.absent)) if any(each.id is not None for each in founders) else []
            return TicketOffer(
                refusal=there + f"; peers {','.join(map(str, absent[:ABSENT_NAMED]))} are not" * bool(absent)
            )
        for other in (each for each in founders if each.rules != me.rules):
            return TicketOffer(
                refusal=f"the run files of the peers at {me.address} and {other.address} have different stop rules; "
                "launch the wrong one again with the right file and an empty --dir"
            )
        if request.ticket:
            config = first_config(ctx.run.peers, founders, ctx.rng.randrange(1, 1 << 32), ctx.run.fork.restores)
            settings = msgspec.json.decode(ctx.run_file.fork.settings)
            self._announce(replace(config, stop=as_received(ctx.run_file.stop), settings=settings), founders)
        elif not (is_whole_roster or self._reports or self._seeds == [me.address]):
            return TicketOffer(
                refusal="no peer at this one's join addresses has answered, and the run may have been started there; "
                "if they are gone for good, launch it without --join"
            )
        roster = sorted(each.address for each in founders if each.id is not None and each.id < ctx.run.peers)
        return TicketOffer(
            me.ticket, roster=tuple(roster) if 2 * min(len(roster), request.least_peers) > ctx.run.peers else ()
        )

    async def _agree_on(self, offer: TicketOffer) -> str:
        """The others are offered what the first one keeps, so that starts which are made at once agree."""
        keepers = offer.roster or self._seeds
        if ticket := await self._ask(keepers[0], KeepTicket(offer.ticket), tries=4):
            kept = await asyncio.gather(*(self._ask(keeper, KeepTicket(ticket), tries=4) for keeper in keepers))
            if kept.count(ticket) > (self._ctx.run.peers // 2 if offer.roster else len(keepers) - 1):
                return ticket
        raise Unsure(
            "a start without a ticket needs most of the roster, or every one of this peer's join addresses; "
            "`evoring start` needs neither, and nor does a start with the answer of `POST /v1/ticket`"
        )

    def _keep(self, request: KeepTicket, sender: int) -> str:
        self._kept = self._kept or (USED_UP if self._ctx.config.is_started else request.ticket)
        return self._kept

    def _ask(self, address: str, request: Request[Reply], tries: int) -> asyncio.Future[Reply | None]:
        if not self._ctx.has_passed.is_set():
            raise Unsure(UNCHECKED)
        if self._was_referred:
            raise Unsure(REFERRED)
        if address == self.view.applicant.address:
            return self._ctx.rpc.call(self._ctx.me, request, ASK_S)
        return self._ctx.rpc.call(ANYONE, request, ASK_S, tries, address)
