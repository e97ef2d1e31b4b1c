"""Claims by the batch, and a table of known ids that they outrun."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from evoring.peer.membership.config import Config
from evoring.peer.search import claims, known
from evoring.peer.search.claimant import FULL_BATCH, SILENCE_S, Claimant
from evoring.peer.search.claims import Verdict
from evoring.peer.search.packed import by_segment, pack, unpack
from evoring.peer.waiting import now
from evoring.proving.faults import Kill
from evoring.proving.workload import Shape
from tests.peer.watched import calm, evolving, watch

UNSETTLED = 2**60


def new_ids(count, seed):
    return list(unpack(Random(seed).randbytes(16 * count)))


async def claim(node, number, ids, can_wait=False):
    """The verdict on each id."""
    verdicts = {}

    def note(granted, refused):
        assert not verdicts.keys() & {*granted, *refused}
        verdicts.update(dict.fromkeys(granted, Verdict.GRANTED) | refused)

    claimant = Claimant(node.ctx, note, lambda: False, lambda: 0)
    claimant._answers_due = 0
    claimant.claim(number, ids, can_wait)
    claimant.send()
    while len(verdicts) < len(ids):
        await asyncio.sleep(0.005)
        note(claimant.collect(), {})
    return verdicts


def settle(nodes, below):
    for node in nodes.values():
        node.claims._settled_claims = lambda peer: (nodes[0].ctx.members.incarnation_of(peer), below)
        node.claims.settle()


def play(story, duration_s=20, faults=()):
    """`story(nodes)` runs on peer 0 of three, whose own search is idle."""
    tasks = []

    def look(stage, machines):
        if stage.now() > 5 and not tasks:
            nodes = evolving(machines)
            tasks.append(nodes[0].ctx.spawn(story(nodes)))

    watch(calm(peers=3, duration_s=duration_s, workload=Shape(cost_s=5.0, weights_bytes=40), faults=faults), look)
    tasks[0].result()


@given(st.sets(st.integers(0, 255), min_size=1, max_size=5), st.sets(st.integers(0, 255)), st.booleans())
def test_ids_are_divided_by_segment(first_keys, leading_bytes, are_on_the_edge):
    keys = sorted(key << 56 for key in first_keys)
    ring = SimpleNamespace(_span_list=list(zip(keys, [*keys[1:], keys[0]], strict=True)))
    ring.span_of = lambda id: Config.span_of(ring, id)
    ids = [bytes([each]) + (b"\0" if are_on_the_edge else b"\xff") * 15 for each in leading_bytes]
    expected = [sorted(id for id in ids if ring.span_of(id) == span) for span in ring._span_list]
    assert sorted(by_segment(ring, ids)) == sorted(filter(None, expected))


def test_each_id_of_a_batch_has_its_own_verdict():
    async def story(nodes):
        done, begun, new = (new_ids(300, seed) for seed in range(3))
        await claim(nodes[1], UNSETTLED - 1, done)
        await claim(nodes[1], UNSETTLED, begun)
        settle(nodes, UNSETTLED)
        parts = {Verdict.KNOWN: done, Verdict.IN_PROGRESS: begun, Verdict.GRANTED: new}
        expected = {id: verdict for verdict, ids in parts.items() for id in ids}
        assert await claim(nodes[0], UNSETTLED, list(expected)) == expected
        assert set((await claim(nodes[0], UNSETTLED, new[::2])).values()) == {Verdict.GRANTED}
        assert set((await claim(nodes[0], UNSETTLED + 1, new)).values()) == {Verdict.IN_PROGRESS}

    play(story)


@pytest.mark.parametrize(("count", "is_answered"), [(FULL_BATCH - 1, False), (30 * FULL_BATCH, True)])
def test_a_full_batch_does_not_wait_for_silence(count, is_answered):
    async def story(nodes):
        began = now()
        assert set((await claim(nodes[0], UNSETTLED, new_ids(count, 0), can_wait=True)).values()) == {Verdict.GRANTED}
        assert (now() - began < SILENCE_S) == is_answered

    play(story)


def test_a_stand_in_knows_the_grants_that_were_passed_on():
    async def story(nodes):
        ids = new_ids(300, 0)
        await claim(nodes[1], UNSETTLED, ids)
        while nodes[0].ctx.members.is_alive(2):
            await asyncio.sleep(0.1)
        assert set((await claim(nodes[0], UNSETTLED, ids)).values()) == {Verdict.IN_PROGRESS}

    play(story, faults=(Kill(at_s=10, victims=(2,), for_s=8),))


def test_a_grant_that_will_settle_is_never_refused_to_its_holder():
    async def story(nodes):
        table, ids = nodes[0].claims, new_ids(1, 0)
        mine, rival = ((peer, nodes[peer].ctx.members.mine.incarnation, UNSETTLED) for peer in (1, 2))
        assert not table._decide(mine, ids, set())
        table._hold([(rival, pack(ids))])
        assert not table._decide(mine, ids, set())

    play(story)


@pytest.mark.parametrize("again", [0, 5])
def test_a_flood_is_looked_up_and_remembered_only_while_that_prevents_repeats(monkeypatch, again):
    small = {"IN_MEMORY": 500, "LOOK_UPS_PER_S": 10, "LOOK_UPS_SAVED_UP": 2000, "MOVED_BUCKETS_PER_S": 10_000}
    for name, value in small.items():
        monkeypatch.setattr(known, name, value)
    monkeypatch.setattr(claims, "SETTLE_BYTES", 1000)
    looked_up, older_among = [], known.KnownIds.older_among
    monkeypatch.setattr(
        known.KnownIds, "older_among", lambda self, ids: looked_up.extend(ids) or older_among(self, ids)
    )
    monkeypatch.setattr(known, "entries", lambda ids, of=known.entries: ((at & 0xFF00, mark) for at, mark in of(ids)))

    async def story(nodes):
        old = new_ids(3000, 0)
        for number in range(30):
            ids = new_ids(3000 if number == 0 else 1000, number)
            repeated = [old.pop() for _ in range(again * 3 if number else 0)]
            verdicts = await claim(nodes[0], UNSETTLED + number, ids + repeated)
            assert verdicts == dict.fromkeys(ids, Verdict.GRANTED) | dict.fromkeys(repeated, Verdict.KNOWN)
            await asyncio.sleep(1.1 if number == 0 else 0.3)
            settle(nodes, UNSETTLED + number + 1)
            await asyncio.sleep(0.1)
        for table in (node.claims.known for node in nodes.values()):
            assert table.forgetting != bool(again) and table._recent_ids < 3000
            taken = sum(table.counts_from(0, known.BUCKETS))
            assert taken > 30_000 if again else 4000 < taken < 8000
        assert len(looked_up) > 20_000 if again else len(looked_up) < 8000

    play(story, duration_s=25)


def test_a_sampled_flood_is_remembered_whole_again_before_a_finite_space_has_repeated_much(monkeypatch):
    monkeypatch.setattr(known, "LOOK_UPS_SAVED_UP", 10_000)
    monkeypatch.setattr(known, "now", lambda: 0.0)
    table, rng, space = known.KnownIds(None), Random(1), new_ids(30_000, 2)

    def granted(ids):
        table.note_claim(len(ids))
        table.add(pack(new := set(ids) - set(table.recent_among(ids))))
        return len(new)

    granted(new_ids(20_000, 1))
    assert table.is_sampling and table.forgetting
    evaluations = sum(granted(rng.sample(space, 100)) for _ in range(500))
    assert not table.is_sampling
    assert len(space) <= evaluations + sum(granted(space[at::300]) for at in range(300)) < 1.1 * len(space)


@pytest.mark.parametrize("one_in", [100, 300, 1000, 2000, 4000, 10_000])
def test_sampling_lets_under_one_evaluation_in_2000_be_a_repeat(monkeypatch, one_in):
    monkeypatch.setattr(known, "LOOK_UPS_SAVED_UP", 10_000)
    monkeypatch.setattr(known, "now", lambda: 0.0)
    table, rng, ids, repeats = known.KnownIds(None), Random(1), new_ids(300_000, 1), 0
    for at in range(0, len(ids), 100):
        again = [ids[at - rng.randint(1, 100)] for _ in range(100) if at and rng.randrange(one_in) == 0]
        table.note_claim(len(claimed := ids[at : at + 100] + again))
        table.add(pack(granted := set(claimed) - set(table.recent_among(claimed))))
        repeats += len(granted) - 100
    assert repeats < len(ids) / 2000
