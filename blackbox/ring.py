"""What a scenario can do to a ring: the operator's commands, the faults, and its own demands."""

import asyncio
import json
import os
import signal
import subprocess
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from typing import Any

from blackbox.audit import audit, read_export
from blackbox.clients import Clients
from blackbox.peers import Peers
from blackbox.record import Command, Disk, Expectation, Fault, FaultKind, Launch

FINISH_S = 31  # docs/guarantees.md: 30 s and two evaluations
JOIN_S = 15  # from a newcomer's launch to its being a member
MOST_IN_FLIGHT = 600
Status = dict[str, Any]


class Abandoned(Exception):
    """A demand failed that the rest of the scenario builds on."""


class Ring:
    def __init__(self, peers: Peers, clients: Clients) -> None:
        self.peers, self.clients, self.record = peers, clients, peers.record
        self.all = list(range(self.record.setup.peers))
        self.tasks: set[asyncio.Task[Any]] = set()
        self.errors: list[BaseException] = []  # the harness's own
        self._load: list[asyncio.Task[Any]] = []

    def background(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self._reap)
        return task

    def _reap(self, task: asyncio.Task[Any]) -> None:
        self.tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            self.errors.append(error)

    def repeat(self, request: Callable[[], Coroutine[Any, Any, Any]], per_s: float) -> asyncio.Task[Any]:
        """Whether or not earlier requests have been answered."""

        async def issue() -> None:
            due = time.time()
            while True:
                if len(self.tasks) < MOST_IN_FLIGHT:
                    self.background(request())
                due = max(due + 1 / per_s, time.time() - 1)
                await asyncio.sleep(max(due - time.time(), 0))

        return self.background(issue())

    # Processes

    def launch(
        self, slots: Sequence[int], disk: Disk = "own", *options: str, peer: int | None = None, error: float = 0
    ) -> list[Launch]:
        others = self.peers.live() or slots
        join = sorted({*others[:2], *others[-2:], *slots[:1]})
        launches = [self.peers.launch(slot, disk, *options, peer=peer, join=join, error=error) for slot in slots]
        for launch in launches:
            self.background(self.clients.greet(launch))
        return launches

    async def kill(self, slots: Sequence[int]) -> None:
        await self.peers.end(list(slots), signal.SIGKILL)

    async def terminate(self, slots: Sequence[int]) -> None:
        await self.peers.end(list(slots), signal.SIGTERM)

    async def crash(self, slots: Sequence[int], disk: Disk = "own", down_s: float = 2) -> None:
        await self.kill(slots)
        await asyncio.sleep(down_s)
        self.launch(slots, disk)

    async def ids(self, slots: Sequence[int]) -> list[int]:
        async def are_known() -> bool:
            unknown = [slot for slot in slots if self.peers.current[slot].peer is None]
            await asyncio.gather(*(self.clients.call("peer", slot) for slot in unknown))
            return not unknown

        self.require(
            "members", f"slots {list(slots)} have ids within {JOIN_S} s", await self.eventually(JOIN_S, are_known)
        )
        return [peer for slot in slots if (peer := self.peers.current[slot].peer) is not None]

    async def neighbours(self, slot: int, count: int = 3) -> list[int]:
        """This slot and those of its next successors."""
        answer = await self.clients.insist("peer", slot)
        self.require("progress", f"slot {slot} answers within 15 s", answer.status == 200)
        successors = answer.body["successors"]
        live = self.peers.live()
        slot_of = dict(zip(await self.ids(live), live, strict=True))
        return [slot, *(slot_of[peer] for peer in successors[: count - 1])]

    async def token_holder(self) -> int:
        for _ in range(500):
            for answer in await asyncio.gather(*(self.clients.call("peer", slot) for slot in self.peers.live())):
                if answer.status == 200 and answer.body["holds_token"]:
                    return answer.slot
            await asyncio.sleep(0.05)
        self.require("P6", "some peer holds the token", False)
        raise AssertionError

    # The operator

    async def command(
        self, *words: object, at: Sequence[int] = (), wait_s: float = 0, run_file: str = "run.toml"
    ) -> Command:
        name, *rest = map(str, words)
        slots, start = list(at or self.peers.live()[:8]), time.time()
        addresses = [word for slot in slots for word in ("--at", self.peers.http(slot))]
        process = await asyncio.create_subprocess_exec(
            *(self.peers.evoring, name, run_file, *rest, *addresses, *(["--wait", str(wait_s)] if wait_s else [])),
            cwd=self.peers.folder,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        command = Command([name, *rest], slots, start, start, -1, "")
        self.record.commands.append(command)
        try:
            output, _ = await asyncio.wait_for(process.communicate(), wait_s + 60)
            command.output, command.exit_status = output.decode(), await process.wait()
        except TimeoutError:
            command.output = "no answer"
        finally:
            command.end = time.time()
            with suppress(ProcessLookupError):
                process.kill()
        return command

    async def order(self, promise: str, *words: object, at: Sequence[int] = (), wait_s: float = 20) -> Command:
        """A command that must succeed."""
        command = await self.command(*words, at=at, wait_s=wait_s)
        claim = f"`{' '.join(command.words)}` succeeds; it said {command.output.strip()[:400]!r}"
        self.require(promise, claim, command.exit_status == 0)
        return command

    async def order_on(self, verb: str, slots: Sequence[int], at: Sequence[int] = ()) -> None:
        """Drains or retires, and insists while the ring has yet to notice a death."""
        ids, deadline = ",".join(map(str, await self.ids(slots))), time.time() + 30
        others = at or [slot for slot in self.peers.live() if slot not in slots]
        while (command := await self.command(verb, ids, at=others)).exit_status and time.time() < deadline:
            await asyncio.sleep(1)
        self.require("members", f"`{verb} {ids}` succeeds in 30 s: {command.output!r}", command.exit_status == 0)

    async def begin(self, warm_up_s: float = 8, *options: object, slots: Sequence[int] = (), wait_s: int = 60) -> None:
        self.launch(slots or self.all)
        await self.order("progress", "start", *options, wait_s=wait_s)
        self.start_clients()
        await asyncio.sleep(warm_up_s)

    def start_clients(self, *, submit: bool = True) -> None:
        setup = self.record.setup
        self.stop_clients()
        self._load = [
            self.repeat(self.clients.read, setup.requests_per_s),
            self.repeat(self.clients.survey, min(len(self.all) * 2, 20)),
        ]
        if submit and setup.submits_per_s:
            self._load.append(self.repeat(self.clients.write, setup.submits_per_s))

    def stop_clients(self) -> None:
        for task in self._load:
            task.cancel()

    async def give_up(self, slots: Sequence[int], due: float, by: str) -> None:
        """Tells the checker that these peers may be removed from then on, as if they were retired."""
        ids = ",".join(map(str, await self.ids(slots)))
        self.record.commands.append(Command(["retire", ids], [], due, due + 20, 0, by))

    async def finish(self, calm_s: float = 14) -> None:
        await asyncio.sleep(calm_s)
        await self.order("P5", "stop")
        await self.finished()
        await self.audit()

    async def finished(self, within_s: float = FINISH_S) -> None:
        await self.everywhere("P5", "the run has finished", within_s, lambda status: status["state"] == "finished")

    async def audit(self) -> None:
        self.stop_clients()
        await audit(self.clients)
        await self.order("P8", "export", "--out", "export")
        self.record.exported = read_export(self.peers.folder / "export")
        mode = self.peers.data(self.peers.live()[0]).stat().st_mode
        self.expect("storage", f"a peer's folder is private; its mode is {mode & 0o777:o}", not mode & 0o77)

    # Demands

    def expect(self, promise: str, claim: str, held: bool) -> None:
        self.record.expectations.append(Expectation(promise, claim, held, time.time()))

    def require(self, promise: str, claim: str, held: bool) -> None:
        self.expect(promise, claim, held)
        if not held:
            raise Abandoned

    async def eventually(self, within_s: float, holds: Callable[[], Awaitable[bool]]) -> bool:
        deadline = time.time() + within_s
        while time.time() < deadline:
            if await holds():
                return True
            await asyncio.sleep(0.25)
        return False

    async def everywhere(
        self, promise: str, claim: str, within_s: float, holds: Callable[[Status], bool], at: Sequence[int] = ()
    ) -> None:
        """Every live peer's status must come to satisfy `holds`."""
        satisfied: set[int] = set()
        seen: dict[int, Any] = {}

        async def look() -> bool:
            slots = set(at or self.peers.live()) - satisfied
            seen.clear()
            for answer in await asyncio.gather(*(self.clients.call("status", slot, 3) for slot in slots)):
                if answer.status == 200 and holds(answer.body):
                    satisfied.add(answer.slot)
                else:
                    seen[answer.slot] = answer.body
            return not seen

        held = await self.eventually(within_s, look)
        evidence = f"; not at slots {sorted(seen)}: {json.dumps(seen[min(seen)])}" if seen else ""
        self.require(promise, f"{claim} within {within_s} s{evidence}", held)

    # Faults

    @contextmanager
    def fault(self, kind: FaultKind, *sides: Sequence[int]) -> Iterator[Fault]:
        fault = Fault(kind, [list(side) for side in sides], time.time())
        self.record.faults.append(fault)
        try:
            yield fault
        finally:
            fault.end = time.time()

    @contextmanager
    def paused(self, slots: Sequence[int]) -> Iterator[None]:
        with self.fault("pause", slots):
            for slot in slots:
                self.peers.send(slot, signal.SIGSTOP)
            try:
                yield
            finally:
                for slot in slots:
                    self.peers.send(slot, signal.SIGCONT)

    @contextmanager
    def _dropping(self, kind: FaultKind, sides: Sequence[Sequence[int]], matches: list[str]) -> Iterator[None]:
        """Only between peers: clients send from 127.0.0.1, and reach every side."""
        assert os.environ.get("BLACKBOX_ISOLATED"), "firewall rules belong in the scenario's own namespace"
        rules = "".join(f"{match} drop; " for match in matches)
        table = f"ip fault{len(self.record.faults)}"
        with self.fault(kind, *sides):
            script = f"table {table} {{ chain cut {{ type filter hook input priority 0; {rules}}}; }}"
            subprocess.run(["nft", script], check=True)
            try:
                yield
            finally:
                subprocess.run(["nft", f"delete table {table}"], check=True)

    def _from_to(self, sources: Sequence[int], targets: Sequence[int]) -> str:
        first, second = (", ".join(map(self.peers.host, slots)) for slots in (sources, targets))
        return f"ip saddr {{ {first} }} ip daddr {{ {second} }}"

    @contextmanager
    def partition(self, *sides: Sequence[int]) -> Iterator[None]:
        with self._dropping("partition", sides, [self._from_to(a, b) for a in sides for b in sides if a is not b]):
            yield

    @contextmanager
    def one_way(self, unheard: Sequence[int], deaf: Sequence[int]) -> Iterator[None]:
        with self._dropping("one-way", [unheard, deaf], [self._from_to(unheard, deaf)]):
            yield

    @contextmanager
    def loss(self, percent: int, *, all_of_tcp: bool = False) -> Iterator[None]:
        slots = sorted(self.peers.current)
        lost = [f"numgen random mod 100 < {percent}", *["ip protocol tcp"] * all_of_tcp]
        with self._dropping("loss", [slots], [f"{self._from_to(slots, slots)} {each}" for each in lost]):
            yield

    @asynccontextmanager
    async def full(self, slots: Sequence[int]) -> AsyncIterator[None]:
        """Also takes whatever the peer frees."""
        assert self.record.setup.small_disks
        ballast = [self.peers.disk(slot) / "ballast" for slot in slots]

        async def fill() -> None:
            for path in ballast:
                with suppress(OSError), open(path, "ab", buffering=0) as file:
                    while True:
                        file.write(bytes(1 << 20))

        with self.fault("full", slots):
            await fill()
            filling = self.repeat(fill, 10)
            try:
                yield
            finally:
                filling.cancel()
                await asyncio.sleep(0.01)
                for path in ballast:
                    path.unlink(missing_ok=True)

    @contextmanager
    def unreadable(self, slots: Sequence[int]) -> Iterator[None]:
        """For processes that have yet to open their databases."""
        files = [path for slot in slots for path in self.peers.data(slot).glob("peer.db*")]
        with self.fault("unreadable", slots):
            for path in files:
                path.chmod(0)
            try:
                yield
            finally:
                for path in files:
                    with suppress(FileNotFoundError):
                        path.chmod(0o600)

    @contextmanager
    def stalled(self, slots: Sequence[int]) -> Iterator[None]:
        assert self.record.setup.stalling_disks
        with self.fault("stall", slots):
            for slot in slots:
                (self.peers.disk(slot) / "stall").touch()
            try:
                yield
            finally:
                for slot in slots:
                    (self.peers.disk(slot) / "stall").unlink()
