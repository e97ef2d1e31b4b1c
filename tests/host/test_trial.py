"""`evoring.trial()` in real workers. No test here has a GPU: they see only which devices are named."""

import contextlib
import os
import time

import pytest

import evoring
from evoring.evaluate.trials import checkpoints
from evoring.evaluate.trials.checkpoints import Checkpoints
from evoring.evaluate.trials.rungs import WINDOW, Rungs
from evoring.evaluate.workers import devices
from evoring.model.errors import InvalidInput
from evoring.peer.orders import WITHDRAWN, Evaluated
from tests.host.fixtures.evaluator import collect
from tests.host.fixtures.trial import a_pool, job, outcome
from tests.host.support import on_uvloop, until


@on_uvloop
async def test_a_killed_evaluation_resumes_and_shows_only_new_progress(tmp_path, tmp_path_factory):
    work = job(steps=30, step_s=0.02, saves=True)
    with a_pool(tmp_path) as pool:
        pool.submit([work])
        await until(lambda: pool.in_flight() and pool.in_flight()[0].step >= 5)
        assert pool.in_flight()[0].id == work.ids[0].hex()
    with a_pool(tmp_path) as pool:
        pool.submit([work])
        (result,) = await collect(pool, 1)
        assert (pool.in_flight(), pool.ended_trials) == ([], [work.ids[0]])
    assert result.record.candidate().metrics["began"] >= 5
    assert (tmp_path / "trials" / work.ids[0].hex() / "files" / "step").exists(), "the result is not yet safe"

    hangs = tmp_path_factory.mktemp("outside") / "hangs"
    doomed = job(steps=9, hangs_at=4, says_so_in=str(hangs))  # without checkpoints, it gets no further the second time
    for shown in (True, False):
        with a_pool(tmp_path, timeout_s=1.0) as pool:
            pool.submit([doomed])
            await until(hangs.exists)
            assert bool(pool.in_flight()) == shown
        hangs.rmdir()


@on_uvloop
@pytest.mark.parametrize(
    ("notice_s", "is_hurried", "how", "ends"),
    [
        (30, False, {"saves": True}, True),
        (0.3, False, {"saves": True}, False),
        (30, True, {"saves": True}, False),
        (30, True, {"saves": True, "catches": True}, False),
        (30, False, {"raises": True}, False),
        (0.1, False, {}, True),
    ],
)
async def test_notice_lets_it_finish_or_puts_it_off(tmp_path, notice_s, is_hurried, how, ends):
    with a_pool(tmp_path) as pool:
        pool.submit([job(steps=50, step_s=0.02, **how)])
        await until(pool.in_flight)
        pool.give_notice(time.monotonic() + notice_s, is_hurried)
        (output,) = await collect(pool, 1)
        assert isinstance(output, Evaluated) if ends else (output.error, pool.ended_trials) == (WITHDRAWN, [])
    with a_pool(tmp_path) as pool:
        assert len(await pool.salvage()) == ends


@on_uvloop
async def test_pruning(tmp_path):
    with a_pool(tmp_path, prune=True, prune_after=1, direction="minimize") as pool:
        assert isinstance(await outcome(pool, steps=20, value=1), Evaluated)
        assert isinstance(await outcome(pool, steps=20, value=0.5), Evaluated)
        for how in ({"value": 2}, {"value": 3, "catches": True}):
            worse = await outcome(pool, steps=20, **how)
            assert worse.infeasible
            assert worse.pruned == {"step": 1, "value": how["value"]}
            assert worse.error == f"pruned at step 1, with {how['value']}"
        assert (await outcome(pool, steps=20, value="nan")).pruned == {"step": 1, "value": None}
        assert isinstance(await outcome(pool, steps=20, value=9, urgent=True), Evaluated)
    with a_pool(tmp_path, direction="minimize") as pool:
        assert isinstance(await outcome(pool, steps=20, value=8), Evaluated)


@on_uvloop
async def test_a_cross_validation_is_judged_by_all_its_folds(tmp_path):
    with a_pool(tmp_path, prune=True, prune_after=1, direction="minimize") as pool:
        assert isinstance(await outcome(pool, steps=9, earlier_folds=[1, 5], value=5), Evaluated)
        assert isinstance(await outcome(pool, steps=9, earlier_folds=[7, 1], value=1), Evaluated), "the best of all"
        assert isinstance(await outcome(pool, steps=9, earlier_folds=[9, 0], value=0), Evaluated), "it won a fold"
        beaten = await outcome(pool, steps=9, earlier_folds=[8, 6], value=6)
        assert (beaten.error, beaten.pruned) == ("pruned after fold 2, with 6", {"step": 18, "value": 6})


def test_a_third_goes_on_from_each_rung(tmp_path):
    rungs = Rungs(tmp_path, 2.0)
    assert [rungs.rung_of(step) for step in (0, 1.9, 2, 5, 6, 486)] == [-1, -1, 0, 0, 1, 5]
    (tmp_path / "0").write_bytes(b'["torn\xff\n')
    passed = [rungs.passes(str(at), b"{}", 2, at * 0.618 % 1) for at in range(900)]
    assert 280 < sum(passed) < 320
    assert len((tmp_path / "0").read_bytes().splitlines()) <= 2 * WINDOW + 1
    rungs.note_end("1", b"{}", 2.5, 0.0)
    assert rungs.passes("nearly done", b"{}", 2, -1.0)


@on_uvloop
async def test_the_timeout_counts_from_the_last_report(tmp_path):
    with a_pool(tmp_path, timeout_s=0.8) as pool:
        assert isinstance(await outcome(pool, steps=25, step_s=0.1), Evaluated)
        assert (await outcome(pool, steps=9, hangs_at=3)).error == "timed out after 0.8 s"


def test_folders_are_not_shared_or_removed_while_in_use(tmp_path):
    first = Checkpoints(tmp_path / "ab")
    (first.files / "model").write_text("1")
    second = Checkpoints(tmp_path / "ab")
    assert second.files != first.files
    assert (second.files / "model").read_text() == "1"
    checkpoints.remove(tmp_path / "ab")
    first.close(keep=True)
    second.note(3, has_ended=True)
    second.close(keep=True)
    for is_finished, left in ((False, ["ab", "ab.1"]), (True, ["ab"])):
        checkpoints.sweep(tmp_path, is_finished)
        assert sorted(os.listdir(tmp_path)) == left
    assert first.size_bytes() == 1
    os.utime(tmp_path / "ab" / "lock", (0, time.time() - checkpoints.UNUSED_KEPT_S - 1))
    checkpoints.sweep(tmp_path, False)
    assert os.listdir(tmp_path) == []


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_sweep_in_the_middle_of_a_removal_leaves_nothing(tmp_path, monkeypatch, is_killed):
    folder, unlink = Checkpoints(tmp_path / "ab"), os.unlink
    folder.note(3, has_ended=True)
    folder.close(keep=True)

    def unlink_the_lock(*arguments, **options):
        monkeypatch.undo()
        unlink(*arguments, **options)
        if is_killed:
            raise SystemExit
        checkpoints.sweep(tmp_path, True)

    monkeypatch.setattr(os, "unlink", unlink_the_lock)
    with contextlib.suppress(SystemExit):
        checkpoints.sweep(tmp_path, True)
    assert os.unlink is unlink
    checkpoints.sweep(tmp_path, True)
    assert os.listdir(tmp_path) == []


@on_uvloop
async def test_devices(tmp_path, monkeypatch):
    for name in ("nvidia0", "nvidia3", "nvidiactl"):
        (tmp_path / name).touch()
    assert devices.visible_gpus({}, tmp_path) == ["0", "1"]
    assert devices.visible_gpus({"SLURM_JOB_ID": "1"}, tmp_path) == []
    monkeypatch.setenv(devices.VISIBLE, "2,5,GPU-a, 7")
    for gpus, shares in ((1, "2 5 GPU-a 7"), (2, "2,5 GPU-a,7"), (3, "2,5,GPU-a"), (0.5, "2 5 GPU-a 7 2 5 GPU-a 7")):
        count = devices.within_gpus(99, gpus)
        assert [devices.environment_of(slot, gpus)[devices.VISIBLE] for slot in range(count)] == shares.split()
        with pytest.raises(InvalidInput, match=f"enough for {count} evaluators"):
            devices.environment_of(count, gpus)
    with a_pool(tmp_path, slot=1, gpus=1, timeout_s=0.3) as pool:
        await outcome(pool, steps=1, hangs_at=1)  # so the worker is replaced
        assert (await outcome(pool, steps=0)).record.candidate().metrics == {"began": 0, "slot": 1, "gpus": "5"}


def test_a_plain_call_has_a_trial_of_its_own():
    trial = evoring.trial()
    trial.report(1, 0.5)
    assert trial.dir.is_dir()
    assert trial.dir == trial.dir != evoring.trial().dir
    assert (trial.slot, trial.stopping) == (0, False)


@on_uvloop
async def test_a_result_with_a_violation_prunes_no_other(tmp_path):
    with a_pool(tmp_path, prune=True) as pool:
        assert (await outcome(pool, steps=9, value=9, violation=1)).record.violation
        assert not (await outcome(pool, number=2, steps=9, value=5)).record.violation
        assert "pruned" in (await outcome(pool, number=3, steps=9, value=1)).error


@pytest.mark.parametrize("says_its_first_step", [True, False])
def test_a_report_has_no_rivals_at_a_later_step(tmp_path, says_its_first_step):
    for at in range(9):
        Rungs(tmp_path, 9.0).passes(str(at), b"{}", 9, 1.0)
    if not says_its_first_step:
        (tmp_path / "0").write_bytes((tmp_path / "0").read_bytes().replace(b",9.0]\n", b"]\n"))
    assert not Rungs(tmp_path, 9.0).passes("late", b"{}", 9, 0.5)
    for first_step in (3.0, 4.0):
        assert Rungs(tmp_path, first_step).passes("early", b"{}", first_step, 0.0)


def test_a_repeat_takes_nothing_from_one_that_runs(tmp_path):
    first = Checkpoints(folder := tmp_path / f"ab{checkpoints.CHECK}0-code")
    (first.files / "model").write_text("1")
    second = Checkpoints(folder)
    assert second.files != first.files and not os.listdir(second.files)
    first.close(keep=False)
    second.close(keep=False)


def test_a_folder_that_its_last_user_deletes_meanwhile_is_made_again(tmp_path, monkeypatch):
    lock, others = checkpoints._lock, [Checkpoints(tmp_path / "ab")]

    def after_the_deletion(folder):
        while others:
            others.pop().close(keep=False)
        return lock(folder)

    monkeypatch.setattr(checkpoints, "_lock", after_the_deletion)
    second = Checkpoints(tmp_path / "ab")
    assert second.files.is_dir()
    second.close(keep=False)
