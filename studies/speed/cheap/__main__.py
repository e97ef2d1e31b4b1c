"""Times a real ring of three pinned peers on cheap evaluations. It needs 8 cores or more, and a folder on a real disk.

    python -m studies.speed.cheap free 1ms --python OLD/bin/python .venv/bin/python --rounds 3

Two peers have a core and an evaluator each. The first has all the other cores. Only distinct structures count.
With over 64 evaluators it is left to `launch`, which may make several peers of it.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import numpy as np

from studies.speed.cheap.drifting import COUNT, KEYS, WORK_NS

STEP_S = 5.0
LAUNCHED_ABOVE = 64


class Case(NamedTuple):
    evaluators: int = 6  # of the first peer
    cost_s: float = 0.0
    spread: float = 0.0  # of the cost's logarithm
    slept: bool = False
    floats: int = 9  # in a structure
    metrics: int = 0
    drift: float = 1.2e-4  # a quarter of the first peer's results enter an island


CASES = {
    "free": Case(),
    "stalled": Case(drift=0.0),
    "large": Case(floats=200),
    "metrics": Case(metrics=8),
    "1ms": Case(cost_s=0.001),
    "uneven": Case(cost_s=0.002, spread=1.5),
    "50ms": Case(cost_s=0.05, spread=0.3),
    "64": Case(64, 0.005, slept=True),
    "192": Case(192, 0.005, slept=True),
    "192-50ms": Case(192, 0.05, slept=True),
    "384-50ms": Case(384, 0.05, slept=True),
}


class Sample(NamedTuple):
    time: float
    counts: dict[Path, int]
    work_s: float
    loops_s: list[float]  # of CPU, for each peer
    all_s: float  # likewise, for all threads of the peers and their evaluators


def start(case: Case, python: str, folder: Path, options: argparse.Namespace, stack: ExitStack) -> list[int]:
    """Gives the peers' process ids."""
    problem, port = {"folder": str(folder), **case._asdict()}, options.port
    del problem["evaluators"]
    lines = ["[problem]", 'factory = "drifting:Drifting"', "[problem.options]"]
    lines += [f"{name} = {json.dumps(value)}" for name, value in problem.items()]
    lines += ["[islands]", "population = 200", "founders = 200", *options.islands, "[archive]", "size = 100"]
    (folder / "search.toml").write_text("\n".join(lines))
    *wide, second, third = sorted(os.sched_getaffinity(0))
    path = os.pathsep.join([str(Path(__file__).parent), *map(os.path.abspath, options.path)])
    environment, output = os.environ | {"PYTHONPATH": path}, folder / "output"

    def evoring(cores: list[int], words: str) -> subprocess.Popen[bytes]:
        command = ["taskset", "-c", ",".join(map(str, cores)), python, "-m", "evoring", *words.split()]
        with output.open("ab") as log:
            return subprocess.Popen(command, cwd=folder, env=environment, stdout=log, stderr=log, process_group=0)

    assert not evoring(wide, "init search.toml --peers 3").wait(), output.read_text()
    pids = []
    is_launched = case.evaluators > LAUNCHED_ABOVE
    for id, cores, evaluators in [(0, wide, case.evaluators), (1, [second], 1), (2, [third], 1)][is_launched:]:
        addresses = (
            f"--join 127.0.0.1:{port + is_launched} --listen 127.0.0.1:{port + id} --http 127.0.0.1:{port + 3 + id}"
        )
        peer = evoring(cores, f"peer run.toml --id {id} --data {id} --evaluators {evaluators} {addresses}")
        pids.append(stack.enter_context(peer).pid)
        stack.callback(os.killpg, peer.pid, signal.SIGKILL)
    if is_launched:
        words = f"--host 127.0.0.2 --port {port} --http-port {port + 100} --join 127.0.0.1:{port + 1}"
        words += f" --evaluators {case.evaluators}" + f" --peers {options.peers}" * bool(options.peers)
        launcher = stack.enter_context(evoring(wide, f"launch run.toml --dir 0 {words}"))
        stack.callback(kill_launched, launcher.pid, folder)
        while not launched(folder):
            assert launcher.poll() is None, output.read_text()
            time.sleep(1)
        time.sleep(1)
        pids = launched(folder) + pids
    words = f"start run.toml --at 127.0.0.1:{port + 4} --min-peers {len(pids)} --wait 120"
    assert not evoring(wide, words).wait(), output.read_text()
    return pids


def launched(folder: Path) -> list[int]:
    return [pid for path in sorted(folder.glob("0/peer-*.json")) if (pid := json.loads(path.read_text())["pid"])]


def kill_launched(launcher: int, folder: Path) -> None:
    for pid in (launcher, *launched(folder)):
        os.killpg(pid, signal.SIGKILL)


def threads_under(pid: int) -> Iterator[Path]:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        yield thread
        for child in (thread / "children").read_text().split():
            yield from threads_under(int(child))


def cpu_s(thread: Path) -> float:
    return int((thread / "schedstat").read_text().split()[0]) / 1e9


def sample(folder: Path, pids: list[int]) -> Sample:
    heads = {path: np.fromfile(path, "i8", KEYS) for path in folder.glob("log-*")}
    return Sample(
        time.monotonic(),
        {path: int(head[COUNT]) for path, head in heads.items()},
        sum(int(head[WORK_NS]) for head in heads.values()) / 1e9,
        [cpu_s(Path(f"/proc/{pid}")) for pid in pids],
        sum(cpu_s(thread) for pid in pids for thread in threads_under(pid)),
    )


def distinct(at: Sample) -> int:
    logs = [np.fromfile(path, "i8", count, offset=8 * KEYS) for path, count in at.counts.items()]
    return 1 + int(np.count_nonzero(np.diff(np.sort(np.concatenate(logs)))))


def figures(case: Case, samples: list[Sample]) -> str:
    first, last = samples[0], samples[-1]
    counts, seconds = [sum(each.counts.values()) for each in samples], last.time - first.time
    made, kept, work_s = counts[-1] - counts[0], distinct(last) - distinct(first), last.work_s - first.work_s
    loops_s = np.subtract(last.loops_s, first.loops_s)
    others_s = last.all_s - first.all_s - loops_s.sum() - (0 if case.slept else work_s)
    steps = np.diff(counts) / np.diff([each.time for each in samples])
    return (
        f"{kept / seconds:.0f}/s, goodput {work_s * kept / made / seconds / (case.evaluators + 2):.1%}, "
        f"loops {1e6 * loops_s.sum() / made:.1f} µs, others {1e6 * others_s / made:.1f} µs, "
        f"{len(loops_s)} peers, first loop {loops_s[0] / seconds:.0%}, "
        f"repeats {1 - kept / made:.3%}, by step {steps.astype(int).tolist()}"
    )


def measure(case: Case, python: str, options: argparse.Namespace) -> str:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        with ExitStack() as stack:
            pids = start(case, python, folder := Path(name), options, stack)
            time.sleep(options.warm_up)
            samples = [sample(folder, pids)]
            for _ in range(steps := max(1, round(options.seconds / STEP_S))):
                time.sleep(options.seconds / steps)
                samples.append(sample(folder, pids))
        return figures(case, samples)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--python", nargs="+", default=[sys.executable], help="installations, which run in turns")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--warm-up", type=float, default=10)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--peers", type=int, help="for `launch`, in place of its own choice")
    parser.add_argument("--islands", nargs="+", default=[], help="further settings there, such as wide=false")
    parser.add_argument("--path", nargs="+", default=[], help="for the peers, as of a sitecustomize that samples them")
    parser.add_argument("--port", type=int, default=11000)
    options = parser.parse_args()
    for name in options.cases * options.rounds:
        for python in options.python:
            print(name, python, measure(CASES[name], os.path.abspath(python), options), flush=True)


if __name__ == "__main__":
    main()
