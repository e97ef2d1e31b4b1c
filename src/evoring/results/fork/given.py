"""Structures that a local ring is given to begin with: results of an earlier search, and points to evaluate first.

They lie in one file in the ring's folder, in batches that never change, and each peer takes its share of each.
"""

import asyncio
import dataclasses
from collections.abc import Callable
from pathlib import Path

import msgspec

from evoring.host.folder import GIVEN
from evoring.model.candidate import Metrics, Result, Structure, structure_id
from evoring.model.files import write_private
from evoring.model.record import Record, Traits, seal
from evoring.peer.node import Node
from evoring.peer.ports import Ports
from evoring.results.fork.intake import Intake


class Given(msgspec.Struct, frozen=True, omit_defaults=True):
    structure: Structure
    fitness: float | None = None  # None: it is to be evaluated
    metrics: Metrics = {}
    weights: bytes = b""
    traits: Traits | None = None


class Batch(msgspec.Struct, frozen=True):
    given: list[Given]
    known: list[bytes] = []  # ids of other results, which are too poor to keep and need no evaluation


Batches = dict[str, Batch]  # by a name that no old peer's folder has


def read(ring: Path) -> Batches:
    return msgspec.json.decode((ring / GIVEN).read_bytes(), type=Batches) if (ring / GIVEN).exists() else {}


def write(ring: Path, batches: Batches) -> None:
    write_private(ring / GIVEN, msgspec.json.encode(batches), overwrite=True)


def taking(batches: Batches) -> Callable[[Ports], Ports]:
    """Adapts the ports of a peer."""

    def begin(node: Node) -> None:
        intake = Intake(node)
        left = [(name, _left(intake, name, batch), batch.known) for name, batch in batches.items()]
        intake.reserve(sum(given.fitness is None for _, share, _ in left for given in share))
        intake.begin(lambda: asyncio.wait([intake.spawn(_take(intake, *each)) for each in left]))

    return lambda ports: dataclasses.replace(ports, on_evolving=begin)


def _left(intake: Intake, name: str, batch: Batch) -> list[Given]:
    """Of this peer's share."""
    share = batch.given[intake.peer :: intake.run.peers]
    left, _ = intake.progress.setdefault(name, (len(share), b""))
    return share[len(share) - left :]


async def _take(intake: Intake, name: str, share: list[Given], known: list[bytes]) -> None:
    async def take(given: Given) -> None:
        id, structure = structure_id(given.structure), msgspec.json.encode(given.structure)
        intake.note_known([id])
        if given.fitness is not None:
            await intake.add(
                seal(id, structure, (), Result(given.fitness, given.weights, given.metrics), traits=given.traits),
                [(None, 0)],
                False,
                None,
            )
        elif isinstance(record := await intake.evaluate(id, structure, reserved=True), Record):
            await intake.add(record, [(None, 0)], False, None)

    if left := len(share):
        intake.note_known(known)
        for task in [intake.spawn(take(given)) for given in share]:
            await task
            intake.progress[name] = (left := left - 1), b""
        await intake.save()
