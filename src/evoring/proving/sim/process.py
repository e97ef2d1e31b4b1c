"""One process of one peer: the real `Peer` on simulated ports, from its launch to its end."""

import asyncio
import dataclasses
import functools
from collections.abc import Callable, Sequence
from typing import Any, Protocol

import msgspec

from evoring.evaluate.checks.check import Check
from evoring.evaluate.checks.samples import Samples
from evoring.evaluate.checks.state import Passes, Tested
from evoring.model.errors import EvoringError
from evoring.model.record import Record
from evoring.peer.api import PeerApi
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.membership.members import Members
from evoring.peer.peer import Peer
from evoring.peer.ports import PeerStopped, Ports
from evoring.peer.replication.stock import at_hand
from evoring.peer.search.pooled import PooledIslands
from evoring.peer.timesheet import Timesheet
from evoring.proving import history
from evoring.proving.sim.breeders import Breeders
from evoring.proving.sim.bundles import Bundles, holders_of
from evoring.proving.sim.cpu import MEMBER_S, REQUEST_S, ROW_S, Thread
from evoring.proving.sim.disk import Disk, Health, Medium
from evoring.proving.sim.evaluator import Checked, Evaluator, FitnessLog, Installation
from evoring.proving.sim.network import Socket
from evoring.proving.sim.old_run import OldFolders
from evoring.proving.sim.stage import Stage
from evoring.results.fork.importer import begin_importing

_METHODS = {"peer": "this_peer", "stop_rules": "change_stop_rules", "continue": "resume"}


class Place(Protocol):
    """What a process needs of the machine that it runs on."""

    id: int
    host: str
    zone: str
    health: Health
    installation: Installation

    def wall_clock(self) -> float: ...

    def record(self, item: history.Item) -> None: ...

    def ended(self, process: "Process", error: PeerStopped | None) -> None: ...


class Process:
    def __init__(
        self, stage: Stage, place: Place, medium: Medium, address: str, join: Sequence[str], id: int | None
    ) -> None:
        stage.pids += 1
        self.pid = stage.pids
        self.medium = medium
        self.address = address
        self.peer: Peer | None = None  # until the interpreter has started
        self.join = join
        self._id = id  # as on its command line
        self._stage = stage
        self._place = place
        self._rng = stage.rng(f"process/{self.pid}")
        self.loop = stage.clock.new_loop(self._fail, offset_s=self._rng.uniform(0, 1000))
        if stage.cores is not None:
            self.loop.thread = Thread(stage.cores, self.loop)
        self._launched = stage.clock.now
        self._disk = Disk(medium, place.health, self.loop, self._rng)
        self._socket: Socket | None = None
        self._evaluator: Evaluator | None = None
        self._api: PeerApi | None = None
        self._waiting: dict[asyncio.Future[object], None] = {}  # clients' requests, in order
        self.loop.call_after_burning(stage.scenario.machines.launch_s * self._rng.uniform(0.7, 1.3), self._boot)

    def _boot(self) -> None:
        stage, place = self._stage, self._place
        self._socket = Socket(stage.network, self.loop, place.id, self.address, place.host)
        scenario = stage.scenario
        kept = self.medium.checks
        is_applicant = self._id is None and not kept[0].hashes
        check = Check(
            stage.run,
            self._socket,
            self.join,
            self._log,
            kept,
            self._keep_check,
            is_applicant,
            tested=self.medium.tested,
        )
        problem = stage.costed(place.id, self.pid, log := FitnessLog(self._record))
        checked = Checked(check, stage.costed(place.id, self.pid), place.installation, scenario.problem, log, place.id)
        width = scenario.machines.burnt, scenario.ring.widths[place.id]
        self._evaluator = Evaluator(problem, self.medium, self.loop, *width, checked)
        self._evaluator.timesheet = Timesheet(self._evaluator.slots, self._launched)
        bundles = Bundles(stage, self.medium, place.health, self._socket)
        self._evaluator.files = bundles if scenario.workload.bundle_bytes else None
        self.loop.create_task(self._live(check, self._evaluator, bundles)).add_done_callback(self._returned)

    async def _live(self, check: Check, evaluator: Evaluator, bundles: Bundles) -> None:
        """As `host.lifetime` does."""
        stage, place = self._stage, self._place
        refused = self.loop.create_task(check.refused())
        rng, seat = stage.rng(f"peer/{self.pid}"), f"{place.host}:/data/{place.id}"
        ports = Ports(
            check.network, self._disk, evaluator, rng, place.wall_clock, self._log, seat, lambda: self.medium.mark
        )
        ports = dataclasses.replace(
            ports, zone=place.zone, bundles=bundles, evaluators_clock=lambda: self.loop.clock.now
        )
        ports = dataclasses.replace(ports, timesheet=evaluator.read_timesheet)
        if stage.run.problem.breeders:
            breeders = Breeders(evaluator.problem, self.medium.calls, self.loop, stage.scenario.workload.breeding_s)
            ports = dataclasses.replace(ports, breeders=breeders)
        if stage.old and self.address in stage.places:  # a stranger has no place, and so no folder
            source = OldFolders(stage.old, stage.run, place.id)
            ports = dataclasses.replace(ports, on_evolving=functools.partial(begin_importing, source, evaluator.works))
        peer = self.peer = Peer(stage.run, self._id, check.shifts.attached_to(ports), self.join)
        self._api = PeerApi(peer)
        refused.add_done_callback(lambda _: peer.shut_down())
        await peer.run()
        check.save()
        if refused.done():
            await refused

    def _keep_check(self, value: Passes | Samples | Tested) -> None:
        if not self.loop.dead:
            self.medium.keep_check(value)

    def _record(self, item: history.Item) -> None:
        """An old run's result is scored again as a submit is: it is no child of these islands."""
        if self._stage.old and isinstance(item, history.Evaluation) and item.id in self._stage.old.results:
            item = msgspec.structs.replace(item, kind="submitted")
        self._place.record(item)

    def _log(self, event: str, /, **fields: object) -> None:
        if not self.loop.dead:
            stage = self._stage
            self._place.record(history.Event(stage.now(), self._place.id, self.pid, event, msgspec.to_builtins(fields)))
            if event in ("weights_lost", "migrant_dropped"):
                holders = holders_of(stage, bytes.fromhex(str(fields["bundle"])))
                self._place.record(history.GivenUp(stage.now(), self._place.id, str(fields["id"]), holders))
            if event == "boot" and self.peer and stage.scenario.workload.bundle_bytes:
                archive = self.peer.node.archive
                archive.listeners.append(functools.partial(self._note_entry, archive))
            if event == "boot" and self.peer and self.loop.thread:
                self._charge_for(self.peer.node.ctx.members)
            if event == "boot" and self.peer and isinstance(islands := self.peer.node.state.islands, PooledIslands):
                islands.add = functools.partial(self._add_and_record, islands)  # type: ignore[method-assign]

    def _note_entry(self, archive: ArchiveStore, id: bytes) -> None:
        """Repair would hide this mistake within a moment, long before the audit."""

        def check() -> None:
            if (bundle := archive.bundles.get(id)) and not self.loop.dead and bundle.name not in self._stage.harmed:
                assert self.medium.files.is_whole(bundle.name), "a row is written before its bundle is here"

        self._stage.loop.call_soon(check)

    def _add_and_record(self, islands: PooledIslands, island: int, record: Record, lineage: str | None = None) -> bool:
        rivals, node = [record, *islands.records.values()], self.peer and self.peer.node
        has_entered = PooledIslands.add(islands, island, record, lineage)
        for each in rivals if len(islands.records) == islands.population else ():
            if node and each.id not in islands:
                who = self._place.id, node.ctx.session, node.state.made
                self._place.record(history.Outdone(self._stage.now(), *who, each.id.hex()))
        return has_entered

    def _charge_for(self, members: Members) -> None:
        """The work on this table grows with the ring, even where the messages that cause it do not."""
        members.config_listeners.append(lambda _, config: self.loop.spend(MEMBER_S * len(config.members)))
        members.on_merged = lambda rows: self.loop.spend(ROW_S * rows)

    def _fail(self, error: BaseException) -> None:
        self._stage.fail(f"peer {self._place.id}", error)

    def _returned(self, run: asyncio.Task[None]) -> None:
        if self.loop.dead:
            return
        error = asyncio.CancelledError("Peer.run() was cancelled") if run.cancelled() else run.exception()
        if error is None or isinstance(error, PeerStopped):
            self._stage.clock.post(self._stage.now(), self._stage.loop, self._place.ended, self, error)
        else:
            self._fail(error)

    def known_addresses(self) -> list[str]:
        return [*self.join, *(row.address for row in (self.peer.node.ctx.members.table() if self.peer else ()))]

    def kill_evaluators(self, count: int) -> None:
        def kill(evaluator: Evaluator) -> None:
            now = stage.now()
            for job, seconds in evaluator.kill_workers(count, self._rng, stage.scenario.machines.launch_s):
                kind: Any = "submitted" if job.urgent else "new" if job.parents[0] else "fill"
                who = self._place.id, self.pid
                self._record(history.Evaluation(now - seconds, now, *who, job.ids[0].hex(), kind, None, 0.0))

        stage = self._stage
        if self._evaluator is not None:
            stage.clock.post(stage.now(), self.loop, kill, self._evaluator)

    def shut_down(self, leave_within_s: float = 0.0) -> None:
        """SIGTERM. Before the peer exists it ends the process."""
        if self.peer is None:
            self._place.ended(self, None)
        else:
            self._stage.clock.post(self._stage.now(), self.loop, self.peer.shut_down, leave_within_s)

    def end(self, *, power_loss: bool = False) -> None:
        """Cut the network and the disk first, so that nothing which the dying tasks do can be seen."""
        if self._socket is not None:
            self._socket.close(silently=power_loss)
        self._disk.cut(keep_unsynced=self._rng.random() < (0.2 if power_loss else 0.5))
        if power_loss:
            del self.medium.spool[self._rng.randrange(len(self.medium.spool) + 1) :]
            self.medium.calls = {job: each for job, each in self.medium.calls.items() if each[0] <= self.loop.clock.now}
            self.medium.files.lose_power(self._rng)
        self.loop.kill()
        self.peer = self._api = self._evaluator = None
        if not power_loss:
            for answer in list(self._waiting):
                _resolve(answer, ConnectionResetError("the peer closed the connection"))

    def _to_client_s(self) -> float:
        """A client is in the site of the peer that it asks."""
        return self._stage.network.latency_s(self._place.id, self._place.id)

    async def request(self, operation: history.Operation, argument: Any) -> object:
        """Serve a client, which runs on the stage's loop. As over HTTP, its handler is cancelled if it gives up."""
        if self._api is None:
            raise ConnectionRefusedError("the peer is not listening yet")
        stage, answer = self._stage, self._stage.loop.create_future()
        method = getattr(self._api, _METHODS.get(operation, operation))
        if operation == "weights" and stage.scenario.workload.bundle_bytes:
            method = self._download
        single = () if argument is None and operation != "page" else (argument,)
        arguments = argument if isinstance(argument, tuple) else single
        handlers: list[asyncio.Task[None]] = []

        def send(action: Callable[[], object]) -> None:
            stage.clock.post(stage.now() + self._to_client_s(), self.loop, action)

        def serve() -> None:
            handlers.append(self.loop.create_task(self._serve(method, arguments, answer)))
            if answer.cancelled():  # while the request waited for a paused or busy peer
                send(handlers[0].cancel)

        send(serve)
        self._waiting[answer] = None
        try:
            return await answer
        finally:
            del self._waiting[answer]
            for handler in handlers if answer.cancelled() else ():
                send(handler.cancel)

    async def _download(self, id: str) -> bytes:
        """Gives the small weights, once the bundle has been read on this disk."""
        assert self._api is not None
        node = self._api.member
        record = await node.lookup.fetch_found(key := bytes.fromhex(id), await node.lookup.find(key))
        while True:
            async with at_hand(node.ctx, record):
                if not record.bundle or await node.ctx.bundles.port.verify(record.bundle):
                    return record.open().weights

    async def _serve(
        self, method: Callable[..., Any], arguments: tuple[Any, ...], answer: asyncio.Future[object]
    ) -> None:
        self.loop.spend(REQUEST_S)
        try:
            result = await method(*arguments)
        except EvoringError as error:
            result = error.with_traceback(None)
        except Exception as error:
            result = None
            if not self.loop.dead:
                self._fail(error)
        if not self.loop.dead:
            stage = self._stage
            stage.clock.post(stage.now() + self._to_client_s(), stage.loop, _resolve, answer, result)


def _resolve(answer: asyncio.Future[object], result: object) -> None:
    if answer.done():
        return
    if isinstance(result, Exception):
        answer.set_exception(result)
    else:
        answer.set_result(result)
