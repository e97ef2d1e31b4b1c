"""Visits every state of a model, breadth first, so that the trace to a breach is a shortest one."""

import functools
import itertools
import operator
from collections import deque
from typing import NamedTuple

from evoring.peer.consensus.committee import committee
from evoring.peer.membership import peerset
from tests.agreement.model import Asker, Model, World
from tests.agreement.states import mask_of, peers_in

SETS = slice(Asker._fields.index("peer"), None)


class Outcome(NamedTuple):
    states: int
    epochs: int  # the most that were committed
    breach: str = ""
    trace: tuple[str, ...] = ()


class Symmetry:
    """Peers that the scene treats alike are sorted by all that a state says of them."""

    def __init__(self, model: Model) -> None:
        scene, self._peers = model.scene, model.peers
        named = [range(scene.voters), scene.retired, *(ids for change in scene.changes for ids in change)]
        if any(change.committee for change in scene.changes):
            voters = peerset.of(range(scene.voters))
            named += [committee(voters), *(committee(voters, peerset.of(each.committee)) for each in scene.changes)]
        self._kinds = [tuple(peer in ids for ids in named) for peer in model.peers]
        self._places = sorted(model.peers, key=self._kinds.__getitem__)
        self._bits = functools.cache(lambda sets: [tuple(each >> peer & 1 for each in sets) for peer in model.peers])
        self._moved = functools.cache(self._move)
        self._renamed = functools.cache(self._rename)

    def canonical(self, world: World) -> World:
        moved, disks = self._moved(order := self._order(world))
        askers = sorted([self._renamed(asker, order) for asker in world.askers])
        return World(disks(world.disks), moved[world.caught_up], moved[world.lost], tuple(askers), *world[4:])

    def follow(self, world: World, names: list[int]) -> list[int]:
        return list(self._moved(self._order(world))[1](names))

    def _order(self, world: World) -> tuple[int, ...]:
        columns = [self._bits(asker[SETS]) for asker in sorted(world.askers) if asker.answered]
        keys = list(zip(self._kinds, world.disks, self._bits((world.caught_up, world.lost)), *columns, strict=True))
        return tuple(sorted(self._peers, key=keys.__getitem__))

    def _move(self, order: tuple[int, ...]) -> tuple[list[int], operator.itemgetter]:
        place = dict(zip(order, self._places, strict=True))
        sets = [mask_of(place[peer] for peer in peers_in(each)) for each in range(1 << len(order))]
        return sets, operator.itemgetter(*sorted(place, key=place.__getitem__))

    def _rename(self, asker: Asker, order: tuple[int, ...]) -> Asker:
        return Asker(*asker[: SETS.start], *map(self._moved(order)[0].__getitem__, asker[SETS]))


def explore(model: Model) -> Outcome:
    canonical, first = Symmetry(model).canonical, model.first()
    parents: dict[World, World | None] = {canonical(first): None}
    queue, epochs = deque(parents), 0
    while queue:
        world = queue.popleft()
        epochs = max(epochs, world.committed[0])
        for _, following in model.steps(world):
            if (following := canonical(following)) not in parents and not model.is_excused(following):
                parents[following] = world
                queue.append(following)
                if following.breach:
                    return Outcome(len(parents), epochs, following.breach, _trace(model, parents, following))
    return Outcome(len(parents), epochs)


def _trace(model: Model, parents: dict[World, World | None], last: World) -> tuple[str, ...]:
    """Each peer keeps one name, though the states sort them."""
    path, symmetry = [last], Symmetry(model)
    while (parent := parents[path[-1]]) is not None:
        path.append(parent)
    names, lines = list(model.peers), []
    for world, target in itertools.pairwise(reversed(path)):
        words, following = next(step for step in model.steps(world) if symmetry.canonical(step[1]) == target)
        admitted = [f"; peer {names[peer]} has caught up" for peer in peers_in(following.caught_up & ~world.caught_up)]
        lines.append(" ".join(_spell(model, word, names) for word in words) + "".join(admitted))
        names = symmetry.follow(following, names)
    return (*lines, last.breach)


def _spell(model: Model, word: object, names: list[int]) -> str:
    if not isinstance(word, Asker):
        return f"peer {names[word]}" if isinstance(word, int) else str(word)
    role = word.role.name.lower().replace("_", " ")
    if word.peer:
        return f"the {role} of peer {names[word.peer.bit_length() - 1]}"
    return f"{f'{role} {word.count}' if word.count else f'a {role}'}: {model.states.describe(word.known)}"
