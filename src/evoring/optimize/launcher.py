"""The process that runs a local ring for `minimize`, and stops it when its standard input closes.

So the ring ends cleanly however the caller does, and the caller's signal handlers, limits and threads stay its own.
"""

import fcntl
import itertools
import os
import re
import signal
import sys
import threading
import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import reduce
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.client import Client, dashboard_link
from evoring.evaluate.checks.baselines import first_draws
from evoring.evaluate.checks.clashes import CLASH, IF_NOISY, REMEDY
from evoring.evaluate.checks.memory import baseline_of, recall
from evoring.evaluate.checks.shifts import FLAGGED, SHIFTED
from evoring.evaluate.checks.state import ADVICE, DIFFERS, Tested
from evoring.evaluate.project.contents import file_clock_ns, some_of
from evoring.evaluate.project.snapshot import with_snapshot
from evoring.evaluate.workers.probe import check_identity
from evoring.host.folder import EVENTS, LAUNCHER_LOCK
from evoring.host.footprint import with_fitted
from evoring.launch import resume
from evoring.launch.creation import create_run
from evoring.launch.folder import RingFolder
from evoring.launch.local import LocalRing
from evoring.launch.supervisor import STOP_SIGNALS, Plan, Supervisor
from evoring.model.baseline import Baseline
from evoring.model.candidate import structure_id
from evoring.model.causes import cause_of
from evoring.model.errors import Conflict, EvoringError, InvalidInput, NoRoom, NotFound, Unsure
from evoring.model.export import Reevaluated
from evoring.model.files import write_private, write_run
from evoring.model.search import Reference, Run
from evoring.model.views import Status
from evoring.model.vitals import ALL_FAIL
from evoring.optimize import audits, outcome
from evoring.optimize.methods import randomness
from evoring.optimize.reports import EXIT_SAVED, Note, Opened, Progress, Refusal, Report, Request, Trial, Tried, aims_of
from evoring.optimize.resuming import additions, giving, inputs, keeping, reads, sameness
from evoring.optimize.resuming.identities import namesakes_of, voucher_for
from evoring.optimize.shipping import opening, packing
from evoring.peer.orders import Evaluated, Failed
from evoring.peer.winner.budget import SHORT_REPEATS
from evoring.results import gathered
from evoring.results.backup.mark import refuse_as_a_ring
from evoring.results.finished import FinishedRing
from evoring.results.fork import given
from evoring.results.reevaluate import evaluators, reevaluate

LOOK_S = 0.1
RECORDING_SHARE = 0.05  # of the launcher's time
OUTAGE_S, OUTAGE_TOLD_S = 1800.0, 3.0
CAUSES_SHOWN = 10
EVALUATIONS_PER_REPEAT = 10
LEAST_REPEATS = 8
_NOISY_ADVICE = "set `noisy = true` under [problem]", "pass `noisy=True` in the call"
_VERSION_ADVICE = ". If code or data changes without changing any score, give a version from the start"
_RESTORE_ADVICE = "during the search. No score from after that was kept: restore the data, and the same call resumes"
_OWN_FRAME = re.compile(rf'  File "{re.escape(str(Path(__file__).parents[1]))}/.*\n(    .*\n)*')

_folders: list[int] = []  # the descriptor of the one that is claimed


def main() -> None:
    if descriptor := os.environ.pop(packing.DESCRIPTOR, None):
        os.environ[packing.VARIABLE] = f"/proc/{os.getpid()}/fd/{descriptor}"
    try:
        _let_caller_interrupt()
        if line := sys.stdin.buffer.readline():
            threading.Thread(target=_stop_with_caller, daemon=True).start()
            request = msgspec.json.decode(line, type=Request)
            if request.trial:
                _try(request, request.trial)
            else:
                _open_and_search(request)
    except EvoringError as error:
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # the caller hangs up as soon as it has read this
        _send(Refusal(type(error).__name__, str(error).replace(*_NOISY_ADVICE)))
        sys.exit(1)
    except KeyboardInterrupt:
        sys.exit(EXIT_SAVED)


def _let_caller_interrupt() -> None:
    for number in STOP_SIGNALS:
        signal.signal(number, signal.default_int_handler)


def _stop_with_caller() -> None:
    os.read(sys.stdin.fileno(), 1)
    for descriptor in _folders:
        with suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.kill(os.getpid(), signal.SIGINT)


def _send(report: Report) -> None:
    with suppress(BrokenPipeError):  # the caller has died, and the peers must still be stopped
        os.write(sys.stdout.fileno(), msgspec.json.encode(report) + b"\n")


def _note(text: str) -> None:
    _send(Note(text))


def _note_of_peers(text: str) -> None:
    if "Resumed from this peer's own disk" not in text:  # the usual case, which `_search` has announced
        _note(text)


def _try(request: Request, trial: Trial) -> None:
    run = create_run(request.search, 1, request.identity)
    try:
        with evaluators(run, min(request.workers, trial.tries)) as evaluate:
            outputs = evaluate([(structure_id(trial.structure), trial.structure)] * trial.tries)
    except InvalidInput as error:  # the function could not be loaded
        _send(Tried([], str(error)))
        return
    errors = ["", *(each.error for each in outputs if isinstance(each, Failed))]
    _send(Tried([each.record.fitness for each in outputs if isinstance(each, Evaluated)], errors[-1]))


def _open_and_search(request: Request) -> None:
    """Unless the user named the folder, a changed function gets the next of NAME, NAME-2 and so on."""
    reason = doubt = ""
    for folder in _folders_for(request):
        if doubt and not folder.run_file.exists():
            break
        refuse_as_a_ring(folder.path)
        folder.create()
        with _claimed(folder):
            try:
                run = _resumed(folder, request) if folder.run_file.exists() else _created(folder, request, reason)
                with _recording_function(folder, request) as record:
                    before, _ = outcome.counts(folder)
                    with _giving(folder, run, request), _watching(record):
                        _search(folder, run, request)
                    audits.audit(folder, run, request, before, _note)
                    with _watching(record):
                        _reevaluate(folder, run, request)
                return
            except _Changed as change:
                reason, advice = change.args
                if request.is_named:
                    raise InvalidInput(f"{reason}. {advice}") from None
            except sameness.Undecided as why:
                doubt = (
                    f"evoring cannot tell whether {folder.path} holds the search of this function, as {why}. If that "
                    f'changes no score, pass version="{voucher_for(folder.load_run())}" to go on with it. Otherwise, '
                    "give a new dir"
                )
    raise InvalidInput(doubt)


def _folders_for(request: Request) -> Iterator[RingFolder]:
    """A search that has been given the request's points is its own, and so comes before one that has not."""
    if request.is_named:
        yield RingFolder(Path(request.dir))
        return
    held = list(map(RingFolder, namesakes_of(request.dir)))
    is_given = request.points or request.earlier
    yield from sorted(held, key=lambda each: giving.news(each, each.load_run(), request)) if is_given else held
    paths = (request.dir if number == 1 else f"{request.dir}-{number}" for number in itertools.count(1))
    yield from (folder for path in paths if (folder := RingFolder(Path(path))) not in held)


@contextmanager
def _giving(folder: RingFolder, run: Run, request: Request) -> Iterator[None]:
    """Only the ring knows whether other stop rules let it go on. If they do not, what it was given is taken back."""
    batches, has_news = given.read(folder.path), giving.news(folder, run, request)
    giving.give(folder, run, request, _note, bool(request.earlier) and _is_spent(folder, run, request))
    before = _state_of(folder) if resume.told(folder) and given.read(folder.path) != batches else None
    yield
    _let_caller_interrupt()
    if before and before == _state_of(folder):
        given.write(folder.path, batches)
        if has_news:
            raise _finished_without_them(folder)
        _note("the search has finished, and so has not taken those results in. To do that, let it go on for longer")


def _state_of(folder: RingFolder) -> tuple[int, list[str]]:
    with suppress(InvalidInput, NotFound):  # no peer has run, or nothing has succeeded
        result = outcome.stored(folder)
        return result.evaluations, [each.id for each in result.top]
    return outcome.counts(folder)[0], []


def _finished_without_them(folder: RingFolder) -> "_Changed":
    reason = f"the search in {folder.path} has finished without this start_from or these points"
    return _Changed(reason, "Raise the limit that ended it, or give a new dir")


@contextmanager
def _claimed(folder: RingFolder) -> Iterator[None]:
    """Waits for a launcher whose caller has gone, as its evaluations may take a while to save. Any other is refused.

    Such a launcher shows itself by a lock on the folder, which it takes before it begins to stop.
    """
    with ExitStack() as held:
        held.callback(os.close, descriptor := os.open(folder.path, os.O_RDONLY))
        try:
            held.enter_context(folder.claim([0]))
        except Conflict:
            with suppress(OSError):
                fcntl.flock(descriptor, fcntl.LOCK_SH)
                fcntl.flock(descriptor, fcntl.LOCK_UN)
            held.enter_context(folder.claim([0]))
        _folders.append(descriptor)
        held.callback(_folders.clear)
        yield


def _search(folder: RingFolder, run: Run, request: Request) -> None:
    stop, peers = request.search.stop, list(range(run.peers))
    evaluations, _ = outcome.counts(folder)
    _send(Opened(str(folder.path), evaluations))
    if _has_finished(folder, run, request):
        return
    randomness.skip(Path(request.scratch), evaluations)
    if evaluations:
        _note(f"resuming the search in {folder.path}, after {evaluations:,} evaluations")
    share = max(1, request.workers // run.peers)
    # Someone is waiting, so it has no patience with peers that refuse.
    plan = Plan(folder, run.run_id, folder.remaining(run), evaluators=share, patience_s=0.0, is_local=True)
    supervisor = Supervisor(request.listening.applied_to(plan), _note_of_peers, _ignore)
    with _showing_failures(folder, peers) as raise_a_clash, supervisor.running():
        ring = LocalRing(folder, run, supervisor, _note, request.listening)
        while True:
            try:
                ring.follow(stop, _Follower().show, raise_a_clash)
                break
            except NoRoom:
                _double_the_room(ring, run)
        with ring.connect(gathered.PATIENCE_S) as client:
            if gathered.is_needed(folder, client):
                gathered.gather(client, folder, _note, lambda: keeping.of_folder(folder))
    if run.problem.noisy and any(recall(each, Tested).unchecked for each in folder.all_data()):
        _note("no test for a shift could follow the last results, so a change of the function may have gone unseen")


def _has_finished(folder: RingFolder, run: Run, request: Request) -> bool:
    told = resume.told(folder)
    has_same_rules = told and told.stop == request.search.stop
    is_gathered = has_same_rules and gathered.is_whole(folder) and not gathered.has_gone_on(folder)
    return bool(has_same_rules and (is_gathered or FinishedRing.open(run, folder)))


def _double_the_room(ring: LocalRing, run: Run) -> None:
    """Each call leaves its leaders in the archive, and the caller has no setting for that."""
    with suppress(Unsure), ring.connect() as client:
        disk_mb = 2 * client.status().settings.get("archive.disk_mb", run.archive.disk_mb)
        client.configure({"archive.disk_mb": disk_mb})
        _note(f"the archive is full of earlier calls' results, so it may now take {disk_mb:,g} MB for each peer")


def _reevaluate(folder: RingFolder, run: Run, request: Request) -> None:
    """Once for each end of the search and each budget. By default, only if the ring had too little for a winner."""
    if request.reevaluations == 0 and not run.problem.noisy:
        return
    read = inputs.with_present_listings(outcome.saved_function(folder).read)
    result = outcome.stored(folder) if request.reevaluations != 0 else None
    baseline = baseline_of(run, folder.all_data())
    if result is None or (request.reevaluations is None and (result.has_a_winner or _is_cached(folder, run))):
        _require_unchanged(read)
        _note_failed_repeats(result.reevaluated if result else [])
        return
    share = result.evaluations // EVALUATIONS_PER_REPEAT  # each is a call of its own, also if there are batches
    budget = request.reevaluations or max(share // (run.problem.batch or 1), min(share, SHORT_REPEATS), LEAST_REPEATS)
    if (saved := outcome.saved_ranking(folder, result.evaluations)) is None or saved.budget != budget:
        _let_caller_interrupt()
        _note(f"evaluating the leaders {budget:,} more times, as the fitness is noisy")
        drafts = (first_draws(recall(each, Tested).draft) for each in folder.all_data())
        run = run.with_baseline(baseline if baseline.structure else reduce(Baseline.merged, drafts, baseline))
        ranking = reevaluate(run, result.top, budget, request.workers, _ignore)
        _require_unchanged(read)
        _note_failed_repeats(ranking)
        outcome.save_ranking(folder, outcome.Ranking(result.evaluations, budget, ranking))


def _is_cached(folder: RingFolder, run: Run) -> bool:
    with gathered.source_of(run, folder) as source:
        return source.seal.is_one_draw or baseline_of(run, folder.all_data()).is_cached


def _note_failed_repeats(ranking: list[Reevaluated]) -> None:
    if ranking and (failures := ranking[0].failures):
        _note(f"the best failed or was infeasible in {failures:,} of its repeats, which are not in its mean")


def _require_unchanged(read: dict[str, str]) -> None:
    if changed := sameness.in_words(inputs.changed(inputs.without_passing_files(read, {}, file_clock_ns()), "")):
        raise InvalidInput(f"{changed} {_RESTORE_ADVICE}")


@contextmanager
def _recording_function(folder: RingFolder, request: Request) -> Iterator[Callable[[], None]]:
    """What it gives saves the forks' news, which would be lost with their scratch folder in a power cut."""
    known, began_ns = outcome.saved_function(folder), file_clock_ns()
    prints = request.prints.after(known.prints) if request.prints else None
    known = replace(known, listings=additions.after_a_kill(known.scratch, known.listings))
    begun = outcome.Function(request.outline, {}, known.read, os.getcwd(), prints=prints, listings=known.listings)
    stamper, kinds, due = reads.Stamper(scratch := Path(request.scratch)), additions.new_kinds(scratch), 0.0
    stamper.add(stamps := reads.renewed(outcome.last_stamps(folder, known)))
    outcome.save_function(folder, replace(begun, stamps=stamps, scratch=request.scratch))

    def record() -> None:
        nonlocal due
        with suppress(OSError):
            os.utime(folder.path / LAUNCHER_LOCK)  # a sign of life
        if (now := time.monotonic()) >= due and stamper.look() | bool(kinds.texts()):
            with suppress(OSError):
                saved = outcome.saved_function(folder)
                listings = additions.after_a_kill(request.scratch, saved.listings)
                outcome.save_function(folder, replace(saved, listings=listings, stamps=saved.stamps | stamper.stamps))
            due = now + (time.monotonic() - now) / RECORDING_SHARE

    try:
        yield record
    finally:
        with suppress(OSError):  # a full disk must not hide what the peers make of it
            stamper.look()
            function = outcome.saved_function(folder)
            function.stamps |= reads.as_left(stamper.stamps, file_clock_ns())
            read = inputs.without_passing_files(function.read, known.read, began_ns)
            listings = additions.listings(Path(request.scratch), known.listings)
            patterns = additions.patterns(Path(request.scratch), listings, known.listings, known.patterns)
            outcome.save_function(
                folder, replace(function, read=read, listings=listings, patterns=patterns, scratch="")
            )


def _created(folder: RingFolder, request: Request, reason: str) -> Run:
    if folder.memory.exists() or folder.all_whereabouts():
        raise InvalidInput(f"{folder.path} holds peers but not their run.toml; restore it or give a new dir")
    if reason:
        _note(f"{reason}. Beginning anew in {folder.path}")
    elif not (request.is_named or request.earlier) and (other := sameness.last_relative(folder, request)):
        _note(f"{other}. Beginning anew in {folder.path}{_VERSION_ADVICE}")
    if request.prints and (unread := request.prints.unread):
        _note(f"{some_of(unread)} cannot be compared, so a later call evaluates all again, or asks you to vouch for it")
    if request.voucher and not request.earlier:
        _note(f'version="{request.voucher}" has no effect, as this is a new search')
    run = with_fitted(with_snapshot(create_run(request.search, request.peers or 1, request.identity)), (), _ignore)
    write_run(run := opening.with_shipment(folder, run, request, _note), folder.run_file)
    return run


class _Changed(Exception):
    """The folder cannot serve this call. The arguments are why, and what a user who has named it can do."""


def _resumed(folder: RingFolder, request: Request) -> Run:
    saved = folder.load_run()
    try:
        check_identity(request.identity, saved.identity)
    except InvalidInput as error:
        raise InvalidInput(f"{folder.path} holds another search, as {error}. Give a new dir{_VERSION_ADVICE}") from None
    if (aims := aims_of(saved.problem)) != aims_of(request.search.problem):
        had = " and ".join(aims) or "no objectives or niches"
        raise InvalidInput(f"{folder.path} holds a search with {had}. Give a new dir, and this one as start_from")
    if (direction := saved.problem.direction) != request.search.problem.direction:
        raise InvalidInput(f"{folder.path} holds a search in the other direction, to {direction}. Give a new dir")
    if folder.any_running():  # their launcher was killed, and took the function with it
        with Supervisor(Plan(folder, saved.run_id, folder.remaining(saved), is_local=True), _ignore, _ignore).running():
            pass
        _let_caller_interrupt()
    peers = saved.peers or request.peers or 1  # a restored run has none until it first runs
    run = with_snapshot(replace(saved, problem=request.search.problem, peers=peers))
    run = replace(run, reference=Reference(seconds=sameness.training_s(folder, run), baseline=saved.reference.baseline))
    if giving.news(folder, run, request) and _is_spent(folder, run, request):
        raise _finished_without_them(folder)
    if mixture := outcome.mixture(folder):
        raise _Changed(f"in {folder.path}, {mixture}", "Give a new dir")
    if difference := sameness.difference(folder, outcome.as_configured(folder, run), request, _note):
        reason = f"{folder.path} holds the search of another function: {difference}"
        raise _Changed(reason, f"Give a new dir{_VERSION_ADVICE}")
    (folder.path / outcome.DOUBT).unlink(missing_ok=True)
    if request.voucher == voucher_for(run) and not run.problem.noisy and (later := run.problem.objective_names[1:]):
        measured = tuple(dict.fromkeys((*(run.problem.measured or ()), *later)))  # or its peers would compare them
        run = replace(run, problem=replace(run.problem, measured=measured))
    if request.peers not in (None, run.peers):
        _note(f"the ring in {folder.path} keeps its number of peers, {run.peers}; they share the workers")
    if (run := opening.with_shipment(folder, run, request, _note)) != saved:
        write_run(run, folder.run_file, update=True)
    return run


def _is_spent(folder: RingFolder, run: Run, request: Request) -> bool:
    budget = request.search.stop.evaluations
    return _has_finished(folder, run, request) or bool(budget and budget <= outcome.counts(folder)[0])


def _ignore(_text: str) -> None:
    pass


def _mark_as_mixed(folder: RingFolder, reason: str) -> None:
    write_private(folder.path / outcome.MIXTURE, reason.encode(errors="replace"), overwrite=True)


class _Follower:
    def __init__(self) -> None:
        self._linked = self._has_told = self._has_advised = False
        self._began = time.monotonic()
        self._evaluations = 0
        self._outage_began: float | None = None

    def _watch_for_an_outage(self, status: Status) -> None:
        """A ring waits for ever, but a caller may be a script that nobody watches. The longer it has run, the longer
        it waits."""
        is_out = status.evaluations == self._evaluations and any(o.message == ALL_FAIL for o in status.obstacles)
        self._evaluations, now = status.evaluations, time.monotonic()
        if not is_out:
            self._outage_began = None
        elif self._outage_began is None:
            self._outage_began = now
        elif (waited_s := now - self._outage_began) > max(OUTAGE_S, self._outage_began - self._began):
            raise EvoringError(
                f"every evaluation has failed for {waited_s:.0f} s, so the search stops after {status.evaluations:,}. "
                "`evoring failures` says why, and the same call resumes"
            )
        elif waited_s > OUTAGE_TOLD_S and not self._has_told:
            self._has_told = True
            _note("every evaluation fails now. The search waits for that to pass, and spends no budget meanwhile")

    def show(self, client: Client, status: Status) -> None:
        self._watch_for_an_outage(status)
        for lost in (each for each in status.obstacles if each.kind == "lost_disks" and not self._has_advised):
            self._has_advised = True
            warnings.warn(f"{lost.message} {lost.remedy} Give it this search's folder as --dir.", stacklevel=1)
        if not self._linked:
            self._linked = True
            _note(f"dashboard at {dashboard_link(client.run, client.address)}")
        best, error = (status.winner.mean, status.winner.standard_error) if status.winner else (None, 0.0)
        _send(Progress(status.evaluations, status.failures, best, status.remaining_s, error))


class _Event(msgspec.Struct):
    event: str
    message: str | None = None
    error: str | None = None
    traceback: str | None = None
    remedy: str | None = None


@contextmanager
def _showing_failures(folder: RingFolder, peers: list[int]) -> Iterator[Callable[[str], None]]:
    """The first failed evaluation of each cause is reported as soon as a peer logs it.

    Raises if a peer has failed its check, since the search may finish before that peer exits.
    After a clash no score can be trusted, so the folder is marked. What it gives raises that without more tries.
    """
    logs = [_EventTail(folder.data(peer) / EVENTS) for peer in peers]
    causes, findings, shifts = set[str](), list[str](), list[_Event]()

    def show() -> None:
        events = [each for log in logs for each in log.read()]
        findings.extend(str(each.message) for each in events if each.event == "fitness_differs")
        shifts.extend(each for each in events if each.event == "fitness_differs" and SHIFTED in str(each.message))
        for event in (each for each in events if each.event == "evaluation_failed" and SHIFTED not in str(each.error)):
            cause = cause_of(str(event.error))
            if cause not in causes and len(causes) < CAUSES_SHOWN:
                causes.add(cause)
                _note(f"an evaluation failed; others like it are only counted.\n{_users_part(event)}")

    def raise_a_clash(_text: str = "") -> None:
        if clash := next((each[each.index(CLASH) :] for each in findings if CLASH in each), None):
            _mark_as_mixed(folder, clash)
            raise InvalidInput(f"{clash}. {REMEDY}, or pass `workers=1`. {IF_NOISY}") from None
        for shift in shifts:
            if FLAGGED in (found := str(shift.message).removeprefix(f"{DIFFERS}: ")):
                raise InvalidInput(f"the function has changed during the search: {found}. {shift.remedy}") from None
            raise _Changed(f"{folder.path} holds the search of another function: {found}", shift.remedy) from None
        if names := next(filter(None, (each.partition(" It differs in ")[2] for each in findings)), None):
            raise InvalidInput(f"{names} changed {_RESTORE_ADVICE}. If the function writes it, list it in `outputs`")

    try:
        with _watching(show):
            yield raise_a_clash
    finally:
        raise_a_clash()
        if findings:
            write_private(folder.path / outcome.DOUBT, findings[0].encode(errors="replace"), overwrite=True)
    if findings:
        raise InvalidInput(f"{findings[0]}. {ADVICE}")


@contextmanager
def _watching(look: Callable[[], None]) -> Iterator[None]:
    """On a thread, until the block has ended, and once more then."""
    ended = threading.Event()

    def watch() -> None:
        is_last = False
        while not is_last:
            is_last = ended.wait(LOOK_S)
            look()

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def _users_part(failure: _Event) -> str:
    """The traceback without the evaluator's own frames. That of a program or a timeout lacks the cause."""
    details, error = _OWN_FRAME.sub("", failure.traceback or ""), failure.error or ""
    return details if "Traceback (most" in details or error in details else f"{error}\n{details}".rstrip()


class _EventTail:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._offset = path.stat().st_size if path.exists() else 0

    def read(self) -> Iterator[_Event]:
        with suppress(OSError), self._path.open("rb") as file:
            file.seek(self._offset if self._offset <= file.seek(0, os.SEEK_END) else 0)  # or it was rotated
            *lines, unfinished = file.read().split(b"\n")
            self._offset = file.tell() - len(unfinished)
            for line in lines:
                with suppress(msgspec.DecodeError):
                    yield msgspec.json.decode(line, type=_Event)


if __name__ == "__main__":
    main()
