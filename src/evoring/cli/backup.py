"""`evoring backup` and `evoring restore`."""

from pathlib import Path

from evoring.cli import words
from evoring.cli.export import Disks, stopped_source
from evoring.cli.target import ANY, Json, RunFile, Target
from evoring.model.errors import Unsure
from evoring.results.backup import taking
from evoring.results.backup.folder import WHOLE
from evoring.results.backup.writer import writing
from evoring.system.terminal import print_json, say, warn

PATIENCE_S = 60.0


def backup(
    run_file: RunFile = None, /, *, out: Path, data: Disks = (), target: Target = ANY, json: Json = False
) -> None:
    """
    Parameters
    ----------
    out
        A new folder, or that of an earlier backup of this run, to which only what is new is added.
    """
    run = target.load_run(run_file)
    with stopped_source(run, target, data) as source, writing(out, run) as writer:
        for damage in writer.damaged.values():
            warn(f"{damage}, so what it held is copied again")
        if source:
            seal, lacks = taking.from_stopped(source, writer)
        else:
            with target.connect(run_file, usual_wait_s=10.0) as client:
                seal, lacks = taking.from_ring(client, writer, PATIENCE_S if target.wait is None else target.wait, warn)
        seal = writer.commit(seal, lacks).seal
    entries, evaluations = len(seal.scores(seal.entries())), seal.progress.totals.evaluations
    if json:
        counts = {"results": len(seal.results), "entries": entries, "evaluations": evaluations}
        print_json(
            {"path": str(out), **counts, "added_bytes": writer.added_bytes, "unread": seal.unread, "lacks": lacks}
        )
    else:
        say(
            f"Wrote {out}: {len(seal.results):,} results, of which {entries:,} are entries, and the history of "
            f"{evaluations:,} evaluations. It added {writer.added_bytes / 1e6:,.1f} MB."
        )
    if lacks:
        kept = ". The last whole backup is kept beside it" * (out / WHOLE).exists()
        raise Unsure(f"the backup is incomplete: {'; '.join(lacks)}{kept}")
    if seal.unread:
        warn(
            f"{words.named(seal.unread)} could not be read. Every acknowledged entry is in the backup, but their "
            "islands and history come from copies, which may lack some"
        )
