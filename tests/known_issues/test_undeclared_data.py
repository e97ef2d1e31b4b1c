"""Data that is neither in a snapshot nor declared. 0.3.0 handled this case."""

from tests.host.support import on_uvloop
from tests.host.test_other_data import a_machine, a_noisy_run, put
from tests.host.test_outputs_beside_data import CASES
from tests.known_issues.verdict import demand, known


@known("native code may read the files of a listing that Python passes over")
@on_uvloop
async def test_a_second_report_beside_listed_cases_locks_nobody_out(tmp_path):
    put(tmp_path / "cases" / "case_1.txt", "1"), put(tmp_path / "cases" / "report_1.txt", "5")
    run = await a_noisy_run(tmp_path, "self.total", f"self.total = {CASES}")
    put(tmp_path / "cases" / "report_2.txt", "5")
    with a_machine(run, tmp_path) as evaluate:
        demand((outcome := await evaluate()) == 1, outcome)
