"""Runs the search on three launchers, destroys one with its folder, and gives random search as many rounds."""

import argparse
import json
import math
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from random import Random

import pbt
import torch

from evoring import Client

MACHINES, VICTIM = 3, 2
DOWN_S = 5
EVORING = [sys.executable, "-m", "evoring"]


def launch(folder: Path, machine: int, port: int) -> subprocess.Popen[bytes]:
    command = [*EVORING, "launch", folder / "run.toml", "--dir", folder / f"machine-{machine}", "--host=127.0.0.1"]
    command += [f"--ids={machine}", "--evaluators=1", f"--port={port + machine}"]
    command += [f"--http-port={port + MACHINES + machine}"]
    command += [f"--join=127.0.0.1:{port + each}" for each in range(MACHINES)]
    with (folder / f"machine-{machine}.log").open("a") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def destroy(launcher: subprocess.Popen[bytes], disk: Path) -> None:
    """A peer outlives its launcher, so it is killed too."""
    launcher.kill()
    launcher.wait()
    os.killpg(json.loads((disk / f"peer-{VICTIM}.json").read_text())["pid"], signal.SIGKILL)
    time.sleep(DOWN_S)
    shutil.rmtree(disk)


def population_based(folder: Path, port: int) -> tuple[int, int]:
    """Gives the rounds that it cost, and those that the best model has had."""
    run_file = folder / "run.toml"
    search = Path(__file__).with_name("search.toml")
    subprocess.run([*EVORING, "init", search, f"--peers={MACHINES}", "--out", run_file], check=True)
    addresses = [f"127.0.0.1:{port + MACHINES + machine}" for machine in range(MACHINES)]
    launchers = [launch(folder, machine, port) for machine in range(MACHINES)]
    try:
        with Client(run_file, addresses, patience_s=120) as ring:
            ring.start(MACHINES)
            began = time.monotonic()
            while (status := ring.status()).evaluations < status.stop.evaluations // 3:
                time.sleep(1)
            print(f"Destroying machine {VICTIM} after {status.evaluations} rounds, at loss {ring.best().fitness:.3f}")
            destroy(launchers[VICTIM], folder / f"machine-{VICTIM}")
            launchers[VICTIM] = launch(folder, VICTIM, port)
            while (status := ring.status()).state != "finished":
                time.sleep(1)
            seconds, best = time.monotonic() - began, ring.get(ring.best().id)
            ring.save_files(best.id, folder / "best")
            rounds = max(sum(1 for _ in ring.history()), status.evaluations) + 1  # with checks, and the killed one
    finally:
        for launcher in launchers:
            launcher.terminate()
        for launcher in launchers:
            launcher.wait()
    test_loss = pbt.loss_of(pbt.load(folder / "best"), pbt.TEST_SEED)
    report(f"Population-based, {rounds} rounds", seconds, best.fitness, test_loss)
    return rounds, int(best.metrics["rounds"])


def train_alone(rounds: int) -> tuple[float, float]:
    """With one random setting. Gives the validation and test losses of its best round."""
    torch.set_num_threads(1)
    structure = pbt.Training().random(rng := Random())
    model, best, least = pbt.new_model(structure["seed"]), pbt.new_model(0), math.inf
    for _ in range(rounds):
        pbt.train_a_round(model, structure | {"seed": pbt.new_seed(rng)})
        if (loss := pbt.loss_of(model, pbt.VALIDATION_SEED)) < least:
            least = loss
            best.load_state_dict(model.state_dict())
    return least, pbt.loss_of(best, pbt.TEST_SEED)


def random_search(rounds: int, rounds_each: int) -> None:
    models, began = math.ceil(rounds / rounds_each), time.monotonic()
    with multiprocessing.get_context("spawn").Pool(MACHINES) as pool:
        losses = min(pool.imap_unordered(train_alone, [rounds_each] * models))
    report(f"Random search, {models} models of {rounds_each} rounds", time.monotonic() - began, *losses)


def report(what: str, seconds: float, loss: float, test_loss: float) -> None:
    print(f"{what} in {seconds:.0f} s: validation loss {loss:.3f}, test loss {test_loss:.3f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder, outside this one")
    parser.add_argument("--port", type=int, default=7000, help="the first of six ports on loopback")
    arguments = parser.parse_args()
    if arguments.folder.exists():
        parser.error(f"{arguments.folder} already exists")
    arguments.folder.mkdir(parents=True)
    random_search(*population_based(arguments.folder, arguments.port))
