"""`evoring drill`, `evoring drill check` and `evoring bench`."""

import gc
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated, Literal, TypeVar

from cyclopts import App, Parameter
from msgspec.structs import replace
from rich.console import Console

from evoring.host.resources import allowed_cores
from evoring.model.errors import InvalidInput
from evoring.model.files import load_toml
from evoring.proving import check as checker
from evoring.proving.check import tables
from evoring.proving.drill import runs
from evoring.proving.drill.layout import Layout, on_this_machine
from evoring.proving.drill.logs import collect
from evoring.proving.drill.outside import OutsideFaults
from evoring.proving.drill.plan import Plan, read_key
from evoring.proving.drill.variant import Variant
from evoring.proving.history import History
from evoring.proving.scenario import load
from evoring.system.terminal import print_json, say, warn

T = TypeVar("T")
Cost = Literal["slept", "burnt"]

EXIT_BREACH = 1
EXIT_NOT_APPLIED = 3
EXIT_INTERRUPTED = 130
BENCH_PEERS = 16

app = App(name="drill")
_AS_WRITTEN = Variant()


@app.default
def drill(
    scenario: str,
    /,
    *,
    variant: Annotated[Variant, Parameter(name="*")] = _AS_WRITTEN,
    cost: Cost = "slept",
    # Keeps peers from taking each other's cores; the gain was not measured. It is off since it needs a core for each
    # evaluator. Turn it on to measure with a burnt cost. See journal/six-hundred.md.
    pin: bool = False,
    bare_s: float = 0.0,
    dir: Path | None = None,
    logs: Path | None = None,
    json: bool = False,
    hosts: str | None = None,
    index: int | None = None,
    start_at: float | None = None,
    key_file: Path | None = None,
    base_port: int = 7000,
) -> None:
    """
    Parameters
    ----------
    scenario
        A scenario file, or the name of a shipped one.
    cost
        Whether an evaluation sleeps or burns CPU.
    pin
        Give each peer a core of its own for each of its evaluators.
    bare_s
        First run the same evaluations in a bare loop for this long, and give the ring's waste against that.
    dir
        Where the peers' data lie while the drill runs. By default, the temporary folder.
    logs
        Where to keep the logs. Without it they are kept only after a breach.
    json
        Print the verdicts and measures as JSON.
    hosts
        Across machines: the names of all of them, between commas.
    index
        Across machines: this one's place among the hosts, from 0.
    start_at
        Across machines: the Unix time at which all launch their peers.
    key_file
        Across machines: a file of random bytes, the same on all, from which the run's keys are derived.
    base_port
        Across machines: the first of 6 ports for each peer of the ring.
    """
    chosen, parent = variant.of(load(scenario)), dir or Path(tempfile.gettempdir())
    if (hosts, index, start_at, key_file) == (None,) * 4:
        with ExitStack() as held:
            plan = Plan(scenario=chosen, layout=on_this_machine(chosen.ring, held), cost=cost, pin=pin, bare_s=bare_s)
            sys.exit(_run_here(plan, parent, logs, _print_json if json else _print_tables))
    if hosts is None or index is None or start_at is None or key_file is None or logs is None:
        raise InvalidInput("a drill across machines needs all of --hosts, --index, --start-at, --key-file and --logs")
    if not start_at < time.time() + 86_400:
        raise InvalidInput("--start-at is more than a day away; it is a Unix time in seconds")
    layout = Layout(chosen.ring, base_port, tuple(host.strip() for host in hosts.split(",")), index)
    key = read_key(key_file)
    plan = Plan(scenario=chosen, layout=layout, cost=cost, pin=pin, bare_s=bare_s, start_at=start_at, key=key)
    packed = _interruptible(lambda: runs.run_part(plan, parent, logs, warn))
    say(f"Wrote {packed}. Collect every machine's logs, and run `evoring drill check` on them.")


@app.command
def check(*folders: Path, outside: Path | None = None, json: bool = False) -> None:
    """Judge the collected logs of a drill.

    Parameters
    ----------
    folders
        Folders that together hold the logs of every machine, at any depth.
    outside
        A file that lists the faults that were done to the machines from outside.
    json
        Print the verdicts and measures as JSON.
    """
    if not folders:
        raise InvalidInput("name the folders that hold the logs")
    faults = load_toml(outside, OutsideFaults) if outside else OutsideFaults()
    gc.disable()  # millions of rows and no cycles
    sys.exit(_judge(collect(folders, faults), _print_json if json else _print_tables))


def bench(*, peers: int | None = None, duration_s: float = 60.0, cost: Cost = "burnt", seed: int = 0) -> None:
    """Runs kestrel-fast with this ring's share of the clients' load. Burning peers are pinned, one to a core.

    Parameters
    ----------
    peers
        By default one for each core, up to 16, and at least 4.
    duration_s
        How long to measure, once the islands are full.
    cost
        Whether an evaluation burns CPU or sleeps.
    seed
        Decides who crashes when.
    """
    standard, cores = load("kestrel-fast"), allowed_cores()
    peers = max(4, min(BENCH_PEERS, cores)) if peers is None else peers
    requests = standard.clients.per_second * max(0, peers) / standard.ring.peers
    scenario = Variant(peers=peers, duration_s=duration_s, seed=seed, requests_per_second=requests).of(standard)
    if cost == "burnt" and peers > cores:
        warn(f"{peers} peers share {cores} cores, so goodput cannot pass {cores / peers:.0%}; try --cost slept")
    pin = cost == "burnt" and peers <= cores
    with ExitStack() as held:
        layout = on_this_machine(scenario.ring, held)
        plan = Plan(scenario=replace(scenario, settle_s=10.0), layout=layout, cost=cost, pin=pin)
        sys.exit(_run_here(plan, Path(tempfile.gettempdir()), None, _print_summary))


Printer = Callable[[checker.Report, checker.Measures], None]


def _run_here(plan: Plan, parent: Path, logs: Path | None, show: Printer) -> int:
    folder = logs or Path(tempfile.mkdtemp(prefix="evoring-logs-"))
    worth_keeping = False
    try:
        history = _interruptible(lambda: runs.run_here(plan, parent, folder, warn))
        worth_keeping = True
        status = _judge(history, show, f"the logs are in {folder}")
        worth_keeping = status == EXIT_BREACH
        return status
    finally:
        if logs is None and not worth_keeping:
            shutil.rmtree(folder)


def _interruptible(work: Callable[[], T]) -> T:
    try:
        return work()
    except KeyboardInterrupt:
        warn("interrupted; the drill's peers have been ended")
        sys.exit(EXIT_INTERRUPTED)


def _judge(history: History, show: Printer, on_breach: str = "") -> int:
    report = checker.check(history)
    if report.breached:
        warn("; ".join(filter(None, (f"breached: {', '.join(report.breached)}", on_breach))))
    show(report, checker.measure(history))
    return EXIT_BREACH if report.breached else EXIT_NOT_APPLIED if report.not_applied else 0


def _print_tables(report: checker.Report, measures: checker.Measures) -> None:
    Console(width=None if sys.stdout.isatty() else 160).print(
        tables.verdict_table(report), tables.measure_table(measures)
    )


def _print_json(report: checker.Report, measures: checker.Measures) -> None:
    targets = [
        {"name": row.name.strip(), "value": row.value, "unit": row.unit, "target": row.target, "outcome": row.outcome}
        for row in tables.rows(measures)
    ]
    print_json({"passed": report.passed, "report": report, "measures": measures, "targets": targets})


def _print_summary(report: checker.Report, measures: checker.Measures) -> None:
    cpu_s = measures.resources.cpu_per_evaluation_s
    say(f"{measures.peers} peers, {measures.window_s:.0f} s, {measures.crashes} crashes, cost {measures.cost}")
    say(f"promises {'breached: ' + ', '.join(report.breached) if report.breached else 'not breached'}")
    say(f"kept {measures.goodput.kept_per_minute:.0f} evaluations a minute")
    say("own CPU not measured" if cpu_s is None else f"own CPU {1000 * cpu_s:.3f} ms an evaluation")
    say(f"goodput {measures.goodput.share:.2%}")
