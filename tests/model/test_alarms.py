"""An alarm must be true, and must not come and go while nothing changes."""

import itertools
import random

import msgspec
import pytest

from evoring.model.causes import cause_of, combined, gathered
from evoring.model.views import Cause, Failure
from evoring.model.vitals import Build, Gauge, Vitals, outliers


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
