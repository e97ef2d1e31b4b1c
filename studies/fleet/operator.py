"""The one person in the study. Between `start` and the finish they only watch; after the loss they recover the ring."""

import json
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import Any

from evoring.client import Client
from evoring.model.errors import EvoringError, NotFound
from evoring.model.files import load_run
from studies.fleet.cloud import sleep_until
from studies.fleet.plan import HTTP_PORT, Plan
from studies.fleet.problem import weights_of

FINISH_S = 60.0
NOTICED_S = 15.0  # from the loss to the operator's first command


class Operator:
    def __init__(self, run_file: Path, plan: Plan, out: Path) -> None:
        self._run_file, self._plan, self._out = run_file, plan, out
        self._run = load_run(run_file)
        self._at = plan.addresses(HTTP_PORT)[:40]
        self._record: dict[str, Any] = {"loss_at": plan.loss_at, "commands": [], "watched": []}

    def operate(self) -> None:
        plan, record = self._plan, self._record
        self._out.mkdir(parents=True, exist_ok=True)
        try:
            sleep_until(plan.begin)
            self._command("start", "--min-peers", len(plan.places), "--wait", plan.warm_s)
            self._command("stop-rules", "--duration-s", max(10, round(plan.stop_at - time.time())), "--wait", 30)
            threading.Thread(target=self._watch, daemon=True).start()
            sleep_until(plan.stop_at)
            record["after the waves"] = self._results()
            self._command("continue", "--remove", "duration_s", "--wait", 30)
            sleep_until(plan.loss_at + NOTICED_S)
            self._at = [at for place, at in enumerate(plan.addresses(HTTP_PORT)) if place not in plan.loss][:40]
            self._command("best")
            self._command("top", "--partial", "-k", 3)
            self._command("export", "--partial", "--out", self._out / "export", "-k", 1)
            self._command("recover")
            record["recovery"] = json.loads(self._command("recover", "--confirm", "--json"))
            self._command("stop")
            record["after the recovery"] = self._results()
        finally:
            (self._out / "operator.json").write_text(json.dumps(record))

    def _command(self, *words: object) -> str:
        began, verb, options = time.time(), str(words[0]), list(map(str, words[1:]))
        command = [sys.executable, "-m", "evoring", verb, str(self._run_file), *options]
        done = subprocess.run(command + [f"--at={at}" for at in self._at], capture_output=True, text=True, check=False)
        took_s, said = time.time() - began, done.stdout + done.stderr
        self._record["commands"].append([" ".join([verb, *options]), done.returncode, took_s, said[:1500]])
        print(
            f"{began - self._plan.begin:.0f} s: {verb} exits {done.returncode} in {took_s:.1f} s: {said[:600]}",
            flush=True,
        )
        return done.stdout

    def _watch(self) -> None:
        """One read after another, each at any machine."""
        rng = Random(0)
        while True:
            with suppress(EvoringError), Client(self._run, rng.choice(self._at), timeout_s=3) as client:
                status = client.status()
                best = status.best and status.best.fitness
                if status.peer is not None:
                    self._record["watched"].append([time.time(), best, len(status.members), status.up, status.epoch])
            time.sleep(0.25)

    def _results(self) -> dict[str, Any]:
        deadline = time.time() + FINISH_S
        with Client(self._run, self._at, patience_s=30) as client:
            while (status := client.status()).state != "finished" and time.time() < deadline:
                time.sleep(0.5)
            read_at, top = time.time(), client.top(self._run.archive.size)
            self._command("status")

            def has_its_weights(id: str, ticket: float) -> bool:
                with suppress(NotFound):
                    return client.weights(id) == weights_of(int(ticket), self._run.problem.options["size"])
                return False

            with ThreadPoolExecutor(8) as threads:
                whole = threads.map(lambda each: has_its_weights(each.id, each.fitness), top.candidates)
                leaders = [[int(each.fitness), has] for each, has in zip(top.candidates, whole, strict=True)]
            return {
                "time": read_at,
                "state": status.state,
                "members": len(status.members),
                "epoch": status.epoch,
                "evaluations": status.evaluations,
                "exact_to": top.exact_to,
                "leaders": leaders,
                "held": [entry.id for entry in client.archive()],
            }
