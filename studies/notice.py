"""How long the peers of one wave of notice took to leave, from the logs of a drill or from a simulation.

python -m studies.notice LOGS
python -m studies.notice SCENARIO [--peers N] [--evaluators N] [--aged-mb MB] [--seed N]
"""

import gc
from pathlib import Path
from statistics import median

import cyclopts
from msgspec.structs import replace

from evoring.proving.check.facts import Facts
from evoring.proving.drill.logs import collect
from evoring.proving.drill.outside import OutsideFaults
from evoring.proving.scenario import load
from evoring.proving.sim import simulate


def main(source: str, *, peers: int = 24, evaluators: int = 1, aged_mb: int = 0, seed: int = 0) -> None:
    gc.disable()
    if Path(source).is_dir():
        history = collect([Path(source)], OutsideFaults())
    else:
        scenario = load(source)
        ring = replace(scenario.ring, peers=peers, evaluators=evaluators, aged_archive_mb=aged_mb)
        run = simulate(replace(scenario, ring=ring, seed=seed))
        history = run.history
        print(run.failure or "the checker found nothing")
    asked = [
        (each, each.exit.asked_at) for each in Facts(history).machines.processes if each.exit and each.exit.asked_at
    ]
    began = min(time for _, time in asked)
    wave = [(process, time) for process, time in asked if time < began + 1]
    left = [process.first("left") - time for process, time in wave if "left" in process.events]
    print(f"{len(left)} of {len(wave)} left", end="")
    if left:
        print(f": the median after {median(left):.1f} s, the last after {max(left):.1f} s", end="")
    print(f". The last exit was after {max(process.end - time for process, time in wave):.1f} s")


if __name__ == "__main__":
    cyclopts.run(main)
