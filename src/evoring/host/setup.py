"""What a peer process takes before it has an event loop: its workers, its folder and its ports."""

import os
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from socket import socket

from evoring.evaluate import protocol
from evoring.evaluate.checks.hashing import require_hashes
from evoring.evaluate.project import updates
from evoring.evaluate.project.workspace import Workspace
from evoring.evaluate.workers import devices
from evoring.evaluate.workers.child import WorkerProcess, start_workers
from evoring.host.folder import LAUNCHER_LOCK, TRIALS, DataFolder
from evoring.host.network.sockets import Endpoint, listen_on, open_endpoint
from evoring.model import limits
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.search import Run
from evoring.system.relay import Relay

EVALUATORS = 1024
LEAVING_SHARE = 0.7  # of the grace after SIGTERM; the rest is for saving, if the peer could not leave
LINGER_S = 5.0  # after the finish, so that the others learn of it


@dataclass(frozen=True, kw_only=True)
class PeerOptions:
    """The options of `evoring peer`."""

    id: int | None = None
    data: Path
    listen: str
    http: str
    join: tuple[str, ...] = ()
    last_seen: tuple[str, ...] = ()
    advertise: str | None = None
    events: Path | None = None
    evaluators: int = 1
    first_slot: int = 0
    machine: str | None = None
    zone: str = ""  # as `zone_label` gives it
    is_local: bool = False  # see `Ports`
    gathered: Path | None = None  # in which this peer's launcher notes the last finish that it has gathered
    exit_when_finished: bool = False
    linger_s: float = LINGER_S
    leave_within_s: float = 0.0  # after SIGTERM; 0: it stays a member
    finish_within_s: float = 0.0  # after SIGTERM, for the evaluations that are running
    resting: Path | None = None  # while this file exists, the peer begins no children
    handover: str = ""  # see `host/handover.py`
    fence: Callable[[], None] | None = None  # ends the process if its folder is no longer the peer's. It blocks


@dataclass(frozen=True)
class Setup:
    folder: DataFolder
    endpoint: Endpoint
    http: socket
    workers: list[WorkerProcess]
    environment: dict[str, str]  # theirs, but for the GPUs
    trials: Path
    relay: Relay
    workspace: Workspace
    later_workspaces: ExitStack  # it closes once the workers have ended


def set_up(run: Run, options: PeerOptions, held: ExitStack) -> Setup:
    """Stores nothing. Raises InvalidInput. Everything is given back when `held` closes."""
    _check(run, options)
    folder = DataFolder(options.data, run.run_id, options.id)
    held.callback(folder.close)
    if folder.is_fresh and not (options.join or options.last_seen) and (options.id or 0) >= run.peers > 0:
        raise InvalidInput(f"--id must be 0 to {run.peers - 1}, not {options.id}, unless --join leads to a larger ring")
    endpoint = open_endpoint(options.listen, options.advertise, options.join)
    held.callback(endpoint.close)
    http = held.enter_context(listen_on(options.http, "--http"))
    trials = _trials_folder(run, folder.path)
    workspace = Workspace(updates.latest(run), folder.path, options.evaluators)
    held.callback(workspace.close)
    later_workspaces = held.enter_context(ExitStack())
    environment = workspace.environment | {
        "EVORING_PEER": str(-1 if folder.peer is None else folder.peer),
        "EVORING_PEER_PID": str(os.getpid()),
        protocol.DATA: str(folder.path),
        protocol.TRIALS: str(trials),
        protocol.EVENTS: os.path.realpath(options.events) if options.events else "",
    }
    relay = Relay()
    held.callback(relay.close)
    slots = range(options.first_slot, options.first_slot + options.evaluators)
    environments = [environment | devices.environment_of(slot, run.problem.gpus) for slot in slots]
    try:
        workers = start_workers(run.problem, environments, held, relay)
    except OSError as error:
        raise Unsure(f"cannot start an evaluator process: {error.strerror}") from None
    return Setup(folder, endpoint, http, workers, environment, trials, relay, workspace, later_workspaces)


def _trials_folder(run: Run, data: Path) -> Path:
    """The peers in one launchers' folder share it."""
    if run.problem.trials_dir:
        return Path(run.problem.directory, run.problem.trials_dir, run.run_id).absolute()
    return data.parent / TRIALS / run.run_id if os.path.exists(data.parent / LAUNCHER_LOCK) else data / TRIALS


def _check(run: Run, options: PeerOptions) -> None:
    if not run.secret:
        raise InvalidInput("this run file has no secret, so it is a client's copy; a peer needs the whole run file")
    require_hashes(run)
    if options.id is not None and not 0 <= options.id < limits.IDS:
        raise InvalidInput(f"--id must be 0 to {limits.IDS - 1}, not {options.id}")
    if not 1 <= options.evaluators <= EVALUATORS:
        raise InvalidInput(f"--evaluators must be 1 to {EVALUATORS}, not {options.evaluators}")
    if options.first_slot < 0:
        raise InvalidInput(f"--first-slot must be 0 or more, not {options.first_slot}")
    if options.machine is not None and not (0 < len(options.machine) <= 64 and options.machine.isprintable()):
        raise InvalidInput("--machine must be a name of 1 to 64 printable characters")
