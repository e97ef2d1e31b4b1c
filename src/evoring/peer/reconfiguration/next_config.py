"""Who is a member next, as a pure function of the agreed state and of what can be seen of the peers.

A wish stays in its peer's row until it is met, and an applicant keeps applying. So it does not matter which peer calls
this, or how often, and one call grants all that can be granted.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from evoring.model import limits
from evoring.peer.consensus.committee import next_committee
from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Leaving, Member, Newcomer
from evoring.peer.membership.members import MemberState, Wish
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.membership.place import NOWHERE, Place
from evoring.peer.membership.totals import Account
from evoring.peer.reconfiguration import lost_zones
from evoring.peer.rpc.calls import Message

LEAST_VOTERS = 3
ROW_SEATS = 1 << 32  # a row has only the low bits of a seat


class Application(Message, frozen=True):
    id: int | None  # one of the roster's that is reserved, or one from a history that was given up
    seat: int
    nonce: int
    next_id: int  # of a config in which the applicant was no member
    place: Place = NOWHERE


@dataclass(frozen=True)
class Seen:
    wishes: Mapping[int, Wish]
    up: PeerSet  # as gossip has it
    agreed: PeerSet  # these three are of the quorum round that read the config
    caught_up: PeerSet
    exiting: PeerSet
    applications: Sequence[Application] = ()
    totals: Mapping[int, Account] = field(default_factory=dict)
    long_down: PeerSet = NOBODY
    places: Mapping[int, Place] = field(default_factory=dict)  # of members that have restarted with other labels

    def wishing(self, *wishes: Wish) -> PeerSet:
        return peerset.of(peer for peer, wish in self.wishes.items() if wish in wishes)


def next_config(config: Config, run_state: RunState, seen: Seen) -> Config:
    """Most of its voters have caught up, and somebody stays. It is `config` itself if nothing can be granted."""
    retired = run_state.given_up & config.everyone
    drained = peerset.of(member.id for member in config.members if member.leaving == Leaving.DRAINED)
    noticed = seen.wishing(Wish.LEAVE, Wish.RESIGN, Wish.GO)
    heirs = config.everyone - (retired | drained | noticed | seen.exiting)

    # A member leaves for as long as its process has notice and somebody is there to take over.
    restarted = seen.agreed - seen.exiting
    leaving = config.everyone - config.staying - restarted if heirs & seen.up else NOBODY
    exiting = noticed & seen.exiting | seen.wishing(Wish.LEAVE, Wish.RESIGN) & seen.up  # its vote may be early or late
    leaving |= exiting & config.everyone if heirs & seen.agreed else NOBODY
    leaving |= drained
    if not config.everyone - leaving - retired:
        leaving = NOBODY

    ready = seen.caught_up & config.everyone - leaving - retired
    voters = config.voters | ready & seen.wishing(Wish.VOTE)
    staying = config.everyone - leaving - retired
    if leaving and len(voters & staying) < max(LEAST_VOTERS, len(staying) // 2 + 1):
        voters |= ready  # they cannot wait until they have copied their part of the archive

    removed = retired | leaving - config.staying & seen.wishing(Wish.GO)
    are_spare = can_vote_alone(voters & staying, seen.caught_up - seen.exiting)
    remaining = voters - removed - (leaving if are_spare else leaving & seen.wishing(Wish.RESIGN))
    if remaining != voters and not peerset.is_majority(seen.caught_up, (remaining,)):
        remaining &= seen.caught_up  # the absent stay members, and vote again when they are back
    if remaining and config.everyone - removed - leaving:
        voters = remaining
    else:
        removed = NOBODY
    if peerset.is_majority(seen.caught_up, (fewer := voters - _surplus(config, voters & staying, seen.caught_up),)):
        voters = fewer

    def changed(member: Member) -> Member:
        how = member.leaving or Leaving.ON_EXIT if member.id in leaving else Leaving.NO
        return replace(member, voter=member.id in voters, leaving=how)

    following = config
    if voters - config.voters or leaving != config.everyone - config.staying:
        following = config.with_members([changed(member) for member in config.members])
    elif voters != config.voters:  # which must move no copy
        following = replace(config, members=tuple(map(changed, config.members)))
    if removed:
        following = removing(following, list(removed), list(removed & retired), seen.totals)
    following = lost_zones.forgotten_if_replaced(following)
    following = following.placed(seen.places) if seen.places else following
    named = peerset.unpack(config.committee)
    if (wanted := next_committee(voters, named, voters - seen.up, seen.long_down, following.zone_of)) != named:
        following = replace(following, committee=peerset.pack(wanted))
    joined = _joined(following, [each for each in seen.applications if _is_fresh(each, following)])
    return lost_zones.after_joins(following, joined, seen.up)


def _surplus(config: Config, voters: PeerSet, able: PeerSet) -> PeerSet:
    """Those that would give a machine half of the votes. Its present voters come first, so a crash moves no vote."""
    surplus: list[int] = []
    for host, most in config.vote_limits(voters).items():
        there = (id for id in voters if config.place_of(id).host == host)
        surplus += sorted(there, key=lambda id: (id not in config.voters, id not in able, id))[most:]
    return peerset.of(surplus)


def can_vote_alone(voters: PeerSet, able: PeerSet) -> bool:
    """If so, leavers lose their votes as they begin to leave, and may then vanish at any moment.

    Otherwise they vote for as long as they can, or a requeue whose signals are a second apart would leave one voter.
    """
    return len(voters & able) >= LEAST_VOTERS and peerset.is_majority(able, (voters,))


def removing(config: Config, peers: Sequence[int], retired: Sequence[int], totals: Mapping[int, Account]) -> Config:
    following = replace(config.without(set(peers)).with_retired(retired), former=config.former.credited(totals, peers))
    return lost_zones.after_retiring(config, following, peerset.of(retired))


def has_a_stand_in(seat: int, rows: Iterable[MemberState]) -> bool:
    """An application from there was made before `recover` gave that process an id, and nobody would start a second."""
    return any(row.stands_in and row.up and row.seat == seat % ROW_SEATS for row in rows)


def _is_fresh(application: Application, config: Config) -> bool:
    """A late copy of one that was granted must not bring back a process that has been removed since."""
    given_since = range(application.next_id, config.next_id)
    is_given = (
        application.id is not None and application.id < application.next_id and not config.is_reserved(application.id)
    )
    return not is_given and all(id in config.by_id for id in given_since)


def _joined(config: Config, applications: list[Application]) -> Config:
    newcomers = list({each.seat: each for each in applications if each.seat not in config.by_seat}.values())
    if not (newcomers := newcomers[: limits.PEERS - len(config.members)]):
        return config
    # Islands are stored by id, and adopted once their id is a former one. So an id of another history is passed over.
    next_id = max([config.next_id, *(each.id + 1 for each in newcomers if each.id is not None)])
    return replace(config, next_id=next_id).joined(
        Newcomer(each.id, each.seat, each.nonce, each.place) for each in newcomers
    )
