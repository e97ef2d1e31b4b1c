"""An export writes what can be read, and calls no rank exact that lacks an entry."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring import Client
from evoring.model.errors import Unsure
from evoring.model.search import Fork
from evoring.model.views import Listed, Top
from evoring.peer.archive import best_copy
from evoring.peer.consensus import stored
from evoring.peer.consensus.run_state import Best, Floor, RunState
from evoring.peer.membership.config import Config
from evoring.peer.status import IMPORTING
from evoring.peer.storage import blobs, leaders, meta
from evoring.peer.storage.archive import Retention
from evoring.results.collect import NOT_IMPORTED, from_ring
from tests.results.fixtures.export import hill_ring, record
from tests.results.fixtures.incomplete import ENTRIES, answering, damage, disk, read


def rank(candidate):
    return candidate.fitness, bytes.fromhex(candidate.id)


@pytest.mark.parametrize("place", [0, 2])
def test_ranks_are_exact_only_above_a_damaged_entry(tmp_path, place):
    run = hill_ring(tmp_path, [ENTRIES])
    with disk(tmp_path) as connection:
        damage(connection, ENTRIES[place])
    found = read(run, tmp_path)
    assert (found.candidates, found.exact_to) == (ENTRIES[:place] + ENTRIES[place + 1 :], place)
    assert f"no intact copy; the best has the fitness {ENTRIES[place].fitness}" in found.notes[0]


def test_a_damaged_label_is_noted(tmp_path):
    run = hill_ring(tmp_path, [ENTRIES])
    with disk(tmp_path) as connection:
        damage(connection, ENTRIES[0], "fitness")
    found = read(run, tmp_path)
    assert (found.candidates, found.exact_to) == (ENTRIES[1:], 0)
    assert "is damaged" in found.notes[0]


def test_damaged_entries_are_read_from_the_copy_of_the_best_and_from_the_islands(tmp_path):
    run = hill_ring(tmp_path, [ENTRIES])
    with disk(tmp_path) as connection:
        meta.put(connection, best_copy.KEY, record(ENTRIES[0]))
        blobs.put(connection, 0, [record(ENTRIES[2])])
        damage(connection, ENTRIES[0])
        damage(connection, ENTRIES[2])
    assert read(run, tmp_path)[:3] == (ENTRIES, [], run.archive.size)


@pytest.mark.parametrize("witness", ["index", "best", "floor"])
def test_a_leader_that_no_disk_holds_is_missed(tmp_path, witness):
    run = hill_ring(tmp_path, [ENTRIES[1:]])
    with disk(tmp_path) as connection:
        if witness == "index":
            leaders.write(connection, 0, (leaders.Coverage(), [(*rank(ENTRIES[0]), 0, Retention.LEADER)]))
        elif witness == "best":
            stored.write(connection, RunState(best=Best(*rank(ENTRIES[0]), b"{}")), None)
        else:
            stored.write(connection, RunState(floor=Floor(*rank(ENTRIES[-1]), leaders=5)), None)
    found = read(run, tmp_path)
    assert (found.candidates, found.exact_to) == (ENTRIES[1:], 0)


def test_disks_that_never_heard_of_the_run_do_not_count_as_read(tmp_path):
    run = hill_ring(tmp_path, [ENTRIES[1:], [], [], []])
    with disk(tmp_path) as connection:
        stored.write(connection, RunState(), Config.of_roster(4).succeeding(Config.of_roster(4)))
    found = read(run, tmp_path)
    assert found.exact_to == 0
    assert "1 of 4 peers" in found.notes[0]


def test_a_live_export_goes_on_without_leaders_whose_holders_are_down(tmp_path, monkeypatch):
    waited = answering(monkeypatch, ENTRIES[1:3])
    found = from_ring(Client(hill_ring(tmp_path, [[]]), "127.0.0.1:1", patience_s=10), 3, print)
    assert (found.candidates, found.exact_to, found.with_weights) == ([ENTRIES[0], *ENTRIES[3:]], 1, 3)
    assert "the holders of 2 of the best are out of reach" in found.notes[1]
    assert waited == [10, 0]


def test_an_export_at_a_newcomer_learns_of_the_import_and_the_settings_from_a_member(tmp_path, monkeypatch):
    def status(client, member=False):
        return SimpleNamespace(obstacles=[IMPORTING] * member, settings={"archive.size": 9} if member else {})

    answering(monkeypatch, [])
    monkeypatch.setattr(Client, "status", status)
    found = from_ring(Client(replace(hill_ring(tmp_path, [[]]), fork=Fork("old")), "127.0.0.1:1"), 3, print)
    assert (found.notes[0], found.exact_to, found.settings) == (NOT_IMPORTED, 0, {"archive.size": 9})


def test_a_live_export_ends_if_the_whole_ring_goes(tmp_path, monkeypatch):
    answering(monkeypatch, ENTRIES[1:], is_gone=True)
    with pytest.raises(Unsure, match="nobody answers"):
        from_ring(Client(hill_ring(tmp_path, [[]]), "127.0.0.1:1"), 3, print)


def test_a_live_export_keeps_an_entry_that_outranks_the_last_of_a_top_which_lacks_it(tmp_path, monkeypatch):
    answering(monkeypatch, [])
    behind = [Listed(each.id, each.fitness, True) for each in (ENTRIES[0], *ENTRIES[2:4])]
    monkeypatch.setattr(Client, "top", lambda client, k, partial: Top(behind, 0, len(ENTRIES)))
    found = from_ring(Client(hill_ring(tmp_path, [[]]), "127.0.0.1:1"), 3, print)
    assert [each.id for each in found.candidates] == [each.id for each in ENTRIES]
    assert (found.candidates[:3], found.exact_to, found.with_weights) == (ENTRIES[:3], 1, 3)
