"""Tabulates memory, disk and restart time against evaluations, from the logs of a drill.

evoring drill studies/soak.toml --logs soak-logs && python -m studies.soak soak-logs
"""

import sys
from collections.abc import Iterable
from pathlib import Path

from evoring.proving.check.facts import Facts
from evoring.proving.drill import logs
from evoring.proving.drill.outside import OutsideFaults
from evoring.proving.history import Evaluation, Usage

STEPS = 10


def _most(values: Iterable[float | None], scale: float, digits: int) -> str:
    known = [value for value in values if value is not None]
    return f"{scale * max(known):.{digits}f}" if known else "-"


def main(folder: Path) -> None:
    history = logs.collect([folder], OutsideFaults())
    machines = Facts(history).machines
    ends = sorted(each.end for each in history.all(Evaluation))
    steady = [sample for sample in history.all(Usage) if len(machines.of_peer[sample.peer]) == 1]
    restarts = [process for own in machines.of_peer for process in own[1:] if process.evaluations]
    print("| Evaluations | RSS, MB | PSS, MB | Disk, MB | Restart from own disk, s | From a copy, s |")
    print("|---" * 6 + "|")
    for step in range(STEPS):
        first, last = len(ends) * step // STEPS, len(ends) * (step + 1) // STEPS - 1
        samples = [sample for sample in steady if ends[first] <= sample.time <= ends[last]]
        sizes = [
            _most((getattr(sample, name) for sample in samples), 1e-6, 1)
            for name in ("rss_bytes", "memory_bytes", "disk_bytes")
        ]
        launched = [process for process in restarts if ends[first] <= process.begin <= ends[last]]
        times = [
            _most((each.evaluations[0].begin - each.begin for each in launched if each.launch.disk == disk), 1, 2)
            for disk in ("intact", "empty")
        ]
        print(f"| {last + 1:,} | {' | '.join(sizes + times)} |")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
