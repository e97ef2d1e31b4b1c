"""A client's structure, from the request to the acknowledgement.

It is evaluated only if the ring has no result for it, and only when a child could be: within the budget of
evaluations, and before the stop. It is archived only into room that was set aside for it. Once archived, it is
known to the owners of claims, so no child repeats it.
"""

import asyncio
import contextlib
from collections.abc import Callable

from evoring.model import limits, views
from evoring.model.errors import Conflict, EvaluationFailed, EvoringError, Unsure
from evoring.model.record import INFEASIBLE, Record
from evoring.peer.node import Node
from evoring.peer.orders import WITHDRAWN, Failed
from evoring.peer.replication.bundles import Got
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.stock import at_hand, fetch_weights
from evoring.peer.search.claims import Known, replicas
from evoring.peer.waiting import now, within

ACKNOWLEDGE_S = 10.0
BUNDLE_BYTES_PER_S = 2e6  # the copies go on if they take longer, and the client asks again
TELL_S = 0.25
LOOK_S = 1.0
SHARE_S = 5.0  # for a new share of `stop.cost`


def refuse_if_stopping(node: Node) -> None:
    if node.ctx.me not in node.register.unretired and not node.register.finished:
        raise Unsure("this peer is no member of the ring just now; try another")
    if reason := node.termination.reason():
        if not (node.register.run_state.stop_reason or node.register.finished):
            raise Unsure(f"this peer takes no more submits: {reason}. The run goes on, so try another")
        raise Conflict(f"this peer takes no more submits: {reason}. After the finish, `continue` takes it up")
    if not node.ctx.members.stays(node.ctx.me):
        raise Unsure("this peer is leaving the ring; try another")
    if not node.evolving:
        raise Unsure("this peer is still restoring its islands; try again")
    if node.breeder.waits_for_a_save:
        raise Unsure("this peer evaluates nothing until some disk has saved its state; free some space")


class Submit:
    """Shared by all the clients that wait for one structure at this peer."""

    def __init__(self, node: Node, id: bytes, structure: bytes, is_wanted: Callable[[], bool]) -> None:
        self._node = node
        self._id = id
        self._structure = structure
        self._is_wanted = is_wanted

    async def run(self) -> views.Acknowledged:
        node, id = self._node, self._id
        if not node.writer.has_enough_peers():
            raise Unsure(
                f"a submit needs {node.register.copies} peers in reach; start those that are down, or add some"
            )
        record = node.outbox.records[id] if id in node.outbox.submitted else await self._admit()
        patience_s = ACKNOWLEDGE_S + (record.size - len(record.body)) / BUNDLE_BYTES_PER_S
        holders = await within(patience_s, asyncio.shield(node.migration.send_with_receipt(record)))
        if holders is None:
            is_alone = node.ctx.members.placement.lack_a_machine(list(node.writer.nearest(id)))
            lack = "a copy on a second machine" if is_alone else f"{node.register.copies} copies"
            raise Unsure(f"{id.hex()} is evaluated, but does not have {lack} yet; try again")
        node.state.note_finished([id])
        for peer in replicas(node.ctx, node.ctx.members.position_of(id)):
            node.ctx.rpc.call(peer, Known(id), TELL_S, node.ctx.health.tries(4))
        shown = node.token.best_score
        if shown is None or record.fitness * node.ctx.sign > shown:
            with contextlib.suppress(Unsure):  # without a majority it is answered all the same: the entry is safe
                await node.best.best()
        return views.Acknowledged(id.hex(), record.fitness, holders)

    async def _admit(self) -> Record:
        node, id = self._node, self._id
        if len(node.outbox.submitted) >= 2 * limits.SUBMITS_IN_FLIGHT:
            raise Unsure("this peer's outbox is full of submits that are not archived yet; try another")
        if (found := await node.lookup.find_nearby(id)) and found.archived:
            record = await node.lookup.fetch_found(id, found)
            refuse_if_stopping(node)
            return record
        result = None
        try:
            await node.room.reserve(id)
            earlier = await node.earlier.find(id)
            refuse_if_stopping(node)
            with node.breeder.submits.holding_up_the_finish():
                result = earlier if earlier and not await self._has_lost_weights(earlier) else await self._evaluate()
                if result.violation == INFEASIBLE:
                    raise EvaluationFailed("it was infeasible when it was evaluated again, so it is not archived")
                if result.violation:
                    raise EvaluationFailed(f"it breaks a constraint by {result.violation:g}, so it is not archived")
                async with at_hand(node.ctx, result, Priority.ENTRIES):
                    await node.room.reserve(id, result.size)
        except EvoringError:
            if result and not result.violation:
                node.earlier.keep_refused(result)
            node.room.release(id)
            raise
        return result

    async def _has_lost_weights(self, earlier: Record) -> bool:
        """A migrant outlives its weights. As for the result itself, a silent peer is waited for only for a leader."""
        got = Got.HERE if earlier.violation else await fetch_weights(self._node.ctx, earlier, Priority.ENTRIES)
        return got == Got.LOST or (got == Got.ABSENT and not self._node.index.get(self._id))

    async def _evaluate(self) -> Record:
        while self._is_wanted():
            refuse_if_stopping(self._node)
            breeder = self._node.breeder
            outcome, began = breeder.submit(self._id, self._structure, is_clients=True), now()
            while not (await asyncio.wait([outcome], timeout=LOOK_S))[0]:
                if breeder.weights.is_held_up:
                    breeder.withdraw_submit(self._id)
                    raise Unsure("this peer's disk hangs; try another")
                if now() - began > SHARE_S and breeder.cannot_afford(self._id):
                    breeder.withdraw_submit(self._id)
                    raise Unsure("this peer has spent its share of `stop.cost`; try another, or raise that rule")
            if not isinstance(result := outcome.result(), Failed):
                return await self._node.records.verdict(result)
            if not result.began:
                raise Unsure(f"this machine cannot evaluate it just now; try another: {result.error}")
            if result.error != WITHDRAWN:
                raise EvaluationFailed(result.error if result.infeasible else f"the evaluation failed: {result.error}")
        raise Unsure("the client has gone")
