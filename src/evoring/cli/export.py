"""`evoring export`, which writes the best candidates and their weights to a folder."""

from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Annotated

import msgspec
from cyclopts import Parameter, validators

from evoring.cli import words
from evoring.cli.init import warn_of_edits
from evoring.cli.present_code import with_present_code
from evoring.cli.target import ANY, Json, Partial, RunFile, Target, offering_partial
from evoring.launch.folder import RingFolder
from evoring.model import limits
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.export import MANIFEST, REEVALUATED, WINNER, Averaged, Exported
from evoring.model.halving import field_for
from evoring.model.search import Run, configured
from evoring.results import gathered
from evoring.results.backup.folder import Backup, warn_of_a_later_one
from evoring.results.collect import (
    Collected,
    from_ring,
    from_seal,
    one_of_ring,
    one_of_seal,
    with_winner_of_ring,
    with_winner_of_seal,
)
from evoring.results.ending import may_run_without
from evoring.results.export import destination, weights_needed, write_export
from evoring.results.held import with_doubted_records
from evoring.results.reevaluate import reevaluate
from evoring.results.seal.folders import Folders
from evoring.results.seal.seal import Sealed
from evoring.system.terminal import print_json, say, warn

Disks = Annotated[
    tuple[Path, ...],
    Parameter(consume_multiple=True, help="Read these --data folders of stopped peers, and ask no ring."),
]


def export(
    run_file: RunFile = None,
    /,
    *,
    out: Path | None = None,
    top: Annotated[int, Parameter(name=("--top", "-k"), validator=validators.Number(gte=1, lte=limits.TOP_K))] = 5,
    reevaluations: Annotated[int, Parameter(validator=validators.Number(gte=0))] = 0,
    id: str | None = None,
    verify: Annotated[bool, Parameter(negative="--no-verify")] = True,
    data: Disks = (),
    partial: Partial = False,
    target: Target = ANY,
    json: Json = False,
) -> None:
    """
    Parameters
    ----------
    out
        A new folder. Default: export, or export-2 if that exists, and so on.
    top
        How many of the best candidates to write, with their weights.
    reevaluations
        For a noisy fitness: also rank the leaders by this many more evaluations, made here, and write the winner.
    id
        Write only this candidate, such as a member of the front.
    verify
        Score the candidates again, and let the problem add its own files. Without it, none of its code is run.
    """
    if id is not None and reevaluations:
        raise InvalidInput("--reevaluations ranks the leaders, and cannot go with --id")
    run, out = target.load_run(run_file), destination(out)
    target = target.bound_to(run)
    warn_of_edits(run)
    if id is not None:
        collected = _collect_one(run_file, target, data, id, partial)
    else:
        collected = collect(run_file, target, data, max(weights_needed(run, top), field_for(reevaluations)), partial)
    run, disks = configured(run, collected.settings), known_disks(target, data)
    if reevaluations:
        run = with_present_code(run, run_file, target, data, collected.candidates)
    ranking = reevaluate(run, collected.candidates, reevaluations, None, warn, disks) if reevaluations else []
    manifest = write_export(run, collected, top, out, ranking, verify)
    if json:
        print_json({"path": str(out)} | msgspec.json.decode((out / MANIFEST).read_bytes()))
    else:
        which = id or f"the best {len(manifest.candidates)} of {manifest.archive_entries:,} archive entries"
        say(f"Wrote {out}: {which}.\n")
        if run.problem.noisy and manifest.winner:
            folder = out / (WINNER if collected.measured else str(manifest.candidates[0].rank))
            say(f"The winner, in {folder}:\n{words.winner(manifest.winner)}\n\nThe best single draws:")
        say(_table(manifest.candidates))
        if ranking:
            say(f"\n{words.reevaluated(ranking)}\n{out / REEVALUATED} holds the first.")
        if manifest.average:
            say(_about(manifest.average, manifest.candidates[0]))
        if run.is_pitch:
            used = "average" if manifest.average else "best"
            logs = "" if "data" in run.problem.options else "; `evoring data generate logs` writes some to try"
            say(f"\n`evoring predict {out} LOG.csv` applies the {used} to a flight log{logs}.")
    notes = [*manifest.notes, *(note for entry in manifest.candidates for note in entry.notes)]
    if run.problem.noisy and not (ranking or collected.measured):
        notes.append("the fitness is noisy, so the best may only have been lucky; `--reevaluations N` finds out")
    for entry in manifest.candidates:
        is_same = entry.reproduces_as_a_share if run.is_pitch else entry.reproduces
        if entry.rescored is not None and not is_same and not run.problem.noisy:
            notes.append(f"candidate {entry.rank} was archived at {entry.fitness!r} and now scores {entry.rescored!r}")
    for note in dict.fromkeys(notes):
        warn(note)


def collect(
    run_file: str | None, target: Target, data: tuple[Path, ...], with_weights: int, partial: bool = False
) -> Collected:
    with stopped_source(run := target.load_run(run_file), target, data, partial) as source:
        if source:
            collected = with_doubted_records(from_seal(run, source, with_weights), source)
            collected = with_winner_of_seal(collected, run, source)
            refuse_if_unread(source, partial)
            return collected
    with target.connect(run_file, usual_wait_s=10.0) as client, offering_partial(client):
        return with_winner_of_ring(from_ring(client, with_weights, warn, partial), client)


def _collect_one(run_file: str | None, target: Target, data: tuple[Path, ...], id: str, partial: bool) -> Collected:
    with stopped_source(target.load_run(run_file), target, data, partial) as source:
        if source:
            collected = one_of_seal(source, id)
            refuse_if_unread(source, partial)
            return collected
    with target.connect(run_file, usual_wait_s=10.0) as client:
        return one_of_ring(client, id)


def stopped_source(
    run: Run, target: Target, given: tuple[Path, ...], partial: bool = False
) -> AbstractContextManager[Sealed | None]:
    """The backup or the folders to read in place of asking the ring, if any. Raises Unsure."""
    if given:
        return Folders(run, list(given))
    if backup := target.backup:
        if not partial:
            warn_of_a_later_one(backup)
        return nullcontext(Backup.open(backup, latest=partial))
    folder = target.folder_to_read()
    if not (folder and (folder.all_data() or gathered.backup_to_read(folder))):
        return nullcontext()
    may_span_machines, disks = folder.launched.exists() or folder.contacts().peers, folder.all_data()
    if may_span_machines and gathered.has_gone_on(folder):
        return nullcontext()
    is_outdated = not partial and may_span_machines and not gathered.is_current(folder)
    if is_outdated and (may_run_without(run, disks) or not gathered.has_disks(folder)):
        raise Unsure(
            f"no peer of {folder.path} is running, and most disks of the ring are elsewhere, so it may be running "
            "without these. Ask one of its peers with --at HOST:PORT"
            + "".join(f", or name the disks to read, as in --data {each}" for each in disks[:1])
            + ". `export --partial` also reads what was gathered or restored here"
            * bool(gathered.backup_to_read(folder))
        )
    return gathered.source_of(run, folder)


def refuse_if_unread(source: Sealed | None, partial: bool) -> None:
    if source and source.errors and not partial:
        raise Unsure(f"{source.errors[0]}. Mend that, or take what is left with --partial or --data")


def known_disks(target: Target, given: tuple[Path, ...]) -> list[Path]:
    """Of peers that run, too."""
    return [*given, *(RingFolder(target.dir).all_data() if target.dir else ())]


def _about(average: Averaged, best: Exported) -> str:
    figures = average.metrics | {name: average.assessment[name] for name in ("test_mse", "test_skill")}
    lines = [f"  {name:<28} {value:.6g}" for name, value in figures.items()]
    if average.metrics.get("validation_mse_of_the_best") != best.metrics.get("validation_mse"):
        lines.append(
            "These validation errors are of the same rows. The best's figures above are of an evaluation's sample."
        )
    return "\n".join([f"\nThe average of {len(average.members)} networks:", *lines])


def _table(entries: list[Exported]) -> str:
    lines = [f"{'rank':>4}  {'id':<32}  {'fitness':>12}  {'scored again':>12}"]
    for entry in entries:
        again = "no" if entry.rescored is None else f"{entry.rescored + 0.0:.6g}"
        lines.append(f"{entry.rank:>4}  {entry.id}  {entry.fitness:>12.6g}  {again:>12}")
    figures = entries[0].metrics | entries[0].assessment
    lines += ["", "The best:"] if figures else []
    return "\n".join(
        lines + [f"  {name:<28} {value:{'.6g' if isinstance(value, float) else ''}}" for name, value in figures.items()]
    )
