"""Keeps some peers of this machine running.

The peers do not depend on it. If it is killed they carry on, and the next launcher in their folder takes over the
ones that still run and starts the rest.
"""

import re
import resource
import signal
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from threading import Event, Thread
from typing import BinaryIO

from evoring.host.folder import id_in
from evoring.launch.fence import gone_on
from evoring.launch.folder import PeerName, RingFolder
from evoring.launch.output import Failure
from evoring.launch.own_address import OwnAddress, is_here
from evoring.launch.slot import Slot
from evoring.launch.takeover import await_vacancy
from evoring.launch.unsaved import unsaved
from evoring.model.errors import EvoringError, Unsure
from evoring.peer.replication.hand_over import HANDED_OVER

EXIT_REFUSED = 2
EXIT_LEFT = 4
EXIT_REPLACED = EXIT_LEFT + 1
PATIENCE_S = 10.0
KILLED_WITHIN_S = 5.0
TICK_S = 0.1
ADDRESS_LOOK_S = 2.0
ADDRESSES_AN_ARGUMENT = 1000  # Linux allows an argument 128 KiB
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


class Rescored(EvoringError):
    """The peers have stopped, so that the next run can take their place."""


@dataclass(frozen=True)
class Plan:
    folder: RingFolder
    run_id: str
    peers: Sequence[PeerName]
    host: str = "127.0.0.1"
    port: int = 0  # of the first peer, and counting up; 0: free ones
    http_port: int = 0
    join: tuple[str, ...] = ()
    evaluators: int = 1
    exit_when_finished: bool = False
    grace_s: float = 20.0
    patience_s: float = PATIENCE_S  # with peers that refuse to run from the first
    options: tuple[str, ...] = ()  # further ones for `evoring peer`
    is_local: bool = False  # these peers are the whole ring
    gathers: bool = False  # the launcher gathers other machines' results at the finish
    address: OwnAddress | None = None  # gives `host` anew, since it may change
    odd_evaluators: int = 0  # so many of the first peers have one more
    twins: Mapping[PeerName, PeerName] = field(default_factory=dict)  # each with the peer whose id it has had
    is_launched: bool = False  # by `launch` or `join`, which name the machine and have options of their own


class Supervisor:
    def __init__(self, plan: Plan, report: Callable[[str], None], say: Callable[[str], None]) -> None:
        """`say` tells of a refusal at once, and leaves it to the caller to make an error of those that last."""
        self.refusals: dict[PeerName, str] = {}  # that have lasted, by peer
        self.idle = Event()  # no peer is left to look after
        self._plan, self._report, self._say = plan, report, say
        self._leaving, self._looked_at = Event(), time.monotonic()
        self._stop_signal = signal.SIGTERM
        self._gives_way = self._is_interrupted = False
        self._slots = []
        for at, peer in enumerate(plan.peers):
            ports = (plan.port and plan.port + at, plan.http_port and plan.http_port + at)
            self._slots.append(Slot(plan.folder, peer, ports, plan.patience_s))
        self._slots += [Slot(plan.folder, twin, (0, 0), plan.patience_s) for twin in plan.twins]

    def http_addresses(self) -> dict[PeerName, str]:
        return {slot.peer: slot.where.http for slot in self._slots if slot.where and not slot.ended}

    def loaded_addresses(self) -> dict[PeerName, str]:
        """A process logs its first event once it has loaded the problem, which may take long."""
        loading = {slot.peer for slot in self._slots if slot.child and not slot.output.has_events}
        return {peer: address for peer, address in self.http_addresses().items() if peer not in loading}

    def last_failures(self) -> Iterator[list[Failure]]:
        return (slot.output.last_failures() for slot in self._slots if not slot.ended)

    def still_members(self) -> dict[int, str]:
        """Once peers that were to leave have been stopped: the ids of those that did not, each with what it said."""
        return {
            id: slot.output.last_words()
            if slot.child and (slot.child.returncode or 0) > 0
            else "it was down, or ran out of time"
            for slot in self._slots
            if not (slot.ended or (slot.child.returncode == 0 if slot.child else slot.output.saw("ring_ends")))
            and slot.peer not in self._plan.twins
            and (id := id_in(slot.data)) is not None
        }

    def give_way(self) -> None:
        """From any thread. The supervisor falls idle, and `running` then raises Rescored. No peer leaves the ring."""
        self._gives_way, self._stop_signal = True, signal.SIGINT
        self._leaving.set()

    @contextmanager
    def running(self) -> Iterator[None]:
        """Look after the peers during the block, in which SIGINT and SIGTERM raise KeyboardInterrupt.

        They are stopped when it ends, is interrupted or is refused. A launcher that fails in any other way, such as
        by losing its terminal, leaves them running, as one that is killed does.
        Unless each peer that is stopped confirms that it has saved, the block ends in Unsure, interrupted or not.
        """
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # up to three for each peer
        handlers = {number: signal.signal(number, self._interrupt_once) for number in STOP_SIGNALS}
        try:
            with self._watching():
                try:
                    yield
                except EvoringError:
                    if not self._gives_way:
                        raise
                if self._gives_way:
                    folder = self._plan.folder.path
                    raise Rescored(f"the run has been rescored, and `evoring run --dir {folder}` goes on with that")
        except KeyboardInterrupt:
            self._stop_peers()
            raise
        except EvoringError as error:
            try:
                self._stop_peers()
            except Unsure as failure:
                self._report(str(failure))
            if isinstance(error, Rescored):
                for number, handler in handlers.items():
                    signal.signal(number, handler)
                if self._is_interrupted:
                    raise KeyboardInterrupt from None
            raise
        self._stop_peers()

    def _interrupt_once(self, number: int, _frame: object) -> None:
        """The peers get the same signal: after SIGINT they wait only for evaluations to save."""
        self._defer_stop_signals()
        self._stop_signal = signal.Signals(number)
        raise KeyboardInterrupt

    def _defer_stop_signals(self) -> None:
        """A second Ctrl-C must not cut the stopping short. A peer that is just starting would inherit SIG_IGN."""
        for number in STOP_SIGNALS:
            signal.signal(number, lambda *_: setattr(self, "_is_interrupted", True))

    @contextmanager
    def _watching(self) -> Iterator[None]:
        with ThreadPoolExecutor(1) as thread:
            watch = thread.submit(self._watch)
            watch.add_done_callback(lambda _: self.idle.set())
            try:
                yield
            finally:
                self._defer_stop_signals()
                self._leaving.set()
                watch.result()

    def _watch(self) -> None:
        if running := [slot.peer for slot in self._slots if slot.pid()]:
            self._report(f"{len(running)} of the {len(self._slots)} peers here are still running; taking them over")
        while slots := [slot for slot in self._slots if not slot.ended]:
            for slot in slots:
                code = slot.child.poll() if slot.child else None
                if code is not None or slot.output.is_due():
                    self._relay(slot)
                if code is not None:
                    self._on_exit(slot, code)
                elif slot.is_due() and slot.has_ended_unseen("left"):
                    self._on_exit(slot, EXIT_LEFT)
                elif slot.is_due() and slot.has_ended_unseen("replaced"):
                    self._on_exit(slot, EXIT_REPLACED)
            self.refusals = {slot.peer: slot.refusals.message for slot in self._slots if _stays_down(slot)}
            if all(slot.ended or slot.peer in self.refusals for slot in slots):
                return
            self._follow_the_address(slots)
            self._start([slot for slot in slots if slot.is_due() and not self._awaits_its_twin(slot)])
            if self._leaving.wait(TICK_S):
                return

    def _awaits_its_twin(self, slot: Slot) -> bool:
        """Of two processes with one id, the later hands over only if the earlier is up."""
        if slot.peer not in self._plan.twins:
            return False
        first = self._slots[self._plan.peers.index(self._plan.twins[slot.peer])]
        return not (first.output.saw("restart") if first.child else first.ended or first.pid())

    def _relay(self, slot: Slot) -> None:
        turns = slot.output.turns
        for message in slot.output.look(with_milestones=isinstance(slot.peer, str)):  # it gets its id from the ring
            self._report(f"peer {slot.peer}: {message}")
        if slot.output.turns != turns and sum(each.output.turns == slot.output.turns for each in self._slots) == 1:
            self._report(slot.output.turns)

    def _on_exit(self, slot: Slot, code: int) -> None:
        slot.child = None
        if slot.runs_in_a_copy():
            slot.ended = True
            self._on_refusal(slot, gone_on(slot.data))
            return
        is_a_twin = slot.peer in (*self._plan.twins, *self._plan.twins.values())
        if code == EXIT_REPLACED and is_a_twin and slot.output.last_words().endswith(HANDED_OVER):
            slot.note_leaving()
            self._report(f"{slot.data} was a second folder of one member, and has handed over its work")
            return
        if code in (EXIT_REFUSED, EXIT_REPLACED):
            slot.ended = code == EXIT_REPLACED  # starting it again could oust the newer process in turn
            self._on_refusal(slot, slot.output.last_words() or "it could not log why it stopped")
            return
        slot.refusals.clear()
        if code == EXIT_LEFT:
            slot.note_leaving()
            if slot.output.saw("left_behind"):
                self._report(f"peer {slot.peer}: {slot.output.last_words()}")
            else:
                self._report(f"peer {slot.peer} has handed everything over and left the ring")
            return
        slot.ended = code == 0 and self._plan.exit_when_finished and slot.output.saw_finish()
        if not slot.ended:
            how = f"was killed by signal {-code}" if code < 0 else f"exited with code {code}"
            log = f" (see {self._plan.folder.log(slot.peer)})" if code > 0 else ""
            self._report(f"peer {slot.peer} {how}{log}; starting it again in {slot.pause():g} s")

    def _on_refusal(self, slot: Slot, message: str) -> None:
        if self._plan.is_launched:
            message = re.sub(r"\(--(listen|http)\)", "(--host, --port and --http-port)", message)
        if message != slot.refusals.message:
            with suppress(OSError):
                self._say(f"peer {slot.peer} {'stays down' if slot.ended else 'will be tried again'}: {message}")
        slot.refusals.add(message, time.monotonic())
        slot.pause(settles=False)

    def _start(self, due: list[Slot]) -> None:
        """Each records its addresses before it reads the others', so of any two peers at least one knows the other."""
        with ExitStack() as locks:
            vacant = []
            for slot in due:
                with self._trying(slot):
                    if lock := slot.lock():
                        locks.enter_context(lock)
                        slot.choose_addresses(self._host())
                        vacant.append((slot, lock))
                    elif not slot.adopt():
                        waiting = (self._plan.folder, slot.peer, slot.data, self._leaving, self._report)
                        slot.standby = Thread(target=await_vacancy, args=waiting, daemon=True)
                        slot.standby.start()
            last_seen = None
            for slot, lock in vacant:
                if not self._leaving.is_set():
                    with self._trying(slot):
                        last_seen = last_seen or self._addresses()
                        self._spawn(slot, lock, last_seen)

    def _host(self) -> str:
        return self._plan.address.now() if self._plan.address else self._plan.host

    def _follow_the_address(self, slots: list[Slot]) -> None:
        """Ends the peers that listen at a former one. Any other signal than a kill would be a leaver's notice."""
        if self._plan.address and time.monotonic() > self._looked_at + ADDRESS_LOOK_S:
            host, self._looked_at = self._plan.address.now(asks_by_name=False), time.monotonic()
            for slot in slots:
                old = slot.where.listen.rpartition(":")[0].strip("[]") if slot.where else host
                if old != host and (slot.child or not is_here(old)) and slot.pid():
                    self._report(f"this machine's address is now {host}, so peer {slot.peer} moves there from {old}")
                    slot.signal(signal.SIGKILL if "--leave-on-exit" in self._plan.options else signal.SIGINT)

    @contextmanager
    def _trying(self, slot: Slot) -> Iterator[None]:
        try:
            yield
        except OSError as error:  # a full disk or process table may pass
            self._report(f"cannot start peer {slot.peer}: {error}; trying again in {slot.pause():g} s")

    def _addresses(self) -> dict[PeerName, str]:
        """Of every peer, since any choice among them can fall on the dead, or on one batch that knows only itself."""
        recorded = self._plan.folder.all_whereabouts(strict=True)
        ours = {slot.peer: slot.where for slot in self._slots if slot.where}  # a full disk has not recorded these
        return {peer: where.listen for peer, where in (ours | recorded).items() if not where.left}

    def _spawn(self, slot: Slot, lock: BinaryIO, last_seen: dict[PeerName, str]) -> None:
        assert slot.where
        plan, at = self._plan, self._plan.peers.index(self._plan.twins.get(slot.peer, slot.peer))
        options: tuple[str, ...] = (
            "--evaluators",
            str(plan.evaluators + (at < plan.odd_evaluators)),
            "--first-slot",
            str(plan.evaluators * at + min(at, plan.odd_evaluators)),
            "--left-status",
            str(EXIT_LEFT),
            *plan.options,
        )
        options += ("--machine", plan.address.name()) if plan.address and plan.is_launched else ()
        options += ("--local",) if plan.is_local else ()
        options += ("--gathered", str(plan.folder.gathered_mark.absolute())) if plan.gathers else ()
        options += ("--resting", str(plan.folder.resting.absolute())) if plan.gathers and not plan.is_local else ()
        options += ("--exit-when-finished",) if plan.exit_when_finished else ()
        others = [address for peer, address in last_seen.items() if peer != slot.peer]
        others += [each for each in plan.folder.contacts().peers if each not in (*last_seen.values(), *plan.join)]
        for first in range(0, len(others), ADDRESSES_AN_ARGUMENT):
            options += ("--last-seen", ",".join(others[first : first + ADDRESSES_AN_ARGUMENT]))
        slot.start(lock, plan.join, options)
        plan.folder.publish_target(slot.peer, plan.run_id, slot.where.http)

    def _stop_peers(self) -> None:
        stopped = [slot for slot in self._slots if slot.child or slot.pid()]
        for slot in self._slots:
            slot.signal(self._stop_signal)
            slot.signal(signal.SIGCONT)  # a paused peer could not save
        for slot in (killed := self._survivors(self._plan.grace_s)):
            slot.signal(signal.SIGKILL)
            self._report(f"peer {slot.peer} did not stop within {self._plan.grace_s:g} s and was killed")
        self._survivors(KILLED_WITHIN_S)
        failure = unsaved(stopped, killed)
        for slot in self._slots:
            self._relay(slot)
            if (slot.child and slot.child.poll() == EXIT_LEFT) or (not slot.ended and slot.has_ended_unseen("left")):
                self._on_exit(slot, EXIT_LEFT)
            slot.release()
        if any(slot.output.saw_finish() for slot in self._slots):
            self._plan.folder.withdraw_targets()
        if failure:
            raise failure

    def _survivors(self, patience_s: float) -> list[Slot]:
        deadline = time.monotonic() + patience_s
        while (alive := [slot for slot in self._slots if slot.pid()]) and time.monotonic() < deadline:
            time.sleep(TICK_S / 2)
        return alive


def _stays_down(slot: Slot) -> bool:
    return bool(slot.refusals.message) and not slot.child and (slot.ended or slot.refusals.is_hopeless())


def refusal_of(refusals: dict[PeerName, str]) -> EvoringError:
    """Names every peer, and says each thing once."""
    messages = {message: [peer for peer in refusals if refusals[peer] == message] for message in refusals.values()}
    parts = (f"{', '.join(f'peer {peer}' for peer in peers)}: {message}" for message, peers in messages.items())
    return EvoringError("; ".join(parts))
