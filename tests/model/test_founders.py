"""A subclass of the pitch problem gets the defaults of the pitch problem."""

import pytest

from evoring.launch.creation import create_run
from evoring.launch.folder import RingFolder
from evoring.launch.resume import apply_edits, refuse_changes
from evoring.model.files import load_search
from evoring.pitch import PitchProblem


@pytest.mark.parametrize(
    ("is_pitch", "islands", "founders"), [(True, "", 200), (False, "", 8), (True, "founders = 8", 8)]
)
def test_the_founders_follow_the_problem_and_not_its_name(tmp_path, is_pitch, islands, founders):
    (path := tmp_path / "search.toml").write_text(f'[problem]\nfactory = "mine:Problem"\n[islands]\n{islands}\n')
    run = create_run(search := load_search(path), 3, PitchProblem(flights=3).identity if is_pitch else {})
    assert (run.is_pitch, run.islands.founders) == (is_pitch, founders)
    refuse_changes(RingFolder(tmp_path), run, search, 3)
    assert not apply_edits(RingFolder(tmp_path), run, search)
