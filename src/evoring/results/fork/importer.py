"""Decides which old folders a peer imports, and when they may be deleted.

The ring knows which folders it owes (`peer/quorum/imports.py`), and shares them out (`peer/termination/importers.py`).
A peer begins with its own, so that it keeps its islands. A folder also holds copies of other old peers' islands. Such a
copy is imported once no member can read that peer's own folder, or that has proved to be damaged or older.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple

from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.node import Node
from evoring.peer.quorum.folder_versions import FolderVersions, Version
from evoring.peer.quorum.imports import Imports, Reach
from evoring.peer.waiting import now, within
from evoring.results.fork.intake import Intake
from evoring.results.fork.reading import COUNTED, MAY_PASS, Reader, Source
from evoring.results.fork.reservation import Reservation
from evoring.results.fork.results import PROBES, OldResults

IDLE_S = 0.5
SAMPLES_S = 20.0  # for the next of the others' samples, beyond three times what its own took
LOOK_AGAIN_S = (1.0, 30.0)  # at first, and at the most
UNBEGUN = (1, b"")
NONE = dict.fromkeys(COUNTED, 0)


class Part(NamedTuple):
    """An old folder, or the copy in it of another peer's islands."""

    folder: int
    copy_of: int | None = None

    @classmethod
    def named(cls, name: str) -> "Part":
        return cls(*map(int, name.split("/")))

    @property
    def name(self) -> str:
        return str(self.folder) if self.copy_of is None else f"{self.folder}/{self.copy_of}"


def begin_importing(source: Source, evaluation_works: Callable[[], Awaitable[bool]], node: Node) -> None:
    """For `Ports.on_evolving`."""
    intake = Intake(node)
    intake.begin(_Importer(source, intake, Reader(source, intake, evaluation_works)).run)


class _Importer:
    def __init__(self, source: Source, intake: Intake, reader: Reader) -> None:
        self._source = source
        self._intake = intake
        self._reader = reader
        self._reservation = Reservation(intake)
        self._folders: dict[int, str] = {}  # that it can read, with where each is
        self._own: list[int] = []
        self._seen = NOBODY  # by this process
        self._look_at, self._look_every_s = 0.0, LOOK_AGAIN_S[0]
        self._counts: dict[str, dict[str, int]] = {}  # by where the folder is
        self._versions: dict[str, Version] = {}  # likewise, of those that it has opened
        self._has_said_imported = False

    async def run(self) -> None:
        """Once the import has ended, no later start touches the old folders."""
        intake = self._intake
        if intake.is_open or not self._parts(done=True) or self._unfinished():
            await self._look()
        await self._learn_the_old_members()
        while True:
            intake.set_importing(True)
            await self._report()
            if part := await self._next_folder() or await self._next_copy():
                await self._import(part)
                continue
            is_undecided = self._is_undecided()
            intake.set_importing(is_undecided)
            if not is_undecided:
                self._reservation.shrink_to(0)
            self._say_if_imported(is_undecided)
            change = intake.until_it_opens_or_ends()
            await (within(IDLE_S, change) if intake.is_open or is_undecided else change)
            if now() >= self._look_at and intake.is_open and not (self._folders and intake.owed == self._unread()):
                await self._look()

    async def _look(self) -> None:
        try:
            self._folders, self._own = await self._source.call(self._source.look)
        except MAY_PASS as error:
            self._folders = {}
            if self._intake.is_open:
                self._intake.log("import_waits", error=str(error))
        self._seen |= peerset.of(self._folders)
        self._intake.note(Imports(seen=peerset.pack(self._seen)))
        self._look_at, self._look_every_s = now() + self._look_every_s, min(2 * self._look_every_s, LOOK_AGAIN_S[1])

    async def _learn_the_old_members(self) -> None:
        """An earlier release did not note them. A peer that it had let finish would open no folder to find out.

        The folder of a peer that had left names the members of its day, so it takes all of them to find the latest.
        """
        if self._parts(done=True) and not self._intake.knows_the_old_members:
            latest = Imports().members
            for where in self._folders.values():
                with suppress(*MAY_PASS):
                    async with self._reader.opened(where, None) as old:
                        latest = max(latest, old.members)
            self._intake.note(Imports(latest))

    async def _report(self) -> None:
        """A folder counts as read once what it gave is saved. The ring may also have forgotten that it was."""
        intake = self._intake
        if done := peerset.of(part.folder for part in self._parts(done=True) if part.copy_of is None) - intake.read:
            await intake.save()
            intake.note(Imports(read=peerset.pack(done)))
            for where in (self._folders.get(folder, str(folder)) for folder in done):
                if where not in self._counts:  # an earlier process read it
                    intake.log("import_read", folder=where, copy_of=None, **NONE)
        copied = peerset.of(part.copy_of for part in self._parts(done=True) if part.copy_of is not None)
        if copied - intake.copied:
            await intake.save()
            intake.note(Imports(copied=peerset.pack(copied)))
        for part in self._parts(done=False):
            if part.copy_of is not None and part.copy_of in intake.read_whole:
                del intake.progress[part.name]
        self._tell_reach(self._taken())

    def _tell_reach(self, taken: PeerSet) -> None:
        """A folder with copies to come stays taken once it has been read, as it may be owed again."""
        unread, with_copies = self._unread(), peerset.of(part.folder for part in self._copies()) & self._intake.read
        self._intake.set_reach(Reach(peerset.pack(unread), peerset.pack(unread & taken | with_copies)))

    def _parts(self, done: bool) -> list[Part]:
        return [Part.named(name) for name, (left, _) in self._intake.progress.items() if done == (not left)]

    def _unfinished(self) -> list[Part]:
        """Without the copies that are not needed."""
        read = self._intake.read_whole
        return [part for part in self._parts(done=False) if part.copy_of is None or part.copy_of not in read]

    def _unread(self) -> PeerSet:
        """An abandoned folder is no way to the one that is owed."""
        awaited, opened = self._intake.awaited, self._versions
        abandoned = (
            id for id, at in self._folders.items() if at in opened and opened[at].moved_in < awaited.get(id, 0)
        )
        return (peerset.of(self._folders) - peerset.of(abandoned)) & self._intake.owed

    def _taken(self) -> PeerSet:
        """Even if the ring has them as read: this peer may have come late, or lost its state."""
        own = [folder for folder in self._own if str(folder) not in self._intake.progress]
        begun = [part.folder for part in self._unfinished() if part.copy_of is None]
        return (peerset.of(own + begun) & peerset.of(self._folders)) - self._intake.given_up

    async def _next_folder(self) -> Part | None:
        """A peer that has read a folder no longer names it, and that news may be ahead of the run state."""
        if taken := self._taken():
            return Part(min(taken))
        if self._share():
            await self._intake.catch_up()
        for folder in self._share():
            if folder not in self._intake.read or folder in self._intake.awaited:
                self._tell_reach(peerset.of([folder]))
                return Part(folder)
            for part in (Part(*each) for each in self._intake.needed_copies if each[0] == folder):
                self._intake.progress.setdefault(part.name, UNBEGUN)  # its reader has gone
        return None

    def _share(self) -> list[int]:
        return list(self._intake.importers().share(unread)) if (unread := self._unread()) else []

    def _copies(self) -> list[Part]:
        return [part for part in self._unfinished() if part.copy_of is not None and part.folder in self._folders]

    async def _next_copy(self) -> Part | None:
        """It catches up first, as `_next_folder` does."""

        def needed() -> Part | None:
            importers = self._intake.importers()
            awaited = set(importers.in_reach - self._intake.given_up - self._intake.read)
            return next(
                (each for each in self._copies() if importers.have_looked and each.copy_of not in awaited), None
            )

        return needed() if self._copies() and needed() and await self._intake.catch_up() else None

    def _is_undecided(self) -> bool:
        """Whether work may be about to fall to this peer."""
        copies = self._copies()
        if not (copies or self._unread()):
            return False
        return not self._intake.importers().have_looked or bool(copies and not self._intake.is_open)

    async def _import(self, part: Part) -> None:
        intake, where = self._intake, self._folders[part.folder]
        try:
            async with self._reader.opened(where, part.copy_of) as old:
                done = 0, old.digest
                if part.folder in intake.read - intake.owed and (part.name, done) in intake.earlier_progress:
                    intake.progress[part.name] = done
                    return
                copies = [(part.folder, owner) for owner in old.copies if part.copy_of is None]
                version = self._versions[where] = old.versions.get(part.folder, Version())
                own, newest = ((part.folder, version),), tuple((owner, old.versions[owner]) for owner in old.copies)
                intake.note(Imports(old.members, copies=tuple(copies), versions=FolderVersions(own, newest)))
                if part.copy_of is None:
                    intake.note(Imports(heirs=((part.folder, intake.peer),)))
                for each in copies:
                    intake.progress.setdefault(Part(*each).name, UNBEGUN)
                self._reserve_for(old, part)
                await intake.await_room(old.archive_bytes)
                await self._await_the_samples(old, part.folder)
                counts = await self._reader.take_in(old, part.name, where)
                if part.copy_of is None and (old.is_damaged or counts["unreadable"]):
                    intake.note(Imports(damaged=peerset.pack(peerset.of([part.folder]))))
        except MAY_PASS as error:
            intake.log("import_waits", error=f"{where}: {error}")
            del self._folders[part.folder]
            return
        before = self._counts.get(where, NONE)
        self._counts[where] = {kind: counts[kind] + before[kind] for kind in COUNTED}
        self._has_said_imported = False
        await intake.save()
        if part.copy_of is None:
            intake.note(Imports(versions=FolderVersions(read=own)))
        intake.log("import_read", folder=where, copy_of=part.copy_of, **{kind: counts[kind] for kind in COUNTED})

    def _reserve_for(self, old: OldResults, part: Part) -> None:
        """It takes its other folders to be as large. A result that fails is tried twice."""
        if part.copy_of is None:
            mine = self._taken() | peerset.of([part.folder, *self._share()])
            even_share = math.ceil(len(self._unread()) / self._intake.ring_size)  # they may not be shared out yet
            self._reservation.shrink_to(2 * (len(old.items) + PROBES) * max(len(mine), even_share))

    async def _await_the_samples(self, old: OldResults, folder: int) -> None:
        """A score that has been kept cannot be taken back. So first every folder in reach is sampled, by whoever will
        read it. The wait for others ends if no sample comes in: one of them may hang on its file server."""
        intake, began = self._intake, now()
        await self._reader.sample(old, self._folders[folder])
        intake.note(Imports(sampled=peerset.pack(peerset.of([folder]))))
        patience_s, unsampled = SAMPLES_S + 3 * (now() - began), NOBODY
        while not (intake.run.fork.rescore or intake.scores_differ):
            importers = intake.importers()
            if importers.have_looked and not importers.unsampled:
                break
            if importers.unsampled != unsampled:
                unsampled, began = importers.unsampled, now()
            if mine := unsampled & (self._taken() | peerset.of(self._share())):
                with suppress(*MAY_PASS):  # it is sampled when it is read
                    async with self._reader.opened(where := self._folders[min(mine)], None) as other:
                        await self._reader.sample(other, where)
                intake.note(Imports(sampled=peerset.pack(peerset.of([min(mine)]))))
            elif now() > began + patience_s:
                break
            else:
                await asyncio.sleep(IDLE_S)

    def _say_if_imported(self, is_undecided: bool) -> None:
        """Only once this peer needs no old folder any more, for it tells an operator that they may go."""
        intake = self._intake
        has_no_more = self._seen and not self._seen & intake.owed and not self._unfinished()
        if not self._has_said_imported and not is_undecided and (has_no_more or not intake.is_open):
            self._has_said_imported = True
            for where, counts in (self._counts or {self._source.where: NONE}).items():
                intake.log("imported", folder=where, no_room=0, **counts)
            self._counts = {}
