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
