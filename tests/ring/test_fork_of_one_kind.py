"""A backup's parts and the old peers' folders have the same numbers, so no run imports some of each."""

import asyncio
import shutil
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from evoring.host.network.terms import differences, terms_of
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run
from evoring.peer.consensus.owed import Imports
from evoring.peer.membership import peerset
from evoring.results.fork.folders import remember
from evoring.results.fork.importer import _Importer
from evoring.results.fork.source import _OldRun
from tests.ring.fixtures.fork_of_a_gathered_ring import ids_in
from tests.ring.harness import evoring, write_search


@pytest.fixture(scope="module")
def old(tmp_path_factory):
    path = tmp_path_factory.mktemp("old")
    evoring("run", write_search(path / "search", stop="evaluations = 20"), "--peers", 1, "--dir", path / "ring")
    evoring("backup", "--dir", path / "ring", "--out", path / "backup")
    return path


def assert_takes_only(run_file, taken, refused):
    """As a further machine's `--from`."""
    run, machine = load_run(run_file), RingFolder(run_file.parent / "machine")
    remember(run, taken, machine)
    with pytest.raises(InvalidInput, match="this run imports"):
        remember(run, refused, machine)


def test_a_fork_of_folders_refuses_a_backup(old, tmp_path):
    evoring("fork", old / "ring/run.toml", "--out", tmp_path / "new.toml")
    assert_takes_only(tmp_path / "new.toml", old / "ring", old / "backup")


def test_a_fork_of_a_backup_refuses_folders(old, tmp_path):
    evoring("fork", old / "ring/run.toml", "--from", old / "backup", "--out", tmp_path / "new.toml")
    assert_takes_only(tmp_path / "new.toml", old / "backup", old / "ring")


def test_a_restored_run_refuses_folders(old, tmp_path):
    evoring("restore", old / "backup", "--dir", tmp_path / "new")
    assert_takes_only(tmp_path / "new/run.toml", old / "backup", old / "ring")


def test_a_local_ring_may_still_choose_the_backup_and_then_refuses_folders(old, tmp_path):
    evoring("fork", old / "ring/run.toml", "--out", tmp_path / "new.toml")
    evoring("run", tmp_path / "new.toml", "--from", old / "backup", "--dir", tmp_path / "new")
    assert ids_in(tmp_path / "new") >= ids_in(old / "ring") > set()
    assert_takes_only(tmp_path / "new/run.toml", old / "backup", old / "ring")


def test_a_peer_reads_no_backup_that_has_passed_no_check(old, tmp_path):
    """Its `--from` is not checked once it has a database, and a path may come to hold something else."""
    evoring("fork", old / "ring/run.toml", "--out", tmp_path / "new.toml")
    with pytest.raises(InvalidInput, match="this run imports the old peers' folders"):
        _OldRun(load_run(tmp_path / "new.toml"), old / "backup", tmp_path / "peer-0").look()


def test_peers_refuse_each_other_if_one_has_chosen_the_backup_in_its_copy_of_the_run_file(old, tmp_path):
    evoring("fork", old / "ring/run.toml", "--out", tmp_path / "new.toml")
    evoring("run", tmp_path / "new.toml", "--from", old / "backup", "--dir", tmp_path / "new")
    assert "fork" in differences(load_run(tmp_path / "new.toml"), terms_of(load_run(tmp_path / "new/run.toml")))


def test_an_earlier_backup_does_not_stand_for_the_one_that_was_named(old, tmp_path):
    ring, later = shutil.copytree(old / "ring", tmp_path / "ring"), tmp_path / "later"
    evoring("run", write_search(tmp_path / "search", stop="evaluations = 40"), "--dir", ring)
    evoring("backup", "--dir", ring, "--out", later)
    evoring("fork", later, "--out", tmp_path / "of-later.toml")
    assert_takes_only(tmp_path / "of-later.toml", later, old / "backup")
    evoring("restore", later, "--dir", tmp_path / "new")
    assert_takes_only(tmp_path / "new/run.toml", later, old / "backup")
    evoring("fork", old / "backup", "--out", tmp_path / "of-earlier.toml")
    remember(load_run(tmp_path / "of-earlier.toml"), later, RingFolder(tmp_path / "renewed"))


@pytest.mark.parametrize("kinds", [("ring", "backup"), ("backup", "ring")])
def test_a_fork_whose_file_names_no_kind_keeps_to_the_one_that_it_began_with(old, tmp_path, kinds):
    def note(more):
        intake.imports = intake.imports.merge(more)

    async def read(kind):
        source = _OldRun(intake.run, old / kind, tmp_path / "peer-0")
        await source.call(source.look)
        async with _Importer(source, intake, None)._opened(0) as part:
            note(Imports(read=peerset.pack(peerset.of([0])), folders=part.folders(intake.imports)))

    evoring("fork", old / "ring/run.toml", "--out", tmp_path / "new.toml")
    intake = MagicMock(run=replace(load_run(tmp_path / "new.toml"), format_at_init=4), imports=Imports(), note=note)
    if kinds[0] == "backup":  # as 0.4.0 noted when it opened one
        note(Imports(members=(1, peerset.pack(peerset.of(range(8))))))
        with pytest.raises(InvalidInput, match="this run imports a backup"):
            asyncio.run(read("ring"))
    asyncio.run(read(kinds[0]))
    with pytest.raises(InvalidInput, match="this run imports"):
        asyncio.run(read(kinds[1]))
    asyncio.run(read(kinds[0]))


def test_two_of_its_peers_that_have_not_heard_of_each_other_do_not_begin_on_both(old, tmp_path):
    async def begin(kind):
        source = _OldRun(run, old / kind, tmp_path / "peer-0")
        await source.call(source.look)
        async with _Importer(source, MagicMock(run=run, imports=Imports()), None)._opened(0):
            pass

    evoring("fork", old / "ring/run.toml", "--out", tmp_path / "new.toml")
    run = replace(load_run(tmp_path / "new.toml"), format_at_init=4)
    asyncio.run(begin("ring"))
    with pytest.raises(InvalidInput, match="this run imports the old peers' folders"):
        asyncio.run(begin("backup"))
