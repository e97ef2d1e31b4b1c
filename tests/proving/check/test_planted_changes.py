"""More planted bugs: in the ways that a run changes its members and its rules, ends, and is forked."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.search import StopRules
from evoring.peer import status
from evoring.peer.archive.repair import Repair
from evoring.peer.consensus import generations, register
from evoring.peer.consensus.owed import Imports
from evoring.peer.consensus.register import Register
from evoring.peer.lifecycle import Lifecycle
from evoring.peer.reconfiguration import next_config, wishes
from evoring.peer.reconfiguration.founding import AskFounder, Founding
from evoring.peer.reconfiguration.standing_order import StandingOrder
from evoring.peer.search.breeder import Breeder
from evoring.peer.termination.stall import Stall
from evoring.proving.faults import BadNetwork, Drain, Join
from evoring.proving.scenario import RingSettings, load
from evoring.results.fork import reading
from evoring.results.fork.importer import _Importer
from evoring.results.fork.intake import Intake
from tests.proving.check.planted import Bugs

CALM = load("calm")
SCENARIOS = {
    "late-applications": replace(
        CALM,
        duration_s=30.0,
        ring=RingSettings(peers=4, spare=3),
        faults=(
            BadNetwork(for_s=3, victims=(4, 5, 6), duplicate=1.0, reorder=0.7, reorder_s=25.0),
            Join(victims=(4, 5, 6)),
            Drain(at_s=7, victims=(4, 5, 6)),
        ),
    ),
    "stall": replace(
        CALM,
        duration_s=60.0,
        search=replace(CALM.search, stop=StopRules(evaluations_without_improvement=500)),
        workload=replace(CALM.workload, trend=10.0),
    ),
}
bug = Bugs(SCENARIOS)


@bug("rules", "stall", "no rule was met")
def counting_a_stall_from_the_start(patch):
    patch(Stall, "note_scores", lambda stall, best, found: False)


@bug("rules", "calm", "still breeding new structures")
def calling_an_endless_space_exhausted(patch):
    patch(Breeder, "is_stuck", True)


@bug("answers", "fork", "its evaluations had given")
def keeping_old_scores_without_a_probe(patch):
    patch(reading.Reader, "_probe", lambda own, old: asyncio.sleep(0, "simulated"))


@bug("fork", "fork", "a leader of the old run")
def importing_nothing_of_a_folder(patch):
    patch(Intake, "add", lambda *_: asyncio.sleep(0, "known"))


@bug("fork", "fork", "had not been imported")
def importing_no_further_folder(patch):
    patch(_Importer, "_share", lambda *_: ())
    patch(Imports, "is_open", lambda *_: False)


@bug("departures", "fleet", "was not retired by an order")
def restarting_the_orders_clock_with_every_config(patch):
    count = StandingOrder._count

    def count_in_one_epoch(order, rows, seconds):
        epoch, order.counted_in = getattr(order, "counted_in", 0), order._ctx.config.epoch
        count(order, rows, seconds if epoch == order.counted_in else 0.0)

    patch(StandingOrder, "_count", count_in_one_epoch)


@bug("departures", "standing-order", "but was up at")
def counting_downtime_too_fast(patch):
    count = StandingOrder._count
    patch(StandingOrder, "_count", lambda order, rows, seconds: count(order, rows, 10 * seconds))


@bug("departures", "most-get-notice", "did not leave")
def never_handing_over(patch):
    patch(Repair, "has_handed_over", lambda *_: False)


@bug("departures", "most-get-notice", "without saying so")
def exiting_at_once_on_notice(patch):
    patch(Lifecycle, "leave", lambda lifecycle, until: asyncio.sleep(0))


@bug("departures", "most-get-notice", "took the majority with it")
def voting_until_the_notice_is_over(patch):
    never_handing_over(patch)
    patch(wishes, "RESIGN_SHARE", -1.0)


@bug("members", "late-applications", "had been granted before")
def granting_a_late_application(patch):
    patch(next_config, "_is_fresh", lambda *_: True)


@bug("members", "started-on-every-node", "founded a second ring")
def taking_any_ticket(patch):
    ticket = Founding.ticket

    async def start(founding, least_peers, _):
        await founding._ask(
            founding.view.founder.address, AskFounder(least_peers, (await ticket(founding, 1)).ticket), 1
        )

    patch(Founding, "start", start)


@bug("remedies", "most-are-gone", "has not finished")
def advising_what_cannot_work(patch):
    patch(status, "BRING_BACK", "Add machines.")
    patch(status, "LET_IN", "Add machines.")
    patch(register, "BRING_BACK", "Add machines.")


@bug("remedies", "recover-by-mistake", "did not say so")
def keeping_quiet_about_a_fork(patch):
    note = Register._note_epoch

    def note_quietly(own, config):
        log, own._ctx.log = own._ctx.log, lambda *_, **__: None
        note(own, config)
        own._ctx.log = log

    patch(Register, "_note_epoch", note_quietly)


@bug("remedies", "recover-by-mistake", "in different rings")
def never_healing_a_fork(patch):
    patch(generations, "move_for", lambda *configs: generations.Move.STAY)


@pytest.mark.parametrize("name", bug.planted)
def test_planted_bug_is_caught(name, monkeypatch):
    bug.assert_caught(name, monkeypatch.setattr)
