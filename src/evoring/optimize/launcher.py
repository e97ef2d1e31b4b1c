"""The process that runs a local ring for `minimize`, and stops it when its standard input closes.

So the ring ends cleanly however the caller does, and the caller's signal handlers, limits and threads stay its own.
"""

import os
import re
import signal
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.client import Client, dashboard_link
from evoring.host.evaluator.probe import check_identity
from evoring.host.folder import EVENTS
from evoring.launch import resume
from evoring.launch.creation import create_run
from evoring.launch.folder import RingFolder
from evoring.launch.local import LocalRing
from evoring.launch.supervisor import Plan, Supervisor
from evoring.model.causes import cause_of
from evoring.model.errors import EvoringError, InvalidInput
from evoring.model.files import write_run
from evoring.model.search import Run
from evoring.model.views import Status
from evoring.optimize import outcome, shipping
from evoring.optimize.reports import Note, Progress, Refusal, Report, Request
from evoring.results.finished import FinishedRing
from evoring.results.reevaluate import reevaluate

LOOK_S = 0.1
CAUSES_SHOWN = 10
EVALUATIONS_PER_REPEAT = 10
LEAST_REPEATS = 8
_NOISY_ADVICE = "set `noisy = true` under [problem]", "pass `noisy=True` in the call"
_OWN_FRAME = re.compile(rf'  File "{re.escape(str(Path(__file__).parents[1]))}/.*\n(    .*\n)*')


def main() -> None:
    os.environ[shipping.VARIABLE] = f"/proc/{os.getpid()}/fd/{sys.argv[1]}"
    try:
        if line := sys.stdin.buffer.readline():
            threading.Thread(target=_stop_with_caller, daemon=True).start()
            request = msgspec.json.decode(line, type=Request)
            _search(request)
            _reevaluate(request)
    except EvoringError as error:
        _send(Refusal(type(error).__name__, str(error).replace(*_NOISY_ADVICE)))
    except KeyboardInterrupt:
        sys.exit(1)


def _stop_with_caller() -> None:
    os.read(sys.stdin.fileno(), 1)
    os.kill(os.getpid(), signal.SIGTERM)


def _send(report: Report) -> None:
    with suppress(BrokenPipeError):  # the caller has died, and the peers must still be stopped
        os.write(sys.stdout.fileno(), msgspec.json.encode(report) + b"\n")


def _note(text: str) -> None:
    _send(Note(text))


def _search(request: Request) -> None:
    folder, stop = RingFolder(Path(request.dir)), request.search.stop
    folder.create()
    peers = list(range(request.peers))
    with folder.claim(peers):
        run = _resumed(folder, request) if folder.run_file.exists() else _created(folder, request)
        plan = Plan(folder, run.run_id, folder.remaining(run), evaluators=request.evaluators)
        if folder.any_running():  # their launcher was killed, and took the function with it
            with Supervisor(plan, _ignore, _ignore).running():
                pass
        if (told := resume.told(folder)) and told.stop == stop and FinishedRing.open(run, folder):
            return
        supervisor = Supervisor(plan, _note, _ignore)
        with _showing_failures(folder, peers), supervisor.running():
            LocalRing(folder, run, supervisor, _note).follow(stop, _Follower().show, _ignore)


def _reevaluate(request: Request) -> None:
    """Once for each end of the search and each budget."""
    if request.reevaluations == 0:
        return
    folder, result = RingFolder(Path(request.dir)), outcome.load(request.dir)
    budget = request.reevaluations or max(result.evaluations // EVALUATIONS_PER_REPEAT, LEAST_REPEATS)
    if (saved := outcome.saved_ranking(folder, result.evaluations)) is None or saved.budget != budget:
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        _note(f"evaluating the leaders {budget:,} more times, as the fitness is noisy")
        ranking = reevaluate(folder.load_run(), result.top, budget, request.peers * request.evaluators, _ignore)
        outcome.save_ranking(folder, outcome.Ranking(result.evaluations, budget, ranking))


def _created(folder: RingFolder, request: Request) -> Run:
    if folder.memory.exists() or folder.all_whereabouts():
        raise InvalidInput(f"{folder.path} holds peers but not their run.toml; restore it or give a new dir")
    run = create_run(request.search, request.peers, request.identity)
    write_run(run, folder.run_file)
    return run


def _resumed(folder: RingFolder, request: Request) -> Run:
    run = folder.load_run()
    try:
        check_identity(request.identity, run.identity)
    except InvalidInput as error:
        raise InvalidInput(
            f"{folder.path} holds another search, as {error}. Give a new dir. "
            "To decide for yourself when the function has changed, give a version from the start"
        ) from None
    resume.refuse_changes(folder, run, replace(request.search, islands=run.islands), request.peers)
    if run.problem != request.search.problem:  # in what may change, such as `noisy`
        run = replace(run, problem=request.search.problem)
        write_run(run, folder.run_file, update=True)
    return run


def _ignore(_text: str) -> None:
    pass


class _Follower:
    def __init__(self) -> None:
        self._linked = False

    def show(self, client: Client, status: Status) -> None:
        if not self._linked:
            self._linked = True
            _note(f"dashboard at {dashboard_link(client.run, client.address)}")
        best = status.best.fitness if status.best else None
        _send(Progress(status.evaluations, status.failures, best, status.remaining_s))


class _Event(msgspec.Struct):
    event: str
    error: str | None = None
    traceback: str | None = None


@contextmanager
def _showing_failures(folder: RingFolder, peers: list[int]) -> Iterator[None]:
    """The first failed evaluation of each cause is reported as soon as a peer logs it."""
    logs = [_EventTail(folder.data(peer) / EVENTS) for peer in peers]
    causes: set[str] = set()
    ended = threading.Event()

    def watch() -> None:
        is_last = False
        while not is_last:
            is_last = ended.wait(LOOK_S)
            for event in (each for log in logs for each in log.read() if each.event == "evaluation_failed"):
                cause = cause_of(str(event.error))
                if cause not in causes and len(causes) < CAUSES_SHOWN:
                    causes.add(cause)
                    _note(f"an evaluation failed; others like it are only counted.\n{_users_part(event)}")

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def _users_part(failure: _Event) -> str | None:
    """The traceback without the evaluator's own frames."""
    return _OWN_FRAME.sub("", failure.traceback) if failure.traceback else failure.error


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
