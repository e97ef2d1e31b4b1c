"""A search starts from results that were too poor for the earlier one to keep their weights."""

from pathlib import Path

from evoring import Float, Result, minimize
from tests.known_issues.verdict import demand, known
from tests.ring.harness import evoring


def train(x):
    return Result(x, bytes(300_000))


@known("only the best is evaluated again", strict=False)
def test_every_exported_leader_has_its_weights():
    first = minimize(train, Float(0, 1), evaluations=1500, points=[0.9001, 0.9002, 0.9003], workers=2, progress=False)
    second = minimize(train, Float(0.9, 1), evaluations=1, start_from=first.dir, workers=2, progress=False)
    evoring("export", "--dir", second.dir, "--out", "out", "--top", 3, "--no-verify", cwd=Path.cwd())
    sizes = [Path("out", rank, "weights.bin").stat().st_size for rank in "123"]
    demand(sizes == [300_000] * 3, sizes)
