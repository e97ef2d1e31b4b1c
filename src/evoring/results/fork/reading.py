"""Takes in the results and the history of one part, and decides which scores are kept.

A restore keeps every score. A fork keeps one only if the problem's settings are the same, if the result's origin names
the snapshot and the code that the fork has, and if the samples of all parts come out the same. The samples are the net
for data that no snapshot covers. Otherwise the result is scored again, and its old score goes nowhere.
"""

import asyncio
import functools
from collections import Counter, deque
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager

from evoring.evaluate.problem import are_alike, is_close
from evoring.model.elites import original_of
from evoring.model.errors import InvalidInput
from evoring.model.history import WITH_ROWS, catalogue, inherited
from evoring.model.record import Record
from evoring.peer.consensus.owed import Imports
from evoring.peer.storage.leaders import Lack
from evoring.results.fork.intake import Intake
from evoring.results.fork.part import MAY_PASS, Item, Part, Source
from evoring.results.fork.scoring import Scoring

UNDER_WAY = (32, 2048)  # results at once: at least, and at most
UNDER_WAY_BYTES = 128_000_000
COUNTED = ("kept", "rescored", "failed", "dropped", "unreadable")


class Reader:
    def __init__(self, source: Source, intake: Intake, scoring: Scoring) -> None:
        self._source, self._intake, self._scoring = source, intake, scoring
        self.files_taken = 0  # of the history
        self._run = intake.run
        self._counts = Counter[str]()
        self._codes: dict[int, str | None] = {}  # by part: the hash of the problem's code, if its sample agreed

    @property
    def needs_samples(self) -> bool:
        return not (self._run.fork.rescore or self._run.fork.restores or self._intake.imports.differs)

    async def sample(self, part: Part) -> None:
        """Scores a few of a part's results again, once."""
        if self.needs_samples and part.seal.has_read_undeclared is not False:  # no few samples can vouch for those
            self._intake.note(Imports(differs=True))
        if part.id not in self._codes and self.needs_samples:
            self._codes[part.id] = await self._probe(part)

    async def take_in(self, part: Part, where: str, readers: int) -> Counter[str]:
        """From where its progress stands. The history counts as its last item. Raises what MAY_PASS."""
        intake, name, digest = self._intake, str(part.id), part.digest
        left, of_digest = intake.progress[name]
        left = left - 1 if of_digest == digest else len(part.items)  # the old run may have gone on since
        intake.progress[name], self._counts = (left + 1, digest), Counter()
        intake.note(Imports(keeps=bool(left) and self._may_keep(part)))
        if self._keeps_the_ranking(part):
            board = part.seal.board if part.has_copies else part.seal.board_for(part.seal.results)
            # The old ring dropped what was below its floor, though this one may have room, and thinned by its own rule.
            has_the_same_rule = self._run.fork.objectives == self._run.problem.objectives
            by_its_steps: Lack = "front" if self._run.fork.steps != self._run.problem.steps else False
            lacks_elites = not has_the_same_rule or board.lacks_elites or by_its_steps
            intake.doubt_up_to(max(board.gap, (board.floor[0], board.floor[1][:-1])), lacks_elites)
            intake.expected.update(each[:2] for each in part.seal.ranking() if part.has_copies)
            elites = part.seal.elites()[1] if part.has_copies and has_the_same_rule else ()
            intake.expected.update((each.score, each.id + each.traits) for each in elites)
        intake.log("importing", folder=where, results=left, rescoring=not self._may_keep(part))
        largest = max((each.size_bytes for each in part.seal.results.values()), default=1)
        to_feed = 2 * intake.slots * len(intake.members) // max(1, readers)  # its share of the ring's evaluators
        window = min(UNDER_WAY[0] + to_feed, UNDER_WAY[1], 2 * intake.slots + UNDER_WAY_BYTES // largest)
        under_way: deque[asyncio.Task[Exception | None]] = deque()
        waiting = deque(part.items[len(part.items) - left :])
        while waiting or under_way:
            while waiting and len(under_way) < window:
                under_way.append(intake.spawn(self._take(part, waiting.popleft())))
            if error := await under_way.popleft():
                await asyncio.gather(*under_way)
                raise error
            intake.progress[name] = len(waiting) + len(under_way) + 1, digest
        await self._take_history(part)
        await self._take_paid_children(part)
        return self._counts

    def _may_keep(self, part: Part) -> bool:
        return bool(self._run.fork.restores) or (self.needs_samples and self._codes.get(part.id) is not None)

    def _keeps_the_ranking(self, part: Part) -> bool:
        """A bad machine's scores may have set the old floor, and then no true result would ever pass it."""
        fork = self._run.fork
        return self._may_keep(part) and fork.sign == self._run.problem.sign and not (fork.drop_peers or fork.drop_code)

    async def _probe(self, part: Part) -> str | None:
        """A probe that differs speaks for the other parts too, if it had all its parents and the same code."""
        problem, code = self._run.problem, None
        for listed in await self._source.call(lambda: part.probes(self._run.snapshot)):
            async with self._with_bundles(part, listed) as probe:
                if probe[:1] != listed[:1]:
                    continue
                found = await self._scoring.score(probe, is_probe=True)
            code = _code(found or probe[0])
            if found is None or not (problem.noisy or _agree(found, probe[0], problem.tolerance)):
                should_repeat = len(probe) > len(probe[0].open().parents) and code == _code(probe[0])
                self._intake.note(Imports(differs=should_repeat and not problem.noisy))
                return None
        return code

    async def _take(self, part: Part, item: Item) -> Exception | None:
        """Gives an error of the source, since a task that raises one would stop the peer."""
        try:
            homes = tuple([home for home in item.homes if not await self._intake.heir_has(home[0], item.id)])
            if homes or not item.is_only_a_member:
                await self._take_or_raise(part, item._replace(homes=homes))
        except MAY_PASS as error:
            return error
        return None

    async def _take_or_raise(self, part: Part, item: Item) -> None:
        record = await self._source.call(lambda: part.read(item))
        if record is None or part.is_dropped(record):
            self._counts["dropped" if record else "unreadable"] += 1
            return
        async with self._with_bundles(part, [record]) as found:
            if found:
                await self._add(part, item, record)
            elif part.has_copies:
                self._counts["unreadable"] += 1
                self._intake.without_weights.add((record.fitness * part.seal.sign, record.id))
                if worse := item.refs[1:]:
                    await self._take_or_raise(part, item._replace(refs=worse))
            else:
                raise InvalidInput(f"its file for the weights of {record.id.hex()} is missing or damaged")

    @asynccontextmanager
    async def _with_bundles(self, part: Part, records: Sequence[Record]) -> AsyncIterator[tuple[Record, ...]]:
        """A bundle counts as missing only if it is so before and after its volume is seen to be in place."""
        folders = list(map(str, part.source.folders))
        async with AsyncExitStack() as held:
            found = await held.enter_async_context(self._intake.with_bundles(records, folders))
            if missed := [each for each in records if each not in found]:
                await self._source.call(lambda: part.require_the_volumes(missed))
                found = await held.enter_async_context(self._intake.with_bundles(records, folders))
            yield found

    async def _add(self, part: Part, item: Item, record: Record) -> None:
        async def rescore() -> Record | None:
            async with self._with_bundles(part, await self._source.call(lambda: part.with_parents(old))) as family:
                scored = await self._scoring.score(family)
            self._counts["rescored"] += scored is not None
            if scored is None and old.id in self._scoring.failed and not item.is_only_a_member:
                self._intake.log("import_failed", id=old.id.hex(), fitness=old.fitness)
                self._intake.note(Imports(failed=((old.fitness * part.seal.sign, old.id),)))
            return scored

        is_alike = (record.snapshot, _code(record)) == (self._run.snapshot, self._codes.get(part.id))
        is_kept = self._may_keep(part) and bool(is_alike or self._run.fork.restores) and not part.is_doubted(record)
        is_kept = is_kept and (self._run.problem.noisy or not part.is_above_every_leader(record))
        old = original_of(record) if record.is_repeat and not is_kept else record
        if is_kept and not part.is_listable(record):
            outcome = await self._intake.add_migrant(record, item.homes)
        else:
            outcome = await self._intake.add(old, item.homes, item.archived, None if is_kept else rescore)
        self._counts[outcome] += 1
        self._counts["kept"] += is_kept and outcome != "known"
        if outcome == "failed" and self._run.fork.restores and (worse := item.refs[1:]):  # one may be acknowledged
            await self._take_or_raise(part, item._replace(refs=worse))

    async def _take_paid_children(self, part: Part) -> None:
        """They come last and all at once, so that the commit which has them also says that the part is done."""
        async with AsyncExitStack() as held:
            families = []
            for child in part.paid_children():
                read = (
                    await self._source.call(functools.partial(part.parents_of, child)) if self._may_keep(part) else []
                )
                parents = await held.enter_async_context(self._with_bundles(part, read))
                families.append((child, parents if len(parents) == len(child.parents) else ()))
            for child, parents in families:
                self._intake.add_paid_child(child, parents, is_shared=part.has_copies)

    async def _take_history(self, part: Part) -> None:
        """A restored run goes on with the old counts, so it takes the files as they are. A fork takes only the rows."""
        fork, with_scores = self._run.fork, self._may_keep(part) and not self._run.fork.drop_code

        def read(name: str) -> bytes | None:
            if (content := found.read(name)) is None and not part.has_copies:
                raise InvalidInput(f"its file for the history {name} is missing or damaged")
            if content is None or fork.restores:
                return content
            return inherited(name, content, lambda peer: with_scores and peer not in fork.drop_peers)

        if names := [name for name in part.files if fork.restores or name.endswith(WITH_ROWS)]:
            found = await self._source.call(lambda: catalogue(part.source.history()))
            for name in filter(found.holders.__contains__, names):
                if content := await self._source.call(functools.partial(read, name)):
                    await self._intake.add_history(name, content)
                self.files_taken += 1


def _agree(one: Record, other: Record, tolerance: float) -> bool:
    return is_close(one.fitness, other.fitness, tolerance) and are_alike(one.traits, other.traits, tolerance)


def _code(record: Record) -> str | None:
    return origin.code if (origin := record.open().origin) else None
