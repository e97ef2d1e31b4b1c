"""Entries that are called archived with too few copies, or whose last copies are on machines that wait to join."""

import asyncio

from evoring.model.candidate import Result
from evoring.model.record import seal
from evoring.peer.archive.room import Room, Verdict
from evoring.peer.archive.writes import Writer
from evoring.peer.search.better import BetterResults
from tests.known_issues.verdict import demand, known
from tests.peer import test_census
from tests.peer.test_configure import follow
from tests.peer.test_submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.watched import calm


@known("a holder that is silent for a third of a second is passed over")
def test_a_large_result_waits_for_a_refusal_that_is_stuck_behind_other_weights(monkeypatch):
    async def late(verdict):
        return await asyncio.sleep(2, verdict)

    def on_reserve(room, request, sender, plain=Room._on_reserve):
        is_stuck = room._ctx.me == 2 and request.size_bytes
        return late(Verdict.LINK_IS_TOO_SLOW) if is_stuck else plain(room, request, sender)

    async def script(stage, machines):
        return await submit_all(machines, poor(1, size=400_000))

    monkeypatch.setattr(Room, "_on_reserve", on_reserve)
    scenario = calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=25)
    demand((answers := follow(scenario, script, Inheriting())[1]) == {"Unsure": 1}, answers)


@known("a better result takes over the archived row at its first copy")
def test_a_better_result_that_was_called_archived_outlives_its_first_holder(monkeypatch):
    async def keep(writer, request, sender, plain=Writer._keep):
        is_lost = request.record.fitness == better and writer._ctx.me != 0
        return None if is_lost else await plain(writer, request, sender)

    async def script(stage, machines):
        async def offer(api):
            node = api.node
            results = BetterResults(node.ctx, node.state.islands, node.archive, node.writer, node.index)
            node.ctx.spawn(results._keep(record, node.archive.label(record.id), 0))
            while node.archive.score(record.id) != better:
                await asyncio.sleep(0.01)

        id = (await machines[0].request("submit", {"f": worse})).id
        record = seal(bytes.fromhex(id), b'{"f":%d}' % worse, (), Result(better))
        await test_census.ask(stage, machines[0], offer)
        before = await machines[0].request("get", id)
        machines[0].take_down("kill")
        await asyncio.sleep(10)
        return before, await machines[1].request("get", id)

    worse, better = -2, -1
    monkeypatch.setattr(Writer, "_keep", keep)
    before, after = follow(calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=30), script, Inheriting())[1]
    demand(not before.archived or after.fitness >= before.fitness, (before, after))
