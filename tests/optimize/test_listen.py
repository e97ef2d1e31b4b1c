"""Other machines join a search by `minimize`."""

import base64
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import deque
from contextlib import ExitStack, closing
from unittest.mock import patch

import pytest

from evoring.client import Client
from evoring.launch.addresses import reserve
from evoring.launch.folder import RingFolder
from evoring.model.files import load_run
from evoring.model.search import Contacts
from evoring.optimize.shipping.packing import FUNCTION
from tests.optimize.fixtures.listen import HERE
from tests.ring.harness import PATIENCE_S, Launchers, ask, until

HELPER = """
import os, threading, types
scale, user = 1, os.environ.get("WHO")
live = types.SimpleNamespace(lock=threading.Lock(), penalty=0)

class Config:
    floor = 0

    def rare(self):
        return 0

def loss(p):
    return scale + Config.floor + (p["x"] == 7 and int(os.environ["RARE"]))
"""
SCRIPT = """
import json, sys, threading, time
sys.path.append("../library")
import evoring, helper
helper.scale, helper.Config.floor = 3, 1
PEAK = __file__.replace("search.py", "peak")
{setup}

def loss(p):
    time.sleep(0.05)
    return helper.scale * abs(p["x"] - float(open(PEAK).read())) + {term}

search = evoring.minimize(loss, {{"x": evoring.Float(-9, 9)}}, workers=1, dir="ring", **json.loads(sys.argv[1]))
history = search.history()
print(json.dumps([search.evaluations, [each.id for each in search.top], list(history.id), list(history.peer)]))
"""


def command(folder, setup="", term="helper.Config.floor", **options):
    for name, text in {
        "library/helper.py": HELPER,
        "library/late.py": "one = 1",
        "project/peak": "2",
        "project/search.py": SCRIPT.format(setup=setup, term=term),
    }.items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text(text)
    return {"args": [sys.executable, "search.py", json.dumps(options)], "cwd": folder / "project", "text": True}


def call(folder, **options):
    return subprocess.run(**command(folder, **options), capture_output=True, timeout=PATIENCE_S)


def test_a_resumed_search_is_joined_outlives_its_caller_and_returns_the_whole_result(tmp_path):
    _, first, _, _ = json.loads(call(tmp_path, evaluations=10).stdout)
    with ExitStack() as held:
        launchers, port = held.enter_context(closing(Launchers(tmp_path))), reserve("127.0.0.1", 0, held)
        opened = {"evaluations": 10**6, "listen": f"127.0.0.1:{port}", "invitation": "invitation"}
        caller = held.enter_context(subprocess.Popen(**command(tmp_path, **opened)))
        held.callback(caller.kill)
        until((tmp_path / "project/invitation").exists, "the invitation")
        assert "peak" not in load_run(tmp_path / "project/invitation").reference.files  # it reads the snapshot's
        (other := tmp_path / "far/away").mkdir(parents=True)
        with patch.dict(os.environ, WHO="another"):
            joiner = launchers("join", shutil.copy(tmp_path / "project/invitation", other), *HERE, dir=other / "ring")
        until(lambda: joiner.ask("m0", Client.this_peer).voting, "the joiner to vote")
        caller.kill()
        until(lambda: joiner.ask("m0", Client.status).down == [0], "the caller to be missed")
        joiner.await_evaluations("m0", joiner.ask("m0", Client.this_peer).evaluations + 5)
        assert "give `listen` again" in call(tmp_path, evaluations=10**6).stderr
        RingFolder(tmp_path / "project/ring").note_contacts(Contacts())  # as if killed before it noted the joiner
        assert "give `listen` again" in call(tmp_path, evaluations=10**6).stderr

        caller = held.enter_context(subprocess.Popen(**command(tmp_path, **opened), stdout=subprocess.PIPE))
        held.callback(caller.kill)
        until(lambda: joiner.ask("m0", Client.stop) is None, "the caller to be back")
        count, top, ids, peers = json.loads(printed := caller.communicate(timeout=PATIENCE_S)[0])
        until(lambda: "The run has finished" in joiner.output.partition("Joined the ring")[2], "the joiner to say so")
    assert len(ids) == count and set(peers) == {0, 1} and len(top) == min(len(set(ids)), 1000)
    assert [ids.count(each) for each in first] == [1] * 10
    assert call(tmp_path, evaluations=10**6).stdout == printed  # with the joiner gone
    assert [each["id"] for each in ask("top", "--dir", tmp_path / "project/ring")["candidates"]] == top[:10]


def test_what_the_program_sets_in_the_functions_own_module_is_sent_and_its_variables_are_pinned(tmp_path):
    with ExitStack() as held:
        port = reserve("127.0.0.1", 0, held)
        program = command(tmp_path, 'helper.os.environ["RARE"] = "5"', evaluations=2, listen=f"127.0.0.1:{port}")
        (script := tmp_path / "project/search.py").write_text(script.read_text().replace("(loss,", "(helper.loss,"))
        subprocess.run(**program, check=True, timeout=PATIENCE_S)
    invitation = load_run(tmp_path / "project/ring/invitation.toml")
    assert invitation.reference.fitness == 4 and list(invitation.project.environment) == ["RARE"]


def test_the_caller_may_not_read_other_data_than_joiners_are_sent(tmp_path):
    """The first call ships the file, and does not read it. That copy stays once a machine has joined."""
    (tmp_path / "project").mkdir()
    (rare := tmp_path / "project/rare").write_text("1")
    with ExitStack() as held:
        port = reserve("127.0.0.1", 0, held)
        same = {"term": '(p["x"] == 7 and int(open("rare").read()))', "listen": f"127.0.0.1:{port}"}
        assert call(tmp_path, evaluations=3, **same).returncode == 0
        RingFolder(tmp_path / "project/ring").note_contacts(Contacts((f"127.0.0.1:{reserve('127.0.0.1', 0, held)}",)))
        rare.write_text("2")
        done = call(tmp_path, evaluations=6, points=[{"x": 7}], **same)
    assert done.returncode and "rare changed" in done.stderr.splitlines()[-1]


def test_until_a_machine_has_joined_the_data_that_the_caller_reads_is_shipped_anew(tmp_path, held):
    (tmp_path / "project").mkdir()
    (rare := tmp_path / "project/rare").write_text("1")
    same = {
        "term": '(p["x"] == 7 and int(open("rare").read()))',
        "listen": f"127.0.0.1:{reserve('127.0.0.1', 0, held)}",
    }
    call(tmp_path, evaluations=3, **same).check_returncode()
    rare.write_text("2")
    call(tmp_path, evaluations=6, points=[{"x": 7}], **same).check_returncode()
    (copy,) = tmp_path.glob("project/ring/**/rare")
    assert copy.read_text() == "2" and load_run(tmp_path / "project/ring/invitation.toml").snapshot in copy.parts


@pytest.mark.parametrize(
    ("setup", "term", "cause"),
    [
        ("lock = threading.Lock()", "lock.locked()", "_thread.lock"),
        ("", '__import__("late").one', "No module named 'late'"),
        ("helper.live.penalty = 5", '(p["x"] == 7) * helper.live.penalty', "helper.live.penalty"),
        ("helper.Config.rare = lambda self: 5", '(p["x"] == 7) * helper.Config().rare()', "helper.Config"),
        ("sys.setrecursionlimit(5000)", "sys.getrecursionlimit()", "scores otherwise"),
    ],
)
def test_a_function_that_cannot_be_shipped_is_refused_with_the_cause(tmp_path, held, setup, term, cause):
    listen = f"127.0.0.1:{reserve('127.0.0.1', 0, held)}"
    said = call(tmp_path, setup=setup, term=term, evaluations=5, listen=listen).stderr.splitlines()[-1]
    assert "cannot be sent to other machines" in said and cause in said
    assert not (tmp_path / "project/ring/run.toml").exists()


def test_scores_that_joiners_gave_without_a_setting_of_the_program_are_not_returned(tmp_path):
    """The setting matters only on a machine that has joined, as if only for the structures that it happened to get."""
    term = '-99 * (sys.getrecursionlimit() < 5000 and helper.os.environ.get("WHO") == "another")'
    term += ' * ("EVORING_CHECK" not in helper.os.environ)'  # or the draws of the baseline would hold that machine
    with ExitStack() as held:
        launchers, port = held.enter_context(closing(Launchers(tmp_path))), reserve("127.0.0.1", 0, held)
        opened = {"evaluations": 10**6, "listen": f"127.0.0.1:{port}", "invitation": "invitation"}
        program = command(tmp_path, "sys.setrecursionlimit(5000)", term, noisy=True, **opened)
        caller = held.enter_context(subprocess.Popen(**program, stderr=subprocess.PIPE))
        held.callback(caller.kill)
        until((tmp_path / "project/invitation").exists, "the invitation")
        with patch.dict(os.environ, WHO="another"):
            invitation = shutil.copy(tmp_path / "project/invitation", tmp_path)
            joiner = launchers("join", invitation, *HERE, dir=tmp_path / "far")
        until(lambda: joiner.ask("m0", Client.best).fitness <= -50, "a wrong score to lead")
        until(lambda: joiner.ask("m0", Client.stop) is None, "the stop")
        said = caller.communicate(timeout=PATIENCE_S)[1]
    assert "have scored otherwise than the calling program" in said.splitlines()[-1]


def test_a_spent_budget_stops_the_evaluations_while_the_ring_lacks_the_majority_to_take_it(tmp_path):
    """The wait is longer than the timeout of an evaluation."""

    def calls():
        return (tmp_path / "calls").stat().st_size

    term = f'open("{tmp_path}/calls", "ab", 0).write(b"x")'
    with ExitStack() as held:
        launchers, port = held.enter_context(closing(Launchers(tmp_path))), reserve("127.0.0.1", 0, held)
        opened = {"term": term, "listen": f"127.0.0.1:{port}", "invitation": "invitation", "timeout_s": 3}
        caller = held.enter_context(subprocess.Popen(**command(tmp_path, evaluations=10**6, **opened)))
        held.callback(caller.kill)
        until((tmp_path / "project/invitation").exists, "the invitation")
        joiner = launchers("join", shutil.copy(tmp_path / "project/invitation", tmp_path), *HERE, dir=tmp_path / "far")
        until(lambda: joiner.ask("m0", Client.this_peer).voting, "the joiner to vote")
        caller.send_signal(signal.SIGINT)
        caller.wait(PATIENCE_S)
        launchers.close()

        streams = {"stdout": subprocess.PIPE, "stderr": held.enter_context((said := tmp_path / "said").open("w"))}
        caller = held.enter_context(subprocess.Popen(**command(tmp_path, evaluations=2, **opened), **streams))
        held.callback(caller.kill)
        until(lambda: "evoring recover --confirm" in said.read_text(), "the remedy")
        counts = deque([calls()], maxlen=6)
        until(lambda: time.sleep(1) or counts.append(calls()) or counts.count(counts[0]) == 6, "5 s with no evaluation")
        ask("recover", "--confirm", "--dir", tmp_path / "project/ring")
        assert json.loads(caller.communicate(timeout=PATIENCE_S)[0])[0] >= 2
    assert "failed" not in said.read_text()


@pytest.mark.parametrize("clean_up", [os.unlink, lambda path: path.write_text("")])
def test_what_is_cleaned_up_before_any_machine_has_joined_can_no_longer_be_fetched(tmp_path, clean_up):
    def copies():
        return [each.read_text() for each in tmp_path.glob("project/ring/**/tokens.py")]

    (tmp_path / "project").mkdir()
    (tokens := tmp_path / "project/tokens.py").write_text("secret = 1")
    with ExitStack() as held:
        options = {"listen": f"127.0.0.1:{reserve('127.0.0.1', 0, held)}", "http_port": 0}
        call(tmp_path, evaluations=3, **options).check_returncode()
        assert copies() == ["secret = 1"]
        clean_up(tokens)
        assert json.loads(call(tmp_path, evaluations=6, **options).stdout)[0] == 6
    assert "secret = 1" not in copies()


def test_nor_can_an_argument_that_the_next_call_lacks(tmp_path):
    with ExitStack() as held:
        options = {"listen": f"127.0.0.1:{reserve('127.0.0.1', 0, held)}", "http_port": 0, "version": "1"}
        for evaluations, more in ((3, ["token"]), (6, [])):
            words = command(tmp_path, term="0 * len(sys.argv)", evaluations=evaluations, **options)
            subprocess.run(**words | {"args": words["args"] + more}, check=True, timeout=PATIENCE_S)
            (sent,) = tmp_path.glob(f"project/ring/**/{FUNCTION}")
            assert (base64.b64encode(b"token") in sent.read_bytes()) == bool(more)


TRAINS = """
import os, signal
def train():
    if (saved := evoring.trial().dir / "saved").exists():
        print("RESUMED", flush=True)
    elif os.path.exists("ring/peer-0.log") and os.path.exists("ring/../../interrupt"):
        saved.touch()
        evoring.trial().report(1, 1.0)
        os.kill(CALLER, signal.SIGINT)
        time.sleep(600)
    return 0
CALLER = os.getpid()
"""


def test_checkpoints_outlast_a_copy_that_is_shipped_anew(tmp_path):
    (tmp_path / "interrupt").touch()
    (tmp_path / "project").mkdir()
    with ExitStack() as held:
        options = {"listen": f"127.0.0.1:{reserve('127.0.0.1', 0, held)}", "http_port": 0, "version": "1"}
        for notes in "ab":
            (tmp_path / "project/notes.txt").write_text(notes)
            assert "are sent" in call(tmp_path, setup=TRAINS, term="train()", evaluations=3, **options).stderr
            (tmp_path / "interrupt").unlink(missing_ok=True)
    assert "RESUMED" in (tmp_path / "project/ring/peer-0.log").read_text()
