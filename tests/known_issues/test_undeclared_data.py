"""Data that is neither in a snapshot nor declared."""

from tests.host.fixtures.changing_inputs import PROBLEM
from tests.host.fixtures.other_data import a_machine, a_noisy_run, put
from tests.host.fixtures.wrong_data import READS, REPORTING, cut_short, home, last_with_own_files, resumed  # noqa: F401
from tests.host.support import on_uvloop
from tests.known_issues.verdict import demand, known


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


@known("a file that only peers have noted may be a cache of theirs")
@on_uvloop
async def test_a_machine_that_lacks_a_file_which_init_did_not_see_is_refused(tmp_path):
    put(tmp_path / "gain", "1")
    run = await a_noisy_run(tmp_path, '"late" in structure and os.path.exists("gain") and Path("gain").read_text()')
    with a_machine(run, tmp_path) as evaluate:
        assert await evaluate(late=1) == 1
        (tmp_path / "gain").unlink()
        demand(await evaluate(late=2) != 0, "it does without")
