"""A fork whose space has none of the old results."""

from tests.ring.harness import ask, evoring

MODULE = """\
import evoring
wide, narrow = {"x": evoring.Float(2, 3)}, {"x": evoring.Float(0, 1)}
def loss(p): return -p["x"]
"""


def test_old_results_outside_the_new_space_neither_fail_nor_spend_the_budget(tmp_path):
    (project := tmp_path / "project").mkdir()
    (project / "m.py").write_text(MODULE)
    for space, evaluations in ("wide", 30), ("narrow", 10):
        (project / f"{space}.toml").write_text(
            '[problem]\nfactory = "evoring:FunctionProblem"\n'
            f'options = {{ function = "m:loss", space = "m:{space}" }}\n[stop]\nevaluations = {evaluations}\n'
        )
    evoring("run", project / "wide.toml", "--peers", 1, "--dir", tmp_path / "old")
    evoring("run", project / "narrow.toml", "--from", tmp_path / "old", "--dir", new := tmp_path / "new")
    found = ask("top", "--dir", new, "-k", 40)["candidates"]
    assert len(found) == 10 and all(each["structure"]["x"] <= 1 for each in found)
    assert not ask("failures", "--dir", new)["causes"]
