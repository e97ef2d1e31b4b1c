"""`join` checks the packages of the code that it will run, which may be newer than its invitation."""

import os

from tests.ring.harness import evoring, until, write_search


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
    options = ("--host", "127.0.0.1", "--port", 0, "--http-port", 0, "--evaluators", 1)
    joiner = launch("join", tmp_path / "invitation.toml", *options, dir=tmp_path / "joined")
    assert "has extra 2.0, not 1.0" in until(lambda: joiner.output, "its first words")
    joiner.wait(code=2)
