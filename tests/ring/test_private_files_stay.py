"""A search that needs a private file works on its own machine, and sends the file nowhere."""

import subprocess
import sys

import pytest
from msgspec.structs import replace

from evoring.launch.addresses import reserve
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run, with_directory
from evoring.results.trial import run_trial
from tests.ring.fixtures.fitness import search_of
from tests.ring.harness import contents, evoring

CALL = """\
import sys, evoring

def loss(x):
    return x + len(open("login.txt").read())

options = {"ignore": sys.argv[3:], "listen": sys.argv[2], "dir": sys.argv[1]}
evoring.minimize(loss, evoring.Float(0, 1), evaluations=6, workers=1, **options)
"""


def has_it(folder):
    return any(b"hunter2" in each for each in contents(folder).values())


def put_login(project):
    (project / "login.txt").write_text("hunter2")
    (project / "login.txt").chmod(0o600)


def test_a_run_reads_it_and_neither_a_backup_nor_a_fork_holds_it(tmp_path):
    search, ring = search_of(project := tmp_path / "project"), ("--dir", tmp_path / "ring")
    search.write_text(search.read_text() + "evaluations = 4\n")
    (project / "shape.py").write_text("def height(x):\n    return len(open('login.txt').read()) - x\n")
    (project / "hill.py").chmod(0o644)
    put_login(project)
    assert 'ignore = ["!login.txt"]' in evoring("run", search, "--peers", 1, *ring).stderr
    evoring("backup", *ring, "--out", tmp_path / "safe")
    evoring("run", "--from", tmp_path / "ring", "--dir", tmp_path / "fork")
    assert not any(has_it(tmp_path / each) for each in ("ring", "safe", "fork"))
    search.write_text(search.read_text().replace("[problem]", '[problem]\nignore = ["!login.txt"]'))
    evoring("update", *ring, "--same-fitness")
    evoring("backup", *ring, "--out", tmp_path / "safe")
    assert has_it(tmp_path / "safe")


def test_a_call_ships_it_only_while_it_is_named(tmp_path, held):
    (project := tmp_path / "project").mkdir()
    (project / "call.py").write_text(CALL)
    (project / "call.py").chmod(0o644)
    put_login(project)

    def call(*ignore):
        command = sys.executable, "call.py", tmp_path / "ring", f"127.0.0.1:{reserve('127.0.0.1', 0, held)}", *ignore
        done = subprocess.run(command, cwd=project, capture_output=True, text=True, timeout=120)
        assert done.returncode == 0, done.stderr
        return done.stderr

    call("!login.txt")
    assert has_it(tmp_path / "ring")
    assert 'ignore = ["!login.txt"]` to the call' in call()
    assert not has_it(tmp_path / "ring")


@pytest.mark.parametrize("read", ["os.path.exists(T) and len(open(T).read())", "sum(map(len, glob.glob(T[:3] + '*')))"])
def test_no_score_counts_without_it_on_another_machine(tmp_path, read):
    search = search_of(project := tmp_path / "project")
    (project / "shape.py").write_text(f"import glob, os\nT = 'login.txt'\ndef height(x):\n    return x + ({read})\n")
    (project / "hill.py").chmod(0o644)
    put_login(project)
    evoring("init", search, "--out", tmp_path / "run.toml")
    elsewhere = with_directory(load_run(tmp_path / "run.toml"), str(tmp_path / "none"))
    if "open" in read:
        with pytest.raises(InvalidInput, match=r"login\.txt, which is private"):
            run_trial(elsewhere, 1, 0, lambda attempt: None)
    elsewhere = replace(elsewhere, reference=replace(elsewhere.reference, files={}))  # as if few structures read it
    attempts = run_trial(elsewhere, 4, 0, lambda attempt: None).attempts
    assert [each.fitness for each in attempts] == [None] * 4
    assert 'ignore = ["!login.txt"]' in attempts[-1].error


def test_nor_after_an_edit_of_it_until_that_is_undone(tmp_path):
    search = search_of(project := tmp_path / "project")
    (project / "shape.py").write_text("def height(x):\n    return len(open('login.txt').read()) - x\n")
    (project / "hill.py").chmod(0o644)
    put_login(project)
    evoring("init", search, "--out", tmp_path / "run.toml")
    for text, counts in (("hunter22", False), ("hunter2", True)):
        (project / "login.txt").write_text(text)
        (attempt,) = run_trial(load_run(tmp_path / "run.toml"), 1, 0, lambda attempt: None).attempts
        assert (attempt.fitness is not None) == counts, attempt.error
