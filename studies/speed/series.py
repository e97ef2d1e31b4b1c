"""Runs drills back to back across machines: burnt, pinned, and each after a bare loop.

    python -m studies.speed.series kestrel:120 kestrel-fast-wide+calm:60 \\
        --hosts alpha,beta --index 0 --cores 16 --start-at T --key-file K --dir /scratch --logs L

`NAME~PART` runs it without that part; see `without/`. Run the same command on every machine, with its own index.
Then collect the logs for `studies.speed.report`.
"""

import compileall
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import cyclopts

import evoring
from evoring.proving.drill.layout import Layout
from evoring.proving.drill.plan import Plan
from evoring.proving.drill.session import Timetable
from evoring.proving.scenario import as_toml
from studies.speed import cores as machine
from studies.speed.scenarios import named

BARE_S = 8.0
BETWEEN_S = BARE_S + 8.0  # also for packing the last drill's logs
AGEING_S = 60.0  # for writing aged disks


def main(
    *names: str, hosts: str, index: int, cores: int, start_at: float, key_file: Path, dir: Path, logs: Path
) -> None:
    """`cores` are those of all machines together. The first launch is at `start_at`."""
    compileall.compile_dir(evoring.__path__[0], quiet=1)  # as pip does; or every launch would, where it may not write
    drills = []
    for name in names:
        scenario = named(name.partition("~")[0], cores)
        start_at += AGEING_S if scenario.ring.aged_archive_mb else 0.0
        times = Timetable.of(Plan(scenario=scenario, layout=Layout(scenario.ring, 1024), start_at=start_at))
        print(f"{name}: measured from {times.zero:.0f}, ends at {times.end_at:.0f}", flush=True)
        drills.append((logs / f"{start_at:.0f}-{name}", scenario, times))
        start_at = times.end_at + BETWEEN_S
    for folder, scenario, times in drills:
        folder.mkdir(parents=True, exist_ok=True)
        file = folder / f"scenario-{index}.toml"
        file.write_text(as_toml(scenario))
        if not scenario.ring.aged_archive_mb:
            time.sleep(max(0.0, times.start_at - BARE_S - 2 - time.time()))
        command = [sys.executable, "-m", "evoring", "drill", str(file), "--cost=burnt", "--pin"]
        command += [f"--bare-s={BARE_S}", f"--hosts={hosts}", f"--index={index}", f"--start-at={times.start_at}"]
        command += [f"--key-file={key_file}", f"--dir={dir}", f"--logs={folder}"]
        env = dict(os.environ, WITHOUT=folder.name.partition("~")[2])
        if env["WITHOUT"]:
            env["PYTHONPATH"] = f"{Path(__file__).with_name('without')}:{env.get('PYTHONPATH', '')}"
        with subprocess.Popen(command, env=env):
            if not scenario.ring.aged_archive_mb:  # whose bare loop comes before its disks are written
                used = machine.watch(times.start_at - BARE_S / 2 - 1, times.start_at - 2)
                (folder / f"bare-{index}.json").write_text(json.dumps(used))
            used = machine.watch(times.zero, times.zero + scenario.duration_s)
            (folder / f"cores-{index}.json").write_text(json.dumps(used))


if __name__ == "__main__":
    cyclopts.run(main)
