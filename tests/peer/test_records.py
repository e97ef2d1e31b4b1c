"""A record is repeated before it is listed, is bred from at once, and is saved meanwhile."""

import itertools
from collections import Counter
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from evoring import Infeasible, Result
from evoring.evaluate.checks import records as repeats
from evoring.evaluate.checks.reproduction import Reproduction
from evoring.model.search import StopRules
from evoring.peer.archive import leaderboard
from evoring.peer.search import records, repeat_turns
from evoring.peer.search.state import State
from evoring.peer.termination import token
from evoring.proving.faults import Join, Kill, Retire
from evoring.proving.history import Call, Evaluation, Launch
from evoring.proving.scenario import Load
from evoring.proving.sim.evaluator import Logged
from evoring.proving.workload import Shape
from tests.peer.fixtures.evaluator_check import Flat, Inherits, contributed, evaluations, old_run, ring  # noqa: F401
from tests.peer.fixtures.several_records import stopped_during_a_repeat
from tests.peer.watched import calm, events, evolving, watch

# ruff: noqa: F811

READERS = Load(per_second=4, best=0, top=1, get=0, submit=0)


class Climbs:
    """Every other child is better than its parent, so records never cease."""

    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return max(each.structure for each in parents) + rng.uniform(-1, 1)

    def evaluate(self, structure, parents):
        return Result(structure)


def best_of(run):
    return max(event.fields["fitness"] for event in contributed(run))


def test_a_machine_that_goes_slightly_wrong_sets_no_record(ring):
    run, stopped = ring(lambda peer, time, _: 0.5 * (peer == 1 and time > 10), peers=2, cost_s=0.02, duration_s=70)
    assert stopped == {1}
    assert best_of(run) < 1


def test_a_machine_that_differs_in_no_file_is_refused_by_a_slow_run(ring):
    kind = {"cost_s": 610, "duration_s": 1300}
    run, _ = ring(lambda peer, *_: 100 * (peer == 1), peers=1, spare=1, faults=(Join(at_s=10, victims=(1,)),), **kind)
    assert evaluations(run, 0)
    assert not evaluations(run, 1)


def test_a_slow_runs_first_results_refuse_a_wrong_newcomer_and_admit_a_right_one(ring):
    faults = (Join(at_s=5, victims=(1, 2)),)
    run, stopped = ring(lambda peer, *_: 0.1 * (peer == 1), peers=1, spare=2, cost_s=12, duration_s=160, faults=faults)
    assert stopped == {1} and not evaluations(run, 1) and evaluations(run, 2)


@pytest.mark.parametrize("slots", [1, 4])
def test_a_fluke_just_above_the_best_gives_way_to_its_true_score(ring, slots):
    flukes, seen = [], []

    def error(peer, time, fitness):
        seen.append(fitness)
        if flukes or time < 10 or sum(each > fitness for each in seen) > 10:  # so its true score is a leader's
            return 0
        flukes.append(fitness)
        return 1.001 - fitness

    run, stopped = ring(error, peers=3, slots=slots)
    [wrong] = [each.fields for each in events(run, "record_repeated") if each.fields["again"] != each.fields["fitness"]]
    assert not stopped and best_of(run) < 1 and (wrong["fitness"], wrong["again"]) == (pytest.approx(1.001), flukes[0])
    assert (wrong["id"], flukes[0]) in [(each.fields["id"], each.fields["fitness"]) for each in contributed(run)]


@pytest.mark.parametrize("disk", ["intact", "empty"])
@pytest.mark.parametrize("is_a_fluke", [False, True])
def test_a_record_that_waits_outlives_its_machine_with_its_parents(ring, disk, is_a_fluke):
    leaps, seen, made = [], [], set()

    class Leaps(Inherits):
        def evaluate(self, structure, parents):
            result, is_first = super().evaluate(structure, parents), not leaps
            if is_first and parents and ring.calls[-1][1] > 60 and structure not in made:
                leaps.append(structure)
            made.add(structure)
            return replace(result, fitness=result.fitness + (structure in leaps and (is_first or not is_a_fluke)))

    def kill_the_finder(stage, machines):
        for id, node in evolving(machines).items():
            if any(each.fitness > 1 for each in node.outbox.doubted()):
                seen.append(stage.now())
                assert node.state.islands.best_score > 1, "it is bred from"
                if stage.now() > seen[0] + 3 and len(stage.history.all(Launch)) == 4:
                    machines[id].take_down("kill")
                    machines[id].launch([], disk)

    run, stopped = ring(lambda *_: 0, peers=4, cost_s=2, duration_s=90, look=kill_the_finder, problem=Leaps())
    assert not stopped and len(run.history.all(Launch)) == 5 and (best_of(run) < 1) == is_a_fluke


@pytest.mark.parametrize("uses_parents", [False, True])
def test_a_record_whose_parents_are_gone_is_compared_unless_its_problem_uses_them(ring, monkeypatch, uses_parents):
    withhold, flukes = records.Records.withhold, []
    monkeypatch.setattr(records.Records, "withhold", lambda self, record, _, *rest: withhold(self, record, (), *rest))

    class Problem(Inherits):
        def evaluate(self, structure, parents):
            if uses_parents:
                return Result(structure + 2 * bool(parents))
            is_a_fluke = not flukes and bool(ring.calls) and ring.calls[-1][1] > 10
            flukes.extend([structure] * is_a_fluke)
            return Result(structure + 2 * is_a_fluke)

    run, stopped = ring(lambda *_: 0, peers=2, problem=Problem())
    differing = [each for each in events(run, "record_repeated") if each.fields["again"] != each.fields["fitness"]]
    assert not stopped and (best_of(run) > 2, len(differing)) == (uses_parents, not uses_parents)


def climb(peers, cost_s, slots=1, **changes):
    scenario = calm(peers, workload=Shape(cost_s=cost_s), **{"duration_s": 60} | changes)
    scenario = replace(scenario, clients=READERS, ring=replace(scenario.ring, evaluators=slots))
    return watch(scenario, None, 1, Climbs(), False)


def test_lists_stay_exact_while_records_are_frequent_and_only_the_best_of_several_is_repeated():
    run = climb(6, 0.4, slots=8)
    tops = [call.exact_to > 0 for call in run.history.all(Call) if call.operation == "top" and 15 < call.begin < 60]
    assert run.report["P8"].outcome == "kept" and len(tops) > 100 and all(tops)
    made, best, count = sorted(run.history.all(Evaluation), key=lambda each: each.end), 0, 0
    for each in made:
        best, count = max(best, each.fitness), count + (each.fitness > best)
    assert 40 < len(events(run, "record_repeated")) < min(count / 1.5, (made[-1].end + 2) / records.ROUND_S)


@pytest.mark.parametrize(("allowed", "outcome"), [(3, "kept"), (6, "breached")])
def test_a_list_may_lack_a_record_for_one_repeat_and_no_longer(monkeypatch, allowed, outcome):
    """The repeat is three times as slow as it should be. A peer that still calls its lists exact is found out."""
    repeat = repeats.repeat_record

    async def slowly(*arguments):
        await records.asyncio.sleep(6)
        return await repeat(*arguments)

    monkeypatch.setattr(repeats, "repeat_record", slowly)
    monkeypatch.setattr(records, "EVALUATIONS", allowed)
    run = climb(3, 2.0, slots=2)
    lacking = [each for each in run.report["P8"].breaches if "that lacks" in each.message]
    assert ("breached" if lacking else "kept") == outcome


def test_the_target_is_met_one_repeat_after_its_record():
    run = climb(3, 0.5, slots=4, stop=StopRules(target_fitness=12))
    found = min(each.end for each in run.history.all(Evaluation) if each.fitness >= 12)
    passed = min(event.time for event in events(run, "record_repeated") if event.fields["again"] >= 12)
    assert found + 0.5 <= passed < found + 3 * 0.5 and events(run, "finished")


@pytest.mark.parametrize("has_a_target", [False, True])
def test_a_very_slow_functions_record_is_listed_only_after_its_repeat(ring, monkeypatch, has_a_target):
    slowest = MagicMock(is_noisy=False, **{"state.samples.seconds": 1e9, "state.samples.are_resumable": has_a_target})
    monkeypatch.setattr(repeats, "repeating", lambda _, repeating=repeats.repeating: repeating(slowest))
    stop = StopRules(target_fitness=6) if has_a_target else StopRules(evaluations=60)
    run, _ = ring(lambda *_: 0, peers=3, cost_s=12, duration_s=900, stop=stop, problem=Climbs())
    repeated = events(run, "record_repeated")
    assert max(each.time for each in repeated) < events(run, "finished")[0].time < 900
    assert max(each.fields["fitness"] for each in repeated) == best_of(run)
    for each in contributed(run):
        assert any(one.time <= each.time and one.fields["again"] >= each.fields["fitness"] for one in repeated)


@pytest.mark.parametrize("slots", [1, 4])
def test_a_record_that_is_infeasible_when_repeated_is_never_listed(ring, slots):
    flukes = []

    class Problem(Flat):
        def evaluate(self, structure, parents):
            if structure in flukes:
                raise Infeasible("it is not allowed")
            flukes.extend([structure] * (not flukes and bool(ring.calls) and ring.calls[-1][1] > 10))
            return Result(structure + 5 * (structure in flukes))

    run, stopped = ring(lambda *_: 0, peers=2, slots=slots, problem=Problem())
    assert flukes and not stopped and best_of(run) < 1


@pytest.mark.parametrize("workers", range(1, 5))
def test_no_worker_has_more_than_two_of_the_evaluations_that_repeat_several_records(workers):
    for finders in itertools.chain(*(itertools.product(range(workers), repeat=count) for count in range(1, 6))):
        reproducers, others = repeats.assign(finders, range(workers))
        assert len(others) == min(workers, len(finders)) and set(reproducers) == set(finders[:workers])
        assert max(Counter(reproducers + others).values()) <= 2
        assert workers == 1 or others[0] != finders[0]


@pytest.mark.parametrize("seed", range(3))
def test_the_records_of_three_objectives_are_repeated_side_by_side(seed):
    run = stopped_during_a_repeat(6, seed)
    assert run.passed, run.failure
    assert max(Counter(round(event.time) for event in events(run, "record_repeated")).values()) > 1


def test_a_fluke_that_waits_is_given_to_nobody_and_displaces_no_lineages_best(ring):
    flukes, offered, bests = [], [], {}

    def error(peer, time, fitness):
        if flukes or time < 20 or peer != 1:
            return 0
        flukes.append(fitness)
        return 5

    def look(stage, machines):
        for id, node in evolving(machines).items():
            offered.extend(each.fitness for each in node.state.islands.bests.values())
            bests.setdefault(id, []).append(
                max((each.fitness for each in node.state.islands.bests.values()), default=0)
            )
            for each in node.outbox.doubted():
                for other in evolving(machines).values():  # as a pooled result reaches other islands
                    other.state.islands.add_migrant(each)
                    offered.extend(kept.fitness for kept in other.earlier._in_the_state(each.id))

    run, stopped = ring(error, peers=3, cost_s=2, duration_s=40, look=look)
    assert not stopped and any(each.fields["fitness"] > 5 for each in events(run, "record_repeated"))
    assert 0 < max(offered) < 1
    assert all(each == sorted(each) for each in bests.values())


def test_a_saved_record_that_the_best_has_passed_becomes_its_lineages_best(ring):
    noted = []

    def look(stage, machines):
        for node in evolving(machines).values():
            if not noted and (waiting := node.outbox.doubted()):
                record = max(waiting, key=lambda each: each.fitness)
                saved, other = node.state.snapshot(()), State(node.ctx, MagicMock(withholds=lambda id: False))
                assert record.ref not in saved.manifest.head.lineage_bests
                other.merge_members(saved)  # which withholds nothing, as if the best had risen
                noted.append(record in other.islands.bests.values())

    ring(lambda *_: 0, peers=1, cost_s=2, duration_s=10, look=look)
    assert noted == [True]


def test_the_waiting_record_of_a_retired_peer_is_repeated_once(ring):
    flukes = []

    def error(peer, time, fitness):
        if flukes or time < 20 or peer != 4:
            return 0
        flukes.append(time)
        return 5

    faults = Kill(at_s=26, victims=(4,), for_s=1000), Retire(at_s=45, victims=(4,))
    run, _ = ring(error, peers=5, cost_s=5, duration_s=110, faults=faults, problem=Flat())
    adopters = [each.peer for each in events(run, "record_repeated") if each.fields["fitness"] > 5 and each.peer != 4]
    assert len(adopters) == 1, adopters


def test_so_it_is_in_a_slow_run_although_no_adopter_knows_how_long_it_took(ring):
    seen, best = [], []

    class Noted(Flat):
        def evaluate(self, structure, parents):
            seen.append(structure)
            return super().evaluate(structure, parents)

    def error(peer, time, fitness):
        if peer == 4 and time > 400 and not best:
            best.append(seen[-1])
        return 5 * (seen[-1] in best)

    faults = Kill(at_s=458, victims=(4,), for_s=1000), Retire(at_s=465, victims=(4,))
    run, _ = ring(error, peers=5, cost_s=90, duration_s=1000, faults=faults, problem=Noted())
    adopters = [peer for (peer, _), structure in zip(ring.calls, seen, strict=True) if structure in best and peer != 4]
    assert [each.fields["again"] for each in events(run, "record_repeated")][-1] > 5
    assert len(adopters) == 1, adopters


@pytest.mark.parametrize("is_wide", [False, True])
def test_a_fluke_leaves_the_islands_of_other_peers(ring, is_wide):
    flukes, held = [], []

    def error(peer, time, fitness):
        flukes.extend([time] * (not flukes and time > 20 and peer == 1))
        return 5 * (flukes == [time] and peer == 1)

    def look(stage, machines):
        nodes = evolving(machines).values()
        for fluke in (each for node in nodes for each in node.outbox.doubted() if each.fitness > 5):
            for node in nodes:
                node.state.islands.wide.add(fluke, fluke.fitness) if is_wide else node.migration.take_in(fluke)
        bests = (node.state.islands.wide.best_merit if is_wide else node.state.islands.best_score for node in nodes)
        held.append(sum(best > 5 for best in bests))

    ring(error, peers=3, cost_s=2, duration_s=40, look=look)
    assert 3 in held and held[-1] == 0


def test_a_slow_records_repeat_waits_for_better_ones_and_lists_stay_exact():
    run = climb(1, 10.0, slots=8, duration_s=200)
    tops = [call.exact_to > 0 for call in run.history.all(Call) if call.operation == "top" and 40 < call.begin < 200]
    assert run.report["P8"].outcome == "kept" and len(tops) > 100 and all(tops)


@pytest.mark.parametrize(("counts_the_grace", "outcome"), [(True, "kept"), (False, "breached")])
def test_frequent_records_use_all_the_time_that_a_list_may_lack_them_and_no_more(
    monkeypatch, counts_the_grace, outcome
):
    """Each passes just before it would be overdue. A list that does not expire sooner for that is found out."""
    monkeypatch.setattr(repeat_turns, "ROUND_S", 1.4)
    monkeypatch.setattr(token, "HEARTBEAT_S", 4.0)  # so readers use each list for as long as they may
    monkeypatch.setattr(leaderboard, "REFRESH_AFTER_S", leaderboard.EXACT_FOR_S)
    if not counts_the_grace:
        monkeypatch.setattr(records.Records, "_grace_used_s", lambda _: 0.0)
    run = climb(1, 0.1, slots=4, duration_s=200)
    lacking = [each for each in run.report["P8"].breaches if "that lacks" in each.message]
    assert ("breached" if lacking else "kept") == outcome


def test_repeats_take_a_small_share_of_eight_cores_although_every_wave_has_a_record():
    run = climb(1, 0.8, slots=8, duration_s=120)
    tops = [call.exact_to > 0 for call in run.history.all(Call) if call.operation == "top" and 15 < call.begin < 120]
    assert run.report["P8"].outcome == "kept" and len(tops) > 100 and all(tops)
    assert 0 < 2 * len(events(run, "record_repeated")) < 0.09 * len(run.history.all(Evaluation))


@pytest.mark.parametrize("slots", [1, 4])
def test_a_slow_first_evaluation_is_not_made_again_with_every_record(ring, old_run, monkeypatch, slots):
    made = Counter()

    class Counted(Climbs):
        def evaluate(self, structure, parents):
            made[structure] += 1
            return Result(structure)

    def cost_s(_, structure):
        return 20 if structure == next(iter(made), None) or not made else 0.5

    monkeypatch.setattr(Logged, "cost_s", cost_s)
    run, stopped = ring(lambda *_: 0, peers=1, slots=slots, duration_s=120, problem=Counted())
    assert not stopped and len(events(run, "record_repeated")) > 10 and next(iter(made.values())) <= 3


@pytest.mark.parametrize("slots", [1, 4])
def test_a_machine_that_goes_wrong_between_the_reference_and_the_repeat_sets_no_record(ring, monkeypatch, slots):
    again, is_wrong = Reproduction.repeats, []

    async def repeats_after_the_reference(self, worker, sample, *rest, **more):
        if sample[0] is not self.reference and ring.calls[-1][1] > 10:
            await records.asyncio.sleep(3)
            is_wrong.append(True)
        return await again(self, worker, sample, *rest, **more)

    monkeypatch.setattr(Reproduction, "repeats", repeats_after_the_reference)
    run, stopped = ring(lambda *_: 1000 * bool(is_wrong), peers=1, slots=slots, cost_s=0.5, problem=Climbs())
    assert stopped == {0} and best_of(run) < 500
