"""Simulates three weeks of a small ring, and prints the peers' largest collections once a simulated day."""

import gc
import time
from collections import Counter, deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cyclopts

from evoring.proving.scenario import load
from evoring.proving.sim import simulate

SCENARIO = Path(__file__).with_name("three-weeks.toml")
SHOWN = 30


def largest_collections() -> dict[str, int]:
    sizes: Counter[str] = Counter()
    for owner in gc.get_objects():
        if str(type(owner).__module__).startswith("evoring.peer"):
            for name, value in getattr(owner, "__dict__", {}).items():
                if isinstance(value, dict | list | set | deque):
                    key = f"{type(owner).__name__}.{name}"
                    sizes[key] = max(sizes[key], len(value))
    return dict(sizes.most_common(SHOWN))


def main(scenario: Path = SCENARIO, *, every_s: float = 86_400.0) -> None:
    next_s, sent_bytes = every_s, 0

    def tap(now_s: float, sender: int, target: int | None, payload: bytes, fate: str) -> None:
        nonlocal next_s, sent_bytes
        sent_bytes += len(payload)
        if now_s >= next_s:
            spent = f"{time.process_time():.0f} s of CPU so far, {sent_bytes / every_s:.0f} bytes a second"
            print(f"day {now_s / 86_400:.1f}: {spent}; {largest_collections()}", flush=True)
            next_s, sent_bytes = next_s + every_s, 0

    with ThreadPoolExecutor(1) as thread:  # out of the watchdog's reach, which would take the count for a hang
        run = thread.submit(simulate, load(str(scenario)), tap=tap).result()
    print(*run.errors, "The simulation has ended.", sep="\n", flush=True)
    for verdict in run.report.verdicts:
        print(verdict.name, verdict.outcome)
    print("Passed." if run.passed else f"Failed: {run.failure}")


if __name__ == "__main__":
    cyclopts.run(main)
