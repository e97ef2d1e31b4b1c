"""Undeclared data can pass for a log or a cache. Declared, it cannot. See journal/what-cannot-be-seen.md."""

import asyncio

from evoring.evaluate.project.snapshot import with_snapshot
from evoring.launch.creation import create_run
from evoring.model.files import load_search
from evoring.model.search import ProblemSettings
from evoring.results.reference import with_reference
from tests.host.fixtures import other_data
from tests.host.fixtures.changing_inputs import PROBLEM, a_pool
from tests.host.fixtures.trial import job
from tests.host.fixtures.wrong_data import home, resumed  # noqa: F401
from tests.host.support import a_run, on_uvloop, until
from tests.ring.harness import write_search


@on_uvloop
async def test_no_checkpoint_is_resumed_after_rows_are_added_to_a_declared_file_at_the_kill(home):  # noqa: F811
    def pinned():
        declared = {"inputs": ("rows", "data"), "outputs": tuple(f"{k}-{n}" for k in ("at", "hold") for n in range(5))}
        return with_snapshot(
            a_run(problem=ProblemSettings("sum:Sum", directory=str(home), ignore=("trials", "spool"), **declared))
        )

    (home / "rows").write_text("1\n")
    (home / "sum.py").write_text(PROBLEM.replace("done, total =", "os.system('wc rows'); done, total ="))
    with a_pool(home, pinned=pinned()) as pool:
        pool.submit([job(waits=True)])
        await until((home / "at-1").exists)
    (home / "at-1").rmdir()
    (home / "rows").write_text("1\n2\n")
    for each in home.glob("trials/*/alive"):
        each.touch()
    assert await resumed(home, pinned()) == (3, 0)


@on_uvloop
async def test_a_machine_that_loses_a_declared_file_which_init_did_not_see_read_gives_no_score(tmp_path):
    other_data.put(tmp_path / "data/gain", "1")
    search = write_search(project := tmp_path / "project", problem="noisy = true\ninputs = ['../data']")
    value = '"late" in structure and os.path.exists("../data/gain") and Path("../data/gain").read_text()'
    (project / "hill.py").write_text(other_data.PROBLEM.format(value=value, loading="pass"))
    run = await asyncio.to_thread(with_reference, with_snapshot(create_run(load_search(search), None, {})))
    with other_data.a_machine(run, project) as evaluate:
        assert await evaluate(late=1) == 1
        (tmp_path / "data/gain").unlink()
        assert "its data is not as it was when the run began" in await evaluate(late=2)
