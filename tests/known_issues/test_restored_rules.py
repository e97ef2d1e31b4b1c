"""A restored run cannot always tell whether its search file's stop rules have been edited since the backup."""

import shutil

from evoring.launch import resume
from evoring.launch.folder import RingFolder
from evoring.model.search import StopRules
from evoring.results.backup import restoring
from tests.known_issues.verdict import demand, known
from tests.results.fixtures.export import hill_ring
from tests.results.fixtures.incomplete import ENTRIES
from tests.ring.harness import evoring


@known("only the ring's folder knows which rules were last applied, and no peer does")
def test_a_backup_of_the_disks_alone_knows_the_rules_that_were_last_applied(tmp_path):
    hill_ring(tmp_path, [ENTRIES])
    resume.remember(ring := RingFolder(tmp_path / "ring"), edited := StopRules(evaluations=200))
    disk = shutil.copytree(ring.data(0), tmp_path / "elsewhere" / "peer-0")
    evoring("backup", shutil.copy(ring.run_file, disk.parent), "--data", disk, "--out", tmp_path / "backup")
    restoring.restore(tmp_path / "backup", again := RingFolder(tmp_path / "again"), None, False)
    demand((rules := resume.last_rules(again, again.load_run())) == edited, rules)
