"""Rows for the evaluations that a killed peer had only in its spool. A resume adds them, and so do readers."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from evoring.host.history import folder
from evoring.host.history.batching import add_cost, add_failure, add_traits
from evoring.host.history.files import name_after
from evoring.migrate.history_lines import lines_in, rows_in
from evoring.model import segments
from evoring.model.gaps import Count
from evoring.model.history import SEGMENT, WITH_ROWS, order_of
from evoring.model.rows import Block, Evaluation, Stretch
from evoring.peer.orders import Failed, Spooled

SEGMENTS_READ = 4  # the latest, which between them have every row since the last commit


def lacking_rows(history: Path, peer: int, saved: Count, made: Sequence[Spooled]) -> dict[str, bytes]:
    """A segment, by its name, of those that were made after the saved count and have no row. Raises OSError."""
    own = [name for name in folder.paths(history, f"{peer}-*") if name.endswith(WITH_ROWS)]
    names = sorted(own, key=order_of)[-SEGMENTS_READ:]
    written = list(_rows_after(history, names, saved))
    ids, places = {row.id for row in written}, {row.place for row in written}
    free = (step for step in range(1, len(made) + 1) if saved.made + step not in places)
    block, one = Block(), Stretch(peer, saved.session, "search", 0, 0, 1)
    for each, step in zip((each for each in made if each.id.hex() not in ids), free, strict=False):
        _add(block, each, replace(one, number=saved.evaluations + step, place=saved.made + step))
    if not block.ids:
        return {}
    frame = segments.frame_of(block.encode(), 0, len(block.ids), segments.THOROUGH)
    # A backup may have these rows already, so their name must not depend on what a later session has written.
    earlier = [name for name in names if any(_rows_after(history, [name], Count(0, saved.session)))]
    name = name_after(earlier, peer, SEGMENT, max(block.began_ms))
    return {name_after(names, peer, SEGMENT) if name in own else name: frame.whole}


def _rows_after(history: Path, names: list[str], saved: Count) -> Iterator[Evaluation]:
    for name in reversed(names):
        if not name.endswith(SEGMENT):
            rows = rows_in(lines_in(folder.find(history, name).get(name, b"")) or b"", Evaluation)
            yield from (row for row in rows if row.session == saved.session and row.place > saved.made)
            continue
        for frame in reversed(segments.frames_in((history / name).read_bytes())):
            rows = [row for row in segments.rows_in([frame]) if row.session == saved.session and row.place]
            yield from (row for row in rows if row.place > saved.made)
            if rows and rows[0].place <= saved.made:
                return


def _add(block: Block, each: Spooled, stretch: Stretch) -> None:
    if (details := each.details) is None:
        return
    offset, outcome, subject = len(block.ids), each.outcome, details.subject
    if each.is_submitted:
        stretch.purpose = "import" if each.id in subject.parents else "submit"
    block.add_stretch(stretch)
    block.ids.append(each.id)
    block.structures.append(subject.structure)
    block.parent_counts.append(len(subject.parents))
    block.parents += subject.parents
    add_cost(block, each.cost, each.receipt, offset)
    if isinstance(outcome, Failed):
        add_failure(block, outcome, offset, subject.began)
        return
    block.fitness.append(outcome if isinstance(outcome, float) else outcome.fitness)
    block.began_ms.append(int(subject.began * 1e3))
    block.cost_us.append(int(details.seconds * 1e6))
    block.lineages.append(subject.lineage)
    if details.metrics:
        block.metrics[offset] = details.metrics
    if details.traits:
        add_traits(block, details.traits, offset)
