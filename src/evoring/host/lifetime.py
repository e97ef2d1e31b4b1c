"""The life of a peer process on its event loop: be let in, put the ports together, serve, and leave in good order."""

import asyncio
import contextlib
import dataclasses
import gc
import os
import signal
import socket
import threading
import time
from collections.abc import Callable, Coroutine, Iterable
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

from evoring.evaluate.breeders.pool import BreederPool
from evoring.evaluate.checks.check import Check
from evoring.evaluate.checks.memory import Memory, recall
from evoring.evaluate.checks.state import Tested
from evoring.evaluate.project.contents import some_of
from evoring.evaluate.trials import rungs
from evoring.evaluate.workers.culprits import Attempts, Culprits
from evoring.evaluate.workers.pool import WorkerPool
from evoring.evaluate.workers.probe import check_identity
from evoring.host import beside, oom
from evoring.host.bundles.port import FileBundles
from evoring.host.disk import ThreadedDisk
from evoring.host.events import EventFile, Listener
from evoring.host.folder import CALLS, DATABASE, EVENTS, SPOOL, WRONG_PATH
from evoring.host.footprint import history_bytes
from evoring.host.handover import Handovers
from evoring.host.history.folder import HISTORY
from evoring.host.history.log import HistoryLog
from evoring.host.lingering import Lingering, detain_until_gathered
from evoring.host.missed_finish import FinishNotes
from evoring.host.network.addresses import Address, parse_address
from evoring.host.network.handshake import Handshake, Refused
from evoring.host.network.transport import SocketNetwork, open_network
from evoring.host.owner import owned, source_of
from evoring.host.project import follow_project
from evoring.host.resources import cgroups_that_die_whole
from evoring.host.setup import LINGER_S, PeerOptions, Setup
from evoring.host.sweeper import Sweeper
from evoring.host.upkeep import collect_garbage, compact_heap, watch_for_spinning
from evoring.host.variables import same_variables
from evoring.migrate.database import rescue
from evoring.migrate.documents import advice_for_a_subclass_of_pitch
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.files import STORE
from evoring.model.search import Run
from evoring.peer.api import PeerApi
from evoring.peer.lifecycle import EVALUATING_SHARE
from evoring.peer.node import Node
from evoring.peer.peer import Peer
from evoring.peer.ports import Ports
from evoring.system.background import watch_threads
from evoring.system.bundles.format import BUNDLES
from evoring.web import late
from evoring.web.project import InUse, word_name
from evoring.web.scrapes import Scrapes

HTTP_DELAY_S = 0.25
LOOK_S = 0.25
FENCE_S = 5.0
SHUTDOWN_S = 15.0


class Lifetime:
    def __init__(
        self,
        run: Run,
        options: PeerOptions,
        setup: Setup,
        adapt: Callable[[Ports], Ports],
        listener: Listener | None,
    ) -> None:
        self._run = run
        self._options = options
        self._setup = setup
        self._adapt = adapt
        self._in_use = InUse(setup.workspace.snapshot, (run.folder, *run.copied_from))
        self._started_s, self._http_address = int(time.time()), ""  # the ledger has whole seconds too
        self._variables, self._other_variables = same_variables(run, setup.folder.path, options.is_local)
        self._scrapes = Scrapes()
        self._breeders = BreederPool(run.problem, setup.environment, setup.folder.path / CALLS, setup.relay)
        self._told_to_exit = asyncio.Event()
        self._is_hurried = False  # by Ctrl-C
        mode = 0o644 if options.events else 0o600  # a log that is put elsewhere is often for others to collect
        self._log = EventFile(options.events or setup.folder.path / EVENTS, listener=listener, mode=mode)

    async def run(self, early_signals: Iterable[int] = ()) -> bool:
        """Whether the peer has left the ring."""
        loop = asyncio.get_running_loop()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(signal_number, self._on_signal, signal_number)
        for number in early_signals:
            self._on_signal(number)
        async with contextlib.AsyncExitStack() as held:
            held.enter_context(compact_heap())
            held.enter_context(watch_for_spinning())
            held.enter_context(self._setup.relay.running())
            network = await held.enter_async_context(
                open_network(self._run, self._setup.endpoint, self._options.machine)
            )
            await _first_of(self._qualify(network.handshake), network.handshake.announce(), self._told_to_exit.wait())
            if self._told_to_exit.is_set():
                return False
            # Nothing stored has changed up to here.
            held.callback(self._log.close)
            self._claim_storage()
            loop.set_exception_handler(self._on_bug)
            held.enter_context(watch_threads())
            folder = self._setup.folder
            handovers = held.enter_context(Handovers(self._options.handover, folder.path, self._log))
            disk = self._new_disk()
            held.push_async_callback(disk.close)
            bundles = FileBundles(folder.path / BUNDLES, network)
            await _first_of(self._open_storage(disk, bundles), self._told_to_exit.wait())
            if self._told_to_exit.is_set():
                return False
            check, pool, culprits = await self._open_evaluators(network, bundles, held)
            history = HistoryLog(folder.path / HISTORY, *history_bytes(self._run, self._options.evaluators), pool.slots)
            held.callback(history.close)
            seat, unnamed = map(self._seat_at, (network.host, self._setup.endpoint.advertised.host))
            http = Address(*self._setup.http.getsockname()[:2])
            is_on_own_host = http.is_wildcard or http.host == parse_address(network.address).host
            served_at = f":{http.port}" if is_on_own_host else str(http)
            self._http_address = network.address.rpartition(":")[0] * is_on_own_host + served_at
            ports = Ports(check.network, disk, pool, Random(), time.time, self._log_and_label, seat, folder.mark)
            ports = dataclasses.replace(
                ports,
                monotonic=time.monotonic,
                is_local=self._options.is_local,
                zone=self._options.zone,
                behind_seeds=network.behind_seeds,
                breeders=self._breeders,
                history=history,
                bundles=bundles,
                merge_rungs=lambda lines: asyncio.to_thread(rungs.merge, self._setup.trials / rungs.FOLDER, lines),
                http=served_at,
                in_flight=pool.in_flight,
                timesheet=pool.timesheet,
                best_withheld=pool.best_withheld,
                evaluators_clock=time.time,
                takes_turns=lambda: self._in_use.takes_turns,
                unnamed_seat=unnamed if unnamed != seat else "",
                has_read_undeclared=partial(beside.has_read_undeclared, self._run, folder.path),
                files_of_the_call=partial(beside.files_of_the_call, self._run, folder.path),
            )
            ports = _with_evaluators(check.shifts.attached_to(self._adapt(ports)), check, pool, culprits)
            gc.freeze()  # before there is a node, since what is frozen is never collected
            held.enter_context(collect_garbage())
            peer = Peer(
                self._run, folder.peer, ports, self._options.join, partial(rescue, source_of(folder, self._run))
            )
            self._log("listening", peers=network.address, clients=str(http))
            await handovers.around(peer, self._serve(peer, network, check, pool))
            disk.require_in_place()
            return peer.has_left

    def _seat_at(self, machine: str) -> str:
        """The ring gives one id to each seat, so no two live peers may share one."""
        return repr((socket.gethostname(), machine, self._setup.endpoint.advertised.host, self._setup.folder.real_path))

    def _new_disk(self) -> ThreadedDisk:
        folder = self._setup.folder
        return ThreadedDisk(
            folder.path / DATABASE,
            folder.claim,
            self._log.wait_for_milestones,
            self._run.candidate_bytes,
            owned(folder, self._run),
            self._options.fence,
        )

    def _on_signal(self, number: int) -> None:
        self._is_hurried |= number == signal.SIGINT
        if number == signal.SIGINT and os.path.exists(Path(self._run.folder, STORE, word_name(self._run.run_id))):
            self._options = dataclasses.replace(self._options, leave_within_s=0.0)  # the next run imports its folder
        self._told_to_exit.set()

    async def _open_evaluators(
        self, network: SocketNetwork, bundles: FileBundles, held: contextlib.AsyncExitStack
    ) -> tuple[Check, WorkerPool, Culprits]:
        folder = self._setup.folder
        memory = Memory(folder.path)
        held.callback(memory.close)
        if self._variables.digests:
            memory.keep(self._variables)
        if self._other_variables:
            self._log("variables_differ", names=some_of(self._other_variables))
        is_applicant = folder.peer is None or (folder.is_fresh and folder.peer >= self._run.peers)
        kept = await asyncio.to_thread(memory.read)
        join, tested = self._options.join, await asyncio.to_thread(recall, folder.path, Tested)
        check = Check(self._run, network, join, self._log, kept, memory.keep, is_applicant, bundles, tested)
        held.callback(check.save)
        culprits = Culprits(await asyncio.to_thread(recall, folder.path, Attempts), memory.keep, memory.written)
        check.network.hear = culprits.hear
        pool = WorkerPool(self._setup.workers, self._run.identity, folder.path / SPOOL, check, culprits)
        held.callback(pool.close)
        held.callback(self._breeders.close)
        return check, pool, culprits

    def _log_and_label(self, event: str, /, **fields: object) -> None:
        folder = self._setup.folder
        if event == "boot" and folder.ids != {fields["peer"]}:  # on a thread, as the disk may hang
            threading.Thread(target=folder.note_id, args=(fields["peer"],), daemon=True).start()
        self._log(event, **fields)

    async def _qualify(self, handshake: Handshake) -> None:
        """Knock at the ring while the workers load the problem."""

        async def enter() -> None:
            if self._setup.folder.is_old and not self._options.is_local:
                await handshake.await_own_release(self._options.join)
            await handshake.enter()

        knocking = asyncio.ensure_future(enter())
        loading = asyncio.ensure_future(asyncio.to_thread(self._check_problem))
        try:
            await asyncio.gather(knocking, loading)
        except BaseException:
            knocking.cancel()
            for worker in self._setup.workers:
                worker.kill()  # which also releases the thread
            raise

    def _check_problem(self) -> None:
        run = self._run
        advice = advice_for_a_subclass_of_pitch(run.format_at_init) if run.is_pitch and not run.problem.is_pitch else ""
        for worker in self._setup.workers:
            check_identity(worker.wait_until_loaded(), run.identity, advice)

    async def _open_storage(self, disk: ThreadedDisk, bundles: FileBundles) -> None:
        if await disk.is_locked_by_another():
            path = self._setup.folder.path / DATABASE
            raise Unsure(f"another process has {path} open, here or on another machine")
        await bundles.open()

    def _claim_storage(self) -> None:
        """A wrong path is refused. A disk that is full or failing is not: the peer keeps trying."""
        if self._options.events is not None:
            _refuse_wrong_path(self._log.open, f"cannot write events to {self._options.events}")
        folder = self._setup.folder
        _refuse_wrong_path(folder.claim, f"cannot use {folder.path} as the data folder")

    async def _serve(self, peer: Peer, network: SocketNetwork, check: Check, pool: WorkerPool) -> None:
        """However it ends, the peer gets to save its state."""
        running, sweeper = asyncio.create_task(peer.run()), Sweeper(self._setup.trials, pool.ended_trials, peer)
        serving = asyncio.create_task(self._serve_http(peer))
        try:
            await _first_of(
                asyncio.wait([running, serving], return_when=asyncio.FIRST_COMPLETED),
                self._told_to_exit.wait(),
                check.refused(),
                self._heed_the_fence(),
                self._heed_late_refusals(network.handshake),
                network.reach.watch(lambda: peer.node.ctx.members, self._log),
                self._linger_after_finish(peer, network.handshake),
                self._share_word_of_the_finish(peer),
                detain_until_gathered(peer, mark) if (mark := self._options.gathered) else _forever(),
                self._rest_when_told(peer),
                follow_project(self._run, self._setup, pool, self._breeders, self._log, self._in_use),
                sweeper.run(),
                oom.guard(cgroups, pool.pids, self._log) if (cgroups := cgroups_that_die_whole()) else _forever(),
            )
            if not (self._told_to_exit.is_set() and self._options.leave_within_s):  # a leaver answers until it has left
                await _end(serving)
            if self._told_to_exit.is_set():
                await _first_of(asyncio.wait([running]), self._pass_notice_on(peer, pool))
        finally:
            leave_within_s = self._options.leave_within_s if self._told_to_exit.is_set() else 0.0
            peer.shut_down(leave_within_s)
            has_ended, _ = await asyncio.wait([running], timeout=leave_within_s + SHUTDOWN_S)
            await _end(serving)
            if not has_ended:
                raise Unsure(f"the peer could not save its state within {SHUTDOWN_S:g} s; is its disk stuck?")
            sweeper.close()
            running.result()

    async def _pass_notice_on(self, peer: Peer, pool: WorkerPool) -> None:
        """The peer goes on saving meanwhile. One that leaves waits for its evaluations while it hands over."""
        options = self._options
        within_s = options.leave_within_s * EVALUATING_SHARE or options.finish_within_s
        pool.give_notice(deadline := time.monotonic() + within_s, self._is_hurried)
        peer.pause()
        while not options.leave_within_s and time.monotonic() < deadline:
            if not (pool.is_worth_waiting_for or (self._breeders.is_busy and not self._is_hurried)):
                break
            await asyncio.sleep(LOOK_S / 10)
            pool.give_notice(deadline, self._is_hurried)

    async def _serve_http(self, peer: Peer) -> None:
        """Importing aiohttp takes as long as all the rest, so it waits until the first evaluation should be under way.

        The socket is already listening, so an early client is only kept waiting. A new peer has nothing to evaluate
        until a client starts the run, or a copy has arrived.
        """
        await asyncio.sleep(0 if self._setup.folder.is_fresh else HTTP_DELAY_S)
        await late.load("evoring.web.server")
        await late.load("evoring.host.sending")
        from evoring.host.sending import ProjectSender
        from evoring.web.server import Process, serve

        run, http, workers = self._run, self._setup.http, len(self._setup.workers)
        sender, process = ProjectSender(run, self._http_address), Process(self._http_address, self._started_s)
        async with serve(PeerApi(peer), run, http, self._scrapes, workers, self._in_use, sender, process):
            await (sender.keep_looking() if run.snapshot else _forever())

    async def _rest_when_told(self, peer: Peer) -> None:
        while mark := self._options.resting:
            rests = await asyncio.to_thread(os.path.exists, mark)
            if peer.node.serving:
                peer.node.breeder.rest(rests)
            await asyncio.sleep(LOOK_S)
        await _forever()

    async def _heed_the_fence(self) -> None:
        """Also for a peer with nothing to write."""
        while fence := self._options.fence:
            (looking := threading.Thread(target=fence, daemon=True)).start()  # the disk may hang
            await asyncio.sleep(FENCE_S)
            while looking.is_alive():
                await asyncio.sleep(FENCE_S)
        await _forever()

    async def _heed_late_refusals(self, handshake: Handshake) -> None:
        """A folder that has been in this run is better evidence than a stranger at an old address."""
        try:
            await handshake.keep_knocking()
        except Refused as refusal:
            self._log("refused", message=str(refusal))
            if self._setup.folder.is_fresh:
                raise
        await _forever()

    async def _share_word_of_the_finish(self, peer: Peer) -> None:
        """Returns if this peer has missed the finish, and is to exit at it. A local ring has a launcher for that."""
        options, notes = self._options, FinishNotes(self._run, peer)
        if options.is_local or not self._run.problem.directory:
            await _forever()
        missed = notes.until_found(max(options.linger_s, LINGER_S)) if options.exit_when_finished else _forever()
        await _first_of(notes.leave(), missed)
        self._log("missed_finish")

    async def _linger_after_finish(self, peer: Peer, handshake: Handshake) -> None:
        if not self._options.exit_when_finished:
            await _forever()
        linger_s = self._options.linger_s
        while True:
            await peer.finished.wait()
            finished_at, lingering = time.monotonic(), Lingering(linger_s)
            while peer.finished.is_set():  # until the run is continued
                since_s, down = time.monotonic() - finished_at, peer.node.register.unretired - peer.node.ctx.members.up
                is_over = lingering.is_over(since_s, down, handshake.last_knock - finished_at)
                if is_over and not (self._scrapes.is_due_after(finished_at) or peer.node.inventories.is_being_read):
                    return
                await asyncio.sleep(LOOK_S)
            linger_s = LINGER_S

    def _on_bug(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        """A callback or a handler that fails may leave state half changed. Nothing of that may be saved or sent.

        So the process ends as in a crash. Other reports are of clients' connections, which change no state.
        """
        self._log("internal_error", message=context["message"], error=repr(context.get("exception")))
        loop.default_exception_handler(context)
        if "handle" in context or isinstance(context.get("protocol"), SocketNetwork):
            self._log.close()
            self._setup.relay.drain()
            os._exit(1)


def _with_evaluators(ports: Ports, check: Check, pool: WorkerPool, culprits: Culprits) -> Ports:
    """Does for them what needs an id and members."""

    def on_evolving(node: Node) -> None:
        ctx = node.ctx
        pool.repeats.write_to(ctx.history, ctx.me)
        # Every machine evaluates the reference as its check. So one peer searches it too, or `top` could lack it.
        if ctx.me == min(ctx.config.by_id, default=None) and not node.state.evaluations:
            pool.first_random = ctx.run.reference.record()
        if news := culprits.news():
            for address in {row.address for row in ctx.members.rows.values()} - {check.network.address}:
                check.network.tell(address, news)
        ports.on_evolving(node)

    return dataclasses.replace(ports, on_evolving=on_evolving)


async def _first_of(*coroutines: Coroutine[Any, Any, object]) -> None:
    """Run them until one returns or raises, and cancel the rest."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        results = await asyncio.gather(*tasks, return_exceptions=True)
    for result in results:
        if isinstance(result, Exception):
            raise result


async def _end(task: asyncio.Task[None]) -> None:
    """Raises what it has raised."""
    task.cancel()
    await asyncio.wait([task])
    if not task.cancelled():
        task.result()


async def _forever() -> None:
    await asyncio.Event().wait()


def _refuse_wrong_path(action: Callable[[], object], complaint: str) -> None:
    try:
        action()
    except OSError as error:
        if error.errno in WRONG_PATH:
            raise InvalidInput(f"{complaint}: {error.strerror}") from None
