"""The list of files that a function reads has a limit. Its own files are known all the same."""

from pathlib import Path

import evoring
from evoring import Float
from evoring.evaluate.watch.inputs import LATE_FILES


def test_a_cache_that_is_written_after_many_reads_is_no_data():
    for name in ("cache", *range(LATE_FILES)):
        Path(f"{name}.txt").write_text("1")

    def loss(point):
        before = Path("cache.txt").read_text()
        total = sum(int(Path(f"{name}.txt").read_text()) for name in range(LATE_FILES))
        Path("cache.txt").write_text(before + "1")
        return total + point["x"]

    found = evoring.minimize(loss, {"x": Float(0, 1)}, evaluations=6, workers=1, noisy=True, reevaluations=2)
    assert (found.evaluations, found.failures) == (6, 0)
