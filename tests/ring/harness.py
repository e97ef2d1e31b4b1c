"""Real rings for tests: every peer is a process, driven as a user would, through the command line and HTTP."""

import json
import math
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from evoring.client import Client
from evoring.host.folder import DATABASE
from evoring.host.stopped import untouched
from evoring.launch.addresses import reserve
from evoring.launch.folder import RingFolder
from evoring.launch.process import PeerCommand, spawn
from evoring.model.errors import NotFound, Unsure
from evoring.model.files import load_run, write_run
from evoring.model.search import Snapshot
from evoring.peer.island_replication.store import read_everything
from evoring.results.reference import with_reference

PATIENCE_S = 90.0

# For a problem's module. `Ring.held` puts the file in the project, so a search with a snapshot lists it in `outputs`.
HOLD = """\
import time
from pathlib import Path

def wait_while_held():
    while Path("hold").exists():
        time.sleep(0.05)
"""

PROBLEM = (
    HOLD
    + """
from evoring import Result

class Hill:
    def __init__(self, sign=1, sleep_s=0.05, peak_file=None):
        self.sign, self.sleep_s = sign, sleep_s
        self.peak = float(Path(peak_file).read_text()) if peak_file else 0.25
        self.identity = {"peak": str(self.peak)}

    def random(self, rng):
        return {"x": rng.uniform(1, 9)}

    def breed(self, parents, rng):
        return {"x": parents[0].structure["x"] + rng.gauss(0, 0.3)}

    def evaluate(self, structure, parents):
        wait_while_held()
        time.sleep(self.sleep_s)
        return Result(-self.sign * abs(structure["x"] - self.peak), weights=repr(structure["x"]).encode() * 100)
"""
)


def write_search(folder, stop="", problem="", population=8, outputs=()):
    """A cheap search whose module lies beside its file."""
    folder.mkdir(exist_ok=True)
    (folder / "hill.py").write_text(PROBLEM.replace('"hold"', ascii(str(folder / "hold"))))
    path = folder / "search.toml"
    declared = f"outputs = {json.dumps(outputs)}\n" if outputs else ""  # earlier releases lack the key
    path.write_text(
        f'[problem]\nfactory = "hill:Hill"\n{declared}{problem}\n'
        f"[islands]\ncount = 1\npopulation = {population}\n[archive]\nsize = 20\n[stop]\n{stop}\n"
    )
    return path


def argv(*arguments):
    return [sys.executable, "-P", "-m", "evoring", *map(str, arguments)]


def evoring(*arguments, code=0, **options):
    done = subprocess.run(argv(*arguments), capture_output=True, text=True, timeout=PATIENCE_S, **options)
    assert done.returncode == code, done.stdout + done.stderr
    assert "Traceback" not in done.stderr, done.stderr
    return done


def ask(*arguments, **options):
    return json.loads(evoring(*arguments, "--json", **options).stdout)


def refusal(*arguments):
    """The one message with which a command is refused."""
    (message,) = evoring(*arguments, code=2).stderr.splitlines()
    return message


def until(condition, what, patience_s=PATIENCE_S):
    deadline, doubt = time.monotonic() + patience_s, None
    while time.monotonic() < deadline:
        try:
            if value := condition():
                return value
        except (Unsure, NotFound) as error:
            doubt = error
        time.sleep(0.1)
    raise AssertionError(f"waited {patience_s} s for {what}; last refusal: {doubt}")


def ports_in_a_row(count, held):
    """The first of them. The peers of one `--listen` take consecutive ports."""
    while True:
        with ExitStack() as attempt:
            first = reserve("127.0.0.1", 0, attempt)
            if all(reserve("127.0.0.1", port, attempt) == port for port in range(first + 1, first + count)):
                held.push(attempt.pop_all())
                return first


def events(path, name):
    lines = path.read_text(errors="replace").splitlines(keepends=True) if path.exists() else []
    return [event for line in lines if line.endswith("}\n") and (event := json.loads(line))["event"] == name]


def saved_at(data, peer):
    """The time of the newest state on a dead peer's own disk."""
    with untouched(data / DATABASE) as connection:
        return max(each.head.stamp.time for each in read_everything(connection)[0][peer].values())


def is_of_an_intact_disk(report, saved_at):
    """After a slow sync a successor may have a later state than that disk, and the report rightly says so."""
    if report["source"] == "copy":
        return report["outcome"] == "recovered" and report["state_time"] > saved_at
    return report["outcome"] == "resumed"


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


class Ring:
    """Peers started by hand, which stay down until the test starts them again."""

    def __init__(self, folder, search, peers, env=None):
        self.folder, self.run_file = folder, folder / "run.toml"
        evoring("init", search, *(("--peers", peers) if peers else ()), "--out", self.run_file, env=env)
        self.run = load_run(self.run_file)
        self.ids = range(peers)
        self._roster = peers
        self._held = ExitStack()
        self.listen, self.http, self.clients = [], [], []
        self.add(peers)
        self.processes = {}

    def add(self, count):
        """Room for more processes. Those beyond the run file's count are given no id, so theirs may be any."""
        added = range(len(self.listen), len(self.listen) + count)
        for _ in added:
            self.listen.append(self.free_address())
            self.http.append(self.free_address())
            self.clients.append(self._held.enter_context(Client(self.run, self.http[-1])))
        if self.http:
            self.anyone = self._held.enter_context(Client(self.run, self.http, patience_s=30))
        self.at = [self.run_file, *(word for address in self.http for word in ("--at", address))]
        return added

    def drop_the_snapshot(self):
        """The peers then work in the project's own folder, and all its files are undeclared."""
        self.run = with_reference(replace(self.run, snapshot="", project=Snapshot(), operator=""))
        write_run(self.run, self.run_file, update=True)

    def free_address(self):
        return f"127.0.0.1:{reserve('127.0.0.1', 0, self._held)}"

    def data(self, peer):
        return self.folder / f"peer-{peer}"

    def command(self, peer):
        join = tuple(address for other, address in enumerate(self.listen) if other != peer)
        options = ("--events", str(self.folder / f"events-{peer}.jsonl"))  # so that they outlive the disk
        id = peer if peer < self._roster else None
        return PeerCommand(self.run_file, id, self.data(peer), self.listen[peer], self.http[peer], join, options)

    def spawn(self, command, name, env=None):
        process = spawn(command, self.folder / f"{name}.log", env)
        self._held.callback(process.wait)
        self._held.callback(process.kill)
        return process

    def boot(self, *peers, env=None):
        for peer in peers:
            self.processes[peer] = self.spawn(self.command(peer), f"peer-{peer}", env)

    def start(self):
        self.boot(*self.ids)
        until(lambda: all(self.clients[peer].status() for peer in self.ids), "every peer to listen")
        evoring("start", *self.at)
        self.await_voting(*self.ids)
        until(self._have_all_had_a_turn, "every peer to evaluate")

    def _have_all_had_a_turn(self):
        """The others may use up a ring-wide budget before a slow peer begins."""
        counts = [self.evaluations(peer) for peer in self.ids]
        return all(counts) or sum(counts) >= (self.run.stop.evaluations or math.inf)

    def await_voting(self, *peers):
        until(lambda: all(self.clients[peer].this_peer().voting for peer in peers), f"peers {peers} to vote")

    def await_finish(self, *peers):
        until(lambda: all(self.clients[peer].status().state == "finished" for peer in peers or self.ids), "the finish")

    def evaluations(self, peer):
        return self.clients[peer].this_peer().evaluations

    def await_evaluations(self, peer, more):
        goal = self.evaluations(peer) + more
        until(lambda: self.evaluations(peer) >= goal, f"peer {peer} to reach {goal} evaluations")

    @contextmanager
    def held(self):
        """No evaluation begins in this block, so a count that is read here is passed only by those under way."""
        (hold := self.folder / "hold").touch()
        try:
            yield
        finally:
            hold.unlink()

    def kill(self, *peers):
        for peer in peers:
            self.processes[peer].kill()
        for peer in peers:
            self.processes[peer].wait()

    def back_up(self, peer):
        """Copy a disk as a crash would leave it."""
        process, copy = self.processes[peer], self.folder / f"old-{peer}"
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        shutil.copytree(self.data(peer), copy)
        process.send_signal(signal.SIGCONT)
        return copy

    def events(self, peer, name):
        return events(self.folder / f"events-{peer}.jsonl", name)

    def close(self):
        self._held.close()


class Launchers:
    """Runs `evoring run` or `evoring launch` in the background, and ends whatever they leave behind."""

    def __init__(self, folder):
        self._folder = folder
        self._started = []

    def __call__(self, *arguments, dir):
        launcher = Launcher(argv(*arguments, "--dir", dir), RingFolder(dir), self._folder / f"out-{len(self._started)}")
        self._started.append(launcher)
        return launcher

    def close(self):
        for launcher in self._started:
            launcher.kill()
        for launcher in self._started:
            launcher.kill_peers()


class Launcher:
    def __init__(self, command, folder: RingFolder, output: Path):
        self.folder, self._output = folder, output
        with output.open("wb") as file:
            self.process = subprocess.Popen(command, stdout=file, stderr=file, start_new_session=True)

    @property
    def output(self):
        return self._output.read_text()

    def wait(self, code=0):
        assert self.process.wait(PATIENCE_S) == code, self.output
        assert "Traceback" not in self.output
        return self.output

    def kill(self):
        self.process.kill()
        self.process.wait()

    def pids(self):
        places = self.folder.all_whereabouts().items()
        return {peer: where.pid for peer, where in places if where.pid and self.folder.is_running(peer)}

    def kill_peers(self):
        for pid in self.pids().values():
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        until(lambda: not self.pids(), "the peers to die")

    def ask(self, peer, question):
        if not (where := self.folder.whereabouts(peer)):
            raise Unsure(f"peer {peer} has not started: {self.output}")
        with Client(self.folder.run_file, where.http) as client:
            return question(client)

    def await_evaluations(self, peer, count):
        return until(lambda: (now := self.ask(peer, Client.this_peer).evaluations) >= count and now, "evaluations")

    def events(self, peer, name):
        return events(self.folder.data(peer) / "events.jsonl", name)
