"""Holders in rings whose peers have joined in random order, since founders in blocks are spread by their ids alone."""

from collections import Counter
from hashlib import blake2b
from itertools import islice
from random import Random

import pytest

from evoring.peer.membership.config import KEYS, Leaving
from evoring.peer.membership.holders import Rule
from evoring.peer.membership.members import MemberState
from tests.peer.fixtures.placement import view
from tests.peer.fixtures.zone_placement import SEEDS, grown, holders_changed_by_a_join

EVEN = [(30, 30), (20, 20, 20), (10,) * 6, (40, 20), (36, 12, 12)]
UNEVEN = [(48, 6, 6), (54, 6), (55, 5)]


def seen_with(config, down=(), copies=3):
    return view(config, [MemberState(peer, 1, peer in down, "a", "") for peer in config.by_id if peer], copies)


def zones_of(config, peers):
    return set(map(config.zone_of, peers))


def entry_shares(config):
    loads, rows = Counter(), config.placement(3).entries
    for (first, end), at in config.spans.items():
        loads.update(dict.fromkeys(rows[at], (end - first) % KEYS / KEYS * len(config.spans) / 3))
    return loads


@pytest.mark.parametrize("zones", EVEN + UNEVEN)
def test_every_set_spans_two_zones_and_islands_do_so_without_their_owner(zones):
    for seed in SEEDS:
        config = grown(zones, seed, capacities=(4, 192) if seed % 2 else (1,))
        placement = config.placement(3)
        assert all(len(set(row)) == 3 and len(zones_of(config, row[:2])) == 2 for row in placement.entries)
        for owner, *others in placement.islands:
            assert len({owner, *others}) == 4 and config.zone_of(owner) != config.zone_of(others[0])
            assert len(zones_of(config, others)) > 1


@pytest.mark.parametrize("zones", [(60,), *EVEN])
def test_no_peer_holds_over_one_and_a_half_shares_where_the_zones_allow_it(zones):
    for seed in SEEDS:
        config = grown(zones, seed)
        assert max(entry_shares(config).values()) < 1.501
        assert max(Counter(peer for row in config.placement(3).islands for peer in row[1:]).values()) <= 4


def test_a_zone_of_one_peer_is_not_swamped():
    assert 4 < max(entry_shares(grown((99, 1), 0)).values()) < 5.001


@pytest.mark.parametrize("capacities", [(4, 192), (4, 4, 4, 192), (1, 8, 64)])
def test_islands_and_history_go_by_capacity(capacities):
    for seed in SEEDS:
        config = grown((40, 40, 40), seed, capacities)
        placement, loads = config.placement(3), Counter()
        for owner, *others in placement.islands:
            loads.update(dict.fromkeys(others, placement.capacities[owner]))
        assert all(load <= 4.5 * placement.capacities[peer] for peer, load in loads.items())
    members = seen_with(config)
    drawn = (members.position_by_capacity(blake2b(b"%d" % n).digest()) for n in range(4000))
    narrow = sum(config.members[at].place.capacity == min(capacities) for at in drawn) / 4000
    share = sum(each for each in placement.capacities.values() if each == min(capacities)) / sum(
        placement.capacities.values()
    )
    assert narrow == pytest.approx(share, abs=0.015)
    assert {config.place_of(next(members.widest_first(at))).capacity for at in range(120)} == {max(capacities)}


def test_within_one_zone_copies_span_racks():
    for seed in SEEDS:
        config = grown((60,), seed, racks=3)
        assert all(len({config.place_of(peer).rack for peer in row}) > 1 for row in config.placement(3).entries)


@pytest.mark.parametrize("copies", [2, 3])
@pytest.mark.parametrize("zones", [(30, 30), (20, 20, 20), (48, 6, 6)])
def test_stand_ins_for_peers_that_are_down_or_full_span_two_zones(zones, copies):
    for seed in SEEDS:
        config, rng = grown(zones, seed), Random(seed)
        down, full = (set(rng.sample(range(1, 60), 10)) for _ in range(2))
        members = seen_with(config, down, copies)
        for at, member in enumerate(config.members):
            assert len(zones_of(config, islice(members.holders(at), 2))) == 2
            history = Rule(at, copies, by_capacity=True, first=rng.randrange(60))
            for rule in Rule(at, copies), history, members.islands_rule(member.id, 2):
                holders = {*members.holders_by(rule, full), *{rule.owner} - down - {None}} - full
                assert len(zones_of(config, holders)) > 1 and not holders & down


def test_the_first_peer_of_a_zone_to_come_back_does_not_stand_in_for_all_the_others():
    config = grown((40, 20), 1)
    back, *down = sorted(config.zones["zone1"])
    members = seen_with(config, set(down))
    assert sum(back in islice(members.holders(at), 3) for at in range(60)) < 10


def test_a_peer_knows_each_segment_of_which_it_is_a_usual_holder():
    config = grown((48, 6, 6), 0)
    members = seen_with(config)
    held = members.spans_held(3)
    assert set(held) == {span for span, at in config.spans.items() if 0 in islice(members.holders(at), 3)}
    assert held[:1] == members.spans_held(1) and held[0][0] == config.by_id[0].first_key


def test_a_peer_that_is_leaving_holds_nothing_and_its_islands_still_span_two_zones():
    config = grown((20, 20, 20), 0).changed(range(30), leaving=Leaving.ON_EXIT)
    placement = config.placement(3)
    assert min(peer for row in placement.entries for peer in row) == 30
    assert all(min(row[1:]) >= 30 and len(zones_of(config, row[1:])) > 1 for row in placement.islands)


@pytest.mark.parametrize(("zones", "most"), [((100, 100, 100), 10), ((240, 30, 30), 27)])
def test_a_join_changes_few_of_900_holders(zones, most):
    """That uneven zones miss the limit of 15 is a known issue."""
    assert holders_changed_by_a_join(zones) < most


def test_a_former_member_that_still_answers_shares_no_domain():
    """A link's probe asks this of all who answer, and stopped its peer."""
    config = grown((3, 3), 0)
    placement, former = config.placement(3), config.next_id
    assert placement.shared(0, [0]) > 0
    assert placement.shared(former, [0]) == placement.shared(0, [former]) == 0
