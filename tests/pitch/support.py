import datetime
from random import Random

import numpy as np

from evoring import Candidate
from evoring.model.candidate import structure_id
from evoring.pitch.net.design import Design, Layer, Scale, Task
from evoring.pitch.net.network import Network

DESIGNS = {
    "linear": (2, ()),
    "elman": (0, (Layer("elman", 4),)),
    "gru": (1, (Layer("gru", 4),)),
    "lstm": (3, (Layer("lstm", 4),)),
    "double": (1, (Layer("lstm", 2), Layer("gru", 3))),
    "stacked": (2, (Layer("gru", 3), Layer("lstm", 2), Layer("elman", 4))),
}


def network(name, dtype=np.float32):
    design = Design(("Roll", "Pitch", "IAS"), *DESIGNS[name])
    weights = np.random.default_rng(0).normal(0, 0.4, design.weight_count).astype(dtype)
    return Network(
        design, [Scale(0.1, 1.5, 2.0), Scale(-1.0, 2.0, 0.5), Scale(0.0, 1.0, 1.0)], Task("Pitch", 1, 0.7, 1.0), weights
    )


def evaluated(problem, structure, parents=()):
    result = problem.evaluate(structure, parents)
    ids = tuple(parent.id for parent in parents)
    return Candidate(structure_id(structure).hex(), structure, result.fitness, result.weights, result.metrics, ids)


def search(problem, evaluations, population=8, seed=0):
    """One island, best first."""
    rng, island = Random(seed), []
    for _ in range(evaluations):
        ranks = sorted(min(rng.choices(range(population), k=3)) for _ in range(2))
        parents = [island[rank] for rank in ranks] if len(island) == population else []
        child = evaluated(problem, problem.breed(parents, rng) if parents else problem.random(rng), parents)
        island = sorted([*island, child], key=lambda each: -each.fitness)[:population]
    return island


def cells(seed=0, rows=200, gap_at=None):
    """A small log as rows of text, its header first. It runs over midnight."""
    rng = np.random.default_rng(seed)
    table = [["Lcl Date", "Lcl Time", "Pitch", "AltMSL", "Roll", "Mode", "HAL"]]
    for row, pitch in enumerate(np.cumsum(rng.normal(0, 0.4, rows))):
        late_s = 600 if gap_at is not None and row >= gap_at else 0
        time = datetime.datetime(2024, 3, 5, 23, 59) + datetime.timedelta(seconds=row + late_s)
        numbers = [f"{pitch:.2f}", f"{900 + 1.5 * row + seed:.1f}", f"{rng.normal():.3f}"]
        table.append([f"{time:%Y-%m-%d}", f"{time:%H:%M:%S}", *numbers, "3DDiff" if row % 2 else "NONE", "3704"])
    return table


def text(table, separator=",", cell=str):
    return "".join(separator.join(map(cell, row)) + "\n" for row in table)


def write_logs(folder, count=5, rows=200):
    folder.mkdir(parents=True, exist_ok=True)
    for index in range(count):
        (folder / f"f{index}.csv").write_text(text(cells(index, rows + 10 * (count - index))))
    return folder
