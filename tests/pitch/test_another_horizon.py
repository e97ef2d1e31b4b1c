"""A fork that predicts something else trains the old structures anew."""

from tests.ring.conftest import launch  # noqa: F401
from tests.ring.harness import PATIENCE_S, evoring


def test_a_pitch_fork_with_another_horizon_gets_a_result_from_its_budget(tmp_path, launch):  # noqa: F811
    def search(horizon):
        options = f"[problem.options]\nflights = 3\ncost_s = 0.05\nhorizon = {horizon}\n"
        rest = "[islands]\ncount = 1\npopulation = 8\n[stop]\nevaluations = 8\n"
        (path := tmp_path / f"{horizon}.toml").write_text(options + rest)
        return path

    evoring("run", search(1), "--peers", 1, "--dir", tmp_path / "old")
    fork = launch("run", search(10), "--from", tmp_path / "old", dir=tmp_path / "new")
    fork.process.wait(PATIENCE_S)
    is_in_vain = all(each in fork.output for each in ("predicts Pitch, 1 ahead", "no evaluation gave a fitness"))
    assert not is_in_vain, fork.output
    fork.wait()
