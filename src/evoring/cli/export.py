"""`evoring export`."""

from pathlib import Path
from typing import Annotated

import msgspec
from cyclopts import Parameter, validators

from evoring.cli.target import ANY, Json, RunFile, Target
from evoring.cli.terminal import print_json, say, warn
from evoring.model import limits
from evoring.model.export import Averaged, Exported
from evoring.results.collect import from_disks, from_ring
from evoring.results.export import destination, weights_needed, write_export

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
    data: Disks = (),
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
    """
    run, out = target.load_run(run_file), destination(out)
    if disks := stopped_disks(target, data):
        collected = from_disks(run, disks, weights_needed(run, top))
    else:
        with target.connect(run_file, usual_wait_s=10.0) as client:
            collected = from_ring(client, weights_needed(run, top), warn)
    manifest = write_export(run, collected, top, out)
    if json:
        print_json({"path": str(out)} | msgspec.structs.asdict(manifest))
    else:
        say(f"Wrote {out}: the best {len(manifest.candidates)} of {manifest.archive_entries:,} archive entries.\n")
        say(_table(manifest.candidates))
        if manifest.average:
            say(_about(manifest.average))
        if run.problem.is_pitch:
            used = "average" if manifest.average and manifest.average.is_better else "best"
            logs = "" if "data" in run.problem.options else "; `evoring data generate logs` writes some to try"
            say(f"\n`evoring predict {out} LOG.csv` applies the {used} to a flight log{logs}.")
    notes = [*manifest.notes, *(note for entry in manifest.candidates for note in entry.notes)]
    for entry in manifest.candidates:
        if entry.rescored is not None and not entry.reproduces:
            notes.append(f"candidate {entry.rank} was archived at {entry.fitness!r} and now scores {entry.rescored!r}")
    for note in dict.fromkeys(notes):
        warn(note)


def stopped_disks(target: Target, given: tuple[Path, ...]) -> list[Path]:
    """The folders to read in place of asking the ring, if any."""
    if not given and (folder := target.stopped_folder()):
        return folder.all_data()
    return list(given)


def _about(average: Averaged) -> str:
    figures = average.metrics | {name: average.assessment[name] for name in ("test_mse", "test_skill")}
    lines = [f"  {name:<28} {value:.6g}" for name, value in figures.items()]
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
