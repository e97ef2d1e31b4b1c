"""`lost_entries` is the number of acknowledged entries that no member holds, however they were lost."""

import asyncio
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from evoring.cli.words import report
from evoring.model.candidate import Result, structure_id
from evoring.model.record import seal
from evoring.peer.archive.keyset import ScoredKeys, key_of
from evoring.peer.archive.promotion import Promoter
from evoring.peer.search.islands import Islands
from evoring.peer.storage.archive import Retention
from evoring.peer.termination import groups
from evoring.proving.faults import Kill
from tests.peer.fixtures.census import ask
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.lost_entries import PEERS, an_entry, holders_of, ring, said, wipe
from tests.peer.fixtures.submits import Inheriting, poor, submit_all
from tests.peer.fixtures.true_status import as_known
from tests.peer.watched import events, evolving


@pytest.mark.parametrize("group_peers", [32, 5])
def test_the_count_is_exact_in_a_young_ring_whose_lost_leaders_are_soon_passed(monkeypatch, group_peers):
    monkeypatch.setattr(groups, "GROUP_PEERS", group_peers)

    async def script(stage, machines):
        await asyncio.sleep(20)
        ids = sorted(label.id for node in evolving(machines).values() for label in node.archive.ranking)
        await wipe(machines, {*holders_of(machines, ids[0]), *holders_of(machines, ids[len(ids) // 2])})
        await asyncio.sleep(20)
        held = {label.id.hex() for node in evolving(machines).values() for label in node.archive.ranking}
        return held, stage.now(), await said(stage, machines)

    run, (held, time, counts) = follow(ring(size=30), script, Inheriting(rise=0.1))
    archived = {each.fields["id"] for each in events(run, "archived") if each.time < time}
    assert len(archived - held) > 5 and counts == {len(archived - held)}


def test_an_entry_whose_holders_are_wiped_as_it_is_acknowledged_is_counted(monkeypatch):
    monkeypatch.setattr(Promoter, "run", lambda _: asyncio.sleep(0))

    async def script(stage, machines):
        await asyncio.sleep(10)
        id = await an_entry(machines)
        await wipe(machines, {0, *holders_of(machines, id)})
        await asyncio.sleep(20)
        return holders_of(machines, id), await said(stage, machines)

    assert follow(ring(size=1), script, Inheriting())[1] == ([], {1})


@pytest.mark.parametrize("one_is_down", [False, True])
def test_one_lost_entry_is_counted_though_later_ones_outnumber_it(monkeypatch, one_is_down):
    """Any member that is down may have a copy, so the entry is only unfound until that is back."""
    lost, add, note_best = structure_id(poor(61)[-1]), Islands.add, Islands.note_best  # an island would bring it back
    monkeypatch.setattr(Islands, "add", lambda own, at, new, *more: new.id != lost and add(own, at, new, *more))
    monkeypatch.setattr(Islands, "note_best", lambda own, new, *more: new.id != lost and note_best(own, new, *more))

    async def script(stage, machines):
        await submit_all(machines, poor(60))
        id = await an_entry(machines)
        await asyncio.sleep(15 - stage.now())
        holders, nodes = holders_of(machines, id), evolving(machines)
        for peer in holders:
            await ask(stage, machines[peer], lambda api: api.node.archive.drop([api.node.archive.label(id)]))
        owner = nodes[0].ctx.members.owner_of(id)
        if one_is_down:
            spans = set(nodes[owner].archive.segments)
            down = machines[next(peer for peer in nodes if spans.isdisjoint(nodes[peer].archive.segments))]
            down.take_down("kill")
        await submit_all([machines[owner]], poor(120)[61:])
        await asyncio.sleep(20)
        if one_is_down:
            assert (await said(stage, machines), await said(stage, machines, "unfound_entries")) == ({0}, {1})
            down.launch([each.address for each in machines], "own")
            await asyncio.sleep(15)
        assert await said(stage, machines, "unfound_entries") == {0}
        return holders_of(machines, id), await said(stage, machines)

    assert follow(ring(size=1, duration_s=60 + 15 * one_is_down), script, Inheriting())[1] == ([], {1})


def test_nothing_is_called_lost_while_the_member_with_the_last_copy_is_down(monkeypatch):
    """It took its copy as a stand-in, and is no usual holder."""
    keep_it_off_the_islands(monkeypatch)

    async def script(stage, machines):
        await asyncio.sleep(10)
        id = await an_entry(machines)
        usual = holders_of(machines, id)
        far = next(peer for peer in reversed(list(evolving(machines)[0].writer.nearest(id, 5))))
        (record,) = await ask(stage, machines[usual[0]], lambda api: api.node.archive.get([id]))
        retention = evolving(machines)[usual[0]].archive.label(id).retention
        await ask(stage, machines[far], lambda api: api.node.archive.put([record], {id: retention}))
        await asyncio.sleep(5)
        machines[far].take_down("kill")
        for peer in usual:
            await ask(stage, machines[peer], lambda api: api.node.archive.drop([api.node.archive.label(id)]))
        await asyncio.sleep(20)
        return holders_of(machines, id), await said(stage, machines)

    assert follow(ring(size=1), script, Inheriting())[1] == ([], {0})


def test_peers_that_have_missed_different_keys_all_get_them_and_keep_them_over_a_power_cut():
    keys = [random.Random(peer).sample(range(1 << 62), 1000) for peer in range(3)]

    async def add(api):
        api.node.catalogue.add({key * 4: float(key % 7) for key in keys[api.node.ctx.me]})

    def lacking(machines):
        nodes = evolving(machines).values()
        scores = [node.catalogue.published.score_of for node in nodes]
        return [sum(score_of(key * 4) != key % 7 for some in keys for key in some) for score_of in scores]

    async def script(stage, machines):
        await asyncio.sleep(5)
        for peer in range(3):
            await ask(stage, machines[peer], add)
        await asyncio.sleep(50 - stage.now())
        return lacking(machines)

    faults = (Kill(at_s=34, for_s=1, victims=tuple(range(PEERS))),)
    assert follow(ring(*faults, duration_s=55), script, Inheriting())[1] == [0] * PEERS


def test_an_entry_that_a_peer_still_serves_is_archived_again():
    async def script(stage, machines):
        await asyncio.sleep(20)
        nodes = evolving(machines)
        labels = sorted({each for node in nodes.values() for each in node.archive.ranking})
        id, keeper = next(
            (label.id, peer)
            for label in labels
            for peer, node in nodes.items()
            if label.retention == Retention.ARCHIVED
            if node.lineages.kept(label.id) and not node.archive.label(label.id)
        )
        await wipe(machines, holders_of(machines, id))
        await asyncio.sleep(30)
        assert (await machines[keeper].request("get", id.hex())).id == id.hex()
        held = {label.id.hex() for node in evolving(machines).values() for label in node.archive.ranking}
        return id, holders_of(machines, id), held, stage.now(), await said(stage, machines)

    run, (id, holders, held, time, counts) = follow(ring(size=30), script, Inheriting(rise=-0.1))
    lost = {each.fields["id"] for each in events(run, "archived") if each.time < time} - held
    assert len(holders) >= 3 and id.hex() not in lost and counts == {len(lost)}


def test_so_is_one_that_is_no_leader(monkeypatch):
    monkeypatch.setattr(Promoter, "run", lambda _: asyncio.sleep(0))  # or the same disks may take a leader with them

    async def script(stage, machines):
        await asyncio.sleep(10)
        holders = holders_of(machines, id := await an_entry(machines))
        (record,) = await ask(stage, machines[holders[0]], lambda api: api.node.archive.get([id]))
        keeper = next(node for peer, node in evolving(machines).items() if peer not in holders)
        still_in = keeper.losses.still_in
        keeper.losses.still_in = lambda on_the_islands: still_in([*on_the_islands, record])
        assert not keeper.index.get(id)
        await wipe(machines, holders)
        await asyncio.sleep(30)
        return len(holders_of(machines, id)) >= 3, await said(stage, machines)

    assert follow(ring(size=1), script, Inheriting())[1] == (True, {0})


def keep_it_off_the_islands(monkeypatch):
    id, add, note_best = structure_id(poor(61)[-1]), Islands.add, Islands.note_best
    monkeypatch.setattr(Islands, "add", lambda own, at, new, *more: new.id != id and add(own, at, new, *more))
    monkeypatch.setattr(Islands, "note_best", lambda own, new, *more: new.id != id and note_best(own, new, *more))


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

    assert (counts := follow(ring(size=1), script, Inheriting())[1]) == {0}, counts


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

    assert not (taken := follow(ring(size=1), script, Inheriting())[1]), taken


def test_entries_whose_holders_are_all_down_are_unfound_until_one_is_back(monkeypatch):
    keep_it_off_the_islands(monkeypatch)
    monkeypatch.setattr(Promoter, "run", lambda _: asyncio.sleep(0))

    async def script(stage, machines):
        await asyncio.sleep(10)
        holders = holders_of(machines, await an_entry(machines))
        for peer in holders:
            machines[peer].take_down("kill")
        await asyncio.sleep(15)
        assert (await said(stage, machines), await said(stage, machines, "unfound_entries")) == ({0}, {1})
        status = await ask(stage, machines[min(evolving(machines))], as_known)
        assert [each.peers for each in status.obstacles if each.kind == "unfound_entries"] == [sorted(holders)]
        assert "no copy of 1 is in reach" in report(status, [], "")
        machines[holders[0]].launch([each.address for each in machines], "own")
        await asyncio.sleep(15)
        return await said(stage, machines), await said(stage, machines, "unfound_entries")

    assert follow(ring(size=1), script, Inheriting())[1] == ({0}, {0})


def test_a_loss_is_counted_in_time_while_readers_keep_taking_the_census(monkeypatch):
    """Every heartbeat then leaves its own out."""
    keep_it_off_the_islands(monkeypatch)
    monkeypatch.setattr(Promoter, "run", lambda _: asyncio.sleep(0))

    async def script(stage, machines):
        await asyncio.sleep(10)
        holders = holders_of(machines, await an_entry(machines))
        reader = next(machines[peer] for peer in range(PEERS) if peer not in holders)
        await wipe(machines, holders)
        for _ in range(12):
            await ask(stage, reader, lambda api: api.node.census.take())
            await asyncio.sleep(1)
        return await said(stage, machines)

    assert follow(ring(size=1), script, Inheriting())[1] == {1}


def test_a_key_that_was_stored_without_a_score_gets_its_holders_score_at_every_peer():
    async def script(stage, machines):
        await asyncio.sleep(10)
        key = key_of(id := await an_entry(machines))
        await asyncio.sleep(10)
        score = evolving(machines)[holders_of(machines, id)[0]].archive.label(id).score
        for each in machines:
            each.take_down("kill")
            assert each.medium.connection.execute("DELETE FROM meta WHERE key LIKE 'catalogue-scores/%'").rowcount
            each.medium.connection.commit()
        await asyncio.sleep(1)
        for each in machines:
            each.launch([other.address for other in machines], "own")
        await asyncio.sleep(20)
        return [node.catalogue.published.score_of(key) - score for node in evolving(machines).values()]

    assert follow(ring(size=1), script, Inheriting())[1] == [0] * PEERS


@settings(deadline=None)
@given(st.lists(st.dictionaries(st.integers(0, 9), st.floats(allow_nan=False))))
def test_scores_merge_in_any_order(batches):
    best, stepwise, at_once = (
        dict(sorted(each for batch in batches for each in batch.items())),
        ScoredKeys(),
        ScoredKeys(),
    )
    for batch in batches:
        stepwise.add(batch)
    at_once.add(best)
    assert stepwise.scores_within((0, 0)) == best and stepwise.fingerprint == at_once.fingerprint
