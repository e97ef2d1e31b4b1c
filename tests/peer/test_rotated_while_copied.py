"""A peer keeps nothing of a file of the history that went while it was being copied."""

from evoring.peer.ports import History
from tests.peer.fixtures.history_copies import SMALL, disks, last_nodes
from tests.peer.watched import calm

__all__ = ["disks"]


def test_a_file_that_has_gone_is_not_remembered_as_unreadable(disks, monkeypatch):
    gone, find = [], History.find

    async def rotate_and_find(history, name, offset=0):
        if len(gone) < 10:
            gone.append(disks[history].pop(name, None))
        return await find(history, name, offset)

    monkeypatch.setattr(History, "find", rotate_and_find)
    _, nodes = last_nodes(calm(3, SMALL, duration_s=60))
    assert len(gone) == 10 and not any(node.history._unreadable_since for node in nodes.values())
