"""A file that goes before any score rests on it is no change of a noisy function's data."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

import evoring
from tests.optimize import test_files_come_and_go as files
from tests.optimize.test_files_come_and_go import data, shell  # noqa: F401
from tests.optimize.test_own_files_come_and_go import passes, search


@pytest.mark.parametrize("workers", [1, 3])
def test_a_script_may_use_up_a_file(workers):
    def use():
        try:
            text = Path("once").read_text()
        except FileNotFoundError:
            return
        subprocess.run(["sh", "clean.sh", text], check=True)

    shell("echo 1 > once; echo 'rm -f once' > clean.sh; touch -d yesterday once")
    assert files.search({}, use, workers=workers).failures == 0
    assert files.search({}, use, workers=workers, evaluations=32).evaluations == 32


def test_a_script_may_use_up_a_file_in_every_evaluation():
    def read(call):
        name = min(os.listdir("queue"))
        value = float(Path("queue", name).read_text())
        shell(f"sh clean.sh {name}")
        return value

    shell("mkdir queue; for n in $(seq 100); do echo 1 > queue/$n.txt; done; echo 'rm queue/$1' > clean.sh")
    passes(read)


def test_the_leaders_are_evaluated_again_though_each_evaluator_is_new():
    def use():
        for number in range(200):
            with suppress(FileExistsError):
                os.mkdir(f"taken/{number}")
                shell(f"sh clean.sh {number} {Path('queue', str(number)).read_text()}")
                break

    shell("mkdir queue taken; for n in $(seq 0 200); do echo 1 > queue/$n; done; echo 'rm queue/$1' > clean.sh")
    found = files.search({}, use, workers=2, evaluations=8)
    assert (found.failures, sum(each.failures for each in found.reevaluated)) == (0, 0)


def sum_of_the_data(removes):
    def read(call):
        value = sum(100 * float(path.read_text()) for path in Path("data").glob("*.txt"))
        if removes(call):
            shell("sh clean.sh")
        return value

    shell("echo 'rm -f data/b.txt' > clean.sh")
    return read


def test_no_score_is_kept_of_data_that_went_during_its_first_reading():
    found = search(sum_of_the_data(lambda call: call == 1))
    assert (found.failures, {int(each.fitness) // 10 for each in found.top}) == (0, {10})


def test_data_on_which_a_score_rests_may_not_go():
    with pytest.raises(evoring.EvoringError, match=r"b\.txt changed during the search"):
        search(sum_of_the_data(lambda call: call == 2))


def test_data_on_which_a_score_of_an_earlier_call_rests_may_not_go():
    def use():
        if Path("search/inputs.jsonl").exists() and Path("resumed").exists():  # once the old scores have passed
            shell("sh clean.sh")

    shell("echo 'rm -f data/b.txt' > clean.sh")
    files.search({}, use)
    shell("touch resumed")
    with pytest.raises(evoring.EvoringError, match=r"b\.txt changed during the search"):
        files.search({}, use, evaluations=40)
