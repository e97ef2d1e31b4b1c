"""Clients in the standard mix. Each request goes to one member that was lately up, and is not tried again."""

import json
import random
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec

from evoring.client import Client
from evoring.model.errors import EvoringError, NotFound
from evoring.model.files import load_run
from studies.long_run.problem import CheapPitch

MIX = {"best": 0.5, "get": 0.39, "top": 0.1, "submit": 0.01}
TIMEOUT_S = 5.0
SURVEY_S = 5.0


class Clients:
    def __init__(self, run_file: Path, at: list[str], out: Path) -> None:
        self._run, self._problem, self._first = load_run(run_file), CheapPitch(), at
        self._peers = {address: Client(self._run, address, timeout_s=TIMEOUT_S) for address in at}
        self._up = at
        self._archived: list[str] = []
        out.mkdir(parents=True, exist_ok=True)
        self._requests = (out / "requests.txt").open("a", buffering=1)
        self._statuses = (out / "statuses.jsonl").open("a", buffering=1)
        self._writing = threading.Lock()

    def run(self, per_second: float) -> None:
        threading.Thread(target=self._survey, daemon=True).start()
        with ThreadPoolExecutor(round(2 * per_second * TIMEOUT_S)) as threads:
            while True:
                time.sleep(random.expovariate(per_second))
                kind = random.choices(list(MIX), list(MIX.values()))[0]
                threads.submit(self._ask, random.choice(self._up), kind if self._archived else "submit")

    def _ask(self, address: str, kind: str) -> None:
        client, began, outcome = self._peers[address], time.time(), "ok"
        said: tuple[object, ...] = ()
        try:
            if kind == "best":
                said = (client.best().fitness,)
            elif kind == "get":
                said = (random.choice(self._archived),)
                said = (client.get(str(said[0])).fitness,)
            elif kind == "top":
                top = client.top(20)
                said = (top.candidates[0].fitness if top.candidates else "-inf", top.exact_to)
            else:
                entry = client.submit(self._problem.random(random.Random()))
                self._archived.append(entry.id)
                said = (entry.id, entry.fitness)
        except NotFound as error:
            outcome = "NotFoundInReach" if error.unreachable else "NotFound"
        except EvoringError as error:
            outcome, said = type(error).__name__, (str(error)[:160],)
        with self._writing:
            print(f"{began:.3f} {time.time() - began:.4f}", address, kind, outcome, *said, file=self._requests)

    def _survey(self) -> None:
        while True:
            address = random.choice(self._up if random.random() < 0.8 else list(self._peers))
            with suppress(EvoringError):
                status, ring = self._peers[address].status(), self._peers[address].ring()
                up = [member.http for member in ring.members if member.up and member.http]
                self._peers |= {at: Client(self._run, at, timeout_s=TIMEOUT_S) for at in up if at not in self._peers}
                self._up = up or self._first
                names = ("state", "peer", "epoch", "peers", "up", "evaluations", "failures", "missing_copies", "floor")
                said = {name: getattr(status, name) for name in names}
                said["obstacles"] = [each.kind for each in status.obstacles]
                print(json.dumps({"time": time.time(), **said}), file=self._statuses)
            time.sleep(SURVEY_S)


def read_results(run_file: Path, at: list[str], file: Path) -> None:
    """What a finished ring says: its leaders with a checksum of their weights, and every id that it holds."""
    with Client(run_file, at, patience_s=30) as client, ThreadPoolExecutor(8) as threads:
        began, status = time.time(), client.status()
        top = client.top(client.run.archive.size)
        crcs = threads.map(lambda each: zlib.crc32(client.weights(each.id)), top.candidates)
        leaders = [[each.id, each.fitness, crc] for each, crc in zip(top.candidates, crcs, strict=True)]
        held = [entry.id for entry in client.archive()]
        said = {"time": began, "status": status, "exact_to": top.exact_to, "leaders": leaders, "held": held}
        file.write_bytes(msgspec.json.encode(said))
