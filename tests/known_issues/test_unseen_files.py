"""Files of a function that `minimize` does not watch."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

from evoring.evaluate.watch import openings
from evoring.model.errors import InvalidInput
from tests.known_issues.fixtures.edits_during_a_call import calls
from tests.known_issues.verdict import demand, known
from tests.optimize.fixtures.code_of_programs import EDIT, by_its_own_path
from tests.optimize.fixtures.native_files import natively
from tests.optimize.fixtures.unseen_files import gains, pytestmark, shell  # noqa: F401


@known("inotify covers only the working folder, and what a command names")
def test_an_edit_of_a_file_that_a_program_finds_elsewhere_is_a_change(monkeypatch):
    def gain(x):
        return int(shell("name=data; cat ../$name/gain"))

    shell("mkdir project data; echo 1 > data/gain")
    monkeypatch.chdir("project")
    assert gains(gain, 4) == {1}
    shell("echo 2 > ../data/gain")
    with suppress(InvalidInput):
        demand(gains(gain, 8) != {1, 2}, "the scores have mixed")


@known("without bytecode, only a read in each evaluation tells an import from the user's look at the file")
def test_an_edit_of_a_module_that_a_python_with_its_own_path_imports_now_and_then_is_a_change(monkeypatch):
    def gain(x):
        return by_its_own_path(x) if calls() % 2 else int(shell("echo 0"))

    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    shell("echo 'gain = 1' > model.py; sleep 0.02")
    assert gains(gain, 4) == {0, 1}
    shell(EDIT)
    try:
        demand(not gains(gain, 8) >= {1, 2}, "the scores have mixed")
    except InvalidInput as refusal:
        assert "model.py is not as it was" in str(refusal)


@known("fanotify does not tell a child's read from a stranger's")
def test_an_edit_of_a_file_that_native_code_reads_in_a_child_is_a_change():
    def gain(x):
        child = os.fork() or os._exit(natively("gain"))
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])

    shell("echo 1 > gain; sleep 0.02")
    assert gains(gain, 4) == {1}
    shell("echo 2 > gain")
    try:
        demand(gains(gain, 8) != {1, 2}, "the scores have mixed")
    except InvalidInput as refusal:
        assert "gain is not as it was" in str(refusal)


@known("nothing else shows what native code reads")
def test_an_edit_of_a_native_librarys_data_is_a_change_without_fanotify(monkeypatch):
    def gain(x):
        return natively("gain")

    monkeypatch.setattr(openings._libc, "fanotify_init", lambda *_: -1)
    shell("echo 1 > gain; sleep 0.02")
    assert gains(gain, 4) == {1}
    shell("echo 2 > gain")
    with suppress(InvalidInput):
        demand(gains(gain, 8) != {1, 2}, "the scores have mixed")


@known("it comes while the program runs, as that program's own files do")
def test_data_that_is_added_beside_the_unnamed_outputs_of_a_program_is_a_change(held):
    def gain(x):
        shell("cd data; echo 0 > $(date +%s%N).txt")
        if int(shell("ls dat? | wc -l")) == 6:
            shell("touch now; until test -e came; do sleep 0.01; done")
        return sum(int(path.read_text()) for path in Path("data").glob("*.txt"))

    shell("mkdir data; echo 1 > data/a.txt; sleep 0.02")
    adding = "until test -e now; do sleep 0.01; done; echo 1 > data/b.txt; touch came"
    held.callback(held.enter_context(subprocess.Popen(adding, shell=True)).kill)
    with suppress(InvalidInput):
        demand(gains(gain, 12) != {1, 2}, "the scores have mixed")
