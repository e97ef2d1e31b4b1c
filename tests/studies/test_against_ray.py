"""The parts of the comparison with Ray that need no Ray."""

from math import inf

import pytest

from evoring.proving.check.goodput import Window
from evoring.proving.history import Evaluation
from studies.against_ray.checkpoints import Checkpoint, Log
from studies.against_ray.goodput import shares


def test_only_the_first_saved_result_of_an_id_is_kept():
    def evaluation(begin, pid, id):
        return Evaluation(begin, begin + 2, 0, pid, id, "new", 1.0, 2.0)

    log = [evaluation(-1, 1, "a"), evaluation(1, 1, "b"), evaluation(6, 2, "b"), evaluation(8, 2, "a")]
    found = shares(log, {("a", 1), ("b", 2), ("a", 2)}, [Window(-5, 3), Window(5, inf)], Window(0, 10))
    assert found == pytest.approx({"kept": 3 / 8, "rolled back": 2 / 8, "repeated": 2 / 8})


def test_a_half_written_checkpoint_is_cut_off(tmp_path):
    first, second, third = (Checkpoint([(id, 1)]) for id in "abc")
    log = Log(tmp_path / "log")
    log.replace(first)
    log.append(second)
    (tmp_path / "log").write_bytes((tmp_path / "log").read_bytes()[:-1])
    log = Log(tmp_path / "log")
    assert list(log.replay()) == [first]
    log.append(third)
    assert list(Log(tmp_path / "log").replay()) == [first, third]
