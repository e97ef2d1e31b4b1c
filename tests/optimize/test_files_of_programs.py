"""What `minimize` learns of the files of programs must catch changed data, and leave sound functions alone."""

import sqlite3
import time
from contextlib import closing, nullcontext
from pathlib import Path

import msgspec
import pytest

from evoring import Float, minimize
from evoring.host.folder import FUNCTION
from evoring.model.errors import InvalidInput
from tests.optimize.fixtures.draws import is_a_draw
from tests.optimize.fixtures.unseen_files import NOISY, gains, pytestmark, shell  # noqa: F401


@pytest.mark.parametrize("command", ["cat data/deep/*", "cat ../outer/gain", "grep -rh . ../outer"])
def test_a_doubt_about_data_ends_when_it_is_restored_or_vouched_for(command, monkeypatch):
    def loss(x):
        return x + int(shell(command)) / 1e9

    shell("mkdir -p outer project/data/deep")
    monkeypatch.chdir("project")
    write = "echo {} | tee data/deep/gain ../outer/gain; sleep 0.02".format
    shell(write(1))
    minimize(loss, Float(0, 1), evaluations=2, workers=1, **NOISY)
    shell(write(2))
    with pytest.raises(InvalidInput, match="gain is not as it was") as refusal:
        minimize(loss, Float(0, 1), evaluations=3, workers=1, **NOISY)
    shell(write(1))
    assert minimize(loss, Float(0, 1), evaluations=3, workers=1, **NOISY).evaluations == 3
    shell(write(2))
    for version in (str(refusal.value).split('"')[1], None):
        assert minimize(loss, Float(0, 1), evaluations=4, workers=1, version=version, **NOISY).evaluations == 4


def test_data_of_a_program_that_is_edited_during_the_call_is_in_no_score():
    def gain(x):
        if int(shell("echo >> calls; wc -l < calls")) == 5:
            shell("echo 2 > gai''n")
        return int(shell("cat gai?"))

    shell("echo 1 > gain; sleep 0.02")
    with pytest.raises(InvalidInput, match="gain changed during the search"):
        gains(gain, 8)
    shell("echo 1 > gain")
    assert gains(gain, 8) == {1}


def test_its_logs_and_scratch_files_and_the_users_other_files_raise_no_doubt():
    def gain(x):
        return int(
            shell(f"test -e begun && cat log > /dev/null; touch begun; echo {x} >> log; echo 1 > scratch; cat scratch")
        )

    shell("echo old | tee log scratch notes; sleep 0.02")
    assert gains(gain, 4) == {1}
    shell("echo new | tee notes plot.png; rm log scratch")
    assert gains(gain, 8) == {1}


def test_programs_that_rewrite_files_of_their_own_do_not_go_on_taking_turns():
    def loss(x):
        shell("echo 0 > $$.txt; echo 1 > $$.txt; cat $$.txt; sleep 0.1")
        return x

    last = minimize(loss, Float(0, 1), evaluations=24, workers=2, **NOISY).history()[-12:]
    assert (last["time"].diff() < last["cost_s"].shift()).any()


def test_data_that_is_added_after_a_power_cut_in_the_first_call_is_a_doubt():
    def gain(x):
        """It keeps the folder's record as the third evaluation finds it."""
        with open("calls", "a") as calls:
            if calls.write("x") and calls.tell() == 3:
                shell(f"for _ in $(seq 200); do grep -q '\"a.txt' ?/{FUNCTION} && break; sleep 0.05; done")
                shell(f"cp ?/{FUNCTION} kept")
        Path("data/last.txt").write_text("0")
        return sum(int(path.read_text()) for path in Path("data").glob("*.txt"))

    shell("mkdir data; echo 1 > data/a.txt")
    time.sleep(0.02)
    assert gains(gain, 4) == {1}
    Path("a", FUNCTION).write_bytes(kept := Path("kept").read_bytes())
    assert msgspec.json.decode(kept)["scratch"]
    shell("echo 1 > data/b.txt")
    with pytest.raises(InvalidInput, match=r"data/b\.txt has come"):
        gains(gain, 8)


@pytest.mark.parametrize(
    ("before", "step"),
    [
        (":", "test $n = 2 && echo 2 > gain0; cat gain0"),
        (":", "test $n = 6 && echo 2 | tee gain? > /dev/null; cat gain$((n % 2))"),
        (":", "test $n = 2 && touch gain0; test $n = 7 && echo 2 > gain0; cat gain0"),
        (":", "test $n = 1 && touch gain0; test $n = 7 && echo 2 > gain0; cat gain0"),
        ("mv gain0 ..; ln -s ../gain0", "test $n = 6 && echo 2 > ../new && mv ../new ../gain0; cat gain0"),
    ],
    ids=["early", "not always read", "touched before", "touched at once", "behind a link"],
)
def test_no_circumstance_excuses_an_edit_during_the_call(before, step, monkeypatch):
    def gain(x):
        return int(
            shell(("n=0; " if is_a_draw() else "echo >> calls; n=$(wc -l < calls); ") + step.replace("gain", "gai''n"))
        )

    shell("mkdir project")
    monkeypatch.chdir("project")
    shell(f"echo 1 | tee gain0 gain1; {before}; sleep 0.02")
    with pytest.raises(InvalidInput, match="gain0 changed during the search"):
        gains(gain, 10)
    assert shell("cat gain0") == "2\n"
    with pytest.raises(InvalidInput, match="is not as it was"):
        gains(gain, 10)
    shell("echo 1 | tee gain0 gain1")
    assert gains(gain, 10) == {1}


def test_notes_that_are_edited_and_read_during_the_call_do_not_end_it():
    def gain(x):
        shell("echo >> calls; case $(wc -l < calls) in 2) cat note?;; 4|6) echo >> no''tes; cat note?;; esac")
        return 1

    shell("echo > notes; sleep 0.02")
    assert gains(gain, 8) == {1}


@pytest.mark.parametrize("is_edited_later", [False, True])
def test_a_database_that_the_function_writes_until_a_kill_is_no_doubt(is_edited_later):
    def gain(x):
        """It keeps the folder's record as the third evaluation finds it."""
        with closing(sqlite3.connect("log.db", isolation_level=None)) as log:
            log.execute("create table if not exists t(x)")
            time.sleep(0.02)
            if log.execute("insert into t values(0)").lastrowid == 3:
                shell(f"for _ in $(seq 200); do grep -q 'log[.]db.:.[0-9a-f]*:' ?/{FUNCTION} && break; sleep .05; done")
                shell(f"cp ?/{FUNCTION} kept")
        time.sleep(0.02)
        return 1

    assert gains(gain, 5) == {1}
    Path("a", FUNCTION).write_bytes(Path("kept").read_bytes())
    if is_edited_later:
        shell("sleep 2.5; echo >> log.db")
    with pytest.raises(InvalidInput, match=r"log\.db is not as it was") if is_edited_later else nullcontext():
        assert gains(gain, 8) == {1}
