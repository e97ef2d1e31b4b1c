"""What each change of members cost, from the logs of a drill or from a simulation.

    python -m studies.resize LOGS [OUTSIDE.toml]
    python -m studies.resize SCENARIO

A change is a group of first launches that come together, or one `drain` that was accepted.
"""

import gc
import sys
from collections.abc import Iterable, Iterator
from math import inf
from pathlib import Path
from typing import NamedTuple

from evoring.model.files import load_toml
from evoring.peer.membership.config import KEYS, Config
from evoring.proving.check.facts import Facts
from evoring.proving.check.goodput import Window
from evoring.proving.check.machines import Process
from evoring.proving.check.measures import service
from evoring.proving.check.recovery import spread
from evoring.proving.drill.logs import collect
from evoring.proving.drill.outside import OutsideFaults
from evoring.proving.history import Operation
from evoring.proving.scenario import load
from evoring.proving.sim import simulate

TOGETHER_S = 4.0
BEFORE_S = 20.0
READS: tuple[Operation, ...] = ("best", "get", "top")


class Change(NamedTuple):
    what: str
    begin: float
    ends: dict[Process, float]  # when each voted or left; infinity if it never did

    @property
    def window(self) -> Window:
        return Window(self.begin, max((end for end in self.ends.values() if end < inf), default=self.begin))


def joins(facts: Facts) -> Iterator[Change]:
    started = min(each.time for each in facts.epochs.decided.values())
    newcomers = [p for p in facts.machines.processes if p.begin > started and p.first("joined") < inf]
    while newcomers:
        begin = newcomers[0].begin
        group = [process for process in newcomers if process.begin < begin + TOGETHER_S]
        newcomers = newcomers[len(group) :]
        yield Change("join", begin, {process: _voted_at(facts, process) for process in group})


def drains(facts: Facts) -> Iterator[Change]:
    for call in facts.answered("drain"):
        places = (facts.ids.place_of(id, call.begin) for id in call.ids)
        running = filter(None, (facts.machines.running(place, call.begin, call.begin) for place in places))
        yield Change("drain", call.begin, {process: process.first("left") for process in running})


def _voted_at(facts: Facts, process: Process) -> float:
    epochs = facts.epochs.decided.values()
    time = next((e.time for e in epochs if (member := e.config.by_id.get(process.id or 0)) and member.voter), inf)
    return time if time <= process.end else inf


def goodput(facts: Facts, processes: Iterable[Process], window: Window) -> float:
    """Of processes that run throughout: the share of their time that went into results that were kept."""
    shares = [
        sum(
            each.work_s * window.overlap_s(each.begin, each.end) / (each.end - each.begin)
            for each in process.evaluations[: facts.kept[process]]
            if each.end > max(each.begin, window.begin) and each.begin < window.end
        )
        / (window.end - window.begin)
        for process in processes
    ]
    return 100 * sum(shares) / max(1, len(shares))


def shares_moved(facts: Facts, before: Config, after: Config) -> float:
    """Copies of archive entries that get a new holder, in shares of one peer. It follows from the two configs."""
    copies = facts.setup.copies
    rows = {config.version: config.placement(max(copies, 2)).entries for config in (before, after)}

    def holders(config: Config, key: int) -> set[int]:
        return set(rows[config.version][config.spans[config.span_of(key.to_bytes(8))]][:copies])

    cuts = sorted({0, *(first for config in (before, after) for first, _ in config.spans)})
    spans = zip(cuts, [*cuts[1:], KEYS], strict=True)
    moved = sum((end - key) * len(holders(after, key) - holders(before, key)) for key, end in spans)
    return moved / KEYS / (copies / len(after.spans))


def _times(name: str, values: Iterable[float]) -> str:
    found = spread(value for value in values if value < inf)
    return f"  {name}: median {found.p50:.1f}, p95 {found.p95:.1f}, worst {found.worst:.1f} s" if found else ""


def _refused(facts: Facts, window: Window) -> str:
    served = [each for name in READS if (each := service(facts, window, facts.calls(name)))]
    refused = sum(round(each.calls * (1 - each.answered_share)) for each in served)
    return f"{refused} of {sum(each.calls for each in served):,}"


def describe(facts: Facts, change: Change) -> Iterator[str]:
    window, before = change.window, Window(max(change.begin - BEFORE_S, facts.mark("measure_from")), change.begin)
    old, new = facts.epochs.at(window.begin - 0.1), facts.epochs.at(window.end + 0.1)
    cut_short = [process for process, end in change.ends.items() if end == inf]
    yield (
        f"{change.what} of {len(change.ends)} at {facts.when(change.begin)}, {len(old.members)} to {len(new.members)} "
        f"members in {new.epoch - old.epoch} epochs: done in {window.end - window.begin:.1f} s, but for "
        f"{sum(p.end < inf for p in cut_short)} that crashed and {sum(p.end == inf for p in cut_short)} that never were"
    )
    if change.what == "join":
        yield _times("launch to evaluation", (p.evaluations[0].begin - p.begin for p in change.ends if p.evaluations))
        yield _times("launch to member", (process.first("joined") - process.begin for process in change.ends))
        yield _times("launch to voter", (end - process.begin for process, end in change.ends.items()))
    else:
        yield _times("request to exit", (end - change.begin for end in change.ends.values()))
    if window.end > window.begin and before.end > before.begin:
        steady = (facts.serving(place, before.begin, window.end) for place in range(facts.peers))
        others = [process for process in steady if process and process not in change.ends]
        yield (
            f"  goodput of {len(others)} others: {goodput(facts, others, before):.2f}% just before, "
            f"{goodput(facts, others, window):.2f}% meanwhile"
        )
        yield f"  reads refused: {_refused(facts, before)} before, {_refused(facts, window)} meanwhile"
        yield f"  copies moved: {shares_moved(facts, old, new) / len(change.ends):.2f} shares for each"


def main(source: str, outside: str | None = None) -> None:
    gc.disable()
    faults = load_toml(Path(outside), OutsideFaults) if outside else OutsideFaults()
    facts = Facts(collect([Path(source)], faults) if Path(source).is_dir() else simulate(load(source)).history)
    for change in sorted([*joins(facts), *drains(facts)], key=lambda each: each.begin):
        print("\n".join(filter(None, describe(facts, change))))
    print(f"reads refused in all: {_refused(facts, Window(facts.began, facts.mark('calm')))}")


if __name__ == "__main__":
    main(*sys.argv[1:])
