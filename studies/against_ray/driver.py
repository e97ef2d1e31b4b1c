"""Starts Ray on the plan's cores, and gives its actors the scenario's crashes.

In Ray's favour: its head, raylet and register never crash, a crash spares the actor's storage, and Ray's own
processes may use the core of an actor that is down. There are no clients, no archive and no copies.
"""

import json
import os
import signal
import subprocess
import sys
import time
from math import inf
from pathlib import Path
from typing import Any

import msgspec
import ray

from evoring.proving.check.goodput import Window
from evoring.proving.drill.plan import Plan
from evoring.proving.history import Evaluation
from evoring.proving.schedule import Cast, expand
from studies.against_ray.actors import Register, Searcher, Tuning
from studies.against_ray.goodput import shares

HEAD = """--head --node-ip-address=127.0.0.1 --port=6379 --num-gpus=0 --object-store-memory=200000000
    --include-dashboard=false --include-log-monitor=false --no-monitor --disable-usage-stats"""
# All that Ray does in the background and this search does not need.
QUIET = {
    "enable_metrics_collection": False,
    "enable_timeline": False,
    "task_events_report_interval_ms": 0,
    "memory_monitor_refresh_ms": 0,
    "raylet_report_resources_period_milliseconds": 2000,
    "debug_dump_period_milliseconds": 0,
    "event_stats": False,
}


def run(plan: Plan, tuning: Tuning, folder: Path) -> dict[str, float]:
    """The window, and the shares of the time that was available in it."""
    scenario, cores = plan.scenario, {place: min(own) for place, own in plan.cores().items()}
    _start_ray(set(cores.values()), folder)
    register: Any = ray.remote(Register).options(num_cpus=0).remote()
    searcher: Any = ray.remote(Searcher).options(num_cpus=1)
    up: dict[int, tuple[float, Any, Any]] = {}  # the time of its launch, the actor, and its pid to come
    lives = []

    def launch(place: int) -> None:
        began = time.time()
        actor = searcher.remote(place, cores[place], scenario, tuning, folder, register)
        up[place] = began, actor, actor.start.remote()

    for place in cores:
        launch(place)
    ray.get([pid for _, _, pid in up.values()])
    zero, cast = time.time() + scenario.warm_up_s, Cast(scenario.ring.peers)
    for action in expand(scenario):
        if action.downs or action.launches:
            time.sleep(max(0.0, zero + action.at_s - time.time()))
            for place in cast.hit(action):
                if action.launches:
                    launch(place)
                else:
                    began, _actor, pid = up.pop(place)
                    os.kill(ray.get(pid), signal.SIGKILL)
                    lives.append(Window(began, time.time()))
    window = Window(zero, zero + scenario.duration_s)
    reported_s = 2 + tuning.checkpoint_s + 2 * max(tuning.batch_s, 2 * scenario.shape.cost_s)
    time.sleep(max(0.0, window.end + reported_s - time.time()))
    saved = ray.get(register.saved.remote())
    for _, actor, _ in up.values():
        ray.kill(actor)
    lives += [Window(began, inf) for began, _, _ in up.values()]
    return window._asdict() | shares(_fitness_log(folder / "fitness"), saved, lives, window)


def _start_ray(cores: set[int], folder: Path) -> None:
    """Ray's processes inherit the cores. This one then keeps out of their way, as a drill does."""
    others = os.sched_getaffinity(0) - cores or cores
    os.sched_setaffinity(0, cores)
    command = [sys.executable, "-m", "ray.scripts.scripts"]
    subprocess.run([*command, "get-auth-token", "--generate"], check=True, stdout=subprocess.DEVNULL)
    options = [f"--num-cpus={len(cores)}", f"--temp-dir={folder}/ray", f"--system-config={json.dumps(QUIET)}"]
    subprocess.run([*command, "start", *HEAD.split(), *options], check=True, stdout=subprocess.DEVNULL)
    os.sched_setaffinity(0, others)
    ray.init("127.0.0.1:6379", log_to_driver=False, _node_ip_address="127.0.0.1")


def _fitness_log(folder: Path) -> list[Evaluation]:
    lines = (line for path in folder.iterdir() for line in path.read_bytes().splitlines())
    return [msgspec.json.decode(line, type=Evaluation) for line in lines if line.startswith(b'["evaluation"')]
