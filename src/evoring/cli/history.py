"""`evoring history` and `evoring failures`."""

import textwrap
import time
from pathlib import Path

from evoring.cli import words
from evoring.cli.export import Disks, refuse_if_unread, stopped_source
from evoring.cli.target import ANY, Json, Partial, RunFile, Target, offering_partial
from evoring.model.errors import Unsure
from evoring.model.views import Failure
from evoring.results.history import failures_of, history_of, write_history, write_whole, writer_for
from evoring.system.terminal import as_json, print_json, say, warn

PEERS_SHOWN = 5
STRUCTURE_SHOWN = 2000  # characters


def history(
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
        A new file, FILE.csv or FILE.parquet.
    """
    run, write = target.load_run(run_file), writer_for(out)
    with stopped_source(run, target, data, partial) as source:
        stopped = source and history_of(run, source)
    if source and stopped:

        def write_all(draft: Path) -> None:
            write(found, draft)
            refuse_if_unread(source, partial)

        found = stopped
        write_whole(out, write_all)
        read, peers = source.seal.read, len(source.seal.members)
        lacks = [f"incomplete: the disks of {read} of {peers} peers were read"] * (read < peers)
    else:
        with target.connect(run_file) as client, offering_partial(client):
            lack = next((each for each in client.status(member=True).obstacles if each.kind == "no_majority"), None)
            if lack and not partial:
                raise Unsure(f"{lack.message} {lack.remedy}")
            write_history(found := client.history(), write, out)
        lacks = ["incomplete: only the peers in reach were read"] * bool(lack)
    notes = [*found.notes, *(f"{each}, and the count is theirs too" for each in lacks)]
    if json:
        print_json({"path": str(out), "rows": found.rows, "missing": found.missing, "notes": notes})
    else:
        missing = f"{found.missing:,} are missing" if found.missing else "none is known to be missing"
        others = f" and {found.rows - found.evaluations:,} other rows" * (found.rows > found.evaluations)
        say(f"Wrote {out}: {found.evaluations:,} evaluations{others}; {missing}.")
    for note in notes:
        warn(note)


def failures(run_file: RunFile = None, /, *, data: Disks = (), target: Target = ANY, json: Json = False) -> None:
    with stopped_source(target.load_run(run_file), target, data) as source:
        found = failures_of(source) if source else None
    if found is None:
        with target.connect(run_file) as client:
            found = client.failures()
    print_json(found) if json else say("\n\n".join(map(_described, found.causes)) or "No failure is known.")
    if found.unreachable:
        warn(f"the failures of {words.named(found.unreachable)} could not be read, and are not counted")
    if found.uncounted:
        warn(f"{found.uncounted:,} more evaluations failed; their causes are on a disk that was lost or not read")


def _described(failure: Failure) -> str:
    worst = sorted(failure.peers.items(), key=lambda item: -item[1])[:PEERS_SHOWN]
    where = words.named(sorted(failure.peers))
    if len(worst) > 1:
        where += f" ({', '.join(f'{count:,} on {peer}' for peer, count in worst)})"
    ago = words.duration(max(0.0, time.time() - failure.time))
    lines = [f"On {where}; the last {ago} ago"]
    if failure.vain_tries:
        lines.append(f"{failure.vain_tries:,} of these were blamed on the machine, and spent no budget")
    if failure.id:
        structure = "" if failure.structure is None else as_json(failure.structure)
        lines.append(f"Example {failure.id} {structure[:STRUCTURE_SHOWN]}{'...' * (len(structure) > STRUCTURE_SHOWN)}")
    details = textwrap.indent("\n".join([*lines, failure.traceback]).rstrip(), "  ")
    similar = " (or a similar message)" * failure.varied
    return f"{failure.count + failure.vain_tries:,} x {failure.error}{similar}\n{details}"
