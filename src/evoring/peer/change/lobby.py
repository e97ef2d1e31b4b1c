"""How a process that is no member gets an id, and how a ring is founded from the processes that are there.

An *applicant* asks at its join addresses. A member answers with the config and the applicant's id: a new one, or the
one that its machine and folder had before a wipe. Where nobody knows of a started ring, the applicants all report to
the one with the lowest nonce. `start` has that one write the first config, with itself as the only voter, so that
nothing else has to be agreed. The others have nothing to copy and vote at once; only then is `start` answered.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.peer.change.admission import Admission, Step
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Phase
from evoring.peer.ports import PeerStopped
from evoring.peer.quorum.agreement import Agreement
from evoring.peer.quorum.register import Register
from evoring.peer.quorum.run_state import RunState
from evoring.peer.rpc.calls import ANYONE, Message, Request
from evoring.peer.waiting import AutoResetEvent, now

ASK_EVERY_S = 0.5
ASK_S = 0.5
SEEDS_AT_ONCE = 3
SETTLED_IN_S = 1.5
KEPT_ROUNDS = 4


class Applicant(Message, frozen=True, order=True):
    nonce: int
    address: str
    id: int | None  # the one that it was given
    seat: int


class Answer(Message, frozen=True):
    """From a member, the agreed state and the applicant's id if it has one. From an applicant, whom it reports to."""

    run_state: RunState | None = None
    config: Config | None = None
    id: int | None = None
    applicant: Applicant | None = None
    founder: Applicant | None = None
    waiting: int = 0


class Apply(Request[Answer], frozen=True):
    applicant: Applicant
    founder: Applicant
    epoch: int


class Found(Request[str], frozen=True):
    """Answered with why the ring is not started; empty if it is."""

    least_peers: int


@dataclass(frozen=True)
class Admitted:
    """What the next incarnation of this process starts from."""

    id: int
    run_state: RunState
    config: Config
    nonce: int


class Lobby:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        admission: Admission,
        seeds: Sequence[str],
        seat: str,
    ) -> None:
        self.waiting = 1
        self._ctx = ctx
        self._register = register
        self._admission = admission
        address = ctx.members.mine.address
        seat_hash = hashlib.blake2b((seat or address).encode(), digest_size=7).digest()
        self._seeds = [seed for seed in seeds if seed != address]
        self._me = Applicant(ctx.session, address, None if ctx.me == ANYONE else ctx.me, int.from_bytes(seat_hash))
        self._founder = self._rumoured = self._me
        self._founder_since = now()
        self._applicants: dict[str, tuple[Applicant, float]] = {}  # by address, with when each last reported
        self._is_applying = False
        self._given: int | None = None
        self._asking: set[str] = set()
        self._wake = AutoResetEvent()
        register.listeners.append(self._on_run_state)
        ctx.rpc.serve(Apply, self._on_apply)
        ctx.rpc.serve(Found, lambda request, _: self._found(request.least_peers))

    @property
    def _round_s(self) -> float:
        return ASK_EVERY_S + self.waiting / 100 + self._ctx.health.slack_s

    async def apply(self) -> Admitted:
        """Until this process has an id in a started ring, which may be the one that it came with."""
        ctx, self._is_applying = self._ctx, True
        while (id := self._id_in(ctx.config)) is None:
            known = [*self._seeds, *(row.address for row in ctx.members.table() if row.peer != ctx.me)]
            asked = ctx.rng.sample(known, min(len(known), 1 if ctx.config.epoch else SEEDS_AT_ONCE))
            caller = [ctx.rpc.last_caller] if ctx.rpc.last_caller else []  # the join addresses may all have moved
            for address in dict.fromkeys([self._founder.address, self._rumoured.address, *asked, *caller]):
                if address != self._me.address and address not in self._asking:
                    self._asking.add(address)
                    ctx.spawn(self._ask(address))
            self._rumoured = self._founder
            self._count()
            await self._wake.wait(self._round_s)
        self._is_applying = False
        return Admitted(id, self._register.run_state, ctx.config, self._me.nonce)

    def is_seated(self) -> bool:
        """Whether some member has this machine and folder."""
        return any(member.seat == self._me.seat for member in self._ctx.config.members)

    async def start(self, least_peers: int) -> None:
        if self._founder == self._me:
            refusal: str | None = await self._found(least_peers)
        else:
            refusal = await self._ctx.rpc.call(ANYONE, Found(least_peers), ASK_S, 4, self._founder.address)
        if refusal != "":
            raise Unsure(refusal or "the peers are still finding each other")

    def _on_run_state(self) -> None:
        if self._is_applying and self._id_in(self._ctx.config) is not None:
            self._wake.set()

    def _id_in(self, config: Config) -> int | None:
        joined = (member.id for member in config.members if member.nonce == self._me.nonce)
        id = next(joined, self._me.id if self._me.id in config.by_id else self._given)
        return id if config.epoch and id in config.by_id else None

    async def _ask(self, address: str) -> None:
        request = Apply(self._me, self._founder, self._ctx.config.epoch)
        answer = await self._ctx.rpc.call(ANYONE, request, ASK_S, 4 if self._ctx.config.epoch else 2, address)
        self._asking.discard(address)
        if address == self._founder.address and (answer is None or answer.applicant != self._founder):
            self._report_to(self._me)
        if answer and answer.run_state and answer.config:
            self._register.merge(answer.run_state, answer.config)
            self._given = answer.id
            if answer.id is not None or request.epoch < answer.config.removed_in:
                self._wake.set()
            elif self._me.id is not None and self._me.id >= self._ctx.config.next_id:
                raise PeerStopped(f"this ring has never had a peer {self._me.id}; leave out --id to join as a new one")
        elif answer and answer.applicant and answer.founder:
            if answer.applicant < self._founder:
                self._report_to(answer.applicant)
            if answer.applicant == self._founder:
                self.waiting = answer.waiting
            self._hear_of(answer.founder)

    def _report_to(self, founder: Applicant) -> None:
        self._founder, self._founder_since = founder, now()

    def _hear_of(self, applicant: Applicant) -> None:
        """Only one that answers for itself is reported to, so that one that has died is forgotten."""
        if applicant < min(self._rumoured, self._founder):
            self._rumoured = applicant
            self._wake.set()

    def _count(self) -> None:
        since = now() - KEPT_ROUNDS * self._round_s
        self._applicants = {address: each for address, each in self._applicants.items() if each[1] > since}
        if self._founder == self._me:
            self.waiting = 1 + len(self._applicants)

    async def _on_apply(self, request: Apply, sender: int) -> Answer | None:
        ctx, applicant = self._ctx, request.applicant
        if not ctx.config.epoch:
            self._applicants[applicant.address] = applicant, now()
            self._hear_of(min(applicant, request.founder))
            return Answer(applicant=self._me, founder=self._founder, waiting=self.waiting)
        is_unknown = applicant.id is not None and applicant.id >= ctx.config.next_id
        if (id := self._id_of(applicant)) is None and (is_unknown or request.epoch >= ctx.config.removed_in):
            fields = {"seat": applicant.seat, "nonce": applicant.nonce, "applied_in": request.epoch}
            step = Step.VOTE if is_unknown else Step.JOIN  # which changes nothing, and only brings the latest config
            if ctx.me == ANYONE or not await self._admission.ask(step, applicant.id, **fields):
                return None
            id = self._id_of(applicant)
        return Answer(self._register.run_state, ctx.config, id)

    def _id_of(self, applicant: Applicant) -> int | None:
        members = self._ctx.config.members
        named = (member.id for member in members if member.nonce == applicant.nonce or member.id == applicant.id)
        return next(named, next((member.id for member in members if member.seat == applicant.seat), None))

    async def _found(self, least_peers: int) -> str:
        ctx, register = self._ctx, self._register
        self._count()
        if not ctx.config.epoch:
            if register.run_state.agreement.accepted:
                return "the run has been started with all its peers, some of which have yet to answer"
            if self._founder != self._me or now() - self._founder_since < SETTLED_IN_S:
                return "the peers are still finding each other"
            if self._seeds and not self._applicants:
                return "no peer at this one's join addresses has answered, and the run may have been started there"
            if self.waiting < least_peers:
                return f"{self.waiting} of the {least_peers} peers that the start waits for are there"
            config = self._first_config([self._me, *(applicant for applicant, _ in self._applicants.values())])
            ctx.log("decided", config=config)
            register.merge(RunState(Agreement.on(config)), config)
        return "" if await register.sync() else f"the first config cannot be saved: {ctx.store.trouble}"

    def _first_config(self, applicants: list[Applicant]) -> Config:
        roster = self._ctx.config
        empty = Config((), roster.next_id, reserved=peerset.pack(roster.everyone))
        one_of_each = {each.seat if each.id is None else each.id: each for each in reversed(applicants)}
        config = empty.joined((each.id, each.seat, each.nonce) for each in reversed(one_of_each.values()))
        founder = [member.id for member in config.members if member.nonce == self._me.nonce]
        ring = self._ctx.rng.randrange(1, 1 << 32)
        return replace(config.changed(founder, voter=True), ring=ring, phase=Phase.RUNNING).succeeding(empty)
