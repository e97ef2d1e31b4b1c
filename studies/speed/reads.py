"""Splits the waits of a drill's reads by whether the client had a connection open, and by how long the load had run.

    python -m studies.speed.reads COLLECTED [--only WORD]

A connection is taken to be open if that machine's clients have had an answer from that peer lately.
"""

import gc
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import cyclopts

from evoring.proving.check.facts import Facts
from evoring.proving.check.goodput import Window
from evoring.proving.check.measures import service
from evoring.proving.drill.logs import MANIFEST, collect
from evoring.proving.drill.outside import OutsideFaults
from evoring.proving.drill.requests import KEEP_ALIVE_S
from evoring.proving.history import NO_ANSWER, Call

FIRST_S = 10.0


def main(collected: Path, *, only: str = "") -> None:
    gc.disable()
    drills = defaultdict(list)
    for manifest in collected.rglob(MANIFEST):
        drills[manifest.parents[1].name].append(manifest.parent)
    for name in sorted(name for name in drills if only in name):
        facts = Facts(collect(drills[name], OutsideFaults()))
        window = Window(facts.mark("measure_from"), facts.mark("measure_until"))
        groups = defaultdict(list)
        for machine in drills[name]:
            for is_open, call in _with_connections(collect([machine], OutsideFaults()).all(Call)):
                groups[call.operation, "open connection" if is_open else "new connection"].append(call)
                groups[call.operation, "later" if call.begin > window.begin + FIRST_S else "at first"].append(call)
        print(f"\n{name}: median, p99 and worst in ms; answered")
        for (operation, group), calls in sorted(groups.items()):
            found = operation in ("best", "get", "top") and service(facts, window, calls)
            if found and (times := found.latency_s):
                spread = " ".join(f"{1000 * seconds:8.1f}" for seconds in (times.p50, times.p99, times.worst))
                print(f"  {operation:5}{group:16}{spread} {found.answered_share:8.2%} of {found.calls:,}")


def _with_connections(calls: list[Call]) -> Iterator[tuple[bool, Call]]:
    answered_at: dict[int, float] = {}
    for call in sorted(calls, key=lambda call: call.begin):
        yield call.begin - answered_at.get(call.peer, 0.0) < KEEP_ALIVE_S, call
        answered_at[call.peer] = 0.0 if call.status == NO_ANSWER else call.end


if __name__ == "__main__":
    cyclopts.run(main)
