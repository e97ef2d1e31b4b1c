"""Gathering the archive and the leaderboard: from a running ring, or from the disks of one that has stopped."""

import heapq
import itertools
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from types import MappingProxyType
from typing import Any, Literal, NamedTuple

from msgspec.structs import replace

from evoring.client import Client
from evoring.host.stopped import DAMAGE, untouched
from evoring.model import limits
from evoring.model.candidate import Candidate, parse_id
from evoring.model.elites import Order, is_repeat, order_of
from evoring.model.errors import NotFound, Unsure
from evoring.model.record import Record
from evoring.model.search import Run
from evoring.model.views import Described, Listed, Top, Winner
from evoring.peer.island_replication.manifest import Head
from evoring.peer.search.lineages import LineageBest, best_of_each
from evoring.peer.storage import blobs, meta
from evoring.results.seal.seal import NOT_IMPORTED, Seal, Sealed
from evoring.system.bundles.copies import on_disks
from evoring.system.bundles.format import BUNDLES, BundleDamaged
from evoring.system.bundles.unread import candidate_in, copies_of, loaded

_REPORT_EVERY_S = 5.0
LINEAGES = 32  # that an export of pitch may average


class Collected(NamedTuple):
    """Best first."""

    candidates: list[Candidate]
    notes: list[str]  # what may be missing
    exact_to: int  # this many are the true best (P8)
    with_weights: int  # the first so many
    lineages: Sequence[Candidate] = ()  # the best of each of the leading ones, with weights; only for pitch
    settings: Mapping[str, Any] = MappingProxyType({})  # those that `configure` has changed
    is_chosen: bool = False  # by its id, so it is not meant to be the best
    measured: Winner | None = None  # the winner of a noisy run, unless that is only the best
    winner: Candidate | None = None  # its entry, with weights; None if that is out of reach

    def rank_of(self, id: str) -> int:
        return 1 + sum(1 for _ in itertools.takewhile(lambda each: each.id != id, self.candidates))


def from_ring(client: Client, top: int, report: Callable[[str], None], partial: bool = False) -> Collected:
    """The best are chosen by one `top`, since the pages of a running ring are read at different times."""
    found: dict[str, Candidate] = {}
    is_importing = _is_importing(client)  # first, as the import may end meanwhile
    unreachable, reported = 0, time.monotonic()
    for page in client.full_pages(partial=partial):
        found |= {entry.id: _candidate(entry) for entry in page.candidates}
        unreachable = max(unreachable, page.unreachable)
        if page.next is not None and time.monotonic() - reported > _REPORT_EVERY_S:
            reported = time.monotonic()
            report(f"read {len(found):,} entries, about {int(page.next, 16) / 16 ** len(page.next):.0%} of the archive")
    leaders = client.top(top, partial=True)  # if the ring cannot name its best, what can be read is worth having
    ids, exact_to = _best_ids(leaders, found.values(), top, client.run.problem.sign)
    best, read_to, notes = _with_weights(client, ids, found)
    rest = _ranked(list(found.values()), client.run)
    lineages, left_out = _in_reach(_lineages_of_ring(client) if client.run.is_pitch else ())
    notes += left_out
    if unreachable:
        notes.insert(
            0, f"incomplete: {unreachable} of the peers did not answer; entries that only they hold are missing"
        )
    if is_importing:
        notes, exact_to = [NOT_IMPORTED, *notes], 0
    return Collected(
        best + rest, notes, min(exact_to, read_to), len(best), lineages, client.status(member=True).settings
    )


def with_winner_of_ring(collected: Collected, client: Client) -> Collected:
    with suppress(NotFound, Unsure):
        if client.run.problem.noisy and (measured := client.winner()).repeats:
            collected = collected._replace(measured=measured)
            return collected._replace(winner=client.candidate(measured.id))
    return collected


def with_winner_of_seal(collected: Collected, run: Run, source: Sealed) -> Collected:
    if run.problem.noisy and (measured := source.seal.winner):
        collected = collected._replace(measured=measured.view())
        with suppress(NotFound):
            return collected._replace(winner=one_of_seal(source, measured.id.hex()).candidates[0])
    return collected


def _best_ids(leaders: Top, entries: Iterable[Candidate], top: int, sign: float) -> tuple[list[str], int]:
    """The best of both lists, and how many ranks are exact.

    A list of leaders may be seconds behind, or lack what is out of reach. If the pages have an entry that it should
    have named, it is exact only above that entry.
    """
    listed = [each.id for each in leaders.candidates]
    ranks = [(each.fitness * sign, each.id) for each in leaders.candidates]
    ranks += [(each.fitness * sign, each.id) for each in entries]
    ids = list(dict.fromkeys(id for _, id in sorted(ranks, reverse=True)))[:top]
    differing = (place for place, (id, named) in enumerate(itertools.zip_longest(ids, listed)) if id != named)
    return ids, min(leaders.exact_to, next(differing, leaders.exact_to))


def _is_importing(client: Client) -> bool:
    obstacles = client.status(member=True).obstacles if client.run.fork.run_id else []
    return any(each.kind in ("importing", "not_imported") for each in obstacles)


def _with_weights(
    client: Client, ids: list[str], found: dict[str, Candidate]
) -> tuple[list[Candidate], int, list[str]]:
    """Takes them out of `found`, and the next best for those that cannot be read. Also gives the first such place."""
    best: list[Candidate] = []
    run, read_to, away, listed = client.run, limits.TOP_K, 0, set(ids)
    others = [each.id for each in _ranked(list(found.values()), run) if each.id not in listed]
    with Client(run, client.address).bind(client.run_id) as hasty:  # holders that are down are waited for once
        for id in (*ids, *others):
            if len(best) == len(ids):
                break
            asked = hasty if away else client
            try:
                found.pop(id, None)
                if copies := copies_of(candidate := asked.candidate(id)):
                    next(iter(copies))  # that peer now has the bundle, and keeps it for a while
                best.append(candidate)
            except (NotFound, Unsure) as error:  # displaced meanwhile, lost, or out of reach
                read_to = min(read_to, len(best))
                if isinstance(error, Unsure):
                    client.top(1, partial=True)  # raises if it is the whole ring that has gone
                    away += 1
    return _ranked(best, run), read_to, [f"incomplete: the holders of {away} of the best are out of reach"] * bool(away)


def one_of_ring(client: Client, id: str) -> Collected:
    found = client.candidate(id)
    return Collected([found], [], 0, 1, settings=client.status(member=True).settings, is_chosen=True)


def one_of_seal(source: Sealed, id: str) -> Collected:
    seal, key = source.seal, parse_id(id)
    refs = {*seal.entries(), *(ref for each in seal.islands for ref in each.lineage_bests)}
    records = source.records([ref for ref in refs if ref.startswith(key)])
    if not (held := [each for each in records if not each.violation]):
        raise NotFound("; ".join([f"no peer's disk holds {id}", *source.notes]))
    held.sort(key=lambda each: order_of(each, seal.sign), reverse=True)
    found = next((each for each in held if has_weights(each, source.folders)), held[0])
    lack = f"incomplete: these disks lack the weights of its result with the fitness {held[0].fitness!r}"
    notes = source.notes + [lack] * (found is not held[0])
    return Collected([candidate_in(found, source.folders)], notes, 0, 1, settings=seal.settings, is_chosen=True)


def has_weights(record: Record, folders: Iterable[Path]) -> bool:
    return not (bundle := record.bundle) or on_disks(bundle, [each / BUNDLES for each in folders]).exist()


def is_in_reach(record: Record, folders: Iterable[Path]) -> bool:
    """Whether its weights can be read now."""
    with suppress(Unsure):
        return has_weights(record, folders)
    return False


def from_seal(run: Run, source: Sealed, top: int) -> Collected:
    seal, sign = source.seal, run.problem.sign
    found: dict[bytes, Candidate] = {}
    best: dict[bytes, Record] = {}
    orders: dict[bytes, Order] = {}
    for record in source.records([ref for ref in seal.entries() if not is_repeat(seal.results[ref].traits)]):
        if record.violation:  # an island's member that has the id and the score of an entry
            continue
        if not has_weights(record, source.folders):
            continue
        order = order_of(record, sign)
        if record.id not in orders or order > orders[record.id]:
            found[record.id], best[record.id], orders[record.id] = record.without_weights(), record, order
            if len(best) > 2 * top:
                best = _best(best, top, run)
    held, notes = {id: each.fitness * sign for id, each in found.items()}, list(dict.fromkeys(source.notes))
    if lost := seal.unheld(held):
        notes.append(
            f"incomplete: these disks list {len(lost):,} entries of which they hold no intact copy; "
            f"the best has the fitness {lost[-1].score * sign + 0.0!r}"
        )
    notes, exact_to = [NOT_IMPORTED] * seal.is_half_imported + notes, seal.exact_to(held)
    found |= {id: candidate_in(each, source.folders) for id, each in _best(best, top, run).items()}
    ranked = _ranked(list(found.values()), run)
    lineages, left_out = _in_reach(_lineages_of_seal(source) if run.is_pitch else ())
    return Collected(ranked, notes + left_out, exact_to, min(top, len(ranked)), lineages, seal.settings)


def _in_reach(bests: Iterable[Candidate | None]) -> tuple[list[Candidate], list[str]]:
    """None stands for the best of a lineage whose weights cannot be read. Also gives a note on those."""
    found = list(bests)
    away = sum(each is None for each in found)
    note = f"incomplete: the weights of {away} of the lineages are out of reach"
    return list(filter(None, found)), [note] * bool(away)


def _lineages_of_ring(client: Client) -> Iterator[Candidate | None]:
    asked = client  # holders that are down are waited for once
    hasty = Client(client.run, client.address).bind(client.run_id)
    with suppress(Unsure), hasty:  # the leaders are worth having without them
        for each in client.lineages(LINEAGES).candidates:
            try:
                with suppress(NotFound):  # outdone meanwhile
                    yield replace(_candidate(asked.get(each.id)), weights=asked.weights(each.id))
            except Unsure:
                asked = hasty
                yield None
                client.top(1, partial=True)  # raises if it is the whole ring that has gone


def _lineages_of_seal(source: Sealed) -> Iterator[Candidate | None]:
    for each in lineages_of(source, LINEAGES):
        try:
            yield loaded(candidate_in(each, source.folders))
        except (NotFound, BundleDamaged):
            yield None


def lineages_of(source: Sealed, count: int) -> list[Record]:
    """The best of each of the leading lineages, best first."""
    bests: dict[LineageBest, Record] = {}
    for record in source.records({ref for each in source.seal.islands for ref in each.lineage_bests}):
        bests[LineageBest.of(record, source.seal.sign)] = record
        bests = {each: bests[each] for each in best_of_each(bests)[:count]}
    return list(bests.values())


def top_of(seal: Seal) -> Top:
    """All entries but the displaced. No weights are read."""
    ranking = reversed(seal.ranking())
    listed = [Listed(each.id.hex(), each.score * seal.sign + 0.0, each.is_archived) for each in ranking]
    return Top(listed, len(seal.unread), seal.exact_to(seal.scores(seal.entries())))


def _candidate(entry: Described) -> Candidate:
    return Candidate(
        entry.id,
        entry.structure,
        entry.fitness,
        b"",
        entry.metrics,
        tuple(entry.parents),
        entry.origin,
        objectives=entry.objectives,
        niche=entry.niche,
    )


def saved_records(database: Path, part: Literal["outbox", "lineage_bests"]) -> Iterator[Record]:
    """From the island states on a disk. A peer that was killed has results in its outbox that it had not sent yet."""
    with suppress(*DAMAGE), untouched(database) as connection:
        for key in meta.keys(connection, "head/"):
            head, owner = meta.get(connection, key, Head), int(key.split("/")[1])
            yield from filter(None, (blobs.get(connection, owner, ref) for ref in getattr(head, part, ())))


def _best(records: dict[bytes, Record], count: int, run: Run) -> dict[bytes, Record]:
    kept = heapq.nlargest(count, records.values(), key=lambda each: (each.fitness * run.problem.sign, each.id))
    return {record.id: record for record in kept}


def _ranked(candidates: list[Candidate], run: Run) -> list[Candidate]:
    """Of equals the higher id comes first, as on the ring."""
    return sorted(candidates, key=lambda each: (each.fitness * run.problem.sign, each.id), reverse=True)
