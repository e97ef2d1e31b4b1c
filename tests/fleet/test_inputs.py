"""What `up` makes of its files and options, before it reaches any host."""

import pytest
from msgspec.structs import replace

from evoring.cli import target
from evoring.fleet import build
from evoring.fleet.hosts import Host, read_hosts
from evoring.launch.creation import create_run
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.files import write_run
from evoring.model.search import Contacts, Reference, Search
from tests.ring.harness import refusal, write_search


def test_a_hosts_file_has_logins_zones_and_comments(tmp_path):
    (file := tmp_path / "hosts").write_text("# the rack\nada@node-1.lab east/r7\n\n  10.0.0.2  # spare\nfd00::3\n")
    assert read_hosts(file) == [Host("ada@node-1.lab", "east/r7"), Host("10.0.0.2"), Host("fd00::3")]


@pytest.mark.parametrize("text", ["", "-v", "a b c", "a;b", "a/../b", "a\nroot@a", "a east!", "a:22"])
def test_a_wrong_hosts_file_is_refused(tmp_path, text):
    (file := tmp_path / "hosts").write_text(text)
    with pytest.raises(InvalidInput, match=str(file)):
        read_hosts(file)


def test_wrong_options_are_refused_before_there_is_a_run(tmp_path):
    search, ring = write_search(tmp_path / "project"), tmp_path / "ring"
    (file := tmp_path / "hosts").write_text("h1\n")
    assert "give --hosts" in refusal("up", search, "--dir", ring)
    assert "is no file" in refusal("up", search, "--dir", ring, "--hosts", file, "--ssh-config", tmp_path / "none")
    assert "give the search file" in refusal("up", "--dir", ring, "--hosts", file)
    assert "not the folder of an `evoring up`" in refusal("down", "--dir", ring)
    assert not ring.exists()


def test_a_build_has_what_the_run_needs_wherever_that_lies_and_no_more(tmp_path, monkeypatch):
    (tmp_path / "shared_code").mkdir()
    (module := tmp_path / "shared_code/__init__.py").write_text("__version__ = '1'")
    (tmp_path / "shared_code/patients.csv").touch(0o600)
    (tmp_path / "shared_code/credentials.json").touch()
    module.chmod(0o644)
    monkeypatch.syspath_prepend(tmp_path)
    needs = Reference(packages={"sklearn": "", "shared_code": "1"}, requirements={"sklearn": "scikit-learn==1"})
    files = build.files_for(replace(create_run(Search(), None, {}), reference=needs))
    tops = {name.split("/")[3] for name in files if name.startswith(build.SITE)}
    assert {"evoring", "msgspec", "sklearn", "scipy", "shared_code"} <= tops
    assert not {"pytest", "pandas", "mypy"} & tops and not [each for each in tops if "editable" in each]
    assert [name for name in files if "shared_code" in name] == [f"{build.SITE}/shared_code/__init__.py"]
    name = build.name_of(files)
    module.write_text("__version__ = '1'  # edited")
    assert build.name_of(files) != name


def test_a_command_does_not_wait_for_a_peer_in_a_fleets_folder(tmp_path, monkeypatch):
    (folder := RingFolder(tmp_path)).fleet.touch()
    write_run(create_run(Search(), None, {}), folder.run_file)
    folder.note_contacts(Contacts(http=("127.0.0.1:1",)))
    monkeypatch.setattr(target.time, "sleep", lambda _: pytest.fail("it waits"))
    with target.Target(dir=tmp_path, wait=60).connect(None) as client:
        assert client.address == "127.0.0.1:1"
