"""Where keys and copies go."""

from collections import Counter
from itertools import count, islice, pairwise
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from evoring.peer.membership import peerset, placement
from evoring.peer.membership.config import Config, Member
from evoring.peer.membership.holders import FALLBACKS, with_fallbacks
from evoring.peer.membership.members import Members, MemberState
from tests.peer.fixtures.placement import on_hosts, view, view_of

untimed = settings(deadline=None)


@pytest.mark.parametrize("peers", [*range(1, 13), 600, 2000])
def test_every_peer_has_one_position_and_an_equal_share_of_the_keys(peers):
    order, roster = placement.ring_order(peers), Config.of_roster(peers)
    assert [placement.positions(peers)[peer] for peer in order] == list(range(peers))
    for segment in range(peers):
        first, end = (-(-each * 2**64 // peers) for each in (segment, segment + 1))
        assert {roster.spans[roster.span_of(key.to_bytes(8) + bytes(8))] for key in (first, end - 1)} == {segment}
    assert list(roster.by_id) == order
    assert peerset.is_majority(peerset.of(range(peers // 2 + 1)), [roster.voters])
    assert not peerset.is_majority(peerset.of(range(peers // 2)), [roster.voters])


def test_placement_is_part_of_the_format():
    """Peers of two releases must agree on it."""
    assert placement.ring_order(12) == [0, 5, 10, 3, 8, 1, 6, 11, 4, 9, 2, 7]
    assert placement.positions(600)[:4] == [0, 229, 458, 87]


def test_no_two_of_thirty_consecutive_ids_hold_copies_for_each_other():
    spots = sorted(placement.positions(600)[100:130])
    assert min(later - earlier for earlier, later in pairwise([*spots, spots[0] + 600])) > 3


def test_a_refusing_holder_stays_and_gets_a_stand_in_within_a_bound():
    assert with_fallbacks(count(), 3, refusing=()) == [0, 1, 2]
    assert with_fallbacks(count(), 3, refusing={1, 3}) == [0, 1, 2, 3, 4]
    assert with_fallbacks(iter([7, 8]), 3, refusing=()) == [7, 8]
    assert with_fallbacks(count(), 3, refusing=range(100)) == [*range(3 + FALLBACKS), 100, 101, 102]


@st.composite
def news(draw):
    size = draw(st.integers(2, 12))
    told = draw(st.lists(st.tuples(st.integers(1, size - 1), st.integers(1, 2), st.integers(0, 2)), max_size=40))
    hosts = draw(st.lists(st.integers(1, size), min_size=size, max_size=size))
    return on_hosts(hosts), [MemberState(peer, boot, version, "a", "") for peer, boot, version in told]


@untimed
@given(news(), st.randoms())
def test_news_gives_one_view_in_any_order(told, rng):
    (config, rows), size = told, len(told[0].members)
    one, other = view(config, rows), view(config, rng.sample(2 * rows, 2 * len(rows)))
    assert (one.rows, one.digest, one.incarnations_digest) == (other.rows, other.digest, other.incarnations_digest)
    assert [list(one.holders(at)) for at in range(size)] == [list(other.holders(at)) for at in range(size)]


@untimed
@given(news())
def test_a_list_of_holders_names_every_live_peer_once_and_begins_with_the_usual_ones_on_two_hosts(told):
    members = view(*told)
    live = {peer for peer, row in members.rows.items() if row.up}

    def hosts(peers):
        return {members.config.place_of(peer).host for peer in peers}

    for position, peer in enumerate(members.order):
        holders, usual = list(members.holders(position)), members.usual_holders(position, 3)
        assert sorted(holders) == sorted(live)
        assert live.intersection(usual) <= set(holders[:3]) and (holders[0] == peer or peer not in live)
        assert sorted(members.successors(peer)) == sorted(live - {peer})
        if len(hosts(usual)) > 1 and len(live) <= 8:
            assert len(hosts(holders[:2])) == min(2, len(hosts(live)))


@pytest.mark.parametrize(("machines", "each"), [(3, 2), (4, 4), (6, 8), (3, 32)])
def test_three_copies_are_on_three_machines_of_equal_size(machines, each):
    hosts = [peer // each for peer in range(machines * each)]
    members = view_of(hosts)
    assert {len({hosts[peer] for peer in islice(members.holders(at), 3)}) for at in range(len(hosts))} == {3}


def check_spread(hosts):
    """`hosts` has each peer's. Two hosts are demanded unless one has over five sixths of the peers."""
    members = view_of(hosts)
    entries = [list(islice(members.holders(segment), 3)) for segment in range(len(hosts))]
    islands = [[peer, *islice(members.successors(peer), 3)] for peer in range(len(hosts))]
    for lists, share in ((entries, 3), (islands, 4)):
        assert max(Counter(peer for holders in lists for peer in holders).values()) < 3 * share
        if 6 * max(Counter(hosts).values()) <= 5 * len(hosts):
            assert all(len({hosts[peer] for peer in holders}) > 1 for holders in lists)


@pytest.mark.parametrize(
    "sizes", [(12, 11, 1), (64, 64, 64, 8), (8, 8, 8), (23, 1), (480, 120), (500, 100), (10, 2), (1, 1, 20), (2, 1)]
)
def test_copies_are_on_two_hosts_and_no_peer_holds_three_times_its_share(sizes):
    check_spread([host for host, size in enumerate(sizes) for _ in range(size)])


@untimed
@given(st.lists(st.tuples(st.integers(0, 3), st.integers(1, 40)), max_size=8))
def test_copies_are_spread_even_if_the_peers_of_a_host_sit_side_by_side(runs):
    clockwise = [0, *(host for host, length in runs for _ in range(length))]
    check_spread([clockwise[position] for position in placement.positions(len(clockwise))])


@untimed
@given(st.lists(st.sets(st.integers(0, 2000) | st.integers(540_000, 540_100))))
def test_sets_of_peers_cross_the_wire_and_count_nobody_twice(sets):
    union = peerset.unpack(peerset.union(peerset.pack(peerset.of(each)) for each in sets))
    assert list(union) == sorted(set().union(*sets))


@untimed
@given(*[st.sets(st.integers(0, 40) | st.integers(1000, 1100) | st.integers(0, 999_999), max_size=150)] * 2)
def test_sets_of_peers_behave_as_sets(a, b):
    one, other = peerset.of(a), peerset.of(b)
    assert [list(one & other), list(one | other), list(one - other)] == [sorted(a & b), sorted(a | b), sorted(a - b)]
    assert (len(one), bool(one), one == other) == (len(a), bool(a), a == b)
    assert {peer for peer in b | {-1} if peer in one} == a & b


@pytest.mark.parametrize("first", [0, 1000, 540_000])
def test_a_packed_set_does_not_grow_with_the_ids_that_were_ever_given(first):
    peers = peerset.of([7, *range(first, first + 600)])
    assert len(packed := peerset.pack(peers)) < 400 and peerset.unpack(packed) == peers


def test_a_long_mask_of_format_2_is_read():
    assert list(peerset.unpack((2**2000 - 2**1000).to_bytes(250))) == list(range(1000, 2000))


@pytest.mark.parametrize(("granted", "is_twin"), [(7, True), (8, False)])
def test_the_peer_to_which_a_fork_gave_this_ones_id_is_no_twin(granted, is_twin):
    members = Members(Config.of_members([Member(0, 0, True, nonce=7)], 1), 0, "here", "host", Random(0), copies=3)
    members.mine, seen = replace(members.mine, granted=granted), []
    members.own_row_listeners.append(seen.append)
    members.merge([MemberState(0, 5, 0, "there", "host", granted=7)])
    assert bool(seen) == is_twin
