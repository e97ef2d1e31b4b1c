"""Turns a row into a record. On a damaged disk a column may hold anything, of any type."""

from evoring.model.record import Record


def intact_record(id: object, fitness: object, checksum: object, body: object, digest: object) -> Record | None:
    fitness = float(fitness) if isinstance(fitness, int) else fitness  # if the column's type is damaged
    if not (isinstance(id, bytes) and isinstance(fitness, float) and isinstance(checksum, int)):
        return None
    if not (isinstance(body, bytes) and isinstance(digest, bytes)):
        return None
    record = Record(id, fitness, checksum, body, digest)
    return record if record.is_intact() else None
