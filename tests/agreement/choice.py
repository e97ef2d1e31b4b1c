"""Every order in which a few members can join, get notice, be drained, crash and be retired.

The choice of each config is the real `next_config`, and what a peer wishes for is the real `Wishes._wish`. That the
config is agreed is the register's matter (`model`), so here one step decides it, with the answers of any quorum. A row
may be that of a process which has ended. Peers are alike, so a state lists them in order, and their ids are positions.

Every config must be able to work, and may remove only whom it was asked to. And from every state in which a majority
is up, a few more epochs grant every wish, and leave a majority when those that have notice have gone.
"""

import functools
import itertools
import math
from collections.abc import Iterator
from types import SimpleNamespace
from typing import NamedTuple
from unittest import mock

from msgspec.structs import replace

from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Leaving, Member
from evoring.peer.membership.members import Wish
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.reconfiguration import next_config as real
from evoring.peer.reconfiguration import wishes
from evoring.peer.reconfiguration.next_config import Application, Seen
from tests.agreement.walk import Breached, walk

UNABLE = "most voters of the next config have not caught up, or nobody stays"
UNASKED = "a member is removed, or begins to leave, unasked"
UNMET = "a wish is never met"
NO_MAJORITY = "notice has cost the majority"
TWICE = "an application is granted twice, or an id or a seat is given twice"
MOST_EPOCHS = 4


class Scene(NamedTuple):
    voters: int
    newcomers: int = 0
    faults: int = 0  # crashes, restarts, drains and retirements, in all


class Peer(NamedTuple):
    voter: bool
    leaving: Leaving = Leaving.NO
    retired: bool = False
    up: bool = True
    caught_up: bool = True
    notice: int = 0  # 1: it has notice; 2: its time is nearly over
    row: Wish = Wish.NONE
    is_own_row: bool = True


Peers = tuple[Peer, ...]


def explore(scene: Scene):
    first = (Peer(False, caught_up=False),) * scene.newcomers + (Peer(True),) * scene.voters
    _decide.cache_clear()
    _wish.cache_clear()
    with mock.patch.object(wishes, "now", lambda: 0.0):
        return walk((first, scene.faults), _steps)


def _steps(state: tuple[Peers, int]) -> Iterator[tuple[str, tuple[Peers, int]]]:
    peers, faults = state
    _check_progress(peers)
    for at, peer in enumerate(peers):
        others = (each for each in (*peers[:at], *peers[at + 1 :]) if each.voter and not (each.leaving or each.retired))
        drain = [("is drained", peer._replace(leaving=Leaving.DRAINED), 1)] * (peer.up and any(others))
        for words, after, cost in (*_own_steps(peer), *drain):
            if cost <= faults:
                yield f"{peer} {words}", (tuple(sorted((*peers[:at], after, *peers[at + 1 :]))), faults - cost)
    up = [at for at, peer in enumerate(peers) if peer.up]
    for answering in itertools.chain.from_iterable(itertools.combinations(up, n + 1) for n in range(len(up))):
        if (after := _decide(peers, peerset.of(answering))) is not None:
            yield f"peers {answering} decide", (after, faults)


def _own_steps(peer: Peer) -> Iterator[tuple[str, Peer, int]]:
    if not peer.up:
        yield "restarts", peer._replace(up=True, is_own_row=False), 1
        yield "is retired", peer._replace(retired=True), 1
        return
    yield "ends", peer._replace(up=False, caught_up=False, notice=0), 1
    yield "catches up", peer._replace(caught_up=True), 0
    yield "has less time", peer._replace(notice=min(2, peer.notice + 1)), 0
    for is_ready in (False, True):
        yield "wishes", _wish(peer, is_ready), 0


@functools.cache
def _wish(peer: Peer, is_ready: bool) -> Peer:
    """`is_ready`: it has copied its part of the archive, or handed it over."""
    own = wishes.Wishes.__new__(wishes.Wishes)
    mine = SimpleNamespace(wish=peer.row if peer.is_own_row else Wish.NONE)
    own._ctx = SimpleNamespace(members=SimpleNamespace(mine=mine, spans_held=lambda copies: [None]))
    own._register = SimpleNamespace(caught_up=peer.caught_up, copies=3)
    own._repair = SimpleNamespace(is_caught_up=lambda span: is_ready)
    own._has_handed_over = lambda: is_ready
    own._leaves_at, own._resigns_at = (0.0 if peer.notice >= stage else math.inf for stage in (1, 2))
    return peer._replace(row=own._wish(Member(0, 0, peer.voter, peer.leaving)), is_own_row=True)


def _those(peers: Peers, field: str) -> PeerSet:
    return peerset.of(at for at, peer in enumerate(peers) if getattr(peer, field))


@functools.cache
def _decide(peers: Peers, agreed: PeerSet) -> Peers | None:
    """None without a quorum."""
    config = Config.of_members([Member(at, 0, peer.voter, peer.leaving) for at, peer in enumerate(peers)], len(peers))
    caught_up = agreed & _those(peers, "caught_up")
    if not peerset.is_majority(caught_up, (config.voters,)):
        return None
    rows = {at: peer.row for at, peer in enumerate(peers)}
    seen = Seen(rows, _those(peers, "up"), agreed, caught_up, agreed & _those(peers, "notice"))
    after = real.next_config(config, RunState(retired=peerset.pack(_those(peers, "retired"))), seen)
    if not after.staying or not peerset.is_majority(caught_up, (after.voters,)):
        raise Breached(UNABLE, f"{list(agreed)} decide {after.members}")
    for at, peer in enumerate(peers):
        member = after.by_id.get(at)
        may_go = peer.retired or (peer.leaving and peer.row == Wish.GO)
        if (member is None and not may_go) or (member and member.leaving and not (peer.leaving or peer.notice)):
            raise Breached(UNASKED, f"{list(agreed)} decide {after.members}")
    return tuple(sorted(peers[each.id]._replace(voter=each.voter, leaving=each.leaving) for each in after.members))


def _settled(peers: Peers, is_ready: bool, notice: int) -> Peers | None:
    """After all that are up have had their time. None if they are no majority."""
    for _ in range(MOST_EPOCHS + 1):
        live = (each._replace(caught_up=True, notice=each.notice and max(notice, each.notice)) for each in peers)
        before = tuple(sorted(_wish(new, is_ready) if old.up else old for old, new in zip(peers, live, strict=True)))
        peers = _decide(before, _those(before, "up"))
        if peers is None or peers == before:
            return peers
    raise Breached(UNMET, "the config never settles")


def _check_progress(peers: Peers) -> None:
    has_heir = any(each.up and not (each.notice or each.retired or each.leaving == Leaving.DRAINED) for each in peers)
    if not has_heir or (after := _settled(peers, True, 1)) is None:
        return
    if any(each.retired or (each.up and (each.notice or each.leaving or not each.voter)) for each in after):
        raise Breached(UNMET, f"it settles on {after}")
    for settled in (after, _settled(peers, False, 2)):  # the second have had no time to hand over
        staying = _those(settled, "up") - _those(settled, "notice")
        if not peerset.is_majority(staying, (_those(settled, "voter"),)):
            raise Breached(NO_MAJORITY, f"it settles on {settled}")


class Joins(NamedTuple):
    members: tuple[tuple[int, int, int], ...]  # an id, a seat and a nonce
    next_id: int
    sent: frozenset[Application] = frozenset()  # each may arrive again, however late
    granted: frozenset[int] = frozenset()


def explore_joins(applicants: int = 3, roster: int = 2):
    """The first two applicants have one seat, as after a wipe. The last has an id of the roster."""

    def steps(state: Joins) -> Iterator[tuple[str, Joins]]:
        members = [Member(id, 0, id == 0, seat=seat, nonce=nonce) for id, seat, nonce in state.members]
        reserved = peerset.of(range(1, roster) if applicants not in state.granted else ())
        config = replace(Config.of_members(members, state.next_id), reserved=peerset.pack(reserved))
        for nonce in set(range(1, applicants + 1)) - state.granted:
            application = Application(1 if nonce == applicants else None, max(nonce, 2), nonce, state.next_id)
            yield f"{application} is sent", state._replace(sent=state.sent | {application})
        for gone in state.members[1:]:
            yield f"{gone} is removed", state._replace(members=tuple(each for each in state.members if each != gone))
        for arrived in itertools.chain.from_iterable(itertools.permutations(state.sent, n) for n in (1, 2)):
            after = real.next_config(config, RunState(), Seen({}, *[peerset.of([0])] * 3, NOBODY, arrived))
            new = [each for each in after.members if each.id not in config.by_id]
            is_reused = any(each.nonce in state.granted or config.is_former(each.id) for each in new)
            if is_reused or len({each.seat for each in after.members}) < len(after.members):
                raise Breached(TWICE, f"{arrived} arrive")
            rows = tuple(sorted((each.id, each.seat, each.nonce) for each in after.members))
            yield f"{arrived} arrive", Joins(rows, after.next_id, state.sent, state.granted | {m.nonce for m in new})

    return walk(Joins(((0, 0, 0),), roster), steps)
