"""What a fork cannot tell from the old run's files."""

from tests.known_issues.verdict import demand, known
from tests.ring.test_forks_after_an_edit_nearby import old_run, put
from tests.ring.test_forks_keep_no_wrong_score import rescores


@known("no string of the problem shows how the file's name ends")
def test_an_edit_of_data_whose_name_has_no_ending_has_everything_scored_again(tmp_path):
    put(data := tmp_path / "project" / "set_fine", "1")
    old = old_run(tmp_path, 'f"set_{k}"')
    put(data, "2")
    demand(rescores(old, "changed.toml"), "old scores are kept")
