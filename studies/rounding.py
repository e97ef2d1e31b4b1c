"""How far another CPU's kernels move the pitch problem's fitness. See journal/one-fitness.md.

python -m studies.rounding
"""

import os
import subprocess
import sys
from random import Random

import msgspec

from evoring.evaluate import problem
from evoring.evaluate.workers.child import ONE_THREAD
from evoring.model.candidate import Origin
from evoring.model.record import Record
from evoring.model.search import ProblemSettings

RESULTS = 24
OLDER_CPUS = ("Nehalem", "Sandybridge")
Evaluations = list[tuple[Record, list[Record]]]  # each with its parents


def evaluate(earlier: Evaluations) -> Evaluations:
    """Those again, or new ones if there are none."""
    pitch = problem.load(ProblemSettings(options={"cost_s": 0.2}))
    made: Evaluations = []
    for seed in range(RESULTS):
        best = sorted((record for record, _ in made), key=lambda record: -record.fitness)[: 2 * (seed > 5)]
        records = earlier[seed][1] if earlier else best
        parents = [problem.Parent(record) for record in records]
        id, structure = problem.breed(pitch, Random(seed), parents)
        made.append((problem.evaluate(pitch, id, structure, parents, Origin(0, 0.0, "")), records))
    return made


def on_cpu(environment: dict[str, str], earlier: Evaluations) -> Evaluations:
    command, given = [sys.executable, "-m", "studies.rounding", "child"], msgspec.msgpack.encode(earlier)
    output = subprocess.check_output(command, input=given, env={**os.environ, **ONE_THREAD, **environment})
    return msgspec.msgpack.decode(output, type=Evaluations)


def main() -> None:
    native = on_cpu({}, [])
    for cpu in OLDER_CPUS:
        again = on_cpu({"OPENBLAS_CORETYPE": cpu, "NPY_DISABLE_CPU_FEATURES": "X86_V3 X86_V4"}, native)
        shifts = [abs(one.fitness / other.fitness - 1) for (one, _), (other, _) in zip(native, again, strict=True)]
        print(f"{cpu}: {len(shifts)} results moved by at most {max(shifts):.1g}")


if __name__ == "__main__" and sys.argv[1:]:
    given = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Evaluations)
    sys.stdout.buffer.write(msgspec.msgpack.encode(evaluate(given)))
elif __name__ == "__main__":
    main()
