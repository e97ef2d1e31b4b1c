"""No key and nothing ignored enters a snapshot, and no ordinary file stays out."""

import errno
import json
import os
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring.cli.init import write_new_run
from evoring.evaluate.project import snapshot, updates
from evoring.evaluate.project.workspace import Workspace
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.files import load_run, write_run
from evoring.optimize.shipping import opening
from evoring.web.access import viewing_key
from tests.host.fixtures.other_data import a_machine, put
from tests.host.fixtures.snapshot import a_noisy_run
from tests.host.fixtures.snapshot_selection import (
    home,  # noqa: F401
    run_of,
)
from tests.host.support import on_uvloop

# ruff: noqa: F811

HEAD = "-----BEGIN " + "PRIVATE KEY-----"
KEY = f"{HEAD}\n{'A' * 64}\n-----END PRIVATE KEY-----\n"
CERTIFICATES = f"-----BEGIN CERTIFICATE-----\n{'A' * 64}\n-----END CERTIFICATE-----\n" * 200


def held(run, **options):
    return {name for name, each in snapshot.with_snapshot(run, **options).project.files.items() if each} - {"hill.py"}


@pytest.mark.parametrize(
    "pattern",
    ["{home}/private", "~/pro[j]ect/private/", "../alias/private", "{alias}/private/*.csv", "/private", "**/private"],
)
def test_every_spelling_of_an_ignored_path_keeps_it_out(home, pattern):
    put(home / "private/customers.csv", "1"), put(home / "public.csv", "1")
    (alias := home.with_name("alias")).symlink_to(home)
    for place in (home, alias):
        assert held(run_of(place, ignore=(pattern.format(home=home, alias=alias),))) == {"public.csv"}


def test_no_link_brings_in_what_is_ignored_declared_or_a_login(home):
    for name in (".kube/config", "private/a", "../.aws/credentials", "../data/a", "../far/a", ".git/annex/a"):
        put(home / name, "1")
    (home / "private/b").symlink_to("../../far/a")
    links = {"k": ".kube/config", "p": "private/a", "d": "private/", "c": "../.aws", "i": "../data/a", "b": "private/b"}
    for name, target in (links | {"far": "../far/a", "annexed": ".git/annex/a"}).items():
        (home / name).symlink_to(target)
    assert held(run_of(home, ignore=("private", home.parent.name), inputs=("../data",))) == {"far", "annexed"}


@pytest.mark.parametrize("pattern", ["login.py", "lab/own", "own", "../src/lab/own/login.py", "~/src/lab/own"])
def test_modules_from_elsewhere_are_ignored_too(home, pattern):
    added = {f".evoring-modules/{name}": home.parent / "src" / name for name in ("lab/model.py", "lab/own/login.py")}
    for path in added.values():
        put(path, "")
    assert held(run_of(home, ignore=(pattern, "src")), added=added) == {".evoring-modules/lab/model.py"}


@pytest.mark.parametrize("cache", ["pro[j]ect/cache", "alias/cache"])
def test_the_cache_of_evoring_stays_out_and_that_of_the_problem_does_not(home, monkeypatch, cache):
    home.with_name("alias").symlink_to(home)
    monkeypatch.setenv("XDG_CACHE_HOME", str(home.parent / cache))
    for name in ("cache/evoring/projects/1/files/other.py", "cache/table", "evoring/notes"):
        put(home / name, "1")
    assert held(run_of(home)) == {"cache/table", "evoring/notes"}
    assert held(run_of(home / "cache/evoring/projects/1/files")) == {"other.py"}


def test_the_first_use_of_a_cache_in_the_project_is_no_edit(home, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(home / "var/cache"))
    before = snapshot.with_snapshot(run_of(home)).snapshot
    put(home / "var/cache/evoring/digests/1", "1")
    assert snapshot.with_snapshot(run_of(home)).snapshot == before


def test_files_that_are_keys_histories_or_logs_of_a_run_stay_out(home, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(home / "config"))
    updates.operator_key()
    run = run_of(home)
    files = dict.fromkeys([".histfile", ".zhistory", ".history"], "export A=1")
    files |= {"account.json": json.dumps({"type": "service_account", "private_key": KEY}), "chain": CERTIFICATES + KEY}
    files |= {"auth.txt": f"Authorization: Bearer {'a' * 64}\n", "token": f"{run.api_token}\n"}
    files |= {"copy": updates.key_file().read_text(), "run.log": f"Dashboard: http://[::1]:80/?key={'a' * 32}\n"}
    for name, text in files.items():
        put(home / name, text)
    assert held(run) == set()
    assert set(snapshot.with_snapshot(run).project.left_out) == {*files, "config/evoring/operator.key"}


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
def test_a_file_with_a_key_among_other_things_is_refused_until_it_is_ignored(home, encoding):
    updates.operator_key()
    run, other, away = run_of(home), run_of(home), run_of(home)
    put(home / "runs/a/launcher.lock", ""), write_run(other, home / "runs/a/run.toml")
    write_run(away, home.parent / "away.toml")
    keys = [run.secret, run.api_token, viewing_key(run.api_token), other.secret, updates.key_file().read_text()]
    for key in (*keys, KEY, repr(KEY), KEY.replace("\n", "\n    "), (home.parent / "away.toml").read_text()):
        (home / "config.py").write_text(f"{'#' * 20_000}\nKEY = '''\n{key}'''", encoding)
        with pytest.raises(InvalidInput, match=r'config\.py holds .* `ignore = \["config\.py"\]`') as refusal:
            held(run)
        assert key not in str(refusal.value)
        assert held(replace(run, problem=replace(run.problem, ignore=("config.py",)))) == set()


def test_a_fork_takes_no_key_of_the_old_run(home):
    put(home / "token", (old := run_of(home)).api_token)
    assert held(run_of(home), old=old) == set()


def test_files_that_only_look_like_ours_or_like_keys_are_held(home):
    files = {
        f"{name}-data/{name}": '[{"id": 1}]' for name in ("export.json", "backup.json", "launcher.lock", "peer.db")
    }
    files |= dict.fromkeys(["peer.db-data/a", "peer-metrics.csv", "peer-1.json", "peer-2/a", "bus.ticket"], "1")
    files |= {"config.py": 'api_token = os.environ["A"]', "tracker.toml": 'run_id = "a"\napi_token = ""'}
    files |= {"plant.toml": '[problem]\nfactory = "Detroit"', "pem.py": f'HEADS = [\n"{HEAD}",\n]'}
    for name, text in files.items():
        put(home / name, text)
    assert held(run_of(home)) == set(files)


@on_uvloop
async def test_many_ignored_files_take_one_line_of_the_run_file_and_can_be_read(tmp_path):
    for number in range(300):
        put(tmp_path / f"project/pictures/{number}.jpg", "7")
    run = await a_noisy_run(tmp_path / "project", 'open("pictures/299.jpg").read()', problem='ignore = ["*.jpg"]')
    assert sorted(run.project.left_out) == ["*.jpg", "search.toml"]
    with a_machine(run, tmp_path / "project") as evaluate:
        assert await evaluate() == 7


def test_no_run_file_is_written_that_cannot_be_read(home):
    with pytest.raises(InvalidInput, match="would exceed"):
        write_run(run_of(home, options={"a": "a" * 5_000_000}), home / "run.toml")
    assert not (home / "run.toml").exists()


def test_a_snapshot_is_synced_before_the_file_that_names_it(home, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda file: synced.append(os.fstat(file).st_ino))
    run = replace(run_of(home), operator=updates.operator_key().public_key().public_bytes_raw().hex())
    write_new_run(snapshot.with_snapshot(run), run_file := home.parent / "run.toml")
    put(home / "hill.py", "edited = True")
    updates.publish(run := load_run(run_file), edited := snapshot.with_snapshot(run))
    for of, file in ((run, run_file), (edited, next(home.parent.glob("*/update-*")))):
        copy = Path(run.folder, snapshot.STORE, of.snapshot, "files/hill.py")
        before = synced[: synced.index(file.stat().st_ino)]
        assert all(each.stat().st_ino in before for each in (copy, *copy.parents[:4]))


def test_a_read_error_is_not_taken_for_another_project(home, monkeypatch):
    def failing(path):
        raise OSError(errno.EIO, "Input/output error")

    run = snapshot.with_snapshot(run_of(home))
    monkeypatch.setattr(snapshot, "file_digest", failing)
    with pytest.raises(Unsure, match="Input/output error"), closing(Workspace(run)):
        pass


def test_a_read_error_leaves_no_file_out(home, monkeypatch):
    def failing(path, stat=os.stat, **options):
        if str(path) == str(home / "hill.py"):
            raise OSError(errno.EIO, "Input/output error")
        return stat(path, **options)

    monkeypatch.setattr(os, "stat", failing)
    with pytest.raises(InvalidInput, match="Input/output error"):
        held(run_of(home))


def test_a_later_call_of_minimize_sends_nothing_that_it_ignores(home, monkeypatch):
    put(home / "private.csv", "1")
    (folder := RingFolder(home.parent / "ring")).create()
    write_new_run(run := snapshot.with_snapshot(run_of(home)), folder.shipped)
    monkeypatch.setattr(opening, "has_joiners", lambda folder: True)
    request = SimpleNamespace(shipment=SimpleNamespace(files={}, variables=set()))
    assert opening.with_shipment(folder, run, request, print).snapshot == run.snapshot
    with pytest.raises(InvalidInput, match=r"were sent private\.csv"):
        opening.with_shipment(folder, replace(run, problem=replace(run.problem, ignore=("*.csv",))), request, print)
