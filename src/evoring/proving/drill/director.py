"""Applies a scenario's actions to this machine's peers.

Every action passes through the cast on every machine, so all agree on who is down. What takes time, such as
copying a disk, runs as a task behind a lock of that peer: one peer's steps keep their order, and delay nobody else.

A drill that is restarted passes the earlier actions through as `past` ones. They send no signals, but leave the
disks, addresses and conditions as they would have been.

The first machine is the operator who drains and changes rules. It asks the ring which id each place has.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from itertools import cycle
from typing import Any

from evoring.host.folder import id_in
from evoring.model import views
from evoring.model.errors import Conflict
from evoring.proving import describe, history
from evoring.proving.clients import Clients, stop_the_run
from evoring.proving.drill.conditions import Board, Condition, PortFault
from evoring.proving.drill.fleet import Fleet, Process
from evoring.proving.drill.gauges import Gauges
from evoring.proving.drill.layout import Layout
from evoring.proving.drill.seats import Seats
from evoring.proving.faults import (
    Change,
    Crash,
    Drain,
    Flood,
    Join,
    Kill,
    KillEvaluators,
    Leave,
    Pause,
    PowerLoss,
    Recover,
    Retire,
    SlowPeer,
    Start,
    Stop,
    Terminate,
    Twin,
    WrongMachines,
)
from evoring.proving.schedule import Action, Cast, Peers

_LOOK_UP_S = 3.0
_DRAIN_TRIES = 5
_ATTEND_AFTER_S = 8.0  # as in the simulator
_ATTEND_EVERY_S = 1.0
_OPERATOR_PATIENCE_S = 600.0  # in effect until the drill ends


class Director:
    def __init__(
        self,
        layout: Layout,
        cast: Cast,
        fleet: Fleet,
        seats: Seats,
        clients: Clients,
        gauges: Gauges,
        record: Callable[[history.Item], None],
        background: Callable[[Coroutine[Any, Any, object]], asyncio.Task[object]],
        site_round_trip_s: float,
    ) -> None:
        self._site_round_trip_s = site_round_trip_s
        self._layout, self._cast, self._fleet, self._seats = layout, cast, fleet, seats
        self._clients, self._gauges = clients, gauges
        self._record, self._background = record, background
        self._own = frozenset(layout.own_peers)
        self._locks: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._conditions: dict[str, Condition] = {}
        self._pauses: dict[str, Peers] = {}
        self._replaced: set[int] = set()  # gone for good, and started again on an empty disk
        self._starvers: dict[str, asyncio.Task[object]] = {}
        self.calm = False  # whether the scenario's faults are over
        self.last_launches: dict[int, float] = {}  # by an earlier drill on this machine
        self._post()

    def live_peers(self) -> list[int]:
        everyone = range(self._layout.ring.places)
        live = (peer for peer in everyone if peer in self._replaced or not self._cast.is_down(peer))
        return [peer for peer in live if peer not in self._own or self._seats.left_at(peer) is None]

    def launch(self, peer: int) -> None:
        if self._seats.left_at(peer) is None:
            self._hold(self._seats.launch(peer))

    async def settled(self) -> None:
        """Wait for the steps that are under way."""
        await asyncio.sleep(0)  # so that the newest have taken their place in line
        for lock in list(self._locks.values()):
            async with lock:
                pass

    async def apply(self, action: Action, due: float, past: bool = False) -> None:
        """`due` is the action's time on the wall clock."""
        victims = self._cast.hit(action, await self._look_up(action))
        own = tuple(peer for peer in victims if peer in self._own)
        fault = action.fault
        if isinstance(fault, Crash | Leave):
            self._crash(action, victims, due, past)
        elif isinstance(fault, Stop):
            self._background(stop_the_run(self._insist, self._seats.lost_disks, len(self.staying())))
        elif isinstance(fault, Retire):
            if own:
                self._background(self._retire(own, action))
        elif isinstance(fault, Join):
            self._seats.drained.difference_update(victims)
            for peer in own:
                self._in_turn(peer, partial(self._join, peer, fault, due, past))
        elif isinstance(fault, Start | Drain | Recover | Change):
            self._seats.drained.update(victims if isinstance(fault, Drain) else ())
            if self._layout.machine == 0 and not past:
                self._background(self._operate(fault, victims))
        elif isinstance(fault, KillEvaluators):
            for process in (process for peer in own if not past for process in self._fleet.up(peer)):
                self._fleet.kill_evaluators(process, fault.count)
        elif isinstance(fault, WrongMachines):
            self._refuse(fault.kind, "only the simulator has it")
        elif isinstance(fault, Twin):
            self._twin(victims)
        else:
            self._condition(action, victims)
            item = describe.condition(action, victims, self._layout.ring.places, due if past else time.time())
            if item and own:
                self._record(item)

    def staying(self) -> list[int]:
        return [peer for peer in self.live_peers() if peer not in self._seats.drained] or self.live_peers()

    async def attend(self) -> None:
        """From the end of the faults. A ring that has lost most disks at once rightly waits for `recover`.

        Whether they were lost at once depends on how fast peers start. No ring that has lost fewer gets this favour.
        """
        await asyncio.sleep(_ATTEND_AFTER_S)
        peers = self.staying()
        for peer in cycle(peers if self._layout.machine == 0 and 2 * len(self._seats.lost_disks) > len(peers) else ()):
            if isinstance(status := await self._clients.call(peer, "status"), views.Status):
                if status.best or status.state == "finished":
                    return
                if not status.absent and any(each.kind == "lost_disks" for each in status.obstacles):
                    await self._clients.insist("recover", True, _LOOK_UP_S, [peer])
            await asyncio.sleep(_ATTEND_EVERY_S)

    async def _join(self, peer: int, join: Join, due: float, past: bool) -> None:
        if (left_at := self._seats.left_at(peer)) is not None and left_at < due:
            await self._seats.change_disk(peer, Kill(disk=join.disk), episode=-1)
            self._seats.forget_leaving(peer)
        if not (past or self._cast.is_down(peer) or self._fleet.up(peer)):
            self.launch(peer)

    async def _operate(self, fault: Start | Drain | Recover | Change, victims: Peers) -> None:
        if isinstance(fault, Start):
            least = fault.min_peers or self._layout.ring.start_argument
            places = [[peer] for peer in victims] or [self.live_peers()]
            await asyncio.gather(*(self._clients.insist("start", least, _LOOK_UP_S * 3, at) for at in places))
        elif isinstance(fault, Recover):
            await self._clients.insist("recover", True, _OPERATOR_PATIENCE_S, victims)
        elif isinstance(fault, Change):
            await self._clients.change(fault, _OPERATOR_PATIENCE_S, self.staying())
        else:
            for _ in range(_DRAIN_TRIES):  # one may have gone down meanwhile
                ids = await self._ids_up(victims)
                if not ids or not isinstance(await self._insist("drain", ids), Conflict):
                    return
                await asyncio.sleep(1)

    async def _ids_up(self, places: Peers) -> Peers:
        members = [each for each in await self._gauges.members(self.staying()) if each.up and each.role != "draining"]
        return tuple(each.id for each in members if each.address and self._layout.peer_at(each.address) in places)

    async def _look_up(self, action: Action) -> list[int]:
        if (question := self._cast.question(action)) is None:
            return []
        what = f"{action.fault.kind} of the {question.replace('_', ' ')}"
        if self._layout.machines > 1:
            self._refuse(what, "machines that do not talk to each other cannot agree on who that is")
            return []
        if question == "token_holder":
            found = await self._gauges.token_holder()
        else:
            holders = await self._clients.best_holders(_LOOK_UP_S, self.live_peers())
            places = {id_in(self._seats.data(peer)): peer for peer in self._own}
            found = [places[id] for id in holders if id in places]
        if not found:
            self._refuse(what, "the ring named nobody at that moment")
        return found

    def _crash(self, action: Action, victims: Peers, due: float, past: bool) -> None:
        fault = action.fault
        # If the disk is replaced, it makes no difference what the old one lost.
        matters = isinstance(fault, PowerLoss) and fault.disk not in ("empty", "old")
        if matters and action.downs and not past and self._own.intersection(victims):
            whom = f"peer {victims[0]}" if len(victims) == 1 else f"{len(victims)} peers"
            self._refuse(f"power loss of {whom}", "a drill silences a peer, but cannot drop its unsynced writes")
        if isinstance(fault, Leave) and isinstance(action.victims, tuple):
            for process in (each for peer in action.victims for each in self._fleet.up(peer) if each.asked_at):
                self._fleet.silence(process)  # its notice has run out
        for peer in victims:
            if action.launches and isinstance(fault, Crash):
                self._seats.note_return(peer, fault)
            if peer not in self._own or due <= self.last_launches.get(peer, 0.0):
                continue
            if action.phase == "prepare":
                self._in_turn(peer, partial(self._seats.copy_aside, peer, action.episode))
            elif action.downs:
                self._in_turn(peer, partial(self._take_down, peer, action))
            elif isinstance(fault, Crash):
                self._in_turn(peer, partial(self._bring_back, peer, fault, action.episode, launch=not past))

    async def _take_down(self, peer: int, action: Action) -> None:
        fault = action.fault
        for process in self._fleet.up(peer):
            if isinstance(fault, Kill):
                self._fleet.kill(process)
            elif isinstance(fault, Terminate):
                if within_s := self._seats.leave_within_s.get(peer, 0.0):
                    self._record(history.Notice(time.time(), peer, within_s))
                await self._fleet.terminate(process, within_s)
            else:
                self._fleet.silence(process)

    async def _bring_back(self, peer: int, crash: Crash, episode: int, launch: bool) -> None:
        await self._fleet.clear(peer)
        await self._seats.change_disk(peer, crash, episode)
        if launch:
            self.launch(peer)

    def _twin(self, victims: Peers) -> None:
        if self._layout.machines > 1:
            self._refuse("twin", "the clients on other machines could not tell which of the two remains")
            return

        async def launch_twin(peer: int) -> None:
            self._hold(self._seats.launch_twin(peer))

        for peer in victims:
            if not self._cast.is_down(peer):
                self._in_turn(peer, partial(launch_twin, peer))

    def _condition(self, action: Action, victims: Peers) -> None:
        fault, begins = action.fault, action.phase == "begin"
        key = f"{fault.kind}-{action.episode}"
        if isinstance(fault, PortFault):
            if begins:
                self._conditions[key] = Condition(fault, victims)
            else:
                del self._conditions[key]
            self._post()
        elif not begins:
            if starver := self._starvers.pop(key, None):
                starver.cancel()
            self._resume(key)
        elif isinstance(fault, Pause):
            self._pause(key, victims)
        elif isinstance(fault, Flood):
            self._background(self._clients.flood(fault, victims))
        elif isinstance(fault, SlowPeer):
            self._starvers[key] = self._background(self._starve(key, victims, fault))

    async def _starve(self, key: str, victims: Peers, fault: SlowPeer) -> None:
        running_s = fault.period_s / fault.factor
        while True:
            self._pause(key, victims)
            await asyncio.sleep(fault.period_s - running_s)
            self._resume(key)
            await asyncio.sleep(running_s)

    def _pause(self, key: str, victims: Peers) -> None:
        self._pauses[key] = victims
        for process in self._fleet.up():
            if process.peer in victims:
                self._fleet.freeze(process, key)

    def _resume(self, key: str) -> None:
        victims = self._pauses.pop(key, ())
        for process in self._fleet.up():
            if process.peer in victims:
                self._fleet.thaw(process, key)

    def _hold(self, process: Process) -> None:
        """A process that is launched into a pause is paused too."""
        self._background(self._note_leaving(process))
        for key, victims in self._pauses.items():
            if process.peer in victims:
                self._fleet.freeze(process, key)

    async def _note_leaving(self, process: Process) -> None:
        await process.gone.wait()
        if process.has_left:
            self._seats.note_leaving(process.peer)

    def _post(self) -> None:
        Board(self._layout, tuple(self._conditions.values()), self._site_round_trip_s).post(self._seats.board_file)

    async def _retire(self, places: Peers, action: Action) -> None:
        """Retiring needs a majority. Without one, the remedy is to start the peers on empty disks."""
        gone = [peer for peer in places if self.calm and peer in self._cast.gone]
        if gone and not await self._gauges.has_majority(self.staying()):
            for peer in gone:
                self._record(history.Mark(time.time(), "replacement"))
                await self._bring_back(peer, Kill(disk="empty"), action.episode, launch=True)
                self._replaced.add(peer)
                self._record(history.Mark(time.time(), "calm"))
            return
        known = (id_in(self._seats.data(peer)) for peer in places if self._seats.left_at(peer) is None)
        if ids := tuple(id for id in known if id is not None):
            await self._insist("retire", ids)

    async def _insist(self, operation: history.Operation, argument: object = None) -> object:
        return await self._clients.insist(operation, argument, _OPERATOR_PATIENCE_S, self.staying())

    def _in_turn(self, peer: int, step: Callable[[], Awaitable[None]]) -> None:
        async def wait_and_do() -> None:
            async with self._locks[peer]:
                await step()

        self._background(wait_and_do())

    def _refuse(self, what: str, why: str) -> None:
        self._record(history.NotApplied(time.time(), what, why))
