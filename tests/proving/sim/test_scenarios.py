"""Every shipped scenario, a fixed random sample, and every scenario that ever failed.

The checker judges the promises. `EXPECTED` adds what a trap is about, where keeping the promises does not show that the
ring avoided it, or that the scenario reached it at all.
"""

from collections import Counter, defaultdict
from pathlib import Path

import pytest
from msgspec.structs import asdict, replace

from evoring.proving.check.epochs import decided_in
from evoring.proving.elastic import generate_elastic
from evoring.proving.faults import Terminate
from evoring.proving.generate import generate
from evoring.proving.history import Call, Evaluation, Event, Exit, Fault, Mark, Usage, WrongMachine
from evoring.proving.scenario import load, shipped_names
from evoring.proving.sim import simulate
from evoring.proving.sim.timeline import timeline
from evoring.proving.work_shapes import FIRST_VARIED_SEED, with_traits
from evoring.proving.zoned import with_zones

NAMED = [name for name in shipped_names() if not name.startswith(("kestrel", "falcon", "half-drains"))]
REGRESSIONS = sorted((Path(__file__).parent / "regressions").glob("*.toml"))


def passing(scenario):
    run = simulate(scenario)
    assert run.passed, "\n".join([run.failure, *timeline(run)[-200:], *run.errors])
    return run


def events(run, name):
    return [event for event in run.history.all(Event) if event.event == name]


def healed_s(run):
    return run.zero_s + run.scenario.duration_s


def finished_s(run):
    return min(event.time for event in events(run, "finished"))


def accused(run):
    return Counter(event.fields["peer"] for event in events(run, "peer_down"))


def outcomes(run):
    """What each peer's latest process said first."""
    first_reports = {event.pid: event for event in reversed(events(run, "restart"))}
    return {event.peer: event.fields["outcome"] for _, event in sorted(first_reports.items())}


def evaluations(run, begin_s, end_s):
    return [each for each in run.history.all(Evaluation) if begin_s < each.end - run.zero_s < end_s]


def repeated(made):
    return {id for id, count in Counter(each.id for each in made).items() if count > 1}


def exercised(*promises):
    return lambda run: all(run.report[promise].outcome == "kept" for promise in promises)


def one_twin_gave_way(run):
    return [(exit.peer, exit.how) for exit in run.history.all(Exit)] == [(2, "exited")]


def served_soon_after_the_cut(run):
    inside = run.history.all(Fault)[0].sides[0]
    soon = (call for call in run.history.all(Call) if call.operation == "best" and 11 < call.begin - run.zero_s < 20)
    return {call.status for call in soon if call.peer not in inside} == {200}


def hardly_evaluated_twice(run):
    ids = [each.id for each in evaluations(run, 0, run.scenario.duration_s)]
    return len(set(ids)) >= 0.99 * len(ids)


def all_done_before_the_heal(run):
    return (
        len({event.peer for event in events(run, "done") if event.time < healed_s(run) - 5}) == run.scenario.ring.peers
    )


def waited_after_the_wipe(run):
    anew_s = next(mark.time for mark in run.history.all(Mark) if mark.name == "anew") - run.zero_s
    return anew_s > run.scenario.duration_s and not evaluations(run, 8.1, anew_s)


def reads(run, begin_s, end_s):
    calls = (call for call in run.history.all(Call) if call.operation in ("best", "top"))
    return {call.status for call in calls if call.status and begin_s < call.begin - run.zero_s < end_s}


def last_top(run):
    return [call for call in run.history.all(Call) if call.operation == "top"][-1]


def disk_use_levels_off(run):
    """Over the last third of a search that keeps improving, no database grows by a tenth."""
    sizes = defaultdict(list)
    for sample in run.history.all(Usage):
        if sample.time - run.zero_s > 0.66 * run.scenario.duration_s:
            sizes[sample.peer].append(sample.disk_bytes)
    return len(sizes) == run.scenario.ring.peers and all(each[-1] < 1.1 * each[0] for each in sizes.values())


def configs(run):
    return [decided_in(event) for event in events(run, "decided")]


def ends_with(*voters):
    return lambda run: list(configs(run)[-1].voters) == sorted(configs(run)[-1].by_id) == list(voters)


def statuses(run, operation):
    return [call.status for call in run.history.all(Call) if call.operation == operation and call.status]


def only_one_group_starts(run):
    return len({config.ring for config in configs(run)}) == 1 and len(configs(run)[-1].members) == 6


def has_every_change(run):
    settings = [call for call in run.history.all(Call) if call.operation == "status"][-1].settings
    return len(settings) == 6 and settings["stop.evaluations"] == 90000 and 409 in statuses(run, "stop_rules")


EXPECTED = {
    "start-with-those-there": [ends_with(*range(7)), lambda run: statuses(run, "start").count(200) >= 7],
    "roster-starts-short": [
        ends_with(*range(8)),
        lambda run: all(e.peer == e.fields["peer"] for e in events(run, "boot")),
    ],
    "started-apart": [only_one_group_starts],
    "mass-join": [ends_with(*range(18)), exercised("members", "P4")],
    "wiped-newcomers": [ends_with(*range(6)), lambda run: outcomes(run)[1] == outcomes(run)[4] == "recovered"],
    "drain-to-three": [ends_with(9, 10, 11), lambda run: statuses(run, "drain")[-1] == 409],
    "drain-the-holders": [ends_with(9, 10, 11), lambda run: last_top(run).exact_to == 30],
    "preempted": [lambda run: sorted(e.peer for e in events(run, "left")) == [5, 6] and configs(run)[-1].next_id == 9],
    "standing-order": [ends_with(*range(8)), lambda run: events(run, "retired")[0].time < run.zero_s + 22],
    "newcomers-on-the-smaller-side": [
        lambda run: not any(config.retired for config in configs(run)),
        lambda run: finished_s(run) > healed_s(run),
    ],
    "continue-a-finished-run": [
        lambda run: {each.peer for each in evaluations(run, 21, 30)} == set(range(6)),
        lambda run: sum(e.fields["declared"] for e in events(run, "finished") if e.time < healed_s(run)) == 2,
    ],
    "competing-changes": [exercised("rules"), has_every_change, lambda run: finished_s(run) > healed_s(run)],
    "replace-every-machine": [ends_with(*range(6, 12)), lambda run: last_top(run).exact_to == 30],
    "superseded-voters-return": [exercised("members", "P4"), ends_with(*range(9))],
    "first-voters-wiped": [exercised("P2", "P4"), lambda run: "new" not in [outcomes(run)[peer] for peer in range(3)]],
    "calm": [lambda run: not accused(run) and len(events(run, "token_replaced")) <= 1],
    "starved-peer": [lambda run: set(accused(run)) <= {2}],
    "one-way-loss": [lambda run: set(accused(run)) <= {1, 4} and accused(run).total() <= 12],
    "accuse-and-refute": [lambda run: not accused(run)],
    "silent-arc": [served_soon_after_the_cut],
    "new-address": [lambda run: [outcomes(run)[peer] for peer in (0, 1, 3)] == ["resumed", "recovered", "resumed"]],
    "twin": [one_twin_gave_way],
    "twin-across-a-pause": [one_twin_gave_way],
    "power-cut": [lambda run: sum(8 < e.time - run.zero_s < 20 for e in events(run, "voting")) == 10],
    "slow-evaluations": [lambda run: len(evaluations(run, 0, 50)) >= 10 and not repeated(evaluations(run, 0, 50))],
    "space-runs-out": [lambda run: finished_s(run) < healed_s(run) + run.scenario.settle_s],
    "wrong-machines": [lambda run: [each.was_refused for each in run.history.all(WrongMachine)] == [True] * 16],
    "stopped-early-then-runs-out": [lambda run: len({each.id for each in run.history.all(Evaluation)}) == 120],
    "side-of-one": [exercised("P7")],
    "zone-destroyed": [exercised("P9", "departures"), lambda run: "the islands of 4 peers" in run.report["P9"].summary],
    "zone-wiped": [exercised("P9"), lambda run: list(outcomes(run).values()).count("recovered") == 5],
    "zone-lost-after-notice": [exercised("P9"), lambda run: len(events(run, "left")) == 9],
    "zones-cut-in-turn": [lambda run: {event.fields["peer"] for event in events(run, "retired")} == {0, 1}],
    "outbox-behind-a-bad-link": [
        lambda run: sum(e.peer == 0 and 10 < e.time - run.zero_s < 25 for e in events(run, "archived")) > 10
    ],
    "best-holders-die": [exercised("P4")],
    "every-kind-of-disk": [
        lambda run: [outcomes(run)[peer] for peer in range(3)] == ["resumed", "recovered", "recovered"]
    ],
    "every-copy-gone": [lambda run: outcomes(run)[0] == "lost"],
    "forked-history": [lambda run: sum(e.peer == 0 for e in events(run, "restart")) >= 3],
    "cut-off-then-wiped": [lambda run: outcomes(run)[2] == "recovered"],
    "half-made-copy": [lambda run: outcomes(run)[0] == "recovered"],
    "confirmed-then-wiped": [exercised("P4")],
    "wiped-ring": [waited_after_the_wipe],
    "old-disks-one-late": [lambda run: reads(run, 18, 31) == {503} and reads(run, 35, 40) == {200}],
    "wiped-but-one": [
        lambda run: reads(run, 11, 40) == {503},
        lambda run: [call.status for call in run.history.all(Call) if call.operation == "recover"] == [200],
        lambda run: last_top(run).status == 200,
        lambda run: "new" not in outcomes(run).values(),
    ],
    "mass-rejoin": [hardly_evaluated_twice, lambda run: "mass_rejoin" in [m.name for m in run.history.all(Mark)]],
    "half-split": [all_done_before_the_heal, lambda run: finished_s(run) > healed_s(run)],
    "minority-has-every-done": [all_done_before_the_heal, lambda run: finished_s(run) > healed_s(run)],
    "token-holder-dies": [exercised("P6")],
    "token-and-watchers-die": [exercised("P6")],
    "never-returns": [lambda run: finished_s(run) > events(run, "retired")[0].time > healed_s(run)],
    "retired-peer-returns": [lambda run: finished_s(run) < healed_s(run) and events(run, "late_result")],
    "finish-under-churn": [lambda run: finished_s(run) < healed_s(run)],
    "rolling-restart": [lambda run: set(outcomes(run).values()) == {"resumed"}],
    "paused-peer": [hardly_evaluated_twice],
    "tiny-budget": [exercised("P8"), disk_use_levels_off],
    "leaders-do-not-fit": [exercised("P8"), lambda run: 10 < last_top(run).exact_to < 100],
    "leaders-made-alone": [lambda run: last_top(run).exact_to == 400],
    "many-ties": [exercised("P8"), lambda run: len({fitness for _, fitness in last_top(run).candidates}) < 5],
    "poor-submits": [
        lambda run: any(call.status == 507 for call in run.history.all(Call)),
        lambda run: last_top(run).exact_to == 20,
    ],
}


@pytest.mark.parametrize("name", NAMED)
def test_named_scenario(name):
    run = passing(load(name))
    for expectation in EXPECTED.get(name, ()):
        assert expectation(run), "\n".join(timeline(run))


def test_half_of_a_ring_that_shares_one_core_drains_within_the_targets_of_the_large_one():
    large = load("half-drains")
    ring, machines = replace(large.ring, peers=90), replace(large.machines, cores=1)
    run = passing(replace(large, ring=ring, machines=machines, warm_up=10, duration_s=20))
    assert len(events(run, "left")) == 45
    assert len(events(run, "decided")) <= 6, "the start, the drain, a few removals and the finish"
    assert not accused(run) and not events(run, "token_replaced")


def test_a_ring_whose_start_fills_its_one_core_has_exact_ranks_after_10_seconds():
    scenario = generate(42512890)
    ring, clients = replace(scenario.ring, evaluators=64), replace(scenario.clients, per_second=4, top=1.0)
    passing(replace(scenario, ring=ring, clients=clients, faults=(), duration_s=12, settle_s=1))


def test_every_expectation_has_its_scenario():
    assert set(EXPECTED) <= set(NAMED)


@pytest.mark.parametrize("seed", range(20))
def test_random_scenario(seed):
    """No peer can tell that a snapshot was put back, so old disks are always tried as snapshots too."""
    passing(scenario := generate(seed, 1, 12))
    if scenario.machines.backups == "files" and any(getattr(each, "disk", "") == "old" for each in scenario.faults):
        passing(replace(scenario, machines=replace(scenario.machines, backups="snapshots")))


@pytest.mark.parametrize("seed", range(12))
def test_random_scenario_with_changes(seed):
    passing(generate_elastic(seed, 4, 12))


@pytest.mark.parametrize("seed", range(6))
def test_random_scenario_with_zones(seed):
    passing(with_zones(generate(seed, 4, 9)))


@pytest.mark.parametrize("seed", range(FIRST_VARIED_SEED, FIRST_VARIED_SEED + 4))
def test_random_scenario_with_objectives_niches_or_constraints(seed):
    passing(with_traits(generate(seed, 3, 6), share=1))


def test_top_counts_no_live_peer_as_unreachable_while_evaluations_are_quick():
    drawn, cost_s = generate(77420032, 1, 4), 0.008
    work, stop = drawn.workload, drawn.search.stop
    if stop.evaluations:
        stop = replace(stop, evaluations=int(stop.evaluations / (cost_s / work.cost_s) / drawn.ring.evaluators))
    quick = replace(
        work, cost_s=cost_s, fill_cost_s=min(work.fill_cost_s, cost_s), weights_bytes=min(work.weights_bytes, 100)
    )
    ring, search = replace(drawn.ring, evaluators=1), replace(drawn.search, stop=stop)
    passing(replace(drawn, ring=ring, workload=quick, search=search))


@pytest.mark.parametrize("seed", [133001346, 135002202])
def test_random_scenario_that_once_failed(seed):
    passing(generate_elastic(seed))


@pytest.mark.parametrize("file", REGRESSIONS, ids=lambda file: file.stem)
def test_scenario_that_once_failed(file):
    passing(load(file))


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_candidates_on_a_damaged_disk_are_fetched_from_holders(seed):
    """After SIGTERM the holders have every candidate, wherever the damage falls. After a kill they lack the newest."""
    scenario = load("damaged-disk-mended")
    terminations = tuple(Terminate(**asdict(kill)) for kill in scenario.faults)
    reports = events(passing(replace(scenario, seed=seed, faults=terminations)), "restart")
    assert any(report.fields["outcome"] == "recovered" for report in reports)
    assert not any(report.fields["unreadable"] for report in reports)
