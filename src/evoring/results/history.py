"""The history and the failures of a stopped ring, and the history as a table."""

import os
from collections.abc import Callable, Iterable
from operator import attrgetter
from pathlib import Path
from typing import Any

import msgspec

from evoring.model import causes
from evoring.model.candidate import Candidate
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.extras import require_pitch_extra
from evoring.model.history import FAILURES, History, catalogue, order_of
from evoring.model.rows import Evaluation
from evoring.model.search import Run
from evoring.model.syncing import whole_file
from evoring.model.views import Failures
from evoring.peer.membership.totals import Totals
from evoring.results.seal.seal import Sealed

COLUMNS = {
    "id": str,
    "fitness": float,
    "parents": str,
    "peer": int,
    "time": float,
    "cost_s": float,
    "number": int,
    "lineage": str,
    "purpose": str,
    "outcome": str,
    "error": str,
    "structure": str,
    "metrics": str,
    "objectives": str,
    "niche": str,
    "violation": float,
    "cost": float,
    "notes": str,
}
Writer = Callable[[History, Path], None]


def history_of(run: Run, source: Sealed) -> History:
    """Until a restored ring evaluates, any counts are its backup's, and those are of former members."""
    made, restored = source.seal.progress, run.fork.restores
    counts = {} if restored and made.totals.evaluations == Totals(*restored.totals).evaluations else made.counts
    return History(source.history(), counts, made.totals.evaluations, run.format_at_init, restored, made.forgotten)


def failures_of(source: Sealed) -> Failures:
    made, files = source.seal.progress, catalogue(source.history())
    if files.silent:
        raise Unsure(f"cannot read the history in {files.silent[0]}")
    tables = {name: table for name in files.sizes if name.endswith(FAILURES) and (table := files.read(name))}
    unread = set(made.counts) - {order_of(name)[1] for name in files.sizes}
    unread = {peer for peer in unread if made.counts[peer].evaluations}
    return causes.gathered(tables, made.causes, sorted(unread), made.totals.failures)


def writer_for(out: Path) -> Writer:
    """Refuses before anything is gathered."""
    if out.suffix not in (".csv", ".parquet"):
        raise InvalidInput(f"--out must end in .csv or .parquet, not {out.name!r}")
    if os.path.lexists(out):
        raise InvalidInput(f"{out} exists, and the history never replaces anything; give another --out")
    if out.suffix == ".parquet":
        require_pitch_extra("polars", "writing Parquet")
    return _write_csv if out.suffix == ".csv" else _write_parquet


def write_history(history: History, write: Writer, out: Path) -> None:
    write_whole(out, lambda path: write(history, path))


def write_whole(out: Path, write: Callable[[Path], object]) -> None:
    """The file appears whole or not at all."""
    try:
        out.parent.mkdir(parents=True, exist_ok=True)
        with whole_file(out) as draft:
            write(draft)
    except OSError as error:
        raise InvalidInput(f"cannot write {out}: {error.strerror or error}") from None


def trait_cells(result: Candidate | Evaluation, names: Iterable[str]) -> dict[str, object]:
    """A column for each objective and for each index of the niche."""
    cells: dict[str, object] = {
        f"objectives.{name}": each for name, each in zip(names, result.objectives, strict=False)
    }
    return cells | {f"niche.{side}": index for side, index in enumerate(result.niche)}


def inert(json: str) -> str:
    """JSON never begins as a formula does. A spreadsheet that splits at semicolons must find none inside it."""
    return json.replace(";", "\\u003b")


def _write_csv(history: History, path: Path) -> None:
    """Column by column: Python takes longer to spell one float than msgspec takes for ten."""
    with path.open("w", newline="", encoding="utf-8") as file:
        file.write(",".join(COLUMNS) + "\r\n")
        for batch in history.batches():
            columns = _columns(batch, _quoted)
            for name in (name for name, kind in COLUMNS.items() if kind is not str):
                columns[name] = _encode(columns[name])[1:-1].decode().replace("null", "").split(",")
            columns["error"] = ["" if each is None else _quoted(_encode(each).decode()) for each in columns["error"]]
            file.write("\r\n".join(map(",".join, zip(*columns.values(), strict=True))) + "\r\n")


def _quoted(json: str) -> str:
    """Each of several documents, if NUL is between them."""
    return '"' + inert(json).replace('"', '""').replace("\0", '"\0"') + '"'


def _write_parquet(history: History, path: Path) -> None:
    """A part for each batch, which polars then joins without holding them all."""
    import polars

    folder = os.open(path.parent, os.O_RDONLY)  # polars takes only names that are UTF-8
    parts = [Path(f"/proc/self/fd/{folder}/part-0")]
    try:
        polars.DataFrame(schema=COLUMNS).write_parquet(parts[0])
        for batch in history.batches():
            parts.append(parts[0].with_name(f"part-{len(parts)}"))
            polars.DataFrame(_columns(batch, str), schema=COLUMNS).write_parquet(parts[-1])
        polars.scan_parquet(parts, glob=False, hive_partitioning=False).sink_parquet(parts[0].with_name("joined"))
        path.with_name("joined").replace(path)
    except polars.exceptions.PolarsError as error:  # that is how it reports a full disk
        raise OSError(str(error)) from None
    finally:
        os.close(folder)


def _columns(batch: list[Evaluation], spell_json: Callable[[str], str]) -> dict[str, list[Any]]:
    """A column of JSON is spelt in one piece, with NUL, which no JSON contains, between its cells."""

    def spelt(documents: Iterable[bytes]) -> list[str]:
        return spell_json(b"\0".join(documents).decode(errors="replace")).split("\0")

    fields = {name: "structure_json" if name == "structure" else name for name in COLUMNS}
    columns = {name: list(map(attrgetter(field), batch)) for name, field in fields.items()}
    columns["parents"] = list(map(" ".join, columns["parents"]))
    columns["structure"] = spelt(columns["structure"])
    for name in ("metrics", "objectives", "niche", "notes"):
        columns[name] = spelt(map(_encode, columns[name]))
    return columns


_encode = msgspec.json.Encoder().encode
