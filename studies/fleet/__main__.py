"""A run on machines that are taken away in waves, and then mostly lost. See journal/recover.md for the results.

    evoring init studies/fleet/search.toml --out run.toml            # and copy it to every host
    python -m studies.fleet cloud run.toml HOST DATA OUT PLAN...     # on every host
    python -m studies.fleet operate run.toml OUT PLAN...             # on any one
    python -m studies.fleet judge LOGS                               # a folder with every OUT in it

PLAN is the same everywhere, such as `--hosts 10.0.0.1,10.0.0.2 --begin UNIX_TIME`, and the clocks must agree.
On one machine it is `--hosts 127.0.0.1 --per-host 12 --begin UNIX_TIME`.
"""

import sys
from pathlib import Path

from cyclopts import App

from studies.fleet.cloud import play
from studies.fleet.judge import judge as judge_logs
from studies.fleet.operator import Operator
from studies.fleet.plan import Plan

app = App(help=__doc__, help_format="plaintext")


@app.command
def cloud(run_file: Path, host: str, data: Path, out: Path, /, *, plan: Plan) -> None:
    play(run_file, plan, host, data.absolute(), out.absolute())


@app.command
def operate(run_file: Path, out: Path, /, *, plan: Plan) -> None:
    Operator(run_file, plan, out).operate()


@app.command
def judge(logs: Path, /) -> None:
    sys.exit(not judge_logs(logs))


app()
