"""Which ring a command talks to: `RUN.toml --at HOST:PORT`, an invitation, or the `--dir` of a launcher.

A command takes `run_file: RunFile = None, /, *, target: Target = ANY` and calls `target.connect(run_file)`.
"""

import os
import shlex
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Self, TypeVar

from cyclopts import Parameter

from evoring.cli.words import UNSURE
from evoring.client import Client, Tries
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput, NotRepeated, Rescored, Unsure
from evoring.model.files import STORE, load_run
from evoring.model.search import Run
from evoring.results.backup.mark import IS_NO_RING, is_backup
from evoring.results.ending import has_exited
from evoring.system.terminal import warn
from evoring.web.project import word_name

if TYPE_CHECKING:
    from evoring.results.finished import FinishedRing

T = TypeVar("T")

USUAL_WAIT_S = 15.0  # peers that were launched a moment ago need a few seconds, and so may another change
RETRY_S = 0.25
TELL_EVERY_S = 5.0

RunFile = Annotated[str | None, Parameter(help="The run file, or a client's copy of it. Not needed with --dir.")]
Partial = Annotated[bool, Parameter(help="Take what the peers and disks in reach hold, though it is incomplete.")]
Json = Annotated[bool, Parameter(help="Print JSON, for scripts.")]


@Parameter(name="*")
@dataclass(frozen=True)
class Target:
    at: Annotated[tuple[str, ...], Parameter(help="A peer's HTTP address, HOST:PORT. Several are tried in turn.")] = ()
    dir: Annotated[Path | None, Parameter(help="The folder of `evoring run`, `up` or `launch`.")] = None
    wait: Annotated[float | None, Parameter(help="Seconds to keep trying while no peer can answer.")] = None
    run_id: Annotated[str, Parameter(parse=False)] = field(default="", kw_only=True)  # see `bound_to`

    @property
    def backup(self) -> Path | None:
        return self.dir if is_backup(self.dir) and not self.at else None

    def bound_to(self, run: Run) -> Self:
        """For a command that needs this run's settings and code, so that no later run will do."""
        return replace(self, run_id=run.run_id)

    def load_run(self, run_file: str | None) -> Run:
        if (run := self._latest_run(run_file)).run_id != (self.run_id or run.run_id):
            raise Rescored(run.run_id)
        return run

    def _latest_run(self, run_file: str | None) -> Run:
        if run_file:
            run = load_run(Path(run_file))
            if (self.at or run.contacts.http) and os.path.exists(Path(run.folder, STORE, word_name(run.run_id))):
                from evoring.launch.succession import latest  # slow to import

                return latest(run)
            return run
        if backup := self.backup:
            from evoring.results.backup.folder import Backup  # slow to import

            return Backup.open(backup).load_run()
        if self.dir:
            return RingFolder(self.dir).load_run()
        raise InvalidInput("say which ring: RUN.toml --at HOST:PORT, or --dir DIR")

    def addresses(self, run_file: str | None = None) -> list[str]:
        if self.at:
            return list(self.at)
        if not self.dir:
            if invited := self.load_run(run_file).contacts.http:
                return list(invited)
            raise InvalidInput("say where a peer is: --at HOST:PORT (its --http address), or --dir DIR")
        if self.backup:
            raise InvalidInput(f"{self.dir} {IS_NO_RING}")
        here = [where.http for where in RingFolder(self.dir).all_whereabouts().values() if not where.left]
        if addresses := list(dict.fromkeys([*here, *RingFolder(self.dir).contacts().http])):
            return addresses
        raise Unsure(f"no peer has been started in {self.dir}, or all there have left the ring")

    @contextmanager
    def connect(self, run_file: str | None, usual_wait_s: float = 0.0, *, follows: bool = False) -> Iterator[Client]:
        """All answers are of one run, unless the client `follows` the ring through a rescoring."""
        patience_s = usual_wait_s if self.wait is None else self.wait
        self._await_launch()
        with Client(self.load_run(run_file), self.addresses(run_file), patience_s=patience_s) as client:
            client.locate = None if self.at else lambda: self.addresses(run_file)
            client.folder = Path(run_file).parent if run_file else self.dir
            try:
                yield client if follows else client.bind(self.run_id)
            except Unsure as error:
                if not isinstance(error, NotRepeated) and (folder := self.stopped_folder()):
                    raise _stopped(folder) from error
                if not isinstance(error, NotRepeated) and self.fleet():
                    raise Unsure(
                        f"{str(error).rstrip('.')}. If the hosts are stopped, `evoring up --dir {self.dir}` starts them"
                    ) from None
                raise

    def insist(self, run_file: str | None, action: Callable[[Client], T], usual_wait_s: float = 0.0) -> T:
        """Repeat the whole of `action` while it is unsure, and say what it waits for. It may give one command."""
        began, told, tries = time.monotonic(), "", Tries()
        deadline, tell_at = began + (usual_wait_s if self.wait is None else self.wait), began + TELL_EVERY_S
        self._await_launch()
        while True:
            try:
                with replace(self, wait=0.0).connect(run_file) as client:
                    client.tries = tries
                    return action(client)
            except Unsure as error:
                if time.monotonic() >= deadline or isinstance(error, NotRepeated):
                    raise
                if time.monotonic() >= tell_at and str(error) != told:
                    tell_at, told = time.monotonic() + TELL_EVERY_S, str(error)
                    warn(f"still trying: {told}")
            time.sleep(RETRY_S)

    def _await_launch(self) -> None:
        """A batch job may still be queued. The folder of a fleet never has a peer."""
        deadline = time.monotonic() + (0.0 if self.fleet() else self.wait or 0.0)
        while self.dir and not self.at and time.monotonic() < deadline and not RingFolder(self.dir).all_whereabouts():
            time.sleep(RETRY_S)

    @contextmanager
    def read(self, run_file: str | None) -> Iterator["Client | FinishedRing"]:
        """The ring, or its disks if it has finished and its peers have exited."""
        if folder := self.folder_to_read():
            from evoring.results.finished import FinishedRing  # slow to import

            opener: Callable[[Run, RingFolder], FinishedRing | None] = FinishedRing.open
            if folder.contacts_file.exists():
                from evoring.results.gathered import GatheredRing, has_gone_on, is_whole  # slower still

                opener = GatheredRing if is_whole(folder) and not has_gone_on(folder) else opener
            if finished := opener(self.load_run(run_file), folder):
                yield finished
                return
        with self.connect(run_file) as client:
            yield client

    def stopped_folder(self) -> RingFolder | None:
        is_local = self.dir and not self.at and not self.fleet()
        return RingFolder(self.dir) if self.dir and is_local and not RingFolder(self.dir).any_running() else None

    def fleet(self) -> RingFolder | None:
        return RingFolder(self.dir) if self.dir and RingFolder(self.dir).fleet.exists() else None

    def folder_to_read(self) -> RingFolder | None:
        """Also if a few peers have outstayed the finish: they cannot answer without the others."""
        if (folder := self.stopped_folder()) or self.at or not self.dir:
            return folder
        folder = RingFolder(self.dir)
        return folder if folder.finished.exists() and has_exited(folder.load_run(), folder) else None


ANY = Target()


@dataclass(frozen=True)
class WithOthers(Target):
    """For a command that outlasts the peers that it was pointed at."""

    others: tuple[str, ...] = ()

    def addresses(self, run_file: str | None = None) -> list[str]:
        try:
            return list(dict.fromkeys([*super().addresses(run_file), *self.others]))
        except Unsure:
            if not self.others:
                raise
            return list(self.others)

    def stopped_folder(self) -> RingFolder | None:
        return None if self.others else super().stopped_folder()


@contextmanager
def offering_partial(ring: "Client | FinishedRing") -> Iterator[None]:
    """Around a read that has `--partial`, whose refusal then says so if it would help."""
    try:
        yield
    except Unsure as error:
        if isinstance(ring, Client) and any(each.kind in UNSURE for each in ring.status().obstacles):
            raise Unsure(f"{error} Meanwhile, --partial gives what the peers in reach hold.") from None
        raise


def with_operand(first: str | None, second: str | None, name: str) -> tuple[str | None, str]:
    """Tell the run file, which `--dir` makes optional, from a command's own argument."""
    if first is None or (second is None and first.endswith(".toml")):
        raise InvalidInput(f"{name} is missing")
    if second is None:
        return None, first
    return (second, first) if second.endswith(".toml") else (first, second)


def _stopped(folder: RingFolder) -> Unsure:
    command = "evoring launch" if folder.launched.exists() else f"evoring run --dir {folder.path} --keep-serving"
    disks = folder.all_data() if folder.launched.exists() or folder.contacts().peers else []  # others lie elsewhere
    export = shlex.join(["evoring", "export", "--dir", str(folder.path), *["--data"] * bool(disks), *map(str, disks)])
    return Unsure(
        f"no peer of {folder.path} is running. `{command}` starts them again, and `{export}` reads their disks"
    )
