"""Files of a function that the peers of `minimize` cannot hold to a digest."""

import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from evoring import Float, minimize
from evoring.evaluate.watch.inputs import MISSING_FILES
from evoring.model.errors import InvalidInput
from tests.optimize.fixtures.unseen_files import NOISY, gains, pytestmark, shell  # noqa: F401


def demand_one_gain(gain, change):
    """The command changes the gain between two calls. The second may refuse to resume."""
    assert gains(gain, 4) == {1}
    shell(change)
    with suppress(InvalidInput):
        assert gains(gain, 8) != {1, 2}, "the scores have mixed"


def test_a_file_that_was_asked_for_after_many_others_is_a_change_once_it_exists():
    def gain(x):
        with suppress(FileExistsError):
            os.mkdir("begun")
            return 1 + any(os.path.exists(f"cached-{number}") for number in range(MISSING_FILES))
        return 1 + os.path.exists(f"part-{MISSING_FILES}")

    demand_one_gain(gain, f"touch part-{MISSING_FILES}")


def test_an_edit_of_a_file_that_only_a_program_reads_is_a_change():
    shell("echo 1 > gain")
    demand_one_gain(lambda x: int(shell("cat gai?")), "echo 2 > gain")


def test_data_that_comes_beside_outputs_while_a_program_runs_is_in_no_score(held):
    def gain(x):
        shell(f"echo 0 > data/{x}.txt")
        if int(shell("ls dat? | wc -l")) == 6:
            shell("touch now; until test -e came; do sleep 0.01; done")
        return sum(int(path.read_text()) for path in Path("data").glob("*.txt"))

    shell("mkdir data; echo 1 > data/a.txt; touch -d yesterday data/a.txt data")
    adding = "until test -e now; do sleep 0.01; done; echo 1 > data/b.txt; touch came"
    held.callback(held.enter_context(subprocess.Popen(adding, shell=True)).kill)
    with suppress(InvalidInput):
        assert gains(gain, 12) != {1, 2}, "the scores have mixed"


def test_no_structure_gets_the_score_of_another_through_the_scratch_file_of_a_program():
    def loss(x):
        """The first call reads only once another has written."""
        if not shell("mkdir first && echo yes || :"):
            shell(f"for _ in $(seq 600); do test -e first/read && break; echo {x} > scr''atch; sleep 0.05; done")
            return x
        shell(f"echo {x} > scr''atch")
        deadline = time.monotonic() + 30
        while (found := float(shell("cat scratc?") or x)) == x and time.monotonic() < deadline:
            time.sleep(0.01)
        shell("touch first/read")
        return found

    found = minimize(loss, Float(1, 2), evaluations=6, workers=2, **NOISY)
    scores = [(each.structure, each.fitness) for each in found.top]
    assert all(x == fitness for x, fitness in scores), scores


def test_an_edit_of_a_file_that_was_once_restless_is_a_change():
    def gain(x):
        """Until the edit, it waits for the file to grow."""
        text = Path("gain.txt").read_text()
        while int(text) == 1 and os.path.getsize("gain.txt") == len(text):
            time.sleep(0.01)
        return int(text)

    shell("echo 1 > gain.txt; touch -d yesterday gain.txt")
    with subprocess.Popen("while :; do echo >> gain.txt; sleep 0.02; done", shell=True) as padding:
        try:
            assert gains(gain, 4) == {1}
        finally:
            padding.kill()
    shell("echo 2 > gain.txt")
    with suppress(InvalidInput):
        assert gains(gain, 8) != {1, 2}, "the scores have mixed"


def test_an_edit_of_a_file_that_a_pattern_finds_elsewhere_is_a_change(monkeypatch):
    shell("mkdir project data; echo 1 > data/gain")
    monkeypatch.chdir("project")
    demand_one_gain(lambda x: int(shell("cat ../dat?/gain")), "echo 2 > ../data/gain")
