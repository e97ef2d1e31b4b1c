"""Evaluations that share a file under a lock of their own are left to it, and those without are told the cause."""

import multiprocessing
import os
import random
import time
from pathlib import Path

import pytest

import evoring
from evoring import Float


def test_each_is_made_once_and_gets_its_own_score():
    lock = multiprocessing.Lock()

    def fold(x):
        assert lock.acquire(timeout=60)
        try:
            Path("input.txt").write_text(repr(x))
            return float(Path("input.txt").read_text())
        finally:
            lock.release()

    def loss(point):
        if "EVORING_CHECK" not in os.environ:
            os.mkdir(repr(point["x"]))  # fails the second time
        first = fold(point["x"])
        time.sleep(0.05)
        return (first + fold(point["x"])) / 2

    found = evoring.minimize(loss, {"x": Float(1, 2)}, evaluations=20, workers=2, progress=False)
    assert (found.evaluations, found.failures) == (20, 0)
    assert [each.fitness for each in found.top] == [each.structure["x"] for each in found.top]


def test_the_advice_for_varying_scores_names_a_shared_file_before_noise():
    with pytest.raises(evoring.EvoringError, match=r"file of the same name.*temporary folder.*noisy=True"):
        evoring.minimize(lambda point: random.random(), {"x": Float(1, 2)}, evaluations=20, progress=False)
