"""The pitch search on real flights: real rings with the default settings, judged on the test flights.

    python -m studies.flights LOGS --horizon 10 --seconds 180

Each ring draws its own seed. `--evoring` names the command of another version, to compare with. `studies.boosting`
gives the figure to beat.
"""

import argparse
import json
import shlex
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import tomli_w


def errors(evoring: list[str], search: dict[str, Any], peers: int, folder: Path) -> dict[str, float]:
    """Of the best network, and of what `evoring predict` would use."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "search.toml").write_text(tomli_w.dumps(search))
    for command in (f"run search.toml --peers {peers}", "export --top 1 --json"):
        output = subprocess.check_output([*evoring, *command.split(), "--dir", "ring"], cwd=folder)
    export = json.loads(output)
    (best,) = export["candidates"]
    average = export.get("average")
    used = average if average and average.get("is_better", True) else best
    return {
        "ridge, test": best["assessment"]["test_ridge_mse"],
        "best, validation": best["metrics"]["validation_mse"],
        "best, test": best["assessment"]["test_mse"],
        "used, test": used["assessment"]["test_mse"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", type=Path)
    parser.add_argument("--horizon", type=int, default=1)
    parser.add_argument("--options", type=json.loads, default={}, help="more of the problem's, as JSON")
    parser.add_argument("--islands", type=json.loads, default={}, help="their settings, as JSON")
    parser.add_argument("--seconds", type=float, default=180)
    parser.add_argument("--peers", type=int, default=8)
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--evoring", type=shlex.split, default=[sys.executable, "-m", "evoring"])
    parser.add_argument("--keep", type=Path, help="a folder for the rings; those that it holds are resumed")
    given = parser.parse_args()
    options = {"data": [str(log.absolute()) for log in given.logs], "horizon": given.horizon} | given.options
    search = {"problem": {"options": options}, "islands": given.islands, "stop": {"duration_s": given.seconds}}
    runs = []
    with tempfile.TemporaryDirectory() as scratch:
        for seed in range(given.seeds):
            runs.append(errors(given.evoring, search, given.peers, Path(given.keep or scratch, str(seed))))
            print(json.dumps(runs[-1]), flush=True)
    print("mean squared error: median (least to most)")
    for name in runs[0]:
        values = [run[name] for run in runs]
        print(f"  {name:<18} {statistics.median(values):.4f} ({min(values):.4f} to {max(values):.4f})")


if __name__ == "__main__":
    main()
