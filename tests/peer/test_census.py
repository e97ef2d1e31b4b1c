"""In a ring of several groups, every peer has the right counts though none has every row."""

import asyncio

import pytest

from evoring.model.search import StopRules
from evoring.peer import status
from evoring.peer.api import PeerApi
from evoring.peer.membership import peerset, totals
from evoring.peer.node import Node
from evoring.peer.termination import groups
from evoring.proving.faults import Drain, FullDisk, Join, Kill, Leave, Recover, Retire
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.budget import Plain
from tests.peer.fixtures.census import ask, made
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.true_reasons import SMALL, Steps
from tests.peer.watched import calm, events, evolving, watch

PEERS, COST_S = 20, 0.5


@pytest.fixture(autouse=True)
def small_groups(monkeypatch):
    monkeypatch.setattr(groups, "GROUP_PEERS", 5)


def ring(*faults, **changes):
    changes = {"duration_s": 25, "warm_up": 0, "settle_s": 3} | changes
    return calm(PEERS, SMALL, workload=Shape(cost_s=COST_S, fill_cost_s=COST_S), faults=faults, **changes)


def group(index):
    return tuple(groups.groups_of(peerset.of(range(PEERS)))[index])


def observe(scenario, problem=None, must_pass=True):
    """The run, the last nodes, and what each peer knew at each second without asking anybody."""
    said, last = [], {}

    def note(stage, node):
        said.append((stage.now(), status.of_ring(node, None, False)))

    def look(stage, machines):
        last.clear()
        last.update(evolving(machines))
        for id, node in last.items():
            stage.clock.post(stage.now(), machines[id].processes[0].loop, note, stage, node)

    return watch(scenario, look, problem=problem, must_pass=must_pass), last, said


def test_counts_are_as_recent_as_they_claim_and_a_peer_keeps_only_the_rows_of_its_group():
    run, nodes, said = observe(ring())
    running = [(time, told) for time, told in said if 8 < time < 25]
    for time, told in running:
        assert told.counts_age_s < 3
        assert made(run, time - told.counts_age_s - 1.1) <= told.evaluations <= made(run, time)  # results wait a tick
        assert told.evaluations_per_minute == pytest.approx(60 * PEERS / COST_S, rel=0.1)
    assert len(running) > 15 * PEERS
    assert {tuple(sorted(node.progress.rows)) for node in nodes.values()} == set(map(group, range(4)))


def test_the_claims_of_other_groups_are_settled():
    run, nodes, _ = observe(ring(settle_s=12))
    known = [
        any(node.claims.known.recent_among([bytes.fromhex(each.id)]) for node in nodes.values())
        for each in run.history.all(Evaluation)
        if each.end < 15
    ]
    assert len(known) > 300 and all(known)


def test_a_group_that_is_down_as_a_whole_stays_counted():
    run, _, said = observe(ring(Kill(at_s=10, for_s=12, victims=group(1))))
    late = [(time, told) for time, told in said if 17 < time - run.zero_s < 22]
    assert late and all(
        made(run, time - 4) - 6 * len(group(1)) <= told.evaluations <= made(run, time) for time, told in late
    )


@pytest.mark.parametrize("rest_at_s", [None, 20.2, 21, 27], ids=lambda at_s: f"the rest are retired at {at_s}")
def test_a_group_that_is_down_stays_counted_when_one_of_it_is_retired(rest_at_s):
    gone = max(map(group, range(4)), key=len)
    faults = [Kill(at_s=10, for_s=32, victims=gone), Retire(at_s=20, victims=gone[:1])]
    faults += [Retire(at_s=rest_at_s, victims=gone[1:])] if rest_at_s else []
    run, _, said = observe(ring(*faults, duration_s=50))
    assert min(made(run, time) - told.evaluations for time, told in said if 34 < time < 40) <= 7 * len(gone)
    assert all(told.evaluations <= made(run, time) for time, told in said)


def test_a_group_that_is_retired_in_two_steps_is_counted_once_when_all_its_states_turn_up_later(monkeypatch):
    def adopt(node, owner, snapshot, plain=Node._adopt):
        if asyncio.get_running_loop().time() > 35:
            plain(node, owner, snapshot)

    monkeypatch.setattr(Node, "_adopt", adopt)
    gone = max(map(group, range(4)), key=len)
    faults = Kill(at_s=10, for_s=32, victims=gone), Retire(at_s=20, victims=gone[:2]), Retire(at_s=27, victims=gone[2:])
    run, _, said = observe(ring(*faults, duration_s=60), must_pass=False)
    for since in (34, 54):
        uncounted = [made(run, time) - told.evaluations for time, told in said if since < time < since + 6]
        assert min(uncounted) <= 7 * len(gone)
    assert all(told.evaluations <= made(run, time) for time, told in said)


def group_with_a_newcomer():
    return group(groups.index_of(PEERS, 4))


@pytest.mark.parametrize("group_peers", [6, 5], ids=["the groups stay", "the groups split"])
@pytest.mark.parametrize("ending", ["they return", "they are retired"])
def test_a_group_that_is_down_stays_counted_when_a_newcomer_joins(monkeypatch, group_peers, ending):
    monkeypatch.setattr(groups, "GROUP_PEERS", group_peers)
    gone = group_with_a_newcomer() if group_peers == 6 else max(map(group, range(4)), key=len)
    faults = [Kill(at_s=10, for_s=22, victims=gone)]
    faults = faults if ending == "they return" else [Leave(at_s=10, victims=gone), Retire(at_s=30, victims=gone)]
    run, _, said = observe(ring(*faults, Join(at_s=17, victims=(PEERS,)), spare=1, duration_s=42))
    late = [(time, told) for time, told in said if 17 < time - run.zero_s < 42 and told.counts_age_s < 3]
    assert len(late) > 15 * (PEERS - len(gone))
    for time, told in late:
        assert made(run, time - told.counts_age_s - 1.1) - 7 * len(gone) <= told.evaluations <= made(run, time)


def test_a_newcomer_in_a_group_that_is_down_does_not_spend_that_groups_evaluations_again(monkeypatch):
    monkeypatch.setattr(groups, "GROUP_PEERS", 6)
    gone = group_with_a_newcomer()
    faults = Kill(at_s=15, for_s=40, victims=gone), Join(at_s=21, victims=(PEERS,))
    run = watch(ring(*faults, spare=1, duration_s=60, stop=StopRules(evaluations=1200)), problem=Plain())
    assert 1200 <= made(run) <= 1200 + 7 * len(gone)


def test_leavers_are_credited_in_full_and_nobody_is_counted_twice_as_groups_split_and_merge(monkeypatch):
    monkeypatch.setattr(totals, "LISTED", 0)  # as in a large wave, no credit can be put right later
    faults = Join(at_s=3, victims=(20, 21)), Drain(at_s=10, victims=tuple(range(3, 17)))
    run, nodes, said = observe(ring(*faults, spare=2))
    assert all(told.evaluations <= made(run, time) for time, told in said)
    assert len(nodes) == 8 and {node.progress.total.evaluations for node in nodes.values()} == {made(run)}


@pytest.mark.parametrize("kept_groups", [3, 1])
def test_whole_groups_that_are_given_up_are_credited_with_their_last_sums(kept_groups):
    gone = tuple(peer for index in range(kept_groups, 4) for peer in group(index))
    order = Retire(at_s=22, victims=gone) if kept_groups == 3 else Recover(at_s=22, victims=group(0)[:1])
    run, nodes, _ = observe(ring(Leave(at_s=12, victims=gone), order, duration_s=32))
    theirs = sum(each.peer in gone for each in run.history.all(Evaluation))
    (credit,) = {node.progress.former_total.evaluations for node in nodes.values()}
    assert theirs - 7 * len(gone) <= credit <= theirs


@pytest.mark.parametrize("faults", [(), (Drain(at_s=4, victims=(2, 3, 4, 5, 6)),)])
def test_the_budget_is_exact(faults):
    assert made(watch(ring(*faults, stop=StopRules(evaluations=500)), problem=Plain())) == 500


def test_the_stall_rule_counts_the_whole_ring():
    run, _, _ = observe(ring(stop=StopRules(evaluations_without_improvement=300), duration_s=40), Steps(10**9))
    assert {each.fields["reason"] for each in events(run, "done")} == {"the best has not improved in 300 evaluations"}
    assert 300 <= made(run) < 300 + 12 * PEERS / COST_S


def test_a_peer_shows_the_rows_and_the_troubles_of_other_groups():
    asker, sick = group(0)[0], group(1)[0]

    async def script(stage, machines):
        await asyncio.sleep(14)
        return await ask(stage, machines[asker], PeerApi.status), await ask(stage, machines[asker], PeerApi.ring)

    _, (told, table) = follow(ring(FullDisk(at_s=5, for_s=15, victims=(sick,))), script)
    assert [each.peers for each in told.obstacles if each.kind == "disk"] == [[sick]]
    assert len(table.members) == PEERS and all(each.evaluations > 15 for each in table.members)


def test_counts_that_turn_up_take_their_place_in_the_sum_of_a_group_that_was_given_up(monkeypatch):
    shared = totals.Account(group=(7, totals.Totals(90)))
    former = totals.FormerTotals().credited(dict.fromkeys(range(3), shared), range(3))
    returned = former.credited({1: totals.Account(totals.Totals(80))})
    more = returned.credited({2: totals.Account(totals.Totals(15))})
    monkeypatch.setattr(totals, "LISTED", 2)
    assert [each.total.evaluations for each in (former, returned, more, returned.credited({}))] == [90, 90, 95, 90]
