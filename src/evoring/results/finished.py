"""Answers reads of a finished ring from its disks, so that its results can be looked at with no peer running."""

from contextlib import AbstractContextManager
from pathlib import Path
from typing import Self

import msgspec

from evoring.host.folder import DATABASE, id_in
from evoring.host.stopped import agreed_on, noting_errors, untouched
from evoring.launch.folder import RingFolder
from evoring.model import limits, views
from evoring.model.candidate import ID_BYTES, Candidate, parse_id, require_weights
from evoring.model.elites import Order, order_of
from evoring.model.errors import InvalidInput, NotFound, Unsure
from evoring.model.record import Record
from evoring.model.search import Run
from evoring.model.winner import Measured, winner_of
from evoring.peer.consensus.run_state import Best
from evoring.peer.membership.config import Phase
from evoring.peer.search.lineages import LineageBest, led_by
from evoring.peer.storage import archive
from evoring.peer.storage.archive import Retention
from evoring.peer.winner.contest import later
from evoring.results.collect import has_weights, is_in_reach, lineages_of, saved_records, top_of
from evoring.results.elites import elites_of
from evoring.results.seal.folders import Folders
from evoring.results.seal.seal import Sealed
from evoring.system.bundles.unread import candidate_in


class FinishedRing:
    """The reads of `Client`, with the answers that the peers would give."""

    def __init__(self, run: Run, folders: dict[int, Path], champion: Best, winner: Measured | None) -> None:
        self.run = self._run = run
        self._folders, self._champion, self._winner = folders, champion, winner

    @classmethod
    def open(cls, run: Run, folder: RingFolder) -> Self | None:
        """None unless every member's disk is here, knows of the finish and names the same best.

        No other read can then contradict it.
        """
        ours = [data for data in folder.all_data() if any(data.glob(f"evoring-v*.run-{run.run_id}"))]
        agreed = {data: agreed_on(run, data / DATABASE) for data in ours}
        ours.sort(key=lambda data: agreed[data][0].agreement.version)  # a replaced peer has left an earlier folder
        folders = {id: data for data in ours if (id := id_in(data)) is not None}
        states = {id: agreed[data] for id, data in folders.items()}
        latest = max((config for _, config in states.values() if config), key=lambda each: each.epoch, default=None)
        if latest is None or not latest.by_id.keys() <= folders.keys():
            return None
        champions = set()
        for facts, config in (states[id] for id in latest.by_id):
            if not (
                config and config.phase == Phase.FINISHED and config.continuation == latest.continuation and facts.best
            ):
                return None
            champions.add(facts.best)
        members = {id: folders[id] for id in sorted(latest.by_id)}
        contest = later(*(states[id][0].contest for id in members))
        return cls(run, members, champions.pop(), contest.winner if contest else None) if len(champions) == 1 else None

    def best(self) -> views.Best:
        best = self._champion
        return views.Best(best.id.hex(), best.score * self._run.problem.sign + 0.0, msgspec.json.decode(best.structure))

    def winner(self) -> views.Winner:
        return winner_of(self._winner, self.best(), self._run.problem)

    def top(self, k: int, *, partial: bool = False) -> views.Top:
        if not 1 <= k <= limits.TOP_K:
            raise InvalidInput(f"k must be from 1 to {limits.TOP_K}")
        best, sign = self.best(), self._run.problem.sign
        with self._source() as source:
            top = top_of(source.seal)
            exact_to = _first_without_weights(source, top.candidates[:k], top.exact_to)
        head = views.Listed(best.id, best.fitness, any(each.archived for each in top.candidates if each.id == best.id))
        below = [
            e for e in top.candidates if (e.fitness * sign, e.id) < (best.fitness * sign, best.id) and e.id != best.id
        ]
        return views.Top([head, *below][:k], top.unreachable, exact_to)

    def front(self, *, partial: bool = False) -> views.Elites:
        with self._source() as source:
            return elites_of(self._run, source, "front")

    def niches(self, *, partial: bool = False) -> views.Elites:
        with self._source() as source:
            return elites_of(self._run, source, "niches")

    def lineages(self, k: int) -> views.Lineages:
        if not 1 <= k <= limits.TOP_K:
            raise InvalidInput(f"k must be from 1 to {limits.TOP_K}")
        best, sign = self._champion, self._run.problem.sign
        origin = self._find(best.id.hex())[0].origin
        head = LineageBest(best.score, best.id, origin.lineage if origin else "")
        with self._source() as source:
            kept = lineages_of(source, k)
            unread = len(source.seal.unread) or len(source.notes)  # a disk may fail after it has been listed
        found = led_by(head, (LineageBest.of(record, sign) for record in kept))
        return views.Lineages([each.view(sign, alive=False) for each in found[:k]], unread)

    def get(self, id: str, local: bool = False) -> views.Entry:
        found, archived, holders = self._find(id)
        return views.Entry(
            found.id,
            found.fitness,
            archived,
            found.structure,
            found.metrics,
            list(found.parents),
            found.origin,
            holders,
            objectives=found.objectives,
            niche=found.niche,
        )

    def weights(self, id: str, local: bool = False) -> bytes:
        require_weights((found := self._find(id)[0]).metrics)
        return found.weights

    def candidate(self, id: str, local: bool = False) -> Candidate:
        return self._find(id)[0]

    def _source(self) -> AbstractContextManager[Sealed]:
        return Folders(self._run, list(self._folders.values()))

    def _find(self, id: str) -> tuple[Candidate, bool, list[int]]:
        def standing(record: Record) -> tuple[bool, Order]:
            return has_weights(record, self._folders.values()), order_of(record, self._run.problem.sign)

        key = parse_id(id)
        held: dict[int, Record] = {}
        archived, errors, sign = list[Record](), list[Unsure](), self._run.problem.sign
        for peer, data in self._folders.items():
            with noting_errors(data / DATABASE, errors), untouched(data / DATABASE) as connection:
                if records := archive.results_of(connection, key):
                    held[peer] = max(records, key=standing)
                    if archive.retention_of(connection, key, held[peer].checksum) == Retention.ARCHIVED:
                        archived.append(held[peer])
        for peer, data in () if held else self._folders.items():
            held.update((peer, each) for each in saved_records(data / DATABASE, "lineage_bests") if each.id == key)
        if not held:
            raise errors[0] if errors else NotFound(f"no peer's disk holds {key.hex()}")
        best = max(held.values(), key=standing)
        is_archived = any(order_of(each, sign)[0] == order_of(best, sign)[0] for each in archived)
        return candidate_in(best, list(self._folders.values())), is_archived, list(held)


def _first_without_weights(source: Sealed, listed: list[views.Listed], at_most: int) -> int:
    """Its place in the list."""
    ids = {bytes.fromhex(each.id) for each in listed}
    records = source.records([ref for ref in source.seal.entries() if ref[:ID_BYTES] in ids])
    whole = {(each.id.hex(), each.fitness) for each in records if is_in_reach(each, source.folders)}
    return min([at_most, *(place for place, each in enumerate(listed) if (each.id, each.fitness) not in whole)])
