"""A fork keeps the old scores only if every package that the problem's code imports has its old version."""

import os

import pytest
from msgspec.structs import replace

from evoring.model.files import load_run, write_run
from tests.ring.harness import evoring, write_search

IMPORTS = {"without __version__": "import solver\n", "for rare structures": "def rarely():\n    import solver\n"}
IMPORTS["through a namesake"] = "def rarely():\n    import models.solver\n"
IMPORTS["beside a namesake"] = IMPORTS["for rare structures"]


@pytest.mark.parametrize("how", IMPORTS)
def test_an_upgraded_package_has_all_scored_again(tmp_path, monkeypatch, how):
    def install(version):
        (site / "solver.dist-info/METADATA").write_text(f"Name: solver\nVersion: {version}\n")

    def rescores(name):
        evoring("fork", tmp_path / "run.toml", "--out", tmp_path / name)
        return load_run(tmp_path / name).fork.rescore

    ((site := tmp_path / "site-packages") / "solver.dist-info").mkdir(parents=True)
    (site / "solver.py").touch()
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=os.pathsep)
    search = write_search(project := tmp_path / "project")
    (project / "hill.py").write_text((project / "hill.py").read_text() + IMPORTS[how])
    if "namesake" in how:
        (project / "models").mkdir()
        (project / "models/solver.py").write_text("import solver\n" if "through" in how else "STEPS = 3")
    install(1)
    evoring("init", search, "--peers", 1, "--out", tmp_path / "run.toml")
    assert not rescores("same.toml")
    install(2)
    assert rescores("upgraded.toml")
    old = load_run(tmp_path / "run.toml")
    unnoted = replace(old.reference, packages={}, requirements={})
    write_run(replace(old, reference=unnoted), tmp_path / "run.toml", update=True)
    assert rescores("unnoted.toml")


RARELY = """
class Rarely(Hill):
    def evaluate(self, structure, parents):
        if structure["x"] > 100:
            {}
            return Result(solver.GAIN)
        return super().evaluate(structure, parents)

Hill = Rarely
"""
HIDDEN = {
    "by a computed name": "solver = __import__('SOLVER'.lower())",
    "through another": "from outer import solver",
}


@pytest.mark.parametrize("is_listed", [True, False])
@pytest.mark.parametrize("how", HIDDEN)
def test_an_upgrade_of_a_package_that_rare_structures_import_has_all_scored_again(
    tmp_path, monkeypatch, how, is_listed
):
    def install(name, version, code, needs=""):
        (site / f"{name}.dist-info").mkdir(parents=True, exist_ok=True)
        (site / f"{name}.dist-info/METADATA").write_text(f"Name: {name}\nVersion: {version}\n{needs}")
        (site / f"{name}.py").write_text(code)

    site = tmp_path / "site-packages"
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=os.pathsep)
    install("outer", 1, "import solver", "Requires-Dist: solver\n")
    install("solver", 1, "GAIN = 1")
    search = write_search(project := tmp_path / "project")
    (project / "hill.py").write_text((project / "hill.py").read_text() + RARELY.format(HIDDEN[how]))
    evoring("init", search, "--peers", 1, "--out", tmp_path / "old.toml")
    if not is_listed:  # as in the run file of an earlier release
        old = load_run(tmp_path / "old.toml")
        write_run(replace(old, reference=replace(old.reference, installed={})), tmp_path / "old.toml", update=True)
    install("solver", 2, "GAIN = 20")
    said = evoring("fork", tmp_path / "old.toml", "--out", tmp_path / "new.toml")
    assert load_run(tmp_path / "new.toml").fork.rescore, said.stdout + said.stderr
