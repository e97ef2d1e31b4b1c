"""Turns a row into a record. On a damaged disk a column may hold anything, of any type."""

from evoring.model.record import Record


def intact_record(id: object, fitness: object, checksum: object, body: object) -> Record | None:
    fitness = float(fitness) if isinstance(fitness, int) else fitness  # if the column's type is damaged
    if isinstance(id, bytes) and isinstance(fitness, float) and isinstance(checksum, int) and isinstance(body, bytes):
        record = Record(id, fitness, checksum, body)
        if record.is_intact():
            return record
    return None
