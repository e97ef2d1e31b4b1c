"""Drains whole machines of a large ring of real processes with one command, and measures what the rest goes through.

    python -m studies.mass_drain prepare PROJECT --peers 1344        once; then copy PROJECT to every machine
    python -m studies.mass_drain run PROJECT --hosts A,B,... --machine N --drained 3 --data DATA --out OUT
    python -m studies.mass_drain judge LOGS                          on a folder that holds every machine's OUT

Every machine runs the second command once, at about the same time, and it returns when the ring has ended. Machine 0 is
also the operator, and the last machines are drained. A peer needs about 110 MB of memory. The machines' clocks must
agree to a fraction of a second. To try it on one machine, use the hosts 127.0.1.1, 127.0.1.2 and so on.
"""

import shutil
import subprocess
import sys
from pathlib import Path

import cyclopts

from studies.mass_drain.judge import judge
from studies.mass_drain.machine import EVORING, Machine

app = cyclopts.App(help=__doc__, help_format="plaintext")


@app.command
def prepare(project: Path, *, peers: int) -> None:
    """Write the problem and a run file into a new folder."""
    project.mkdir(parents=True)
    for name in ("slept.py", "search.toml"):
        shutil.copy(Path(__file__).with_name(name), project)
    subprocess.run([*EVORING, "init", "search.toml", f"--peers={peers}", "--out=run.toml"], cwd=project, check=True)


@app.command
def run(
    project: Path,
    *,
    hosts: str,
    machine: int,
    drained: int,
    data: Path,
    out: Path,
    calm_s: float = 60.0,
    limit_s: float = 540.0,
) -> None:
    """Run one machine's peers. The drain comes `calm_s` after the start, and everything ends within `limit_s`."""
    own = f"machine-{machine}"
    folders = project.resolve(), data.resolve() / own, out.resolve() / own
    Machine(hosts.split(","), machine, drained, *folders).run(calm_s, limit_s)


@app.command(name="judge")
def judge_logs(logs: Path) -> None:
    """Print a timeline and the verdicts. Exit with 1 if a target is missed."""
    sys.exit(not judge(logs))


app()
