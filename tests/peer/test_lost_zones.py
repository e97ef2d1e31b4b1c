"""The standing order retires one zone, and no second until the first is replaced or an operator agrees."""

import itertools

import pytest
from msgspec.structs import replace

from evoring.cli import words
from evoring.model.health import health
from evoring.model.search import MemberSettings
from evoring.peer import status
from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, LostZone, Member
from evoring.peer.membership.place import Place
from evoring.peer.reconfiguration import standing_order
from evoring.peer.reconfiguration.lost_zones import may_retire
from evoring.peer.reconfiguration.next_config import Application, Seen, next_config
from evoring.proving.faults import Configure, Join, Leave, Partition, PowerLoss, Stop, Terminate
from evoring.web import metrics
from tests.peer.fixtures.standing_order import retired_at
from tests.peer.watched import calm, events, evolving, watch


def config_of(sizes, lost=None, worn=()):
    zones = [str(zone) for zone, size in enumerate(sizes) for _ in range(size)]
    members = [Member(id, 0, voter=True, place=Place(zone)) for id, zone in enumerate(zones)]
    return replace(Config.of_members(members, len(members)), lost_zone=lost, worn=worn)


def following(config, up, retired=peerset.NOBODY):
    return next_config(config, RunState(retired=peerset.pack(retired)), Seen({}, up, up, up, peerset.NOBODY))


def splits(config):
    """Every count of absent members in each zone, with every count of overdue ones among them."""
    ways = (
        [(ids[:absent], ids[:overdue]) for absent in range(len(ids) + 1) for overdue in range(absent + 1)]
        for ids in map(sorted, config.zones.values())
    )
    for way in itertools.product(*ways):
        absent, overdue = (peerset.of(itertools.chain(*each)) for each in zip(*way, strict=True))
        yield config.everyone - absent, overdue


@pytest.mark.parametrize("first", [(3, 3, 3), (4, 3, 1), (4, 2), (2, 2, 2, 1), (1, 1, 1, 1, 1, 1)])
def test_no_series_of_splits_takes_a_second_zone(first):
    """Every state that the order can reach, by the size of each zone.

    No second zone falls below half of its first size. A lone machine is no zone, unless it is over a quarter of all.
    """
    seen, waiting = set(), [(first, None, ())]
    while waiting:
        if (state := waiting.pop()) in seen:
            continue
        seen.add(state)
        config = config_of(*state)
        for up, overdue in splits(config):
            if retired := may_retire(config, up, overdue):
                assert 2 * len(up) > len(config.members) and not retired - overdue
                after = following(config, up, retired)
                sizes = tuple(len(after.zones.get(str(zone), ())) for zone in range(len(first)))
                taken = {str(zone) for zone, size in enumerate(sizes) if 2 * size < first[zone] > 1}
                taken |= {name for name in config.zones if name not in after.zones and len(config.members) < 4}
                assert taken <= {after.lost_zone and after.lost_zone.name}
                assert config.lost_zone in (None, after.lost_zone)
                waiting.append((sizes, after.lost_zone, after.worn))
    config = config_of(first)
    for zone in map(peerset.of, config.zones.values()):
        assert (may_retire(config, config.everyone - zone, zone) == zone) == (2 * len(zone) < sum(first))


@pytest.mark.parametrize(
    ("sizes", "is_forgotten"), [((2, 4, 4), False), ((3, 4, 4), True), ((0, 5, 6), False), ((0, 6, 6), True)]
)
def test_a_lost_zone_is_forgotten_once_it_is_back_or_replaced(sizes, is_forgotten):
    config = config_of(sizes, LostZone("0", 4, 12))
    assert (following(config, config.everyone).lost_zone is None) == is_forgotten


def zoned(peers, zones, *faults, **changes):
    """Consecutive places share a zone. The order is for 8 s."""
    scenario = calm(peers, faults=faults, **changes)
    search = replace(scenario.search, members=MemberSettings(retire_after_s=8))
    return replace(scenario, search=search, ring=replace(scenario.ring, sites=zones, zones=True))


def followed(scenario):
    """The run, and the configs that any peer has had, in order."""
    configs = {}

    def look(stage, machines):
        configs.update({node.ctx.config.version: node.ctx.config for node in evolving(machines).values()})

    return watch(scenario, look, every_s=0.25), [config for _, config in sorted(configs.items())]


def test_a_lost_third_is_retired_on_time_amid_other_crashes():
    faults = Leave(at_s=1, victims=(0, 1, 2, 3)), PowerLoss(at_s=7, for_s=7, victims=(5,)), Leave(at_s=9, victims=(9,))
    run, configs = followed(zoned(12, 3, *faults, duration_s=30))
    times = retired_at(run)
    assert sorted(times) == [0, 1, 2, 3, 9] and all(9 < times[peer] < 19 for peer in range(4))
    assert configs[-1].lost_zone == LostZone("zone0", 4, 12)


def test_a_zone_that_was_cut_off_rejoins_with_its_results_and_another_may_then_go():
    best = {}

    def look(stage, machines):
        for place, node in evolving(machines).items():
            if place < 3 and node.ctx.members.margin < 0:
                best.update((entry[1], entry[0]) for entry in node.archive.ranking[-1:])

    faults = Partition(at_s=1, for_s=22, victims=(0, 1, 2)), Leave(at_s=45, victims=(3, 4, 5))
    run = watch(zoned(9, 3, *faults, duration_s=66), look)
    assert sorted(retired_at(run)) == [0, 1, 2, 3, 4, 5]
    assert all(23 < events(run, "joined", place)[-1].time - run.zero_s < 35 for place in range(3))
    assert best and run.passed, "the checker looks for what they acknowledged, and for their leaders"


def test_a_second_zone_waits_until_the_order_is_given_again():
    faults = Leave(at_s=1, victims=(0, 1)), Leave(at_s=18, victims=(2, 3))
    again = Configure(at_s=45, to={"members.retire_after_s": 8})
    times = retired_at(watch(zoned(10, 5, *faults, again, duration_s=55)))
    assert max(times[0], times[1]) < 18 and 45 < times[2] == times[3] < 52


def test_machines_in_other_zones_can_replace_the_first():
    faults = Leave(at_s=1, victims=(0, 1)), Leave(at_s=18, victims=(2, 3)), Join(at_s=40, victims=(8, 9))
    times = retired_at(watch(zoned(8, (2, 2, 2, 4), *faults, spare=2, duration_s=60)))
    assert 40 < times[2] == times[3] < 55


def test_a_zone_that_misses_a_requeue_is_retired_though_no_config_can_be_agreed_before():
    faults = Leave(at_s=1, victims=(0, 1)), Terminate(at_s=6, for_s=5, victims=(2, 3, 4, 5))
    run, configs = followed(zoned(6, 3, *faults, duration_s=35))
    assert sorted(retired_at(run)) == [0, 1] and configs[-1].lost_zone == LostZone("zone0", 2, 6)


def moving_split(first, second, at_s, heals):
    """One zone is cut off, and then another, around when the first is retired. Each side is asked to stop."""
    zone = lambda number: (2 * number, 2 * number + 1)  # noqa: E731
    cuts = (
        Partition(at_s=1, for_s=at_s - 1 if heals else 40, victims=zone(first)),
        Partition(at_s=at_s, for_s=25, victims=zone(second)),
    )
    run, configs = followed(zoned(10, 5, *cuts, Stop(at_s=at_s + 1), duration_s=42))
    assert min(len(config.zones) for config in configs) >= 4
    assert len({config.epoch for config in configs}) == len(configs)
    assert sum(event.fields["declared"] for event in events(run, "finished")) == 1
    return run


@pytest.mark.parametrize("heals", [False, True])
@pytest.mark.parametrize("at_s", [11.0, 12.0, 13.0])
def test_a_split_that_moves_retires_one_zone_and_finishes_once(at_s, heals):
    assert events(moving_split(4, 0, at_s, heals), "finished")


def test_the_status_tells_of_each_zone_and_its_advice_works():
    said = {}

    def look(stage, machines):
        if 9 in (nodes := evolving(machines)):
            said[round(stage.loop.time())] = status.of_ring(nodes[9], None, False), status.of_peer(nodes[9])

    faults = Leave(at_s=3, victims=(0, 1)), Leave(at_s=20, victims=(2, 3)), Join(at_s=50, victims=(10, 11))
    again = Configure(at_s=38, to={"members.retire_after_s": 8})
    run = watch(zoned(10, (2, 2, 2, 4, 2), *faults, again, spare=2, duration_s=62), look)
    whole, lost, held, vital, mended = (said[round(run.zero_s) + time][0] for time in (1, 19, 36, 48, 61))
    kinds = [
        {each.kind for each in seen.obstacles if "zone" in each.kind} for seen in (whole, lost, held, vital, mended)
    ]
    assert kinds == [
        set(),
        {"lost_zone", "vital_zone"},
        {"second_zone", "vital_zone"},
        {"lost_zone", "vital_zone"},
        {"vital_zone"},
    ]
    assert [health(each).level for each in (whole, lost, held, mended)] == [
        "healthy",
        "degraded",
        "attention",
        "healthy",
    ]
    text = words.report(lost, [], "")
    assert "without zone zone0" in text and "zone0: lost; it had 2 peers" in text
    assert "zone3: 4 of 4 up, 4 evaluators; the ring would not outlast its loss" in text
    assert "zone1: 2 of 2 up, 2 evaluators\n" in text
    scraped = metrics.render(metrics.Readings(said[round(run.zero_s) + 19][1], lost), "r", 0.0).decode()
    for line in ('lost{run="r",zone="zone0"} 2', 'outlasted{run="r",zone="zone3"} 0', 'up{run="r",zone="zone1"} 2'):
        assert f"evoring_ring_zone_{line}" in scraped


@pytest.mark.parametrize("is_recovering", [False, True])
def test_a_peer_that_is_cut_off_as_it_retires_one_zone_adds_none_to_what_the_others_retire(monkeypatch, is_recovering):
    """The first zone returns at that very moment, so that the other side has a majority and knows of no order."""

    def cuts(at_s, zone):
        first = Partition(at_s=1, for_s=at_s - 1, victims=(8, 9))
        second = Partition(at_s=at_s, for_s=20, victims=(2 * zone, 2 * zone + 1))
        restarts = [Terminate(at_s=4, for_s=1, victims=(2, 3, 4, 5, 6))] * is_recovering
        return zoned(10, 5, first, second, *restarts, duration_s=45)

    monkeypatch.setattr(standing_order, "ACTORS", 1)
    order = events(run := watch(cuts(20, 1)), "retired")[0]
    run, configs = followed(cuts(order.time - run.zero_s - 3e-4, order.peer // 2))
    assert events(run, "retired")[0].time == order.time
    assert min(len(config.zones) for config in configs) == 4
    assert set(configs[-1].retired) == {order.peer, order.peer ^ 1}


@pytest.mark.parametrize("alone_s", [8, 9])
def test_an_order_that_nobody_heard_adds_no_zone_when_its_peer_returns(monkeypatch, alone_s):
    """Too few have caught up to agree on it. Meanwhile the zone that it names is back, and another is retired."""

    def cuts(at_s):
        first, second = Partition(at_s=1, for_s=at_s - 1, victims=(8, 9)), Leave(at_s=4, victims=(6, 7))
        restarts, alone = (
            Terminate(at_s=4, for_s=1, victims=(2, 3, 4)),
            Partition(at_s=at_s, for_s=alone_s, victims=(0,)),
        )
        return zoned(10, 5, first, second, restarts, alone, duration_s=45)

    monkeypatch.setattr(standing_order, "ACTORS", 1)
    order = events(run := watch(cuts(20)), "retired")[0]
    run, configs = followed(cuts(order.time - run.zero_s - 3e-4))
    assert (events(run, "retired")[0].time, order.peer) == (order.time, 0)
    assert {event.fields["peer"] for event in events(run, "retired")} >= {6, 7, 8, 9}
    assert set(configs[-1].retired) - {0} == {6, 7}
    assert all(event.time > run.zero_s + 45 for peer in (8, 9) for event in events(run, "done", peer))


def test_an_order_gives_way_to_another_if_its_zone_is_back_before_the_ring_has_recovered():
    faults = Partition(at_s=1, for_s=19, victims=(8, 9)), Terminate(at_s=4, for_s=1, victims=(2, 3, 4))
    run, configs = followed(zoned(10, 5, *faults, Leave(at_s=4, victims=(6, 7)), duration_s=45))
    assert sorted(retired_at(run)) == [6, 7, 8, 9] and configs[-1].retired == (6, 7)
    assert all(event.time > run.zero_s + 45 for peer in (8, 9) for event in events(run, "done", peer))


def test_a_worn_zone_waits_until_it_gets_a_newcomer():
    deaths = (Leave(at_s=at_s, victims=victims) for at_s, victims in ((1, (0, 1, 2, 3)), (17, (8, 9)), (33, (10,))))
    run, configs = followed(zoned(12, (4, 4, 5), *deaths, Join(at_s=55, victims=(12,)), spare=1, duration_s=70))
    times = retired_at(run)
    assert 27 < min(times[8], times[9]) < 29  # the other death may be found a look later
    down = {each.fields["peer"]: each.time - run.zero_s for each in reversed(events(run, "peer_down"))}
    assert all(8 <= times[peer] - down[peer] < 9.1 and down[peer] < 21 for peer in (8, 9)), "at the first look when due"
    assert 55 < times[10] < 65
    assert configs[-1].worn == (("zone2", 2),)


def test_machines_that_are_alone_in_their_zones_are_retired_one_after_another():
    faults = Leave(at_s=1, victims=(9,)), Leave(at_s=18, victims=(8,))
    run, configs = followed(zoned(10, (2, 2, 2, 1, 1, 1, 1), *faults, duration_s=35))
    assert retired_at(run)[9] < 18 < retired_at(run)[8] < 32 and configs[-1].lost_zone is None


def joined(config, up, zones):
    """The config in which newcomers to those zones vote, and who is then up."""
    seats = enumerate(zones, 100 * config.next_id)
    applications = [Application(None, seat, seat, config.next_id, Place(zone)) for seat, zone in seats]
    after = next_config(config, RunState(), Seen({}, up, up, up, peerset.NOBODY, applications))
    return after.changed(after.by_id, voter=True), up | after.everyone - config.everyone


@pytest.mark.parametrize(
    ("dead", "zones"),
    [([0], "0"), ([0, 1], "00"), ([0, 1, 2], "000"), ([0, 1, 2], "112"), ([0, 3], "10"), ([0, 1], "0")],
)
def test_it_does_not_matter_whether_the_dead_are_replaced_before_or_after_their_retirement(dead, zones):
    outcomes, dead = set(), peerset.of(dead)
    for early in range(len(zones) + 1):
        config = config_of((3, 3, 3))
        config, up = joined(config, config.everyone - dead, zones[:early])
        config, up = joined(following(config, up, dead), up, zones[early:])
        config = following(config, up)
        outcomes.add((config.lost_zone, config.worn))
    assert len(outcomes) == 1


def test_a_newcomer_replaces_nobody_if_the_absent_member_returns():
    config, absent = config_of((3, 3, 3)), peerset.of([0])
    config, up = joined(config, config.everyone - absent, "0")
    config = following(config, config.everyone)
    assert following(config, up, absent).worn == (("0", 1),)


def test_a_second_death_in_a_zone_does_not_put_off_the_first_retirement():
    config, first = config_of((4, 4, 3)), peerset.of([8])
    assert may_retire(config, config.everyone - peerset.of([8, 9]), first) == first


def test_a_large_zone_that_is_refilled_before_its_dead_are_retired_is_retired():
    config, dead = config_of((2, 2, 1)), peerset.of([0, 1])
    assert may_retire(config, config.everyone - dead, dead) == dead
    assert may_retire(*joined(config, config.everyone - dead, "00"), dead) == dead


def test_a_run_whose_large_zone_is_refilled_early_finishes_without_an_operator():
    faults = Leave(at_s=1, victims=(3, 4)), Join(at_s=5, victims=(5, 6)), Stop(at_s=25)
    run = watch(zoned(5, (2, 1, 4), *faults, spare=2, duration_s=40))
    times = retired_at(run)
    assert all(events(run, "joined", place)[0].time - run.zero_s < times[3] == times[4] < 20 for place in (5, 6))
    assert events(run, "finished")[0].time - run.zero_s < 40


@pytest.mark.parametrize("zones", ["00", "33", "03"])
def test_newcomers_that_replace_a_lost_zone_do_not_also_replace_members_that_are_absent(zones):
    config, (first, second, third) = config_of((2, 2, 2, 6)), (peerset.of([id, id + 1]) for id in (0, 2, 4))
    up = config.everyone - first - third
    config, up = joined(following(config, up, first), up, zones)
    config = following(config, up)
    assert config.lost_zone is None
    config = following(following(config, up - second, second), up - second)
    assert not may_retire(config, up - second, third)
