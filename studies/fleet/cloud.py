"""Plays the cloud on one host: it launches machines and takes them away, and never talks to the ring.

A machine is a launcher with an empty folder, at the address of the one before it. One that goes without notice is
frozen, so that it closes no connection, and is killed only when its successor needs the ports.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from evoring.launch.folder import RingFolder
from studies.fleet.plan import HTTP_PORT, NOTICE_S, PORT, Ending, Plan
from studies.fleet.problem import LOG

SEEDS = 40
AFTER_THE_LOSS_S = 150.0
EVENTS_KEPT = ("boot", "joined", "voting", "archived", "left", "not_left", "removed", "retired", "internal_error")


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


def play(run_file: Path, plan: Plan, host: str, data: Path, out: Path) -> None:
    def play_place(place: int) -> None:
        sleep_until(plan.begin)
        last = Ending(plan.loss_at + AFTER_THE_LOSS_S, False, None)
        for number, ending in enumerate([*plan.endings(place), last]):
            name = f"machine-{place}-{number}"
            _live(_command(run_file, plan, place, data / name), data / name, out / name, ending, last.time)
            if ending.away_s is None:
                return

    with ThreadPoolExecutor(plan.per_host) as threads:
        list(threads.map(play_place, [place for place, where in enumerate(plan.places) if where[0] == host]))


def _command(run_file: Path, plan: Plan, place: int, folder: Path) -> list[str]:
    host, number = plan.places[place]
    words = ["launch", run_file, "--dir", folder, "--host", host, "--leave-on-exit", "--evaluators", 1]
    words += ["--port", PORT + number, "--http-port", HTTP_PORT + number]
    words += [f"--join={address}" for address in plan.addresses(PORT)[:SEEDS]]
    return [sys.executable, "-m", "evoring", *map(str, words)]


def _live(command: list[str], folder: Path, out: Path, ending: Ending, last_s: float) -> None:
    out.mkdir(parents=True)
    began, code = time.time(), None
    with (out / "launcher.log").open("w") as log:
        launcher = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | {LOG: str(out / "fitness.log")})
    try:
        sleep_until(ending.time)
        if ending.has_notice:
            launcher.terminate()
            with suppress(subprocess.TimeoutExpired):
                code = launcher.wait(NOTICE_S)
        signal_machine(launcher, folder, signal.SIGSTOP)
        life = {"began": began, "told": ending.time, "ended": time.time(), "notice": ending.has_notice, "code": code}
        (out / "life.json").write_text(json.dumps(life))
        _keep_logs(folder, out)
        sleep_until(last_s if ending.away_s is None else time.time() + ending.away_s)
    finally:
        signal_machine(launcher, folder, signal.SIGKILL)
        launcher.wait()
        time.sleep(0.2)
        shutil.rmtree(folder, ignore_errors=True)


def signal_machine(launcher: subprocess.Popen[bytes], folder: Path, number: int) -> None:
    launcher.send_signal(number)
    ring = RingFolder(folder)
    for name, where in ring.all_whereabouts().items():
        if where.pid and ring.is_running(name):
            with suppress(ProcessLookupError):
                os.killpg(where.pid, number)


def _keep_logs(folder: Path, out: Path) -> None:
    lines = [line for path in folder.glob("peer-*/events.jsonl*") for line in path.read_text().split("\n")[:-1]]
    (out / "events.jsonl").write_text("".join(f"{x}\n" for x in lines if json.loads(x)["event"] in EVENTS_KEPT))
    for path in folder.glob("peer-*.log"):
        shutil.copyfile(path, out / "peer.log")
