"""A run goes on from its backup alone, on another number of peers, and a backup can be forked."""

import csv
import shutil
from collections import Counter

import pytest

from evoring.client import Client
from evoring.launch.folder import RingFolder
from evoring.model.errors import Unsure
from evoring.results.backup.folder import Backup
from evoring.results.seal.folders import Folders
from tests.disks import from_disks
from tests.results.fixtures.backup import flip_a_bit
from tests.ring.fixtures.forks import PROBLEM, entries, write_search
from tests.ring.harness import ask, evoring, refusal, until

SOME_FAIL = """
import itertools
from evoring import Pruned

calls = itertools.count()

def evaluate(self, structure, parents, plain=Hill.evaluate):
    if (digit := next(calls) % 10) in (5, 8):
        raise Pruned("it lags") if digit == 5 else ValueError("it breaks")
    return plain(self, structure, parents)

def rescore(self, candidate):
    return Result(-self.slope * abs(candidate.structure["x"] - self.peak), weights=candidate.weights)

Hill.evaluate, Hill.rescore = evaluate, rescore
"""


@pytest.fixture(scope="module")
def old(tmp_path_factory):
    """The backup of a ring that is gone with its project, with that ring's entries."""
    folder = tmp_path_factory.mktemp("old")
    search = write_search(folder / "project", evaluations=120, code=PROBLEM + SOME_FAIL)
    evoring("run", search, "--peers", 4, "--dir", folder / "ring")
    evoring("backup", "--dir", folder / "ring", "--out", folder / "backup")
    before = entries(RingFolder(folder / "ring"))
    shutil.rmtree(folder / "ring")
    shutil.rmtree(folder / "project")
    return folder / "backup", before


def history(dir, out):
    assert ask("history", "--dir", dir, "--out", out)["missing"] == 0
    return list(csv.DictReader(out.read_text().splitlines()))


def test_it_goes_on_with_its_entries_counts_and_history(old, tmp_path):
    backup, new = shutil.copytree(old[0], tmp_path / "backup"), RingFolder(tmp_path / "ring")
    rows, made = history(backup, tmp_path / "before.csv"), Backup.open(backup).seal.progress
    evoring("restore", backup, "--dir", new.path)
    assert "never replaces" in refusal("restore", backup, "--dir", new.path)
    evoring("run", "--dir", new.path, "--peers", 2)
    assert entries(new) == old[1]
    evoring("continue", "--dir", new.path, "--evaluations", 150)
    with Folders(new.load_run(), new.all_data()) as source:
        now = source.seal.progress
    assert now.totals.evaluations == 150 and now.totals.pruned >= made.totals.pruned > 0
    assert now.elapsed_s > made.elapsed_s > 0
    later = history(new.path, tmp_path / "after.csv")
    assert all(row in later for row in rows) and sum(row["number"] != "0" for row in later) == 150
    assert sum(each["count"] for each in ask("failures", "--dir", new.path)["causes"]) == now.totals.failures > 0
    assert ask("backup", "--dir", new.path, "--out", backup)["evaluations"] == 150


def test_its_export_is_scored_again_by_the_code_in_it(old, tmp_path):
    best = ask("export", "--dir", old[0], "--out", tmp_path / "export")["candidates"][0]
    assert best["rescored"] == best["fitness"] == max(each.fitness for each in old[1].values())


@pytest.mark.parametrize("kind", ["packs", "files"])
def test_it_denies_no_entry_while_it_is_being_restored_even_after_a_stop(old, tmp_path, launch, kind):
    evoring("restore", old[0], "--dir", new := tmp_path / "ring", "--peers", 1)
    (pack := next((new / "restored" / kind).iterdir())).rename(away := tmp_path / "away")
    ring = launch("run", "--keep-serving", dir=new)
    error = until(lambda: ring.events(0, "import_waits"), "the import to wait")[0]["error"]
    assert (f"{pack} is missing" if kind == "packs" else "its file for the history") in error
    best = max(old[1].values(), key=lambda each: each.fitness)
    until(lambda: ring.ask(0, Client.stop) or True, "the stop")
    for read in (Client.best, Client.top, lambda client: client.get(best.id)):
        with pytest.raises(Unsure, match="being restored"):
            ring.ask(0, read)
    away.rename(pack)
    assert until(lambda: ring.ask(0, Client.best), "the best").id == best.id


@pytest.mark.parametrize("name", ["seal", "packs/*", "files/*", "evoring-snapshots/*/files/hill.py"])
def test_a_damaged_backup_is_refused_by_file_unless_what_is_left_will_do(old, tmp_path, name):
    backup, new = shutil.copytree(old[0], tmp_path / "backup"), RingFolder(tmp_path / "ring")
    flip_a_bit(damaged := min(backup.glob(name)))
    assert f"{damaged} is damaged" in refusal("restore", backup, "--dir", new.path) and not new.path.exists()
    assert f"{damaged} is damaged" in evoring("restore", backup, "--dir", new.path, "--partial").stderr
    left = Backup.open(new.path / "restored")
    assert not left.damaged() and len(left.seal.results) == len(Backup.open(old[0]).seal.results) - (name == "packs/*")


def test_no_rank_is_exact_at_or_below_a_leader_that_was_lost_with_the_backup(old, tmp_path):
    backup, new = Backup.open(shutil.copytree(old[0], tmp_path / "backup")), RingFolder(tmp_path / "ring")
    pack, offset, length = backup.contents.places[sorted(backup.seal.entries(), key=backup.seal.score)[-3]]
    with (backup.path / "packs" / backup.contents.packs[pack]).open("r+b") as file:
        file.seek(offset)
        file.write(bytes(length))
    evoring("restore", backup.path, "--dir", new.path, "--partial")
    evoring("run", "--dir", new.path, "--peers", 1)
    assert from_disks(new.load_run(), new.all_data(), 1).exact_to == 2


def test_nor_is_one_below_the_old_floor_though_there_is_more_room_now(old, tmp_path):
    evoring("restore", old[0], "--dir", (new := RingFolder(tmp_path / "ring")).path)
    new.run_file.write_text(new.run_file.read_text().replace("\nsize = 10\n", "\nsize = 500\n"))
    evoring("run", "--dir", new.path, "--peers", 1)
    found = from_disks(new.load_run(), new.all_data(), 1)
    assert found.exact_to == 10 and len(found.candidates) > len(old[1])


@pytest.mark.parametrize(("flags", "exact_to"), [((), 10), (("--rescore",), 500), (("--drop-peer", 9), 500)])
def test_nor_in_a_fork_that_keeps_the_old_ranking(old, tmp_path, flags, exact_to):
    search = write_search(tmp_path / "project", evaluations=1, code=PROBLEM + SOME_FAIL)
    search.write_text(search.read_text().replace("\nsize = 10\n", "\nsize = 500\n"))
    evoring("fork", old[0], "--search", search, "--out", tmp_path / "new.toml", "--peers", 1, *flags)
    evoring("run", tmp_path / "new.toml", "--from", old[0], "--dir", (new := RingFolder(tmp_path / "ring")).path)
    assert from_disks(new.load_run(), new.all_data(), 1).exact_to == exact_to


def test_a_fork_of_it_keeps_pruned_and_failed_trials_and_no_old_score(old, tmp_path):
    search, new = write_search(tmp_path / "project", slope=2), RingFolder(tmp_path / "ring")
    said = evoring("run", search, "--from", old[0], "--dir", new.path, "--peers", 2).stdout
    assert {id: 2 * each.fitness for id, each in old[1].items()}.items() <= {
        id: each.fitness for id, each in entries(new).items()
    }.items()
    before, rows = history(old[0], tmp_path / "before.csv"), history(new.path, tmp_path / "after.csv")
    inherited = [row for row in rows if row["purpose"] == "inherited"]
    assert Counter((row["id"], row["outcome"]) for row in inherited) == Counter((r["id"], r["outcome"]) for r in before)
    assert {(row["outcome"], row["fitness"]) for row in inherited} == {("ok", ""), ("failed", ""), ("pruned", "")}
    assert f"scored again: {sum(row['purpose'] == 'import' for row in rows)} evaluations" in said
