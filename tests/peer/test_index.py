"""The index of the leaders merges in any order, and outlives holders, restarts and changes of the members."""

import asyncio
import heapq
import itertools
from types import SimpleNamespace

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from evoring.model.candidate import structure_id
from evoring.model.elites import pack, unpack
from evoring.model.record import Traits
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.archive import poll
from evoring.peer.archive.index import PAGE_LABELS, Index
from evoring.peer.archive.leaderboard import exact_ranks
from evoring.peer.archive.store import Label
from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership.placement import ring_order
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import LOWEST
from evoring.peer.waiting import now
from evoring.proving.faults import Fault
from evoring.proving.history import Call, Evaluation
from evoring.proving.workload import Shape
from tests.peer.watched import calm, context, events, watch

TINY = IslandSettings(count=1, population=2)
labels = st.builds(
    Label,
    st.sampled_from([0.0, 1.0, 2.0]),
    st.sampled_from([bytes([byte]) * 16 for byte in (1, 2, 3)]),
    st.just(4096),
    st.sampled_from(Retention),
    st.just(b""),
)


def index_of(found):
    ctx = context(rpc=SimpleNamespace(serve=lambda *_: None))
    index = Index(ctx, SimpleNamespace(run_state=RunState(), listeners=[]), SimpleNamespace(subscribe=lambda *_: None))
    for label in found:
        index.add([label])
    return index


def run_with(peers, archive, faults, **changes):
    """The last `top` of the audit, and the fitness of every result."""
    run = watch(calm(peers, TINY, archive, faults=msgspec.convert(faults, tuple[Fault, ...]), **changes))
    top = [call for call in run.history.all(Call) if call.operation == "top"][-1]
    return run, top, {each.id: each.fitness for each in run.history.all(Evaluation) if each.fitness is not None}


@settings(deadline=None)
@given(st.lists(labels), st.randoms())
def test_the_index_is_the_same_in_any_order(found, rng):
    one, other = index_of(found), index_of(rng.sample(found * 2, 2 * len(found)))
    assert (one.ranking, one.digest) == (other.ranking, other.digest)
    assert {each.id: each.score for each in one.ranking} == {each.id: each.score for each in sorted(found)}
    archived = {each[:2] for each in found if each.is_archived}
    assert all(each.is_archived == (each[:2] in archived) for each in one.ranking)


@settings(deadline=None)
@given(st.lists(st.tuples(labels, st.integers(0, 3))), st.randoms())
def test_no_niche_is_lost_to_another_result_of_the_same_structure(placed, rng):
    found = [label._replace(traits=pack(Traits(niche=(cell,)))) for label, cell in placed]
    one, other = index_of(found), index_of(rng.sample(found * 2, 2 * len(found)))
    assert one._ctx.elites.digest == other._ctx.elites.digest
    bests = {unpack(one.get(id).traits).niche: one.get(id).score for id in one._ctx.elites.niches}
    assert bests == {(cell,): label.score for label, cell in sorted(placed)}


def test_ties_in_a_niche_do_not_depend_on_which_result_became_a_repeat_first():
    cells = [pack(Traits(niche=(cell,))) for cell in (0, 1)]
    found = [Label(0.0, bytes([byte]) * 16, 4096, Retention.LEADER, cell) for byte in (1, 2) for cell in cells]
    assert len({index_of(order)._ctx.elites.digest for order in itertools.permutations(found)}) == 1


@pytest.mark.parametrize(
    ("head", "floor", "unsure", "exact_to"),
    [(3, None, None, 10), (3, 1, None, 3), (4, 1, None, 4), (3, 1, 2, 1), (3, None, 3, 0), (2, 1, None, 0)],
)
def test_ranks_are_exact_from_the_best_down_to_the_first_doubt(head, floor, unsure, exact_to):
    def rank(score):
        return LOWEST if score is None else (score, bytes([score]))

    ranking = [Label(*rank(score), 0, Retention.LEADER) for score in (1, 2, 3)]
    assert exact_ranks(ranking, rank(head), rank(floor), rank(unsure), 10) == exact_to


@pytest.mark.parametrize("power_cut", [False, True])
def test_leaders_that_are_lost_with_their_holders_stay_listed_and_end_the_exact_ranks(power_cut):
    gone = list(ring_order(13)[:5])
    faults = [
        {"kind": "power_loss", "at_s": 20, "for_s": 0.1, "victims": gone, "disk": "empty"},
        *[{"kind": "power_loss", "at_s": 28, "for_s": 1, "victims": "everyone"}] * power_cut,
    ]
    shape = Shape(cost_s=0.5, weights_bytes=100)
    run, top, _ = run_with(13, ArchiveSettings(size=2000), faults, workload=shape, duration_s=32)
    lost = {
        each.fields["id"]: each.time for each in events(run, "replicated") if set(each.fields["holders"]) <= set(gone)
    }
    indexed = {id for id, time in lost.items() if time < run.zero_s + 15}
    assert indexed, "the victims must have been the only holders of some"
    assert indexed <= {id for id, _ in top.candidates}
    assert top.exact_to < len(top.candidates) and top.candidates[top.exact_to][0] in lost


def test_a_ring_that_is_drained_keeps_the_leaders_that_it_had_room_for():
    faults = [{"kind": "drain", "at_s": 15, "victims": list(range(3, 12))}]
    shape = Shape(cost_s=0.3, weights_bytes=20_000)
    _, top, fitnesses = run_with(12, ArchiveSettings(size=100, disk_mb=1.5), faults, workload=shape, duration_s=35)
    assert top.exact_to == 100 > 1.5e6 / 20_000
    assert [fitness for _, fitness in top.candidates[:100]] == heapq.nlargest(100, fitnesses.values())


def test_a_source_that_has_restarted_since_the_poll_does_not_vouch_for_the_index():
    """It may have an empty disk. A peer that pulled from one called an empty list exact."""

    async def pull(began_ago_s):
        async def call(peer, request, timeout_s, tries):
            return source._on_pull(request, 0)

        source, index = index_of([]), index_of([])
        source._began, index._register.merge = now() - began_ago_s, lambda run_state: None
        index._ctx = context(rpc=SimpleNamespace(call=call))
        index._ctx.ring_time = now
        return await index.pull(1, as_of=now() - 1)

    assert [asyncio.run(pull(began_ago_s)) for began_ago_s in (0.5, 60)] == [None, []]


@pytest.mark.parametrize("were_equal", [True, False])
def test_a_large_index_is_pulled_in_pages_and_only_from_where_the_two_were_equal(were_equal):
    async def pull():
        async def call(peer, request, timeout_s, tries):
            sizes.append(len((reply := source._on_pull(request, 0))[0].labels))
            return reply

        source, index = index_of([]), index_of([])
        source._began, index._register.merge = now() - 60, lambda run_state: None
        index._ctx = context(rpc=SimpleNamespace(call=call), ring_time=now)
        source.add(found[:10_000]), index.add(found[: 10_000 - (not were_equal)])
        index.log.note_shared(index.digest)
        source.add(found[10_000:-1]), index.add(found[-1:])
        await index.pull(1)
        assert index.labels == sorted(found)

    found, sizes = [Label(float(n % 97), structure_id(n), 4096, Retention.LEADER) for n in range(15_001)], []
    asyncio.run(pull())
    assert max(sizes) == PAGE_LABELS and (sum(sizes) == 5000 if were_equal else sum(sizes) > 5000)


def test_a_peer_that_is_behind_names_only_its_best_leaders_and_no_list_claims_more(monkeypatch):
    def note(polls, query, findings=poll.LeaderPoll._findings):
        if (found := findings(polls, query)).untold > LOWEST:
            named.append(sum(each[:2] >= found.untold for each in found.entries))
        return found

    named = []
    monkeypatch.setattr(poll, "HELD_NAMED", 10)
    monkeypatch.setattr(poll.LeaderPoll, "_findings", note)
    faults = [{"kind": "partition", "at_s": 10, "for_s": 6, "victims": [3]}]
    _, top, fitnesses = run_with(4, ArchiveSettings(size=100), faults, workload=Shape(cost_s=0.1), duration_s=25)
    assert named and max(named) <= 10
    assert [fitness for _, fitness in top.candidates[: top.exact_to]] == heapq.nlargest(100, fitnesses.values())
