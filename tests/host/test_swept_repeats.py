"""A kill during a repeat leaves that repeat's checkpoints behind."""

import pytest

from evoring.evaluate.trials import checkpoints


@pytest.mark.parametrize("is_finished", [False, True])
def test_they_go_at_the_finish_and_those_of_a_training_stay(tmp_path, is_finished):
    names = ["ab", f"ab{checkpoints.CHECK}2-code"]
    for name in names:
        checkpoints.Checkpoints(tmp_path / name).close(keep=True)
    checkpoints.sweep(tmp_path, is_finished)
    assert sorted(each.name for each in tmp_path.iterdir()) == names[: 2 - is_finished]
