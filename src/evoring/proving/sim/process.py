"""One process of one peer: the real `Peer` on simulated ports, from its launch to its end."""

import asyncio
from collections.abc import Callable, Sequence
from typing import Any, Protocol

import msgspec

from evoring.model.errors import EvoringError
from evoring.peer.api import PeerApi
from evoring.peer.peer import Peer
from evoring.peer.ports import PeerStopped, Ports
from evoring.proving import history
from evoring.proving.sim.cpu import REQUEST_S, Thread
from evoring.proving.sim.disk import Disk, Health, Medium
from evoring.proving.sim.evaluator import Costed, Evaluator, Logged
from evoring.proving.sim.network import Socket
from evoring.proving.sim.stage import Stage
from evoring.proving.workload import Landscape

_METHODS = {"peer": "this_peer", "stop_rules": "change_stop_rules", "continue": "resume"}


class Place(Protocol):
    """What a process needs of the machine that it runs on."""

    id: int
    host: str
    health: Health

    def wall_clock(self) -> float: ...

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
        self._disk = Disk(medium, place.health, self.loop, self._rng)
        self._socket: Socket | None = None
        self._api: PeerApi | None = None
        self._waiting: dict[asyncio.Future[object], None] = {}  # clients' requests, in order
        self.loop.call_after_burning(stage.scenario.machines.launch_s * self._rng.uniform(0.7, 1.3), self._boot)

    def _boot(self) -> None:
        stage, place = self._stage, self._place
        self._socket = Socket(stage.network, self.loop, place.id, self.address, place.host)
        evaluator = Evaluator(self._problem(), self.medium, self.loop, stage.scenario.machines.burnt)
        rng, seat = stage.rng(f"peer/{self.pid}"), f"{place.host}:/data/{place.id}"
        ports = Ports(self._socket, self._disk, evaluator, rng, place.wall_clock, self._log, seat)
        self.peer = Peer(stage.run, self._id, ports, self.join)
        self._api = PeerApi(self.peer)
        self.loop.create_task(self.peer.run()).add_done_callback(self._returned)

    def _problem(self) -> Costed:
        stage = self._stage
        logging = (self._place.id, self.pid, stage.history.add, stage.now)
        if stage.problem is None:
            return Landscape(stage.scenario.shape, *logging)
        return Logged(stage.problem, stage.scenario.workload.cost_s, *logging)

    def _log(self, event: str, /, **fields: object) -> None:
        if not self.loop.dead:
            stage = self._stage
            stage.history.add(history.Event(stage.now(), self._place.id, self.pid, event, msgspec.to_builtins(fields)))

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
        self.loop.kill()
        self.peer = self._api = None
        if not power_loss:
            for answer in list(self._waiting):
                _resolve(answer, ConnectionResetError("the peer closed the connection"))

    async def request(self, operation: history.Operation, argument: Any) -> object:
        """Serve a client, which runs on the stage's loop. As over HTTP, its handler is cancelled if it gives up."""
        if self._api is None:
            raise ConnectionRefusedError("the peer is not listening yet")
        stage, answer = self._stage, self._stage.loop.create_future()
        method = getattr(self._api, _METHODS.get(operation, operation))
        single = () if argument is None and operation != "page" else (argument,)
        arguments = argument if isinstance(argument, tuple) else single
        handlers: list[asyncio.Task[None]] = []
        serve = lambda: handlers.append(self.loop.create_task(self._serve(method, arguments, answer)))  # noqa: E731
        stage.clock.post(stage.now() + stage.network.latency_s(), self.loop, serve)
        self._waiting[answer] = None
        try:
            return await answer
        finally:
            del self._waiting[answer]
            for handler in handlers if answer.cancelled() else ():
                stage.clock.post(stage.now() + stage.network.latency_s(), self.loop, handler.cancel)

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
            stage.clock.post(stage.now() + stage.network.latency_s(), stage.loop, _resolve, answer, result)


def _resolve(answer: asyncio.Future[object], result: object) -> None:
    if answer.done():
        return
    if isinstance(result, Exception):
        answer.set_exception(result)
    else:
        answer.set_result(result)
