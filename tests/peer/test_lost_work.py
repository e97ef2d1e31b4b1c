"""Work that is lost is said to be, once, and a best that can still be found does not fall."""

import bisect

import pytest
from msgspec.structs import replace

from evoring import Result
from evoring.peer.membership.placement import ring_order
from evoring.peer.storage.store import Unreadable
from evoring.proving.faults import ClockJump, FullDisk, Kill, Partition, Pause, PowerLoss, StalledDisk, Stop, Twin
from evoring.proving.history import OK, Call, Evaluation, Exit
from evoring.proving.scenario import Load, load
from tests.peer.fixtures.lost_work import SMALL, outcomes
from tests.peer.watched import calm, events, evolving, watch


@pytest.mark.parametrize("fault", [FullDisk, StalledDisk])
def test_work_that_no_disk_took_is_reported_once_and_recalled_for_good(fault):
    faults = (
        fault(at_s=3, for_s=30, victims="everyone"),
        Kill(at_s=30, for_s=4, victims="everyone"),
        Kill(at_s=45, for_s=1, victims=(0,)),
        Kill(at_s=55, for_s=1, victims=(0,), disk="empty"),
        PowerLoss(at_s=65, for_s=1, victims="everyone"),
    )
    losses = {}

    def look(stage, machines):
        if boot := evolving(machines).get(2):
            losses.update({peer: row.losses.recovered for peer, row in boot.progress.rows.items()})

    run = watch(calm(peers=4, islands=SMALL, duration_s=75, faults=faults), look)
    assert outcomes(run, 0)[:4] == ["new", "recovered", "resumed", "recovered"]
    assert losses == {peer: outcomes(run, peer).count("recovered") for peer in range(4)}
    assert len(events(run, "evaluation_paused")) == 4


@pytest.mark.parametrize("fault", [FullDisk, StalledDisk])
def test_one_bad_disk_holds_up_neither_its_peer_nor_the_finish(fault):
    run = watch(calm(peers=4, islands=SMALL, duration_s=60, faults=(fault(at_s=3, victims=(1,)), Stop(at_s=25))))
    assert not events(run, "evaluation_paused")
    finished = events(run, "finished")
    assert len(finished) == 4 and finished[-1].time < run.zero_s + 45


@pytest.mark.parametrize(("away", "outcome"), [(True, "recovered"), (False, "resumed")])
def test_a_disk_that_cannot_be_written_passes_for_current_only_if_every_peer_answers(away, outcome):
    faults = Kill(at_s=5, for_s=4, victims=(1,)), FullDisk(at_s=6, for_s=10, victims=(1,))
    faults += (Kill(at_s=6, for_s=10, victims=(2,)),) * away
    run = watch(calm(peers=5, islands=SMALL, duration_s=20, faults=faults))
    assert events(run, "restart", 1)[1].fields["outcome"] == outcome


def test_a_full_disk_does_not_keep_a_small_ring_from_voting_after_a_power_cut():
    faults = FullDisk(at_s=3, victims=(1,)), PowerLoss(at_s=8, for_s=1, victims="everyone"), Stop(at_s=20)
    run = watch(calm(peers=5, islands=SMALL, duration_s=60, faults=faults))
    assert events(run, "finished")[0].time < run.zero_s + 40


@pytest.mark.parametrize("seed", range(4))
def test_a_process_whose_id_is_alive_refuses_to_start_and_disturbs_nobody(seed):
    run = watch(calm(peers=4, islands=SMALL, duration_s=15, seed=seed, faults=(Twin(at_s=6, victims=(1,)),)))
    (refused,) = run.history.all(Exit)
    assert "another process runs as peer 1" in refused.error and refused.time < run.zero_s + 8
    assert len(events(run, "boot", 1)) == 1 and not events(run, "renumbered")


def test_of_two_that_meet_after_a_pause_the_older_hands_its_work_over_and_exits():
    faults = Pause(at_s=3, for_s=10, victims=(1,)), Twin(at_s=8, victims=(1,))
    run = watch(calm(peers=4, islands=SMALL, duration_s=30, faults=faults))
    (loser,) = run.history.all(Exit)
    assert "a newer process runs as peer 1" in loser.error and "has handed over" in loser.error
    assert loser.pid == events(run, "boot", 1)[0].pid


@pytest.mark.parametrize("seed", range(2, 4))
def test_a_second_rollback_is_noticed_with_the_clock_set_back_and_every_witness_restarted(seed):
    faults = (
        Kill(at_s=3, repeat=2, every_s=3, for_s=0.5, victims=(0,)),
        PowerLoss(at_s=12, for_s=0.5, victims="everyone", disk="old", old_by_s=11),
        ClockJump(at_s=12.2, for_s=33, victims=(0,), by_s=-3600),
        PowerLoss(at_s=45, for_s=2, victims=(3, 6, 9), disk="old", old_by_s=34),
        PowerLoss(at_s=45, for_s=40, victims=(0,), disk="old", old_by_s=34),
        PowerLoss(at_s=75, for_s=1, victims=tuple(range(1, 10))),
    )
    run = watch(calm(peers=10, islands=SMALL, duration_s=100, faults=faults, seed=seed))
    assert outcomes(run, 0)[-1] == "recovered"


class OnePeak:
    """One evaluation, counted over the whole ring, is never matched."""

    def __init__(self, peak):
        self.order, self.peak = {}, peak

    def random(self, rng):
        return rng.getrandbits(48)

    def breed(self, parents, rng):
        return rng.getrandbits(48)

    def evaluate(self, structure, parents):
        number = self.order.setdefault(structure, len(self.order))
        return Result(9.0 if number == self.peak else structure / 2**48)


def test_the_best_is_not_missed_when_it_moves_off_the_last_good_disk_just_before_that_is_wiped():
    scenario = load("old-disks-one-late")
    moves = (
        Partition(at_s=28, for_s=17, victims=(5, 9)),
        Partition(at_s=28, for_s=37, victims=(9,), against=(0, 1, 2, 3, 4, 6, 7, 8)),
        Partition(at_s=44, for_s=21, victims=(9,)),
        Kill(at_s=44, for_s=2, victims=(5,), disk="empty"),
    )
    scenario = replace(scenario, duration_s=75, faults=(*scenario.faults, *moves), clients=Load(per_second=4, submit=0))
    for peak in range(180, 190):  # until it is found on the larger side
        run = watch(scenario, problem=OnePeak(peak))
        reads = [call for call in run.history.all(Call) if call.operation == "best" and call.status == OK]
        if any(call.candidates[0][1] == 9 for call in reads if call.end < run.zero_s + 15):
            assert (
                min(each.end for each in run.history.all(Evaluation) if each.fitness == 9) > run.zero_s + 2
            )  # the cut
            assert min(call.candidates[0][1] for call in reads if call.begin > run.zero_s + 17) == 9
            return
    pytest.fail("the peak was never read before the power cut")


@pytest.mark.parametrize("is_terminated", [True, False])
def test_unsaved_results_are_not_forgotten_when_a_failed_read_ends_the_boot(is_terminated):
    ended = []

    async def read():
        raise Unreadable("disk I/O error")

    def look(stage, machines):
        if not ended and (boot := evolving(machines).get(0)) and boot.breeder.waits_for_a_save:
            ended.append(process := machines[0].processes[0])
            process.medium.spool.clear()
            stage.clock.post(stage.now(), process.loop, lambda: boot.ctx.spawn(read()))
            if is_terminated:
                machines[0].terminate()

    faults = FullDisk(at_s=3, for_s=20, victims=(0,)), Kill(at_s=35, for_s=1, victims=(0,))
    run = watch(calm(peers=1, islands=SMALL, duration_s=40, faults=faults), look, must_pass=False)
    if is_terminated:
        assert "could not save" in run.history.all(Exit)[0].error
    else:
        assert events(run, "restart")[1].fields["outcome"] == "recovered"


def test_the_spool_goes_on_from_a_copy_that_is_ahead_of_the_peers_own_disk():
    faults = (StalledDisk(at_s=2, for_s=6.6, victims=(1,)), Kill(at_s=8.5, for_s=1, victims=(1,)))
    run = watch(calm(4, duration_s=12, faults=faults))
    killed = run.history.all(Exit)[0]
    report = events(run, "restart", 1)[-1].fields
    assert report["source"] == "copy"
    assert report["evaluations"] == sum(each.pid == killed.pid for each in run.history.all(Evaluation))


@pytest.mark.parametrize("seed", range(3))
def test_a_lost_state_that_turns_up_is_never_counted_twice(seed):
    counts = []

    def look(stage, machines):
        if node := evolving(machines).get(0):
            counts.append((stage.loop.time(), node.state.forgotten, node.progress_reporter.evaluations))

    last = ring_order(6)[-1]  # which has heard of the state, and holds no copy
    faults = Kill(at_s=10, for_s=3, victims=(0,), disk="empty"), Partition(at_s=12, for_s=18, victims=(0, last))
    run = watch(calm(6, SMALL, duration_s=36, faults=faults, seed=seed), look, every_s=0.02)
    ends = sorted(each.end for each in run.history.all(Evaluation))
    assert any(forgotten for _, forgotten, _ in counts) and not counts[-1][1]
    assert [time for time, _, count in counts if count > bisect.bisect(ends, time)] == []


def test_an_exit_during_the_restore_after_a_rebuild_names_the_damage():
    damaged = []

    def look(stage, machines):
        node = machines[0].processes[0].peer.node if machines[0].processes and machines[0].processes[0].peer else None
        if not damaged and node and node.evolving and node.state.made > 20 and node.replicator.has_unsaved_results:
            damaged.append(node)
            stage.clock.post(stage.now(), machines[0].processes[0].loop, node.ctx.store.damaged.set)
        elif len(damaged) == 1 and node is not damaged[0] and node.loaded:
            damaged.append(node)
            machines[0].terminate()

    faults = (Partition(at_s=0, for_s=15, victims=(0,)),)
    run = watch(calm(peers=3, islands=SMALL, duration_s=15, faults=faults), look, 0.05, must_pass=False)
    assert run.history.all(Exit)[0].error.endswith("they are lost: its database was found damaged")
