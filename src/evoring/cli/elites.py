"""`evoring front` and `evoring niches`, which list the Pareto front and the best of each niche."""

from evoring.cli.export import Disks, refuse_if_unread, stopped_source
from evoring.cli.target import ANY, Json, Partial, RunFile, Target, offering_partial
from evoring.model.elites import Kind
from evoring.results.elites import doubts_about, elites_of
from evoring.system.terminal import print_json, say, warn


def front(
    run_file: RunFile = None, /, *, data: Disks = (), partial: Partial = False, target: Target = ANY, json: Json = False
) -> None:
    _list("front", run_file, data, partial, target, json)


def niches(
    run_file: RunFile = None, /, *, data: Disks = (), partial: Partial = False, target: Target = ANY, json: Json = False
) -> None:
    _list("niches", run_file, data, partial, target, json)


def _list(kind: Kind, run_file: RunFile, data: Disks, partial: bool, target: Target, json: bool) -> None:
    run = target.load_run(run_file)
    with stopped_source(run, target, data, partial) as source:
        found = elites_of(run, source, kind) if source else None
    refuse_if_unread(source, partial)
    if found is None:
        with target.connect(run_file) as client, offering_partial(client):
            found = (client.front if kind == "front" else client.niches)(partial=partial)
            run = client.answering_run()
    if json:
        print_json(found)
        return
    is_front, names = kind == "front", list(run.problem.objectives) or ["fitness"]
    members = found.candidates if is_front else sorted(found.candidates, key=lambda each: each.niche)
    rows = [["rank" if is_front else "niche", "id", *names]]
    for rank, each in enumerate(members, 1):
        place = str(rank) if is_front else ",".join(map(str, each.niche))
        rows.append([place, each.id, *map(repr, each.objectives or [each.fitness])])
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    table = "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)
    say(table if members else "There is no feasible result.")
    for doubt in doubts_about(found):
        warn(doubt)
