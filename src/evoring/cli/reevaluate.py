"""`evoring reevaluate`."""

from typing import Annotated

from cyclopts import Parameter, validators

from evoring.cli import words
from evoring.cli.export import Disks, collect, known_disks
from evoring.cli.present_code import with_present_code
from evoring.cli.target import ANY, Json, RunFile, Target
from evoring.model.search import configured
from evoring.results import reevaluate as reevaluation
from evoring.system.terminal import print_json, say, warn

Positive = Parameter(validator=validators.Number(gte=1))


def reevaluate(
    run_file: RunFile = None,
    /,
    *,
    evaluations: Annotated[int, Positive] = 400,
    workers: Annotated[int | None, Positive] = None,
    data: Disks = (),
    target: Target = ANY,
    json: Json = False,
) -> None:
    """
    Parameters
    ----------
    evaluations
        The most to make, on this machine. The more there are, the more leaders take part.
    workers
        How many run at once. Default: as many as fill the cores.
    """
    target = target.bound_to(run := target.load_run(run_file))
    collected = collect(run_file, target, data, reevaluation.leaders_with_weights(run))
    run = configured(run, collected.settings)
    run = with_present_code(run, run_file, target, data, collected.candidates)
    ranking = reevaluation.reevaluate(run, collected.candidates, evaluations, workers, warn, known_disks(target, data))
    print_json({"reevaluated": ranking}) if json else say(words.reevaluated(ranking))
    for note in collected.notes:
        warn(note)
