"""A fork that predicts something else trains the old structures anew."""

from tests.ring.harness import ask, evoring


def test_a_pitch_fork_with_another_horizon_gets_a_result_from_its_budget(tmp_path):
    def search(horizon):
        options = f"[problem.options]\nflights = 3\ncost_s = 0.05\nhorizon = {horizon}\n"
        rest = "[islands]\ncount = 1\npopulation = 8\n[stop]\nevaluations = 8\n"
        (path := tmp_path / f"{horizon}.toml").write_text(options + rest)
        return path

    evoring("run", search(1), "--peers", 1, "--dir", tmp_path / "old")
    evoring("run", search(10), "--from", tmp_path / "old", "--dir", tmp_path / "new")
    old, new = (
        {each["id"]: each["fitness"] for each in ask("top", "--dir", tmp_path / name, "-k", 100)["candidates"]}
        for name in ("old", "new")
    )
    assert old and old.keys() <= new.keys() and not old.items() & new.items()
