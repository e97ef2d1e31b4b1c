"""Takes all hosts through the same steps at once. One that fails is named, and the others go on.

Nothing that runs is stopped until the new build is on the hosts and has been checked there. All that run another then
stop together, and start together, so that two versions of the protocol never meet. See journal/fleets.md.
"""

import functools
import os
import resource
import signal
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Self, TypeVar

from msgspec.structs import replace

from evoring.client import Client
from evoring.evaluate.project import snapshot, updates
from evoring.evaluate.project.contents import digest, file_digest, some_of
from evoring.evaluate.project.packages import require_pins
from evoring.fleet import build
from evoring.fleet.bootstrap import BUILDS
from evoring.fleet.hosts import Fleet, Host, recall, remember
from evoring.fleet.session import Parcel, Session
from evoring.launch.addresses import address
from evoring.launch.fetching import changed_inputs
from evoring.launch.folder import RingFolder
from evoring.launch.invitation import for_joiners, merged
from evoring.model.errors import EvoringError, InvalidInput, Unsure
from evoring.model.files import STORE, write_run
from evoring.model.search import Contacts, Run, stays_inside
from evoring.model.tickets import Tickets
from evoring.model.views import ThisPeer
from evoring.results.fork.folders import remembered
from evoring.web.link import Endpoint
from evoring.web.project import word_name

T = TypeVar("T")

ANSWER_S, LOOK_S = 3.0, 0.25
STRAGGLERS_S = 20.0  # after which a new run begins without them
LOGOUT_S = 2.0  # for a host to end the processes of a login, if it does that
HANDSHAKES = 8  # at once, for hosts that were turned away. By default, sshd begins to do that at 10
_TURNED_AWAY = "Connection closed by", "Connection reset by", "kex_exchange_identification"


class Rollout:
    def __init__(
        self,
        folder: RingFolder,
        fleet: Fleet,
        tell: Callable[[str], None],
        run: Run | None = None,
        logs: Sequence[str] = (),
    ) -> None:
        """`logs` are the built-in problem's flight logs, which go the way of declared inputs."""
        self.failures: dict[str, str] = {}  # by host
        self.sessions: list[Session] = []  # of the hosts that have not failed
        self.renamed: list[Host] = []  # as they were listed before
        self._folder, self._fleet, self._run, self._tell = folder, fleet, run or folder.load_run(), tell
        self._logs = logs
        self._opened: list[Session] = []
        self._started: list[Session] = []
        self._staged: dict[Session, list[str]] = {}
        self._start_again: Callable[[Session], None] | None = None  # alone, if it may know of other hosts

    def __enter__(self) -> Self:
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        return self

    def __exit__(self, *_: object) -> None:
        for session in self._opened:
            session.hang_up()
        deadline = time.monotonic() + ANSWER_S
        for session in self._opened:
            session.close(max(0.0, deadline - time.monotonic()))

    def connect(self, hosts: Sequence[Host], create: bool) -> None:
        """Without `create`, it passes over the hosts that have no folder."""

        unlisted = [each for each in self._fleet.hosts if each.folder not in {host.folder for host in hosts}]
        top = f"{self._fleet.remote_dir}/{self._fleet.name}"
        problem, handshakes = self._run.problem, threading.Semaphore(HANDSHAKES)
        inputs = filter(stays_inside, (*problem.inputs, *self._logs))
        given = {"project": [problem.directory, *map(problem.path_of, inputs)], "create": create}

        def find(session: Session) -> Any:
            """None if it was turned away, as by a jump host, which has a handshake with every connection."""
            try:
                return session.call("find", fleet=top)
            except Unsure as error:
                if not any(each in str(error) for each in _TURNED_AWAY):
                    raise
            return None

        def find_again(session: Session) -> Any:
            with handshakes:
                session.reconnect()
                return session.call("find", fleet=top)

        def enter(session: Session) -> None:
            """Clones have one identity, so a folder that one of them has under its present name is no other's."""
            mine = seen[session]
            clones = (each for each in seen if each is not session and seen[each]["machine"] == mine["machine"])
            taken = {each.host.folder for each in clones if each.host.folder in seen[each]["own"]}
            own, folder = [each for each in mine["own"] if each not in taken], f"{mine['fleet']}/{session.host.folder}"
            if found := session.call("enter", None, folder=folder, own=own, **given):
                session.address, session.has_project = found["address"], found["has_project"]
                self.renamed += [each for each in unlisted if each.folder in found["former"]]
            else:
                self._tell(f"{session.host.name}: has no folder of this run in {mine['fleet']}")

        self._opened.extend(Session(self._fleet, host, needs_our_python=create) for host in hosts)
        self.sessions = list(self._opened)
        seen = self._each(find)
        seen |= self._each(find_again, [each for each in seen if seen[each] is None])
        seen = {each: seen[each] for each in self.sessions}
        self._each(enter)
        self.sessions = [each for each in self.sessions if each.address]

    def bring_up(self, members: set[str], commit: Callable[[], None]) -> None:
        """Raises Unsure if an upgrade would leave most of the hosts that have been `members` behind.

        `commit` is called before anything on a host changes.
        """
        first_at = {each.address: each for each in reversed(self.sessions)}
        for each in [each for each in self.sessions if first_at[each.address] is not each]:
            self._fail(each, f"it is at {each.address}, like {first_at[each.address].host.name}")
        require_pins(updates.latest(self._run))
        files = build.files_for(updates.latest(self._run))
        modules = _unedited_modules(files, self._fleet.modules)
        parcel = Parcel(f"{BUILDS}/{(name := build.name_of(files))}", files)
        invitation, staged = self._invitation(self._contacts()), len(self.sessions)
        running = self._each(functools.partial(self._stage, parcel, name, invitation))
        run_file = self._invitation(Contacts())
        setups = {each: digest([name, run_file, self._options(each)], 12).hex() for each in self.sessions}
        outdated = [each for each in self.sessions if running[each] not in (None, setups[each])]
        current = [each for each in self.sessions if running[each] == setups[each]]
        if outdated and not current and 2 * (ready := len(members - self.failures.keys())) <= len(members):
            raise Unsure(
                f"only {ready} of {len(members)} hosts are ready for the change, so none was restarted. "
                "Mend the others, or take them out of the ring and of the file"
            )
        if not self.sessions:
            return
        contacts, self._started = self._contacts(), [each for each in self.sessions if each not in current]
        starts = {each: self._start_of(each, setups[each]) for each in self.sessions}
        with _uninterrupted():
            commit()
            remember(self._folder, replace(recall(self._folder), modules=modules))
            self._folder.note_contacts(merged(contacts, self._folder.contacts()))
            if outdated:
                self._tell(f"Restarting {len(outdated)} of the hosts.")
                doubts = self._each(lambda each: each.ask("stop", then=starts[each]), outdated)
                for each in filter(doubts.get, outdated):
                    self._tell(f"{each.host.name}: {doubts[each]}")
            self._each(self._send_the_update)
            self._each(lambda each: each.ask("start", **starts[each]))

        def start_again(session: Session) -> None:
            session.ask("stop")
            self._check(session, self._invitation(self._contacts()))
            session.ask("start", **starts[session] | {"staged": []})

        self._start_again = start_again if staged > 1 or any(running.values()) else None

    def _start_of(self, session: Session, setup: str) -> dict[str, Any]:
        inputs, staged = [] if session.has_project else list(self._inputs.states), self._staged.get(session, [])
        return {"setup": setup, "options": self._options(session), "inputs": inputs, "staged": staged}

    def confirm(self) -> None:
        """Once the sessions have ended: that the peers which it has started have outlived them."""

        def ask(session: Session) -> None:
            try:
                with Client(self._run, session.http, timeout_s=ANSWER_S, patience_s=2 * ANSWER_S) as client:
                    client.this_peer()
            except EvoringError:
                raise Unsure(
                    "its peer has ended with the login. If that is logind's `KillUserProcesses`, have this user put in "
                    "`KillExcludeUsers` there, or start the peer by a systemd unit"
                ) from None

        if started := [each for each in self._started if each in self.sessions]:
            time.sleep(LOGOUT_S)
            self._each(ask, started)

    def _leave_the_last_alone(self) -> None:
        """A lone peer founds no ring while it knows of silent ones. But only this folder could have started that."""
        if self._start_again and len(self.sessions) == 1 and not Tickets(self._folder.path, self._run.run_id).count():
            self._each(self._start_again)
            self._start_again = None

    def send_the_update(self) -> None:
        self._each(self._send_the_snapshot)
        self._each(self._send_the_update)

    def bring_down(self) -> None:
        def stop(session: Session) -> None:
            if doubt := session.ask("stop") if session.call("attach", build="") else None:
                raise Unsure(doubt)
            self._tell(f"{session.host.name}: {'was not running' if doubt is None else 'saved and stopped'}")

        self._each(stop)

    def await_peers(self, begin: Callable[[Client, int], None], patience_s: float) -> None:
        """Until each host has a peer in the ring. `begin` starts a new run with so many peers, or raises Unsure."""
        began, waiting, first_answer = time.monotonic(), list(self.sessions), float("inf")
        while waiting:
            self._leave_the_last_alone()
            looks = self._each(self._look, [each for each in waiting if each in self.sessions])
            waiting = [each for each in waiting if each in looks and looks[each][1]]
            answering = [http for http, why in looks.values() if http and why]
            first_answer = min(first_answer, time.monotonic()) if answering else first_answer
            is_late = time.monotonic() - first_answer > STRAGGLERS_S
            if len(waiting) == len(self.sessions) and answering and (is_late or len(answering) == len(waiting)):
                with suppress(Unsure), Client(self._run, answering, timeout_s=2 * ANSWER_S) as client:
                    client.folder = self._folder.path
                    begin(client, 1 if is_late else len(answering))
            if time.monotonic() - began > patience_s:
                for each in waiting:
                    self._fail(each, f"{looks[each][1]}. Its launcher goes on trying")
                return
            time.sleep(LOOK_S * bool(waiting))

    def note_the_addresses(self) -> None:
        """If this machine reaches the hosts by other names than they have for each other."""
        known = self._folder.contacts()
        if dialled := tuple(each.http for each in self.sessions if each.http and each.address not in each.http):
            self._folder.note_contacts(Contacts(known.peers, merged(Contacts(http=dialled)).http))

    def _look(self, session: Session) -> tuple[str, str]:
        """An address that answers, if any, and what the host is waited for, if anything."""
        found = session.ask("look")
        if found["fault"]:
            raise Unsure(found["fault"])
        for http in found["http"][:1]:
            try:
                peer = self._reach(session, http)
            except EvoringError as error:
                return "", f"its peer runs, but does not answer this machine ({error})"
            if peer.id is None or not peer.restart:
                return session.http, "its peer has not entered the ring yet"
            self._tell(f"{session.host.name}: peer {peer.id} runs at {session.address}")
            return session.http, ""
        return "", f"no peer runs yet ({found['last_words']})"

    def _reach(self, session: Session, http: str) -> ThisPeer:
        """At its own address, or else at the one that ssh has dialled."""
        failures = []
        for tried in dict.fromkeys([session.http or http, address(session.dialled, Endpoint.parse(http).port)]):
            try:
                with Client(self._run, tried, timeout_s=ANSWER_S) as client:
                    peer, session.http = client.this_peer(), tried
            except EvoringError as error:
                failures.append(error)
            else:
                return peer
        raise failures[0]

    def _stage(self, parcel: Parcel, name: str, invitation: str, session: Session) -> str | None:
        self._send(session, parcel, "evoring and the packages")
        self._send_the_snapshot(session)
        differing = [] if session.has_project else session.lacks(self._inputs)
        if differing and not self._changed_inputs:  # the peers that run must not see them yet
            self._say_the_size(session, self._inputs, differing, "the inputs")
            session.stage(self._inputs, differing, "staged")
            self._staged[session] = differing
        if session.host.name == self._fleet.importer:
            self._send(session, self._backup, "the backup")
        session.call("attach", build=name)
        return self._check(session, invitation, has_changed=bool(differing and self._changed_inputs))

    def _check(self, session: Session, invitation: str, has_changed: bool = False) -> str | None:
        variables = {each: os.environ[each] for each in self._run.project.environment if each in os.environ}
        given = {"variables": variables, "has_project": session.has_project, "has_changed": has_changed}
        running: str | None = session.ask("check", invitation=invitation, **given)
        return running

    def _send_the_snapshot(self, session: Session) -> None:
        self._send(session, self._snapshot, "the project", lambda: for_joiners(self._run))

    def _send_the_update(self, session: Session) -> None:
        """Peers take it up at once, so it comes after its files and its packages."""
        store, run = self._folder.path / STORE, self._run
        words = (each for each in store.glob(word_name("") + "*") if each.name != word_name(run.run_id))
        signed = *store.glob(f"update-{run.run_id}.json"), *words  # those let joined machines follow a rescoring
        session.send(parcel := Parcel(f"project/{STORE}", {each.name: each for each in signed}), session.lacks(parcel))

    def _send(self, session: Session, parcel: Parcel, what: str, require: Callable[[], object] = lambda: None) -> None:
        if lacking := session.lacks(parcel):
            require()
            self._say_the_size(session, parcel, lacking, what)
            session.send(parcel, lacking)

    def _say_the_size(self, session: Session, parcel: Parcel, names: list[str], what: str) -> None:
        if (megabytes := sum(parcel.states[name][0] for name in names) / 1e6) >= 1:
            self._tell(f"{session.host.name}: copying {what}, {megabytes:,.0f} MB")

    @functools.cached_property
    def _snapshot(self) -> Parcel:
        run = updates.latest(self._run)
        names = [name for name, entry in run.project.files.items() if entry]
        store = snapshot.store(run, self._folder.path)
        return Parcel(f"project/{STORE}/{run.snapshot}/files", {name: store / name for name in names})

    @functools.cached_property
    def _inputs(self) -> Parcel:
        problem = replace(self._run.problem, inputs=(*self._run.problem.inputs, *self._logs))
        return Parcel("project", build.inputs_for(replace(self._run, problem=problem)))

    @functools.cached_property
    def _backup(self) -> Parcel:
        top = remembered(self._folder) or Path(os.devnull)
        return Parcel("backup", {str(each.relative_to(top)): each for each in top.rglob("*") if each.is_file()})

    @functools.cached_property
    def _changed_inputs(self) -> list[str]:
        if names := changed_inputs(self._run):
            self._tell(f"{some_of(names)} has changed here, so no input is sent. `update --rescore` takes that up.")
        return names

    def _contacts(self) -> Contacts:
        hosts, fleet = [each.address for each in self.sessions], self._fleet
        peers, http = (tuple(address(each, port) for each in hosts) for port in (fleet.port, fleet.http_port))
        return merged(Contacts(peers, http))

    def _invitation(self, contacts: Contacts) -> str:
        with tempfile.TemporaryDirectory(prefix=".evoring-") as scratch:
            write_run(replace(self._run, copied_from=(), contacts=contacts), path := Path(scratch, "invitation.toml"))
            return path.read_text(encoding="utf-8")

    def _options(self, session: Session) -> list[str]:
        """No --join: a host on which another run has the port would then turn the others away."""
        fleet, host = self._fleet, session.host
        given = {"host": session.address, "port": fleet.port, "http-port": fleet.http_port, "zone": host.zone}
        given |= {"evaluators": fleet.evaluators, "from": "backup" * (host.name == fleet.importer)}
        return [f"--{name}={value}" for name, value in given.items() if value]

    def _each(self, step: Callable[[Session], T], sessions: Iterable[Session] | None = None) -> dict[Session, T]:
        results: dict[Session, T] = {}

        def take(session: Session) -> None:
            try:
                results[session] = step(session)
            except (EvoringError, OSError) as error:
                self._fail(session, str(error))

        chosen = list(self.sessions if sessions is None else sessions)
        threads = ThreadPoolExecutor(len(chosen) or 1)
        try:
            list(threads.map(take, chosen))
        finally:
            threads.shutdown(wait=False)  # after Ctrl-C, they end as their sessions close
        return results

    def _fail(self, session: Session, why: str) -> None:
        self.failures[session.host.name] = why
        self.sessions.remove(session)
        self._tell(f"{session.host.name}: FAILED: {why}")


def _unedited_modules(files: build.Files, before: dict[str, str]) -> dict[str, str]:
    """The digests of the user's modules from outside the project, as on PYTHONPATH. Raises InvalidInput."""
    found = {
        name.removeprefix(f"{build.SITE}/"): file_digest(str(path))
        for name, path in files.items()
        if name.endswith(".py")
        and not name.startswith(f"{build.SITE}/evoring/")
        and {"site-packages", "dist-packages", "bin"}.isdisjoint(path.parts)
    }
    if edited := [name for name in found if before.get(name, found[name]) != found[name]]:
        raise InvalidInput(
            f"{some_of(edited)} has been edited since the hosts got it. If that changes no score, say so with "
            "`evoring update --same-fitness`, and repeat this command. Otherwise undo it, or `evoring update --rescore`"
        )
    return found


@contextmanager
def _uninterrupted() -> Iterator[None]:
    """Ctrl-C or a closed terminal would leave some hosts on the old build or run."""
    before = {each: signal.signal(each, lambda *_: None) for each in (signal.SIGINT, signal.SIGHUP, signal.SIGTERM)}
    try:
        yield
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)
