"""Data that is neither in a snapshot nor declared. 0.3.0 handled each of these cases."""

from pathlib import Path

import pytest

from tests.host import test_other_data
from tests.host.support import on_uvloop
from tests.host.test_changing_inputs import PROBLEM, a_pool, put, through
from tests.host.test_other_data import a_machine, a_noisy_run
from tests.host.test_outputs_beside_data import CASES
from tests.host.test_trial import job
from tests.host.test_wrong_data import READS, cut_short, home, resumed  # noqa: F401
from tests.known_issues.verdict import demand, known
from tests.optimize import test_files_come_and_go as files
from tests.optimize import test_own_files_come_and_go as own_files
from tests.optimize.test_files_come_and_go import shell
from tests.optimize.test_hidden_changes import says_changed

OLD_DATA = "mkdir data; echo 1 > data/a.txt; echo 2 > data/b.txt; touch -d yesterday data/* data"


@known("a file that is open for update counts as an output once it changes under an evaluation")
@on_uvloop
async def test_checkpoints_are_held_to_data_that_is_opened_for_update(home):  # noqa: F811
    (home / "sum.py").write_text(PROBLEM.replace(READS, 'open(Path("data", "value"), "r+").read()'))
    with a_pool(home) as pool:
        pool.submit([job(waits=True)])
        await through(home, 5)
    put(home, 1)
    demand((found := await resumed(home)) == (3, 0), found)


@known("a file that is only named to a program is not compared")
@on_uvloop
async def test_checkpoints_are_held_to_named_data_that_another_program_reads(home):  # noqa: F811
    (home / "sum.py").write_text(PROBLEM.replace(READS, 'os.popen("cat " + "data/value").read()'))
    put(home, 5)
    await cut_short(home)
    put(home, 1)
    demand((found := await resumed(home)) == (3, 0), found)


@known("Python does not open the file during the evaluation")
@on_uvloop
@pytest.mark.parametrize(
    ("value", "loading"),
    [
        ('os.popen("cat " + "a").read()', "pass"),
        ('os.popen("sh run.sh").read()', "pass"),
        ("self.data[:]", 'self.data = mmap.mmap(os.open("a", os.O_RDONLY), 0, access=mmap.ACCESS_READ)'),
    ],
    ids=["command", "script", "mapped"],
)
async def test_a_named_or_mapped_file_that_changes_under_a_worker_stops_it(tmp_path, value, loading):
    test_other_data.put(tmp_path / "a", "1"), test_other_data.put(tmp_path / "run.sh", 'cat "a"')
    (tmp_path / "a").chmod(0o644 if "mmap" in loading else 0o444)  # or it might be an output
    with a_machine(await a_noisy_run(tmp_path, value, loading), tmp_path) as evaluate:
        assert [await evaluate() for _ in range(3)] == [1, 1, 1]
        (tmp_path / "a").chmod(0o644), test_other_data.put(tmp_path / "a", "2")
        demand("It differs in a." in str(outcome := await evaluate()), outcome)


@known("a listing is compared only for the kinds of file that were read in it")
@pytest.mark.usefixtures("in_own_folder")
def test_a_noisy_call_notices_data_in_a_new_subfolder():
    shell(OLD_DATA)
    adds = "mkdir data/d; echo 3 > data/d/c.txt; touch -d yesterday data/d/c.txt"
    demand(says_changed(files.search, {10: adds}), "it returned")


@known("a file that goes during a call counts as used up")
@pytest.mark.usefixtures("in_own_folder")
def test_data_that_has_outlasted_a_program_that_was_given_it_may_not_go():
    def read(call):
        value = float(Path("data/a.txt").read_text()) if call == 1 else 1
        shell({1: "cat data/a.txt", 10: "rm data/a.txt"}.get(call, "true"))
        return value

    shell(OLD_DATA)
    demand(says_changed(own_files.search, read), "it returned")


@known("a listing counts every file with the ending of one that was read")
@on_uvloop
async def test_reports_beside_cases_that_the_constructor_lists_lock_nobody_out(tmp_path):
    test_other_data.put(tmp_path / "cases" / "case_1.txt", "1")
    run = await a_noisy_run(tmp_path, "self.total", f"self.total = {CASES}")
    test_other_data.put(tmp_path / "cases" / "report_1.txt", "5")
    with a_machine(run, tmp_path) as evaluate:
        demand((outcome := await evaluate()) == 1, outcome)


@known("a listing counts every file with the ending of one that was read")
@on_uvloop
async def test_reports_beside_listed_cases_cost_no_checkpoints(home):  # noqa: F811
    test_other_data.put(home / "cases" / "case_1.txt", "1")
    first = f"import glob; cases = {CASES}; trial = evoring.trial()"
    (home / "sum.py").write_text(PROBLEM.replace("trial = evoring.trial()", first).replace(READS, "cases"))
    await cut_short(home)
    test_other_data.put(home / "cases" / "report_1.txt", "5")
    demand((found := await resumed(home)) == (3, 1), found)
