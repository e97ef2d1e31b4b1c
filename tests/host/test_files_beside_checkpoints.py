"""A report beside the data, or an output that a command names, costs no checkpoints. Data that looks like one does."""

import pytest

from tests.host.fixtures.changing_inputs import PROBLEM, a_pool
from tests.host.fixtures.other_data import a_machine, a_noisy_run, put
from tests.host.fixtures.outputs_beside_data import CASES
from tests.host.fixtures.trial import job
from tests.host.fixtures.wrong_data import READS, cut_short, home, resumed
from tests.host.support import on_uvloop, until

__all__ = ["home"]


@on_uvloop
async def test_a_second_report_beside_listed_cases_costs_no_checkpoints(home):
    put(home / "cases" / "case_1.txt", "1"), put(home / "cases" / "report_1.txt", "5")
    first = f"import glob; cases = {CASES}; trial = evoring.trial()"
    (home / "sum.py").write_text(PROBLEM.replace("trial = evoring.trial()", first).replace(READS, "cases"))
    await cut_short(home)
    put(home / "cases" / "report_2.txt", "5")
    assert await resumed(home) == (3, 1)


@on_uvloop
async def test_a_named_file_that_another_program_rewrites_costs_no_checkpoints(home):
    rewrites = 'os.system("date +%N | tee " + "last.txt"); saved.write_text'
    (home / "sum.py").write_text(PROBLEM.replace("saved.write_text", rewrites))
    (home / "last.txt").write_text("none")
    await cut_short(home)
    assert await resumed(home) == (3, 1)


@on_uvloop
async def test_a_second_report_that_the_user_reads_stops_no_noisy_run(tmp_path):
    put(tmp_path / "cases" / "case_1.txt", "1"), put(tmp_path / "cases" / "report_1.txt", "5")
    with a_machine(await a_noisy_run(tmp_path, CASES), tmp_path) as evaluate:
        assert await evaluate() == 1
        put(tmp_path / "cases" / "report_2.txt", (tmp_path / "cases" / "report_1.txt").read_text())
        assert await evaluate() == 1


FIRST = 'import ctypes, glob; names = sorted(glob.glob("cases/*.txt")); Path(names[0]).read_text()'
ALL = {
    "native": "sum((c := ctypes.CDLL(None)).close(c.open(each.encode(), 0)) + 1 for each in names)",
    "program": 'os.popen("cat cases/* | wc -c").read()',
    "Python": "sum(int(Path(each).read_text()) for each in names)",
}


@pytest.mark.parametrize("is_before_the_folder", [False, True])
@pytest.mark.parametrize("reader", ALL)
@on_uvloop
async def test_a_new_case_costs_the_checkpoints_although_python_reads_only_one_at_first(
    home, reader, is_before_the_folder
):
    put(home / "cases" / "1.txt", "1"), put(home / "cases" / "2.txt", "1")
    first = f"{FIRST}; cases = {is_before_the_folder} and {ALL[reader]}; trial = evoring.trial()"
    problem = PROBLEM.replace("trial = evoring.trial()", first).replace(READS, f"cases or {ALL[reader]}")
    (home / "sum.py").write_text(problem)
    await cut_short(home)
    put(home / "cases" / "3.txt", "1")
    assert await resumed(home) == (9, 0)


@on_uvloop
async def test_a_named_file_that_is_edited_after_its_program_has_read_it_costs_the_checkpoints(home):
    (home / "sum.py").write_text(PROBLEM.replace(READS, 'os.popen("cat " + "gain").read()'))
    put(home / "gain", "5")
    with a_pool(home) as pool:
        pool.submit([job(waits=True)])
        await until((home / "at-1").exists)
        put(home / "gain", "1")
        (home / "hold-1").unlink()
        await until((home / "at-2").exists)
    assert await resumed(home) == (3, 0)
