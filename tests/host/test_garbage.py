"""A peer frees what it no longer uses, however few objects it makes meanwhile."""

import contextlib
import signal
import sys
from types import SimpleNamespace

from evoring.host import upkeep
from tests.host.fixtures.process import OnePeer
from tests.host.support import wait_for

# `evoring peer`, in which SIGUSR1 has the database rebuilt. As after a new id, another node then takes over.
WATCHED = """
import asyncio, gc, os, pathlib, signal, sys, weakref
from evoring.cli.app import main
from evoring.host import lifetime, process, upkeep

process.YOUNG_OBJECTS, upkeep.COLLECT_EVERY_S = 10**9, 0.2
folder, begin = pathlib.Path(sys.argv.pop(1)), lifetime.Peer._run_node

def note(word):
    with open(folder / "nodes", "a") as file:
        print(word, file=file)

async def run_node(peer, lifecycle):
    weakref.finalize(peer.node.state, note, "freed")
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, lambda: peer.node.ctx.store.damaged.set())
    note("begun")
    await begin(peer, lifecycle)

lifetime.Peer._run_node = run_node
main()
"""


def test_the_islands_of_a_node_that_another_has_followed_are_freed(tmp_path):
    def count(word):
        return (tmp_path / "nodes").read_text().split().count(word)

    with contextlib.ExitStack() as held:
        one = OnePeer(tmp_path, held)
        one.command[:3] = [sys.executable, "-c", WATCHED, tmp_path]
        process = one.launch()
        one.start()
        wait_for(one.evaluations)
        process.terminate()
        process.wait()
        (tmp_path / "nodes").write_text("")
        process = one.launch()  # so that the very first node has islands
        for rebuilds in (1, 2):
            wait_for(lambda n=rebuilds: len(one.events("restart")) > n and one.ask("best"))
            process.send_signal(signal.SIGUSR1)
            wait_for(lambda n=rebuilds: count("begun") == n + 1 and count("freed") == n)


def test_a_process_collects_at_once_if_it_has_grown_and_otherwise_at_every_tenth_turn(monkeypatch):
    chores, collected, held_mb = [], [], [100]
    monkeypatch.setattr(upkeep, "_repeating", lambda chore, every_s: contextlib.nullcontext(chores.append(chore)))
    monkeypatch.setattr(upkeep, "resident_bytes", lambda statm: held_mb[-1] * 10**6)
    monkeypatch.setattr(upkeep, "gc", SimpleNamespace(collect=lambda: collected.append(len(held_mb) - 2)))
    with upkeep.collect_garbage():
        for each in [*[100] * 12, 101, 103, 103, 80, 90]:
            held_mb.append(each)
            chores[0]()
    assert collected == [0, 10, 13, 16]
