"""The winner of a noisy run, in the simulator. The checker judges each run too."""

import pytest
from msgspec.structs import replace

from evoring import Result
from evoring.model.search import ArchiveSettings, StopRules
from evoring.model.winner import Measured
from evoring.peer.winner import budget, hub
from evoring.peer.winner.contest import Arm, Contest
from evoring.proving.faults import Continue, Kill, Partition, PowerLoss, Stop
from evoring.proving.history import Call, Evaluation, Listing
from tests.peer.fixtures.winner import Gaussian, last_status, noisy, repeats
from tests.peer.watched import events, evolving, watch


def test_the_final_mean_is_within_three_standard_errors_in_19_of_20_seeds_and_the_best_never_is():
    misses = []
    for seed in range(20):
        problem = Gaussian(seed)
        run = watch(noisy(StopRules(evaluations=500), 1, seed=seed, duration_s=5.0), problem=problem)
        winner, ((best, luck),) = last_status(run).winner, last_status(run).candidates
        misses.append(abs(winner.mean - problem.means[winner.id]) / winner.standard_error)
        assert luck - problem.means[best] > 3 * winner.standard_error
    assert sum(each <= 3 for each in misses) >= 19, misses


def test_a_long_run_has_winners_on_its_way_and_spends_under_5_percent_on_all_further_evaluations():
    class Counted(Gaussian):
        calls = 0

        def evaluate(self, structure, parents):
            self.calls += 1
            return super().evaluate(structure, parents)

    run = watch(noisy(StopRules(evaluations=20_000), cost_s=0.005, duration_s=40.0), problem=(problem := Counted()))
    assert last_status(run).evaluations == len(run.history.all(Evaluation)) == 20_000
    assert 0.025 * 20_000 < repeats(run) < problem.calls - 20_000 < 0.05 * 20_000
    done = min(each.time for each in events(run, "done"))
    assert [each.time > done for each in events(run, "measured")][-3:] == [False, False, True]


@pytest.mark.parametrize(("evaluations", "cost_s"), [(100, 0.02), (240, 12.0)], ids=["short", "slow"])
def test_a_run_that_cannot_afford_repeats_says_that_its_answer_is_one_draw(evaluations, cost_s):
    scenario = noisy(StopRules(evaluations=evaluations), 12, cost_s, duration_s=10 + evaluations * cost_s / 11)
    last = last_status(run := watch(scenario, problem=Gaussian()))
    assert (last.winner.id, last.winner.mean) == last.candidates[0] and last.evaluations == evaluations
    assert (last.winner.standard_error, last.winner.repeats, repeats(run)) == (None, 0, 0)


@pytest.mark.parametrize("named", [32, 0], ids=["named", "unnamed"])
def test_leaders_that_inherit_weights_without_rescore_are_one_draw_and_meet_a_target_by_it(named):
    class Inheriting(Gaussian):
        def random(self, rng):
            return {"age": 0, "n": rng.random()}

        def breed(self, parents, rng):
            return {"age": parents[0].structure["age"] + 1, "n": rng.random(), "from": parents[0].id[:named]}

        def evaluate(self, structure, parents):
            return Result(self.noise.gauss(structure["age"] * bool(parents), 0.1))

    run = watch(noisy(StopRules(target_fitness=20), duration_s=40.0), problem=Inheriting())
    assert last_status(run).winner.standard_error is None and last_status(run).winner.mean >= 20
    assert all("target" in each.fields["reason"] for each in events(run, "done"))


@pytest.mark.parametrize(("target", "reason"), [(1.0, "evaluations"), (-1.5, "target")])
def test_a_target_goes_by_the_winner(target, reason):
    run = watch(noisy(StopRules(3000, target_fitness=target), duration_s=25.0), problem=(problem := Gaussian()))
    assert last_status(run).candidates[0][1] > 1.0 and reason in events(run, "done")[0].fields["reason"]
    assert problem.means[last_status(run).winner.id] > -1.5


def test_the_winner_stays_readable_once_lucky_draws_have_pushed_it_off_the_leaderboard():
    class SteadyOrWild(Gaussian):
        """The early structures are steady and good. The later ones are bad on average, with ever luckier draws."""

        made = 0

        def random(self, rng):
            self.made += 1
            return [self.made > 1400, rng.random()]

        def breed(self, parents, rng):
            return self.random(rng)

        def evaluate(self, structure, parents):
            is_wild, _ = structure
            return Result(self.noise.choice([-1000] * 19 + [self.made]) if is_wild else self.noise.gauss(0, 1))

    scenario = noisy(StopRules(evaluations=2500), size=3, duration_s=25.0)
    scenario = replace(scenario, search=replace(scenario.search, archive=ArchiveSettings(size=3, disk_mb=0.1)))
    winner = last_status(run := watch(scenario, problem=SteadyOrWild())).winner
    tops = [call for call in run.history.all(Call) if call.operation == "top"]
    assert abs(winner.mean) < 2 and winner.id not in dict(tops[-1].candidates)
    assert winner.id in dict(run.history.all(Listing)[0].candidates)


def test_the_winner_outlasts_a_power_cut_and_a_partition_and_a_continued_run_finds_another():
    seen = {}

    def look(stage, machines):
        for peer, node in evolving(machines).items():
            seen[round(stage.now()), peer] = (contest := node.register.run_state.contest) and contest.winner

    faults = (
        PowerLoss(at_s=12, for_s=2, victims="everyone"),
        Partition(at_s=20, for_s=10, victims=(0,)),
        Continue(at_s=50, to={"evaluations": 9000}),
    )
    run = watch(noisy(StopRules(evaluations=4000), duration_s=100.0, faults=faults), look, problem=Gaussian())
    assert all(winner for (time, _), winner in seen.items() if time > run.zero_s + 10)
    (continued, *_), measured = events(run, "continued"), events(run, "measured")
    assert measured[-1].time > continued.time and last_status(run).winner.mean == measured[-1].fields["mean"]


def test_the_winner_of_a_continued_run_is_from_the_whole_search_though_the_first_end_used_all_repeats():
    faults = (Continue(at_s=30, to={"evaluations": 1900}),)
    run = watch(noisy(StopRules(evaluations=1300), faults=faults), problem=Gaussian())
    searched = max(each.end for each in run.history.all(Evaluation))
    assert searched < events(run, "chosen")[-1].time and last_status(run).evaluations == 1900
    assert last_status(run).winner.mean == events(run, "measured")[-1].fields["mean"]


def test_a_wide_and_slow_ring_ends_with_a_contest_if_its_winner_is_stale_or_one_was_cut_short():
    def at_the_end(contest, evaluations):
        return budget.at_the_end(contest, budget.Pace(evaluations, 200, 200, 60.0), is_stopped=False)

    early = Contest(winner=Measured(b"", b"0", 0.0, 1.0, 20, 0), repeats=40, evaluations=800)
    assert at_the_end(early, 1500).size == 128 - 40 and not at_the_end(early, 900)
    assert at_the_end(Contest(arms=(Arm(b""),), evaluations=800), 900) and not at_the_end(Contest(), 700)
    assert budget.during_the_run(early, 1700, False) and not budget.during_the_run(early, 1500, False)


@pytest.mark.parametrize("most_kills", [2, 1000])
def test_the_run_finishes_though_the_hub_of_its_last_contest_is_killed_again_and_again(most_kills):
    killed, takeovers = [], {0}

    def look(stage, machines):
        for peer, node in evolving(machines).items():
            contest = node.register.run_state.contest
            takeovers.add(contest.takeovers if contest else 0)
            is_playing = contest and contest.arms and contest.closes >= 0 and contest.nonce == node.ctx.session
            if is_playing and contest == node.register.last_committed.contest and len(killed) < most_kills:
                killed.append(peer)
                stage.loop.call_later(1, machines[peer].launch, machines[peer].processes[0].join, "intact")
                machines[peer].take_down("kill")

    run = watch(noisy(StopRules(evaluations=700), 5, duration_s=120.0), look, every_s=0.1, problem=Gaussian())
    assert min(each.time for each in events(run, "finished")) < run.zero_s + 120
    # A hub that is back may take over from its stand-in before that is killed.
    assert len(killed) == 2 if most_kills == 2 else max(takeovers) == hub.MOST_TAKEOVERS >= len(killed) - 1
    assert bool(last_status(run).winner.repeats) == (most_kills == 2)


def test_an_operators_stop_cuts_a_slow_last_contest_short():
    def run_with(*faults):
        return watch(noisy(StopRules(evaluations=600), 1, 1.0, duration_s=800.0, faults=faults), problem=Gaussian())

    done_s = events(whole := run_with(), "done")[0].time
    assert events(whole, "finished")[0].time > done_s + 40
    assert events(run_with(Stop(at_s=done_s - whole.zero_s + 5)), "finished")[0].time < done_s + 20


def test_a_long_last_contest_is_no_stall():
    told = set()

    def look(stage, machines):
        for node in evolving(machines).values():
            told.update(each.kind for each in node.watchdog.obstacles())

    run = watch(noisy(StopRules(evaluations=600), 1, 2.0, duration_s=1500.0), look, every_s=5, problem=Gaussian())
    assert events(run, "finished")[0].time > events(run, "done")[0].time + 80 and not told


def test_a_hub_that_comes_back_empty_at_the_end_keeps_the_winner():
    for fault in (Kill(at_s=20, for_s=8, victims=(peer,), disk="empty") for peer in range(3)):
        scenario = noisy(StopRules(duration_s=30), cost_s=0.05, faults=(fault, Stop(at_s=21)), duration_s=45.0)
        assert last_status(watch(scenario, problem=Gaussian())).winner.repeats


def test_a_machine_that_shifts_during_its_repeats_makes_no_winner():
    shown = []

    def look(stage, machines):
        for peer, node in evolving(machines).items():
            shown.append((contest := node.register.run_state.contest) and contest.winner)
            if contest and contest.is_measuring:
                machines[peer].installation.error = 100.0

    with pytest.raises(AssertionError, match="has shifted"):
        watch(noisy(StopRules(evaluations=700), 1, duration_s=40.0), look, every_s=0.01, problem=Gaussian())
    assert not any(shown)


def test_a_search_in_batches_earns_repeats_by_its_calls_but_no_fewer_than_a_short_one():
    def size(evaluations, batch):
        return budget.at_the_end(Contest(), budget.Pace(evaluations, 1, 4, 1e-3, batch), is_stopped=False).size

    assert (size(10**5, 1), size(10**5, 1000), size(10**8, 1000)) == (3000, budget.SHORT_REPEATS, 3000)
