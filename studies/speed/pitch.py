"""The share of the cores that the real pitch problem gets, on a local ring with no faults.

    taskset -c 0-15 python -m studies.speed.pitch --peers 2 --evaluators 8

The problem logs the CPU time of its own `evaluate`. The checker knows only the synthetic workload, and does not run.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from statistics import fmean

import cyclopts
import tomli_w

from evoring.model.candidate import Candidate, Result, Structure, structure_id
from evoring.pitch import PitchProblem
from evoring.proving.check.goodput import Window
from studies.speed.cores import Steal

WARM_UP_S = 20.0
LOG = "PITCH_STUDY_LOG"


class Timed(PitchProblem):
    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        begin, cpu_s = time.time(), time.process_time()
        result = super().evaluate(structure, parents)
        with open(os.environ[LOG], "a") as log:
            print(structure_id(structure).hex(), begin, time.time(), time.process_time() - cpu_s, file=log)
        return result


def main(*, peers: int, evaluators: int = 1, duration_s: float = 40.0) -> None:
    steal = Steal(os.sched_getaffinity(0))
    steal.start()
    with tempfile.TemporaryDirectory() as folder:
        search = {"problem": {"factory": "studies.speed.pitch:Timed", "direction": "minimize"}}
        file, log = Path(folder, "search.toml"), Path(folder, "log")
        file.write_text(tomli_w.dumps({**search, "stop": {"duration_s": WARM_UP_S + duration_s}}))
        command = [sys.executable, "-m", "evoring", "run", str(file), f"--dir={folder}/run"]
        command += [f"--peers={peers}", f"--evaluators={evaluators}"]
        environment = {**os.environ, LOG: str(log), "PYTHONPATH": os.pathsep.join(sys.path)}
        subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)
        rows = [line.split() for line in log.read_text().splitlines()]
    firsts = {id: tuple(map(float, times)) for id, *times in reversed(rows)}.values()
    last = max(begin for begin, _, _ in firsts) - 5
    window = Window(last - duration_s, last)
    work_s = sum(cpu_s * window.overlap_s(begin, end) / (end - begin) for begin, end, cpu_s in firsts)
    print(
        f"pitch, {peers} peers of {evaluators}: goodput {work_s / duration_s / peers / evaluators:.2%}, stolen "
        f"{steal.share(*window):.2%}, {len(firsts)} evaluations of {fmean(each[2] for each in firsts):.2f} s"
    )


if __name__ == "__main__":
    cyclopts.run(main)
