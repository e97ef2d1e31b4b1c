"""A search ends if its evaluations get each other's scores through a file, and not if they only share one."""

import errno
import itertools
import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest

import evoring
from evoring import Float
from evoring.evaluate.checks import clashes

pytestmark = pytest.mark.usefixtures("in_own_folder")
UNSHARED = 12  # the first evaluations, which the other checks repeat


def search(loss, **options):
    options = {"evaluations": 60, "workers": 2, "progress": False, "dir": "search"} | options
    return evoring.minimize(loss, Float(1, 2), **options)


def is_first(name):
    try:
        os.mkdir(name)
    except FileExistsError:
        return False
    return True


def number():
    return next(each for each in itertools.count() if is_first(f"evaluation{each}"))


def simulate():
    return subprocess.check_output(["cat", "input.txt"], text=True)


def test_a_clash_is_refused_by_the_name_of_its_file_and_its_scores_are_not_used():
    def loss(x):
        if "EVORING_CHECK" in os.environ or number() < UNSHARED:
            return x
        Path("input.txt").write_text(repr(x))
        deadline = time.monotonic() + 0.3  # the other may have no job
        while (text := simulate()) in (repr(x), "") and time.monotonic() < deadline:
            time.sleep(0.01)
        return float(text or x)

    with pytest.raises(evoring.EvoringError, match=r"share 'input\.txt'.*temporary folder.*`workers=1`.*`noisy=True`"):
        search(loss, evaluations=200)
    with pytest.raises(evoring.EvoringError, match=r"each other's scores.*`start_from`"):
        evoring.load("search")
    with pytest.raises(evoring.EvoringError, match=r"each other's scores.*new dir"):
        search(loss, evaluations=200, workers=1)
    found = search(loss, evaluations=4, workers=1, start_from="search", dir="next")
    assert [each.fitness for each in found.top] == [each.structure for each in found.top]


def test_one_fluke_is_kept_out_and_ends_nothing():
    def loss(x):
        if "EVORING_CHECK" in os.environ or number() < UNSHARED:
            return x
        time.sleep(0.02)
        if Path(mine := f"claim of {os.getpid()}").exists():
            is_first("it has been claimed")
        elif is_first("a claim"):
            os.mkdir(mine)
            Path("input.txt").write_text(repr(x))
            return float(simulate())
        elif Path("it has been claimed").exists() and is_first("the fluke"):
            Path("input.txt").write_text("100")
            return float(simulate())
        return x

    found = search(loss, evaluations=150)
    assert (found.evaluations, found.failures, Path("the fluke").exists()) == (150, 0, True)
    assert [each.fitness for each in found.top] == [each.structure for each in found.top]


def test_an_evaluation_that_resumes_from_checkpoints_need_not_give_the_score_of_a_new_one():
    def loss(x):
        if "EVORING_CHECK" in os.environ or number() < UNSHARED:
            return x
        if not (checkpoint := evoring.trial().dir / "checkpoint").exists():
            checkpoint.touch()
            raise OSError(errno.EIO, "it is made again, with its checkpoints")
        Path("sim.log").write_text("resumed")
        subprocess.run(["true"], check=True)
        return x + 0.5

    found = search(loss, evaluations=24)
    assert found.failures == 0
    assert sum(each.fitness == each.structure + 0.5 for each in found.top) > 8


def dues(policy, count, seconds=2.0, is_affordable=True):
    return [at for at in range(1, count + 1) if policy.is_due(seconds, is_affordable)]


def test_the_first_results_are_repeated_and_then_one_in_a_hundred():
    assert dues(clashes.Clashes(False), 200) == [*range(1, 9), 100, 200]
    assert dues(clashes.Clashes(False), 100, 0.5) == [*range(1, 21), 100]
    assert dues(clashes.Clashes(False), 100, 0.001) == [*range(1, 65), 100]
    assert dues(clashes.Clashes(False), 100, 60) == [1, 2, 3, 100]
    assert dues(clashes.Clashes(False), 100, 3600, is_affordable=False) == [100]
    assert dues(clashes.Clashes(was_refused=True), 99, 3600, is_affordable=False) == [*range(1, 65)]


def test_misses_that_are_far_apart_are_flukes():
    policy = clashes.Clashes(False)
    assert not policy.note_miss()
    assert dues(policy, 65) == [*range(1, 65)]
    assert not policy.note_miss()
    assert dues(policy, 64)
    assert policy.note_miss()


def test_a_search_that_the_older_check_refused_for_a_clash_loads_no_wrong_score():
    Path("simulate.sh").write_text("echo $1 > $$.tmp; mv $$.tmp input.txt; sleep 0.2; cat input.txt")

    def simulated(x):
        return float(subprocess.check_output(["sh", "simulate.sh", repr(x)]))

    with suppress(evoring.EvoringError):
        evoring.minimize(simulated, Float(0, 100), evaluations=60, workers=4, progress=False, dir="search")
    with suppress(evoring.EvoringError):
        scores = [(each.structure, each.fitness) for each in evoring.load("search").top]
        assert all(x == fitness for x, fitness in scores), scores
