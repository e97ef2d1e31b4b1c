"""Stores a ring with today's code, for later releases to read: `python -m tests.stored.write`.

It replaces the sample of today's format. Never commit that once the format is released: the sample then stands for the
disks of runs that are under way, and a change needs a new format.
"""

import hashlib
import shutil
import tarfile
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec

from evoring.client import Client
from evoring.launch.addresses import reserve
from evoring.launch.process import PeerCommand, spawn
from evoring.model.errors import Unsure
from evoring.model.files import load_run, write_run
from evoring.model.search import RUN_FORMAT, ArchiveSettings, IslandSettings, ProblemSettings, Run
from tests.ring.harness import PATIENCE_S, evoring, until
from tests.stored import searches
from tests.stored.layouts import layouts

PEERS = 4  # the last is not on the roster, and gets its id from the ring
RUN = Run(
    format_at_init=RUN_FORMAT,
    run_id="stored",
    peers=PEERS - 1,
    api_token="not a secret",
    secret="0" * 64,
    problem=ProblemSettings(
        factory="problem:Gated",
        direction="minimize",
        directory=".",
        objectives={"x": "minimize", "rest": "minimize"},
        niches=(3, 3),
        breeders=2,
    ),
    islands=IslandSettings(count=2, population=8),
    archive=ArchiveSettings(size=10),
)


@contextmanager
def serving(folder, names):
    """Gives the processes of the peers with these data folders, and a client of each."""
    run = load_run(folder / "run.toml")
    with ExitStack() as held:
        listen, http = ([f"127.0.0.1:{reserve('127.0.0.1', 0, held)}" for _ in names] for _ in range(2))
        processes = []
        for peer, name in enumerate(names):
            id, join = peer if peer < run.peers else None, tuple(each for each in listen if each != listen[peer])
            zone = ("--zone", f"zone-{peer % 2}/rack-{peer}") if run.format_at_init >= 4 else ()
            command = PeerCommand(folder / "run.toml", id, folder / name, listen[peer], http[peer], join, zone)
            processes.append(held.enter_context(spawn(command, folder / f"{name}.log")))
            held.callback(processes[-1].kill)
        yield processes, [held.enter_context(Client(folder / "run.toml", address)) for address in http]


def data_folders():
    return [f"peer-{peer}" for peer in range(PEERS)]


def await_rest(clients):
    until(lambda: all(each.this_peer().restart for each in clients), "every peer to restore its own count")
    until(lambda: all((peer := each.this_peer()).voting and not peer.outbox for each in clients), "empty outboxes")
    total = sum(each.this_peer().evaluations for each in clients)
    until(lambda: all(each.status().evaluations >= total for each in clients), "every peer to have the count")


def answers(clients):
    """All that clients can learn of what is stored, as JSON values."""
    first = clients[0]
    top, status = first.top(12), first.status()
    entries = [first.get(each.id) for each in top.candidates]
    told = {
        "ids": [each.this_peer().id for each in clients],
        "evaluations": [each.this_peer().evaluations for each in clients],
        "total": status.evaluations,
        "members": status.members,
        "state": status.state,
        "stop_rules": msgspec.to_builtins(status.stop),
        "settings": first.configure({"archive.size": 12}),
        "best": first.best().id,
        "exact_to": top.exact_to,
        "islands": [[sorted(each.id for each in island) for island in peer.islands().islands] for peer in clients],
        "top": [[e.id, e.fitness, e.structure, e.metrics, e.parents, short(first.weights(e.id))] for e in entries],
        "history": sorted(row.id for row in first.history()),
        "failures": sum(cause.count for cause in first.failures().causes),
    }
    if first.run.format_at_init >= 4:
        told["zones"] = sorted([each.id, each.zone, each.rack] for each in first.ring().members)
        for name, elites in (("front", first.front()), ("niches", first.niches())):
            if not elites.complete:
                raise Unsure(f"the {name} may still lack a result")
            told[name] = [[e.id, e.objectives, e.niche, held(first.candidate(e.id))] for e in elites.candidates]
    if first.run.format_at_init >= 6:
        told["receipts"] = [[each.id, each.cost, each.notes] for each in entries]
    return msgspec.json.decode(msgspec.json.encode(told))


def held(candidate):
    return (candidate.files / "model").read_text() if candidate.files else short(candidate.weights)


def short(weights):
    return weights if len(weights) < 100 else hashlib.sha256(weights).hexdigest()


def work(folder):
    """Ends with all but one peer killed, and that one stopped with results that no other has."""
    with serving(folder, data_folders()) as (processes, clients):
        first = clients[0]
        until(lambda: first.start() or True, "the start")
        (folder / "go").touch()
        until(lambda: all(each.this_peer().evaluations > 60 for each in clients), "results")
        until(lambda: first.configure({"archive.size": 12, "islands.tournament": 3}), "the change")
        until(lambda: first.change_stop_rules({"evaluations": 1_000_000, "target_fitness": -1.5}), "the rules")
        until(lambda: first.submit({"x": 100}), "the submit")
        until(lambda: len(first.ring().history) > 2, "samples of the history")
        evoring("export", folder / "run.toml", "--at", first.address, "--top", 3, "--out", folder / "export")
        evoring("backup", folder / "run.toml", "--at", first.address, "--out", folder / "backup")
        for process in processes[1:]:
            process.kill()
        for word in ("", "worse"):  # no record may be left without its repeat, which a ring at rest cannot make
            (folder / "go").write_text(word)
            goal = first.this_peer().evaluations + 40
            until(lambda goal=goal: (peer := first.this_peer()).evaluations > goal and peer.outbox > 2, "an outbox")
        processes[0].terminate()
        assert processes[0].wait(PATIENCE_S) == 0
    (folder / "go").unlink()


def write(target):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_run(RUN, folder / "run.toml")
        shutil.copy(Path(__file__).with_name("problem.py"), folder)
        work(folder)
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(folder, target, ignore=shutil.ignore_patterns("peer-*", "backup", "__pycache__"))
        with tarfile.open(target / "peers.tar.xz", "w:xz") as peers:
            for data in data_folders():
                (folder / data / "events.jsonl").unlink()
                peers.add(folder / data, data)
        with tarfile.open(target / "backup.tar.xz", "w:xz") as backup:
            backup.add(folder / "backup", "backup")
        with serving(folder, data_folders()) as (_, clients):  # what this release makes of those disks itself
            await_rest(clients)
            until(lambda: clients[0].top(12).exact_to >= 10, "an exact list")
            told = until(lambda: answers(clients), "the answers")
    (target / "answers.json").write_bytes(msgspec.json.encode(told) + b"\n")
    (target / "layouts.json").write_bytes(msgspec.json.encode(layouts(), order="sorted") + b"\n")
    searches.write(target)


if __name__ == "__main__":
    write(Path(__file__).with_name(f"format-{RUN_FORMAT}"))
