"""Reads wait for the peers that they ask, however far away, and poll the ring only when the best has changed."""

import asyncio
from collections import Counter
from random import Random
from statistics import median

import msgspec
import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.consensus.best import BestReader
from evoring.peer.consensus.committee import committee, meets_every_read_quorum, next_committee
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import NOBODY
from evoring.peer.rpc.hubs import Hub, usual_hub
from evoring.proving.faults import Fault
from evoring.proving.history import Call
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow
from tests.peer.watched import calm, evolving, watch

PEERS = 48


def read(monkeypatch, sites, round_trip_s, duration_s, faults=(), look=None, shuffle=0):
    """Gives the run, and the number of polls for the best in each second."""
    polls, poll = [], BestReader._read
    monkeypatch.setattr(BestReader, "_read", lambda *args: polls.append(clock[0]()) or poll(*args))
    clock = [float]

    def note(stage, machines):
        clock[0] = stage.now
        return look and look(evolving(machines))

    search = IslandSettings(count=1, population=2, founders=2), ArchiveSettings(size=10)
    faults = msgspec.convert(faults, tuple[Fault, ...])
    workload = Shape(cost_s=20, fill_cost_s=0.2, weights_bytes=100, members=2)
    scenario = calm(PEERS, *search, workload=workload, duration_s=duration_s, faults=faults, settle_s=1)
    scenario = replace(
        scenario,
        ring=replace(scenario.ring, hosts=PEERS, sites=sites, shuffle=shuffle),
        machines=replace(scenario.machines, site_round_trip_s=round_trip_s),
        clients=replace(scenario.clients, per_second=20, best=0.5, get=0.5, top=0, submit=0, zipf=0),
    )
    run = watch(scenario, note)
    return run, Counter(int(time - run.zero_s) for time in polls)


def test_with_a_few_peers_far_away_get_names_every_holder_and_the_committee_confirms_the_best(monkeypatch):
    run, polls = read(monkeypatch, (36, 6, 6), 0.15, duration_s=8)
    found = [call for call in run.history.all(Call) if call.operation == "get" and call.status == 200]
    assert len(found) > 40 and {len(call.holders) for call in found} == {3}
    assert sum(polls[second] for second in range(2, 8)) <= 3


def test_the_committee_passes_over_a_site_for_as_long_as_it_is_down(monkeypatch):
    named = []
    cut = [{"kind": "partition", "at_s": 1, "for_s": 28, "victims": list(range(16))}]
    _, polls = read(
        monkeypatch,
        3,
        0.06,
        40,
        cut,
        lambda nodes: 47 in nodes and named.append(peerset.unpack(nodes[47].ctx.config.committee)),
    )
    assert sum(polls[second] for second in range(20, 28)) <= 3
    assert any(len(each) == 24 and min(each) >= 16 for each in named) and not named[-1]


def test_most_reads_take_under_six_round_trips_before_a_lost_site_is_found_down(monkeypatch):
    cut = [{"kind": "power_loss", "at_s": 4, "for_s": 4, "victims": "site"}]
    run, _ = read(monkeypatch, 3, 0.06, 8, cut, shuffle=1)
    reads = [call for call in run.history.all(Call) if call.operation == "best"]
    took_s = [call.end - call.begin for call in reads if 4 < call.begin - run.zero_s < 7 and call.status == 200]
    assert len(took_s) >= 10 and median(took_s) < 6 * 0.06


@pytest.mark.parametrize(
    ("voters", "down", "long_down", "is_passed_over"),
    [(600, 200, 200, True), (600, 200, 0, False), (600, 100, 100, False), (600, 250, 250, False), (39, 13, 13, False)],
)
def test_only_a_large_and_lasting_loss_in_a_large_ring_changes_the_committee(voters, down, long_down, is_passed_over):
    voters, down, long_down = (peerset.of(range(count)) for count in (voters, down, long_down))
    named = next_committee(voters, NOBODY, down, long_down, lambda _: "")
    assert bool(named) == is_passed_over and not named & down
    assert len(committee(voters, named)) == 24
    assert next_committee(voters, named, down, long_down, lambda _: "") == named


@pytest.mark.parametrize("zones", [2, 3, 6, 8])
def test_each_zone_has_its_share_of_the_committee(zones):
    for seed in range(20):
        zone_of = [str(peer % zones) for peer in range(240)]
        Random(seed).shuffle(zone_of)
        voters = peerset.of(range(240))
        named = next_committee(voters, NOBODY, NOBODY, NOBODY, zone_of.__getitem__)
        assert set(Counter(zone_of[peer] for peer in committee(voters, named)).values()) == {24 // zones}
        assert meets_every_read_quorum(peerset.of(peer for peer in voters if zone_of[peer] != "0"), voters, named)


def test_a_committee_with_a_former_voter_gives_way_to_another_that_is_up():
    voters, down = peerset.of(range(600)), peerset.of(range(200))
    named = next_committee(voters, NOBODY, down, down, lambda _: "")
    voters -= peerset.of([max(named)])
    assert not committee(voters, named) - voters
    following = next_committee(voters, named, down, NOBODY, lambda _: "")
    assert committee(voters, following) == following and not following & down


def test_a_reader_in_a_small_ring_waits_only_once_for_a_hub_that_has_vanished():
    hubs = []
    scenario = calm(9, IslandSettings(count=1, population=2, founders=2), duration_s=20, settle_s=1)
    ring, machines = replace(scenario.ring, sites=3), replace(scenario.machines, site_round_trip_s=0.06)

    async def script(stage, machines):
        await asyncio.sleep(12)
        nodes = evolving(machines)
        hub = usual_hub(nodes[0].ctx, Hub.BEST)
        reader = (hub + 4) % 9  # which neither pings it nor sends it copies
        machines[hub].take_down("power_loss")
        await machines[reader].request("best", None)
        hubs.extend([hub, usual_hub(nodes[reader].ctx, Hub.BEST)])

    follow(replace(scenario, ring=ring, machines=machines), script)
    assert len(set(hubs)) == 2
