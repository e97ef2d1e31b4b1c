"""Finds a member's folder by what is in it. Its name says only how the peer was first launched.

So no member begins on an empty folder beside its own. If two folders have had one id, the second is a *twin*: it is
started once the member is up, hands over what only it holds, and exits (`peer/replication/courier.py`).
"""

import socket
from collections.abc import Sequence

from evoring.host.folder import read_id
from evoring.launch.folder import PeerName, RingFolder


def members_in(folder: RingFolder) -> dict[PeerName, int]:
    """The id of each peer that has not left. Raises OSError."""
    left = {name for name, where in folder.all_whereabouts(strict=True).items() if where.left}
    ids = {name: read_id(folder.data(name)) for name in folder.names() if name not in left}
    return {name: id for name, id in ids.items() if id is not None}


def names_of(folder: RingFolder, ids: Sequence[PeerName]) -> list[PeerName]:
    """Each id keeps its own name, unless only another folder has its member."""
    members = members_in(folder)
    names: dict[PeerName, PeerName] = {id: name for name, id in members.items()}
    return list(dict.fromkeys(id if id in members else names.get(id, id) for id in ids))


def passed_over(folder: RingFolder, share: Sequence[PeerName]) -> list[PeerName]:
    """If none of these is a member: those that last ran on this machine by their ids, and are stopped."""
    if not (members := members_in(folder)).keys().isdisjoint(share):
        return []
    places, here = folder.all_whereabouts(), socket.gethostname()
    by_id = (name for name in members if isinstance(name, int) and name in places and places[name].machine == here)
    return [name for name in by_id if not (folder.is_running(name) or folder.is_claimed(name))]


def twins_of(folder: RingFolder, share: Sequence[PeerName]) -> dict[PeerName, PeerName]:
    """The other folders that have had the id of one of these, each with that one."""
    members = members_in(folder)
    first = {read_id(folder.data(name)): name for name in share}
    twins = (name for name, id in members.items() if id in first and name not in share)
    return {name: first[members[name]] for name in twins if not folder.is_running(name)}
