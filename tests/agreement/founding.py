"""Every way in which a few empty processes can be started. The election, the tickets and the first config are the
real `Founding`, which is given each state in turn.

Any process may report to any other, and any message may be lost. Timers have always run out, and an old report may or
may not have expired. A ticket that was ever shown may arrive again, anywhere. It checks that one ring is founded at
most, that all its founders vote, and that no two processes take one id.
"""

import asyncio
import functools
import itertools
import math
from collections.abc import Iterator
from random import Random
from types import SimpleNamespace
from typing import NamedTuple
from unittest import mock

from evoring.model.errors import Unsure
from evoring.model.search import Run
from evoring.peer.membership.config import Config
from evoring.peer.reconfiguration import founding
from evoring.peer.reconfiguration.founding import Applicant, AskFounder, Election, Founding, KeepTicket, TicketOffer
from evoring.peer.reconfiguration.joining import id_of
from tests.agreement.walk import Breached, walk

FILE = Run(run_id="run", secret="secret", api_token="token", peers=1)
TWO_RINGS = "two rings are founded"
NO_VOTE = "a founder does not vote"
ONE_ID = "two processes take one id"


class Scene(NamedTuple):
    processes: int = 3
    roster: int = 0  # so many have ids
    least: int = 1  # --min-peers
    restarts: int = 0  # each on an empty disk
    has_file: bool = True  # in which the operators keep the ticket; otherwise the peers do


class Process(NamedTuple):
    me: Applicant
    founder: Applicant
    reports: tuple[Applicant, ...] = ()
    kept: str = ""
    is_started: bool = False


class World(NamedTuple):
    processes: tuple[Process, ...]
    restarts: int
    tickets: frozenset[str] = frozenset()  # that starts are made with
    ring: tuple[Applicant, ...] = ()  # its founders


class Model:
    def __init__(self, scene: Scene) -> None:
        self.scene = scene
        self.loop = asyncio.new_event_loop()
        self.run = functools.cache(self._run)
        self.agree = functools.cache(self._agree)

    def explore(self):
        first = World(
            tuple(self._new(place, 10 * (place + 1)) for place in range(self.scene.processes)), self.scene.restarts
        )
        with mock.patch.object(founding, "now", lambda: 0.0):
            try:
                return walk(first, self.steps)
            finally:
                self.loop.close()

    def steps(self, world: World) -> Iterator[tuple[str, World]]:
        for at, process in enumerate(world.processes):
            for nonce in (world.restarts, 100 + world.restarts) if world.restarts else ():
                yield f"{at} is wiped", _with(world, at, self._new(at, nonce))._replace(restarts=world.restarts - 1)
            if process.is_started:
                continue
            if world.ring:
                yield (
                    f"{at} hears of the ring",
                    _with(world, at, Process(process.me, process.me, (), process.kept, True)),
                )
            yield from self._elect(world, at, process)
            yield from self._get_a_ticket(world, at, process)
            for ticket in world.tickets:
                after, _, founded = self.run(process, "_found", AskFounder(self.scene.least, ticket))
                following = _with(world, at, after)
                yield f"{at} is shown {ticket}", self._founded(following, *founded) if founded else following

    def _elect(self, world: World, at: int, process: Process) -> Iterator[tuple[str, World]]:
        yield f"{at} gets no answer", _with(world, at, self.run(process, "on_answer", process.founder.address, None)[0])
        yield f"a report expires at {at}", _with(world, at, process._replace(reports=process.reports[1:]))
        for to, other in enumerate(world.processes):
            if to != at and not other.is_started:
                heard, view, _ = self.run(other, "on_report", Election(process.me, process.founder))
                yield f"{at} reports to {to}", _with(world, to, heard)
                answered = self.run(process, "on_answer", other.me.address, view)[0]
                yield f"{to} answers {at}", _with(_with(world, to, heard), at, answered)

    def _get_a_ticket(self, world: World, at: int, process: Process) -> Iterator[tuple[str, World]]:
        offer = self.run(process, "_found", AskFounder(self.scene.least, ""))[1]
        if not offer.ticket:
            return
        if self.scene.has_file:
            yield f"{at} offers a ticket", world._replace(tickets=self.keep_in_the_file(world.tickets, offer.ticket))
            return
        keepers = tuple((each.kept, each.is_started) for each in world.processes)
        for answering in itertools.product((False, True), repeat=len(keepers)):
            ticket, kept = self.agree(offer, keepers, answering)
            processes = tuple(each._replace(kept=own) for each, own in zip(world.processes, kept, strict=True))
            following = world._replace(processes=processes, tickets=world.tickets | ({ticket} - {"", founding.USED_UP}))
            yield f"the ticket of {at} is offered to {answering}", following

    def keep_in_the_file(self, tickets: frozenset[str], offered: str) -> frozenset[str]:
        return tickets or frozenset([offered])

    def _founded(self, world: World, config: Config, founders: list[Applicant]) -> World:
        if world.ring:
            raise Breached(TWO_RINGS)
        if len(config.voters) != len(founders):
            raise Breached(NO_VOTE)
        ids = [id for each in world.processes if (id := id_of(each.me, config)) is not None]
        if len(set(ids)) < len(ids):
            raise Breached(ONE_ID)
        return world._replace(ring=(founders[-1],))

    def _new(self, place: int, nonce: int) -> Process:
        me = Applicant(True, nonce, str(place), "", place if place < self.scene.roster else None, place + 1)
        return Process(me, me)

    def _real(self, process: Process, founded: list) -> Founding:
        config = SimpleNamespace(is_started=process.is_started)
        rpc, health = mock.Mock(["serve"]), SimpleNamespace(slack_s=0.0)
        run = SimpleNamespace(peers=self.scene.roster, fork=SimpleNamespace(restores=None))
        ctx = SimpleNamespace(config=config, rpc=rpc, run=run, run_file=FILE, health=health, rng=Random(0))
        seeds = [str(place) for place in range(self.scene.processes)]
        real = Founding(ctx, process.me, seeds, asyncio.Event(), lambda *both: founded.extend(both))
        real.view, real._kept = Election(process.me, process.founder), process.kept
        real._reports = {each.address: (each, 0.0) for each in process.reports}
        return real

    def _run(self, process: Process, method: str, *arguments: object) -> tuple[Process, object, list]:
        real = self._real(process, founded := [])
        real._founder_since = -math.inf
        answer = getattr(real, method)(*arguments)
        reports = tuple(sorted(each for each, _ in real._reports.values()))
        if founded:
            return Process(real.view.applicant, real.view.applicant, (), real._kept, True), answer, founded
        return Process(real.view.applicant, real.view.founder, reports, real._kept), answer, founded

    def _agree(self, offer: TicketOffer, keepers: tuple, answering: tuple[bool, ...]) -> tuple[str, list[str]]:
        blank = self._new(0, 0)
        reals = [self._real(blank._replace(kept=kept, is_started=is_started), []) for kept, is_started in keepers]

        async def ask(address: str, request: KeepTicket, tries: int) -> str | None:
            return reals[int(address)]._keep(request, 0) if answering[int(address)] else None

        asker = self._real(blank, [])
        asker._ask = ask
        try:
            ticket = self.loop.run_until_complete(asker._agree_on(offer))
        except Unsure:
            ticket = ""
        return ticket, [each._kept for each in reals]


def _with(world: World, at: int, process: Process) -> World:
    return world._replace(processes=(*world.processes[:at], process, *world.processes[at + 1 :]))
