"""Judges a mass drain by the problem's own log and by what the machines noted, and not by the ring's counters."""

import json
from bisect import bisect
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from studies.mass_drain.slept import COST_S

STEP_S = 10
DRAIN_S = 60.0
COUNT_AGE_S = 5.0
OVERLOAD_S = 30.0
BEFORE_S = 15.0  # of calm, with which the rest is compared
RATE_MAY_FALL = 0.05
UNANSWERED_SHARE = 0.01
EVENTS = ("decided", "left", "peer_down", "token_replaced")

Note = dict[str, Any]


class Logs:
    def __init__(self, root: Path) -> None:
        folders = [path.parent for path in sorted(root.rglob("notes.jsonl"))]
        self.machines: list[list[Note]] = [_read(folder / "notes.jsonl") for folder in folders]
        self.staying = [notes for notes in self.machines if notes[0]["stays"]]
        self.events: list[Note] = [event for folder in folders for event in _read(folder / "events.jsonl")]
        made = [_read(folder / "evaluations.log") for folder in folders]
        self._made: list[float] = sorted(time for times in made for time in times)
        by_stayers = (times for times, notes in zip(made, self.machines, strict=True) if notes[0]["stays"])
        self._made_by_stayers: list[float] = sorted(time for times in by_stayers for time in times)

    def notes(self, kind: str, begin: float = 0.0, end: float = float("inf")) -> list[Note]:
        return [note for notes in self.machines for note in _between(notes, begin, end) if note["kind"] == kind]

    def evaluating(self, begin: float, end: float) -> float:
        """The share of their time that the evaluators of the staying peers spent on evaluations."""
        count = bisect(self._made_by_stayers, end) - bisect(self._made_by_stayers, begin)
        return count * COST_S / (end - begin) / sum(int(notes[0]["peers"]) for notes in self.staying)

    def count_age_s(self, begin: float, end: float) -> float:
        """How long before it was asked for the oldest count was last true. Infinite if none was given."""
        counts = [note for note in self.notes("count", begin, end) if note["value"] is not None]
        ages = (note["began"] - self._made[min(note["value"], len(self._made) - 1)] for note in counts)
        return float(max(ages, default=float("inf")))

    def reads(self, begin: float, end: float) -> tuple[int, int]:
        """How many reads of the best failed, and how many there were."""
        values = [note["value"] for note in self.notes("best", begin, end)]
        return values.count(None), len(values)

    def busiest(self, begin: float, end: float) -> float:
        """The share of its cores that the busiest staying machine used."""
        shares = [0.0]
        for notes in self.staying:
            if len(gauges := [note for note in _between(notes, begin, end) if note["kind"] == "gauges"]) > 1:
                busy, idle = (gauges[-1][name] - gauges[0][name] for name in ("busy", "idle"))
                shares.append(busy / (busy + idle))
        return max(shares)

    def happened(self, begin: float, end: float) -> Counter[str]:
        return Counter(event["event"] for event in _between(self.events, begin, end) if event["event"] in EVENTS)


def judge(root: Path) -> bool:
    logs = Logs(root)
    commands = [note for verb in ("start", "drain", "stop") for note in logs.notes(verb)]
    for note in commands:
        print(f"`{note['kind']}` exited {note['code']} after {note['time'] - note['began']:.1f} s {note['error']}")
    if len(commands) < 3:
        print("FAIL the operator did not get through its commands")
        return False
    start, drain, stop = commands
    _print_timeline(logs, start["time"], drain["began"], stop["began"])
    codes = [note["code"] for note in (*commands, *logs.notes("exit"))]
    verdicts = [(codes == [0] * (3 + len(logs.machines)), f"the commands and launchers exited with {codes}")]
    verdicts += _verdicts(logs, drain["began"], drain["time"], stop["began"])
    for holds, text in verdicts:
        print("ok  " if holds else "FAIL", text)
    return all(holds for holds, _ in verdicts)


def _print_timeline(logs: Logs, started: float, drained: float, stopped: float) -> None:
    print("seconds  evaluating  cores  memory  count's age  failed reads")
    for offset in range(int((started - drained) / STEP_S) * STEP_S, int(stopped - drained), STEP_S):
        span = drained + offset, min(drained + offset + STEP_S, stopped)
        used_gb = max((note["used_gb"] for note in logs.notes("gauges", *span)), default=0.0)
        print(
            f"{offset:7}  {logs.evaluating(*span):10.0%}  {logs.busiest(*span):5.0%}  {used_gb:3.0f} GB",
            f" {logs.count_age_s(*span):9.1f} s  {'{} of {}'.format(*logs.reads(*span)):>12} ",
            dict(logs.happened(*span)) or "",
        )


def _verdicts(logs: Logs, began: float, left: float, stopped: float) -> Iterator[tuple[bool, str]]:
    count = logs.happened(began, left)["left"]
    yield count > 0 and left - began <= DRAIN_S, f"{count} peers left within {left - began:.1f} s"
    age_s = logs.count_age_s(began - BEFORE_S, stopped)
    yield age_s <= COUNT_AGE_S, f"the count of evaluations was up to {age_s:.1f} s old"
    before, since = logs.evaluating(began - BEFORE_S, began), logs.evaluating(began, max(left, began + OVERLOAD_S))
    yield since >= before - RATE_MAY_FALL, f"those that stay evaluated {before:.0%} of the time, and then {since:.0%}"
    late, (failed, reads) = logs.happened(began + OVERLOAD_S, stopped), logs.reads(began + OVERLOAD_S, stopped)
    yield (
        not (late["peer_down"] or late["token_replaced"]) and failed < UNANSWERED_SHARE * reads,
        f"from {OVERLOAD_S:g} s after the command, {failed} of {reads} reads failed, {late['peer_down']} peers were "
        f"declared down and {late['token_replaced']} tokens were replaced",
    )


def _read(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def _between(notes: list[Note], begin: float, end: float) -> Iterator[Note]:
    return (note for note in notes if begin <= note["time"] < end)
