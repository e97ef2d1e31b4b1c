"""The simulated operator. It gives a scenario's commands, and once the faults have ended it does what the ring advises.

It knows no remedy of its own for a ring that is stuck: it runs the commands that a status or a refusal names.
"""

import asyncio
import re
from collections.abc import Coroutine, Sequence
from itertools import count
from math import inf
from typing import Any, cast

from evoring.model import views
from evoring.peer.status import LET_IN
from evoring.proving import faults, history
from evoring.proving.check.epochs import Ids
from evoring.proving.clients import Clients, is_undecided
from evoring.proving.schedule import Peers
from evoring.proving.sim.machine import Machine
from evoring.proving.sim.stage import Stage

PATIENCE_S = 60.0
REMEDY_S = 15.0
LOOK_EVERY_S = 2.0


class Operator:
    def __init__(self, stage: Stage, machines: Sequence[Machine]) -> None:
        self.clients = Clients(stage.scenario, self._request, stage.history.add, stage.now)
        self.acted_at = -inf  # on advice; infinity while it does
        self._attends = self._has_stopped = False
        self._changes: list[asyncio.Task[object]] = []
        self._stage = stage
        self._machines = machines
        self._ticket = ""  # as in the operator's file, which is created exclusively

    @property
    def is_changing_the_run(self) -> bool:
        return not all(task.done() for task in self._changes)

    def command(self, fault: faults.Fault, victims: Peers) -> None:
        scenario, ask = self._stage.scenario, self._stage.loop.create_task
        match fault:
            case faults.Start():
                least = fault.min_peers or scenario.ring.start_argument
                for at in [[peer] for peer in victims] or [self._awake()]:
                    ask(self.clients.insist("start", least, scenario.clients.timeout_s, at))
            case faults.Stop():
                self._has_stopped = True
                ask(self._insist("stop"))
            case faults.Retire() if ids := self.ids(victims):
                ask(self._retire(ids))
            case faults.Drain() if ids := self.ids([peer for peer in victims if self._machines[peer].processes]):
                ask(self._insist("drain", ids))
            case faults.Recover() if victims:
                ask(self.clients.insist("recover", True, REMEDY_S, victims))
            case faults.Change():
                self._has_stopped &= not isinstance(fault, faults.Continue)
                self._changes.append(ask(self.clients.change(fault, PATIENCE_S, self._awake())))

    def ids(self, places: Sequence[int]) -> Peers:
        ids = Ids(self._stage.history, self._stage.run.peers)
        return tuple(id for place in places if (id := ids.at(place, self._stage.now())) is not None)

    async def attend(self) -> None:
        """Looks at one peer after another, for ever. Every machine that will return is back by now."""
        self._mark("attended")
        self._attends = True
        for turn in count():
            if awake := self._awake():
                status = await self.clients.call(peer := awake[turn % len(awake)], "status")
                for obstacle in _obstacles_in(status):
                    await self._follow(obstacle.remedy, obstacle.peers, peer)
                    if "repeat `evoring stop`" in obstacle.remedy and self._has_stopped and _is_searching(status):
                        await self.clients.insist("stop", None, REMEDY_S, [peer])
            await asyncio.sleep(LOOK_EVERY_S)

    async def _retire(self, ids: Peers) -> None:
        """A finished ring lists no obstacle, so only the refusal says what to do."""
        ends = self._stage.now() + PATIENCE_S
        while self._stage.now() < ends:
            answer = await self.clients.insist("retire", ids, REMEDY_S, self._awake())
            if not is_undecided(answer):
                return
            if self._attends and (awake := self._awake()):
                await self._follow(str(answer), ids, awake[0], "retire")

    async def _follow(self, advice: str, ids: Sequence[int], peer: int, *tried: str) -> None:
        """Of the commands that the advice names, the first that needs no machine which is gone."""
        if room := re.search(r"`evoring configure (archive.disk_mb)=(\d+)`", advice):
            await self.clients.insist("configure", {room[1]: int(room[2])}, REMEDY_S, [peer])
            self.acted_at = self._stage.now()
        named = re.findall(r"`evoring (start --anew|start|retire|recover)\b|(without --join)", advice)
        command = next((each for each in map("".join, named) if each not in tried), None)
        if command is None or (command == "retire" and not ids):
            return
        self.acted_at = inf
        if command in ("retire", "recover"):
            argument = tuple(ids) if command == "retire" else True
            at = self._awake() if "one that is left" in advice else [peer]
            answer = await self.clients.insist(cast(history.Operation, command), argument, REMEDY_S, at)
        elif await self._all_are_applicants():
            if command == "without --join":
                await self._launch_again()
            if command == "start --anew":
                self._mark("anew")
                self._ticket = ""
            answer = await self.clients.insist("start", len(self._awake()), REMEDY_S, [peer])
        else:
            answer = None
        self.acted_at = self._stage.now()
        if isinstance(answer, Exception):
            await self._follow(str(answer), ids, peer, command, *tried)

    async def _launch_again(self) -> None:
        machines = [self._machines[peer] for peer in self._awake()]
        for machine in machines:
            machine.take_down("kill")
            machine.launch([machines[0].address], "intact")
        self._mark("calm")
        await asyncio.sleep(LOOK_EVERY_S)

    async def _all_are_applicants(self) -> bool:
        answers = await asyncio.gather(*(self.clients.call(peer, "status") for peer in self._awake()))
        kinds = ({each.kind for each in _obstacles_in(status)} for status in answers)
        return all(each & {"not_started", "applying"} for each in kinds)

    async def _request(self, peer: int, operation: history.Operation, argument: Any) -> object:
        machine = self._machines[peer]
        if operation == "start" and not self._ticket:
            offered = cast(views.Ticket, await machine.request("ticket", argument))
            self._ticket = self._ticket or offered.ticket
        return await machine.request(operation, (argument, self._ticket) if operation == "start" else argument)

    def _awake(self) -> list[int]:
        return [machine.id for machine in self._machines if machine.processes and not machine.pauses]

    def _insist(self, operation: history.Operation, argument: object = None) -> Coroutine[Any, Any, object]:
        return self.clients.insist(operation, argument, PATIENCE_S, self._awake())

    def _mark(self, name: Any) -> None:
        self._stage.history.add(history.Mark(self._stage.now(), name))


def _is_searching(status: object) -> bool:
    return isinstance(status, views.Status) and status.state == "running" and not status.stop_reason


def _obstacles_in(status: object) -> Sequence[views.Obstacle]:
    """After the finish an applicant gives no status, and its refusal has the advice."""
    if isinstance(status, views.Status):
        return status.obstacles
    return [views.Obstacle("applying", str(status), [], LET_IN)] if LET_IN in str(status) else []
