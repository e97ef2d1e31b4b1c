"""The files that a noisy function makes and removes are no change of its data, whatever tool it uses."""

import os
import random
import shutil
import time
from pathlib import Path

import pytest

import evoring
from tests.optimize.fixtures import draws
from tests.optimize.fixtures.files_come_and_go import data, shell  # noqa: F401

EVALUATIONS = 12


def search(read, **options):
    def loss(x):
        with Path("calls").open("a") as calls:
            calls.write("x")
            call = calls.tell()
        value = read(call)
        time.sleep(0.01)  # a tick of the clock of files
        return value + x + random.random() / 100

    options = {"inputs": [], **options, "evaluations": EVALUATIONS, "workers": 1, "noisy": True, "dir": "search"}
    return evoring.minimize(loss, evoring.Float(0, 1), **options)


def passes(read):
    assert (search(read).failures, evoring.load("search").evaluations) == (0, EVALUATIONS)
    assert search(read).evaluations == EVALUATIONS


def copy_by_a_program(source, case):
    shell(f"cp -a {source} {case}")


@pytest.mark.parametrize(
    ("copy", "remove"),
    [
        (shutil.copytree, lambda call: shutil.move(f"case{call}", f"done{call}")),
        (shutil.copytree, lambda call: shell(f"rm -r case{call}")),
        (copy_by_a_program, lambda call: shell(f"rm -rf case{call - 1}")),
    ],
)
def test_a_copy_of_a_template_may_go(copy, remove):
    def read(call):
        copy("data", f"case{call}")
        value = float(Path(f"case{call}/a.txt").read_text())
        remove(call)
        return value

    passes(read)


@pytest.mark.parametrize(
    "remove",
    [
        lambda case: os.rename(case, f"{case}.done"),
        lambda case: shell(f"rm {case}/a.txt"),
        lambda case: shell(f"rm {case}/*"),
    ],
)
def test_it_may_use_up_files_that_are_older_than_the_call(remove):
    def read(call):
        (name,) = os.listdir(f"case{call}")
        value = float(Path(f"case{call}", name).read_text())
        remove(f"case{call}")
        return value

    shell("for n in $(seq 250); do mkdir case$n; echo 1 > case$n/a.txt; done")
    passes(read)


@pytest.mark.parametrize("lists_first", [True, False])
def test_it_may_derive_files_beside_its_data(lists_first):
    def read(call):
        name = f"derived{call % 4}.txt"
        if lists_first and name not in os.listdir("data"):
            os.mknod(f"data/{name}")  # which Python does not announce, like a library's own write
        elif not Path("data", name).exists():
            shell(f"touch data/{name}")
        names = ["a.txt", name] if lists_first else os.listdir("data")
        return min(1, sum(len(Path("data", each).read_text()) for each in names))

    passes(read)


@pytest.mark.parametrize("options", [{}, {"reevaluations": 0}])
def test_data_that_has_outlasted_a_program_that_was_given_it_may_not_go(options):
    def read(_):
        call = draws.calls("searched")
        value = float(Path("data/a.txt").read_text()) if call == 2 else 1  # the first is made again
        shell({2: "cat data/a.txt", 10: "rm data/a.txt"}.get(call, "true"))
        return value

    with pytest.raises(evoring.EvoringError, match=r"a\.txt changed during the search"):
        search(read, **options)
