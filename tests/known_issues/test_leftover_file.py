"""An evaluation leaves a file in the project, which changes the scores of later ones."""

from tests.known_issues.verdict import demand, known
from tests.ring.fixtures.snapshots import rescored_wrongly


@known("evaluations run in the project's own folder, from which nothing is removed")
def test_no_candidate_is_scored_with_a_file_that_another_has_left(tmp_path):
    demand(not (wrong := rescored_wrongly(tmp_path, "os.system('touch left')")), wrong)
