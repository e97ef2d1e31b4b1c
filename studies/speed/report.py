"""Judges each drill of a series, and prints its figures and where its cores' time went.

python -m studies.speed.report COLLECTED [--only WORD] [--outside FILE]
"""

import gc
import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import cyclopts

from evoring.model.files import load_toml
from evoring.proving.check import Measures, check, measure, tables
from evoring.proving.check.facts import Facts
from evoring.proving.check.goodput import Window, evaluator_s
from evoring.proving.check.measures import due, service
from evoring.proving.drill.logs import MANIFEST, collect
from evoring.proving.drill.outside import OutsideFaults
from evoring.proving.history import Evaluation, Fault, History, Lifted, Mark

SLOW_S = 0.5


def main(collected: Path, *, only: str = "", outside: Path | None = None) -> None:
    gc.disable()
    drills = defaultdict(list)
    for manifest in collected.rglob(MANIFEST):
        drills[manifest.parents[1].name].append(manifest.parents[1])
    for name in sorted(name for name in drills if only in name):
        history = collect(drills[name], load_toml(outside, OutsideFaults) if outside else OutsideFaults())
        measures = measure(history)
        print(f"\n{name}: {measures.peers} peers of {measures.evaluators:g}, ", end="")
        print(f"{measures.window_s:.0f} s, {measures.crashes} crashes")
        reads = (*_slowest_reads(history), *_during(history))
        for line in (*_verdicts(history), *_figures(measures), *reads, *_cores(drills[name], measures)):
            print(" ", line, flush=True)


def _verdicts(history: History) -> Iterator[str]:
    report = check(history)
    for outcome in ("kept", "not exercised", "breached"):
        yield f"{outcome}: {' '.join(each.name for each in report.verdicts if each.outcome == outcome) or 'none'}"
    for verdict in report.verdicts:
        for breach in verdict.breaches[:2]:
            yield f"{verdict.name}, one of {verdict.breach_count}: {breach.message}"
    for fault in report.not_applied[:3]:
        yield f"not applied: {fault.what} ({fault.why})"


def _figures(measures: Measures) -> Iterator[str]:
    for row in tables.rows(measures):
        if row.value is not None:
            yield f"{row.name}: {row.value:,.3f} {row.unit} {row.outcome} {row.note and f'({row.note})'}"


def _slowest_reads(history: History) -> Iterator[str]:
    facts = Facts(history)
    window = Window(facts.mark("measure_from"), facts.mark("measure_until"))
    slow = [call for name in ("best", "get", "top") for call in facts.calls(name) if call.end - call.begin > SLOW_S]
    slow = sorted(due(facts, window, slow), key=lambda call: call.begin - call.end)
    yield f"reads of over {SLOW_S} s: {len(slow)}"
    for call in slow[:8]:
        if process := facts.serving(call.peer, call.begin, call.end):
            yield (
                f"  {call.operation} at {call.begin - window.begin:.1f} s took {call.end - call.begin:.2f} s at peer "
                f"{call.peer}, launched {call.begin - process.begin:.1f} s before with an {process.launch.disk} disk: "
                f"{call.status} {call.message[:80]}"
            )


def _during(history: History) -> Iterator[str]:
    """Reads and evaluations while each partition or bad network lasted."""
    lifted = {each.key: each.time for each in history.all(Lifted)}
    last = max(mark.time for mark in history.all(Mark))
    for fault in {each.key: each for each in history.all(Fault)}.values():
        if fault.kind not in ("partition", "network") or fault.time > last:
            continue
        facts, window = Facts(history), Window(fault.time, lifted[fault.key])
        ended = (each for each in history.all(Evaluation) if window.begin <= each.end < window.end)
        available_s = evaluator_s(facts, window)
        yield f"during the {fault.kind}: {sum(each.work_s for each in ended) / available_s:.2%} of the cores evaluate"
        for operation in ("best", "get", "top"):
            if (found := service(facts, window, facts.calls(operation))) and (times := found.latency_s):
                spread = ", ".join(f"{1000 * seconds:.0f}" for seconds in (times.p50, times.p99, times.worst))
                yield f"  {operation}: median, p99, worst {spread} ms; {found.answered_share:.2%} of {found.calls}"


def _cores(folders: list[Path], measures: Measures) -> Iterator[str]:
    """Idle time includes that of peers that were down, and an evaluator's time includes the evaluations."""
    used, bare = _summed(folders, "cores-*.json"), _summed(folders, "bare-*.json")
    all_s = measures.peers * measures.evaluators * measures.window_s
    if bare and measures.bare_share:
        in_bare, in_ring = bare["(stolen)"] / bare.total(), used["(stolen)"] / used.total()
        waste = min(1.0, measures.bare_share / (1 - in_bare)) - measures.goodput.share / (1 - in_ring)
        yield f"the host stole {in_bare:.2%} from the loop; net of all that it stole, waste is {100 * waste:.2f} points"
    for role, seconds in used.most_common(12):
        each_ms = 1000 * seconds / measures.goodput.evaluations
        yield f"{role:22} {seconds / all_s:8.2%} of the cores {each_ms:9.3f} ms an evaluation"


def _summed(folders: list[Path], pattern: str) -> Counter[str]:
    used: Counter[str] = Counter()
    for path in {path for folder in folders for path in folder.glob(pattern)}:
        used.update(json.loads(path.read_text()))
    return used


if __name__ == "__main__":
    cyclopts.run(main)
