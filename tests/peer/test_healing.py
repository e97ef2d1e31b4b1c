"""Lost disks and retired members count against a seal only until the ring has made up for them."""

import asyncio

import pytest

from evoring.model.errors import Unsure
from evoring.model.search import Run
from evoring.peer import inventory
from evoring.peer.ports import History
from evoring.proving.faults import Kill, Retire
from evoring.results.seal.merge import Merge
from tests.peer.fixtures.history_copies import disks  # noqa: F401
from tests.peer.watched import calm, watch

EMPTIED = tuple(Kill(at_s=2 + 3 * peer, for_s=1, victims=(peer,), disk="empty") for peer in (0, 1))
RETIRED = Kill(at_s=2, for_s=999, victims=(0, 1)), Retire(at_s=5, victims=(0, 1))


def seal_without_peer_5(faults, duration_s):
    found = []

    def look(stage, machines):
        if not found and stage.loop.time() > duration_s:
            merge = Merge(Run(run_id="old", api_token="t", peers=6))
            for machine in machines[:5]:
                if machine.processes:
                    merge.add(str(machine.id), inventory.take(machine.medium.connection, machine.id))
            found.append(merge.seal())

    watch(calm(faults=faults, duration_s=duration_s + 2), look)
    return found[0]


def may_lack_entries_without_peer_5(faults, duration_s):
    return seal_without_peer_5(faults, duration_s).may_lack_entries


@pytest.mark.parametrize("faults", [EMPTIED, RETIRED], ids=["emptied", "retired"])
def test_one_member_may_be_down_once_the_copies_are_back(faults):
    assert may_lack_entries_without_peer_5(faults, 20)
    assert not may_lack_entries_without_peer_5(faults, 60)


def test_but_not_one_that_has_been_down_since_before():
    assert may_lack_entries_without_peer_5((Kill(at_s=1, for_s=999, victims=(5,)), *EMPTIED), 60)


def test_nor_after_the_same_peers_have_lost_their_disks_again():
    again = tuple(Kill(at_s=50 + 3 * peer, for_s=1, victims=(peer,), disk="empty") for peer in (0, 1))
    assert may_lack_entries_without_peer_5((*EMPTIED, *again), 65)


@pytest.mark.parametrize("faults", [EMPTIED[:1], (Kill(at_s=2, for_s=999, victims=(0,)), Retire(at_s=5, victims=(0,)))])
def test_one_such_loss_is_enough_to_leave_some_history_only_on_a_member_that_is_down(faults):
    assert seal_without_peer_5(faults, 20).unread_history == ["peer 5"]
    assert seal_without_peer_5(faults, 60).unread_history == []


def failing_until(monkeypatch, method, since_s, until_s):
    real = getattr(History, method)

    async def fail(history, *given):
        if since_s < asyncio.get_running_loop().clock.now < until_s:
            raise Unsure("the history's disk fails")
        return await real(history, *given)

    monkeypatch.setattr(History, method, fail)


def test_the_doubt_lasts_for_as_long_as_the_history_lacks_copies(disks, monkeypatch):  # noqa: F811
    failing_until(monkeypatch, "keep", 20, 70)
    emptied = (Kill(at_s=22, for_s=1, victims=(0,), disk="empty"),)
    assert seal_without_peer_5(emptied, 68).unread_history == ["peer 5"]
    assert seal_without_peer_5(emptied, 115).unread_history == []


def test_and_for_as_long_as_a_history_cannot_be_listed(disks, monkeypatch):  # noqa: F811
    failing_until(monkeypatch, "sizes", 0, 70)
    assert seal_without_peer_5(EMPTIED[:1], 68).unread_history == ["peer 5"]
