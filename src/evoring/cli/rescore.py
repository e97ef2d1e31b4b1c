"""`evoring update --rescore`, which forks a fleet's run in place. See journal/fleets.md.

The fork has the old run's keys, so clients' files stay good, and another id, so peers of the two never talk. It
replaces the folder's run file in one step, just before the hosts stop. From then on any `up` completes the change.
"""

import os
import secrets
from pathlib import Path

from msgspec.structs import replace

from evoring.cli import up, words
from evoring.cli.fork import forked
from evoring.client import Client
from evoring.evaluate.project import snapshot
from evoring.fleet.hosts import Fleet, read_hosts, recall, remember
from evoring.launch import resume
from evoring.launch.folder import RingFolder
from evoring.model.errors import Conflict
from evoring.model.files import load_run, load_search, write_run
from evoring.model.search import Run, configured
from evoring.model.syncing import sync_name
from evoring.model.views import Status
from evoring.system.terminal import say


def rescore(folder: RingFolder, top: int | None) -> None:
    with up.alone_in(folder):
        fleet = recall(folder)
        listed = read_hosts(Path(fleet.hosts_file))
        if fleet.rescoring == folder.load_run().run_id:
            say("The last `update --rescore` was cut short, so this completes it.")
            failures = up.bring_up(folder, fleet, listed, up.PATIENCE_S)
        else:
            failures = up.bring_up(folder, fleet, listed, up.PATIENCE_S, _successor(folder, fleet, top))
        if len(failures) < len(listed):
            up.conclude(folder, None, listed)
    up.require_all(failures, "Their results are scored again once `evoring up` reaches them")


def _successor(folder: RingFolder, fleet: Fleet, top: int | None) -> up.Successor:
    written = folder.load_run()
    with Client(written, folder.contacts().http, patience_s=up.ANSWER_S) as client:
        status = client.status(member=True)
        if any(each.kind in ("importing", "not_imported") for each in status.obstacles):
            raise Conflict("the run is still importing an earlier one; wait until `evoring status` no longer says so")
        best = client.top(top).candidates if top else []
    old, file = configured(written, status.settings), Path(fleet.search_file)
    old = replace(old, folder=written.folder)
    search = up.ignoring(load_search(file), fleet, folder) if file.is_file() else written
    last_rules = (resume.told(folder) or written).stop  # of the search file
    file_rules = last_rules if search is written else search.stop
    rules = status.stop if file_rules == last_rules else file_rules
    run = forked(old, replace(search, stop=rules), None, None, file if file.is_file() else None, rescore=True)
    run = replace(run, secret=old.secret, api_token=old.api_token, certificate=old.certificate, run_id=_id_after(old))
    if top and len(best) == top:
        run = replace(run, fork=replace(run.fork, drop_below=best[-1].fitness * old.problem.sign))
    say(_cost(status, old, top if run.fork.drop_below is not None else None))
    snapshot.store(run, folder.path)
    (draft := folder.path / "next-run.toml").unlink(missing_ok=True)
    write_run(run, draft)
    snapshot.remove_draft(run)

    def commit() -> None:
        settings = {name: each for name, each in status.settings.items() if not name.startswith("fork.")}
        remember(folder, replace(recall(folder), rescoring=run.run_id, settings=settings, importer=""))
        resume.remember(folder, file_rules)
        (kept := folder.path / f"run-{old.run_id}.toml").unlink(missing_ok=True)
        os.link(folder.run_file, kept)
        folder.contacts_file.unlink(missing_ok=True)  # a host that is out of reach may still answer for the old run
        os.replace(draft, folder.run_file)
        sync_name(folder.run_file)

    return up.Successor(load_run(draft), commit)


def _id_after(old: Run) -> str:
    """The part before the dot names the keys, and the number after it orders the runs."""
    return f"{old.run_id.partition('.')[0]}.{old.rescorings + 1}.{secrets.token_hex(4)}"


def _cost(status: Status, old: Run, top: int | None) -> str:
    members = len(status.members) * old.islands.count * old.islands.population
    count = top or min(status.evaluations, members + status.leaders)
    rate = status.evaluations_per_minute
    time = f", or {words.duration(60 * count / rate)} at the present speed" if rate else ""
    which = (
        f"The best {top:,} results are scored again, and the rest dropped" if top else "Every result is scored again"
    )
    return f"{which}: about {count:,} evaluations{time}. The stop rules count anew, and those evaluations too."
