"""Prints what a ring did, ten seconds to a line, to show whether it recovers from overload.

    python -m studies.overload studies/overload/launch.toml     simulates the scenario
    python -m studies.overload half-drains --measured           and charges each peer the time that its code takes
    python -m studies.overload LOGS                             reads the logs of `evoring drill SCENARIO --logs LOGS`
    python -m studies.overload LOGS OUTSIDE                     with the faults of `evoring drill check --outside`

For a drill, give it as many cores as the scenario's `machines.cores`, with `taskset`.
"""

import contextlib
import sys
from collections import Counter, defaultdict
from pathlib import Path

import msgspec

from evoring.model.files import load_toml
from evoring.peer.rpc.calls import Envelope
from evoring.proving.check import check
from evoring.proving.drill.logs import collect
from evoring.proving.drill.outside import OutsideFaults
from evoring.proving.history import OK, Call, Evaluation, Event, History, Launch, Mark
from evoring.proving.scenario import load
from evoring.proving.sim import simulate
from studies.overload.measured import measured_costs

STEP_S = 10
COLUMNS = ("boot", "voting", "lost", "peer_down", "tokens", "supplied", "evaluations", "reads", "answered")


def simulated(path: Path, messages: defaultdict[int, Counter[str]]) -> History:
    def tap(time: float, sender: int, receiver: int | None, payload: bytes, fate: str) -> None:
        messages[int(time // STEP_S)][msgspec.msgpack.decode(payload, type=Envelope).kind] += 1

    run = simulate(load(path), tap=tap)
    print(*run.errors[:1])
    return run.history


def main(path: Path, outside: Path | None = None) -> None:
    messages: defaultdict[int, Counter[str]] = defaultdict(Counter)
    faults = load_toml(outside, OutsideFaults) if outside else OutsideFaults()
    history = collect([path], faults) if path.is_dir() else simulated(path, messages)
    began = min(launch.time for launch in history.all(Launch))
    lines: defaultdict[int, Counter[str]] = defaultdict(Counter)

    def count(time: float, name: str) -> None:
        lines[int((time - began) // STEP_S)][name] += 1

    for event in history.all(Event):
        count(event.time, "tokens" if event.event in ("token_made", "token_replaced") else event.event)
        if event.event == "restart":
            count(event.time, event.fields["outcome"])
    for evaluation in history.all(Evaluation):
        count(evaluation.end, "evaluations")
    for call in history.all(Call):
        if call.operation in ("best", "get", "top"):
            count(call.begin, "reads")
            count(call.begin, "answered" if call.status == OK else "refused")
    print("   s", *(f"{name:>6}" for name in COLUMNS))
    for step in range(max(lines) + 1):
        busiest = (f"{kind or 'replies'} {number}" for kind, number in messages[step].most_common(6))
        print(f"{step * STEP_S:4}", *(f"{lines[step][name]:{max(len(name), 6)}}" for name in COLUMNS), "", *busiest)
    print("marks:", *dict.fromkeys(f"{mark.name} {mark.time - began:.0f}" for mark in history.all(Mark)))
    for verdict in check(history).verdicts:
        if verdict.breaches:
            print(f"{verdict.name} breached {verdict.breach_count} times: {verdict.breaches[0].message[:150]}")


if __name__ == "__main__":
    paths = [Path(word) for word in sys.argv[1:] if word != "--measured"]
    with measured_costs() if "--measured" in sys.argv else contextlib.nullcontext():
        main(*paths)
