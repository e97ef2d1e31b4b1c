"""Times the commands that read flight logs: `python studies/reading.py FOLDER [CASE...]`.

The logs are generated flights, padded as a Garmin unit writes them. They are written to FOLDER once.
"""

import datetime
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from evoring.pitch.data.generated import ROWS, fly

CASES = {"short": (1, 1), "ten": (10, 8), "thousand": (1000, 3), "long": (1, 1200)}  # files, and 900-row parts in each
START = "import sys; from evoring.pitch import PitchProblem; PitchProblem(data=sys.argv[1:])"


def write(folder: Path, files: int, parts: int, seed: int = 0) -> None:
    sensors = fly(7, 40)
    lines = [[", ".join(f"{x:8.2f}" for x in row) for row in flight] for flight in np.stack([*sensors.values()], 2)]
    began = datetime.datetime(2024, 3, 5, 8)
    times = [f"{began + datetime.timedelta(seconds=row):%F, %T}" for row in range(parts * ROWS)]
    rng = np.random.default_rng(seed)
    folder.mkdir(parents=True)
    for index in range(files):
        rows = [line for flight in rng.integers(len(lines), size=parts) for line in lines[flight]]
        body = "".join(f"{at}, {row}\n" for at, row in zip(times, rows[index % 500 :], strict=False))
        (folder / f"{index}.csv").write_text(", ".join(["#info\nLcl Date", "Lcl Time", *sensors]) + "\n" + body)


def timed(label: str, *arguments: object) -> None:
    began = time.monotonic()
    child = subprocess.Popen([sys.executable, *map(str, arguments)], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(child.pid, 0)
    assert status == 0, label
    cpu_s, megabytes = usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1000
    print(f"{label:<22}{time.monotonic() - began:7.2f} s {cpu_s:7.2f} s of CPU {megabytes:6.0f} MB", flush=True)


def prepare(root: Path) -> None:
    for name, (files, parts) in CASES.items():
        write(root / name, files, parts)
    write(root / "two more", 2, 2, seed=1)
    (root / "search.toml").write_text('[problem.options]\ndata = "ten"\n[stop]\nevaluations = 3\n')
    for command in ("run search.toml --peers 1 --dir ring", "export --dir ring --top 1"):
        subprocess.run([sys.executable, "-m", "evoring", *command.split()], cwd=root, check=True, capture_output=True)


def main(root: Path, cases: list[str]) -> None:
    if not root.exists():
        with ProcessPoolExecutor(1) as pool:  # or its memory would count as that of each command
            pool.submit(prepare, root).result()
    for name in cases:
        os.environ["XDG_CACHE_HOME"] = cache = tempfile.mkdtemp(dir=root)
        timed(f"{name} check", "-m", "evoring", "data", "check", root / name)
        for start in ("first", "later"):
            timed(f"{name} {start} start", "-c", START, root / name, root / "two more")
        if CASES[name][0] == 1:
            timed(f"{name} predict", "-m", "evoring", "predict", root / "export", root / name / "0.csv")
        shutil.rmtree(cache)


if __name__ == "__main__":
    main(Path(sys.argv[1]).absolute(), sys.argv[2:] or list(CASES))
