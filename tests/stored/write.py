"""Writes a data folder with today's code, for later releases to read: `python -m tests.stored.write NEW_FOLDER`.

Add a folder when a format changes. Never write one again: it stands for the disks of runs that are under way.
"""

import shutil
import sys
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec

import evoring.peer.api  # noqa: F401  (loads every message)
from evoring.client import Client
from evoring.launch.addresses import reserve
from evoring.launch.process import PeerCommand, spawn
from evoring.model.files import write_run
from evoring.model.search import ArchiveSettings, IslandSettings, ProblemSettings, Run, StopRules
from tests.ring.harness import PATIENCE_S, until

EVALUATIONS = 40
RUN = Run(
    run_id="stored",
    peers=1,
    api_token="not a secret",
    secret="0" * 64,
    problem=ProblemSettings(factory="problem:Rationed", direction="minimize", directory="."),
    islands=IslandSettings(count=2, population=5),
    archive=ArchiveSettings(size=5),
)


@contextmanager
def serving(folder, evaluations):
    """A ring of one on `folder/data`, which makes this many evaluations and then stands still."""
    shutil.copy(Path(__file__).with_name("problem.py"), folder)
    (folder / "ration").write_text(str(evaluations))
    with ExitStack() as held:
        listen, http = (f"127.0.0.1:{reserve('127.0.0.1', 0, held)}" for _ in range(2))
        options = ("--events", str(folder / "events.jsonl"))
        command = PeerCommand(folder / "run.toml", 0, folder / "data", listen, http, (), options)
        process = held.enter_context(spawn(command, folder / "peer.log"))
        held.callback(process.kill)
        client = held.enter_context(Client(folder / "run.toml", http))
        until(lambda: client.this_peer().voting, "the peer to vote")
        yield client
        process.terminate()
        assert process.wait(PATIENCE_S) == 0


def answers(client):
    """All that a client can learn of what is stored, as JSON values."""
    entries = [client.get(each.id) for each in client.archive()]
    told = {
        "evaluations": client.this_peer().evaluations,
        "stop_rules": client.status().stop,
        "best": client.best().id,
        "islands": [sorted(each.id for each in island) for island in client.islands().islands],
        "archive": [[e.id, e.fitness, e.structure, e.metrics, e.parents, client.weights(e.id)] for e in entries],
    }
    return msgspec.json.decode(msgspec.json.encode(told))


def layouts():
    """The fields of every struct that is sent or stored as an array, where only its place names a field."""
    modules = (module for name, module in sys.modules.items() if name.startswith(("evoring.peer.", "evoring.model.")))
    structs = (each for module in modules for each in vars(module).values() if isinstance(each, type(msgspec.Struct)))
    arrays = (each for each in structs if each.__struct_config__.array_like and each.__module__ != "evoring.peer.ports")
    return {each.__name__: list(each.__struct_fields__) for each in arrays}


def write(target):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_run(RUN, folder / "run.toml")
        with serving(folder, EVALUATIONS) as client:
            client.start()
            client.set_stop_rules(StopRules(evaluations=1_000_000, target_fitness=-1.5))
            until(lambda: (peer := client.this_peer()).evaluations == EVALUATIONS and not peer.outbox, "the results")
            until(lambda: len(client.ring().history) > 2, "samples of the history, and with them the copy of the best")
            told = answers(client)
        shutil.copytree(folder / "data", target / "data")
        shutil.copy(folder / "run.toml", target)
        (target / "answers.json").write_bytes(msgspec.json.encode(told) + b"\n")
        (target / "layouts.json").write_bytes(msgspec.json.encode(layouts(), order="sorted") + b"\n")


if __name__ == "__main__":
    write(Path(sys.argv[1]))
