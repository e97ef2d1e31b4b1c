"""A noisy search keeps no score of data that was wrong, however briefly."""

import random
import subprocess
from pathlib import Path

import pytest

import evoring

KEEPING_ITS_TIME = "touch -r data then; echo {} > data; touch -r then data"


def shell(command):
    subprocess.run(command, shell=True, check=True)


def search(before, after):
    """The commands are run around that call's reading of the data, as if by another program."""

    def loss(x):
        with Path("calls").open("a") as calls:
            calls.write("x")
            call = calls.tell()
        with Path("data").open() as data:
            if call in before:
                shell(before[call])
            value = float(data.read())
        if call in after:
            shell(after[call])
        return value + x + random.random() / 100

    return evoring.minimize(loss, evoring.Float(0, 1), evaluations=40, workers=1, noisy=True, dir="search")


@pytest.fixture(autouse=True)
def data(in_own_folder):
    shell("echo 100 > data; touch -d yesterday data")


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
