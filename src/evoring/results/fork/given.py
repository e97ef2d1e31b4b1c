"""Structures that a local ring is given to begin with: results of an earlier search, and points to evaluate first.

They lie in one file in the ring's folder, in batches that never change, and each peer takes its share of each.
"""

import asyncio
import contextlib
import dataclasses
import heapq
from collections.abc import Callable, Container
from pathlib import Path

import msgspec

from evoring.host.folder import GIVEN
from evoring.model.candidate import WEIGHTS_NOT_KEPT, Metrics, Result, Structure, structure_id
from evoring.model.errors import Unsure
from evoring.model.files import write_private
from evoring.model.record import Bundle, Record, Traits, seal
from evoring.peer.ports import Ports
from evoring.peer.storage.leaders import LOWEST
from evoring.results.fork.intake import RETRY_S, Intake

WORTH_EVALUATING = 5  # of the best results, if their weights are gone. An export has that many by default


class Given(msgspec.Struct, frozen=True, omit_defaults=True):
    structure: Structure
    fitness: float | None = None  # None: it is to be evaluated
    metrics: Metrics = {}
    weights: bytes = b""
    traits: Traits | None = None
    bundle: Bundle | None = None
    is_taken: bool = False  # by the run that this one was restored from

    def without_weights(self) -> "Given":
        """Marked, so that no reader takes its weights for empty."""
        return msgspec.structs.replace(self, metrics=self.metrics | {WEIGHTS_NOT_KEPT: 1.0}, weights=b"", bundle=None)


class Batch(msgspec.Struct, frozen=True):
    given: list[Given]
    known: list[bytes] = []  # ids of other results, which are too poor to keep and need no evaluation
    folders: list[str] = []  # of the earlier search, which have the bundles
    takers: list[int] = []  # the folder's peers that share it, by their numbers there; if none is named, all
    seen: list[bytes] = []  # ids of the earlier search's results whose scores did not hold


Batches = dict[str, Batch]  # by a name that no old peer's folder has


def read(ring: Path) -> Batches:
    return msgspec.json.decode((ring / GIVEN).read_bytes(), type=Batches) if (ring / GIVEN).exists() else {}


def write(ring: Path, batches: Batches) -> None:
    write_private(ring / GIVEN, msgspec.json.encode(batches), overwrite=True)


def worth_evaluating(results: list[Given], sign: float) -> list[int]:
    """The places of those that are evaluated again if their weights are gone, even beyond the budget."""
    feasible = ((at, each) for at, each in enumerate(results) if not (each.traits and each.traits.violation))
    ranks = (
        (each.fitness * sign, structure_id(each.structure), at) for at, each in feasible if each.fitness is not None
    )
    return [at for _, _, at in heapq.nlargest(WORTH_EVALUATING, ranks)]


def without_the_taken(batches: Batches, ids: Container[bytes]) -> Batches:
    """For a restored run that has these ids. Their structures stay, so that no later call takes them for new."""

    def marked(each: Given) -> Given:
        return (
            msgspec.structs.replace(each, weights=b"", is_taken=True) if structure_id(each.structure) in ids else each
        )

    return {
        name: msgspec.structs.replace(each, given=list(map(marked, each.given)), takers=[])
        for name, each in batches.items()
    }


def taking(batches: Batches, data: Path) -> Callable[[Ports], Ports]:
    """Adapts the ports of the peer in this folder."""
    return lambda ports: dataclasses.replace(ports, on_evolving=lambda node: begin(batches, Intake(node), data))


def begin(batches: Batches, intake: Intake, data: Path) -> None:
    """The name of the peer's folder has its number. After a drain, its id is another."""
    peer = int(number) if (number := data.name.removeprefix("peer-").partition(".")[0]).isdecimal() else intake.peer
    if left := [(name, _left(intake, peer, name, batch), batch) for name, batch in batches.items()]:
        intake.reserve(sum(given.fitness is None for _, share, _ in left for given in share.values()))
        taking = [_take(intake, *each) for each in left]
        intake.begin(lambda: asyncio.wait(taking), "given")


def _left(intake: Intake, peer: int, name: str, batch: Batch) -> dict[int, Given]:
    """Of this peer's share, by their places from its end.

    Its progress is how many are left from the first unfinished one on, and a bit for each of those that has finished.
    """
    takers = batch.takers or list(range(intake.run.peers))
    share = (
        [each for each in batch.given if not each.is_taken][takers.index(peer) :: len(takers)] if peer in takers else []
    )
    has_rejoined = peer != intake.peer and len(takers) == 1  # so all progress on this disk was its own
    earlier = [progress for each, progress in intake.earlier_progress if each == name and has_rejoined]
    left, finished = intake.progress.setdefault(name, min([(len(share), b""), *earlier], key=_standing))
    done = int.from_bytes(finished)
    return {place: share[-1 - place] for place in reversed(range(min(left, len(share)))) if not done >> place & 1}


def _standing(progress: tuple[int, bytes]) -> int:
    return progress[0] - int.from_bytes(progress[1]).bit_count()


def _take(intake: Intake, name: str, share: dict[int, Given], batch: Batch) -> asyncio.Task[None]:
    """The points are submitted in the loop's next turn, and so before any child has been bred."""
    unfinished = sum(1 << place for place in share)

    async def keep(record: Record) -> bool:
        """False if its bundle is gone."""
        while True:
            with contextlib.suppress(Unsure):
                async with intake.with_bundles([record], batch.folders) as found:
                    if found:
                        await intake.add(record, [(None, 0)], False, None)
                    return bool(found)
            await asyncio.sleep(RETRY_S)

    async def take(given: Given) -> None:
        id, structure = structure_id(given.structure), msgspec.json.encode(given.structure)
        intake.note_known([id])
        if given.fitness is not None:
            result = Result(given.fitness, given.weights, given.metrics)
            has_a_rank = not (given.traits and given.traits.violation)
            rank = (given.fitness * intake.run.problem.sign + 0.0, id) if has_a_rank else LOWEST
            if WEIGHTS_NOT_KEPT in given.metrics:  # an exact rank has its weights
                intake.doubt_up_to(rank)
            if await keep(seal(id, structure, (), result, traits=given.traits, bundle=given.bundle)):
                return
            if given not in best:
                intake.doubt_up_to(rank)
                result = Result(given.fitness, metrics=given.without_weights().metrics)
                await keep(seal(id, structure, (), result, traits=given.traits))
                return
        if isinstance(record := await intake.evaluate(id, structure, reserved=given.fitness is None), Record):
            await intake.add(record, [(None, 0)], False, None)

    async def take_and_note(place: int) -> None:
        nonlocal unfinished
        await take(share[place])
        left = (unfinished := unfinished ^ 1 << place).bit_length()
        done = (1 << left) - 1 ^ unfinished
        intake.progress[name] = left, done.to_bytes((done.bit_length() + 7) // 8)

    async def follow(tasks: list[asyncio.Task[None]]) -> None:
        for task in tasks:
            await task
        if tasks:
            await intake.save()

    best = [batch.given[at] for at in worth_evaluating(batch.given if share else [], intake.run.problem.sign)]
    intake.note_known(batch.known if share else [])
    return intake.spawn(follow([intake.spawn(take_and_note(place)) for place in share]))
