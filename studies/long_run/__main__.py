"""Hours of the pitch search under churn. journal/long-run.md has the operator's steps and the results.

    evoring init studies/long_run/search.toml --out run.toml         # and copy it to every machine
    python -m studies.long_run machine run.toml DIR LOG OUT -- --host HOST --join HOST:7000     # on every machine
    evoring start run.toml --at HOST:8000 --min-peers 16 --wait 60
    python -m studies.long_run clients run.toml OUT HOST:8000...     # on one more machine
    python -m studies.long_run results run.toml OUT/results-NAME.json HOST:8000...              # after each finish
    python -m studies.long_run collect run.toml DIR LOG OUT          # on every machine, before it goes
    python -m studies.long_run judge LOGS                            # a folder with every OUT in it

LOG is the fitness function's own. Keep it on a disk that no fault touches.
"""

import sys
from pathlib import Path

from cyclopts import App

from studies.long_run.clients import Clients, read_results
from studies.long_run.judge import judge as judge_logs
from studies.long_run.machine import Machine

app = App(help=__doc__, help_format="plaintext")


@app.command
def machine(run_file: Path, folder: Path, log: Path, out: Path, /, *options: str, churn: float = 0.03) -> None:
    """CHURN is the chance of a crash in a minute. OPTIONS are for `evoring launch`."""
    Machine(run_file, folder.absolute(), log.absolute(), out).run(list(options), churn)


@app.command
def collect(run_file: Path, folder: Path, log: Path, out: Path, /) -> None:
    Machine(run_file, folder, log, out).collect()


@app.command
def clients(run_file: Path, out: Path, /, *at: str, per_second: float = 20.0) -> None:
    Clients(run_file, list(at), out).run(per_second)


@app.command
def results(run_file: Path, file: Path, /, *at: str) -> None:
    read_results(run_file, list(at), file)


@app.command
def judge(logs: Path, /, *, span_s: float = 600.0) -> None:
    sys.exit(not judge_logs(logs, span_s))


app()
