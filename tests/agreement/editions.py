"""A model of how elites are published (`peer/archive/editions.py`), of which every reachable state is visited.

Each hub has found one elite that the others lack, and an edition's digest is the set of its elites, as bits. The model
uses the real `Edition`. A round reaches the voters one at a time, and ends at any majority. A hub may stall anywhere
for any time, which covers its crash. It may also start again with an empty disk. The register's own recovery of lost
disks is modelled in `model.py`, so here a voter keeps what it has synced.

The breach is an answer that lacks an elite of an answer which had been given before it was asked for.
"""

from collections import deque
from typing import NamedTuple

from evoring.peer.storage.leaders import Edition

VOTERS = 3
BUGS = ("unclean reads", "shows one of several", "covers only its own", "builds on an unclean read", "no majority")


class Hub(NamedTuple):
    index: int
    covers: Edition = Edition()
    known: Edition = Edition()  # its run state's
    state: int = 0  # that it would show
    owed: int | None = None  # all that had been shown when it was asked; None while nobody asks
    written: Edition = Edition()
    seen: Edition = Edition()
    voted: frozenset = frozenset()


class World(NamedTuple):
    voters: tuple
    hubs: tuple
    shown: int = 0
    wipes: int = 0  # that are left


def steps(world, last_number, bug):
    for at, hub in enumerate(world.hubs):

        def having(hub, at=at, **changes):
            return world._replace(hubs=(*world.hubs[:at], hub, *world.hubs[at + 1 :]), **changes)

        if world.wipes:
            yield having(Hub(1 << len(world.hubs)), wipes=world.wipes - 1)
        if hub.owed is None:
            yield having(_round(hub._replace(owed=world.shown, state=hub.index)))
        elif len(hub.voted) < (1 if bug == "no majority" else VOTERS // 2 + 1):
            for voter in set(range(VOTERS)) - hub.voted:
                voters = list(world.voters)
                voters[voter] = voters[voter].merge(hub.written)
                voted = hub._replace(seen=hub.seen.merge(voters[voter]), voted=hub.voted | {voter})
                yield having(voted, voters=tuple(voters))
        else:
            read, is_clean = hub.written, hub.written.includes(hub.seen) or bug == "unclean reads"
            hub = hub._replace(known=hub.known.merge(hub.seen))
            is_mine = hub.state in read.digests if bug == "shows one of several" else read.digests == (hub.state,)
            if is_clean and is_mine:
                if hub.owed & ~hub.state:
                    yield None
                yield having(Hub(*hub[:3]), shown=world.shown | hub.state)
                continue
            yield having(_round(hub))
            if (is_clean or bug == "builds on an unclean read") and read.number < last_number:
                for source in world.hubs:
                    index, covers = hub.index | source.index, hub.covers.merge(source.covers)
                    if covers.includes(read) or (bug == "covers only its own" and covers.number >= read.number):
                        edition = Edition(0, read.number + 1, (index,))
                        yield having(
                            _round(Hub(index, covers.merge(edition), hub.known.merge(edition), index, hub.owed))
                        )


def _round(hub):
    return hub._replace(written=hub.known, seen=Edition(), voted=frozenset())


def explore(hubs=2, last_number=2, wipes=0, bug=None):
    """Gives whether there is a breach, how many states were visited, and whether all the hubs' elites were shown."""
    first = World((Edition(),) * VOTERS, tuple(Hub(1 << at) for at in range(hubs)), wipes=wipes)
    seen, queue = {first}, deque([first])
    while queue:
        for world in steps(queue.popleft(), last_number, bug):
            if world is None:
                return True, len(seen), False
            if world not in seen:
                seen.add(world)
                queue.append(world)
    return False, len(seen), any(world.shown == 2**hubs - 1 for world in seen)
