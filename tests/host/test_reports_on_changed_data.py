"""No evaluation is pruned by reports from before a file was put right, whoever has read that file."""

import pytest

from evoring.evaluate.project.contents import data_digest
from evoring.evaluate.trials.noted import NotedFiles
from evoring.evaluate.trials.rungs import Rungs, merge
from evoring.model.search import ProblemSettings
from tests.host.fixtures.wrong_data import READS, REPORTING, home, last_with_own_files  # noqa: F401
from tests.host.support import on_uvloop


@pytest.mark.parametrize("earlier", [100, 3])
@on_uvloop
async def test_a_report_on_wrong_data_is_no_rival_of_one_that_does_not_read_it(home, monkeypatch, earlier):  # noqa: F811
    problem = REPORTING.replace(READS, f'{READS} if job["own"] == "one" else 3')
    skill = 1 if earlier == 100 else 3  # so the first report is the better one either way
    last = await last_with_own_files(home, monkeypatch, problem, (earlier, skill, "one"), (3, 2, "other"))
    assert hasattr(last, "record") == (earlier != 3)


def test_cleared_reports_stay_cleared_and_later_ones_count(tmp_path):
    def evaluator(*names):
        inputs = {"": "code"} | {name: data_digest(str(tmp_path / name))[:16] for name in names}
        return Rungs(tmp_path / "rungs", 1, lambda: inputs, NotedFiles(ProblemSettings(directory=str(tmp_path))))

    for name in (names := [f"{each:02}" for each in range(40)]):
        (tmp_path / name).write_text("wrong")
    first, other = evaluator(*names), evaluator("00")
    assert first.passes("a", b"1", 1, 100.0) and not other.passes("b", b"2", 1, 1.0)
    sent = merge(tmp_path / "rungs", [])
    (tmp_path / "39").write_text("right")
    assert other.passes("c", b"3", 1, 2.0)
    merge(tmp_path / "rungs", sent)
    first.passes("d", b"4", 1, 0.0)  # it has not read that file again, and may never
    assert [each.id for each in other.read("0")] == ["c", "d"]
