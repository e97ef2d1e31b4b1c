"""A search for the front of skill and size against one for skill alone, on real rings at equal evaluations.

    python -m studies.pitch.sizes LOGS --options '{"horizon": 10, "cost_s": 0.1}'

Each ring draws its own seed.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import tomli_w


def searched(search: dict[str, Any], peers: int) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as folder:

        def evoring(command: str) -> bytes:
            return subprocess.check_output(
                [sys.executable, "-m", "evoring", *command.split(), "--dir", "ring"], cwd=folder
            )

        def figures(id: str) -> list[float]:
            """Its weights, and its errors on the validation and the test flights."""
            (one,) = json.loads(evoring(f"export --id {id} --json"))["candidates"]
            return [one["metrics"]["weights"], one["metrics"]["validation_mse"], one["assessment"]["test_mse"]]

        Path(folder, "search.toml").write_text(tomli_w.dumps(search))
        evoring(f"run search.toml --peers {peers}")
        found: dict[str, Any] = {"best": figures(json.loads(evoring("best --json"))["id"])}
        if "objectives" in search["problem"]:
            front = json.loads(evoring("front --json"))["candidates"]
            small = next(each for each in front if each["objectives"][1] < 200)
            found |= {"under 200": figures(small["id"]), "members": len(front), "least": front[-1]["objectives"][1]}
        return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", type=Path)
    parser.add_argument("--options", type=json.loads, default={}, help="the problem's, as JSON")
    parser.add_argument("--islands", type=json.loads, default={}, help="of the search for skill alone, as JSON")
    parser.add_argument("--evaluations", type=int, default=1500)
    parser.add_argument("--peers", type=int, default=3)
    parser.add_argument("--seeds", type=int, default=3)
    given = parser.parse_args()
    alone = {"options": {"data": [str(log.absolute()) for log in given.logs]} | given.options}
    both = alone | {"objectives": {"skill": "maximize", "size": "minimize"}}
    for problem in [both, alone] * given.seeds:
        islands = given.islands if problem is alone else {}
        search = {"problem": problem, "islands": islands, "stop": {"evaluations": given.evaluations}}
        print(json.dumps(searched(search, given.peers)), flush=True)


if __name__ == "__main__":
    main()
