"""`evoring simulate`: scenarios on the real peer code, in virtual time."""

import sys
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter, validators
from msgspec.structs import replace
from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress

from evoring.host.resources import allowed_cores
from evoring.launch.share import parse_ids
from evoring.model import limits
from evoring.model.errors import InvalidInput
from evoring.proving import sim
from evoring.proving.check import measure
from evoring.proving.check.tables import measure_table, verdict_table
from evoring.proving.drill.variant import Variant
from evoring.proving.elastic import generate_elastic
from evoring.proving.generate import LAB_CHURN, generate
from evoring.proving.poor_links import with_poor_links
from evoring.proving.scenario import Scenario, as_toml, load, shipped_names
from evoring.proving.sim.campaign import Summary, run_all
from evoring.proving.sim.timeline import MessageLog, timeline
from evoring.proving.work_shapes import with_read_errors, with_repeats, with_traits
from evoring.proving.zoned import with_zones
from evoring.system.terminal import print_json, say

TIMELINE_LINES = 150  # of the first failure in a campaign
PROGRESS_EVERY_S = 30.0  # when the output is not a terminal

Positive = Annotated[int, Parameter(validator=validators.Number(gte=1))]
Flag = Annotated[bool, Parameter(negative=())]


@Parameter(name="*", group="One run in detail")
@dataclass(frozen=True, kw_only=True)
class Detail:
    """
    Parameters
    ----------
    timeline
        Print the timeline even if the run passes.
    peer
        Add every event, evaluation and request of these peers to the timeline, as in 3 or 0-2,7.
    messages
        Add the messages that those peers send and are sent.
    since
        Begin the timeline at this time.
    until
        End the timeline at this time.
    measures
        Print goodput, traffic and recovery times.
    save
        Write the run's history to this folder.
    toml
        Print the scenario as a file, and do not run it.
    """

    timeline: Flag = False
    peer: str = ""
    messages: Flag = False
    since: float = 0.0
    until: float = float("inf")
    measures: Flag = False
    save: Path | None = None
    toml: Flag = False


NO_DETAIL = Detail()


def simulate(
    *scenarios: str,
    random: Positive | None = None,
    first_seed: Annotated[int | None, Parameter(alias="--seed", validator=validators.Number(gte=0, lt=2**62))] = None,
    seeds: Positive = 1,
    peers: str = "",
    lighter: Positive = 1,
    churn: Annotated[float | None, Parameter(validator=validators.Number(gt=0, lte=1))] = None,
    elastic: Flag = False,
    zones: Flag = False,
    jobs: Positive | None = None,
    list_: Flag = False,
    json: Flag = False,
    detail: Detail = NO_DETAIL,
) -> None:
    """Exits with 1 if any run fails.

    Parameters
    ----------
    scenarios
        Scenario files, or names of shipped ones.
    random
        Run this many random scenarios.
    first_seed
        The seed of the first run; later ones count up from it.
    seeds
        Run each given scenario with this many seeds.
    peers
        The size of the ring. For random ones it may be a range, and is 1-40 by default.
    lighter
        Divide a given scenario's weights and bandwidth by this, so that a large ring fits into memory.
    churn
        The share of peers that crash in a minute, in random rings of 100 or more. The default is 0.03.
    elastic
        In the random scenarios, peers also join and leave, and the rules change. Rings are of 4-24 by default.
    zones
        In the random scenarios, the peers are in zones, which are lost, cut off or given notice.
    jobs
        How many to run at once. The default is one for each core.
    list_
        List the shipped scenarios.
    json
        Print one JSON object for each run.
    """
    if list_:
        say("\n".join(f"{name:<28} {load(name).description}" for name in shipped_names()))
        return
    if bool(scenarios) == bool(random):
        raise InvalidInput("give either scenarios or --random N; `evoring simulate --list` shows the shipped ones")
    runs: Iterable[Scenario]
    if random:
        if option := "seeds" if seeds > 1 else "lighter" if lighter > 1 else "":
            raise InvalidInput(f"--{option} is for given scenarios; each random one has its own")
        runs = _random(range(first_seed or 0, (first_seed or 0) + random), peers, churn, elastic, zones)
    else:
        if option := "churn" if churn else "elastic" if elastic else "zones" if zones else "":
            raise InvalidInput(f"--{option} is for --random; a scenario file sets its own")
        runs = [run for name in scenarios for run in _seeded(_resized(load(name), peers, lighter), first_seed, seeds)]
    total = random or len(scenarios) * seeds
    if detail != NO_DETAIL and (total > 1 or json):
        raise InvalidInput("the options for one run in detail need a single scenario and seed, and no --json")
    if total == 1 and not json:
        passed = _run_one(next(iter(runs)), detail)
    else:
        replay = "--random 1" + " --elastic" * elastic + " --zones" * zones if random else "SCENARIO"
        sized = {"peers": peers, "churn": churn, "lighter": lighter > 1 and lighter}
        replay += "".join(f" --{name} {value}" for name, value in sized.items() if value)
        passed = _run_many(runs, total, min(total, jobs or allowed_cores()), replay, json)
    if not passed:
        sys.exit(1)


def _random(seeds: range, peers: str, churn: float | None, elastic: bool, zones: bool) -> Iterable[Scenario]:
    make, sizes = (generate_elastic, _sizes(peers or "4-24")) if elastic else (generate, _sizes(peers or "1-40"))
    runs = (with_read_errors(with_repeats(with_traits(make(seed, *sizes, churn or LAB_CHURN)))) for seed in seeds)
    return map(with_poor_links, map(with_zones, runs) if zones else runs)


def _sizes(text: str) -> tuple[int, int]:
    fewest, _, most = text.partition("-")
    try:
        sizes = int(fewest), int(most or fewest)
    except ValueError:
        sizes = 0, 0
    if not 1 <= sizes[0] <= sizes[1] <= limits.PEERS:
        raise InvalidInput(f"--peers is a number or a range such as 1-40, within 1 to {limits.PEERS}; not {text!r}")
    return sizes


def _resized(scenario: Scenario, peers: str, lighter: int) -> Scenario:
    if not peers:
        return Variant(lighter=lighter).of(scenario) if lighter > 1 else scenario
    fewest, most = _sizes(peers)
    if fewest != most:
        raise InvalidInput(f"--peers is one number for a given scenario, not {peers!r}")
    return Variant(peers=most, lighter=lighter).of(scenario)


def _seeded(scenario: Scenario, first_seed: int | None, seeds: int) -> list[Scenario]:
    first = scenario.seed if first_seed is None else first_seed
    return [replace(scenario, seed=first + index) for index in range(seeds)]


def _run_one(scenario: Scenario, detail: Detail) -> bool:
    if detail.toml:
        say(as_toml(scenario).rstrip())
        return True
    watched = set(parse_ids(detail.peer, scenario.ring.places, scenario.ring.places)) if detail.peer else set()
    if detail.messages and not watched:
        raise InvalidInput("--messages needs --peer, to say whose")
    messages = MessageLog(watched, detail.since, detail.until) if detail.messages else None
    began_s = time.monotonic()
    simulation = sim.simulate(scenario, tap=messages)
    if detail.save:  # first, since judging a large run takes minutes
        try:
            simulation.history.save(detail.save)
        except OSError as error:
            raise InvalidInput(f"cannot write to {detail.save}: {error.strerror}") from None
    if detail.timeline or watched or not simulation.passed:
        say("\n".join(timeline(simulation, watched, messages, detail.since, detail.until)))
    if simulation.errors:
        say(f"\n{simulation.errors[0]}")
    else:
        Console().print(verdict_table(simulation.report))
        if detail.measures or scenario.name.startswith(("kestrel", "falcon")):
            Console().print(measure_table(measure(simulation.history)))
    say(
        f"{scenario.name}, seed {scenario.seed}: {'passed' if simulation.passed else 'FAILED'}. "
        f"{scenario.ring.peers} peers for {simulation.ended_s:.0f} simulated seconds took "
        f"{time.monotonic() - began_s:.1f} s. Fingerprint {simulation.fingerprint}."
    )
    return simulation.passed


def _run_many(runs: Iterable[Scenario], total: int, jobs: int, replay: str, json: bool) -> bool:
    summaries: list[Summary] = []
    failures: list[Summary] = []
    began_s = told_s = time.monotonic()
    console = Console(stderr=True)
    columns = *Progress.get_default_columns(), MofNCompleteColumn()
    # No refresh thread: the workers are forks.
    with Progress(
        *columns, console=console, transient=True, auto_refresh=False, disable=not console.is_terminal
    ) as bar:
        task = bar.add_task("simulating", total=total)
        for summary in run_all(runs, jobs):
            if json:
                print_json(summary)
            elif summary.failure:
                say(f"FAILED {summary.name} (seed {summary.seed}, {summary.peers} peers): {summary.failure}")
            summaries.append(replace(summary, timeline=[]) if failures else summary)
            failures += summaries[-1:] if summary.failure else []
            bar.update(task, advance=1, description=f"{len(failures)} failed", refresh=True)
            if not console.is_terminal and time.monotonic() - told_s > PROGRESS_EVERY_S:
                told_s = time.monotonic()
                console.print(f"{len(summaries):,} of {total:,} run, {len(failures):,} failed")
    if not json:
        _conclude(summaries, failures, replay, time.monotonic() - began_s)
    return not failures


def _conclude(summaries: list[Summary], failures: list[Summary], replay: str, took_s: float) -> None:
    if failures:
        first = failures[0]
        breach = next((index for index, line in enumerate(first.timeline) if "!! " in line), len(first.timeline))
        say(f"\nThe timeline of {first.name}, seed {first.seed}, up to its failure:")
        say("\n".join(first.timeline[: breach + 1][-TIMELINE_LINES:]))
        say(f"\nTo replay a failure: evoring simulate {replay} --seed SEED")
    kept = Counter(name for summary in summaries for name, outcome in summary.verdicts.items() if outcome == "kept")
    say("Runs that exercised and kept each promise: " + ", ".join(f"{name} {kept[name]:,}" for name in sorted(kept)))
    say(
        f"{len(summaries) - len(failures):,} passed, {len(failures):,} failed. "
        f"{sum(each.simulated_s * each.peers for each in summaries) / 3600:,.1f} simulated peer-hours took "
        f"{took_s:,.0f} s, and {sum(each.cpu_s for each in summaries):,.0f} s of CPU."
    )
