"""A noisy search keeps no score of data that was wrong, however briefly."""

import pytest

import evoring
from tests.optimize.fixtures.data_wrong_for_a_moment import (
    data,  # noqa: F401
    search,
)

KEEPING_ITS_TIME = "touch -r data then; echo {} > data; touch -r then data"


@pytest.mark.parametrize("command", ["echo {} > data", KEEPING_ITS_TIME])
def test_the_call_raises_and_is_not_resumed(command):
    with pytest.raises(evoring.EvoringError, match="data changed during the search"):
        search({}, {10: command.format(0.5), 15: command.format(100)})
    with pytest.raises(evoring.EvoringError, match="Give a new dir"):
        search({}, {})


def test_an_evaluation_under_which_it_was_changed_and_restored_is_made_again():
    try:
        result = search({10: KEEPING_ITS_TIME.format(0.5)}, {10: KEEPING_ITS_TIME.format(100)})
    except evoring.EvoringError as error:  # the launcher has looked at that very moment
        assert "data changed during the search" in str(error)
    else:
        assert result.top[0].fitness >= 100 and (result.evaluations, result.failures) == (40, 0)


@pytest.mark.parametrize("command", ["touch data", "chmod a-w data", "cp data draft; mv draft data"])
def test_a_file_whose_content_stays_the_same_is_no_change(command):
    result = search({}, dict.fromkeys(range(10, 30), command))
    assert (result.evaluations, result.failures) == (40, 0)
