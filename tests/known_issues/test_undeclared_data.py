"""Data that is neither in a snapshot nor declared."""

from tests.host.fixtures.changing_inputs import PROBLEM
from tests.host.fixtures.other_data import a_machine, a_noisy_run, put
from tests.host.fixtures.outputs_beside_data import CASES
from tests.host.fixtures.wrong_data import READS, REPORTING, cut_short, home, last_with_own_files, resumed  # noqa: F401
from tests.host.support import on_uvloop
from tests.known_issues.verdict import demand, known


@known("an evaluation resumes before it shows whether native code reads the new file")
@on_uvloop
async def test_a_second_report_beside_listed_cases_costs_no_checkpoints(home):  # noqa: F811
    put(home / "cases" / "case_1.txt", "1"), put(home / "cases" / "report_1.txt", "5")
    first = f"import glob; cases = {CASES}; trial = evoring.trial()"
    (home / "sum.py").write_text(PROBLEM.replace("trial = evoring.trial()", first).replace(READS, "cases"))
    await cut_short(home)
    put(home / "cases" / "report_2.txt", "5")
    demand((outcome := await resumed(home)) == (3, 1), outcome)


@known("a file that a program rewrites looks like data that has changed")
@on_uvloop
async def test_a_named_file_that_another_program_rewrites_costs_no_checkpoints(home):  # noqa: F811
    rewrites = 'os.system("date +%N | tee " + "last.txt"); saved.write_text'
    (home / "sum.py").write_text(PROBLEM.replace("saved.write_text", rewrites))
    (home / "last.txt").write_text("none")
    await cut_short(home)
    demand((outcome := await resumed(home)) == (3, 1), outcome)


@known("a named file that grows while the evaluation runs, or just after its kill, looks like its log")
@on_uvloop
async def test_rows_that_are_added_to_a_named_file_at_the_kill_cost_the_checkpoints(home):  # noqa: F811
    (home / "rows").write_text("1\n")
    (home / "sum.py").write_text(PROBLEM.replace("done, total =", "os.system('wc rows'); done, total ="))
    await cut_short(home)
    (home / "rows").write_text("1\n2\n")
    for each in home.glob("trials/*/alive"):
        each.touch()  # however long this test has taken since the kill
    demand((outcome := await resumed(home)) == (3, 0), outcome)


@known("once any process has read a report, it may be a case that native code reads")
@on_uvloop
async def test_a_second_report_that_the_user_reads_stops_no_noisy_run(tmp_path):
    put(tmp_path / "cases" / "case_1.txt", "1"), put(tmp_path / "cases" / "report_1.txt", "5")
    with a_machine(await a_noisy_run(tmp_path, CASES), tmp_path) as evaluate:
        assert await evaluate() == 1
        put(tmp_path / "cases" / "report_2.txt", (tmp_path / "cases" / "report_1.txt").read_text())
        demand((found := await evaluate()) == 1, found)


@known("an evaluator compares a report only by the files that it has read itself")
@on_uvloop
async def test_a_report_on_wrong_data_is_no_rival_of_one_that_does_not_read_it(home, monkeypatch):  # noqa: F811
    problem = REPORTING.replace(READS, f'{READS} if job["own"] == "one" else 3')
    last = await last_with_own_files(home, monkeypatch, problem, (100, 1, "one"), (3, 2, "other"))
    demand(hasattr(last, "record"), last)


@known("a file that only peers have noted may be a cache of theirs")
@on_uvloop
async def test_a_machine_that_lacks_a_file_which_init_did_not_see_is_refused(tmp_path):
    put(tmp_path / "gain", "1")
    run = await a_noisy_run(tmp_path, '"late" in structure and os.path.exists("gain") and Path("gain").read_text()')
    with a_machine(run, tmp_path) as evaluate:
        assert await evaluate(late=1) == 1
        (tmp_path / "gain").unlink()
        demand(await evaluate(late=2) != 0, "it does without")
