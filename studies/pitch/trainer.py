"""A whole `evaluate` in two installs of evoring, at equal steps, and this one's share of the core's peak.

    taskset -c 0 python -m studies.pitch.trainer OTHER_VENV/bin/python --logs LOGS --instruction-set avx2

The installs take turns, and each figure is the least CPU time of `--repeats`. The steps are those that the other
install plans for 2 s, and for the 0.02 s of a random network. With `--instruction-set avx2`, numpy and OpenBLAS are
held to AVX2 too; `portable` is compiled here with fused multiply-adds on 128 bits, as ARM has them, and they are held
to the same width. This file is also what both installs run, so it imports evoring only inside functions.
"""

import argparse
import ctypes
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from random import Random
from typing import Any

ABOVE_AVX2 = "X86_V4 AVX512_ICL AVX512_SPR"
HELD = {
    "avx512": {},
    "avx2": {"OPENBLAS_CORETYPE": "Haswell", "NPY_DISABLE_CPU_FEATURES": ABOVE_AVX2},
    "portable": {"OPENBLAS_CORETYPE": "Nehalem", "NPY_DISABLE_CPU_FEATURES": f"X86_V3 {ABOVE_AVX2}"},
}
PORTABLE_WITH_FMA = ["-mfma", "-mprefer-vector-width=128"]
PEAK = """
#include "vector.h"
double peak(float seed) { /* nothing but independent multiply-adds */
    Vector sums[12], sum = all(0);
    UNROLLED EACH(i, 12) sums[i] = all(seed * i);
    EACH(round, 5000000) UNROLLED EACH(i, 12) sums[i] = fused(sums[i], all(seed), all(1));
    UNROLLED EACH(i, 12) sum += sums[i];
    return sum[0] > 0 ? 5e6 * 12 * 2 * LANES : 0;
}
"""


def timed(task: dict[str, Any]) -> dict[str, Any]:
    """In either install."""
    from evoring.pitch import PitchProblem
    from evoring.pitch.effort import Effort, Plan
    from evoring.pitch.genome import Breeder

    if task.get("library"):
        from evoring.pitch.kernel import calls

        library = calls.load(Path(task["library"]))
        vars(calls)["kernel"] = lambda: library
    problem, structure = PitchProblem(**task["options"]), task["structure"]
    genome = Breeder(problem.data.channels, "Pitch", 2).parse(structure)
    problem.evaluate(structure | {"effort_s": 0.02}, [])
    plans = task.get("plans") or [Effort(None).plan(genome, effort_s, 128) for effort_s in (2, 0.02)]
    seconds = []
    for plan, repeats in zip(plans, (1, 10), strict=True):
        setattr(Effort, "plan", lambda *_, plan=plan: Plan(*plan))  # noqa: B010
        seconds.append(min(cpu_s(problem.evaluate, structure, []) for _ in range(repeats)))
    return {"plans": plans, "seconds": seconds}


def cpu_s(function: Any, *arguments: Any) -> float:
    began = time.process_time()
    function(*arguments)
    return time.process_time() - began


def in_install(python: str, task: dict[str, Any], instruction_set: str) -> Any:
    environment = os.environ | HELD[instruction_set] | {"OPENBLAS_NUM_THREADS": "1"}
    program = f"import json, runpy, sys; print(json.dumps(runpy.run_path({__file__!r})['timed'](json.load(sys.stdin))))"
    ran = subprocess.run([python, "-c", program], input=json.dumps(task).encode(), env=environment, capture_output=True)
    return json.loads(ran.stdout) if ran.returncode == 0 else sys.exit(ran.stderr.decode())


def operations(structure: dict[str, Any], steps: int) -> float:
    """Of the matrix products that training cannot do without: forward, the weights' gradient, and the signals'."""
    from evoring.pitch.net.cells import CELLS

    width, products = len(structure["inputs"]) * (1 + structure["lags"]), 0
    for index, layer in enumerate(structure["layers"]):
        products += CELLS[layer["cell"]].gates * layer["size"] * ((3 if index else 2) * width + 3 * layer["size"])
        width = layer["size"]
    return 2.0 * products * 32 * 32 * steps


def shapes(options: dict[str, Any], count: int, seed: int) -> list[dict[str, Any]]:
    """As the search breeds them, after a few generations with no selection."""
    from evoring.model.candidate import Candidate
    from evoring.pitch import PitchProblem

    problem, rng = PitchProblem(**options), Random(seed)
    found: list[Any] = [problem.random(rng) for _ in range(count)]
    for _ in range(5):
        found = [problem.breed([Candidate("0" * 32, each, 0.0)], rng) for each in found]
    return found


def main() -> None:
    from evoring.pitch.kernel import build, calls

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("python", help="of the other install")
    parser.add_argument("--logs", help="generated flights without them")
    parser.add_argument("--instruction-set", choices=calls.instruction_sets(), default=calls.instruction_sets()[-1])
    parser.add_argument("--shapes", type=int, default=12)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=3)
    given = parser.parse_args()
    options, name = {"data": given.logs} if given.logs else {}, given.instruction_set
    flags = build.INSTRUCTION_SETS[name] or (PORTABLE_WITH_FMA if os.uname().machine == "x86_64" else [])
    with tempfile.TemporaryDirectory() as folder:
        library, source = Path(folder, "kernel.so"), Path(folder, "peak.c")
        source.write_text(PEAK)
        build.compile_to(library, [*flags, f"-I{build.FOLDER}", str(source)])
        peak = calls.load(library).peak
        peak.restype, peak.argtypes = ctypes.c_double, [ctypes.c_float]
        rate = peak(0.5) / min(cpu_s(peak, 0.5) for _ in range(30))
        print(
            f"{name}: peak {rate / 1e9:.0f} GFLOP/s\n| Shape | Steps | Other, ms | Ours | Times | Of peak | Shortest |"
        )
        ratios = []
        for structure in shapes(options, given.shapes, given.seed):
            task, rounds = {"options": options, "structure": structure}, []
            for _ in range(given.repeats):
                other = in_install(given.python, task, name)
                ours = in_install(sys.executable, task | {"plans": other["plans"], "library": str(library)}, name)
                rounds.append([*other["seconds"], *ours["seconds"]])
            other_s, other_short_s, our_s, our_short_s = map(min, zip(*rounds, strict=True))
            steps, layers = other["plans"][0][0], [f"{each['cell']} {each['size']}" for each in structure["layers"]]
            ratios.append((other_s / our_s, operations(structure, steps) / our_s / rate, other_short_s / our_short_s))
            shape = ", ".join([f"{len(structure['inputs']) * (1 + structure['lags'])} features", *layers])
            cells = "{:.1f} | {:.0%} | {:.1f}".format(*ratios[-1])
            print(f"| {shape} | {steps} | {other_s * 1e3:.0f} | {our_s * 1e3:.0f} | {cells} |", flush=True)
    print("| Median | | | | {:.1f} | {:.0%} | {:.1f} |".format(*map(statistics.median, zip(*ratios, strict=True))))


if __name__ == "__main__":
    main()
