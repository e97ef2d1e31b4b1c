"""Simulated bundles: sizes without bytes, which take the time of the links and the disks.

A power cut takes or tears what was not synced. Harm to a synced file shows only when somebody reads it.
So does an error that passes, or a folder that is away for a while.
"""

import asyncio
import contextlib
import sqlite3
from collections.abc import Callable, Collection, Mapping, Sequence

from evoring.model.candidate import Result
from evoring.model.record import Bundle, Record, seal
from evoring.peer import ports
from evoring.peer.island_replication.store import read_everything
from evoring.peer.orders import Job, Output
from evoring.peer.ports import DiskError
from evoring.peer.storage import archive, blobs, meta
from evoring.proving.faults import SlowDisk, StalledDisk, UnreadableDisk, disk_error
from evoring.proving.sim.disk import Health, Medium
from evoring.proving.sim.files import File
from evoring.proving.sim.network import Socket
from evoring.proving.sim.stage import Stage
from evoring.proving.sim.tcp import Connection

DISK_BYTES_PER_S = 400e6
CHUNK_S = 0.04  # of a link's time
LOOK_S = 0.25
SOUGHT_S = 10.0  # a search of the ring may have begun this long ago


class Bundles(ports.Bundles):
    """The Bundles port of one process. It also stands for the files that the workers read and write."""

    def __init__(self, stage: Stage, medium: Medium, health: Health, socket: Socket) -> None:
        self._stage = stage
        self._medium = medium
        self._files = medium.files
        self._health = health
        self._socket = socket
        self._rng = stage.rng(f"bundles/{socket.address}/{stage.now()}")
        self._had = {name for name, file in self._files.items() if file.is_synced}
        self._unsure: set[bytes] = set()
        if self._are("unreadable") or self._are("absent"):
            self._had, self._unsure = self._unsure, self._had
        self._writing: set[bytes] = set()
        self._drafts: set[bytes] = set()
        self._parents: dict[int, list[bytes]] = {}  # by job
        self._lost: Callable[[bytes], None] = lambda name: None
        stage.folders[socket] = medium.files
        socket.serves = self._read

    def attach(self, lost: Callable[[bytes], None]) -> None:
        self._lost = lost

    def has(self, name: bytes) -> bool:
        return name in self._had

    def is_unsure(self, name: bytes) -> bool:
        return name in self._unsure and name not in self._had

    async def is_gone(self, name: bytes) -> bool:
        return not (self._are("absent") or self._files.is_whole(name))

    async def names(self) -> dict[bytes, int]:
        if self._are("unreadable"):
            raise DiskError("Input/output error")
        files = {} if self._are("absent") else self._files
        for name in sorted(self._had - files.keys()):
            self._read(name)
        return {name: file.size for name, file in files.items() if name not in self._drafts}

    async def free_bytes(self) -> int:
        return 2**60

    async def adopt(self, bundle: Bundle) -> bool:
        self._drafts.discard(bundle.name)
        if (file := self._files.get(bundle.name)) and file.size == bundle.size and not file.is_synced:
            await self._sync({bundle.name: file}, bundle.size)
        return self.has(bundle.name)

    async def fetch(
        self, bundle: Bundle, address: str, progress: Callable[[int], None], arrived: Callable[[], None] = lambda: None
    ) -> bool:
        network, me, name = self._stage.network, self._socket, bundle.name
        if (source := network.sockets.get(address)) is None:
            return False
        await asyncio.sleep(4 * network.latency_s(me.peer, source.peer))
        if name in self._files and self._files[name].is_damaged and not self.has(name):  # a fetch checks what is here
            del self._files[name]
        bytes_per_s = min(network.bytes_per_s(source.peer, up=True), network.bytes_per_s(me.peer, up=False))
        file, chunk_bytes = self._files.get(name, File(0)), int(CHUNK_S * bytes_per_s)
        connection = Connection(network.random)
        while file.size < bundle.size:
            if source.refuses or (source.open and not source.serves(name)):
                return False
            size_bytes = min(chunk_bytes, bundle.size - file.size)
            if network.machines.tcp_window:
                size_bytes = min(size_bytes, connection.window_bytes)
            if wait_s := source.carry(me, size_bytes):
                wait_s = max(wait_s, source.waits_for_the_window_s(connection, me, size_bytes))
            await asyncio.sleep(wait_s or LOOK_S)
            if wait_s:
                self._writing.add(name)
                try:
                    await self._write()
                finally:
                    self._writing.remove(name)
                if self.has(name):  # A batch has brought it meanwhile, and a real fetch never replaces a whole file.
                    break
                self._files[name], file.size = file, file.size + size_bytes
                progress(size_bytes)
        arrived()
        await self._sync({name: file}, min(chunk_bytes, bundle.size))
        return self.has(name)

    def waits_for_the_disk(self, name: bytes) -> bool:
        return name in self._writing

    async def contents(self, bundles: Sequence[Bundle]) -> dict[Bundle, bytes]:
        return {bundle: bytes(bundle.size) for bundle in bundles if self._read(bundle.name)}

    async def keep(self, contents: Mapping[Bundle, bytes]) -> None:
        await self._write()
        self._files.update(new := {each.name: File(each.size) for each in contents if each.name not in self._files})
        await self._sync(new, sum(file.size for file in new.values()))

    async def verify(self, bundle: Bundle) -> bool:
        await asyncio.sleep(bundle.size / DISK_BYTES_PER_S)
        if not (self.has(bundle.name) or self._are("unreadable") or self._are("absent")):
            self._unsure.discard(bundle.name)
            self._had.update([bundle.name] * self._files.is_whole(bundle.name))
            return self.has(bundle.name)
        return self._read(bundle.name)

    def discard(self, names: Collection[bytes]) -> None:
        for name in names:
            assert name not in self._had or all(name not in each for each in self._parents.values()), "a job needs it"
            if name not in self._had and self._files.is_whole(name):
                assert name not in _of_entries(self._medium), "an intact file is deleted while a row names it"
            self._had.discard(name)
            self._unsure.discard(name)
            self._files.pop(name, None)

    def written(self, record: Record) -> Record:
        """By a worker. The record keeps its small weights, by which the checker knows it."""
        if not (size_bytes := self._stage.scenario.workload.bundle_bytes):
            return record
        body, bundle = record.open(), Bundle(self._rng.randbytes(16), size_bytes, is_folder=True)
        self._files[bundle.name] = File(size_bytes)
        self._drafts.add(bundle.name)
        result = Result(record.fitness, body.weights, body.metrics)
        return seal(record.id, body.structure, body.parents, result, body.origin, body.traits, bundle)

    def open_parents(self, order: Job) -> bool:
        """Whether a worker can."""
        names = [[bundle.name for each in parents if (bundle := each.bundle)] for parents in order.parents]
        assert set().union(*names) <= self._had | self._unsure | self._stage.harmed, (
            "an order came before its parents' bytes"
        )
        self._parents.update(zip(order.jobs, names, strict=True))
        return all(self._read(name) for some in names for name in some)

    def close_parents(self, outputs: Sequence[Output]) -> None:
        for output in outputs:
            for job in getattr(output, "jobs", [output.job]):
                self._parents.pop(job, None)

    def _read(self, name: bytes) -> bool:
        if name not in self._had:
            return False
        if self._are("unreadable") or self._are("absent"):
            self._unsure.add(name)
        elif self._files.is_whole(name):
            return True
        else:
            self._unsure.discard(name)
            self._files.pop(name, None)
        self._had.remove(name)
        self._socket.call_soon(self._lost, name)
        return False

    def _are(self, state: str) -> bool:
        """For one operation."""
        faults = (each for each in self._health.faults if isinstance(each, UnreadableDisk) and each.bundles == state)
        return any(state == "absent" or self._rng.random() < each.share for each in faults)

    async def _write(self) -> None:
        while any(isinstance(fault, StalledDisk) for fault in self._health.faults):
            await asyncio.sleep(LOOK_S)
        if error := disk_error(self._health.faults, self._rng, writes=True, of_twin=self._medium.of_twin):
            raise DiskError(error)

    async def _sync(self, files: Mapping[bytes, File], unwritten_bytes: int) -> None:
        sync_s = max(
            [self._health.sync_s, *(each.sync_s for each in self._health.faults if isinstance(each, SlowDisk))]
        )
        await asyncio.sleep(sync_s + unwritten_bytes / DISK_BYTES_PER_S)
        await self._write()
        for name, file in files.items():
            if self._files.get(name) is file:
                file.is_synced, file.synced_at = True, self._stage.now()
                self._had.add(name)


def _of_entries(medium: Medium) -> set[bytes]:
    with contextlib.suppress(sqlite3.Error, UnicodeDecodeError):
        return {bundle.name for bundle in archive.bundles(medium.connection).values()}
    return set()


def holders_of(stage: Stage, name: bytes) -> tuple[int, ...]:
    whole = ((socket, files[name]) for socket, files in stage.folders.items() if socket.open and files.is_whole(name))
    return tuple(socket.peer for socket, file in whole if file.synced_at < stage.now() - SOUGHT_S)


def unmatched(stage: Stage, medium: Medium, in_memory: Sequence[Record] | None = None) -> tuple[int, set[bytes]]:
    """Compares a folder's files with its database, as far as that can be read. Gives how many are missing, and, if it
    is told what else may be kept, those that nothing names."""
    connection, files = medium.connection, medium.files
    with contextlib.suppress(sqlite3.Error, UnicodeDecodeError):
        manifests, refs = read_everything(connection)
        best = meta.get(connection, "best", Record)
        heads = [each.head for sessions in manifests.values() for each in sessions.values()]
        due = [*archive.bundles(connection).values(), *(each for head in heads for each in head.bundles)]
        names = {each.name for each in (*due, best and best.bundle) if each}
        missing = sum(not files.is_whole(name) for name in names - stage.harmed)
        with_leaks = in_memory is not None
        records = [blobs.get(connection, owner, ref) for owner in refs if with_leaks for ref in refs[owner]]
        records += in_memory or ()
        names.update(bundle.name for record in records if record and (bundle := record.bundle))
        return missing, files.keys() - names if with_leaks else set()
    return 0, set()
