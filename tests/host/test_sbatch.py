"""The batch script, with stand-ins for the launcher and for Slurm."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from tests.host.support import wait_for

SCRIPT = Path(__file__).parents[2] / "deploy" / "evoring.sbatch"
STAND_INS = {
    "evoring": "trap 'exit 0' TERM; echo $@ >started; while :; do sleep 0.05; done",
    "scontrol": 'echo "$@" >>asked; test "$(wc -l <asked)" -gt 1',
}


@pytest.mark.parametrize(("given", "passed"), [("75", "--machines 75"), ("--leave-on-exit", "--leave-on-exit")])
def test_a_requeue_that_the_controller_refuses_is_asked_for_again(tmp_path, given, passed):
    for name, body in STAND_INS.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{body}\n")
        (tmp_path / name).chmod(0o755)
    slurm = {"SLURMD_NODENAME": "node7", "SLURM_ARRAY_JOB_ID": "41", "SLURM_ARRAY_TASK_ID": "7"}
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}", **slurm}
    with subprocess.Popen(["bash", SCRIPT, "run.toml", "ring", given], cwd=tmp_path, env=environment) as task:
        caught = lambda: int(Path(f"/proc/{task.pid}/status").read_text().split("SigCgt:")[1].split()[0], 16)  # noqa: E731
        wait_for(lambda: (tmp_path / "started").exists() and caught() >> signal.SIGUSR1 - 1 & 1)
        task.send_signal(signal.SIGUSR1)
        assert task.wait(60) == 0
    assert (tmp_path / "asked").read_text() == "requeue 41_7\n" * 2
    assert (tmp_path / "started").read_text().endswith(f"--machine 7 --exit-when-finished --patience-s 900 {passed}\n")
