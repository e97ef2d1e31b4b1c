"""`evoring up` and `evoring down`, which run a search on many hosts from this machine."""

import fcntl
import glob
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import chdir, contextmanager, suppress
from pathlib import Path
from typing import Annotated, NamedTuple

from cyclopts import Parameter, validators
from msgspec.structs import replace

from evoring.cli.exiting import Seconds
from evoring.cli.init import new_run, warn_of_edits, write_new_run
from evoring.cli.run import as_fitted
from evoring.client import Client, dashboard_link
from evoring.evaluate.project import updates
from evoring.evaluate.project.packages import require_packages
from evoring.evaluate.project.workspace import require_variables
from evoring.fleet.hosts import Fleet, Host, read_hosts, recall, remember
from evoring.fleet.rollout import Rollout
from evoring.host.folder import LAUNCHER_LOCK
from evoring.launch import resume
from evoring.launch.addresses import check_ports
from evoring.launch.folder import RingFolder
from evoring.model.errors import Conflict, EvoringError, InvalidInput, Unsure
from evoring.model.files import load_search, settings_in
from evoring.model.health import health
from evoring.model.search import PITCH_READER, Run, Search
from evoring.results.backup.mark import is_backup, refuse_as_a_ring
from evoring.results.fork.folders import remembered
from evoring.system.terminal import say, warn

PATIENCE_S = 120.0
ANSWER_S = 15.0

Port = Annotated[int | None, Parameter(validator=validators.Number(gte=1, lte=60000))]


class Successor(NamedTuple):
    run: Run
    commit: Callable[[], None]  # makes it the folder's run


_printing = threading.Lock()


def up(
    search_file: Path | None = None,
    /,
    *,
    dir: Path,
    hosts: Path | None = None,
    ssh_config: Path | None = None,
    python: str | None = None,
    remote_dir: str | None = None,
    evaluators: Annotated[int | None, Parameter(validator=validators.Number(gte=1))] = None,
    port: Port = None,
    http_port: Port = None,
    wait: Seconds = PATIENCE_S,
) -> None:
    """Copy this evoring, the search and its packages to each host, and keep a peer running there.

    Repeated, it starts the hosts that are down or new, and upgrades all to this evoring. It remembers its options.

    Parameters
    ----------
    search_file
        The search. Without one: the run that the folder holds.
    dir
        A folder on this machine. It gets the run's keys, and then names the ring for every command.
    hosts
        A file with `[user@]host [zone]` on each line.
    ssh_config
        Passed to `ssh -F`.
    python
        The hosts' Python, if it is not on their PATH. It must have the same minor version as this one.
    remote_dir
        Where each host keeps its files. Default: .evoring, in the home folder there.
    evaluators
        Evaluator processes on each host. Default: one for each core.
    port
        The hosts' port for each other. Default: 7000.
    http_port
        Their port for clients, such as this machine. Default: 8000.
    wait
        Seconds to wait for the peers to enter the ring.
    """
    refuse_as_a_ring(dir)
    folder, search = RingFolder(dir), load_search(search_file) if search_file else None
    files = {"search_file": search_file, "hosts_file": hosts, "ssh_config": ssh_config}
    paths = {name: os.path.abspath(each) for name, each in files.items() if each}
    given = {"python": python, "remote_dir": remote_dir, "evaluators": evaluators, "port": port, "http_port": http_port}
    fleet = _with_options(folder, paths | {name: value for name, value in given.items() if value})
    listed = read_hosts(Path(fleet.hosts_file))
    if not (search or folder.run_file.exists()):
        raise InvalidInput(f"{dir} holds no run; give the search file")
    folder.create()
    with alone_in(folder):
        run = _run_in(folder, search and ignoring(search, fleet, folder), search_file)
        fleet = replace(fleet, name=fleet.name or run.run_id[:12], importer=_importer(folder, run, fleet, listed))
        remember(folder, fleet)
        folder.launched.touch()
        failures = bring_up(folder, fleet, listed, wait)
        if len(failures) < len(listed):
            conclude(folder, search, listed)
    require_all(failures, "Mend that, and repeat this command")


def down(*, dir: Path) -> None:
    """Have every host save its work and stop. `evoring up` goes on from there.

    Parameters
    ----------
    dir
        The folder that `evoring up` was given.
    """
    fleet = recall(folder := RingFolder(dir))
    with alone_in(folder), Rollout(folder, fleet, _tell) as rollout:
        with suppress(EvoringError):  # a host that was retired, and is no longer listed, may be gone for good
            listed = {each.name for each in read_hosts(Path(fleet.hosts_file))}
            if {each.name for each in fleet.hosts} - listed:
                with Client(folder.load_run(), folder.contacts().http) as client:
                    _forget_those_that_have_left(folder, listed, client)
        rollout.connect(recall(folder).hosts, create=False)
        rollout.bring_down()
    require_all(rollout.failures, "Peers may still run there, so repeat this command once that is mended")
    say(f"All have stopped. `evoring up --dir {dir}` goes on.")


def send_the_update(folder: RingFolder, has_new_packages: bool) -> None:
    """No peer runs on this machine, so none could pass it on. A host that is away gets it from the others."""
    fleet = recall(folder)
    with alone_in(folder):
        if has_new_packages:
            bring_up(folder, fleet, read_hosts(Path(fleet.hosts_file)), PATIENCE_S)
            return
        with Rollout(folder, fleet, _tell) as rollout:
            rollout.connect(fleet.hosts, create=False)
            rollout.send_the_update()


def vouch_for_the_modules(folder: RingFolder) -> None:
    """The next `up` then sends those from outside the project as they are."""
    with alone_in(folder):
        remember(folder, replace(recall(folder), modules={}))


def _with_options(folder: RingFolder, given: dict[str, str | int]) -> Fleet:
    before = recall(folder) if folder.fleet.exists() else Fleet()
    if not folder.fleet.exists() and (folder.all_whereabouts() or folder.all_data()):
        raise InvalidInput(f"{folder.path} holds peers of `evoring run` or `evoring launch`; give a new --dir")
    if not (fleet := replace(before, **given)).hosts_file:
        raise InvalidInput("give --hosts, a file with `[user@]host [zone]` on each line")
    if fleet.remote_dir != before.remote_dir and folder.fleet.exists() and folder.contacts_file.exists():
        raise InvalidInput(f"the hosts keep this run in {before.remote_dir}, so leave out --remote-dir")
    if fleet.ssh_config and not os.path.isfile(fleet.ssh_config):
        raise InvalidInput(f"the ssh config {fleet.ssh_config} is no file")
    check_ports(fleet.port, fleet.http_port, 1)
    return fleet


@contextmanager
def alone_in(folder: RingFolder) -> Iterator[None]:
    with (folder.path / LAUNCHER_LOCK).open("ab") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Conflict(f"another `up`, `down` or `update` is at work in {folder.path}") from None
        yield


def ignoring(search: Search, fleet: Fleet, folder: RingFolder) -> Search:
    """The list of hosts often lies in the project, and an edit of it is none of the code."""
    home, held = search.problem.directory, folder.load_run().project.files if folder.run_file.exists() else {}
    paths = (Path(each) for each in (fleet.hosts_file, fleet.ssh_config) if Path(each).is_relative_to(home))
    ours = [f"/{glob.escape(name)}" for each in paths if (name := str(each.relative_to(home))) not in held]
    return replace(search, problem=replace(search.problem, ignore=(*search.problem.ignore, *ours)))


def _run_in(folder: RingFolder, search: Search | None, file: Path | None) -> Run:
    if search and not folder.run_file.exists():
        write_new_run(new_run(search, None, file=file), folder.run_file)
        return folder.load_run()
    if (run := folder.load_run()).problem.is_a_call:
        raise InvalidInput("a search by `minimize` lives in its caller; give that `listen`, and `evoring join` it")
    if search:
        if "problem.isolated" not in settings_in(file):  # the default was settled as the run began
            search = replace(search, problem=replace(search.problem, isolated=run.problem.isolated))
        resume.refuse_changes(folder, run, as_fitted(search, file, run), None)
        resume.apply_edits(folder, run, search)
    warn_of_edits(run)
    require_variables(run)
    require_packages(updates.latest(run))
    return folder.load_run()


def _importer(folder: RingFolder, run: Run, fleet: Fleet, listed: list[Host]) -> str:
    """One host is enough for a restore. It is the first of the file, until that no longer lists it."""
    if not run.fork.run_id or run.rescorings:
        return ""
    if not is_backup(remembered(folder)):
        if fleet.hosts and (fleet.importer or run.fork.imports_a_backup):  # it was deleted after the import
            return ""
        raise InvalidInput(f"the run in {folder.path} imports the folders of peers, which `up` cannot send")
    return fleet.importer if fleet.importer in {each.name for each in listed} else listed[0].name


def bring_up(
    folder: RingFolder, fleet: Fleet, listed: list[Host], patience_s: float, successor: Successor | None = None
) -> dict[str, str]:
    def begin(client: Client, peers: int) -> None:
        if client.status().state == "waiting":
            client.start(peers)

    run, commit = successor or Successor(folder.load_run(), lambda: None)
    with Rollout(
        folder, replace(fleet, importer="", modules={}) if successor else fleet, _tell, run, _logs_of(run)
    ) as rollout:
        rollout.connect(listed, create=True)
        reached = (replace(each.host, address=each.address) for each in rollout.sessions)
        known = {each.name: each for each in (*fleet.hosts, *reached) if each not in rollout.renamed}
        remember(folder, replace(fleet, hosts=tuple(known.values())))
        rollout.bring_up({each.name for each in fleet.hosts} & {each.name for each in listed}, commit)
        rollout.await_peers(begin, patience_s)
        rollout.note_the_addresses()
    rollout.confirm()
    return rollout.failures


def _logs_of(run: Run) -> list[str]:
    """The built-in problem's flight logs, by their paths from the search file's folder. They may be gone from there."""
    if run.problem.is_pitch and (data := run.problem.options.get("data")):
        from evoring.pitch.logs.finding import find_logs  # slow to import

        with suppress(InvalidInput), chdir(run.problem.directory):
            return list(map(str, find_logs(data, run.problem.options.get("reader", PITCH_READER)).values()))
    return []


def conclude(folder: RingFolder, search: Search | None, listed: list[Host]) -> None:
    """The file's stop rules apply when they change, so those of `evoring stop-rules` stand until then."""
    run = folder.load_run()
    with Client(run, folder.contacts().http, patience_s=ANSWER_S) as client:
        if (fleet := recall(folder)).rescoring == run.run_id:
            client.status(member=True)  # the new run has begun
            remember(folder, replace(fleet, rescoring=""))
        if search and search.stop != resume.last_rules(folder, run):
            client.set_stop_rules(search.stop)
            resume.remember(folder, search.stop)
        with suppress(Unsure):
            say(health(client.status()).headline)
            say(f"Dashboard: {dashboard_link(run, client.address)}")
            _forget_those_that_have_left(folder, {each.name for each in listed}, client)
    say(f"`evoring status --dir {folder.path}` follows the run, and `evoring down --dir {folder.path}` stops it.")


def _forget_those_that_have_left(folder: RingFolder, listed: set[str], client: Client) -> None:
    fleet, members = recall(folder), [each for each in client.ring(member=True).members if not each.retired]
    kept = [each for each in fleet.hosts if each.name in listed or any(each.address == peer.host for peer in members)]
    remember(folder, replace(fleet, hosts=tuple(kept)))
    for host in (each for each in kept if each.name not in listed):
        warn(
            f"{host.name} is no longer listed, but still a member. Take it out with `evoring drain --dir {folder.path} "
            f"--host {host.address}`, or with `retire` if it is gone"
        )


def require_all(failures: dict[str, str], advice: str) -> None:
    if failures:
        hosts = {why: [name for name in sorted(failures) if failures[name] == why] for why in failures.values()}
        reasons = "".join(f"\n  {', '.join(names)}: {why}" for why, names in hosts.items())
        raise Unsure(f"{len(failures)} of the hosts failed:{reasons}\n{advice}")


def _tell(text: str) -> None:
    with _printing, suppress(OSError):  # a terminal that has gone must not leave the ring stopped
        say(text)
