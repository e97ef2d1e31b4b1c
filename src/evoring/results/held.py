"""Single results on the disks of a ring that has stopped."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path

from evoring.host.folder import DATABASE
from evoring.host.stopped import noting_errors, untouched
from evoring.model.candidate import Candidate
from evoring.model.elites import Order, order_of
from evoring.model.errors import Unsure
from evoring.model.record import Record
from evoring.peer.storage import archive
from evoring.results.collect import Collected, saved_records
from evoring.results.seal.seal import Sealed
from evoring.results.seal.spools import held_records, trusted_outcomes
from evoring.system.bundles.unread import candidate_in, copies_of


def doubted_in(source: Sealed) -> list[Candidate]:
    """The records that were waiting for a repeat, best first. A run that has finished has given them up."""
    seal = source.seal
    records = source.records([ref for ref, each in seal.results.items() if each.is_doubted and seal.finish is None])
    held = [candidate_in(each, source.folders) for each in records if not each.violation]
    return sorted(held, key=lambda each: -each.fitness * seal.sign)


def with_doubted_records(collected: Collected, source: Sealed) -> Collected:
    """No rank is exact until they are confirmed."""
    listed = {each.id for each in collected.candidates}
    if not (held := [each for each in doubted_in(source) if each.id not in listed]):
        return collected
    return collected._replace(
        candidates=sorted([*held, *collected.candidates], key=lambda each: -each.fitness * source.seal.sign),
        notes=[*collected.notes, "the best may be wrong, as it was being evaluated again when the search stopped"],
        exact_to=0,
        with_weights=collected.with_weights + len(held),
    )


def candidates_of(folders: Sequence[Path], results: Iterable[tuple[str, float]]) -> Iterator[Candidate | None]:
    """Of each id with its fitness. None if no disk has it. Raises Unsure if one that cannot be read may."""
    databases, connections = [folder / DATABASE for folder in folders], {}
    errors: list[Unsure] = []
    unsent = [*held_records(folders), *(each for path in databases for each in saved_records(path, "outbox"))]
    spooled = (each.outcome for folder in folders for each in trusted_outcomes(folder))
    unsent += [each for each in spooled if isinstance(each, Record)]
    with ExitStack() as held:
        for database in databases:
            with noting_errors(database, errors):
                connections[database] = held.enter_context(untouched(database))
        for id, fitness in results:
            copies = [each for each in unsent if each.id.hex() == id]
            for database, connection in connections.items():
                with noting_errors(database, errors):
                    copies += archive.results_of(connection, bytes.fromhex(id))
            found = max((each for each in copies if each.fitness == fitness), key=_standing, default=None)
            if errors and not found:
                raise errors[0]
            candidate = candidate_in(found, folders) if found else None
            yield None if candidate and (files := copies_of(candidate)) and not files.exist() else candidate


def _standing(record: Record) -> tuple[bool, Order]:
    """Among results of one fitness. A copy may have been saved without its weights."""
    return bool(record.bundle or record.open().weights), order_of(record, 1.0)
