"""Those who share no folder with the ring, and are away at its finish."""

import asyncio
import itertools
import json
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
from contextlib import ExitStack
from dataclasses import replace

import pytest
from msgspec.structs import replace as evolve

from evoring.client import Client
from evoring.host.lingering import Lingering
from evoring.host.network.addresses import parse_address
from evoring.host.network.envelope import Kind, Postmaster, derive
from evoring.host.network.handshake import Handshake
from evoring.host.network.terms import terms_of
from evoring.model.files import write_run
from tests.ring.harness import PATIENCE_S, argv, evoring, until, write_search
from tests.web.fakes import FakeApi, make_run, serving


def test_a_watch_from_another_machine_ends_though_the_peers_exit_between_two_looks(tmp_path, launch):
    ring = launch("run", write_search(tmp_path), "--peers", 1, dir=tmp_path / "ring")
    ring.await_evaluations(0, 1)
    (elsewhere := tmp_path / "elsewhere").mkdir()
    run_file = shutil.copy(ring.folder.run_file, elsewhere)
    command = argv("status", run_file, "--at", ring.folder.whereabouts(0).http, "--watch", "--json")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
        try:
            assert [json.loads(watch.stdout.readline())["state"] for _ in range(2)] == ["running"] * 2
            watch.send_signal(signal.SIGSTOP)
            ring.ask(0, Client.stop)
            ring.wait()
            watch.send_signal(signal.SIGCONT)
            assert watch.wait(PATIENCE_S) == 0
            assert json.loads(watch.stdout.readlines()[-1])["state"] == "finished"
        finally:
            watch.kill()


def test_a_watch_forgets_a_finish_once_it_has_seen_the_run_go_on(tmp_path):
    api, run, has_told = FakeApi(peers=3), make_run(3), threading.Event()
    usual = api.status

    async def wait_for_finish(timeout_s):
        if has_told.is_set():
            await asyncio.Event().wait()

    async def status(read_best=True, of_a_member=False):
        if read_best:
            return evolve(await usual(), epoch=6, state="running")
        has_told.set()
        return evolve(await usual(), epoch=5, state="finished")

    api.wait_for_finish, api.status = wait_for_finish, status
    write_run(run, tmp_path / "run.toml")
    with ExitStack() as watching:
        with serving(api, run) as served:
            at = "--at", f"127.0.0.1:{served.port}"
            command = argv("status", tmp_path / "run.toml", *at, "--watch", "--json", "--wait", 5)
            watch = watching.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
            watching.callback(watch.kill)
            assert has_told.wait(PATIENCE_S)
            assert [json.loads(watch.stdout.readline())["state"] for _ in range(2)] == ["running"] * 2
        assert watch.wait(PATIENCE_S) == 1


def test_a_watch_that_nobody_answers_gives_up_and_claims_no_finish(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 1)
    done = evoring("status", *ring.at, "--watch", "--json", "--wait", 1, code=1)
    assert "may have finished" in done.stderr and "finished" not in done.stdout


def test_a_peer_that_is_loading_its_problem_keeps_saying_so(tmp_path, new_ring):
    search = write_search(tmp_path)
    with (tmp_path / "hill.py").open("a") as module:
        module.write("wait_while_held()\n")
    ring = new_ring(search, 2)
    (tmp_path / "hold").touch()
    other = Handshake(ring.run, [], None, lambda: True)
    with socket.socket(type=socket.SOCK_DGRAM) as seed:
        seed.bind(("127.0.0.1", 0))
        seed.settimeout(30)
        ring.spawn(replace(ring.command(0), join=(f"127.0.0.1:{seed.getsockname()[1]}",)), "slow")
        for _ in range(6):  # more than it takes to enter
            before, (knock, sender) = time.monotonic(), seed.recvfrom(2000)
            seed.sendto(other.receive(knock), sender)
            assert other.last_knock >= before


def test_one_that_has_no_seed_says_so_to_a_peer_that_calls_it(tmp_path, new_ring):
    search = write_search(tmp_path)
    with (tmp_path / "hill.py").open("a") as module:
        module.write("wait_while_held()\n")
    ring = new_ring(search, 2)
    (tmp_path / "hold").touch()
    ring.spawn(command := replace(ring.command(0), join=()), "slow")
    other = Handshake(ring.run, [], None, lambda: True)
    with socket.socket(type=socket.SOCK_DGRAM) as caller:
        caller.bind(("127.0.0.1", 0))
        key = derive(ring.run.secret.encode(), b"ring", terms_of(ring.run).fingerprint)
        postmaster = Postmaster(key, f"127.0.0.1:{caller.getsockname()[1]}", frozenset(), senders=2)

        def is_answered():
            caller.sendto(postmaster.seal(command.listen, b"ping", Kind.DATAGRAM), parse_address(command.listen))
            while select.select([caller], [], [], 0.2)[0] and other.last_knock < 0:
                other.receive(caller.recv(2000))  # challenges come too
            return other.last_knock > 0

        until(is_answered, "a knock")


@pytest.mark.parametrize(
    ("knocks_until_s", "down_until_s", "exits_s"),
    [(200, 201, 203.25), (200, 9999, 260), (9999, 9999, 3600), (200, 0, 5)],
    ids=["it joins", "it dies", "it never loads", "no member is absent"],
)
def test_the_others_stay_for_it(knocks_until_s, down_until_s, exits_s):
    lingering, times = Lingering(5), itertools.count(0, 0.25)
    assert next(s for s in times if lingering.is_over(s, [3] * (s < down_until_s), min(s, knocks_until_s))) == exits_s


def test_a_peer_that_returns_after_the_others_have_exited_exits_too(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 3)
    ring.start()
    ring.kill(2)
    until(lambda: all(2 in client.status().down for client in ring.clients[:2]), "its absence")
    evoring("retire", *ring.at, 2, "--wait", 60)
    evoring("stop", *ring.at, "--wait", 60)
    until(lambda: list(tmp_path.glob("finished-*.ticket")), "word of the finish")
    ring.kill(0, 1)
    process = ring.spawn(replace(ring.command(2), options=("--exit-when-finished",)), "late")
    until(lambda: process.poll() == 0 or ring.clients[2].status(), "it to listen")
    assert process.wait(15) == 0


def test_a_peer_that_returns_alone_stays_if_the_run_has_been_continued(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 3)
    ring.start()
    ring.kill(2)
    until(lambda: all(2 in client.status().down for client in ring.clients[:2]), "its absence")
    evoring("retire", *ring.at, 2, "--wait", 60)
    evoring("stop", *ring.at, "--wait", 60)
    until(lambda: list(tmp_path.glob("finished-*.ticket")), "word of the finish")
    evoring("continue", *ring.at, "--wait", 60)
    until(lambda: list(tmp_path.glob("continued-*.ticket")), "word that the run goes on")
    ring.kill(0, 1)
    process = ring.spawn(replace(ring.command(2), options=("--exit-when-finished",)), "late")
    until(ring.clients[2].status, "it to listen")
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(15)
