"""Whatever joins and leaves, the keys are covered, shared fairly and moved little, and no id comes back."""

import bisect
from collections import Counter
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from evoring.peer.membership import peerset
from evoring.peer.membership.config import KEYS, Config, Leaving

COPIES = 3


def joined(config, count):
    return config.joined([(None, 0, 0)] * count)


def holders(config):
    """The first key of each segment, and who holds its copies."""
    owners = [config.members[at].id for at in config.spans.values()]
    return [span[0] for span in config.spans], [set((2 * owners)[at : at + COPIES]) for at in range(len(owners))]


def widths(first_keys):
    return [
        (after - key - 1) % KEYS + 1 for key, after in zip(first_keys, [*first_keys[1:], first_keys[0]], strict=True)
    ]


def share(config):
    return min(COPIES, len(config.spans)) * KEYS / len(config.spans)


def largest_load(config):
    first_keys, held = holders(config)
    loads = Counter()
    for width, peers in zip(widths(first_keys), held, strict=True):
        loads.update(dict.fromkeys(peers, width))
    return max(loads.values()) / share(config)


def moved(before, after):
    """The copies that peers must fetch, in shares."""
    (old_keys, old), (new_keys, new) = holders(before), holders(after)
    cuts = sorted({*old_keys, *new_keys})
    gained = (len(new[bisect.bisect(new_keys, key) - 1] - old[bisect.bisect(old_keys, key) - 1]) for key in cuts)
    return sum(width * count for width, count in zip(widths(cuts), gained, strict=True)) / share(after)


def check(config):
    spans = list(config.spans)
    assert [span[1] for span in spans] == [span[0] for span in spans[1:] + spans[:1]]
    assert sum(widths([span[0] for span in spans])) == KEYS
    assert sorted(config.members[at].id for at in config.spans.values()) == list(config.staying)
    for first, end in spans[:3] + spans[-3:]:
        assert {config.span_of(key.to_bytes(8)) for key in (first, (end - 1) % KEYS)} == {(first, end)}
    assert largest_load(config) <= 3


@settings(deadline=None)
@given(
    st.integers(1, 40), st.lists(st.tuples(st.sampled_from("jjJlsrn"), st.integers(1, 12)), max_size=25), st.randoms()
)
def test_any_changes_leave_a_fair_ring_and_use_no_id_twice(peers, changes, rng):
    config = Config.of_roster(peers)
    ever = set(config.by_id)
    for kind, count in changes:
        before, staying = config, [each.id for each in config.members if not each.leaving]
        some = rng.sample(staying, min(count, len(staying) - 1))
        if kind == "j":
            config = joined(config, 1)
            assert moved(before, config) <= 3
        elif kind == "J":  # each asks for an id that the ring has had
            config = config.joined((rng.choice(sorted(ever)), 0, 0) for _ in range(count))
        elif kind == "l":
            config = config.changed(some, leaving=Leaving.ON_EXIT)
        elif kind == "s":
            config = config.changed(config.by_id, leaving=Leaving.NO)
        else:
            config = config.without(some if kind == "r" else staying[1:][:count])  # at random, or neighbours
        check(config)
        newcomers = config.by_id.keys() - before.by_id.keys()
        assert len(config.by_id) == len(config.members) and not newcomers & ever
        ever |= newcomers
        assert {peer for peer in range(config.next_id + 1) if config.is_former(peer)} == ever - config.by_id.keys()


def test_an_id_that_the_run_file_set_aside_is_given_once():
    config = Config((), 3, reserved=peerset.pack(peerset.of(range(3)))).joined([(1, 0, 0), (1, 0, 0), (None, 0, 0)])
    assert sorted(config.by_id) == [1, 3, 4]
    assert sorted(config.without([1]).joined([(1, 0, 0), (0, 0, 0)]).by_id) == [0, 3, 4, 5]


@pytest.mark.parametrize("step", [1, 50, 500])
@pytest.mark.parametrize("order", ["random", "neighbours", "ids"])
def test_six_hundred_shrink_to_a_hundred_and_grow_again(step, order):
    config, rng = Config.of_roster(600), Random(step)
    while len(config.members) > 100:
        ids = list(config.by_id)
        config = config.without({"random": rng.sample(ids, step), "neighbours": ids, "ids": sorted(ids)}[order][:step])
        assert largest_load(config) <= 3
    for _ in range(100):
        before, config = config, joined(config, 1)
        assert moved(before, config) <= 3
    check(joined(config, 400))


@pytest.mark.parametrize("joins_first", [True, False])
def test_every_machine_is_replaced_a_tenth_at_a_time(joins_first):
    config, old = Config.of_roster(600), Random(0).sample(range(600), 600)
    for first in range(0, 600, 60):
        tenth = old[first : first + 60]
        check(halfway := joined(config, 60) if joins_first else config.without(tenth))
        check(config := halfway.without(tenth) if joins_first else joined(halfway, 60))
        assert moved(config, joined(config, 1)) <= 3
    assert sorted(config.by_id) == list(range(600, 1200))
