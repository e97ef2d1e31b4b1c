"""Turns orders and their outcomes into blocks of rows. It runs on the loop, so it works on whole columns."""

import time

from evoring.host.history.writer import Backlog, Encoded
from evoring.model.costs import Receipt
from evoring.model.record import Record, Traits
from evoring.model.rows import Block, Outcome, Purpose, Stretch
from evoring.peer.orders import DUPLICATE, Evaluate, Evaluated, Failed

BLOCK_BYTES = 500_000
ROW_BYTES = 60  # beside its structure, its metrics and its error
METRIC_BYTES = 24
LINEAGES_KEPT = 8192


def purpose_of(order: Evaluate, output: Evaluated | Failed, number: int) -> Purpose:
    if not number:
        return "breed" if order.receipts else "check"
    if not order.urgent:
        return "search"
    parents = order.parents[offset := output.job - order.job]
    return "import" if parents and parents[0].id == order.ids[offset] else "submit"


def add_failure(block: Block, failure: Failed, offset: int, began: float) -> None:
    outcome: Outcome = "pruned" if failure.pruned is not None else "infeasible" if failure.infeasible else "failed"
    block.fitness.append(None)
    block.began_ms.append(int(began * 1e3))
    block.cost_us.append(int(failure.seconds * 1e6))
    block.lineages.append("")
    block.outcomes[offset], block.errors[offset] = "duplicate" if failure.error == DUPLICATE else outcome, failure.error
    if failure.pruned:
        block.metrics[offset] = failure.pruned


def add_cost(block: Block, evaluation_cost: float, receipt: Receipt | None, offset: int) -> None:
    if cost := evaluation_cost + (receipt.cost if receipt else 0.0):
        block.costs[offset] = cost
    if receipt and receipt.notes:
        block.notes[offset] = receipt.notes


def add_traits(block: Block, traits: Traits, offset: int) -> None:
    if traits.objectives:
        block.objectives[offset] = traits.objectives
    if traits.niche:
        block.niches[offset] = traits.niche
    if traits.violation:
        block.violations[offset] = traits.violation


class Batcher:
    def __init__(self, backlog: Backlog) -> None:
        self._backlog = backlog
        self._block, self._bytes, self._began = Block(), 0, time.monotonic()
        self._lineages: dict[bytes, str] = {}  # of recent parents, by digest

    @property
    def is_full(self) -> bool:
        return self._bytes >= BLOCK_BYTES

    def add(self, order: Evaluate, output: Evaluated | Failed, stretch: Stretch) -> None:
        if self._block.stretches and self._block.stretches[0].peer != order.peer:
            self.seal()
        block, before = self._block, len(self._block.ids)
        part = slice(offset := output.job - order.job, offset + stretch.rows)
        ids, structures, parents = order.ids[part], order.structures[part], order.parents[part]
        block.ids += ids
        block.structures += structures
        self._bytes += sum(map(len, structures), ROW_BYTES * stretch.rows)
        if stretch.purpose == "import":  # its parent is the result that it had in the old run
            earlier = [each[0].open().parents for each in parents]
            block.parent_counts += map(len, earlier)
            block.parents += [id for each in earlier for id in each]
        else:
            block.parent_counts += map(len, parents)
            block.parents += [parent.id for each in parents for parent in each]
        block.add_stretch(stretch)
        costs = {0: output.cost} if isinstance(output, Failed) else output.costs
        for offset, id in enumerate(ids) if costs or order.receipts else ():
            add_cost(block, costs.get(offset, 0.0), receipt := order.receipts.get(id), before + offset)
            self._bytes += len(str(receipt.notes)) if receipt else 0
        if isinstance(output, Failed):
            add_failure(block, output, before, time.time() - output.seconds)
            self._bytes += len(output.error)
            return
        block.fitness += output.fitness
        block.began_ms += [int(each * 1e3) for each in output.began]
        block.cost_us += [int(each * 1e6) for each in output.seconds]
        known = self._lineages
        block.lineages += [
            known.get(each[0].digest) or self._learn_lineage(each[0]) if each else id.hex()
            for id, each in zip(ids, parents, strict=True)
        ]
        for offset, traits in output.traits.items():
            add_traits(block, traits, before + offset)
        if output.metrics:
            block.metrics.update({before + offset: each for offset, each in output.metrics.items()})
            self._bytes += METRIC_BYTES * sum(map(len, output.metrics.values()))

    def seal(self) -> None:
        """Hands the rows so far to the backlog."""
        if (block := self._block).ids:
            began, self._block, self._bytes, self._began = self._began, Block(), 0, time.monotonic()
            self._backlog.add(Encoded(block.stretches[0].peer, len(block.ids), block.encode(), self._began - began))

    def _learn_lineage(self, parent: Record) -> str:
        lineage = parent.lineage
        if len(self._lineages) >= LINEAGES_KEPT:
            self._lineages.clear()
        if parent.digest:
            self._lineages[parent.digest] = lineage
        return lineage
