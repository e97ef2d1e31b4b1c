"""Compares what the ring said with the fitness function's own log, and tabulates the gauges."""

import itertools
import json
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from studies.long_run.problem import RECORD

Verdict = tuple[bool, str]
CLOCKS_S = 0.001  # the log rounds its times


class Request(NamedTuple):
    began: float
    took_s: float
    kind: str
    outcome: str
    said: list[str]


def judge(logs: Path, span_s: float) -> bool:
    notes = [note | {"machine": path.parent.name} for path in logs.rglob("machine.jsonl") for note in _lines(path)]
    events = [event for path in logs.rglob("events.jsonl") for event in _lines(path)]
    rows = map(str.split, next(logs.rglob("requests.txt")).read_text().split("\n")[:-1])
    requests = [Request(float(began), float(took), kind, how, said) for began, took, _, kind, how, *said in rows]
    print_gauges(notes, requests, span_s)
    print("restarts:", dict(Counter(event["outcome"] for event in events if event["event"] == "restart")))
    print("requests:", dict(Counter(f"{each.kind} {each.outcome}" for each in requests)))
    errors = sum(event["event"] == "internal_error" for event in events)
    verdicts = [(not errors, f"{errors} internal errors"), *_of_the_reads(requests)]
    for path in sorted(logs.rglob("results-*.json")):
        found = _of_the_results(json.loads(path.read_text()), logs, requests)
        verdicts += [(holds, f"{path.stem}: {text}") for holds, text in found]
    for holds, text in verdicts:
        print("ok  " if holds else "FAIL", text)
    return all(holds for holds, _ in verdicts)


def print_gauges(notes: list[dict[str, Any]], requests: list[Request], span_s: float) -> None:
    """Sizes are the median and the largest reading. Goodput is the CPU time inside `evaluate`, a second of uptime."""
    first = min(each.began for each in requests)
    spans: dict[int, dict[str, list[Any]]] = defaultdict(lambda: defaultdict(list))
    for note in notes:
        spans[max(0, int((note["time"] - first) // span_s))][note["event"]].append(note)
    for request in requests:
        spans[int((request.began - first) // span_s)][request.kind].append(request)
    print("| From minute | Evaluations a second | Goodput | Peer's RSS, MB | Disk, MB | Restart, s ", end="")
    print("| `best`, ms | `get`, ms | `top`, ms | Reads answered |\n" + "|---" * 10 + "|")
    for index, span in sorted(spans.items()):
        gauges, reads = span["gauges"], span["best"] + span["get"] + span["top"]
        uptime_s = sum(each["span_s"] for each in gauges) or np.nan
        cells = [
            f"{index * span_s / 60:.0f}",
            f"{sum(each['evaluations'] for each in gauges) / uptime_s:.0f}",
            f"{sum(each['cpu_s'] for each in gauges) / uptime_s:.1%}",
            _spread([each["peer_mb"] for each in gauges], 100, 0),
            _spread([sum(each["disk_mb"].values()) for each in gauges], 100, 0),
            _spread([each["after_s"] for each in span["evaluating"]], 100, 1),
            *(
                _spread([1000 * each.took_s for each in span[kind] if each.outcome == "ok"], 99, 0)
                for kind in ("best", "get", "top")
            ),
            f"{sum(each.outcome == 'ok' for each in reads) / max(1, len(reads)):.2%}",
        ]
        print("|", " | ".join(cells), "|")


def _spread(values: Sequence[float], percentile: float, digits: int) -> str:
    return "; ".join(f"{each:.{digits}f}" for each in np.percentile(values, [50, percentile])) if values else ""


def _of_the_reads(requests: list[Request]) -> Iterator[Verdict]:
    bests = [each for each in requests if each.kind in ("best", "top") and each.outcome == "ok"]
    ended = sorted((each.began + each.took_s + CLOCKS_S, float(each.said[0])) for each in bests)
    times, highest = np.array([time for time, _ in ended]), [-np.inf, *itertools.accumulate((x for _, x in ended), max)]
    falls = sum(float(each.said[0]) < highest[np.searchsorted(times, each.began)] for each in bests)
    yield not falls, f"the best fell in {falls} of {len(bests):,} reads"
    denied = sum(each.outcome == "NotFound" for each in requests)
    yield not denied, f"{denied} reads were told that no peer holds an acknowledged entry"


def _of_the_results(said: dict[str, Any], logs: Path, requests: list[Request]) -> Iterator[Verdict]:
    records = np.concatenate([np.fromfile(path, RECORD) for path in logs.rglob("fitness.bin")])
    records = records[records["time"] < said["time"]]
    logged = {(id.hex(), fitness, crc) for _, id, fitness, _, crc in records.tolist()}
    status, leaders = said["status"], list(map(tuple, said["leaders"]))
    yield status["state"] == "finished", f"{status['state']}, with {status['evaluations']:,} evaluations counted"
    unknown = set(leaders) - logged
    yield not unknown, f"{len(unknown)} of {len(leaders)} leaders have a fitness or weights that were never logged"
    listed, fitnesses = {id: fitness for id, fitness, _ in leaders}, [fitness for _, fitness, _ in leaders]
    missing = {id for id, fitness, _ in logged if fitness > listed.get(id, fitnesses[-1])}
    is_sound = fitnesses == sorted(fitnesses, reverse=True) and said["exact_to"] == len(listed) == len(leaders)
    yield is_sound and not missing, f"exact to {said['exact_to']}; {len(missing)} better results are not listed"
    submits = [each for each in requests if each.kind == "submit" and each.outcome == "ok"]
    acknowledged = {each.said[0] for each in submits if each.began + each.took_s < said["time"]}
    gone = acknowledged - set(said["held"])
    yield not gone, f"{len(gone)} of {len(acknowledged):,} acknowledged submits are gone"


def _lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]
