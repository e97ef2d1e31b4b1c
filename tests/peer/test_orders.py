"""Children travel in orders, whose size follows their cost. None of the promises depends on that size."""

import itertools
from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, IslandSettings, StopRules
from evoring.peer.archive.writes import Writer
from evoring.peer.orders import Evaluate
from evoring.peer.search.islands import OPEN, Islands
from evoring.proving.faults import Kill, KillEvaluators
from evoring.proving.history import Evaluation
from evoring.proving.sim.evaluator import Evaluator
from tests.peer.fixtures.policy import result
from tests.peer.watched import calm, events, watch


def quick(cost_s=0.002, evaluations=2000, peers=2, **changes):
    islands, stop = IslandSettings(count=2, population=100), StopRules(evaluations=evaluations)
    scenario = calm(peers, islands, stop=stop, warm_up=0, **changes)
    workload = replace(scenario.workload, cost_s=cost_s, fill_cost_s=cost_s, weights_bytes=10)
    return replace(scenario, ring=replace(scenario.ring, evaluators=2), workload=workload)


@pytest.fixture
def sizes(monkeypatch):
    """Of the orders of evaluations that peers give, in their order."""
    submit, found = Evaluator.submit, []

    def note(evaluator, jobs):
        found.extend(len(each.ids) for each in jobs if isinstance(each, Evaluate))
        submit(evaluator, jobs)

    monkeypatch.setattr(Evaluator, "submit", note)
    return found


def test_quick_evaluations_share_orders_which_shrink_to_one_as_the_exact_budget_ends(sizes):
    run = watch(quick(peers=1))
    assert len(list(run.history.all(Evaluation))) == 2000
    assert len(sizes) < 500
    assert sizes[-1] == 1


def test_a_slow_evaluation_has_an_order_to_itself(sizes):
    watch(quick(cost_s=0.05, evaluations=200))
    assert set(sizes) == {1}


@pytest.mark.parametrize("at_s", [0.9 + 0.0007 * step for step in range(4)])
@pytest.mark.parametrize("kind", [Kill, KillEvaluators])
def test_a_kill_in_the_middle_of_an_order_breaks_no_promise(kind, at_s, sizes):
    fault = Kill(at_s=at_s, for_s=0.3, victims=(0,)) if kind is Kill else KillEvaluators(at_s=at_s, victims=(0,))
    run = watch(quick(evaluations=3000, faults=(fault,)))
    assert max(sizes) > 4
    assert max(each.end for each in run.history.all(Evaluation)) > at_s


@pytest.mark.parametrize("tournament", [1, 3])
def test_parents_that_are_drawn_in_bulk_are_the_winners_of_two_tournaments(tournament):
    members, draws = 5, 40_000
    islands = Islands(IslandSettings(count=1, tournament=tournament), 1, Random(0))
    for fitness in range(members):
        islands.add(OPEN, result(fitness))
    found = Counter((better.fitness, worse.fitness) for better, worse in islands.parents(OPEN, draws))
    winners = list(map(max, itertools.product(range(members), repeat=tournament)))
    exact = Counter((max(pair), min(pair)) for pair in itertools.product(winners, repeat=2))
    assert found.keys() <= exact.keys()
    for pair, ways in exact.items():
        assert found[pair] / draws == pytest.approx(ways / exact.total(), abs=0.008)


def test_losers_count_for_their_islands_and_for_the_share_of_successes():
    islands = Islands(IslandSettings(count=2, population=8, founders=8, wide=False), 1, Random(0))
    islands.add(OPEN, one := result(1))
    islands.add(1, other := result(1))
    winner = result(2, (other,))
    islands.add_results([OPEN, 1, 1, 1], [(one,), (other,), (other,), (one,)], [0, 2, 0, 0], {1: winner})
    assert [stats.children for stats in islands.island_stats] == [2, 2]  # the last is of no lineage of its island
    assert islands.success_share == 0.25
    assert islands.members(1) == [winner, other]


def test_only_what_a_crash_would_leave_raises_the_bar_over_that_of_the_saved_islands():
    islands = Islands(IslandSettings(count=1, population=3), 1, Random(0))
    parents = (result(0),)
    islands.note_best(result(1000, parents))  # of their lineage

    def bar():
        return islands.bars_for([OPEN], [parents], saved_bars=[1.0], floor=2000)[0]

    for fitness in (10, 11, 12):
        islands.add_migrant(result(fitness))
    assert bar() == 1
    for fitness in (20, 21, 22):
        assert bar() == 1
        islands.add_result(OPEN, result(fitness, parents), parents)
    assert bar() == 20
    islands.add_migrant(result(30))
    assert bar() == 20


@pytest.mark.parametrize(("enters_every", "turnover"), [(1, 50), (10, 500)])
def test_the_turnover_is_the_results_that_replace_an_island(enters_every, turnover):
    islands = Islands(IslandSettings(count=1, population=50, founders=50), 1, Random(0))
    for number in range(5000):
        islands.add_results([OPEN], [()], [number], {} if number % enters_every else {0: result(number)})
    assert islands.turnover() == pytest.approx(turnover, rel=0.01)


def test_a_search_that_outruns_the_floor_delivers_few_of_its_results_and_keeps_its_ranks_exact(monkeypatch):
    write, shared = Writer.write, []
    monkeypatch.setattr(Writer, "write", lambda *some, **named: shared.extend(named["others"]) or write(*some, **named))
    scenario = quick(evaluations=8000, archive=ArchiveSettings(size=5))
    clients = replace(scenario.clients, per_second=5, submit=0, top=1.0)
    run = watch(replace(scenario, workload=replace(scenario.workload, trend=20), clients=clients))
    assert run.report["P8"].outcome == "kept"
    assert len(events(run, "replicated")) < 550  # sending each at once takes about 800
    assert len({each.id.hex() for each in shared} & {each.fields["id"] for each in events(run, "replicated")}) > 5
