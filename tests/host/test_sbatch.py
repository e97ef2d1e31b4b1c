"""The batch script, with stand-ins for the launcher and for Slurm."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from tests.host.support import wait_for

SCRIPT = Path(__file__).parents[2] / "deploy" / "evoring.sbatch"
STAND_INS = {
    "evoring": "trap 'touch ended; exit 0' TERM; echo $@ >started; while :; do sleep 0.05; done",
    "scontrol": 'echo "$@" >>asked; test "$(wc -l <asked)" -gt 1',
    "srun": 'while [ "$1" != bash ]; do shift; done; echo $$ >step; exec "$@"',
}


def catches(pid, number):
    return int(Path(f"/proc/{pid}/status").read_text().split("SigCgt:")[1].split()[0], 16) >> number - 1 & 1


@contextlib.contextmanager
def a_task(tmp_path, *arguments, **variables):
    for name, body in STAND_INS.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{body}\n")
        (tmp_path / name).chmod(0o755)
    slurm = {"SLURMD_NODENAME": "node7", "SLURM_ARRAY_JOB_ID": "41", "SLURM_ARRAY_TASK_ID": "7"}
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}", **slurm, **variables}
    with subprocess.Popen(["bash", SCRIPT, "run.toml", "ring", *arguments], cwd=tmp_path, env=environment) as task:
        try:
            wait_for(
                lambda: all(
                    (tmp_path / name).exists() and (tmp_path / name).read_text() for name in ("started", "step")
                )
            )
            yield task
        finally:
            task.terminate()


@pytest.mark.parametrize(("given", "passed"), [("75", "--machines 75"), ("--leave-on-exit", "--leave-on-exit")])
def test_a_requeue_that_the_controller_refuses_is_asked_for_again(tmp_path, given, passed):
    with a_task(tmp_path, given) as task:
        task.send_signal(signal.SIGUSR1)
        assert task.wait(60) == 0
    assert (tmp_path / "asked").read_text() == "requeue 41_7\n" * 2
    assert (tmp_path / "started").read_text().endswith(f"--machine 7 --exit-when-finished --patience-s 900 {passed}\n")


@pytest.mark.parametrize(("given", "host"), [("", "node7"), ("%N-ib", "node7-ib"), ("lo", "127.0.0.1")])
def test_one_setting_gives_each_node_its_own_address(tmp_path, given, host):
    (tmp_path / "ip").write_text("#!/bin/sh\necho '1: lo    inet 127.0.0.1/8 scope host lo'\n")
    (tmp_path / "ip").chmod(0o755)
    with a_task(tmp_path, EVORING_HOST=given):
        assert f"--host {host} " in (tmp_path / "started").read_text()


def test_a_preemption_that_only_steps_hear_of_stops_the_launcher_and_leaves_the_end_to_slurm(tmp_path):
    with a_task(tmp_path) as task:
        step = int((tmp_path / "step").read_text())
        wait_for(lambda: catches(step, signal.SIGTERM))
        os.kill(step, signal.SIGTERM)
        wait_for((tmp_path / "ended").exists)
        with pytest.raises(subprocess.TimeoutExpired):
            task.wait(0.5)
        task.terminate()
        assert task.wait(60) == 0
    assert not (tmp_path / "asked").exists()


def test_a_launcher_with_a_long_grace_does_not_hold_up_the_requeue(tmp_path, monkeypatch):
    monkeypatch.setitem(STAND_INS, "evoring", "trap '' TERM; echo >started; until [ -e done ]; do sleep 0.05; done")
    monkeypatch.setitem(STAND_INS, "scontrol", "touch done")
    monkeypatch.setitem(STAND_INS, "timeout", "echo $1 >waited; sleep 0.5; exit 124")
    with a_task(tmp_path) as task:
        try:
            task.send_signal(signal.SIGUSR1)
            assert task.wait(20) == 0
        finally:
            (tmp_path / "done").touch()
    assert int((tmp_path / "waited").read_text()) + 12 * 3 < 120
