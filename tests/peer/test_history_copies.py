"""The history's copies and the totals, in simulated rings whose peers keep their rows in memory."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from evoring.peer.membership.totals import LISTED, Account, FormerTotals, Totals
from evoring.peer.ports import History
from evoring.peer.waiting import now
from evoring.proving.faults import Drain, PowerLoss
from evoring.proving.history import Evaluation
from evoring.proving.scenario import load
from evoring.proving.workload import Shape
from tests.peer.fixtures.history_copies import (
    SMALL,
    disks,  # noqa: F401
    last_nodes,
    rows_by_peer,
)
from tests.peer.watched import calm, events, evolving, watch

# ruff: noqa: F811


@pytest.mark.parametrize("seed", range(3))
def test_a_machine_that_vanishes_costs_at_most_its_last_15_seconds(disks, seed):
    faults = (PowerLoss(at_s=20 + seed, victims=(2, 3), for_s=200),)  # the two peers of one machine
    scenario = calm(12, SMALL, workload=Shape(cost_s=0.5, weights_bytes=100), duration_s=60, seed=seed, faults=faults)
    nodes = {}

    def look(stage, machines):
        if stage.now() < 60:
            nodes.clear()
            nodes.update(evolving(machines))
            look.rows = rows_by_peer(disks, nodes) if all(n.ctx.history in disks for n in nodes.values()) else None

    run = watch(replace(scenario, ring=replace(scenario.ring, hosts=6)), look)
    assert not nodes.keys() & {2, 3}
    for peer in (2, 3):
        made = [each.end for each in run.history.all(Evaluation) if each.peer == peer and each.end < 60]
        assert look.rows[peer] >= sum(end < max(made) - 15 for end in made) > 10


def test_leavers_rows_are_spread_in_two_copies_and_their_counts_stay(disks):
    faults = Drain(at_s=30, victims=(0, 1, 2, 3)), Drain(at_s=45, victims=(4, 5))
    shape = Shape(cost_s=0.3, weights_bytes=100, failure_share=0.1)
    run, nodes = last_nodes(calm(12, SMALL, workload=shape, duration_s=100, faults=faults))
    made = run.history.all(Evaluation)
    assert len(events(run, "left")) == 6 and rows_by_peer(disks, nodes) == Counter(each.peer for each in made)
    of_leavers = [
        [name for name in disks[node.ctx.history] if int(name.partition("-")[0]) < 6] for node in nodes.values()
    ]
    assert set(Counter(name for names in of_leavers for name in names).values()) == {2}
    assert max(map(len, of_leavers)) < 0.4 * sum(map(len, of_leavers))
    failures = sum(each.fitness is None for each in made)
    assert {node.progress.total for node in nodes.values()} == {Totals(len(made), failures)} and failures > 50


def test_a_drained_peer_hands_all_its_rows_over_however_long_that_takes(disks, monkeypatch):
    keep = History.keep

    async def keep_slowly(history, name, offset, content):
        await asyncio.sleep(2.4 * bool(content and now() > 80))
        return await keep(history, name, offset, content)

    monkeypatch.setattr(History, "keep", keep_slowly)
    monkeypatch.setattr("evoring.peer.replication.history.FILES_AT_ONCE", 1)  # so that it does take long
    shape, faults = Shape(cost_s=0.3, weights_bytes=100), (Drain(at_s=80, victims=(0, 1, 2)),)
    run, nodes = last_nodes(calm(6, SMALL, workload=shape, duration_s=260, faults=faults))
    assert events(run, "left")[-1].time > run.zero_s + 80 + 70
    made = Counter(each.peer for each in run.history.all(Evaluation) if each.peer < 3)
    assert {peer: rows_by_peer(disks, nodes)[peer] for peer in made} == made


def test_only_a_peer_whose_own_rows_have_made_room_says_so_and_only_once(disks):
    def look(stage, machines):
        if stage.now() > 10 and (node := evolving(machines).get(1)):
            disks[node.ctx.history]["1-0.rotated"] = b"x"

    run = watch(calm(3, SMALL, workload=Shape(cost_s=0.5, weights_bytes=100), duration_s=50), look)
    assert [each.peer for each in events(run, "history_full")] == [1]
    assert sum("1-0.rotated" in files for files in disks.values()) == 2


def test_what_a_retired_peer_made_while_it_was_cut_off_counts_once_it_is_back():
    run, nodes = last_nodes(load("retired-peer-returns"))
    assert events(run, "removed")
    assert {node.progress.total.evaluations for node in nodes.values()} == {len(run.history.all(Evaluation))}


def test_credits_only_grow_and_the_list_does_not():
    former = FormerTotals()
    for id in range(2 * LISTED):
        former = former.credited({id: Account(Totals(2, 1)), id - 1: Account(Totals(3, 0, 1))}, [id])
        former = former.credited({id: Account(Totals(1))})
    assert len(former.listed) == LISTED and former.total == Totals(6 * LISTED - 1, 2 * LISTED, 2 * LISTED - 1)
