"""A file that is more private than the project's code leaves the machine only once the user has named it."""

import pytest
from msgspec.structs import replace

from evoring.evaluate.project import ignores, snapshot
from evoring.evaluate.project.contents import file_digest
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


def test_a_link_is_as_private_as_the_way_to_its_target(home, tmp_path):
    lay_out(home, {"hill.py": 0o644, "vault/a": 0o644, "vault": 0o700, "credentials.json": 0o644})
    lay_out(tmp_path, {"safe/a": 0o644, "safe": 0o700, ".cache/a": 0o644, ".cache": 0o700, "a": 0o644, ".": 0o700})
    for name, target in enumerate(("vault/a", "../safe/a", "credentials.json", "../.cache/a", "../a")):
        (home / str(name)).symlink_to(target)
    assert held(run_of(home)) == {"3", "4"}


def test_one_that_was_refused_is_not_sent_once_it_has_been_moved_away(home):
    lay_out(home, {"hill.py": 0o644, "key.txt": 0o644})
    run = snapshot.with_snapshot(run_of(home))
    (home / "key.txt").chmod(0o600)
    for _ in range(2):
        with pytest.raises(InvalidInput, match=r"^key\.txt, which .* is private"):
            require_sendable(run)
        (home / "key.txt").unlink(missing_ok=True)
    lay_out(home, {"key.txt": 0o644})
    require_sendable(run)


def test_the_run_file_has_no_quick_hash_of_a_short_one_and_none_of_credentials(home):
    lay_out(home, {"hill.py": 0o644, "key.txt": 0o600, "credentials.json": 0o600})
    private = snapshot.with_snapshot(run_of(home)).project.private
    assert private.keys() == {"key.txt"} and private["key.txt"] not in file_digest(str(home / "key.txt"))


def test_a_peer_does_not_parse_the_same_files_again_for_each_that_it_sends(home, monkeypatch):
    run, parsed, load = snapshot.with_snapshot(run_of(home)), [], ignores.load_search
    monkeypatch.setattr(ignores, "load_search", lambda path: parsed.append(path) or load(path))
    put(other := home.parent / "run.toml", 'run_id = "1"')
    for _ in range(3):
        require_sendable(run, ["hill.py"])
    assert parsed.count(other) == 1
