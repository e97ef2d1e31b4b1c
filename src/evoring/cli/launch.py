"""`evoring launch`, which runs this machine's peers of a ring."""

import math
import os
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, TypeVar

from cyclopts import Parameter, validators
from msgspec.structs import replace

from evoring.cli.exiting import STILL_A_MEMBER, USUAL_EXIT, Exiting, Seconds
from evoring.cli.fork import Old
from evoring.cli.init import warn_of_edits
from evoring.cli.words import named
from evoring.evaluate.checks.hashing import require_hashes
from evoring.host.resources import allowed_cores
from evoring.host.zone import zone_label
from evoring.launch import intact, resume, succession
from evoring.launch.addresses import address as spell_address
from evoring.launch.addresses import check_ports
from evoring.launch.folder import PeerName, RingFolder
from evoring.launch.own_address import OwnAddress
from evoring.launch.share import evaluators_here, even_share, parse_ids, room_for, spell_ids
from evoring.launch.silence import Silence
from evoring.launch.supervisor import PATIENCE_S, Plan, Rescored, Supervisor, refusal_of
from evoring.launch.takeover import silent_peers
from evoring.launch.width import peers_to_feed, with_siblings
from evoring.model import limits
from evoring.model.errors import Conflict, EvoringError, InvalidInput, NotLeft, Unsure
from evoring.model.files import load_run, load_run_as_written, write_run
from evoring.model.search import Contacts, Run
from evoring.results.ending import Ending
from evoring.results.fork.folders import remember
from evoring.system.terminal import say, warn
from evoring.web.link import Endpoint

T = TypeVar("T")

RETRY_S = 2.0

Port = Annotated[int, Parameter(validator=validators.Number(gte=0, lte=60000))]


@Parameter(name="*")
@dataclass(frozen=True, kw_only=True)
class Launching:
    """
    Parameters
    ----------
    dir
        The folder for this machine's peers. Machines that share one need no --join.
    host
        The name or address at which other machines reach this one. Default: the address from which this one
        reaches the ring, or else its name.
    zone
        Where this machine is, as ZONE or ZONE/RACK. Copies span zones. Default: EVORING_ZONE, or Slurm's topology.
    machine
        This machine's number, from 0. With --machines, it takes an even share of the run file's ids.
        By itself it says which peer of a shared folder to run; by default one that nobody runs, or a new one.
    machines
        How many machines share the ids.
    ids
        The ids to run instead, such as 8-15,40. The open range 8- takes one id for each allowed core.
    join
        HOST:PORT of a peer on another machine. Repeat it; any live one is enough.
    port
        The first peer's port for other peers; the next ones count up. 0: free ports.
    http_port
        The first peer's port for clients; the next ones count up. 0: free ports.
    evaluators
        Evaluator processes in all, or with --ids or --machines for each peer. Default: the allowed cores, shared out.
    peers
        How many peers share them, without --ids or --machines. Default: one, or as many as it takes to feed them.
    old
        For a fork: the old run's folder, whose peers' results are imported. It is remembered.
    patience_s
        How long to keep trying while nothing can be started; inf for ever. Default: 10 for peers that refuse to run,
        and none for a wrong run file, folder or address. Once a peer has run, it is always tried again.
    """

    dir: Path
    host: str | None = None
    zone: str | None = None
    machine: int | None = None
    machines: int | None = None
    ids: str | None = None
    join: tuple[str, ...] = ()
    port: Port = 7000
    http_port: Port = 8000
    evaluators: Annotated[int | None, Parameter(validator=validators.Number(gte=1))] = None
    peers: Annotated[int | None, Parameter(validator=validators.Number(gte=1, lte=limits.PEERS))] = None
    old: Old = None
    patience_s: Seconds | None = None


def seeds_for_clients(given: Launching | Plan) -> list[str]:
    """A member of --join is taken to have its two ports as far apart as ours."""
    offset = given.http_port - given.port
    return [each._replace(port=each.port + offset).address for each in map(Endpoint.parse, given.join) if offset]


def launch(run_file: Path, /, *, given: Launching, exiting: Exiting = USUAL_EXIT) -> None:
    """Keep this machine's peers running.

    Without --machines or --ids that is one peer, with an evaluator for each core, which gets its id from the ring.
    Over 32 cores with quick evaluations get several.

    Parameters
    ----------
    run_file
        The run file from `evoring init`.
    """
    keep_running(run_file, given, exiting)


def keep_running(
    run_file: Path,
    given: Launching,
    exiting: Exiting,
    equip: Callable[[RingFolder], tuple[str, ...]] = lambda folder: (),
) -> None:
    """`equip` gets the folder before any peer starts there, and gives further addresses to join by."""
    zone = zone_label(given.zone)
    ports, patience_s = (given.port, given.http_port), PATIENCE_S if given.patience_s is None else given.patience_s

    def prepare(held: ExitStack) -> tuple[Run, Plan]:
        run = _peers_run(run_file)
        share = _share(run.peers, given.machine, given.machines, given.ids, most := evaluators_here(run))
        has_ids, total = given.ids is not None or given.machines is not None, given.evaluators or most
        if has_ids and given.peers:
            raise InvalidInput("--ids and --machines say which peers run here, so leave out --peers")
        wanted = len(share) if has_ids else given.peers or peers_to_feed(run, total)
        check_ports(*ports, wanted)
        folder = RingFolder(given.dir)
        recorded = [each.listen for each in folder.all_whereabouts().values()]
        known = *given.join, *run.contacts.peers
        address = OwnAddress(given.host, "--host", lambda: (*known, *folder.contacts().peers, *recorded))
        _install(run_file, folder, given.old)
        succession.advance(folder, warn, waits=False)
        run = run if (present := folder.load_run()).run_id == run.run_id else present
        if has_ids:
            share = intact.names_of(folder, share)
        elif share:
            share = with_siblings(folder, str(share[0]), wanted)
        else:
            share = with_siblings(folder, _pick(folder, spell_address(address.last, given.port), held), wanted)
            share = intact.passed_over(folder, share) or share
        check_ports(*ports, len(share))
        held.enter_context(folder.claim(share))
        each, odd = (given.evaluators or most // wanted, 0) if has_ids else divmod(total, len(share))
        options = *exiting.passed_on(), *(("--zone", zone) if zone else ())
        rest = (*given.join, *equip(folder)), each or 1, exiting.exit_when_finished, exiting.grace_s, patience_s
        where = folder, run.run_id, share, address.last, *ports
        twins, odd = intact.twins_of(folder, share), odd if each else 0
        plan = Plan(*where, *rest, options, address=address, odd_evaluators=odd, twins=twins, is_launched=True)
        _announce(run, plan, allowed_cores())
        return run, plan

    while True:
        with suppress(Rescored), ExitStack() as held:
            return _supervise(*_retrying(prepare, held, given.patience_s or 0.0), exiting)
        with suppress(KeyboardInterrupt):
            succession.advance(RingFolder(given.dir), warn, waits=True)
            patience_s = math.inf  # a machine that has yet to follow turns the new peers away
            continue
        return None


def _peers_run(run_file: Path) -> Run:
    if not (run := load_run(run_file)).secret:
        raise InvalidInput(f"{run_file} is a client's file; peers need the run file that has the `secret`")
    require_hashes(run)
    return run


def _retrying(prepare: Callable[[ExitStack], T], held: ExitStack, patience_s: float) -> T:
    """At boot, or while a file server restarts, the run file, the folder or the address may come late."""
    deadline, told = time.monotonic() + patience_s, ""
    while True:
        try:
            with ExitStack() as attempt:
                prepared = prepare(attempt)
                held.push(attempt.pop_all())
                return prepared
        except Rescored:
            raise
        except (EvoringError, OSError) as error:
            if time.monotonic() >= deadline:
                raise (Unsure if isinstance(error, Unsure) else EvoringError)(str(error)) from None
            if told != (told := str(error)):
                warn(f"{error}; trying again")
        time.sleep(RETRY_S)


def _announce(run: Run, plan: Plan, cores: int) -> None:
    warn_of_edits(run)
    share, address = plan.peers, plan.host
    ids = [peer for peer in share if isinstance(peer, int)]
    names = spell_ids(ids) if len(ids) == len(share) else ", ".join(map(str, share))
    who = f"Peers {names} at {address}, each" if len(share) > 1 else f"Peer {share[0]} at {address},"
    say(f"{who} with {plan.evaluators * run.problem.threads} of this machine's {cores} allowed cores.")
    if len(share) > cores:
        warn(f"{len(share)} peers share {cores} cores, so each evaluates more slowly")
    for warning in room_for(run, plan.folder, share, plan.evaluators):
        warn(warning)


def _share(peers: int, machine: int | None, machines: int | None, ids: str | None, cores: int) -> Sequence[PeerName]:
    """Empty if the folder is to say which peer runs here."""
    if ids is not None and machine is None and machines is None:
        return parse_ids(ids, peers if peers and "-," in f"{ids.strip()}," else limits.IDS, open_length=cores)
    if ids is not None or (machine is None and machines is not None):
        raise InvalidInput("say which peers run here: --machine K --machines M, or --ids LIST, or neither")
    if machine is None:
        return []
    if machines is not None:
        return even_share(machine, machines, peers)
    if not 0 <= machine < limits.IDS:
        raise InvalidInput(f"--machine is from 0 to {limits.IDS - 1}, not {machine}")
    return [f"m{machine}"]


def _pick(folder: RingFolder, listen: str, held: ExitStack) -> str:
    name, lock = folder.pick()
    if not (last := folder.whereabouts(name)) or last.left:  # a member's place comes before a new one
        lock.close()
        name, lock = folder.pick(silent_peers(folder))
    held.enter_context(lock)
    for other, where in folder.all_whereabouts().items():
        if other != name and where.listen == listen and where.is_here() and folder.is_running(other):
            raise Conflict(f"{folder.path} is in use: another launcher looks after peer {other}, at {listen}")
    return name


def _install(run_file: Path, folder: RingFolder, old: Path | None) -> None:
    """Peers, and clients given `--dir`, read the folder's own copy of the run file.

    It holds nothing that depends on what this machine sees just now, since it outlasts that and others may share it.
    """
    run = replace(load_run_as_written(run_file), copied_from=(os.path.abspath(run_file.parent),), contacts=Contacts())
    if folder.run_file.exists() and _is_rescored(run, held := load_run_as_written(folder.run_file)):
        copied_from = tuple(dict.fromkeys((*run.copied_from, *held.copied_from)))
        if copied_from != held.copied_from:
            write_run(replace(held, copied_from=copied_from), folder.run_file, update=True)
        return
    remember(run, old, folder)
    folder.create()
    try:
        write_run(run, folder.run_file)
    except InvalidInput:
        if not folder.run_file.exists():
            raise
    held = load_run_as_written(folder.run_file)
    if (held.run_id, held.secret, held.api_token) != (run.run_id, run.secret, run.api_token):
        raise InvalidInput(f"{folder.path} holds another run, with another run_id or other keys; give a new --dir")
    resume.refuse_launch_changes(folder, held, run)
    if not folder.launched.exists():
        folder.launched.touch()
    if resume.apply_edits(folder, held, run) and folder.any_running():
        warn(resume.STILL_RUNNING)


def _is_rescored(run: Run, held: Run) -> bool:
    """Either may be the later. The folder's run follows only the operator's word."""
    return held.rescorings != run.rescorings and (held.secret, held.api_token) == (run.secret, run.api_token)


def _supervise(run: Run, plan: Plan, exiting: Exiting) -> None:
    supervisor, missed_the_finish = Supervisor(plan, warn, say), False
    ending, silence = Ending(run, plan.folder, plan.peers, exiting.linger_s), Silence(plan.folder, warn)
    seeds: list[str] = []
    with suppress(InvalidInput):  # the peers say what is wrong with a --join
        seeds = seeds_for_clients(plan)
    watching = succession.watching(plan.folder, supervisor, warn, seeds)
    with suppress(KeyboardInterrupt), supervisor.running(), watching:
        while not missed_the_finish and not supervisor.idle.wait(RETRY_S):
            missed_the_finish = exiting.exit_when_finished and ending.was_missed()
            silence.ask_if_due(run, supervisor.loaded_addresses())
        if missed_the_finish:
            say("The run has finished, and the other peers have exited.")
        elif supervisor.refusals:
            raise refusal_of(supervisor.refusals)
    ending.tell_the_others()
    if exiting.leave_on_exit and not missed_the_finish and (stayed := supervisor.still_members()):
        for peer, reason in stayed.items():
            warn(f"peer {peer}: {reason}")
        raise NotLeft(f"{named(sorted(stayed))} did not leave the ring. {STILL_A_MEMBER}")
