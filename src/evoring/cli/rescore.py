"""`evoring update --rescore`, which forks a run in place. See journal/fleets.md.

The fork has the old run's keys, so clients' files stay good, and another id, so peers of the two never talk. In a fleet
it replaces the folder's run file in one step, just before the hosts stop, and any `up` then completes the change. Any
other ring's launchers follow a signed word.
"""

import itertools
import os
import secrets
import time
from collections.abc import Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Self

import msgspec
from msgspec.structs import replace

from evoring.cli import up, words
from evoring.cli.fork import forked
from evoring.cli.target import USUAL_WAIT_S, RunFile, Target
from evoring.client import Client
from evoring.evaluate.project import snapshot, updates
from evoring.evaluate.project.edits import new_imports
from evoring.evaluate.project.packages import with_packages
from evoring.fleet.hosts import Fleet, read_hosts, recall, remember
from evoring.fleet.rollout import STRAGGLERS_S
from evoring.launch import resume, succession
from evoring.launch.folder import RingFolder
from evoring.launch.uptake import ANSWER_S, PAUSE_S, THREADS, Uptake
from evoring.model.errors import Conflict, EvoringError, InvalidInput, Unsure
from evoring.model.files import STORE, load_run, load_search, write_private, write_run
from evoring.model.search import Run, Search, StopRules, configured
from evoring.model.syncing import sync_name
from evoring.model.views import Member, Status
from evoring.system.terminal import say
from evoring.web.project import word_name

NO_OPERATOR = "this run has no operator's key, so its snapshot cannot change; `evoring fork` the run"
CUT_SHORT = "The last `update --rescore` was cut short, so this completes it."
PATIENCE_S = 45.0  # for the first peer to come over


class _Unfinished(msgspec.Struct, frozen=True):
    """What the old ring can no longer be asked."""

    addresses: dict[int, str]  # of its members
    down: list[int]

    @classmethod
    def of(cls, members: Iterable[Member]) -> Self:
        staying = [each for each in members if not each.retired]
        return cls({each.id: each.http or "" for each in staying}, [each.id for each in staying if not each.up])


def rescore_ring(run_file: RunFile, target: Target, top: int | None, file: Path | None) -> None:
    if not (run := succession.latest(target.load_run(run_file))).operator or run.problem.is_a_call:
        raise InvalidInput("a search by `minimize` goes on only in its caller" if run.operator else NO_OPERATOR)
    updates.key_of(run)
    if _note_of(run).exists():
        say(CUT_SHORT)
    else:
        with target.bound_to(run).connect(run_file, USUAL_WAIT_S) as client:
            status, members = client.status(member=True), client.ring(member=True).members
            run = updates.sharing(run, sorted({each for use in Uptake(client).uses.values() for each in use.folders}))
            rules = resume.last_rules(folder := RingFolder(Path(run.folder)), run)
            search = load_search(file) if file else replace(run, stop=rules)
            new = _next_run(run, client, status, search, rules, file, top)
        note = _Unfinished.of(members)
        Path(run.folder, STORE).mkdir(0o700, exist_ok=True)
        write_private(_note_of(replace(new, folder=run.folder)), msgspec.json.encode(note), overwrite=True)
        succession.announce(run, new)
        snapshot.remove_draft(new)
        if resume.told(folder):
            resume.remember(folder, search.stop)
        run = succession.latest(run)
    note = msgspec.json.decode(_note_of(run).read_bytes(), type=_Unfinished)
    if not (arrived := _await_the_peers(run, note, PATIENCE_S if target.wait is None else target.wait)):
        raise Unsure(
            "the new run is stored, but no peer has gone over to it. See what their launchers say. If none shares "
            f"{Path(run.folder, STORE)}, copy that beside the run file of one. Then repeat this command"
        )
    with Client(run, list(arrived.values()), patience_s=PATIENCE_S) as client:
        client.folder = Path(run.folder)
        _start(client, len(arrived))
        client.status(member=True)
        _note_of(run).unlink()
        say(f"The ring goes on as run {run.run_id}. `evoring status` follows its import.")
    _require_all(note, arrived)


def _require_all(note: _Unfinished, arrived: Collection[int]) -> None:
    if missing := sorted(note.addresses.keys() - arrived):
        raise Unsure(f"of the old run, {words.named(missing)} did not come yet. Each follows once its launcher can")


def _start(client: Client, arrived: int) -> None:
    """A machine that has gone over may have died since. The others have stopped searching, so they go on without it."""
    if client.status().state == "waiting":
        try:
            client.start(arrived)
        except Unsure:
            client.start(client.status().up)


def _note_of(run: Run) -> Path:
    return Path(run.folder, STORE, f"unfinished-{run.run_id}.json")


def _await_the_peers(run: Run, note: _Unfinished, patience_s: float) -> dict[int, str]:
    """The addresses at which the new run answers, by the old ids."""

    def answers(peer: int) -> bool:
        with suppress(EvoringError), Client(run, note.addresses[peer], timeout_s=ANSWER_S) as client:
            return bool(client.this_peer())
        return False

    arrived, deadline = dict[int, str](), time.monotonic() + patience_s
    with ThreadPoolExecutor(THREADS) as threads:
        while note.addresses.keys() - {*arrived, *note.down} and time.monotonic() < deadline:
            time.sleep(PAUSE_S)
            asked = list(note.addresses.keys() - arrived.keys())
            for peer in itertools.compress(asked, threads.map(answers, asked)):
                arrived[peer], deadline = note.addresses[peer], time.monotonic() + STRAGGLERS_S
    return arrived


def rescore_fleet(folder: RingFolder, top: int | None, file: Path | None) -> None:
    with up.alone_in(folder):
        fleet = recall(folder)
        listed = read_hosts(Path(fleet.hosts_file))
        if fleet.rescoring == folder.load_run().run_id:
            say(CUT_SHORT)
            failures, joined = up.bring_up(folder, fleet, listed, up.PATIENCE_S), _Unfinished.of(())
        else:
            fleet = replace(fleet, search_file=str(file.resolve(strict=True))) if file else fleet
            successor, joined = _successor(folder, fleet, {each.name for each in listed}, top)
            failures = up.bring_up(folder, fleet, listed, up.PATIENCE_S, successor)
        if len(failures) < len(listed):
            up.conclude(folder, None, listed)
    up.require_all(failures, "Their results are scored again once `evoring up` reaches them")
    _require_all(joined, _await_the_peers(folder.load_run(), joined, PATIENCE_S))


def _successor(folder: RingFolder, fleet: Fleet, listed: set[str], top: int | None) -> tuple[up.Successor, _Unfinished]:
    """Also gives the members that are on no listed host. They follow the signed word, which the hosts then serve."""
    old, file = folder.load_run(), Path(fleet.search_file) if os.path.isfile(fleet.search_file) else None
    with Client(old, folder.contacts().http, patience_s=up.ANSWER_S).bind(old.run_id) as client:
        status, last_rules = client.status(member=True), resume.last_rules(folder, old)
        hosts = {each.address for each in fleet.hosts if each.name in listed}
        joined = _Unfinished.of(each for each in client.ring(member=True).members if each.host not in hosts)
        if joined.addresses:
            updates.key_of(old)
        search = up.ignoring(load_search(file), fleet, folder) if file else replace(old, stop=last_rules)
        run = _next_run(old, client, status, search, last_rules, file, top)
    snapshot.store(run, folder.path)
    (draft := folder.path / "next-run.toml").unlink(missing_ok=True)
    write_run(run, draft)
    snapshot.remove_draft(run)

    def commit() -> None:
        remember(folder, replace(recall(folder), rescoring=run.run_id, importer="", modules={}))
        (folder.path / STORE / word_name(old.run_id)).unlink(missing_ok=True)  # of a try that was cut short here
        if old.operator and old.operator == run.operator:
            succession.announce(old, load_run(draft))
        resume.remember(folder, search.stop)
        (kept := folder.path / f"run-{old.run_id}.toml").unlink(missing_ok=True)
        os.link(folder.run_file, kept)
        folder.contacts_file.unlink(missing_ok=True)  # a host that is out of reach may still answer for the old run
        os.replace(draft, folder.run_file)
        sync_name(folder.run_file)

    return up.Successor(load_run(draft), commit), joined


def _next_run(
    written: Run, ring: Client, status: Status, search: Search, rules: StopRules, file: Path | None, top: int | None
) -> Run:
    """It says the cost. The ring's stop rules stay, unless the search's are no longer these `rules`."""
    if any(each.kind in ("importing", "not_imported") for each in status.obstacles):
        raise Conflict("the run is still importing an earlier one; wait until `evoring status` no longer says so")
    best, held = ring.top(top).candidates if top else [], ring.this_peer().archive_entries
    old = replace(configured(written, status.settings), folder=written.folder)
    stop = status.stop if search.stop == rules else search.stop
    run = forked(old, replace(search, stop=stop), old.peers or None, None, file, rescore=True)
    if run.problem.has_project:  # a machine that lacks one of them would fail the results that need it
        run = with_packages(run, new_imports(updates.latest(written), run))
    settings = {name: each for name, each in status.settings.items() if not name.startswith("fork.")}
    fork = replace(run.fork, settings=msgspec.json.encode(settings).decode())
    run = replace(run, fork=replace(fork, stop_as_written=None if search.stop == stop else search.stop))
    run = replace(run, secret=old.secret, api_token=old.api_token, certificate=old.certificate, run_id=_id_after(old))
    if top and len(best) == top:
        run = replace(run, fork=replace(run.fork, drop_below=best[-1].fitness * old.problem.sign))
    say(_cost(status, held, old, top if run.fork.drop_below is not None else None))
    return run


def _id_after(old: Run) -> str:
    """The part before the dot names the keys, and the number after it orders the runs."""
    return f"{old.run_id.partition('.')[0]}.{old.rescorings + 1}.{secrets.token_hex(4)}"


def _cost(status: Status, held: int, old: Run, top: int | None) -> str:
    """One peer has `held` so many entries, and the others about as many."""
    entries = max(status.leaders, held * len(status.members) // max(1, status.copies))
    members = len(status.members) * old.islands.count * old.islands.population
    count = top or min(status.evaluations, members + entries)
    rate = status.evaluations_per_minute
    time = f", or {words.duration(60 * count / rate)} at the present speed" if rate else ""
    which = (
        f"The best {top:,} results are scored again, and the rest dropped" if top else "Every result is scored again"
    )
    return f"{which}: about {count:,} evaluations{time}. The stop rules count anew, and those evaluations too."
