"""The results of a local search, read from its folder."""

import os
import warnings
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeVar

import msgspec

from evoring.evaluate.checks.memory import baseline_of
from evoring.host.folder import FUNCTION, LAUNCHER_LOCK
from evoring.launch.folder import RingFolder
from evoring.migrate.documents import upgrade_function
from evoring.model.baseline import in_words
from evoring.model.candidate import WEIGHTS_NOT_KEPT, Candidate, Structure
from evoring.model.elites import Kind
from evoring.model.errors import Conflict, EvoringError, InvalidInput, NotFound
from evoring.model.export import Reevaluated
from evoring.model.files import write_private
from evoring.model.layout import layout_of
from evoring.model.rows import Evaluation
from evoring.model.search import Run, configured
from evoring.optimize.ranks import completed
from evoring.optimize.refuted import corrected
from evoring.optimize.resuming.inputs import time_of, with_noted
from evoring.optimize.resuming.prints import Prints
from evoring.optimize.resuming.reads import Stamps, as_left
from evoring.optimize.spaces.encoding import Encoding, space_of
from evoring.results import gathered
from evoring.results.collect import Collected, from_seal, with_winner_of_seal
from evoring.results.elites import doubts_about, elites_of
from evoring.results.held import doubted_in
from evoring.results.history import COLUMNS, trait_cells
from evoring.results.reevaluate import leaders_with_weights
from evoring.results.violations import nothing_feasible
from evoring.system.bundles.unread import loaded, without_bundle

if TYPE_CHECKING:
    import optuna
    import pandas

RANKING = "reevaluated.json"
MIXTURE = "mixed"  # in a folder whose scores cannot be trusted, as its evaluations clashed
DOUBT = "doubted"  # in one where a score did not repeat, until a later call has repeated its best and some others
PLAIN_COLUMNS = [name for name in COLUMNS if name not in ("structure", "metrics", "objectives", "niche", "violation")]
Scored = TypeVar("Scored", Candidate, Reevaluated)


@dataclass(frozen=True)
class SearchResult:
    best: Candidate  # if `noisy`, the winner, with the mean of its repeats as its fitness
    evaluations: int
    failures: int  # among the evaluations
    dir: Path
    top: list[Candidate] = field(repr=False)  # by the fitness that each got in the search; only the first has weights
    reevaluated: list[Reevaluated] = field(default_factory=list, repr=False)  # if `noisy`: the leaders by their means
    _structures: dict[str, Structure] = field(default_factory=dict, repr=False, compare=False)  # as the ring has them
    _encoding: Encoding | None = field(default=None, repr=False, compare=False)
    front: list[Candidate] = field(default_factory=list, repr=False)  # by the first objective, without weights
    niches: dict[tuple[int, ...], Candidate] = field(default_factory=dict, repr=False)  # likewise without weights
    objectives: tuple[str, ...] = field(default=(), repr=False)  # their names
    unchecked: list[Candidate] = field(default_factory=list, repr=False)  # better, but their repeat was interrupted
    standard_error: float | None = 0.0  # of the best's fitness; None if that is one draw of a noisy function
    _winner: Candidate | None = field(default=None, repr=False, compare=False)  # the ring's, which `top` may lack
    _home: Path = field(default_factory=Path, repr=False, compare=False)  # from which `dir` counts

    @property
    def has_a_winner(self) -> bool:
        """Whether the ring's own repeats have chosen one."""
        return self._winner is not None

    def dataframe(self, of: Literal["top", "front", "niches"] = "top") -> "pandas.DataFrame":
        """A row for each candidate, with a column for each objective, parameter and metric, as `params.layers.0`.

        Leaders that were evaluated again come first, with their `mean` and `repeats`.
        """
        top = [*self.top, *filter(None, [self._winner])]
        lists = {"top": top, "front": self.front, "niches": list(self.niches.values())}
        if of not in lists:
            raise InvalidInput(f"a data frame is of {', '.join(lists)}, not of {of!r}")
        means = {each.id: {"mean": each.mean, "repeats": each.repeats} for each in self.reevaluated}
        by_id = dict.fromkeys(means) | {each.id: each for each in lists[of]}
        rows = (
            {"id": id, "fitness": each.fitness, **means.get(id, {})} | self._cells(self._structures[id], each)
            for id, each in by_id.items()
            if each
        )
        return _frame(rows, "`top` is a list")

    def history(self) -> "pandas.DataFrame":
        """A row for every evaluation but the checks, in the order in which they began. It warns of missing rows."""
        folder = RingFolder(self._home / self.dir)
        history = gathered.history_in(run := folder.load_run(), folder)
        rows = (
            {name: getattr(row, name) for name in PLAIN_COLUMNS}
            | {"violation": None if row.fitness is None else row.violation}
            | self._cells(row.structure, row)
            for row in corrected(list(history), run.problem)
            if row.purpose != "check"
        )
        frame = _frame(rows, "`evoring history` writes a CSV file")
        if "violation" in frame and not frame["violation"].any():
            del frame["violation"]
        for note in history.notes:
            warnings.warn(note, stacklevel=2)
        return frame.sort_values("time", kind="stable", ignore_index=True) if history.rows else frame

    def to_optuna(self) -> "optuna.Study":
        """A study in memory with a trial for each row of `history`, for Optuna's plots."""
        if not find_spec("optuna"):
            raise EvoringError("to_optuna needs `pip install optuna`; `evoring report` draws a search without it")
        if not self._encoding:
            raise InvalidInput("to_optuna needs the space of a `minimize` or `maximize`; try `evoring report`")
        from evoring.optimize.to_optuna import study_of

        folder = RingFolder(self._home / self.dir)
        history = gathered.history_in(run := folder.load_run(), folder)
        study = study_of(corrected(list(history), run.problem), run.problem, self._encoding)
        for note in history.notes:
            warnings.warn(note, stacklevel=2)
        return study

    def _cells(self, structure: Structure, result: Candidate | Evaluation) -> dict[str, object]:
        traits, metrics = trait_cells(result, self.objectives), result.metrics
        with suppress(InvalidInput, TypeError):  # a client may have submitted anything
            if self._encoding:
                return traits | dict(self._encoding.cells(structure, "params")) | dict(_columns("metrics", metrics))
        return traits | dict(_columns("params", structure)) | dict(_columns("metrics", metrics))


class Function(msgspec.Struct):
    """What a folder knows of its function, beside the run's identity."""

    outline: Any = None  # of the space
    imported: dict[str, str] = {}  # labels, if it has no `prints` yet
    read: dict[str, str] = {}  # digests of files and variables; see `inputs`
    home: str = ""  # the working folder of its last call
    mixture: str = ""  # why its scores are of two functions, if they are
    prints: Prints | None = None
    listings: dict[str, list[str]] = {}  # at the end of the last call; see `additions`
    patterns: dict[str, list[str]] = {}  # likewise; a call that is killed leaves none
    stamps: dict[str, str] = {}  # see `reads`
    scratch: str = ""  # the folder of a call that has not come to its end


def saved_function(folder: RingFolder) -> Function:
    """Reads what the folder knows of its function, including what a kill has left only in the peers' folders."""
    known = Function()
    with suppress(FileNotFoundError, msgspec.DecodeError):
        upgrade_function(document := msgspec.json.decode((folder.path / FUNCTION).read_bytes(), type=dict[str, Any]))
        known = msgspec.convert(document, Function)
    return msgspec.structs.replace(known, read=with_noted(known.read, folder.all_data()))


def last_stamps(folder: RingFolder, known: Function) -> Stamps:
    """A call that was killed could not bring them up to date."""
    return as_left(known.stamps, time_of(folder.path / LAUNCHER_LOCK)) if known.scratch else known.stamps


def mixture(folder: RingFolder) -> str | None:
    """Why the folder's scores are of two functions, if they are."""
    with suppress(FileNotFoundError):
        return (folder.path / MIXTURE).read_text()
    return saved_function(folder).mixture or None


def save_function(folder: RingFolder, function: Function) -> None:
    write_private(folder.path / FUNCTION, msgspec.json.encode(function), overwrite=True)


class Ranking(msgspec.Struct):
    evaluations: int  # of the search, when its leaders were evaluated again
    budget: int
    leaders: list[Reevaluated]


def saved_ranking(folder: RingFolder, evaluations: int) -> Ranking | None:
    """The ranking that the folder has saved, or None if the search has gone on since."""
    with suppress(FileNotFoundError, msgspec.DecodeError):
        saved = msgspec.json.decode((folder.path / RANKING).read_bytes(), type=Ranking)
        return saved if saved.evaluations == evaluations else None
    return None


def save_ranking(folder: RingFolder, ranking: Ranking) -> None:
    write_private(folder.path / RANKING, msgspec.json.encode(ranking), overwrite=True)


def load(dir: str | os.PathLike[str]) -> SearchResult:
    """The results so far of the finished or interrupted search in a folder."""
    folder, doubt = RingFolder(Path(dir)), Path(dir, DOUBT)
    if reason := mixture(folder) or (doubt.exists() and doubt.read_text()):
        remedy = "`start_from` evaluates its best again, and `evoring history` writes each score with its time"
        raise EvoringError(f"in {dir}, {reason}. {remedy}")
    outline = saved_function(folder).outline
    return result_in(dir, Encoding(space_of(outline)) if outline else None)


def result_in(dir: str | os.PathLike[str], encoding: Encoding | None) -> SearchResult:
    """The result of the search in a folder, with its structures as the function gets them."""
    folder = RingFolder(Path(dir))
    raw, run = stored(folder, whole=True), folder.load_run()
    encoding = encoding and encoding.laid_out(layout_of(run.identity))

    def typed(each: Scored) -> Scored:
        if not encoding:
            return each
        kept = with_arrays.get(each.id) if encoding.large else None
        return msgspec.structs.replace(each, structure=encoding.value(each.structure, kept.weights if kept else b""))

    listed = [*raw.top, *filter(None, [raw._winner]), *raw.front, *raw.niches.values(), *raw.unchecked]
    wanted = [(each.id, each.fitness) for each in listed if encoding and encoding.large]
    with_arrays = {each.id: each for each in (*raw.unchecked, *gathered.candidates_in(folder, wanted)) if each}
    best = typed(loaded(raw.best))
    top = [best, *map(typed, map(without_bundle, raw.top[1:]))]
    beyond, error = [typed(without_bundle(raw._winner))] if raw._winner else [], raw.standard_error
    if raw.reevaluated:
        winner = raw.reevaluated[0]
        best, error = next(each for each in (*top, *beyond) if each.id == winner.id), winner.standard_error
        whole = best if best is top[0] else next(gathered.candidates_in(folder, [(best.id, best.fitness)])) or best
        best = msgspec.structs.replace(best, fitness=winner.mean, weights=whole.weights, files=whole.files)
    elif error is None:
        warning = "no leader of this noisy search was evaluated again, so `best` is one draw, the luckiest draw of all"
        warnings.warn(warning, stacklevel=3)
    if flagged := run.problem.still_flagged(baseline_of(run, folder.all_data())):
        warnings.warn(f"{in_words(flagged)} To score all again, give this folder as start_from", stacklevel=3)
    if WEIGHTS_NOT_KEPT in best.metrics:
        warnings.warn("`best` is from an earlier search that did not keep its weights; evaluate it again", stacklevel=3)
    structures = {each.id: each.structure for each in (*raw.top, *raw.front, *raw.niches.values())}
    structures |= {each.id: each.structure for each in raw.reevaluated}
    leaders, front = list(map(typed, raw.reevaluated)), list(map(typed, raw.front))
    niches = {cell: typed(each) for cell, each in raw.niches.items()}
    unchecked = [typed(without_bundle(each)) for each in raw.unchecked]
    lists = top, leaders, structures, encoding, front, niches, raw.objectives, unchecked
    return SearchResult(
        best, raw.evaluations, raw.failures, raw.dir, *lists, error, next(iter(beyond), None), Path.cwd()
    )


def stored(folder: RingFolder, whole: bool = False) -> SearchResult:
    """The result as the ring stores it.

    With `whole`, it includes the results that the ring had no room for. Without, `top` has the `unchecked` if there are
    no others.
    """
    run, dir = folder.load_run(), folder.path
    if folder.any_running():
        raise Conflict(f"the search in {dir} is running; `evoring top --dir {dir}` asks its peers")
    with gathered.source_of(run, folder) as source:
        collected = with_winner_of_seal(from_seal(run, source, leaders_with_weights(run)), run, source)
        unchecked = doubted_in(source)
    run = configured(run, collected.settings)
    ranked, notes, *_ = completed(collected, run, folder) if whole else collected
    if unchecked and whole:
        waited = f"a score of {unchecked[0].fitness!r} was being evaluated again when the search stopped"
        if not ranked:
            raise NotFound(f"in {dir}, {waited}, and none has been confirmed. Resume it, or use `evoring export`")
        notes = [*notes, f"{waited}. It is in `unchecked` until the search is resumed"]
    ranked = ranked or unchecked
    warns = whole or not folder.contacts().peers
    for note in notes if warns else ():
        warnings.warn(note, stacklevel=2)
    if not ranked:
        reason = nothing_feasible(gathered.history_in(run, folder))
        raise NotFound(f"in {dir}, {reason}" if reason else f"no evaluation has succeeded in {dir}")
    evaluations, failures = counts(folder)
    reevaluated = saved.leaders if (saved := saved_ranking(folder, evaluations)) else _ranking_of(collected)
    names, top = tuple(run.problem.objectives), ranked[: run.archive.size]
    front = _elites(run, folder, "front", warns) if len(names) > 1 else []
    cells = _elites(run, folder, "niches", warns) if run.problem.niches else []
    niches = {each.niche: each for each in sorted(cells, key=lambda each: each.niche)}
    error = None if run.problem.noisy else 0.0
    lists = top, reevaluated, dict[str, Structure](), None, front, niches, names, unchecked
    return SearchResult(top[0], evaluations, failures, dir, *lists, error, collected.winner)


def _ranking_of(collected: Collected) -> list[Reevaluated]:
    """The ring keeps only the winner of its repeats."""
    if not ((found := collected.measured) and (entry := collected.winner)):
        return []
    figures = found.mean, found.standard_error, found.repeats, found.failures
    return [Reevaluated(found.id, *figures, collected.rank_of(found.id), entry.fitness, found.structure)]


def _elites(run: Run, folder: RingFolder, kind: Kind, warns: bool) -> list[Candidate]:
    with gathered.source_of(run, folder) as source:
        found = elites_of(run, source, kind)
    for doubt in doubts_about(found) if warns else ():
        warnings.warn(doubt, stacklevel=3)
    return [
        Candidate(
            each.id, each.structure, each.fitness, b"", each.metrics, objectives=each.objectives, niche=each.niche
        )
        for each in found.candidates
        if each.metrics is not msgspec.UNSET
    ]


def counts(folder: RingFolder) -> tuple[int, int]:
    """How many evaluations the search has made, and how many of them failed."""
    if not (gathered.has_disks(folder) or gathered.backup_to_read(folder)):
        return 0, 0
    with gathered.source_of(folder.load_run(), folder) as source:
        return source.seal.progress.totals.evaluations, source.seal.progress.totals.failures


def as_configured(folder: RingFolder, run: Run) -> Run:
    """With the settings that `evoring configure` has changed in its ring."""
    if not (gathered.has_disks(folder) or gathered.backup_to_read(folder)):
        return run
    with gathered.source_of(run, folder) as source:
        return configured(run, source.seal.settings)


def _frame(rows: Iterable[dict[str, object]], otherwise: str) -> "pandas.DataFrame":
    """Makes a data frame that keeps the parameters' types.

    By itself, pandas would turn None into NaN, and the integers beside it or beside a gap into floats.
    """
    try:
        import pandas
    except ModuleNotFoundError:
        raise EvoringError(f"a DataFrame needs `pip install pandas`; {otherwise}") from None

    def column(name: str) -> "pandas.Series[Any]":
        is_rounded = any(type(cell := row.get(name)) is int and abs(cell) > 2**53 for row in table)
        if not (name.startswith("params") or is_rounded):
            return pandas.Series([row.get(name) for row in table])
        cells = [row.get(name, pandas.NA) for row in table]
        types = set(map(type, cells))
        if types == {float, type(pandas.NA)}:
            return pandas.Series([row.get(name) for row in table], dtype=float)
        is_plain = len(types) == 1 and (types <= {bool, int, float, str} or type(cells[0]).__module__ == "numpy")
        return pandas.Series(cells, dtype=None if is_plain else object)

    table = list(rows)
    return pandas.DataFrame({name: column(name) for name in dict.fromkeys(name for row in table for name in row)})


def _columns(name: str, value: Structure) -> Iterator[tuple[str, object]]:
    if isinstance(value, dict | list):
        for key, part in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _columns(f"{name}.{key}", part)
    else:
        yield name, value
