"""The front and the niches of real peers are those of their history, through a backup, a restore and a fork."""

from operator import ge

from evoring.launch.folder import RingFolder
from evoring.results.backup.folder import Backup
from evoring.results.elites import elites_of
from evoring.results.finished import FinishedRing
from evoring.results.history import history_of
from tests.ring.harness import evoring

PROBLEM = """
from evoring import Result

class Arc:
    def random(self, rng):
        return [rng.randrange(500), rng.randrange(100)]

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        x, y = structure
        return Result((x - y / 10, x), repr(structure).encode(), violation=float(y < 5), niche=(x // 50, y // 10))
"""
SEARCH = """
problem = {factory = "arc:Arc", objectives = {gain = "maximize", size = "minimize"}, niches = [10, 10]}
archive = {size = 3, disk_mb = 0.1}
stop = {evaluations = 400}
"""
KINDS = ("front", "niches")


def read(folder):
    ring = FinishedRing.open(RingFolder(folder).load_run(), RingFolder(folder))
    lists = ring.front(), ring.niches()
    assert all(each.complete for each in lists)
    for each in (*lists[0].candidates[-3:], *lists[1].candidates[-3:]):
        assert each.archived and ring.weights(each.id) == repr(each.structure).encode()
    return [{tuple(each.structure) for each in found.candidates} for found in lists]


def test_they_outlast_the_ring(tmp_path):
    (project := tmp_path / "project").mkdir()
    (project / "arc.py").write_text(PROBLEM)
    (search := project / "search.toml").write_text(SEARCH)
    evoring("run", search, "--dir", old := tmp_path / "old", "--peers", 4)
    evoring("backup", "--dir", old, "--out", tmp_path / "backup")
    run = (backup := Backup.open(tmp_path / "backup")).load_run()
    results = [row for row in history_of(run, backup) if row.purpose != "check"]  # a machine's check is no result
    assert len(results) == 400
    rows = sorted((row for row in results if row.structure[1] >= 5), key=lambda row: (row.fitness, row.id))
    scores = {tuple(row.structure): (row.fitness, -row.structure[0]) for row in rows}
    front = {at for at, own in scores.items() if not any(it != own and all(map(ge, it, own)) for it in scores.values())}
    truth = [front, set({(x // 50, y // 10): (x, y) for x, y in scores}.values())]
    assert len(front) > 50 and read(old) == truth
    assert [{tuple(each.structure) for each in elites_of(run, backup, kind).candidates} for kind in KINDS] == truth

    evoring("restore", backup.path, "--dir", restored := tmp_path / "restored")
    evoring("run", "--dir", restored, "--peers", 2)
    assert read(restored) == truth

    search.write_text(SEARCH.replace("400", "1").replace("0.1", "10"))
    evoring("run", search, "--from", old, "--dir", fork := tmp_path / "fork", "--peers", 1)
    assert read(fork) == truth
