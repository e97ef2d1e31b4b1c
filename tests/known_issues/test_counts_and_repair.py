"""What the count of lost entries cannot know, and repair that takes more rounds of syncs than P1 allows."""

import asyncio

from evoring.model.candidate import Result, structure_id
from evoring.model.record import seal
from evoring.peer.archive.store import Retention
from evoring.peer.search.islands import Islands
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.census import ask
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.lost_entries import an_entry, holders_of, ring, said, wipe
from tests.peer.fixtures.many_slow_syncs import repaired_in_30_s
from tests.peer.fixtures.submits import Inheriting, poor
from tests.peer.watched import evolving


def keep_it_off_the_islands(monkeypatch):
    id, add, note_best = structure_id(poor(61)[-1]), Islands.add, Islands.note_best
    monkeypatch.setattr(Islands, "add", lambda own, at, new, *more: new.id != id and add(own, at, new, *more))
    monkeypatch.setattr(Islands, "note_best", lambda own, new, *more: new.id != id and note_best(own, new, *more))


@known("the survivors know only the last row of a member that is down, which is older than its copy")
def test_an_entry_is_not_called_lost_while_a_stand_in_that_has_just_taken_it_is_down(monkeypatch):
    keep_it_off_the_islands(monkeypatch)

    async def script(stage, machines):
        await asyncio.sleep(10)
        usual = holders_of(machines, id := await an_entry(machines))
        *_, far = evolving(machines)[0].writer.nearest(id, 5)
        records = await ask(stage, machines[usual[0]], lambda api: api.node.archive.get([id]))
        await ask(stage, machines[far], lambda api: api.node.archive.put(records, {id: Retention.ARCHIVED}))
        machines[far].take_down("kill")
        for peer in usual:
            await ask(stage, machines[peer], lambda api: api.node.archive.drop([api.node.archive.label(id)]))
        await asyncio.sleep(20)
        assert not holders_of(machines, id)
        return await said(stage, machines)

    demand((counts := follow(ring(size=1), script, Inheriting())[1]) == {0}, counts)


@known("the catalogue has no scores, so only a leader can be told from a worse result of its structure")
def test_a_worse_result_on_an_island_does_not_pass_for_a_lost_entry(monkeypatch):
    keep_it_off_the_islands(monkeypatch)

    async def script(stage, machines):
        await asyncio.sleep(10)
        await wipe(machines, holders := holders_of(machines, id := await an_entry(machines)))
        await asyncio.sleep(20)
        assert await said(stage, machines) != {0}
        node = next(node for peer, node in evolving(machines).items() if peer not in holders)
        node.catalogue.judge(node.catalogue.verdict.lost)
        return node.losses.still_in([seal(id, b"1", (), Result(-1e9))])

    demand(not (taken := follow(ring(size=1), script, Inheriting())[1]), taken)


@known("a peer syncs at most 1,024 large bundles at once")
def test_four_thousand_bundles_are_repaired_in_30_s_on_a_disk_that_takes_6_s_to_sync():
    demand((held := repaired_in_30_s(4000)) == 4000, held)
