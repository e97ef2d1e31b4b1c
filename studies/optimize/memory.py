"""The memory and time of `evoring.minimize` on a function that names an array of 800 MB, with four workers.

`python -m studies.optimize.memory`. Memory is the peak sum of the proportional set sizes of this process and its
descendants, sampled five times a second.
"""

import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

import evoring

DATA = np.ones(100_000_000)


def loss(x: float) -> float:
    return abs(float(DATA[::512].mean()) - x)


def family_bytes(process: Path) -> int:
    total = 0
    with suppress(OSError, IndexError):
        total = int((process / "smaps_rollup").read_text().split("Pss:")[1].split()[0]) * 1024
        for thread in (process / "task").iterdir():
            total += sum(family_bytes(Path("/proc", child)) for child in (thread / "children").read_text().split())
    return total


if __name__ == "__main__":
    samples, ended = [0], threading.Event()

    def watch() -> None:
        while not ended.wait(0.2):
            samples.append(family_bytes(Path("/proc/self")))

    threading.Thread(target=watch, daemon=True).start()
    with tempfile.TemporaryDirectory() as folder:
        began = time.monotonic()
        evoring.minimize(loss, evoring.Float(0, 2), evaluations=400, workers=4, dir=folder, progress=False)
        print(f"{time.monotonic() - began:.1f} s, {max(samples) / 1e9:.2f} GB")
    ended.set()
