"""Sees a request through, in the caller. Its evaluators are forks, unless those prove unable to run the function."""

import copy
import functools
import math
import os
import resource
import select
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.evaluate.protocol import CHECKING
from evoring.evaluate.workers.cuda import a_kernel_has_failed
from evoring.evaluate.workers.surroundings import Surroundings
from evoring.host.resources import allowed_cores
from evoring.model import errors
from evoring.model.candidate import Candidate, Structure, fitness_of
from evoring.model.errors import EvoringError, InvalidInput, Unsure
from evoring.model.files import write_private
from evoring.model.layout import layout_of
from evoring.optimize.batches import Batched
from evoring.optimize.progress import ProgressBar
from evoring.optimize.reports import EXIT_SAVED, Note, Opened, Progress, Refusal, Report, Request, Trial, Tried
from evoring.optimize.resuming import additions, undeclared
from evoring.optimize.shipping import forking, packing
from evoring.optimize.shipping.doubts import LOOK_S, Doubt, Doubts
from evoring.optimize.spaces.encoding import Encoding
from evoring.optimize.task import Task

TRIES = 4  # of a failure, which may be one that comes and goes
NOISY_TRIES = 12
FILES_PER_WORKER, FILES_PER_PEER = 5, 64  # that a peer keeps open
CORES_OF_JOBLIB = "LOKY_MAX_CPU_COUNT"  # LightGBM starts a thread for each, whatever OpenMP is told
_NO_PARENT_RUN = "MLflow forgets its active run in a worker, so give `start_run` in the function a `parent_run_id`"
_IN_A_FORK = "in a fork of this program, which lacks its threads and connections"
_LEFT_OUT = "Whatever the function writes to it is left out; use a plain file for that, or return metrics"
_NO_CUDA = "a CUDA kernel has failed in this program, which must be restarted before it can use a GPU again"
_ADVICE = "Start threads and open connections inside the function, and set up the rest when its module is imported"


class Running:
    def __init__(
        self, task: Task, request: Request, bar: ProgressBar, around_sample: Callable[[], AbstractContextManager[None]]
    ) -> None:
        self.opened: Opened | None = None
        self._task, self._bar, self._around_sample = task, bar, around_sample
        self._request = request = _within_open_files(request, bar.note)
        cores = max(request.search.problem.threads, allowed_cores() // request.workers)
        self._variables = {CORES_OF_JOBLIB: os.environ.get(CORES_OF_JOBLIB, str(cores))}
        self._doubts = Doubts(task.scratch)
        self._has_moved = False
        self._plain: float | None = None  # what a plain call gave for the structure in doubt

    def run(self) -> None:
        if "mlflow.tracking.fluent" in sys.modules and sys.modules["mlflow.tracking.fluent"].active_run():
            self._bar.note(_NO_PARENT_RUN)
        with forking.server(self._task, self._request.search.problem.threads, self._variables) as server:
            if not server.is_whole:
                self._doubts.open()
            for name in server.detached:
                self._bar.note(f"{name} is open, and several writers would ruin it. {_LEFT_OUT}")

            def watch() -> None:
                server.check()
                self._raise_doubt()

            while True:
                try:
                    self._launch(replace(self._request, are_forks=True), server.environment, server.lifeline, watch)
                    return None if server.is_whole else self._compare(server)
                except Doubt as raised:
                    doubt = raised
                self._doubts.settle(doubt.kind)
                self._request = replace(self._request, own_dir=self.opened.dir if self.opened else "")
                if doubt.kind == "fails" and self._try(doubt, server.environment, server.lifeline).fitnesses:
                    continue
                if self._run_shipped(doubt):
                    return None

    def check_moved(self, best: Candidate, dir: Path) -> None:
        """New processes lack what this program has set in libraries, which may matter for only some structures."""
        problem = self._request.search.problem
        plain = self._plain_call(best.structure) if self._has_moved and not problem.noisy else None
        if plain is not None and not math.isclose(
            plain, best.fitness, rel_tol=problem.tolerance, abs_tol=problem.tolerance
        ):
            from evoring.optimize.outcome import DOUBT

            found = (
                f"the best scored {best.fitness:.6g} in a new process, but scores {plain:.6g} in the calling program"
            )
            write_private(dir / DOUBT, found.encode(), overwrite=True)
            raise InvalidInput(f"{found}. Make the settings of libraries inside the function, or raise `tolerance`")

    def _compare(self, server: forking.CallersServer) -> None:
        with forking.NO_FORK:
            from evoring.launch.folder import RingFolder
            from evoring.optimize.shipping.comparing import compare

        assert self.opened
        folder, sampling = RingFolder(Path(self.opened.dir)), ExitStack()
        self._request = replace(self._request, identity=folder.load_run().identity)  # in the order of its layout
        begin = functools.cache(lambda: sampling.enter_context(self._around_sample()))  # it hashes all the data

        def here(structure: Structure, is_copied: bool) -> float | None:
            """With a worker's threads, since their number changes the rounding."""
            if a_kernel_has_failed():  # every call would now fail, and the function may hide that
                return None
            begin()
            value = Encoding(self._task.space, layout_of(self._request.identity)).value(structure)
            server.files.catch_up()
            with suppress(Exception):  # any object may refuse to be copied
                value = copy.deepcopy(value) if is_copied else value
            with forking.limited_threads(self._request.search.problem.threads), _forgetting_own_modules():
                return self._plain_call(value, **{CHECKING: "1"})

        def in_a_fork(structure: Structure) -> list[float]:
            server.files.flush()
            return self._try(Doubt("fails", structure), server.environment, server.lifeline).fitnesses

        if server.detached:  # the function would write to them here
            return self._bar.note(f"no score is checked in this program, as {server.detached[0]} is open")
        with sampling:
            compare(folder, here, in_a_fork, self._bar.note)
        return self._bar.note(_NO_CUDA) if a_kernel_has_failed() else None

    def _raise_doubt(self) -> None:
        """An exception is safe to try here at once. A crash or a deadlock is not."""
        if doubt := self._doubts.look():
            self._plain = self._call(doubt) if doubt.kind == "fails" else None
            if doubt.kind != "fails" or self._plain is not None:
                raise doubt
            self._doubts.settle(doubt.kind)

    def _run_shipped(self, doubt: Doubt) -> bool:
        """False, with nothing done, if the fork was not to blame."""
        with forking.NO_FORK:
            from evoring.optimize.resuming.sameness import could_draw

        trouble = f"the function {doubt.kind} {_IN_A_FORK}"
        with tempfile.TemporaryFile() as file:
            try:
                packing.pack(self._task, file)
            except Exception as error:  # any object may refuse, with any error
                if doubt.kind == "crashes":
                    return False
                raise InvalidInput(f"{trouble}, and cannot be sent to a new process: {error}. {_ADVICE}") from None
            way = {packing.DESCRIPTOR: str(file.fileno())}, file.fileno()
            tried = self._try(doubt, way[0] | {packing.ON_TRIAL: "1"}, way[1])
            if packing.NOT_AS_IMPORTED in tried.error and doubt.kind != "crashes":
                raise InvalidInput(f"{trouble}, and a new process would run other code: {tried.error}")
            plain = self._call(doubt) if tried.fitnesses and self._plain is None else self._plain
            if plain is None:
                return False
            if not (tried.fitnesses and could_draw(plain, tried.fitnesses, self._request.search.problem.tolerance)):
                found = f"{tried.fitnesses[0]:.6g}" if tried.fitnesses else repr(tried.error)
                raise InvalidInput(f"{trouble}. In a new process it gives {found}, and here {plain:.6g}. {_ADVICE}")
            self._bar.note(f"{trouble}. It gives the right value in a new process, so the search goes on in those")
            self._launch(self._request, *way)
            self._has_moved = True
        return True

    def _call(self, doubt: Doubt) -> float | None:
        return self._plain_call(Encoding(self._task.space).value(doubt.structure))

    def _plain_call(self, value: object, **variables: str) -> float | None:
        with forking.NO_FORK:
            from evoring.optimize.problem import result_of

        surroundings, task = Surroundings(), self._task
        function = Batched(task.function, task.space) if task.is_batched else task.function
        try:
            os.environ.update(self._variables | variables)
            fitness = fitness_of(result_of(function(value)))
        except Exception:
            return None
        finally:
            surroundings.restore()
        return fitness if math.isfinite(fitness) else None

    def _try(self, doubt: Doubt, environment: Mapping[str, str], descriptor: int) -> Tried:
        tries = NOISY_TRIES if self._task.noisy else TRIES if doubt.kind == "fails" else 1
        tried = self._launch(replace(self._request, trial=Trial(doubt.structure, tries)), environment, descriptor)
        assert tried
        return tried

    def _launch(
        self,
        request: Request,
        environment: Mapping[str, str],
        descriptor: int,
        watch: Callable[[], None] = lambda: None,
    ) -> Tried | None:
        def look() -> None:
            additions.refuse_any(self._task.scratch)
            undeclared.refuse_any(self._task.scratch)
            watch()

        tried = None
        with _launcher({**environment, **self._variables}, descriptor) as launcher:
            with forking.NO_FORK:  # while the launcher starts. It is slow, and later nobody would watch the ring
                import evoring.optimize.outcome  # noqa: F401
            assert launcher.stdin
            launcher.stdin.write(msgspec.json.encode(request) + b"\n")
            launcher.stdin.flush()

            for report in _reports(launcher, look):
                match report:
                    case Progress():
                        self._bar.show(report)
                    case Note(text):
                        self._bar.note(text)
                    case Opened(dir) if not self.opened or self.opened.dir != dir:  # a later launcher may begin anew
                        self.opened = report
                    case Tried():
                        tried = report
                    case Refusal(kind, message):
                        raise getattr(errors, kind, EvoringError)(message)
            if launcher.wait():
                raise EvoringError(
                    f"the ring's launcher ended with status {launcher.returncode}; the same call resumes"
                )
        return tried


def _within_open_files(request: Request, note: Callable[[str], None]) -> Request:
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if request.workers <= (most := max(1, (limit - FILES_PER_PEER) // FILES_PER_WORKER) * (request.peers or 1)):
        return request
    note(f"a limit of {limit:,} open files is enough for {most:,} workers, not {request.workers:,}; see `ulimit -Hn`")
    return replace(request, workers=most)


@contextmanager
def _forgetting_own_modules() -> Iterator[None]:
    """One that the function imports as it runs would be a new part of it for the next call."""
    before = set(sys.modules)
    try:
        yield
    finally:
        for name in sys.modules.keys() - before:
            path = Path(getattr(sys.modules[name], "__file__", None) or "/")
            if path.suffix == ".py" and path.is_relative_to(Path.cwd()) and "site-packages" not in path.parts:
                del sys.modules[name]


@contextmanager
def _launcher(environment: Mapping[str, str], descriptor: int) -> Iterator["subprocess.Popen[bytes]"]:
    """It has a session of its own, so Ctrl-C reaches it only through us. Leaving waits until the peers have saved."""
    with forking.NO_FORK:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "evoring.optimize.launcher"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            pass_fds=[descriptor],
            start_new_session=True,
            env={**os.environ, **environment},
        )
    with process:
        try:
            yield process
        except KeyboardInterrupt as interrupt:
            last_words = _await_exit(process)
            if process.returncode in (0, EXIT_SAVED):
                raise
            raise Unsure(_why_not_saved(last_words, process.returncode)) from interrupt
        finally:
            _await_exit(process)


def _await_exit(launcher: "subprocess.Popen[bytes]") -> bytes:
    """Gives the reports that had not been read."""
    unread = b""
    while launcher.returncode is None:
        with suppress(KeyboardInterrupt):
            unread, _ = launcher.communicate()
    return unread


def _why_not_saved(unread: bytes, status: int) -> str:
    for line in unread.splitlines()[-1:]:
        with suppress(msgspec.DecodeError):
            if isinstance(report := msgspec.json.decode(line, type=Report), Refusal):
                return report.message
    return f"the ring's launcher ended with status {status}, so the latest results may be lost; the same call resumes"


def _reports(launcher: "subprocess.Popen[bytes]", watch: Callable[[], None]) -> Iterator[Report]:
    assert launcher.stdout
    readable, unfinished = select.poll(), b""
    readable.register(launcher.stdout, select.POLLIN)
    while True:
        watch()
        if readable.poll(LOOK_S * 1000):
            if not (more := os.read(launcher.stdout.fileno(), 65536)):
                return
            *lines, unfinished = (unfinished + more).split(b"\n")
            yield from (msgspec.json.decode(line, type=Report) for line in lines)
