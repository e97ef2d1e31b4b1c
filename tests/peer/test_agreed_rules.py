"""The ring stops by one set of rules, counts all its work once, and takes up a search that it is told to continue."""

import pytest
from msgspec.structs import replace

from evoring.model.candidate import Result
from evoring.model.errors import Conflict, Unsure
from evoring.model.search import ArchiveSettings, IslandSettings, StopRules
from evoring.peer.api import PeerApi
from evoring.peer.node import Node
from evoring.proving.faults import Drain, Join, Kill
from evoring.proving.history import Evaluation
from evoring.proving.sim import simulate
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow, sleep
from tests.peer.watched import calm, events, evolving, watch, without_repeats

SMALL = IslandSettings(count=1, population=6)
QUICK = Shape(cost_s=0.2)


class Numbers:
    def __init__(self, size):
        self.size, self.made = size, []

    def random(self, rng):
        return rng.randrange(self.size)

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        self.made.append(structure)
        return Result(structure)


def edit_the_file_of(monkeypatch, is_edited, evaluations):
    make = Node.__init__

    def with_the_edit(node, run, me, ports, seeds):
        make(node, replace(run, stop=StopRules(evaluations=evaluations)) if is_edited(me) else run, me, ports, seeds)

    monkeypatch.setattr(Node, "__init__", with_the_edit)


async def until_finished(stage, machine):
    while (await machine.request("status", None)).state != "finished":
        await sleep(stage, 0.5)


@pytest.mark.parametrize("edited", [10, 2_000_000])
def test_a_newcomer_follows_the_rules_of_the_ring_and_not_of_its_file(monkeypatch, edited):
    edit_the_file_of(monkeypatch, lambda me: me == 3, edited)
    faults, stop = (Join(at_s=3, victims=(3,)),), StopRules(evaluations=1_000_000)
    run = watch(calm(3, SMALL, stop=stop, spare=1, workload=QUICK, faults=faults, duration_s=15), must_pass=False)
    assert min(event.time for event in events(run, "stopping")) >= run.zero_s + 15
    assert sum(each.peer == 3 for each in run.history.all(Evaluation)) > 20


def test_founders_whose_files_have_different_rules_are_not_started(monkeypatch):
    edit_the_file_of(monkeypatch, lambda me: me == 2, 10)
    run = simulate(calm(3, SMALL, stop=StopRules(evaluations=1000), duration_s=5))
    assert "different stop rules" in "".join(run.errors) and not events(run, "decided")


def test_a_run_whose_space_ran_out_breeds_again_when_it_is_continued():
    problem = Numbers(20)

    async def script(stage, machines):
        await until_finished(stage, machines[0])
        before, problem.size = len(problem.made), 10**12
        await sleep(stage, 3)
        await machines[0].request("resume", {})
        await sleep(stage, 8)
        return len(problem.made) - before

    assert follow(calm(3, SMALL, workload=QUICK, duration_s=40), script, problem)[1] > 60


def test_a_limit_that_all_working_peers_have_passed_must_be_confirmed():
    async def script(stage, machines):
        nodes = evolving(machines)
        nodes[0].termination.reason = lambda: "it has made its evaluations under an earlier limit"
        await sleep(stage, 12)
        assert nodes[0].termination.done and nodes[0].state.evaluations < 30 < nodes[1].state.evaluations
        with pytest.raises(Conflict, match="--confirm"):
            await machines[1].request("change_stop_rules", {"evaluations_per_peer": 30})
        await machines[1].request("change_stop_rules", {"evaluations_per_peer": 3000})

    follow(calm(3, SMALL, workload=QUICK, duration_s=20), script)


def test_a_peer_that_has_just_left_counts_its_evaluations_once():
    seen = []

    def look(stage, machines):
        for peer in [process.peer for process in machines[3].processes if process.peer]:
            if peer.node.ctx.config.is_former(3) and peer.node.ctx.me == 3:
                made = len(list(stage.history.all(Evaluation)))
                asking = machines[3].processes[0].loop.create_task(PeerApi(peer).status(False, of_a_member=True))
                asking.add_done_callback(lambda task: task.cancelled() or seen.append(task.exception()))
                assert peer.node.progress_reporter.evaluations <= made

    watch(calm(4, SMALL, workload=QUICK, faults=(Drain(at_s=6, victims=(3,)),), duration_s=10), look, every_s=0.002)
    assert seen and all(isinstance(each, Unsure) for each in seen)


@pytest.mark.parametrize("restarts", [(), (33, 38), (23,), (24,)], ids=str)
def test_the_evaluations_of_a_peer_whose_state_is_lost_stay_counted(restarts):
    scenario, found = calm(9, SMALL, stop=StopRules(evaluations=2200), workload=QUICK, duration_s=60), {}

    def look(stage, machines):
        if 0 in (nodes := evolving(machines)):
            found["gone"] = (0, *nodes[0].replicator.holders())

    watch(replace(scenario, duration_s=10), look)
    again = (Kill(at_s=at_s, for_s=1, victims=(0,)) for at_s in restarts)
    faults = Kill(at_s=20, for_s=1, victims=found["gone"], disk="empty"), *again
    run = watch(replace(scenario, faults=faults))
    assert "lost" in [event.fields["outcome"] for event in events(run, "restart", 0)]
    assert 2200 <= len(list(run.history.all(Evaluation))) < 2200 + 4 * 3 * 5, "each may lose its last 3 s"


def test_a_ring_remembers_what_it_has_evaluated_though_most_of_it_is_drained_at_once():
    async def script(stage, machines):
        await until_finished(stage, machines[0])
        await sleep(stage, 12)
        before = len(stage.history.all(Evaluation))
        await machines[0].request("drain", tuple(range(3, 18)))
        await sleep(stage, 12)
        await machines[0].request("resume", {"evaluations": 800})
        await until_finished(stage, machines[0])
        return before

    scenario = calm(18, SMALL, ArchiveSettings(size=20), StopRules(evaluations=600), workload=QUICK, duration_s=70)
    run, before = follow(scenario, script, Numbers(900))
    made = [each.id for each in run.history.all(Evaluation)]
    assert len(made[before:]) == 200 and set(made[:before]).isdisjoint(made[before:])


def test_what_a_leaver_has_evaluated_is_on_the_disks_soon_after_it_has_left(monkeypatch):
    without_repeats(monkeypatch)  # with them, ids of the peers that stay become known just before it looks

    async def script(stage, machines):
        await until_finished(stage, machines[0])
        await machines[0].request("drain", (3,))
        await sleep(stage, 8)
        return [node.claims.known._changed for node in evolving(machines).values()]

    scenario = calm(4, SMALL, stop=StopRules(evaluations=60), workload=QUICK, duration_s=20)
    assert follow(scenario, script, Numbers(900))[1] == [False] * 3
