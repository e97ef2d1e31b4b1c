"""Once a run's code is updated, nothing goes back to the earlier code or to what that has saved."""

import asyncio
import errno
import os
from contextlib import ExitStack, closing
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring.evaluate.project import snapshot, updates
from evoring.evaluate.project.workspace import Workspace
from evoring.evaluate.protocol import TRIALS, TrialFields
from evoring.evaluate.trial import Subject, Trial
from evoring.evaluate.trials import checkpoints
from evoring.host import project
from evoring.model.candidate import Candidate, structure_id
from evoring.model.errors import Unsure
from evoring.model.search import ProblemSettings
from evoring.results.reevaluate import reevaluate
from evoring.results.trial import do, one_evaluator
from tests.host.fixtures.snapshot import a_noisy_run
from tests.host.fixtures.trial import job
from tests.host.support import on_uvloop, until


def update(run, home, old, new):
    (home / "hill.py").write_text((home / "hill.py").read_text().replace(old, new))
    updates.publish(run, snapshot.with_snapshot(run))
    return next(Path(run.folder, snapshot.STORE).glob("update-*"))


@on_uvloop
async def test_an_update_that_cannot_be_read_is_not_taken_for_none(tmp_path, monkeypatch):
    run = await a_noisy_run(home := tmp_path / "project", "111")
    signed, read_bytes = update(run, home, "111", "222"), Path.read_bytes

    def failing(path):
        if path == signed:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", failing)
    with pytest.raises(Unsure, match="Input/output error"):
        updates.latest(run)


@on_uvloop
async def test_a_peer_keeps_its_code_while_the_update_is_away(tmp_path, monkeypatch):
    run = await a_noisy_run(home := tmp_path / "project", "111")
    signed, looks, events = update(run, home, "111", "222"), [], []
    monkeypatch.setattr(project, "until_tick", lambda *_: looks.append(1) or 0.01)
    with closing(Workspace(updates.latest(run))) as workspace, ExitStack() as later:
        setup = SimpleNamespace(workspace=workspace, later_workspaces=later, folder=SimpleNamespace(path=tmp_path))
        pool = SimpleNamespace(reload=lambda environment: None, slots=1)
        away = signed.rename(tmp_path / "away")
        pools = pool, SimpleNamespace(reload=lambda environment: None)
        following = project.follow_project(run, setup, *pools, lambda event, **_: events.append(event), project.InUse())
        task = asyncio.create_task(following)
        await until(lambda: len(looks) > 3)
        await asyncio.sleep(0)
        assert "updated" not in events
        away.rename(signed)
        update(run, home, "222", "333")
        await until(lambda: "updated" in events)
        task.cancel()


@on_uvloop
async def test_reevaluation_runs_the_updated_code(tmp_path):
    run = await a_noisy_run(home := tmp_path / "project", "111")
    update(run, home, "111", "222")
    leaders = [Candidate(id=structure_id({"x": x}).hex(), structure={"x": x}, fitness=222.0) for x in (0, 1)]
    ranking = await asyncio.to_thread(reevaluate, run, leaders, 8, 1, print)
    assert [each.mean for each in ranking] == [222, 222]


SAVES = """
import os, evoring

class Hill:
    random = breed = lambda *_: {}

    def __init__(self, **options): ...

    def evaluate(self, structure, parents):
        if not (saved := evoring.trial().dir / "saved").exists():
            saved.write_text("111")
        while os.environ.get("HANGS"):
            __import__("time").sleep(1)
        return evoring.Result(float(saved.read_text()), metrics={"at": str(saved.stat().st_mtime_ns)})
"""


@pytest.mark.parametrize(("is_updated", "is_recorded"), [(False, True), (True, True), (True, False)])
@on_uvloop
async def test_only_the_code_that_saved_a_checkpoint_resumes_it(tmp_path, monkeypatch, is_updated, is_recorded):
    run = await a_noisy_run(home := tmp_path / "project", "1")
    update(run, home, (home / "hill.py").read_text(), SAVES)
    monkeypatch.setenv(TRIALS, str(tmp_path / "trials"))
    monkeypatch.setenv("HANGS", "1")
    with closing(Workspace(updates.latest(run))) as workspace:
        async with one_evaluator(run.problem, workspace) as (pool, _):
            pool.submit([job()])
            await until(lambda: any(each.read_text() for each in tmp_path.glob("trials/*/files/saved")))
    os.utime(next(tmp_path.glob("trials/*/files/saved")), ns=(5, 5))
    monkeypatch.delenv("HANGS")
    if not is_recorded:
        next(tmp_path.glob("trials/*/inputs")).write_bytes(b"")
    if is_updated:
        update(run, home, "111", "222")
    with closing(Workspace(updates.latest(run))) as workspace:
        async with one_evaluator(run.problem, workspace) as (pool, _):
            record = (await do(pool, job())).record
    assert (record.fitness, record.open().metrics["at"] == "5") == ((222, False) if is_updated else (111, True))


def test_the_record_of_inputs_is_synced_before_a_checkpoint_can_be(tmp_path, monkeypatch):
    synced, opened = {}, []
    monkeypatch.setenv(TRIALS, str(tmp_path))
    monkeypatch.setattr(os, "fsync", lambda file: synced.update({os.fstat(file).st_ino: os.fstat(file).st_size}))
    trial = Trial(ProblemSettings(), TrialFields(), Subject("ab", vet=opened.append))
    trial.report(1, 0.0)
    opened[0].add_input(b"code")
    assert not synced  # an evaluation that only reports has nothing to resume
    folder = trial.dir.parent
    assert synced.get((folder / "inputs").stat().st_ino) == 4 and folder.stat().st_ino in synced
    opened[0].add_input(b"data")
    assert synced[(folder / "inputs").stat().st_ino] == 8


def fail(*_, **__):
    raise OSError(errno.ENOSPC, "No space left on device")


def test_a_record_that_lacks_an_input_is_no_record(tmp_path, monkeypatch):
    (folder := checkpoints.Checkpoints(tmp_path / "ab")).add_input(b"code")
    with monkeypatch.context() as patch:
        patch.setattr(checkpoints, "open", fail, raising=False)
        folder.add_input(b"data")
    folder.add_input(b"more")
    assert folder.inputs() == b""
    folder.close(keep=False)


def test_a_part_of_another_evaluations_checkpoints_has_no_record(tmp_path, monkeypatch):
    (first := checkpoints.Checkpoints(tmp_path / "ab")).add_input(b"code")
    monkeypatch.setattr(checkpoints.shutil, "copytree", fail)
    second = checkpoints.Checkpoints(tmp_path / "ab")
    assert second.inputs() == b""
    first.close(keep=False), second.close(keep=False)


def test_checkpoints_that_could_not_be_compared_are_not_handed_out(tmp_path, monkeypatch):
    monkeypatch.setenv(TRIALS, str(tmp_path))
    trial = Trial(ProblemSettings(), TrialFields(), Subject("ab", vet=fail))
    trial.report(1, 0.0)
    with pytest.raises(OSError, match="No space"):
        _ = trial.dir


@on_uvloop
async def test_the_later_of_two_updates_wins_though_neither_saw_the_other(tmp_path):
    run = await a_noisy_run(home := tmp_path / "project", "111")
    update(launchers := replace(run, folder=str(tmp_path / "a")), home, "111", "222")
    update(run, home, "222", "333")
    latest = updates.latest(replace(launchers, copied_from=(run.folder,)))
    assert latest.snapshot == updates.latest(run).snapshot
    assert "333" in Path(launchers.folder, snapshot.STORE, latest.snapshot, "files/hill.py").read_text()


@on_uvloop
async def test_a_damaged_update_is_not_taken_for_none(tmp_path):
    run = await a_noisy_run(home := tmp_path / "project", "111")
    os.truncate(update(run, home, "111", "222"), 50)
    with pytest.raises(Unsure, match="is damaged"):
        updates.latest(run)
