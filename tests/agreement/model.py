"""A model of the register, small enough to enumerate. Merging, proposing, configs and majorities are the real code.

A step is one peer's answer to one round, or a restart. Rounds overlap, and reach any peers in any order. To stay small
the model allows more than the peers do, and leaves out what cannot help an adversary:

- Askers are not voters, as a hub may not be. One that crashes takes no more steps, so its round reaches any subset.
- Gossip can bring an asker any state that was ever written. So a peer holds only what it has synced for a vote, and an
  old disk is an empty one that gossip fills again. A round without a quorum is gossip too.
- A read quorum of the committee may answer a read of any state that is not joint, whether or not that was committed.
- A proposer that may skip the write-back of a best may also make it, as the finish does. If it skips, it forgets it,
  unless the round was joint.
- A restart that loses nothing only keeps a peer from voting, as does a message that is lost.
- Crash vectors only make peers abstain. A peer abstains from a round if it has restarted since the round began, or has
  registered the restart of one who had voted in it. Nobody inherits a vector.

A `literal` scene checks those arguments: it has gossip, rounds that fail and restarts that lose nothing as steps.

It checks that an epoch has one config, and that a round with a quorum reads the epoch and the best of every round that
had a quorum before it began. No majority of an epoch's voters has lost its disks and not yet caught up, unless
`losses_show`: any number may then be lost.
"""

import enum
import functools
from collections.abc import Iterator
from typing import NamedTuple

from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config
from tests.agreement.states import Change, States, mask_of, peers_in

TWO_CONFIGS = "an epoch has two configs"
BEST_FELL = "the best has gone down"
REVIVED = "a superseded epoch is revived"


class Scene(NamedTuple):
    voters: int
    newcomers: int = 0  # members that do not vote yet; they have the next ids
    changes: tuple[Change, ...] = ()  # one attempt each, in the order of their numbers and in any order of time
    best: bool = False  # whether one is written
    restarts: int = 0  # each on an empty disk or any earlier one
    retired: tuple[int, ...] = ()  # by an operator, though they may be up
    two_passes: bool = False  # as the peers do; otherwise one will do, which allows more and has fewer states
    literal: bool = False
    losses_show: bool = False  # each lost disk is empty, damaged or a copy, and none is a snapshot


class Role(enum.IntEnum):
    PROPOSER = 0
    WRITER = 1
    READER = 2  # follows only the answers that would make it wrong
    RECOVERY = 3  # by one round
    FIRST_PASS = 4  # of a recovery that hears from everyone over time
    SECOND_PASS = 5


class Asker(NamedTuple):
    role: Role
    count: int = 0  # a proposer's number
    known: int = 0  # what its round writes
    read: int = 0
    writes_back: bool = False
    expects: tuple[int, bool] = (0, False)
    peer: int = 0  # this and the rest are sets of peers. The one that recovers
    answered: int = 0
    voted: int = 0
    restarted: int = 0  # since they answered
    abstain: int = 0
    said_lost: int = 0  # in their answers to this round or pass


class World(NamedTuple):
    disks: tuple[int, ...]
    caught_up: int
    lost: int  # have lost a disk, and have not caught up since
    askers: tuple[Asker, ...]
    written: frozenset[int]
    committed: tuple[int, bool]  # the latest epoch of a round with a quorum, and whether one wrote the best
    restarts: int
    breach: str = ""


Step = tuple[tuple[object, ...], World]  # words for a trace, and what follows


class Model:
    counts_any_answer = False  # in the first pass, also one from a peer that does not know the new incarnation

    def __init__(self, scene: Scene) -> None:
        self.scene = scene
        self.peers = range(scene.voters + scene.newcomers)
        self.everyone = mask_of(self.peers)
        self.states = States(Config.of_roster(len(self.peers)).changed(self.peers[scene.voters :], voter=False))
        self.has_majority = functools.cache(lambda mask, of: peerset.is_majority(peers_in(mask), map(peers_in, of)))

    def first(self) -> World:
        states, scene = self.states, self.scene
        askers = [Asker(Role.PROPOSER, count) for count in range(1, len(scene.changes) + 1)]
        askers += [Asker(Role.WRITER, known=states.best, read=states.best)] * scene.best
        written = {states.number(RunState(retired=peerset.pack(peerset.of([peer])))) for peer in scene.retired}
        disks = (states.empty,) * len(self.peers)
        return World(disks, self.everyone, 0, tuple(askers), frozenset(written), (0, False), scene.restarts)

    def steps(self, world: World) -> Iterator[Step]:
        if not self.scene.literal and (step := next(self._free_steps(world), None)):
            yield step
            return
        for others, asker in _each_asker(world):
            if asker.role >= Role.FIRST_PASS:
                yield from self._wait(others, asker)
                yield from self._end_pass(others, asker)
            else:
                yield from self._ask(others, asker)
            if self.scene.literal and asker.answered:
                again = [Asker(asker.role, asker.count, asker.known, asker.known)] * (asker.role <= Role.WRITER)
                yield (asker, "gives up"), others._replace(askers=(*others.askers, *again))
        if any(world.committed) and all(asker.role != Role.READER for asker in world.askers):
            yield from self._ask(world, Asker(Role.READER, expects=world.committed))
        recovering = world.caught_up | sum(asker.peer for asker in world.askers)
        for peer, disk in enumerate(world.disks):
            if not recovering & (bit := 1 << peer):
                yield from self._ask(world, Asker(Role.RECOVERY, peer=bit, answered=bit))
                waits = Asker(Role.FIRST_PASS, read=disk, peer=bit, answered=bit, voted=bit)
                yield (waits, "begins"), world._replace(askers=(*world.askers, waits))
            if world.restarts and (disk != self.states.empty or self.scene.literal):
                yield from self._restart(world, peer)
            for state in world.written if self.scene.literal else ():
                yield (peer, "hears", self.states.describe(state)), self._synced(world, peer, state)

    def _free_steps(self, world: World) -> Iterator[Step]:
        """An answer to a pass that tells nothing, and makes nobody abstain, can only help. So it is taken at once."""
        for others, asker in _each_asker(world):
            if asker.role >= Role.FIRST_PASS:
                for words, following in self._wait(others, asker):
                    heard = following.askers[-1]
                    is_silent = (heard.read, heard.said_lost) == (asker.read, asker.said_lost)
                    if following.askers[:-1] == others.askers and is_silent:
                        yield words, following

    def _ask(self, world: World, asker: Asker) -> Iterator[Step]:
        """A round begins with its first answer. Until then gossip may change what it writes."""
        states, rounds = self.states, [asker]
        if asker.answered == asker.peer:
            choices = states.choices(asker.known, world.written, asker.role == Role.PROPOSER)
            if asker.writes_back:  # other voters make it read again
                choices = [each for each in choices if states.views[each][:3] == states.views[asker.known][:3]]
            if asker.role == Role.PROPOSER and asker.known == states.empty:
                choices = [states.promise(each, asker.count) for each in choices]
            rounds = [asker._replace(known=each, read=each) for each in choices]
        for each in rounds:
            is_open = each.role == Role.RECOVERY and self.scene.two_passes
            useful = -1 if is_open else states.views[each.known].required & world.caught_up
            for peer in peers_in(useful & ~each.answered & ~each.abstain & self.everyone):
                if (read := self.answer(each, world.disks[peer])) is not None:
                    for following in self._count(world, each._replace(read=read), peer):
                        yield (peer, "agrees with", each), following

    def answer(self, asker: Asker, disk: int) -> int | None:
        """What the asker has read then. None if that shows other voters, which makes the round void."""
        read = self.states.merge(asker.read, disk)
        return read if self.states.views[read][:3] == self.states.views[asker.known][:3] else None

    def _count(self, world: World, asker: Asker, peer: int) -> Iterator[World]:
        asker = asker._replace(answered=asker.answered | 1 << peer, voted=asker.voted | world.caught_up & 1 << peer)
        view = self.states.views[asker.read]
        votes = asker.voted & view.required
        has_quorum = self.has_majority(votes, view.electorates) and self.meets(votes, view.committees)
        if asker.role == Role.READER:
            (committee, needed), *previous = view.committees
            has_quorum |= not previous and (votes & committee).bit_count() >= needed
            if breach := REVIVED if view.epoch < asker.expects[0] else BEST_FELL * (view.has_best < asker.expects[1]):
                yield world._replace(breach=breach) if has_quorum else world._replace(askers=(*world.askers, asker))
            return
        world = self._synced(world, peer, asker.known)
        if asker.role == Role.RECOVERY:
            world = self.register(world, peer, asker.peer)
            known = self.states.merge(asker.read, world.disks[asker.peer.bit_length() - 1])
            asker = self._noting_a_loss(world, asker, 1 << peer)
            may_end = self.scene.two_passes and not self._has_lost_a_majority(world, asker, known)
            admitted = [known] if has_quorum else self._having_heard(world, known, asker.answered) * may_end
            yield from (self._admit(world, asker.peer, each) for each in admitted)
        if not has_quorum:
            yield world._replace(askers=(*world.askers, asker))
        elif asker.role != Role.RECOVERY:
            yield from self._go_on(world, asker)

    def meets(self, votes: int, committees: tuple[tuple[int, int], ...]) -> bool:
        return all((committee & ~votes).bit_count() < needed for committee, needed in committees)

    def _go_on(self, world: World, asker: Asker) -> Iterator[World]:
        """After a round with a quorum, as `Register.read_with_writeback` and `Reconfigurer.change` do."""
        states, view = self.states, self.states.views[asker.known]
        world = world._replace(committed=(max(world.committed[0], view.epoch), world.committed[1] or view.has_best))
        if asker.role == Role.WRITER:
            yield world
            return
        if not asker.writes_back and asker.read != asker.known:
            yield world._replace(askers=(*world.askers, Asker(asker.role, asker.count, asker.read, asker.read, True)))
        if asker.writes_back or states.may_skip_the_write_back(asker.known, asker.read):
            is_joint = not states.real[asker.known].agreement.transferred and not asker.writes_back
            yield self._advance(world, asker._replace(known=self.brought_across(asker)) if is_joint else asker)

    def _advance(self, world: World, asker: Asker) -> World:
        states = self.states
        following = states.advance(asker.known, asker.count, self.scene.changes[asker.count - 1])
        if following is None:
            return world
        new, decided = states.views[following], (states.views[each] for each in world.written)
        return world._replace(
            askers=(*world.askers, Asker(asker.role, asker.count, following, following)),
            written=world.written | {following},
            breach=TWO_CONFIGS * any(each.epoch == new.epoch and each.version != new.version for each in decided),
        )

    def brought_across(self, asker: Asker) -> int:
        """A joint round writes no best back. What it has read goes to the new voters together with `transferred`."""
        return asker.read

    def _wait(self, world: World, asker: Asker) -> Iterator[Step]:
        """Answers to many rounds add up. In the first pass, `voted` are those that have registered the restart."""
        for peer in self.peers:
            bit, read = 1 << peer, self.states.merge(asker.read, world.disks[peer])
            heard = asker._replace(read=read, answered=asker.answered | bit)
            heard = self._noting_a_loss(world, heard, bit) if asker.role == Role.SECOND_PASS else heard
            if asker.role == Role.FIRST_PASS and not asker.voted & bit:
                askers = (*self.register(world, peer, asker.peer).askers, heard._replace(voted=asker.voted | bit))
                yield (peer, "agrees with", asker), world._replace(askers=askers)
            if not asker.answered & bit and (asker.role == Role.SECOND_PASS or self.counts_any_answer):
                yield (peer, "answers", asker), world._replace(askers=(*world.askers, heard))

    def _end_pass(self, world: World, asker: Asker) -> Iterator[Step]:
        for known in self._having_heard(world, asker.read, asker.answered):
            if asker.role == Role.SECOND_PASS or not self.scene.two_passes:
                if not self._has_lost_a_majority(world, asker, known):
                    yield (asker, "ends"), self._admit(world, asker.peer, known)
            elif not self.counts_any_answer or self.has_majority(asker.voted, self.states.views[known].electorates):
                second = Asker(Role.SECOND_PASS, read=known, peer=asker.peer, answered=asker.peer)
                yield (asker, "ends"), world._replace(askers=(*world.askers, second))

    def _having_heard(self, world: World, known: int, answered: int) -> list[int]:
        """The states that gossip may bring a peer to, in which it has nobody else to wait for."""
        choices = self.states.choices(known, world.written, False)
        return [each for each in choices if not self.states.views[each].must_answer & ~answered]

    def _noting_a_loss(self, world: World, asker: Asker, peer: int) -> Asker:
        return asker._replace(said_lost=asker.said_lost | world.lost & peer) if self.scene.losses_show else asker

    def _has_lost_a_majority(self, world: World, asker: Asker, known: int) -> bool:
        lost = self._noting_a_loss(world, asker, asker.peer).said_lost
        return any(self.has_majority(lost, (voters,)) for voters in self.states.views[known].electorates)

    def _admit(self, world: World, peer: int, known: int) -> World:
        world = self._synced(world, peer.bit_length() - 1, known)
        return world._replace(caught_up=world.caught_up | peer, lost=world.lost & ~peer)

    def register(self, world: World, peer: int, restarted: int) -> World:
        """The peer learns of a new incarnation."""
        bit = 1 << peer
        askers = (
            each._replace(abstain=each.abstain | bit & ~each.answered) if each.restarted & restarted else each
            for each in world.askers
        )
        return world._replace(askers=tuple(askers))

    def _restart(self, world: World, peer: int) -> Iterator[Step]:
        bit, askers = 1 << peer, []
        for asker in world.askers:
            if asker.answered and asker.role <= Role.RECOVERY:
                restarted, abstain = asker.restarted | bit & asker.answered, asker.abstain | bit & ~asker.answered
                asker = asker._replace(restarted=restarted, abstain=abstain)
            askers += [asker] * (asker.peer != bit)
        world = self.started(world._replace(askers=tuple(askers), restarts=world.restarts - 1), bit)
        if self.scene.literal:
            yield (peer, "restarts"), world
        wiped = world._replace(disks=(*world.disks[:peer], self.states.empty, *world.disks[peer + 1 :]))
        yield (peer, "loses its disk"), wiped._replace(lost=world.lost | bit)

    def started(self, world: World, peer: int) -> World:
        return world._replace(caught_up=world.caught_up & ~peer)

    def is_excused(self, world: World) -> bool:
        """A retired peer counts as a lost disk. A founder's is a majority only until its epoch is superseded."""
        if not world.lost or self.scene.losses_show:
            return False
        views = [self.states.views[each] for each in (self.states.empty, *world.written)]
        transferred = max(view.epoch for view in views if len(view.electorates) == 1)
        for view in views:
            is_founder = view.epoch < transferred and view.electorates[0].bit_count() == 1
            voters = self.everyone if is_founder else view.electorates[0]
            if self.has_majority(world.lost | mask_of(self.scene.retired), (voters,)):
                return True
        return False

    def _synced(self, world: World, peer: int, state: int) -> World:
        disks = world.disks
        return world._replace(disks=(*disks[:peer], self.states.merge(disks[peer], state), *disks[peer + 1 :]))


def _each_asker(world: World) -> Iterator[tuple[World, Asker]]:
    """With the world that is left without it."""
    for index, asker in enumerate(world.askers):
        yield world._replace(askers=world.askers[:index] + world.askers[index + 1 :]), asker
