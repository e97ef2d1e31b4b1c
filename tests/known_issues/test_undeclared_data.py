"""Data that is neither in a snapshot nor declared. 0.3.0 handled each of these cases."""

from tests.host.support import on_uvloop
from tests.host.test_other_data import SUM, a_machine, a_noisy_run, put
from tests.host.test_outputs_beside_data import CASES
from tests.known_issues.verdict import demand, known


@known("only source scanning could show what another Python process imports")
@on_uvloop
async def test_a_module_that_only_a_python_script_imports_is_compared(tmp_path):
    put(tmp_path / "train.py", "import model"), put(tmp_path / "model.py", "print(1)")
    run = await a_noisy_run(tmp_path, 'os.popen(os.sys.executable + " -B " + "train.py").read()')
    put(tmp_path / "model.py", "print(2)")
    with a_machine(run, tmp_path) as evaluate:
        demand("model.py" in str(outcome := await evaluate()), outcome)


@known("hidden folders outside the project are taken for libraries' caches")
@on_uvloop
async def test_data_in_a_hidden_folder_outside_the_project_is_compared(tmp_path):
    put(tmp_path / ".cache" / "data" / "a.csv", "1")
    run = await a_noisy_run(home := tmp_path / "project", SUM.format("../.cache/data"))
    put(tmp_path / ".cache" / "data" / "a.csv", "2")
    with a_machine(run, home) as evaluate:
        demand("a.csv" in str(outcome := await evaluate()), outcome)


@known("native code may read the files of a listing that Python passes over")
@on_uvloop
async def test_a_second_report_beside_listed_cases_locks_nobody_out(tmp_path):
    put(tmp_path / "cases" / "case_1.txt", "1"), put(tmp_path / "cases" / "report_1.txt", "5")
    run = await a_noisy_run(tmp_path, "self.total", f"self.total = {CASES}")
    put(tmp_path / "cases" / "report_2.txt", "5")
    with a_machine(run, tmp_path) as evaluate:
        demand((outcome := await evaluate()) == 1, outcome)
