"""The tables of one search on real machines, in Markdown."""

import json
import math
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

BEGAN, ENDED, COST, LOSS, PARENT, ID = range(6)
RECENT_S = 10.0


class Logs:
    """Of one machine."""

    def __init__(self, path: Path) -> None:
        self.name = path.stem.removeprefix("machine-")
        self.notes: dict[str, Any] = json.loads(path.read_text())
        self.rows: NDArray[np.float64] = np.loadtxt(path.with_name(f"fitness-{self.name}.log"), ndmin=2)

    def first(self, event: str, after: float = 0.0) -> float:
        return min(
            (e["time"] for e in self.notes["events"] if e["event"] == event and e["time"] > after), default=math.inf
        )

    def is_up(self, begin: float, end: float) -> bool:
        return any(began <= begin and end <= ended for began, ended, _ in self.notes["lives"])

    def up_s(self, begin: float, end: float) -> float:
        return float(sum(max(0.0, min(end, ended) - max(begin, began)) for began, ended, _ in self.notes["lives"]))

    def read_at(self, loss: float) -> float:
        return min((e for _, e, best in self.notes["reads"] if best is not None and best <= loss), default=math.inf)

    def bred_at(self, loss: float, after: float = 0.0) -> float:
        """When it began to evaluate a child of so good a parent."""
        return float(
            self.rows[(self.rows[:, PARENT] <= loss) & (self.rows[:, BEGAN] > after), BEGAN].min(initial=math.inf)
        )


def report(collected: Path, /, *targets: float) -> None:
    machines = [Logs(path) for path in sorted(collected.rglob("machine-*.json"))]
    first = next(each.notes for each in machines if "started" in each.notes)
    launched, began, stopped = first["lives"][0][0], first["started"], first["stopped"]
    rows = np.concatenate([each.rows for each in machines])
    rows = rows[rows[:, ENDED].argsort()]
    end = stopped - 10
    print(f"{len(machines)} machines, {sum(len(each.notes['lives']) - 1 for each in machines)} crashes\n")
    print("| Phase, s | Half | 90% | Last | The last ones |\n|---|---|---|---|---|")
    _phase("Launch until listening", {each: each.first("listening") - launched for each in machines})
    _phase("Start until a first evaluation", {each: each.bred_at(math.inf, began) - began for each in machines})
    _phase("Start until a first bred child", {each: each.bred_at(1e99) - began for each in machines})
    for target in (each for each in targets if rows[:, LOSS].min() <= each):
        found = rows[rows[:, LOSS] <= target][0, ENDED]
        up = [each for each in machines if each.is_up(max(found - RECENT_S, began), found + RECENT_S)]
        print(f"| Start until {target:g} is found | | | {found - began:.2f} | |")
        _phase("From then until a client reads it", {each: each.read_at(target) - found for each in up})
        _phase("From then until its child begins", {each: each.bred_at(target) - found for each in up})
    _phase("Stop until done", {each: each.first("done", stopped) - stopped for each in machines})
    _phase("Stop until finished", {each: each.first("finished") - stopped for each in machines})
    print(f"\nStart: {began - launched:.1f} s after the launch. Best: {rows[:, LOSS].min()} after {end - began:.0f} s")
    _use(machines, rows, began, began + 30, began)
    if end > began + 45:
        _use(machines, rows, began + 30, end, began)
    reads = [
        (e - b, best)
        for each in machines
        for b, e, best in each.notes["reads"]
        if b > began + 5 and each.is_up(b - RECENT_S, e)
    ]
    half, slowest = np.quantile([seconds for seconds, best in reads if best is not None], (0.5, 0.99)) * 1000
    answered = sum(best is not None for _, best in reads) / len(reads)
    print(f"\n{len(reads)} reads of best: p50 {half:.0f} ms, p99 {slowest:.0f} ms, {answered:.2%} answered")
    print("Events:", dict(Counter(event["event"] for each in machines for event in each.notes["events"])))


def _phase(name: str, seconds: dict[Logs, float]) -> None:
    half, most, last = np.quantile(list(seconds.values()), (0.5, 0.9, 1), method="inverted_cdf")
    slowest = ", ".join(each.name for each in sorted(seconds, key=seconds.__getitem__)[:-4:-1])
    print(f"| {name} | {half:.2f} | {most:.2f} | {last:.2f} | {slowest} |")


def _use(machines: Sequence[Logs], rows: NDArray[np.float64], begin: float, end: float, zero: float) -> None:
    available_s = sum(each.up_s(begin, end) * each.notes["evaluators"] for each in machines)
    took_s = rows[:, ENDED] - rows[:, BEGAN]
    inside = (rows[:, ENDED].clip(begin, end) - rows[:, BEGAN].clip(begin, end)) / took_s
    is_new = np.zeros(len(rows), bool)
    is_new[np.unique(rows[:, ID], return_index=True)[1]] = True
    print(
        f"\nFrom {begin - zero:.0f} to {end - zero:.0f} s: {inside.sum() * 60 / (end - begin):.0f} evaluations a minute"
    )
    _shares(
        "Evaluators' time",
        [
            ("goodput", inside @ (rows[:, COST] * is_new)),
            ("repeats", inside @ (rows[:, COST] * ~is_new)),
            ("off the core in mid-evaluation", inside @ (took_s - rows[:, COST])),
            ("between evaluations, or killed", available_s - inside @ took_s),
        ],
        available_s,
    )
    used, sampled_s = Counter[str](), 0.0
    for each in machines:
        for began, ended, sample in each.notes["samples"]:
            if begin <= began and ended <= end and each.is_up(began, ended):
                used.update(sample)
                sampled_s += ended - began
    sent, written, disk_s = (used.pop(name) / sampled_s for name in ("sent bytes", "written bytes", "disk seconds"))
    _shares("Cores", used.most_common(10), sampled_s * machines[0].notes["evaluators"])
    print(f"- A machine sends {sent / 1000:.0f} KB/s and writes {written / 1000:.0f}; its disk is {disk_s:.1%} busy")
    mine = rows[(inside > 0) & (rows[:, PARENT] < math.inf)]
    best = np.minimum.accumulate(rows[:, LOSS])
    outdone = np.searchsorted(-best, -mine[:, PARENT], side="right").clip(max=len(rows) - 1)
    stale_s = (mine[:, BEGAN] - rows[outdone, ENDED]).clip(min=0)
    half, most = np.quantile(stale_s, (0.5, 0.9))
    print(f"- As a child begins, its better parent has been outdone for {half:.2f} s (half) and {most:.2f} s (90%)")


def _shares(title: str, parts: Iterable[tuple[str, float]], whole: float) -> None:
    print(f"- {title}:", "; ".join(f"{name} {part / whole:.2%}" for name, part in parts))
