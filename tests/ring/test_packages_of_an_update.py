"""What other machines and users need of an update: the packages that it adds, and the right to read it."""

import os

import pytest

from evoring.evaluate.project.snapshot import STORE
from tests.ring.harness import evoring, until, write_search

HERE = ("--host", "127.0.0.1", "--port", 0, "--http-port", 0, "--evaluators", 1)


def test_join_names_a_package_that_an_update_has_added(tmp_path, launch, monkeypatch):
    for name, version in (("site", "1.0"), ("other", "2.0")):
        (package := tmp_path / name / "site-packages" / "extra").mkdir(parents=True)
        (package / "__init__.py").write_text(f"__version__ = '{version}'")
    path = os.environ.get("PYTHONPATH", "/nonexistent")
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site/site-packages:{path}")
    search, ring = write_search(tmp_path / "search"), ("--dir", tmp_path / "ring")
    launcher = launch("run", search, "--peers", 1, dir=tmp_path / "ring")
    until(lambda: launcher.ask(0, lambda client: client.top().candidates), "a leader")
    evoring("invite", *ring, "--out", tmp_path / "invitation.toml")
    with (tmp_path / "search/hill.py").open("a") as module:
        module.write("import extra\n")
    for _ in range(2):
        evoring("update", *ring, "--same-fitness")
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/other/site-packages:{path}")
    joiner = launch("join", tmp_path / "invitation.toml", *HERE, dir=tmp_path / "joined")
    assert "has extra 2.0, not 1.0" in until(lambda: joiner.output, "its first words")
    joiner.wait(code=2)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_an_update_by_root_belongs_to_the_user_who_owns_the_snapshots(tmp_path, launch):
    launcher = launch("run", write_search(tmp_path / "search"), "--peers", 1, dir=tmp_path / "ring")
    until(lambda: launcher.ask(0, lambda client: client.top().candidates), "a leader")
    os.chown(store := tmp_path / "ring" / STORE, 65534, 65534)
    with (tmp_path / "search/hill.py").open("a") as module:
        module.write("# edited\n")
    evoring("update", "--dir", tmp_path / "ring", "--same-fitness")
    assert {each.stat().st_uid for each in store.rglob("*") if each.suffix in (".json", ".py")} == {65534}


def test_join_names_a_package_that_an_update_imports_only_as_it_evaluates(tmp_path, launch, monkeypatch):
    for name, version in (("site", "1.0"), ("other", "2.0")):
        (package := tmp_path / name / "site-packages" / "extra").mkdir(parents=True)
        (package / "__init__.py").write_text(f"__version__ = '{version}'")
    path = os.environ.get("PYTHONPATH", "/nonexistent")
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site/site-packages:{path}")
    launcher = launch("run", write_search(tmp_path / "search"), "--peers", 1, dir=(ring := tmp_path / "ring"))
    until(lambda: launcher.ask(0, lambda client: client.top().candidates), "a leader")
    evoring("invite", "--dir", ring, "--out", tmp_path / "invitation.toml")
    lines = (module := tmp_path / "search/hill.py").read_text().splitlines(keepends=True)
    module.write_text("".join(line + "        import extra\n" * ("def evaluate(" in line) for line in lines))
    assert "import extra" in module.read_text()
    evoring("update", "--dir", ring, "--same-fitness")
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/other/site-packages:{path}")
    joiner = launch("join", tmp_path / "invitation.toml", *HERE, dir=tmp_path / "joined")
    until(lambda: "has extra 2.0" in joiner.output or launcher.ask(0, lambda client: client.status().up == 2), "it")
    assert "has extra 2.0" in joiner.output
