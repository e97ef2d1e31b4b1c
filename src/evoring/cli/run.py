"""`evoring run`, which starts or resumes a whole search on this machine."""

import time
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter, validators
from msgspec.structs import replace

from evoring.cli import fork, words
from evoring.cli.board import Board
from evoring.cli.init import new_run, warn_of_edits, write_new_run
from evoring.cli.launch import Port
from evoring.cli.reading import repeat_assumptions
from evoring.client import Client, dashboard_link
from evoring.evaluate.checks.hashing import lacks_hashes
from evoring.evaluate.checks.memory import recall
from evoring.evaluate.checks.state import DIFFERS, Passes, Standing
from evoring.evaluate.watch.working_folder import HELD
from evoring.host.footprint import describe, fitted
from evoring.launch import resume, succession
from evoring.launch.addresses import address
from evoring.launch.creation import create_run
from evoring.launch.folder import RingFolder
from evoring.launch.hosting import CLOSED, Listening
from evoring.launch.local import LocalRing, Moved
from evoring.launch.share import local_peers, room_for
from evoring.launch.supervisor import Plan, Rescored, Supervisor
from evoring.model.causes import almost_all_failed
from evoring.model.errors import EvoringError, InvalidInput, NotFound, Unsure
from evoring.model.files import load_run_as_written, settings_in, write_run
from evoring.model.health import health
from evoring.model.search import ArchiveSettings, IslandSettings, ProblemSettings, Run, Search, StopRules
from evoring.model.views import Status
from evoring.model.vitals import ALL_FAIL
from evoring.results import gathered
from evoring.results.backup.mark import refuse_as_a_ring
from evoring.results.finished import FinishedRing
from evoring.results.fork.folders import remember, remembered
from evoring.results.violations import nothing_feasible
from evoring.system.terminal import say, warn

# About a minute on two cores.
BUILT_IN = Search(
    problem=ProblemSettings(options={"cost_s": 0.2}),
    islands=IslandSettings(count=1, population=8, draw_every=10),
    archive=ArchiveSettings(size=20),
    stop=StopRules(evaluations=320),
)
BUILT_IN_PEERS = 4
HOLD_S = 20.0
QUIET_START_S = 5.0
SERVING_LOOK_S = 1.0


def run(
    search_file: Path | None = None,
    /,
    *,
    peers: int | None = None,
    dir: Path = Path("runs/default"),
    evaluators: Annotated[int, Parameter(validator=validators.Number(gte=1))] = 1,
    # Keeps the dashboard and the API up after the finish; there is no gain to measure. It is off so that a script goes
    # on. Turn it on to look at a short run. See journal/launcher.md.
    keep_serving: bool = False,
    old: fork.Old = None,
    listen: str | None = None,
    invitation: Path | None = None,
    port: Port = 0,
    http_port: Port = 0,
) -> None:
    """
    Parameters
    ----------
    search_file
        The search. Without one: the run that the folder holds, or else a short built-in pitch search.
    peers
        How many peers. Default: one for each core and at least 3; 4 for the built-in search.
    dir
        The ring's folder. If it holds a run, that run is resumed.
    evaluators
        Evaluator processes for each peer.
    keep_serving
        After the finish, keep the peers up for clients and the dashboard, until Ctrl-C.
    old
        Fork the ring in this folder: begin with its results. The file may then be one that `evoring fork` wrote.
    listen
        HOST:PORT at which other machines reach the first peer here. They may then `evoring join` the ring.
    invitation
        Where to keep the file that they need. Default: invitation.toml in the ring's folder.
    port
        Without --listen: the first peer's port on loopback. The next ones count up. Default: free ports.
    http_port
        Likewise for clients, the dashboard and machines that fetch the project.
    """
    folder, listening = RingFolder(dir), Listening.of(listen, invitation, port, http_port)
    refuse_as_a_ring(dir)
    search = fork.search_in(search_file, old, folder)
    if folder.launched.exists():  # its other peers would be started a second time
        owner = "up" if folder.fleet.exists() else "launch"
        raise InvalidInput(f"{dir} belongs to `evoring {owner}`, whose ring may span machines; resume it with that")
    succession.advance(folder, warn, waits=False)
    resuming = folder.run_file.exists()
    if resuming:
        the_run = _resume(folder, search, search_file, peers, evaluators)
    else:
        forked = old and fork.for_local_ring(search_file, old, folder, peers, listens=bool(listen))
        the_run = _create(folder, forked or search, search_file, peers, evaluators)
    if search and search.problem.isolated is None:  # `init` or an earlier file has chosen, or nobody
        search = replace(search, problem=replace(search.problem, isolated=the_run.problem.isolated))
    remember(the_run, None if the_run.rescorings else old, folder)
    plan = _plan(folder, the_run, evaluators)
    with folder.claim(plan.peers or [0]):
        if search and resume.apply_edits(folder, the_run, search) and folder.any_running():
            warn(resume.STILL_RUNNING)
        while True:
            with suppress(Rescored):
                return _run(listening.applied_to(plan), the_run, search, resuming, keep_serving, listening)
            succession.advance(folder, warn, waits=True)
            the_run, search, resuming = folder.load_run(), None, True
            plan = _plan(folder, the_run, evaluators)


def _run(
    plan: Plan, the_run: Run, search: Search | None, resuming: bool, keep_serving: bool, listening: Listening
) -> None:
    folder = plan.folder
    if not isinstance(search, Run):  # whose own [reference] counts
        _record_hashes(folder)
    if resuming:
        repeat_assumptions(folder.load_run().problem)
        warn_of_edits(the_run)
    has_same_rules = not search or not (told := resume.told(folder)) or told.stop == search.stop
    ended = resuming and has_same_rules and not folder.any_running() and FinishedRing.open(the_run, folder)
    say(f"{'Resuming the' if resuming else 'Starting a'} ring of {len(plan.peers)} in {folder.path}. Ctrl-C pauses it.")
    if not resuming:
        say(describe(the_run, plan.evaluators))
    for warning in room_for(the_run, folder, plan.peers, plan.evaluators):
        warn(warning)
    try:
        _see_through(plan, the_run, search.stop if search else None, keep_serving, listening=listening)
    except Moved as news:
        warn(str(news))
    if ended:
        say(f"The run in {folder.path} had finished before. `evoring continue --dir {folder.path}` takes it further.")


def go_on(folder: RingFolder, changes: Mapping[str, float | None], evaluators: int) -> StopRules:
    """Start the peers of a finished ring, continue the run and see it through. Gives the rules that ended it."""
    the_run = folder.load_run()
    plan = _plan(folder, the_run, evaluators)
    with folder.claim(plan.peers):
        _record_hashes(folder)
        warn_of_edits(the_run)
        say(f"Continuing the ring of {len(plan.peers)} in {folder.path}. Ctrl-C pauses it.")
        return _see_through(plan, the_run, None, keep_serving=False, changes=changes).stop


def as_fitted(search: Search, file: Path | None, run: Run) -> Search:
    """The defaults that were fitted as the run began are no change to its search."""
    for name, value in fitted(replace(run, islands=search.islands, archive=search.archive), settings_in(file)).items():
        section, key = name.split(".")
        if getattr(getattr(run, section), key) == value:
            search = replace(search, **{section: replace(getattr(search, section), **{key: value})})
    return search


def _record_hashes(folder: RingFolder) -> None:
    """A run that has become noisy may have none. All its peers are here, so this machine's are the run's."""
    if lacks_hashes(run := folder.load_run()):
        from evoring.results.reference import with_reference

        write_run(replace(run, reference=with_reference(run).reference), folder.run_file, update=True)


def _plan(folder: RingFolder, run: Run, evaluators: int) -> Plan:
    if run.fork.run_id and not remembered(folder):
        raise InvalidInput(f"the run in {folder.path} is a fork; give --from, with the old run's folder")
    return Plan(folder, run.run_id, folder.remaining(run), evaluators=evaluators, is_local=True)


def _resume(folder: RingFolder, search: Search | None, file: Path | None, peers: int | None, evaluators: int) -> Run:
    the_run = folder.load_run()
    if the_run.fork.restores and not the_run.peers and not folder.all_data():  # it has no size until it first runs
        the_run = replace(the_run, peers=create_run(the_run, peers, {}).peers or local_peers(the_run))
        room_for(the_run, folder, list(range(the_run.peers)), evaluators)
        write_run(replace(load_run_as_written(folder.run_file), peers=the_run.peers), folder.run_file, update=True)
    resume.refuse_changes(folder, the_run, search and as_fitted(search, file, the_run), peers)
    return the_run


def _create(folder: RingFolder, search: Search | None, file: Path | None, peers: int | None, evaluators: int) -> Run:
    if folder.memory.exists() or folder.all_whereabouts():
        raise InvalidInput(
            f"{folder.path} holds peers but not their {folder.run_file.name}; restore it or give a new --dir"
        )
    if peers is None:
        peers = local_peers(search) if search else BUILT_IN_PEERS
    created = search if isinstance(search, Run) else new_run(search or BUILT_IN, peers, file=file)
    room_for(created, folder, list(range(created.peers)), evaluators)  # refused before there is a run to resume
    folder.create()
    write_new_run(created, folder.run_file)
    return created


def _see_through(
    plan: Plan,
    the_run: Run,
    stop: StopRules | None,
    keep_serving: bool,
    changes: Mapping[str, float | None] | None = None,
    listening: Listening = CLOSED,
) -> Status:
    supervisor = Supervisor(plan, warn, say)
    ring, was_refused = LocalRing(plan.folder, the_run, supervisor, warn, listening), _is_any_refused(plan.folder)
    try:
        with supervisor.running(), succession.watching(plan.folder, supervisor, warn):
            with Board() as board:
                progress = _Progress(board, supervisor, listening.is_open)
                try:
                    ring.follow(stop, progress.show, progress.wait, changes)
                except _HeldTooLong as hold:
                    raise InvalidInput(str(hold)) from None
            with ring.connect(patience_s=30.0) as client:
                if gathered.is_needed(plan.folder, client):
                    gathered.gather(client, plan.folder, warn)
                status = client.status()
                try:
                    _conclude(client, status, plan.folder)
                except EvoringError as error:
                    if not keep_serving:
                        raise
                    warn(str(error))
                if keep_serving:
                    say(f"Serving until Ctrl-C: {dashboard_link(the_run, client.address)}")
                    _serve(ring, supervisor, plan.folder, status)
    except KeyboardInterrupt:
        options = f"--dir {plan.folder.path}" + f" --listen {address(plan.host, plan.port)}" * listening.is_open
        say(f"The peers have stopped. `evoring run {options}` starts them again where they were.")
        raise
    if _is_any_refused(plan.folder) and not was_refused:  # a short run can finish before such a peer exits
        raise InvalidInput(f"{DIFFERS}, so scores may be wrong. `evoring failures --dir {plan.folder.path}` says how")
    return status


def _serve(ring: LocalRing, supervisor: Supervisor, folder: RingFolder, last: Status) -> None:
    """A client may continue the run meanwhile, and each later finish is gathered too."""
    while not supervisor.idle.wait(SERVING_LOOK_S if folder.contacts_file.exists() else None):
        with suppress(Unsure), ring.connect() as client:
            status = client.status()
            is_new = last.state != "finished" or status.evaluations > last.evaluations
            is_new = is_new or status.settings != last.settings or gathered.lacks_a_leader(folder, client)
            if status.state == "finished" and is_new and gathered.is_needed(folder, client):
                gathered.gather(client, folder, warn)
            last = status


def _is_any_refused(folder: RingFolder) -> bool:
    return any(recall(data, Passes).standing == Standing.REFUSED for data in folder.all_data())


class _HeldTooLong(Exception):
    """It is no error of ours yet, since `LocalRing.follow` waits for those to pass."""


class _Progress:
    def __init__(self, board: Board, supervisor: Supervisor, has_joiners: bool) -> None:
        self._supervisor = supervisor
        self._board, self._has_joiners = board, has_joiners  # those go on in their own copies
        self._evaluations, self._moved = 0, time.monotonic()
        self._linked = False
        self._answered = time.monotonic()

    def show(self, client: Client, status: Status) -> None:
        self._answered = time.monotonic()
        if not self._linked:
            self._linked = True
            say(f"Dashboard: {dashboard_link(client.run, client.address)}")
        self._board.show(client, status)
        self._end_a_long_hold(status)

    def _end_a_long_hold(self, status: Status) -> None:
        """Peers wait for ever for an edit to be undone, but nobody may be watching this command."""
        cause = status.failure_causes[0].error if status.failure_causes else ""
        failing = {peer for each in status.obstacles if each.message == ALL_FAIL for peer in each.peers}
        if HELD not in cause or not failing or self._has_joiners or status.evaluations != self._evaluations:
            self._evaluations, self._moved = status.evaluations, time.monotonic()
        elif time.monotonic() - self._moved > HOLD_S:
            raise _HeldTooLong(
                f"{cause.partition('. ')[0]}. So the run stops, with nothing lost. `evoring failures` has the remedy, "
                "and the same command then resumes"
            )

    def _end_a_held_start(self) -> None:
        """Peers whose first check is held form no ring, so only their events show it."""
        cause = ""
        for failures in self._supervisor.last_failures():
            if not failures or failures[0].time - failures[-1].time < HOLD_S or HELD not in failures[0].error:
                return
            cause = failures[0].error
        if cause:
            raise _HeldTooLong(f"{cause}. The run stops, with nothing lost, and the same command then resumes")

    def wait(self, reason: str) -> None:
        if time.monotonic() - self._answered > HOLD_S and not self._has_joiners:
            self._end_a_held_start()
        if time.monotonic() - self._answered > QUIET_START_S:
            self._board.show_text(f"Waiting for the peers ({reason})")


def _conclude(client: Client, status: Status, folder: RingFolder) -> None:
    say(f"{health(status).headline} {words.progress(status)}.")
    if causes := words.failures(status):
        say(f"Failures   {causes}\n{'':<11}`evoring failures --dir {folder.path}` has the tracebacks.")
    for each in (each for each in status.obstacles if each.kind in ("not_imported", "left_out", "mixed_scores")):
        warn(f"{each.message} {each.remedy}")
    if losses := words.losses(status, client.ring().members):
        warn(f"during the run, {losses}")
    try:
        if client.run.problem.noisy:
            answer = f"The winner:\n{words.winner(client.winner())}"
        else:
            answer = f"The best candidate:\n{words.candidate(client.get(client.best().id))}"
    except NotFound:
        raise EvoringError(nothing_feasible(client.history()) or "no evaluation gave a fitness") from None
    say(f"\n{answer}\n\n`evoring export --dir {folder.path}` writes the results.")
    for kind in ["front"] * (len(client.run.problem.objectives) > 1) + ["niches"] * bool(client.run.problem.niches):
        say(f"`evoring {kind} --dir {folder.path}` lists the {kind}.")
    if reason := almost_all_failed(status.evaluations, status.failures):
        raise EvoringError(reason)
