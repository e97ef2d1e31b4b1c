"""Runs releases of evoring, and Ray, in turn on the same cores with the same crashes. Each run follows a bare loop.

    taskset -c 0-15 python -m studies.speed.versus kestrel-fast ray evoring old/.venv/bin/evoring --peers 15

A contender is `ray` or an `evoring` command, which may have a setting of the islands, as in evoring:wide=false.
Leave one core over, for the drill and its clients.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

import cyclopts

from evoring.proving.drill import bare
from evoring.proving.drill.layout import Layout
from evoring.proving.drill.plan import Plan
from evoring.proving.drill.variant import Variant
from evoring.proving.scenario import SHIPPED, load
from studies.speed import crashes
from studies.speed.cores import Steal

BARE_S = 6.0


class Outcome(NamedTuple):
    goodput: float
    begin: float
    end: float
    remarks: str


def main(
    scenario: str,
    *contenders: str,
    peers: int = 15,
    evaluators: int = 1,
    duration_s: float = 60.0,
    no_faults: bool = False,
    rounds: int = 3,
    seed: int = 0,
    ray_options: str = "",
    account: bool = False,
) -> None:
    """Each round has a seed of its own, counted from `seed`. Waste is net of what the host stole.

    `evaluators` are those of each peer, in a scenario that names none. Ray has an actor for each core.
    `account` also prints where each drill's lost time went.
    """
    cores = peers * evaluators
    chosen = Variant(peers=cores).of(load(scenario))
    plan = Plan(scenario=chosen, layout=Layout(chosen.ring, 1024), cost="burnt", pin=True)
    steal = Steal(set().union(*plan.cores().values()))
    steal.start()
    options = [f"--duration-s={duration_s}", "--warm-up-s=20", *["--no-faults"] * no_faults]
    options.append(f"--requests-per-second={cores * max(chosen.ring.widths) / 6}")
    for turn in range(seed, seed + rounds):
        for contender in contenders:
            os.sync()
            loops = bare.run(plan, BARE_S)
            bare_share = fmean(loop.work_s / (loop.end - loop.begin) for loop in loops)
            bare_share /= 1 - steal.share(loops[0].begin, loops[0].end)
            if contender == "ray":
                found = _on_ray(scenario, [*options, f"--peers={cores}", f"--seed={turn}", *ray_options.split()])
            else:
                chosen_options = [*options, f"--peers={peers}", f"--seed={turn}"]
                found = _drill(contender, scenario, evaluators, chosen_options, account)
            stolen = steal.share(found.begin, found.end)
            waste = 100 * (bare_share - found.goodput / (1 - stolen))
            print(f"{contender}: waste {waste:.2f}, goodput {found.goodput:.2%}, stolen {stolen:.2%}, {found.remarks}")


def _on_ray(scenario: str, options: list[str]) -> Outcome:
    command = [sys.executable, "-m", "studies.against_ray", scenario, *options]
    lines = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.splitlines()
    found = json.loads(next(line for line in lines if line.startswith(b"{")))  # Ray prints there too
    remarks = f"repeated {found['repeated']:.2%}, rolled back {found['rolled back']:.2%}"
    return Outcome(found["kept"], found["begin"], found["end"], remarks)


def _drill(evoring: str, scenario: str, evaluators: int, options: list[str], account: bool) -> Outcome:
    """It reads only what every release writes alike."""
    evoring, _, setting = evoring.partition(":")
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, f"{scenario}.toml")
        text = (SHIPPED / file.name).read_text().replace("settle_s = 20", "settle_s = 10")
        text = text.replace("[search.islands]", f"[search.islands]\n{setting}")
        file.write_text(text.replace("[ring]", f"[ring]\nevaluators = {evaluators}") if evaluators > 1 else text)
        command = [evoring, "drill", str(file), "--cost=burnt", "--pin", "--json", f"--logs={folder}", *options]
        found = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
        log = "".join(path.read_text() for path in Path(folder).rglob("drill-*.jsonl"))
        if account:
            crashes.main(Path(folder))
    measures, end = found["measures"], float(re.findall(r'"mark",([\d.]+),"measure_until"', log)[0])
    breached = [each["name"] for each in found["report"]["verdicts"] if each["breaches"]]
    remarks = f"{1000 * measures['resources']['cpu_per_evaluation_s']:.2f} ms, {measures['crashes']} down, "
    remarks += f"BREACH {breached}" if breached else "ok"
    return Outcome(measures["goodput"]["share"], end - measures["window_s"], end, remarks)


if __name__ == "__main__":
    cyclopts.run(main)
