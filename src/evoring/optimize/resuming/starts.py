"""Turns `points` and `start_from` into structures of the present space, in the caller, which has the objects."""

import inspect
import itertools
import numbers
import random
import warnings
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from evoring.launch.folder import RingFolder
from evoring.launch.hosting import has_joiners
from evoring.model.candidate import Candidate, Metrics, Structure, structure_id
from evoring.model.elites import Elites, pack
from evoring.model.errors import InvalidInput, NotFound
from evoring.model.record import Traits
from evoring.model.rows import Evaluation
from evoring.model.search import ProblemSettings, Search
from evoring.optimize import outcome
from evoring.optimize.refuted import corrected
from evoring.optimize.reports import Earlier
from evoring.optimize.resuming.identities import Identities
from evoring.optimize.resuming.prints import Prints
from evoring.optimize.spaces.encoding import Encoding, space_of
from evoring.optimize.spaces.parts import WithDefaults
from evoring.results import gathered

Results = dict[str, tuple[float, Structure, Metrics, Traits]]  # by id
_ONLY_A_SHARE = (
    "lacks results that only other machines have, perhaps the best. To gather them, let its own call finish, "
    "as with a smaller budget, and then start from it in a new dir"
)


def points_in(encoding: Encoding, points: Iterable[Any], budget: int | None) -> list[Structure]:
    """A point may leave parameters out. They are drawn alike in every call, so that the same call resumes."""
    if isinstance(points, str | Mapping) or not isinstance(points, Iterable):
        raise InvalidInput("points is a list of values of the space, even if there is only one")
    structures = []
    for number, point in enumerate(points):
        draw = random.Random(number).random
        try:
            structures.append(encoding.structure(point, spare=[draw() for _ in encoding.axes]))
            _require_all_used(point, encoding.value(structures[-1]), "space")
        except InvalidInput as error:
            raise InvalidInput(f"points[{number}] is not in the space: {error}") from None
    if len(structures) > (budget or len(structures)):
        raise InvalidInput(f"there are {len(structures):,} points, and only {budget:,} evaluations")
    return structures


def _require_all_used(given: Any, completed: Any, path: str) -> None:
    """A misspelt key must not pass for a parameter that was left out."""
    if isinstance(given, Mapping):
        fields = completed if isinstance(completed, Mapping) else dict(inspect.getmembers(completed))
        for key, each in given.items():
            if key not in fields:
                raise InvalidInput(f"{path} has no key {key!r}")
            _require_all_used(each, fields[key], f"{path}.{key}")
    elif isinstance(completed, list | tuple):
        if len(given) != len(completed):
            raise InvalidInput(f"{path} must be a list of {len(completed)}, not of {len(given)}")
        for at, each in enumerate(given):
            _require_all_used(each, completed[at], f"{path}[{at}]")


def earlier_search(
    dir: str, encoding: Encoding, identities: Identities, search: Search, defaults: Mapping[Any, Any] | None
) -> Earlier:
    folder = RingFolder(Path(dir))
    if unknown := [key for key in _keys_in(defaults) if key not in encoding.keys()]:  # noqa: SIM118
        raise InvalidInput(f"defaults has the key {unknown[0]!r}, which the space has not")
    if not (outline := (known := outcome.saved_function(folder)).outline):
        raise InvalidInput(f"start_from: {dir} holds no search by minimize or maximize of this version; resume it once")
    run, old_encoding = folder.load_run(), Encoding(space_of(outline))
    if encoding.large or old_encoding.large:
        raise InvalidInput("start_from takes no large arrays; give each Array the best of evoring.load(dir) as `start`")
    if has_joiners(folder) and not gathered.is_whole(folder):
        warnings.warn(f"start_from: {dir} {_ONLY_A_SHARE}", stacklevel=5)
    (results, cost_s), sign, founders = _results_in(folder), search.problem.sign, search.islands.founders
    as_stored, new = Encoding(space_of(encoding.outline())), set[str]()
    guessed, carried, retyped = dict[bytes, Structure](), dict[bytes, tuple[str, Structure]](), list[Structure]()
    for id in _ranked(results, run.problem, sign)[0]:
        with suppress(InvalidInput):  # a client may have submitted anything, and a range may be narrower now
            value = _with_defaults(old := old_encoding.value(results[id][1]), defaults)
            if len(guessed) < founders:
                guess = encoding.structure(value, spare=[random.random() for _ in encoding.axes])
                guessed[structure_id(guess)] = guess
            if _has_its_types(old, as_stored.value(same := encoding.structure(value)), new):
                carried.setdefault(structure_id(same), (id, same))
            else:
                retyped.append(same)
    structures = dict(carried.values())
    # A narrower space has other elites.
    ids, elites = _ranked({id: results[id] for id in structures}, run.problem, sign)
    return Earlier(
        dir=dir,
        run_id=run.run_id,
        results=[(structures[id], results[id][0], results[id][2]) for id in ids],
        leaders=list(guessed.values()),
        changed=identities.changed_since(run.identity, known.prints is not None, bool(new)),
        excused=_excused(identities, known.prints, new),
        ids=ids,
        traits=[None if results[id][3] == Traits() else results[id][3] for id in ids],
        elites=elites,
        cost_s=cost_s,
        retyped=[each for each in retyped[:founders] if structure_id(each) not in carried],
        left_out=len(results) - len(ids),
        has_idle_defaults=bool(defaults and ids and not new),
    )


def _results_in(folder: RingFolder) -> tuple[Results, float]:
    """With the mean time of an evaluation."""
    run, leaders = folder.load_run(), list[Candidate]()
    try:
        stored = outcome.stored(folder)
        leaders += [*stored.top, *stored.front, *stored.niches.values()]
    except NotFound:
        if not any(row.violation for row in gathered.history_in(run, folder)):
            raise
    results: Results = {}
    count, total_s, history = 0, 0.0, corrected(gathered.history_in(run, folder), run.problem)
    rows: Iterable[Candidate | Evaluation] = itertools.chain(leaders, history)
    for row in rows:
        if row.fitness is not None and row.id not in results:
            results[row.id] = row.fitness, row.structure, row.metrics, Traits(row.objectives, row.niche, row.violation)
        if row.fitness is not None and isinstance(row, Evaluation):
            count, total_s = count + 1, total_s + row.cost_s
    return results, total_s / count if count else run.problem.timeout_s


def _excused(identities: Identities, earlier: Prints | None, new: set[str]) -> list[str]:
    """A new parameter excuses the function's own code, the code that names it, and the parts that come or go."""
    if not (new and earlier and (found := identities.fingerprint(new))):
        return []
    before, now = earlier.sure | earlier.doubtful, found.prints.sure | found.prints.doubtful
    return sorted({"function", *found.using, *(before.keys() ^ now.keys())})


def _has_its_types(old: Any, now: Any, new: set[str]) -> bool:
    """Whether the function gets the old value as it did. The keys that it has gained are added to `new`."""
    if isinstance(old, dict) and isinstance(now, dict):
        new.update(map(str, _keys_in({key: now[key] for key in now.keys() - old.keys()})))
        return all(_has_its_types(each, now.get(key), new) for key, each in old.items())
    if isinstance(old, list | tuple) and type(old) is type(now):
        return all(_has_its_types(one, other, new) for one, other in zip(old, now, strict=False))
    return all(isinstance(old, kind) == isinstance(now, kind) for kind in (bool, numbers.Integral, list, tuple))


def _keys_in(value: object) -> Iterator[Any]:
    for key, each in value.items() if isinstance(value, Mapping) else ():
        yield from (key, *_keys_in(each))


def _ranked(results: Results, problem: ProblemSettings, sign: float) -> tuple[list[str], int]:
    """The ids, best first by that sign and with the old problem's elites before the rest, and how many those are."""
    elites = Elites(problem.signs, problem.step_sizes)
    for id, (fitness, _, _, traits) in results.items():
        elites.add(fitness * problem.sign + 0.0, bytes.fromhex(id), pack(traits))
    first = {id.hex() for id in (*elites.front, *elites.niches)}
    ids = sorted(results, key=lambda id: (results[id][3].violation, id not in first, -results[id][0] * sign))
    return ids, len(first)


def _with_defaults(value: Any, defaults: Any) -> Any:
    if isinstance(value, Mapping) and isinstance(defaults, Mapping):
        return WithDefaults({key: _with_defaults(each, defaults.get(key)) for key, each in value.items()}, defaults)
    if isinstance(value, list | tuple) and isinstance(defaults, Mapping):
        return type(value)(_with_defaults(each, defaults) for each in value)
    return value
