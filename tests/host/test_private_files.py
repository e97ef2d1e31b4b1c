"""A file that is more private than the project's code leaves the machine only once the user has named it."""

import pytest
from msgspec.structs import replace

from evoring.evaluate.project import snapshot
from evoring.evaluate.project.privacy import Privacy
from evoring.evaluate.project.withholding import require_sendable
from evoring.model.errors import InvalidInput
from tests.host.fixtures.other_data import put
from tests.host.fixtures.snapshot_selection import home, run_of  # noqa: F401

# ruff: noqa: F811


def lay_out(home, modes):
    for name, mode in modes.items():
        if not (home / name).exists():
            put(home / name, "1")
        (home / name).chmod(mode)


def held(run, **options):
    return {name for name, each in snapshot.with_snapshot(run, **options).project.files.items() if each} - {"hill.py"}


def test_private_files_and_folders_stay_out_until_they_are_named(home, capsys):
    modes = {"hill.py": 0o644, "data.csv": 0o444, "key.txt": 0o600, "team.csv": 0o640, "local.py": 0o600}
    lay_out(home, modes | {"vault/a": 0o644, "vault/b/c": 0o644, "vault": 0o700, ".streamlit/secrets.toml": 0o600})
    (home / "link").symlink_to("key.txt")
    assert held(run_of(home)) == {"data.csv"}
    assert '"!key.txt","!link","!local.py","!team.csv","!vault"]' in capsys.readouterr().err
    assert "vault/a" not in snapshot.with_snapshot(run_of(home)).project.left_out
    assert held(run_of(home, ignore=("!*.csv", "!vault", "b"))) == {"data.csv", "team.csv", "vault/a"}


@pytest.mark.parametrize(("mode", "kept"), [(0o600, {"data.csv", "key.txt"}), (0o640, {"data.csv"})])
def test_under_a_strict_umask_ordinary_files_are_sent_and_credentials_are_not(home, mode, kept):
    lay_out(home, dict.fromkeys(("hill.py", "data.csv", "credentials.json"), mode) | {"key.txt": 0o600})
    assert held(run_of(home)) == kept
    assert held(run_of(home, ignore=("!credentials.json",))) == {*kept, "credentials.json"}


def test_a_private_module_from_elsewhere_stays_out_but_the_function_does_not(home, tmp_path):
    lay_out(home, {"hill.py": 0o644})
    lay_out(tmp_path, {"function": 0o600, "lib/keys.py": 0o600, "lib/plain.py": 0o644})
    added = {f".evoring-modules/{name}": tmp_path / "lib" / name for name in ("keys.py", "plain.py")}
    added[".evoring-function"] = tmp_path / "function"
    assert held(run_of(home), added=added) == added.keys() - {".evoring-modules/keys.py"}
    assert held(run_of(home, ignore=("!keys.py",)), added=added) == added.keys()


def test_a_snapshot_that_already_holds_one_is_sent_nowhere_until_it_is_named(home, monkeypatch):
    lay_out(home, {"hill.py": 0o644, "key.txt": 0o600, "credentials.json": 0o600})
    with monkeypatch.context() as earlier:
        earlier.setattr(Privacy, "reason_for", lambda *_: "")
        run = snapshot.with_snapshot(run_of(home))
    (home / "credentials.json").unlink()
    with pytest.raises(InvalidInput, match=r"^credentials\.json, key\.txt, which .* is private"):
        require_sendable(run)
    require_sendable(run, ["hill.py"])
    require_sendable(replace(run, problem=replace(run.problem, ignore=("!key.txt", "!*.json"))))
