"""A prototype, for timing only: workers select parents from a view of the islands, and the peer has no `Child`.

It saves no waiting child, retries and blames none, and heeds neither sheltered islands nor the bars of lineages.
"""

import itertools
from typing import Any

from evoring.peer.orders import Bred, Breed, Evaluate, Evaluated, Picks


class Leases:
    def __init__(self, breeder: Any) -> None:
        self.under_way = 0
        self._breeder, self._state, self._ctx = breeder, breeder._state, breeder._ctx
        self._orders: dict[int, Any] = {}  # by their first job, less its low bits
        self._claims: dict[int, list[Any]] = {}  # by number: ids without a verdict, those not refused, and broods
        self._open: dict[int, int] = {}  # by number: children without an outcome
        self._ids: set[bytes] = set()
        self._ready: list[Any] = []

    def _job(self) -> int:
        return int(self._state.new_number(1024) + 511) >> 9 << 9

    def order(self, room: int, size: int) -> list[Any]:
        orders, self._ready, islands = self._ready, [], self._state.islands
        if (count := (room - self.under_way) // size) > 0:
            view = islands.view()
            for island in islands.next_islands(count):
                order = Breed(self._job(), self._ctx.rng.getrandbits(63), Picks(view, island, [0] * size, [0] * size))
                self._orders[order.job >> 9] = [order, size, 0]
                orders.append(order)
            self.under_way += count * size
        return orders

    def take(self, outputs: list[Any]) -> list[Any]:
        """Gives those that are not of a lease."""
        others, broods = [], []
        for output in outputs:
            if (entry := self._orders.get(output.job >> 9)) is None:
                others.append(output)
                continue
            order, count = entry[0], len(output.jobs) if isinstance(output, Bred | Evaluated) else 1
            entry[1] -= count
            if not entry[1]:
                del self._orders[output.job >> 9]
            if isinstance(output, Bred):
                broods.append((order.parents, output))
                continue
            self.under_way -= count
            if isinstance(output, Evaluated):
                self._on_results(order, output)
            if entry[2]:
                self._close(entry[2], count)
        if broods:
            self._claim(broods)
        return others

    def _close(self, number: int, count: int) -> None:
        self._open[number] -= count
        if not self._open[number]:
            del self._open[number]
        self._state.leased_from = next(iter(self._open), 1 << 62)

    def _claim(self, broods: list[Any]) -> None:
        state, new = self._state, set[bytes]().union(*[bred.ids for _, bred in broods])
        new -= state.tried.touch(new) | state.islands.among(new) | new & self._ids
        self.under_way -= sum([len(bred.ids) for _, bred in broods]) - len(new)
        if new:
            self._ids |= new
            number = state.new_number()
            self._claims[number], self._open[number] = [len(new), new, broods], len(new)
            self._breeder._claimant.claim(number, list(new), False)

    def on_verdicts(self, number: int, count: int, refused: Any) -> bool:
        if (claim := self._claims.get(number)) is None:
            return False
        claim[0] -= count
        claim[1].difference_update(refused)
        self._ids.difference_update(refused)
        self.under_way -= len(refused)
        self._close(number, len(refused))
        if not claim[0]:
            self._evaluate(number, *self._claims.pop(number)[1:])
            self._breeder._wake.set()
        return True

    def _evaluate(self, number: int, granted: set[bytes], broods: list[Any]) -> None:
        state, saved = self._state, self._breeder._replicator.committed
        floor, take = state.outbox.bar(), dict.fromkeys(granted, True).pop
        bars = state.islands.bars_to_enter(saved.bars if saved else (), floor)
        for picks, bred in broods:
            keep = list(map(take, bred.ids, itertools.repeat(False)))
            columns = bred.ids, bred.structures, bred.picks[::2], bred.picks[1::2]
            ids, structures, first, second = [list(itertools.compress(each, keep)) for each in columns]
            if ids:
                parents, some_bars = Picks(picks.view, picks.island, first, second), [bars[picks.island]] * len(ids)
                order = Evaluate(self._job(), ids, structures, parents, some_bars, floor, self._ctx.me)
                self._orders[order.job >> 9] = [order, len(ids), number]
                self._ready.append(order)

    def _on_results(self, order: Any, output: Evaluated) -> None:
        state, breeder, start = self._state, self._breeder, output.job - order.job
        ids = order.ids[start : start + len(output.fitness)]
        breeder._outcomes._count(order, output)
        breeder._outcomes._post(ids, output)
        self._ids.difference_update(ids)
        state.tried.add(ids)
        state.note_finished(ids)
        breeder._pace.note_evaluations(True, output.seconds)
        state.islands.add_brood(order.parents.island, len(ids), output.kept.values())
        breeder._migration.now_and_then(len(ids))
