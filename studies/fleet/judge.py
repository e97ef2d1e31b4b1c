"""Compares what the ring said with the fitness function's own log and the machines' fates."""

import itertools
import json
import math
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from studies.fleet.plan import SKEW_S

UNSAVED_S = 5.0  # P8's lag: a result this fresh may go with a machine that has no notice
READINGS = ("after the waves", "after the recovery")


class Machine(NamedTuple):
    life: dict[str, Any]
    events: list[dict[str, Any]]
    results: list[tuple[float, int]]  # when, and which

    @classmethod
    def read(cls, folder: Path) -> "Machine":
        log = folder / "fitness.log"
        rows = [line.split() for line in log.read_text().split("\n")[:-1]] if log.exists() else []
        events = list(map(json.loads, (folder / "events.jsonl").read_text().splitlines()))
        return cls(json.loads((folder / "life.json").read_text()), events, [(float(t), int(x)) for t, x in rows])

    @property
    def id(self) -> int | None:
        return next((event["peer"] for event in reversed(self.events) if event["event"] == "boot"), None)

    def may_have_lost(self, time: float) -> bool:
        return not self.life["notice"] and time > self.life["ended"] - UNSAVED_S


def judge(logs: Path) -> bool:
    machines = [Machine.read(path.parent) for path in logs.rglob("life.json")]
    record = json.loads(next(logs.rglob("operator.json")).read_text())
    verdicts = [*_of_the_machines(machines, record)]
    for name in READINGS:
        found = _of_the_results(machines, record[name]) if name in record else [(False, "no results")]
        verdicts += [(holds, f"{name}: {text}") for holds, text in found]
    for holds, text in verdicts:
        print("ok  " if holds else "FAIL", text)
    for name in filter(record.__contains__, READINGS):
        print(f"     {name}: {_gone(machines, record[name])}")
    print(f"     {_newcomers(machines)}")
    print(f"     `recover` said {record.get('recovery', {}).get('lost')}")
    for command, code, took_s, _ in record["commands"]:
        print(f"     `{command.partition(' --out')[0]}` exits {code} in {took_s:.1f} s")
    return all(holds for holds, _ in verdicts)


def _of_the_machines(machines: list[Machine], record: dict[str, Any]) -> Iterator[tuple[bool, str]]:
    told = [each.life for each in machines if each.life["notice"]]
    codes, took = Counter(life["code"] for life in told), sorted(life["ended"] - life["told"] for life in told) or [0]
    times = f"in {took[len(took) // 2]:.1f} s, at worst {took[-1]:.1f}"
    yield set(codes) <= {0}, f"{len(machines)} machines; {len(told)} had notice, and exited {dict(codes)} {times}"
    errors = [event for each in machines for event in each.events if event["event"] == "internal_error"]
    yield not errors, f"{len(errors)} internal errors"
    bests = [best for _, best, *_ in record["watched"] if best is not None]
    falls = sum(later < earlier for earlier, later in itertools.pairwise(bests))
    before = [best for time, best, *_ in record["watched"] if time < record["loss_at"]]
    yield (
        not falls,
        f"the best fell {falls} times; {before.count(None)} of {len(before)} reads before the loss had none",
    )


def _of_the_results(machines: list[Machine], said: dict[str, Any]) -> Iterator[tuple[bool, str]]:
    results = [(ticket, each, time) for each in machines for time, ticket in each.results if time < said["time"]]
    summary = f"{said['members']} members in epoch {said['epoch']}, {said['evaluations']:,} evaluations counted"
    yield said["state"] == "finished", f"{said['state']}, with {summary}, {len(results):,} logged"
    listed, exact_to = [ticket for ticket, _ in said["leaders"]], said["exact_to"]
    missing = {ticket: each.may_have_lost(time) for ticket, each, time in results if ticket > listed[-1]}
    missing = {ticket: is_excused for ticket, is_excused in missing.items() if ticket not in listed}
    wrong = [
        ticket
        for ticket, is_excused in missing.items()
        if not is_excused and exact_to and ticket > listed[exact_to - 1]
    ]
    is_sound = listed == sorted(set(listed), reverse=True) and set(listed) <= {ticket for ticket, *_ in results}
    yield (
        is_sound and not wrong,
        f"{len(listed)} leaders, exact to {exact_to}; {len(missing)} better results are not listed, of which "
        f"{sum(missing.values())} were found in a vanished machine's last seconds, and {len(wrong)} belie exact_to",
    )
    bare = [rank for rank, (_, has_weights) in enumerate(said["leaders"], 1) if not has_weights]
    yield all(rank > exact_to for rank in bare), f"{len(bare)} leaders lack their weights, from rank {bare[:1]}"


def _gone(machines: list[Machine], said: dict[str, Any]) -> str:
    """No verdict: P1 lets an entry go with all its holders, and the logs name only those that it had at first."""
    archived = (event for each in machines for event in each.events if event["event"] == "archived")
    acknowledged = {event["id"]: event["holders"] for event in archived if event["time"] < said["time"]}
    gone = [acknowledged[id] for id in acknowledged.keys() - set(said["held"])]
    vanished = {each.id: each.life["told"] for each in machines if not each.life["notice"]}
    times = ([vanished[peer] for peer in holders] for holders in gone if vanished.keys() >= set(holders))
    together = sum(max(each) - min(each) <= SKEW_S for each in times)
    return (
        f"{len(gone)} of {len(acknowledged)} acknowledged entries are gone; "
        f"the first holders of {together} of them vanished in one wave"
    )


def _newcomers(machines: list[Machine]) -> str:
    first = min(each.life["began"] for each in machines)
    later = [each for each in machines if each.life["began"] > first + SKEW_S]
    took = sorted(each.results[0][0] - each.life["began"] if each.results else math.inf for each in later) or [0]
    return f"{len(later)} newcomers had their first result after {took[len(took) // 2]:.1f} s, at worst {took[-1]:.1f}"
