"""An alarm must be true, and must not come and go while nothing changes."""

import itertools
import random

import msgspec
import pytest

from evoring.model.causes import cause_of, combined, gathered
from evoring.model.views import Cause, Failure
from evoring.model.vitals import Build, Gauge, Vitals, outliers
from evoring.peer.orders import Failed
from evoring.peer.termination.silences import Silences
from evoring.peer.timesheet import Timesheet
from tests.model.fixtures.alarms import timeline


def watch(peers, evaluate, steps, every=10):
    """The alarms at each look. `evaluate(peer, step)` gives (failed, cost_s), or None for an idle peer."""
    gauges, looks = [Gauge() for _ in range(peers)], []
    for step in range(steps):
        for peer, gauge in enumerate(gauges):
            if outcome := evaluate(peer, step):
                gauge.note(*outcome)
        if step % every == 0:
            found = outliers({peer: gauge.read(Build()) for peer, gauge in enumerate(gauges)}, [])
            looks.append([(each.kind, each.peers) for each in found])
    return looks


def changes(looks):
    return [look for look, _ in itertools.groupby(looks)]


@pytest.mark.parametrize("peers", [3, 40])
@pytest.mark.parametrize("cost_s", [0.02, 60])
@pytest.mark.parametrize("share", [0.03, 0.1, 0.2, 0.4, 0.5, 0.9])
def test_peers_that_fail_alike_are_never_blamed(peers, cost_s, share):
    rng = random.Random(0)
    looks = watch(peers, lambda peer, step: (rng.random() < share, cost_s), 2000)
    assert changes(looks) == ([[], [("failing", [])]] if share > 0.33 else [[]])


@pytest.mark.parametrize("cost_s", [0.02, 0.2])
def test_a_third_that_begin_to_fail_are_reported_within_25_s(cost_s):
    rng, calm = random.Random(0), 2000
    looks = watch(3, lambda peer, step: (step > calm and rng.random() < 1 / 3, cost_s), calm + round(25 / cost_s))
    assert changes(looks) == [[], [("failing", [])]]


def test_a_failing_peer_is_named_until_it_is_mended():
    rng = random.Random(0)
    looks = watch(8, lambda peer, step: (rng.random() < (0.4 if peer == 5 and step < 1500 else 0.01), 1), 2000)
    assert changes(looks) == [[], [("failing", [5])], []]


@pytest.mark.parametrize("late", [0, 300])
def test_a_search_whose_structures_grow_costlier_calls_no_peer_slow(late):
    def evaluate(peer, step):
        made = step - late * peer
        return (False, 0.02 * 4 ** min(made // 100, 3)) if made >= 0 else None

    assert changes(watch(4, evaluate, 1500)) == [[]]


def test_a_peer_whose_islands_favour_costly_structures_is_not_slow():
    rng = random.Random(0)
    looks = watch(4, lambda peer, step: (False, 0.5 if rng.random() < (0.9 if peer == 0 else 0.25) else 0.02), 1500)
    assert changes(looks[5:]) == [[]]


def test_a_machine_that_becomes_slow_is_named_until_it_recovers():
    rng = random.Random(0)

    def evaluate(peer, step):
        is_slow = peer == 2 and 300 < step < 1500
        return None if is_slow and step % 6 else (False, rng.lognormvariate(0, 0.4) * (6 if is_slow else 1))

    assert changes(watch(4, evaluate, 2000)) == [[], [("slow", [2])], []]


@pytest.mark.parametrize(
    "error",
    [
        "FileNotFoundError: [Errno 2] No such file or directory: '/tmp/tmp{}/my out.dat'",
        "OSError: cannot read /scratch/{}/mesh",
        "OSError: cannot read C:\\runs\\{}",
        "RuntimeError: {}.npz is cut off",
        "RuntimeError: job_{} died",
        'KeyError: "{}"',
        "ValueError: bad settings {{'kind': '{}', 'sizes': [1, 2]}}",
        "ValueError: no solution for kind={}",
        "CalledProcessError: Command '['solve', '{}']' returned non-zero exit status 1.",
    ],
)
def test_one_error_with_varying_names_has_one_cause(error):
    assert len({cause_of(error.format(name)) for name in ("abc", "x9_k", "qZ-w")}) == 1


def test_different_errors_stay_apart():
    errors = ["a.Error: it's lost", "b.Error: it's lost", "a.Error: it's full", "a.Error", "timed out", "was killed"]
    assert len(set(map(cause_of, errors))) == len(errors)


def test_a_line_that_raises_with_plain_names_is_one_cause():
    def failure(name, line):
        return Failure(f"OSError: no file {name}", 0, line, 1, {0: 1}, f'  File "/a/p.py", line {line}, in evaluate')

    table = combined([failure("one", 7), failure("two", 7), failure("three", 7), failure("four", 9)])
    assert [each.count for each in table] == [3, 1]
    headlines = [Cause("OSError: no file one", 0, 1.0), Cause("KeyError: 1", 0, 1.0)]
    found = gathered({"0": msgspec.json.encode(table)}, headlines, []).causes
    assert [each.count for each in found] == [3, 1, 1]


def test_a_slow_peer_is_named_though_its_many_evaluators_have_made_the_most():
    usual, wide = Vitals(cost_ms=200, costly_ms=250, seen=500), Vitals(cost_ms=1200, seen=1500, evaluators=8)
    assert [(each.kind, each.peers) for each in outliers({0: usual, 1: wide, 2: usual}, [])] == [("slow", [1])]


@pytest.mark.parametrize("cost_s", [0.02, 0.2, 0.5])
@pytest.mark.parametrize("spread", [0.0, 0.15])
def test_a_machine_that_becomes_ten_times_slower_is_named_with_its_new_time_within_12_s(cost_s, spread):
    rng, gauges = random.Random(0), [Gauge() for _ in range(3)]
    for peer, gauge in enumerate(gauges):
        for _ in range(300 + round(12 / cost_s) * bool(peer)):
            gauge.note(False, cost_s * rng.lognormvariate(0, spread))
    spent_s = 0
    while (spent_s := spent_s + (slow_s := 10 * cost_s * rng.lognormvariate(0, spread))) < 12:
        gauges[0].note(False, slow_s)
    vitals = {peer: gauge.read(Build()) for peer, gauge in enumerate(gauges)}
    assert [(each.kind, each.peers) for each in outliers(vitals, [])] == [("slow", [0])]
    assert vitals[0].cost_ms == pytest.approx(10_000 * cost_s, rel=0.25)


UNEVEN = {
    "lognormal": lambda rng: rng.lognormvariate(0, 1.5),
    "exponential": lambda rng: rng.expovariate(0.2),
    "one in ten takes a minute": lambda rng: 60 if rng.random() < 0.1 else 0.2,
    "hours": lambda rng: rng.uniform(1800, 14400),
}


@pytest.mark.parametrize("slots", [1, 8])
@pytest.mark.parametrize("shape", UNEVEN)
def test_uneven_or_very_long_evaluations_are_not_stuck(shape, slots):
    scale = 300.0 if shape == "hours" else 1.0
    for rng in map(random.Random, range(5)):
        looks = timeline(lambda *_, rng=rng: UNEVEN[shape](rng), 1200 * scale, slots, 2 * scale)
        assert "stuck" not in {kind for look in looks.values() for kind, _ in look}


@pytest.mark.parametrize("slots", [1, 4])
def test_blocked_peers_are_named_within_10_s_each_time(slots):
    blocks = {(60, 180): [1], (200, 320): [2], (400, 520): [0, 1, 2, 3]}

    def costs(peer, began):
        return max([0.3, *(end - began for (start, end), ids in blocks.items() if start <= began and peer in ids)])

    looks = timeline(costs, 600.0, slots)
    for (start, end), ids in blocks.items():
        assert looks[start] == looks[end + 10] == []
        assert looks[start + 10] == looks[end - 2] == [("stuck", ids)]


def test_a_slowdown_that_all_peers_share_blames_none():
    rng = random.Random(0)
    looks = timeline(lambda peer, began: rng.uniform(0.15, 0.25) * (10 if began > 100 + peer else 1), 300.0)
    assert changes(looks.values()) == [[]]


def spells(looks):
    return sum(any(look) for look in changes(looks.values()))


@pytest.mark.parametrize("peers_with_them", [(0, 1, 2, 3), (2,)])
def test_long_jobs_that_come_twice_a_day_pass_for_a_block_only_twice_in_a_week(peers_with_them):
    def costs(peer, began):
        half_days, since_s = divmod(began, 43_200)
        is_due = half_days and since_s < 20 and peer == peers_with_them[int(half_days) % len(peers_with_them)]
        return 400.0 if is_due else 20.0

    assert spells(timeline(costs, 7 * 86_400.0, tick_s=60.0)) == 2


def test_rare_long_jobs_hide_no_longer_block_and_none_that_most_peers_share():
    blocks = {(100, 160): [0], (200, 260): [1], (300, 360): [2], (400, 700): [3], (800, 900): [0, 1, 2]}

    def costs(peer, began):
        return max([0.3, *(end - began for (start, end), ids in blocks.items() if start <= began and peer in ids)])

    looks = timeline(costs, 900.0)
    assert (looks[358], looks[590], looks[810]) == ([], [("stuck", [3])], [("stuck", [0, 1, 2])])


def test_jobs_that_time_out_do_not_become_rare_ones():
    silences, sheet = Silences(), Timesheet(1, 0.0)
    for time in (1000.0, 2000.0):
        sheet.note(Failed(0, "timed out after 600 s", "", 600.0))
        silences.note(time, sheet.read(time, ()), 500)
    assert silences.added_to(Vitals()).once_s == 0


def test_two_rare_long_jobs_in_a_row_are_no_slowdown():
    looks = timeline(lambda peer, began: 30.0 if peer == 1 and (began == 200 or 1000 <= began < 1060) else 2.0, 1100.0)
    assert "slow" not in {kind for look in looks.values() for kind, _ in look}
