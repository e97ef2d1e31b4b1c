"""A machine that lacks the project works in a copy of the snapshot, and loses no file to it."""

import asyncio
import os
import shutil
from contextlib import closing

from msgspec.structs import replace

from evoring.evaluate.project import snapshot
from evoring.evaluate.project.workspace import COPIES, Workspace
from evoring.model.files import with_directory
from evoring.results.trial import do, one_evaluator
from tests.host.fixtures.other_data import a_machine, put
from tests.host.fixtures.snapshot import CAT, a_noisy_run, home
from tests.host.fixtures.trial import job
from tests.host.support import on_uvloop

__all__ = ["home"]


@on_uvloop
async def test_a_machine_with_other_files_at_the_projects_path_works_in_its_own_copy(home, tmp_path):
    run = await a_noisy_run(home, f"Path('made').write_text('x') and {CAT}")
    put((there := tmp_path / "other/there") / "a", "5")
    with a_machine(with_directory(run, str(there)), there) as evaluate:
        assert await evaluate() == 1
    assert set(os.listdir(there)) <= {"a", "spool"} and (there / "a").read_text() == "5"
    assert (there.parent / COPIES / run.snapshot / "made").exists()


@on_uvloop
async def test_relative_inputs_are_found_and_an_update_replaces_only_evorings_own_copies(home, tmp_path):
    for folder in (home, there := tmp_path / "other/there"):
        put(folder.parent / "data/x", "2")
    run = await a_noisy_run(home, f"{CAT} + open('../data/x').read()", problem='inputs = ["../data"]')
    with a_machine(with_directory(run, str(there)), there) as evaluate:
        assert await evaluate() == 12
    for folder, name, text in ((home, "a", "3"), (home, "cases/notes.txt", "6"), (there, "cases/notes.txt", "mine")):
        put(folder / name, text)
    snapshot.store(updated := snapshot.with_snapshot(run), tmp_path)
    with a_machine(with_directory(replace(updated, folder=str(tmp_path)), str(there)), there) as evaluate:
        assert await evaluate() == 32
    assert (there / "cases/notes.txt").read_text() == "mine"


@on_uvloop
async def test_a_commands_copy_goes_but_what_the_problem_has_put_there_stays(home, tmp_path, monkeypatch):
    put(precious := tmp_path / "precious", "7")
    run = await a_noisy_run(home, f"'moves' in structure and os.system('mv {precious} .')")
    (temporary := tmp_path / "tmp").mkdir()
    monkeypatch.setattr("tempfile.tempdir", str(temporary))
    run = with_directory(run, str(tmp_path / "absent"))
    for structure, left in (({}, []), ({"moves": 1}, ["precious"])):
        with closing(Workspace(run)) as workspace:
            async with one_evaluator(run.problem, workspace) as (pool, _):
                await do(pool, job(**structure))
        assert [each.name for each in temporary.glob("*/*")] == left and len(os.listdir(temporary)) == len(left)


@on_uvloop
async def test_another_run_takes_away_no_file_that_it_does_not_replace(home, tmp_path):
    run = with_directory(await a_noisy_run(home, "1", outputs=["out/"]), str(there := tmp_path / "there"))
    Workspace(run).close()
    other = replace(run, run_id="other", problem=replace(run.problem, directory=str(home), inputs=("a",)))
    snapshot.store(other := snapshot.with_snapshot(other), tmp_path)
    Workspace(with_directory(replace(other, folder=str(tmp_path)), str(there))).close()
    assert (there / "a").read_text() == "1"


@on_uvloop
async def test_a_file_that_the_user_has_copied_over_evorings_is_the_users(home, tmp_path):
    run = await a_noisy_run(home, "1", outputs=["out/"])
    Workspace(with_directory(run, str(there := tmp_path / "there"))).close()
    await asyncio.sleep(0.02)  # the clock of files is coarse
    shutil.copy2(home / "a", there / "a")
    (home / "a").unlink()
    snapshot.store(updated := snapshot.with_snapshot(run), tmp_path)
    Workspace(with_directory(replace(updated, folder=str(tmp_path)), str(there))).close()
    assert (there / "a").read_text() == "1"
