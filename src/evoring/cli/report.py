"""`evoring report`, which draws a search on one page that works offline."""

import os
from pathlib import Path

from evoring.cli.export import Disks, refuse_if_unread, stopped_source
from evoring.cli.target import ANY, Json, Partial, RunFile, Target, offering_partial
from evoring.model.errors import InvalidInput
from evoring.results.history import write_whole
from evoring.results.report import report_of_ring, report_of_seal
from evoring.system.terminal import print_json, say, warn
from evoring.web.dashboard import offline_page


def report(
    run_file: RunFile = None,
    /,
    *,
    out: Path,
    data: Disks = (),
    partial: Partial = False,
    target: Target = ANY,
    json: Json = False,
) -> None:
    """
    Parameters
    ----------
    out
        A new file, FILE.html.
    """
    if out.suffix != ".html":
        raise InvalidInput(f"--out must end in .html, not {out.name!r}")
    if os.path.lexists(out):
        raise InvalidInput(f"{out} exists, and a report never replaces anything; give another --out")
    run = target.load_run(run_file)
    with stopped_source(run, target, data, partial) as source:
        found = report_of_seal(run, source) if source else None
    refuse_if_unread(source, partial)
    if found is None:
        with target.connect(run_file) as client, offering_partial(client):
            found = report_of_ring(client, partial)
    write_whole(out, lambda path: path.write_bytes(offline_page(found)))
    sampled = len(found.sample.points)
    if json:
        print_json({"path": str(out), "evaluations": found.evaluations, "sampled": sampled, "notes": found.notes})
    else:
        say(f"Wrote {out}, with {sampled:,} results of {found.evaluations:,} evaluations.")
    for note in found.notes:
        warn(note)
