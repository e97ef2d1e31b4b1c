"""Decides which parts of the old run a peer imports, and when they may be deleted.

The ring knows which parts it owes (`peer/consensus/owed.py`), and a hub shares them out (`sharing.py`). A peer imports
all that a part's seal lists, the copies of other peers' islands included. Importing a result twice changes nothing. So
it does not matter which folders are stale, damaged or missing, or in which order they are read.
"""

import asyncio
import re
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import ExitStack, asynccontextmanager, suppress

from evoring.migrate.documents import names_what_it_imports
from evoring.peer.consensus.owed import Imports
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.node import Node
from evoring.peer.waiting import now, within
from evoring.results.fork.intake import Intake
from evoring.results.fork.part import MAY_PASS, Part, Source, StillWritten
from evoring.results.fork.reading import COUNTED, Reader
from evoring.results.fork.reservation import reservation
from evoring.results.fork.scoring import Scoring
from evoring.results.fork.sharing import HUNG_S, REPORT_S, ReportParts, Sharing

MEETING_S = 5.0  # for the other peers to be ready to score and to inherit
SAMPLES_S = 20.0  # for the next of the others' samples, beyond three times what its own took
LOOK_AGAIN_S = (1.0, 30.0)  # at first, and at the most
UNBEGUN = (1, b"")
_PART = re.compile(r"[0-9]{1,10}")  # the batches of `given.py` have other names


def begin_importing(
    source: Source,
    evaluation_works: Callable[[], Awaitable[bool]],
    node: Node,
    beside: Callable[[Intake], None] = lambda _: None,
) -> None:
    """Starts a node's part of the import, and any other job `beside` it. `Ports.on_evolving` calls this."""
    beside(intake := Intake(node))
    importer = _Importer(source, intake, Scoring(intake, evaluation_works))
    node.import_obstacle = importer.sharing.obstacle
    intake.reserve_exactly(reservation(intake, 0.0))
    intake.spawn(importer.keep_the_reservation())
    intake.begin(importer.run)
    intake.start_the_distribution(importer.sharing.more_will_come)


class _Importer:
    def __init__(self, source: Source, intake: Intake, scoring: Scoring) -> None:
        self.sharing = Sharing(intake)
        self._source, self._intake, self._scoring = source, intake, scoring
        self._reader = Reader(source, intake, scoring)
        self._parts: dict[int, str] = {}  # that it can read, with where each is
        self._own: list[int] = []
        self._seen = NOBODY  # by this process
        self._look_at, self._look_every_s = 0.0, LOOK_AGAIN_S[0]
        self._counts: dict[str, Counter[str]] = {}  # by where the part is
        self._current = NOBODY  # the part that it is importing
        self._has_said_imported = False
        self._sign: tuple[object, float] = None, now()  # of progress, and since when

    async def run(self) -> None:
        """Imports this peer's share of the parts. Once the import has ended, no later start touches the old run."""
        intake = self._intake
        if intake.is_open or not self._with_progress(done=True) or self._with_progress(done=False) or self._unnoted():
            await self._look()
        intake.spawn(self.sharing.run(self._report))
        while True:
            intake.set_importing(True)
            if due := self._taken() or self._share():
                await self._import(min(due))
                continue
            if intake.imports.starts and not intake.imports.owed(intake.ctx.run_file.fork):
                intake.note(Imports(is_settled=True))
            await intake.doubt_the_absent()
            intake.set_importing(False)
            self._say_if_imported()
            if intake.is_open:
                await within(REPORT_S, intake.until_it_opens_or_ends())
            else:
                intake.spawn(self._scoring.forget())
                await intake.until_there_is_work()
            if now() >= self._look_at and intake.is_open and not (self._parts and intake.owed == self._in_reach()):
                await self._look()

    async def keep_the_reservation(self) -> None:
        intake, began = self._intake, now()
        while True:
            intake.reserve_exactly(reservation(intake, now() - began))
            await within(REPORT_S if intake.is_open else 3600, intake.until_it_opens_or_ends())

    async def _look(self) -> None:
        try:
            self._parts, self._own = await self._source.call(self._source.look)
        except MAY_PASS as error:
            self._parts = {}
            if self._intake.is_open:
                self._intake.log("import_waits", error=str(error))
        self._seen |= peerset.of(self._parts)
        self._intake.note(Imports(seen=peerset.pack(self._seen)))
        for id in self._unnoted():
            await self._note_again(id)
        self._look_at, self._look_every_s = now() + self._look_every_s, min(2 * self._look_every_s, LOOK_AGAIN_S[1])

    def _with_progress(self, done: bool) -> PeerSet:
        names = (name for name, (left, _) in self._intake.progress.items() if done == (not left))
        return peerset.of(map(int, filter(_PART.fullmatch, names)))

    def _unnoted(self) -> PeerSet:
        """The parts that this peer has imported, and that the ring still owes or knows nothing of."""
        done = self._with_progress(done=True)
        return done & self._intake.owed | done - peerset.unpack(self._intake.imports.sampled)

    async def _note_again(self, id: int) -> None:
        """This peer may have crashed before the ring heard of it. Or the folder that the id moved to is there now."""
        intake, only = self._intake, peerset.pack(peerset.of([id]))
        was_read = id in peerset.unpack(intake.imports.read)
        if not was_read:
            await intake.save()
        if id in self._parts:
            with suppress(*MAY_PASS):
                async with self._opened(id) as part:
                    if id in intake.imports.moved and part.digest != intake.progress[str(id)][1]:
                        intake.progress[str(id)] = UNBEGUN
                        return
                    intake.note(Imports(sampled=only, folders=part.folders(intake.imports)))
        elif not intake.run.fork.peers:  # nothing here can name the other members
            intake.note(Imports(members=(0, only)))
        intake.note(Imports(read=only))
        if not was_read:
            intake.log("import_read", folder=self._parts.get(id, str(id)), **dict.fromkeys(COUNTED, 0))

    def _in_reach(self) -> PeerSet:
        return (peerset.of(self._parts) & self._intake.owed) - (self._with_progress(done=True) - self._current)

    def _taken(self) -> PeerSet:
        """Even if the ring has them as read: this peer may have come late with another folder of that id."""
        own = peerset.of(id for id in self._own if str(id) not in self._intake.progress)
        begun = self._with_progress(done=False) | self._current
        return ((own | begun) & peerset.of(self._parts)) - peerset.of(self._intake.ctx.run.fork.without)

    def _share(self) -> PeerSet:
        return peerset.unpack(self.sharing.share.parts) & self._in_reach()

    def _report(self) -> ReportParts:
        done = self._with_progress(done=True) - self._intake.owed
        in_reach, taken, known = map(peerset.pack, (self._in_reach(), self._taken(), done))
        intake = self._intake
        sign = dict(intake.progress), self._current, self._reader.files_taken
        if sign != self._sign[0] or not self._current or intake.needs_disk_mb or intake.awaits_an_evaluation:
            self._sign = sign, now()
        is_hung = now() - self._sign[1] > HUNG_S
        return ReportParts(in_reach, taken, known, intake.needs_disk_mb, self._scoring.is_failing, is_hung)

    @asynccontextmanager
    async def _opened(self, id: int) -> AsyncIterator[Part]:
        held = ExitStack()
        try:
            part = await self._source.call(lambda: held.enter_context(self._source.open(id)))
            if not names_what_it_imports(self._intake.run.format_at_init):
                part.require_the_kind_in(self._intake.imports)
            self._intake.note(part.facts())
            self._intake.restore_the_winner(part.seal)
            yield part
        finally:
            self._source.call(held.close)

    async def _import(self, id: int) -> None:
        """A part counts as read once what it gave is saved."""
        intake, where, counts = self._intake, self._parts[id], Counter[str]()
        self._current, only = peerset.of([id]), peerset.pack(peerset.of([id]))
        try:
            async with self._opened(id) as part:
                done = 0, part.digest
                if id in intake.owed or (str(id), done) not in intake.earlier_progress:
                    intake.progress.setdefault(str(id), UNBEGUN)
                    await intake.make_room(part.seal, part.archive_bytes)
                    await self._await_the_samples(part)
                    counts = await self._reader.take_in(part, where, len(self.sharing.share.busy))
            intake.remember_the_absent()
            intake.progress[str(id)] = done
            await intake.save()
        except StillWritten:
            await asyncio.sleep(LOOK_AGAIN_S[0])
        except MAY_PASS as error:
            intake.log("import_waits", error=f"{where}: {error}")
            del self._parts[id]
        else:
            intake.note(Imports(read=only, sampled=only, folders=part.folders(intake.imports)))
            intake.log("import_read", folder=where, **{kind: counts[kind] for kind in COUNTED})
            self._counts[where], self._has_said_imported = counts, False
        self._current = NOBODY

    async def _await_the_samples(self, part: Part) -> None:
        """A score that has been kept cannot be taken back. So first every part in reach is sampled, by whoever will
        read it. The wait for others ends if no sample comes in: one of them may hang on its file server."""
        intake, sharing, began = self._intake, self.sharing, now()
        while not sharing.share.have_looked and now() < began + MEETING_S:
            await asyncio.sleep(REPORT_S / 2)
        began = now()
        await self._reader.sample(part)
        intake.note(Imports(sampled=peerset.pack(peerset.of([part.id]))))
        patience_s, before = SAMPLES_S + 3 * (now() - began), NOBODY
        while self._reader.needs_samples:
            unsampled = peerset.unpack(sharing.share.in_live_reach) | self._in_reach()
            unsampled -= peerset.unpack(intake.imports.sampled)
            if sharing.share.have_looked and not unsampled:
                break
            if unsampled != before:
                before, began = unsampled, now()
            if mine := unsampled & (self._taken() | self._share()):
                with suppress(*MAY_PASS):  # it is sampled when it is read
                    async with self._opened(min(mine)) as other:
                        await self._reader.sample(other)
                intake.note(Imports(sampled=peerset.pack(peerset.of([min(mine)]))))
            elif now() > began + patience_s:
                break
            else:
                await asyncio.sleep(REPORT_S)

    def _say_if_imported(self) -> None:
        """Only once this peer needs no old folder any more, for it tells an operator that they may go."""
        intake = self._intake
        has_no_more = self._seen and not self._seen & intake.owed and not self._with_progress(done=False)
        if not self._has_said_imported and (has_no_more or not intake.is_open):
            self._has_said_imported = True
            for where, counts in (self._counts or {self._source.where: Counter[str]()}).items():
                intake.log("imported", folder=where, no_room=0, **{kind: counts[kind] for kind in COUNTED})
            self._counts = {}
