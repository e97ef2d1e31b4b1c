"""Real breeders: the example against a mock of a model's API, and calls that go wrong."""

import fcntl
import json
import os
import re
import shutil
import signal
import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from msgspec.structs import replace

from evoring.cli.words import one_line
from evoring.evaluate.breeders.spool import answer_in
from evoring.model.costs import PER_UNIT
from evoring.model.files import load_run_as_written, write_run
from evoring.results.backup.folder import Backup
from tests.ring.fixtures.breeders import rows_of, search_in
from tests.ring.harness import PATIENCE_S, Ring, ask, evoring, until

EXAMPLE = Path(__file__).parents[2] / "examples" / "programs"


class Mock(ThreadingHTTPServer):
    """An OpenAI-compatible address. Of ten questions it refuses two, and answers three badly."""

    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.lock, self.answers = threading.Lock(), threading.Event()
        self.prompts, self.programs, self.asked, self.waiting = [], set(), 0, 0
        self.answers.set()


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        mock, question = self.server, json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        with mock.lock:
            number = mock.asked = mock.asked + 1
        if number % 5 == 0:
            self.send_response(429)
            self.send_header("Retry-After", "0.1")
            self.end_headers()
            return
        value = {1: f"oops{number}", 2: "-free"}.get(number % 10, f"-abs(free - item - {number})")
        program = "def priority(item, free):\n" + "\n" * 3 * (number % 10 > 6) + f"    return {value}\n"
        with mock.lock:
            mock.prompts.append(question["messages"][0]["content"])
            mock.programs |= set() if number % 10 == 3 else {program}
            mock.waiting += 1
        mock.answers.wait(PATIENCE_S)
        with mock.lock:
            mock.waiting -= 1
        text = "I would rather not." if number % 10 == 3 else f"```python\n{program}```"
        answer = {"model": "mock", "choices": [{"message": {"content": text}}], "usage": {"total_tokens": 10_000}}
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())

    def log_message(self, *_):
        pass


@pytest.fixture
def mock():
    with Mock() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.answers.set()
        server.shutdown()


def test_the_example_spends_its_cost_and_loses_no_answer_to_a_kill(tmp_path, mock):
    project = shutil.copytree(EXAMPLE, tmp_path / "project")
    search = (project / "search.toml").read_text().replace("cost = 0.5", "").replace("breeders = 8", "breeders = 2")
    (project / "search.toml").write_text(search.replace("[problem.options]", "[problem.options]\nitems = 100"))
    url = f"http://127.0.0.1:{mock.server_port}/v1"
    env = os.environ | {"OPENAI_BASE_URL": url, "OPENAI_MODEL": "mock", "no_proxy": "127.0.0.1"}
    mock.answers.clear()
    with closing(Ring(tmp_path, project / "search.toml", 3)) as ring:
        for peer in ring.ids:
            ring.boot(peer, env=env | {"OPENAI_API_KEY": f"key of {peer}"})
        evoring("start", *ring.at)
        until(lambda: mock.waiting == 6, "every breeder to wait for the model")
        evoring("stop-rules", *ring.at, "--cost", 0.6)
        ring.kill(1)
        ring.boot(1, env=env)
        until(lambda: ring.events(1, "restart"), "the peer to be back while its calls still run")
        assert mock.waiting == 6
        mock.answers.set()
        ring.await_finish()
        status, rows = ask("status", *ring.at), rows_of(tmp_path, *ring.at)
        leaders = {each.id for each in ring.anyone.top(5).candidates}
        bred = next(each for each in rows if each["outcome"] == "ok" and each["parents"] and each["id"] in leaders)
        shown = ask("get", ring.run_file, bred["id"], *ring.at[1:])
    assert status["stop_reason"] == "the ring has spent its cost of 0.6"
    assert (len(mock.prompts), status["cost"], status["failures"]) == (60, 0.6, 0)
    assert sum(float(row["cost"]) for row in rows) == pytest.approx(0.6)
    assert {json.loads(row["structure"]) for row in rows if row["purpose"] == "search"} >= mock.programs
    assert {row["outcome"] for row in rows if row["purpose"] == "breed"} == {"duplicate", "infeasible"}
    assert {json.loads(row["notes"])["model"] for row in rows if row["parents"] and row["structure"] != "null"} == {
        "mock"
    }
    assert (shown["cost"], shown["notes"]["prompt"] in mock.prompts) == (0.01, True)
    assert any("An earlier try failed with: Infeasible: NameError: name 'oops" in each for each in mock.prompts)


AWKWARD = """
import asyncio, os, sys, time
from pathlib import Path
import evoring

class Awkward:
    def __init__(self, marks):
        self.marks, self.two = Path(marks), asyncio.Barrier(2)

    def is_first(self, name):
        return not (self.marks / name).exists() and not (self.marks / name).touch()

    def random(self, rng):
        return evoring.Child(0)

    async def breed(self, parents, rng):
        if not (self.marks / "met").exists():
            await self.two.wait()  # which needs both calls on one loop
            (self.marks / "met").touch()
        elif self.is_first("exit"):
            sys.exit(3)
        elif self.is_first("sleep"):
            await asyncio.sleep(1000)
        elif self.is_first("cost"):
            return evoring.Child(1, cost=float("nan"))
        elif (self.marks / "woken").exists() and (self.marks / "told").exists() and self.is_first("crash"):
            os._exit(7)
        return evoring.Child(rng.getrandbits(50), {"list": [1, None]}, cost=1)

    def evaluate(self, structure, parents):
        return evoring.Result(structure, cost=0.25)
""".replace(
    "await asyncio.sleep(1000)", "try: await asyncio.sleep(1000)\n            finally: (self.marks / 'woken').touch()"
)


def test_async_calls_share_a_loop_and_no_fault_of_one_ends_the_search(tmp_path):
    (project := tmp_path / "project").mkdir()
    (marks := tmp_path / "marks").mkdir()
    (project / "awkward.py").write_text(AWKWARD)
    problem = f'factory = "awkward:Awkward"\nbreeders = 2\ntimeout_s = 5\noptions = {{marks = "{marks}"}}'
    (project / "search.toml").write_text(f"[problem]\n{problem}\n")
    with closing(Ring(tmp_path, project / "search.toml", 1)) as ring:
        ring.start()
        until(lambda: len(ring.anyone.failures().causes) == 3, "the timeout, which an earlier crash could take with it")
        (marks / "told").touch()
        until(lambda: len(ring.anyone.failures().causes) == 4, "every fault")
        until(lambda: "The last failure: " in one_line(ring.anyone.status()), "the line of progress to name one")
        ring.await_evaluations(0, 5)
        evoring("stop", *ring.at)
        ring.await_finish()
        errors, status = {each.error for each in ring.anyone.failures().causes}, ring.anyone.status()
        best = ring.anyone.candidate(ring.anyone.best().id)
    assert errors == {
        "SystemExit: 3",
        "breeding timed out after 5 s",
        "a cost must be a number from 0 to 1,000,000,000, not nan",
        "the breeders' process exited with status 7",
    }
    assert (best.cost, best.notes) == (1.25, {"list": [1, None]})
    assert status.cost >= 1.25 * status.evaluations - 1


@pytest.mark.parametrize("more", [0, 20])
def test_a_restored_run_evaluates_the_children_that_it_has_paid_for(tmp_path, launch, more):
    """Even if they have taken the last of the budget."""
    ring, again = tmp_path / "ring", tmp_path / "again"
    launcher = launch("run", search_in(tmp_path, "return evoring.Child(rng.random(), cost=1)"), "--peers", 1, dir=ring)
    until(lambda: launcher.ask(0, lambda client: client.status().cost), "a paid child")
    evoring("stop", "--dir", ring, "--wait", 60)
    assert launcher.process.wait(90) == 0
    evoring("backup", "--dir", ring, "--out", tmp_path / "backup")
    evoring("restore", tmp_path / "backup", "--dir", again)
    spent = Backup.open(tmp_path / "backup").seal.progress.totals.cost / PER_UNIT
    run = load_run_as_written(again / "run.toml")
    (again / "run.toml").unlink()
    write_run(replace(run, stop=replace(run.stop, cost=(budget := spent + more))), again / "run.toml")
    launcher = launch("run", "--peers", 1, "--keep-serving", dir=again)
    until(lambda: launcher.ask(0, lambda client: client.status().cost), "the restored cost")
    until(lambda: ask("status", "--dir", again)["state"] == "finished", "the finish")
    paid = [row for row in rows_of(tmp_path, "--dir", again) if float(row["cost"])]
    assert sum(float(row["cost"]) for row in paid) == budget == ask("status", "--dir", again)["cost"]
    assert all(row["fitness"] and row["parents"] for row in paid)


def test_a_run_says_that_no_answer_was_of_use(tmp_path):
    search = search_in(tmp_path, 'raise evoring.Infeasible("no code", cost=1)', "stop.cost = 4")
    done = evoring("run", search, "--peers", 1, "--dir", tmp_path / "ring")
    assert re.search(r"Failures +`breed` gave no usable answer, \d+ in a row: Infeasible: no code", done.stdout)


HELD = """import fcntl, os
        fcntl.flock(os.open("{0}/alive", os.O_RDONLY), fcntl.LOCK_SH)
        open("{0}/begun", "w").close()
        while not os.path.exists("{0}/go"):
            time.sleep(0.05)
        return evoring.Child(rng.random(), cost=1)"""


def test_a_backup_has_the_answers_that_came_after_their_peer_had_gone(tmp_path, launch):
    ring, again = tmp_path / "ring", tmp_path / "again"
    with (tmp_path / "alive").open("w") as alive:
        launcher = launch("run", search_in(tmp_path, HELD.format(tmp_path)), "--peers", 1, dir=ring)
        try:
            until((tmp_path / "begun").exists, "a call")
            launcher.process.send_signal(signal.SIGINT)
            launcher.process.wait(90)
        finally:
            (tmp_path / "go").touch()
        fcntl.flock(alive, fcntl.LOCK_EX)  # the breeders have exited
    answers = {answer_in(path).bred.ids[0].hex() for path in ring.rglob("calls/*")}
    evoring("backup", "--dir", ring, "--out", tmp_path / "backup")
    evoring("restore", tmp_path / "backup", "--dir", again)
    run = load_run_as_written(again / "run.toml")
    (again / "run.toml").unlink()
    write_run(replace(run, stop=replace(run.stop, cost=len(answers))), again / "run.toml")
    evoring("run", "--peers", 1, "--dir", again)
    paid = [row for row in rows_of(tmp_path, "--dir", again) if float(row["cost"])]
    assert sorted(row["id"] for row in paid) == sorted(answers) != []
    assert all(row["fitness"] and row["parents"] for row in paid)
