"""How much training is kept when every machine is requeued again and again. Steps are slept, and the peers are real.

    python -m studies.training.requeue TERM 600 240    # the signal, seconds of an evaluation, seconds between requeues

Three launchers share a folder, as the tasks of a Slurm array do. Each step is logged when it begins, so one that is
cut short or repeated counts as lost in full.
"""

import contextlib
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import NamedTuple

import evoring
from evoring.launch.folder import RingFolder

MACHINES, EVALUATORS = 3, 2
EVORING = (sys.executable, "-P", "-m", "evoring")
SEARCH = """
[problem]
factory = "studies.training.requeue:Training"
directory = "{root}"
options = {{ log = "{log}", steps = {steps}, step_s = {step_s} }}
[stop]
evaluations = {evaluations}
"""


def _open_existing(path: str, flags: int) -> int:
    """A log that has just been removed must stay so."""
    return os.open(path, flags & ~os.O_CREAT)


class Training:
    def __init__(self, log: str, steps: int, step_s: float) -> None:
        self._log, self._steps, self._step_s = log, steps, step_s

    def random(self, rng: Random) -> float:
        return rng.random()

    def breed(self, parents: Sequence[evoring.Candidate], rng: Random) -> float:
        return rng.random()

    def evaluate(self, x: float, parents: Sequence[evoring.Candidate]) -> evoring.Result:
        trial = evoring.trial()
        saved, draft = trial.dir / "total", trial.dir / "draft"
        done, total = map(float, saved.read_text().split()) if saved.exists() else (0, 0.0)
        for step in range(int(done) + 1, self._steps + 1):
            if os.path.exists(self._log) and "EVORING_CHECK" not in os.environ:
                with suppress(FileNotFoundError), open(self._log, "a", opener=_open_existing) as log:
                    log.write(f"{x} {step}\n")
                time.sleep(self._step_s)
            total += x
            draft.write_text(f"{step} {total}")
            draft.replace(saved)
            trial.report(step, total)
        return evoring.Result(total / self._steps, metrics={"resumed_after": done})


class Outcome(NamedTuple):
    kept: float  # of the steps that were begun
    busy: float  # the time of the kept steps, as a share of the evaluators' whole time
    requeues: int
    results: int  # that are right
    folders_left: int


def measure(folder: Path, number: int, evaluation_s: float, slot_s: float, steps: int = 60, rounds: int = 1) -> Outcome:
    """`number` is the signal. SIGKILL also ends the peers."""
    log, run_file, ring = folder / "steps", folder / "run.toml", RingFolder(folder / "ring")
    evaluations, step_s = rounds * MACHINES * EVALUATORS, evaluation_s / steps
    search = SEARCH.format(root=Path(__file__).parents[2], log=log, steps=steps, step_s=step_s, evaluations=evaluations)
    (folder / "search.toml").write_text(search)
    subprocess.run([*EVORING, "init", folder / "search.toml", "--out", run_file], check=True, capture_output=True)
    log.touch()
    options = ["--dir", ring.path, "--host", "127.0.0.1", "--port", 0, "--http-port", 0, "--evaluators", EVALUATORS]
    options += ["--exit-when-finished", "--linger-s", 1, "--grace-s", max(slot_s / 12, 2 + 2 * step_s)]
    began, requeues = 0.0, -1
    with (folder / "launchers.log").open("w") as output:
        while True:
            requeues += 1
            commands = [[*EVORING, "launch", run_file, "--machine", at, *options] for at in range(MACHINES)]
            tasks = [subprocess.Popen(list(map(str, each)), stdout=output, stderr=output) for each in commands]
            try:
                if not requeues:
                    _start(ring)
                    began = time.time()
                size = log.stat().st_size
                for _ in range(200):  # on a busy machine, a short slot could be over before the peers are up
                    time.sleep(0.05 * (log.stat().st_size == size))
                ends = time.monotonic() + slot_s
                with contextlib.suppress(subprocess.TimeoutExpired):
                    for task in tasks:
                        task.wait(max(0.0, ends - time.monotonic()))
                    break
            finally:
                _end(tasks, ring, number)
    lines = log.read_text().splitlines()
    right = [each for each in evoring.load(ring.path).top if math.isclose(each.fitness, each.structure)]
    whole_s = (log.stat().st_mtime + step_s - began) * MACHINES * EVALUATORS
    kept = evaluations * steps
    folders = len(list(ring.path.glob("trials/*/*/lock")))
    return Outcome(kept / len(lines), kept * step_s / whole_s, requeues, len(right), folders)


def _start(ring: RingFolder) -> None:
    while len(ring.all_whereabouts()) < MACHINES:
        time.sleep(0.1)
    command = [*EVORING, "start", "--dir", str(ring.path), "--min-peers", str(MACHINES), "--wait", "60"]
    subprocess.run(command, check=True, capture_output=True)


def _end(tasks: list["subprocess.Popen[bytes]"], ring: RingFolder, number: int) -> None:
    for task in tasks:
        task.send_signal(number)
    for task in tasks:
        task.wait()
    for peer, where in ring.all_whereabouts().items():
        if where.pid and ring.is_running(peer):
            os.kill(where.pid, signal.SIGKILL)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        print(measure(Path(scratch), signal.Signals[f"SIG{sys.argv[1]}"], float(sys.argv[2]), float(sys.argv[3])))
