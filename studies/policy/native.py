"""Runs `native.cpp`, which is some 20 times as fast as the model and needs a C++ compiler."""

import functools
import subprocess
import tempfile
import threading
from pathlib import Path

POLICIES = ("0.2.0", "no groups", "today")
_BUILDING = threading.Lock()


@functools.cache
def _built() -> tempfile.TemporaryDirectory[str]:
    folder, source = tempfile.TemporaryDirectory(), Path(__file__).with_suffix(".cpp")
    subprocess.run(["c++", "-O3", "-march=native", "-std=c++17", source, "-o", Path(folder.name, "ring")], check=True)
    return folder


def search(
    policy: str, problem: str, instance: int, seed: int, peers: int, evaluations: int
) -> list[tuple[int, float]]:
    if policy not in POLICIES:
        raise ValueError(f"the native model has only the policies {POLICIES}")
    with _BUILDING:
        command = [Path(_built().name, "ring"), policy, problem, instance, seed, peers, evaluations]
    lines = subprocess.check_output(list(map(str, command)), text=True).splitlines()
    return [(int(made), float(loss)) for made, loss in map(str.split, lines)]
