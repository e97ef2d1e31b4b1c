"""Machines that have nothing but an invitation. The project is deleted first, so only the ring can supply it."""

import os
import shutil
import signal
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from evoring.client import Client
from evoring.evaluate.project import snapshot, updates
from evoring.launch.fetching import fetch_project
from evoring.model.errors import InvalidInput, NotFound, Unsure
from evoring.model.files import load_run
from evoring.model.search import Snapshot
from evoring.web.project import PART_BYTES, Wanted, key_of, read_part
from tests.ring.fixtures.joining import HERE
from tests.ring.harness import Launchers, ask, evoring, refusal, until, write_search


def install(folder, version):
    """A package that tells no version itself, and that pip knows by another name."""
    (info := folder / "site-packages" / f"tiny_dist-{version}.dist-info").mkdir(parents=True)
    (info / "METADATA").write_text(f"Name: tiny-dist\nVersion: {version}\n")
    (info / "top_level.txt").write_text("tiny\n")
    (info.parent / "tiny.py").touch()
    return str(info.parent)


@pytest.fixture(scope="module")
def founder(tmp_path_factory):
    home = tmp_path_factory.mktemp("founder")
    search = write_search(project := home / "project", problem='inputs = ["data"]\nenvironment = ["PENALTY"]')
    (project / "hill.py").write_text((project / "hill.py").read_text() + "import tiny\n")
    (project / "large").write_bytes(os.urandom(2 * PART_BYTES))
    (project / "data").write_text("1")
    with pytest.MonkeyPatch.context() as patch, closing(Launchers(home)) as launchers:
        patch.setenv("PYTHONPATH", install(home, "1.0"))
        patch.setenv("PENALTY", "1")
        evoring("init", search, "--out", home / "run.toml")
        shutil.move(project / "data", home)
        shutil.rmtree(project)
        launcher = launchers("launch", home / "run.toml", *HERE, dir=home / "ring")
        evoring("invite", "--dir", home / "ring", "--wait", 60, "--out", home / "invitation")
        evoring("start", "--dir", home / "ring", "--min-peers", 1)
        yield launcher


def machine(founder, folder):
    folder.mkdir(exist_ok=True)
    (folder / "data").write_text("1")
    return shutil.copy(founder.folder.path.parent / "invitation", folder / "invitation")


def test_a_machine_that_lacks_something_is_told_all_of_it_and_is_never_a_member(founder, tmp_path):
    command = "join", machine(founder, tmp_path), "--dir", tmp_path / "ring", *HERE, "--patience-s", 0
    epoch = founder.ask("m0", Client.status).epoch
    (tmp_path / "data").write_text("2")
    assert "differs in data" in evoring(*command, code=2).stderr
    (tmp_path / "data").unlink()
    said = evoring(*command, code=2, env=os.environ | {"PYTHONPATH": "", "PENALTY": "2"}).stderr
    assert all(each in said for each in (f"{tmp_path}/data is missing", "PENALTY", "lacks tiny", "tiny-dist==1.0"))
    said = evoring(*command, code=2, env=os.environ | {"PYTHONPATH": install(tmp_path, "2.0")}).stderr
    assert "has tiny 2.0, not 1.0" in said and "pip install tiny-dist==1.0" in said
    assert founder.ask("m0", Client.status).epoch == epoch


def test_an_invitation_is_private_needs_the_secret_and_replaces_no_run_file(founder, tmp_path):
    folder, at = founder.folder, ("--at", founder.folder.whereabouts("m0").http)
    assert (folder.path.parent / "invitation").stat().st_mode & 0o777 == 0o600
    assert "never overwritten" in refusal("invite", "--dir", folder.path, "--out", folder.run_file)
    evoring("client-file", folder.run_file, "--out", tmp_path / "client.toml")
    assert "cannot invite" in refusal("invite", tmp_path / "client.toml", *at, "--out", tmp_path / "invitation")


def test_an_invitation_that_was_cut_off_is_refused_before_the_folder_has_it(founder, tmp_path):
    whole = (invitation := machine(founder, tmp_path)).read_text()
    for end in (0, whole.index("[contacts]"), len(whole) - 5):
        invitation.write_text(whole[:end])
        said = refusal("join", invitation, "--dir", tmp_path / "ring", *HERE)
        assert "copy it again" in said and "evoring init" not in said and not (tmp_path / "ring").exists()


def test_a_peer_serves_only_snapshots_and_only_for_the_secret(founder):
    run = founder.folder.load_run()
    assert b"class Hill" in read_part(run, Wanted(key_of(run), run.snapshot, "hill.py"))
    with pytest.raises(InvalidInput):
        read_part(run, Wanted(key_of(replace(run, secret="")), run.snapshot, "hill.py"))
    with pytest.raises(NotFound):
        read_part(run, Wanted(key_of(run), run.snapshot, "../../../run.toml"))


@pytest.mark.parametrize("name", ["../x", "/x", "a/../../x"])
def test_no_snapshot_names_a_path_outside_its_project(name):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert({"files": {name: "0"}}, Snapshot)


def test_a_joiner_keeps_only_what_is_pinned_or_signed(founder, tmp_path):
    served = founder.folder.load_run()
    (edited := tmp_path / "edited").mkdir()
    (edited / "hill.py").write_text("later")
    later = snapshot.with_snapshot(replace(served, problem=replace(served.problem, inputs=(), directory=str(edited))))
    ours, at = load_run(machine(founder, tmp_path)), [founder.folder.whereabouts("m0").http]
    offer = founder.folder.path / snapshot.STORE / f"update-{served.run_id}.json"
    copy = snapshot.store(later, founder.folder.path) / "hill.py"

    # The founder's operator is another, so it takes up none of these itself.
    key, update = updates.Ed25519PrivateKey.generate(), updates.Update(served.run_id, 1, later.project)
    offer.write_bytes(msgspec.json.encode(replace(update, signature=key.sign(update.signed_part))))
    fetch_project(ours, at)
    assert os.listdir(tmp_path / snapshot.STORE) == [served.snapshot]

    ours = replace(ours, operator=key.public_key().public_bytes_raw().hex())
    copy.chmod(0o644)
    copy.write_text("other")
    with pytest.raises(Unsure, match="is not the run's"):
        fetch_project(ours, at)
    assert updates.latest(ours) is ours and not (tmp_path / snapshot.STORE / later.snapshot / "files").exists()

    copy.write_text("later")
    fetch_project(ours, at)
    assert (snapshot.store(updates.latest(ours), tmp_path) / "hill.py").read_text() == "later"


def test_a_joiner_serves_the_next_once_the_founder_has_gone_and_resumes(founder, tmp_path):
    with closing(Launchers(tmp_path)) as launchers:
        second = launchers("join", machine(founder, tmp_path / "2"), *HERE, dir=tmp_path / "2/ring")
        until(lambda: second.ask("m0", Client.this_peer).voting, "the joiner to vote")
        founder.kill()
        founder.kill_peers()
        at = "--at", second.folder.whereabouts("m0").http
        third = launchers("join", machine(founder, tmp_path / "3"), *HERE, *at, dir=tmp_path / "3/ring")
        evoring("recover", "--dir", second.folder.path, "--confirm")
        third.await_evaluations("m0", 3)

        second.process.send_signal(signal.SIGTERM)
        second.wait()
        again = launchers("join", tmp_path / "2/invitation", *HERE, dir=second.folder.path)
        report = until(lambda: again.ask("m0", Client.this_peer).restart, "the joiner to resume")
        assert report.evaluations and ask("status", "--dir", third.folder.path)["members"] == [1, 2]
    secret = again.folder.load_run().secret.encode()
    holders = {path.name for path in tmp_path.rglob("*") if path.is_file() and secret in path.read_bytes()}
    assert holders == {"invitation", "run.toml"}
