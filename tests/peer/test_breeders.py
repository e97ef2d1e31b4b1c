"""People pay for calls of a model, so each answer is used and counted once, and `stop.cost` holds."""

from collections import defaultdict

import pytest
from msgspec.structs import replace

import evoring
from evoring.model.costs import Receipt
from evoring.model.search import StopRules
from evoring.peer.ports import History
from evoring.peer.search.islands import WIDE
from evoring.proving.faults import Choice, Churn, Continue, Drain, Kill, Partition, PowerLoss, Stop, Terminate
from evoring.proving.history import Evaluation
from tests.peer.fixtures.breeders import Model, costs_in_rows, play, with_crashing_heirs
from tests.peer.watched import events


def reasons(run):
    return {event.fields["reason"] for event in events(run, "done")}


@pytest.mark.parametrize(("budget", "peers", "breeders"), [(300, 4, 16), (40, 1, 16), (25, 12, 4), (300, 4, 0)])
def test_a_calm_ring_spends_its_cost_and_evaluates_all_that_it_bought(budget, peers, breeders):
    model = Model(repeats=0.1, broken=0.2, unusable=0.05)
    run, costs = play(model, StopRules(cost=budget), 150, peers=peers, breeders=breeders)
    assert reasons(run) == {f"the ring has spent its cost of {budget}"}
    assert costs == {sum(model.bill)} == {budget}
    assert model.new <= model.evaluated


def test_costs_that_vary_and_grow_exceed_the_budget_by_less_than_the_dearest_call():
    model = Model(price=lambda rng: rng.uniform(0.001, 0.003) * (1 + len(model.bill) / 300))
    _, (cost,) = play(model, StopRules(cost=1.5), 220)
    assert cost == pytest.approx(sum(model.bill), abs=1e-4)
    assert 1.5 <= cost <= 1.5 + max(model.bill)


@pytest.mark.parametrize("faults", [(), (Kill(at_s=8, repeat=5, every_s=5, for_s=1),)])
def test_the_costs_of_evaluations_count_too(faults):
    model = Model(per_evaluation=0.5)
    run, (cost,) = play(model, StopRules(cost=400), 130, faults)
    assert cost == sum(model.bill) + 0.5 * len(run.history.all(Evaluation))
    assert 400 <= cost < 401.5


@pytest.mark.parametrize(
    "fault",
    [
        Churn(per_minute=1.5, down_s=3, for_s=90),
        Kill(at_s=25, victims="everyone", for_s=2, repeat=3, every_s=7),
        Kill(at_s=25, victims=(1,), for_s=100),
        Terminate(at_s=25, victims="everyone", for_s=30),
        Drain(at_s=25, victims=(1,)),
    ],
)
def test_no_kill_or_drain_loses_an_answer_or_counts_one_twice(fault):
    model = Model(repeats=0.1)
    _, costs = play(model, StopRules(cost=400), 220, (fault,))
    assert max(costs) == sum(model.bill)
    assert 400 <= sum(model.bill) <= 408
    assert model.new <= model.evaluated


@pytest.mark.parametrize("at_s", [20, 26, 32])
def test_the_calls_of_a_peer_that_is_leaving_count_against_the_cost(at_s):
    _, costs = play(model := Model(), StopRules(cost=200), 120, (Drain(at_s=at_s, victims=(1,)),), slots=4)
    assert max(costs) == sum(model.bill) == 200


@pytest.mark.parametrize("at_s", [20, 26, 32])
def test_a_leaver_hands_on_each_cost_for_one_row_of_the_history(monkeypatch, at_s):
    """The keeper of copies knows only the rows that were there when it last listed the files."""
    listed, unlisted, sizes = [], defaultdict(list), History.sizes

    def add(history, order, output, *_):
        ids = (order.ids[job - order.job] for job in getattr(output, "jobs", [output.job]))
        unlisted[history] += [getattr(output, "cost", 0), *(order.receipts.get(id, Receipt()).cost for id in ids)]

    def list_files(history):
        listed.extend(unlisted.pop(history, ()))
        return sizes(history)

    monkeypatch.setattr(History, "add", add)
    monkeypatch.setattr(History, "sizes", list_files)
    model = Model(repeats=0.1, unusable=0.4)
    play(model, StopRules(cost=300), 160, (Drain(at_s=at_s, victims=(1,)),), slots=4)
    assert sum(listed) == sum(model.bill) == 300


@pytest.mark.parametrize(("at_s", "victims"), [(44, (1,)), (23, (1, 2)), (35, (1, 2))])
def test_an_adopted_duplicate_has_its_cost_in_the_history(monkeypatch, at_s, victims):
    class Repeating(Model):
        """Four calls in a row give the same answer."""

        def breed(self, parents, rng):
            self.bill.append(1.0)
            self.new.add(number := 1 + len(self.bill) // 4)
            return evoring.Child([number, True], cost=1.0)

    costs = costs_in_rows(monkeypatch)
    model, drain = Repeating(), Drain(at_s=at_s, victims=victims)
    _, counted = play(model, StopRules(cost=300), 160, (drain,), peers=3 + len(victims), slots=1, cost_s=3)
    assert sum(costs) == max(counted) == sum(model.bill) == 300
    assert model.new <= model.evaluated


def test_heirs_that_restart_do_not_each_take_a_leavers_children_for_their_own(monkeypatch):
    """The leaver has over 20. A few rows still differ; see the known issues."""
    costs, model = costs_in_rows(monkeypatch), with_crashing_heirs(at_s=35)
    assert sum(costs) == pytest.approx(sum(model.bill), abs=10)
    assert model.new <= model.evaluated


@pytest.mark.parametrize("good_calls", [0, 40, 400])
def test_a_ring_says_so_once_it_pays_only_for_unusable_answers(good_calls):
    class Decaying(Model):
        def breed(self, parents, rng):
            if len(self.bill) < good_calls and (len(self.bill) < 20 or len(self.bill) % 3):
                return super().breed(parents, rng)
            self.bill.append(1.0)
            raise evoring.Infeasible("no code", cost=1.0)

    said = set()

    def look(nodes):
        said.update(cause.error for node in nodes for cause in node.progress.causes)

    play(Decaying(), StopRules(cost=100 if good_calls else 4), 100, peers=1, look=look)
    assert bool(said) == (good_calls < 100)
    assert all("no usable answer" in each and "no code" in each for each in said)


def test_a_kill_drops_no_young_child_of_the_wide_island():
    class Rising(Model):
        def evaluate(self, structure, parents):
            return replace(super().evaluate(structure, parents), fitness=float(structure[0]))

    whole = []

    def look(nodes):
        for saved in filter(None, (node.replicator.committed for node in nodes)):
            wide = (child for child in saved.manifest.head.waiting if child.island == WIDE)
            whole.extend(saved.records.keys() >= set(child.parents) for child in wide)

    faults = (Kill(at_s=20, repeat=20, every_s=3.3, for_s=1),)
    play(model := Rising(), StopRules(cost=400), 220, faults, look=look)
    assert len(whole) > 100
    assert all(whole)
    assert model.new <= model.evaluated


@pytest.mark.parametrize("disk", ["intact", "empty"])
def test_a_machine_that_goes_down_loses_only_the_calls_under_way(disk):
    model = Model()
    _, (cost,) = play(model, StopRules(cost=400), 180, (PowerLoss(at_s=35, victims=(1,), for_s=5, disk=disk),))
    most = 16 + 4 * (disk == "empty")  # with the answers of the last seconds, which have no copy yet
    assert 400 <= cost < sum(model.bill) <= 400 + most
    assert len(model.new - model.evaluated) <= most


def test_the_loss_of_every_copy_gives_no_money_back():
    model = Model()
    fault = Kill(at_s=150, victims=Choice(choose="neighbours", count=4), for_s=2, disk="empty")
    run, _ = play(model, StopRules(cost=900), 350, (fault,), peers=9, breeders=4)
    assert "lost" in [event.fields["outcome"] for event in events(run, "restart")]
    assert 900 <= sum(model.bill) <= 900 + 4 * 6  # the calls under way, and the answers of the last seconds


def test_a_partition_that_heals_in_time_costs_nothing_more():
    model = Model()
    _, costs = play(model, StopRules(cost=600), 200, (Partition(at_s=15, victims=(0, 1), for_s=40),), peers=5)
    assert costs == {sum(model.bill)} == {600}
    assert model.new <= model.evaluated


def test_each_side_of_a_long_partition_spends_at_most_what_was_left():
    model = Model()
    run, (cost,) = play(model, StopRules(cost=200), 200, (Partition(at_s=20, victims=(0, 1), for_s=150),), peers=5)
    assert 200 <= cost == sum(model.bill) < 400
    assert reasons(run) == {"the ring has spent its cost of 200"}


def test_a_stop_keeps_the_paid_children_for_a_continue():
    model = Model()
    _, costs = play(model, StopRules(cost=300), 220, (Stop(at_s=30), Continue(at_s=80, to={"cost": 320})))
    assert costs == {sum(model.bill)} == {320}
    assert model.new <= model.evaluated


@pytest.mark.parametrize("faults", [(), (Kill(at_s=30, victims=(1,), for_s=3),)])
def test_a_budget_of_evaluations_buys_no_child_too_many(faults):
    model = Model(repeats=0.1)
    run, _ = play(model, StopRules(evaluations=200), 130, faults)
    assert len(run.history.all(Evaluation)) == 200
    assert model.new <= model.evaluated


def test_evaluators_stay_busy_and_few_children_are_too_late_for_the_duration():
    model = Model(repeats=0.1, refused=0.1)
    run, _ = play(model, StopRules(duration_s=200), 230, peers=2, breeders=64, slots=4)
    steady = [each for each in run.history.all(Evaluation) if 40 <= each.begin - run.zero_s < 170]
    assert len(steady) > 0.95 * 130 * 8
    assert len(model.new - model.evaluated) < 0.02 * len(model.new)
    assert not events(run, "evaluation_failed")


def test_slow_evaluations_get_no_long_queue_of_paid_children():
    model = Model()
    play(model, StopRules(), 400, peers=1, breeders=64, cost_s=60)
    assert len(model.bill) <= len(model.evaluated) + 5


@pytest.mark.parametrize("breeders", [16, 0])
def test_a_rate_limit_only_slows_breeding(breeders):
    model = Model(refused=0.9)
    run, costs = play(model, StopRules(cost=30), 400, peers=2, breeders=breeders)
    assert costs == {30}
    assert not events(run, "evaluation_failed")


def test_breed_sees_notes_failures_and_the_elites_of_other_niches():
    class Curious(Model):
        def breed(self, parents, rng):
            self.seen.append((parents[0], evoring.island()))
            return super().breed(parents, rng)

        def evaluate(self, structure, parents):
            return replace(super().evaluate(structure, parents), niche=[structure[0] % 5])

    play(model := Curious(broken=0.3), StopRules(cost=150), 120, peers=2, niches=(5,))
    assert all(
        (notes, cost) == (({"call": number}, 1.0) if number else ({}, 0.0)) for number, notes, cost in model.notes
    )
    parent, island = model.seen[-1]
    assert sorted(each.niche for each in island.elites) == [(each,) for each in range(5) if (each,) != parent.niche]
    assert len(island.failures) == 8
    for failure in island.failures:
        assert failure.error == f"ValueError: program {failure.notes['call']} is broken"
        assert failure.structure == [failure.notes["call"], False]
