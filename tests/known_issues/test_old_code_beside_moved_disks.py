"""Disks that were moved away from their ring's folder do not say which update was the last."""

import shutil

from evoring.evaluate import updates
from evoring.model.files import load_run
from evoring.results.backup.folder import Backup
from tests.known_issues.verdict import demand, known
from tests.results.test_old_code import PROBLEM, ring  # noqa: F401
from tests.ring.harness import evoring


@known("a result names its snapshot, but not whether that is earlier or later than the one at hand")
def test_a_backup_with_the_first_of_two_updates_is_not_whole(tmp_path, ring):  # noqa: F811
    def update(step):
        (tmp_path / "project/prob.py").write_text(PROBLEM.replace("+ 1", f"+ {step}"))
        evoring("update", "--dir", ring, "--same-fitness")

    update(2)
    shutil.copytree(ring / "evoring-snapshots", tmp_path / "host/evoring-snapshots")
    update(3)
    evoring("continue", "--dir", ring, "--evaluations", 20)
    alone = shutil.copytree(ring / "peer-0", tmp_path / "far/peer-0")
    evoring("backup", shutil.copy(ring / "run.toml", tmp_path / "host"), "--data", alone, "--out", tmp_path / "safe")
    kept = Backup.open(tmp_path / "safe").load_run().snapshot
    demand(kept == updates.latest(load_run(ring / "run.toml")).snapshot, kept)
