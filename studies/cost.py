"""The ring's own CPU for each evaluation, on real peers of this machine, by thread.

    python -m studies.cost --evaluators 8 [--weights 2000000] [--burnt] [--pitch] [--src OLD/src --src src]

Whatever the problem's `random`, `breed` and `evaluate` use is measured in the worker, and left out. Several `--src`
take turns, `--runs` times. Each run ends with a check that the ring has counted what the problem has evaluated.
"""

import argparse
import json
import mmap
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from evoring.client import Client
from evoring.launch.addresses import reserve
from evoring.model.files import load_run
from evoring.proving.drill import procfs

PROBLEM = """\
import mmap, os, time
from evoring.proving import workload

def timed(factory, **options):
    if factory == "pitch":
        from evoring.pitch import PitchProblem
        problem = PitchProblem(**options)
    else:
        weights = os.urandom(options["weights_bytes"])
        workload.weights_of = lambda id, size: weights
        problem = workload.Workload(**options)
    if "EVORING_PEER_PID" not in os.environ:
        return problem
    with open(f"{os.environ['COST_FOLDER']}/used-{os.getpid()}", "wb+") as file:
        file.write(bytes(24)), file.flush()
        used = memoryview(mmap.mmap(file.fileno(), 24)).cast("d")

    def time_it(name):
        method, counts = getattr(problem, name), name == "evaluate"

        def call(*arguments):
            began_s, cpu_s = time.monotonic(), time.thread_time()
            try:
                return method(*arguments)
            finally:
                used[0] += time.thread_time() - cpu_s
                used[1] += counts
                used[2] += counts * (time.monotonic() - began_s)

        setattr(problem, name, call)

    for name in ("random", "breed", "evaluate"):
        time_it(name)
    return problem
"""


def cpu_s(pid: int | str, thread: int | str) -> float:
    return int(Path(f"/proc/{pid}/task/{thread}/schedstat").read_text().split()[0]) / 1e9


def sample(folder: Path, pids: list[int]) -> Counter[str]:
    used: dict[str, float] = Counter({"time": time.monotonic()})  # type: ignore[assignment]
    tree = procfs.Family()
    for pid in pids:
        for thread in os.listdir(f"/proc/{pid}/task"):
            used["loop" if int(thread) == pid else "threads"] += cpu_s(pid, thread)
        for worker in tree.of(pid)[1:]:
            used["workers"] += cpu_s(worker, worker)
    for path in folder.glob("used-*"):
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as words:
            problem_s, evaluations, busy_s = memoryview(words[:]).cast("d")
        used["workers"] -= problem_s
        used["evaluations"] += evaluations
        used["busy"] += busy_s
    return used  # type: ignore[return-value]


def search_file(options: argparse.Namespace) -> str:
    problem = {"factory": "pitch", "cost_s": options.cost}
    if not options.pitch:
        cost = "burnt" if options.burnt else "slept"
        members = 4 * options.population
        problem |= {"factory": "", "weights_bytes": options.weights, "cost": cost, "members": members}
    lines = ["[problem]", 'factory = "timing:timed"', "[problem.options]"]
    lines += [f"{name} = {json.dumps(value)}" for name, value in problem.items()]
    lines += ["[islands]", f"population = {options.population}", f"founders = {options.population}"]
    return "\n".join([*lines, "[archive]", f"size = {options.archive}", "disk_mb = 1000"])


def measure(options: argparse.Namespace, source: Path) -> str:
    with ExitStack() as held:
        folder = Path(held.enter_context(tempfile.TemporaryDirectory()))
        (folder / "timing.py").write_text(PROBLEM)
        (folder / "search.toml").write_text(search_file(options))
        env = os.environ | {"PYTHONPATH": str(source.absolute()), "COST_FOLDER": str(folder)}

        def evoring(*words: object) -> subprocess.Popen[bytes]:
            command = [sys.executable, "-m", "evoring", *map(str, words)]
            process = subprocess.Popen(command, cwd=folder, env=env, stdout=subprocess.DEVNULL, stderr=log)
            held.callback(process.wait)
            held.callback(process.kill)
            return process

        log = held.enter_context((folder / "log").open("wb"))
        evoring("init", "search.toml", "--peers", options.peers).wait()
        listen, http = ([f"127.0.0.1:{reserve('127.0.0.1', 0, held)}" for _ in range(options.peers)] for _ in "ab")
        places = (("--id", id, "--data", id, "--listen", listen[id], "--http", http[id]) for id in range(options.peers))
        common = "run.toml", "--join", listen[0], "--evaluators", options.evaluators
        pids = [evoring("peer", *common, *place).pid for place in places]
        if evoring("start", "run.toml", "--at", http[0], "--wait", 60).wait():
            raise RuntimeError((folder / "log").read_text())
        time.sleep(options.warm_up)
        before = sample(folder, pids)
        if options.profile:
            subprocess.run(options.profile.format(pid=pids[0], seconds=options.seconds), shell=True, check=False)
        else:
            time.sleep(options.seconds)
        after = sample(folder, pids)
        run, counted = load_run(folder / "run.toml"), 0
        for address in http:
            counted += held.enter_context(Client(run, address)).this_peer().evaluations
    if not 0.9 * after["evaluations"] < counted:
        raise RuntimeError(f"the ring counts {counted} of {after['evaluations']:.0f} evaluations")
    used = {name: after[name] - before[name] for name in after}
    loop, threads, workers = (1e3 * used[name] / used["evaluations"] for name in ("loop", "threads", "workers"))
    return (
        f"{loop + threads + workers:.3f} ms an evaluation: loop {loop:.3f}, threads {threads:.3f}, workers "
        f"{workers:.3f}; {used['evaluations'] / used['time']:.0f} a second; evaluators busy "
        f"{used['busy'] / used['time'] / options.peers / options.evaluators:.1%}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    numbers = {"peers": 4, "evaluators": 1, "weights": 25_000, "population": 200, "archive": 100, "runs": 1}
    for name, default in (numbers | {"cost": 0.05, "warm-up": 15.0, "seconds": 15.0}).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--burnt", action="store_true")
    parser.add_argument("--pitch", action="store_true")
    parser.add_argument("--src", type=Path, action="append")
    parser.add_argument("--profile", help="a command to run while measuring, with {pid} and {seconds}")
    options = parser.parse_args()
    for source in (options.src or [Path(__file__).parents[1] / "src"]) * options.runs:
        print(f"{source}: {measure(options, source)}", flush=True)


if __name__ == "__main__":
    main()
