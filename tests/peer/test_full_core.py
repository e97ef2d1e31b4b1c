"""On a full core, a peer must neither add to the load by its remedies nor take late results for new ones."""

import asyncio

from msgspec.structs import replace

from evoring.peer.archive import link
from evoring.peer.archive.outbox import Outbox
from evoring.peer.rpc.health import Health
from evoring.peer.search import records
from evoring.peer.search.outcomes import Outcomes
from evoring.peer.termination.finish import Termination
from evoring.proving.history import Event
from evoring.proving.sim import simulate
from tests.peer.fixtures.waiting import run
from tests.peer.watched import calm, watch

UNEVEN_LAGS_S = (0.128, 0.010, 0.073, 0.002, 0.104, 0.011, 0.094, 0.012)  # measured with 32 peers on one core


def health_after(lags_s):
    """Every call is answered only after three timeouts."""

    async def main():
        health = Health()
        for lag_s in lags_s:
            health.note_lag(lag_s)
        for peer in range(20):
            for _ in range(3):
                health.note_timeout(peer)
            health.note_answer(peer, 0.4)
        return health.loss_s, health.prompt_s

    return run(main())


def lag_always(monkeypatch, lag_s):
    note_lag = Health.note_lag
    monkeypatch.setattr(Health, "note_lag", lambda health, _: [note_lag(health, each) for each in [lag_s] * 8])


def test_late_answers_on_a_full_core_are_neither_lost_packets_nor_poor_links():
    assert health_after(UNEVEN_LAGS_S) == (0, float("inf"))


def test_one_pause_is_no_full_core():
    loss_s, prompt_s = health_after([30.0, 0.0])
    assert loss_s > 0 and prompt_s < 2


def test_a_result_that_was_handed_over_late_is_overdue_by_its_true_age(monkeypatch):
    on_results, post, overdue = Outcomes.on_results, Outbox.post, []

    def hand_over_late(outcomes, outputs):
        asyncio.get_running_loop().call_later(2, on_results, outcomes, list(outputs))

    def note_post(outbox, record, **named):
        post(outbox, record, **named)
        if record.id in outbox.records and outbox._ctx.health.slack_s > 0.1:
            overdue.append(outbox.best_overdue() >= outbox.rank(record))

    lag_always(monkeypatch, 0.03)
    monkeypatch.setattr(Outcomes, "on_results", hand_over_late)
    monkeypatch.setattr(Outbox, "post", note_post)
    monkeypatch.setattr(records, "EVALUATIONS", 0)  # a record has longer
    monkeypatch.setattr(records, "GRACE_S", 0.0)
    watch(calm(3, duration_s=10, settle_s=5), must_pass=False)
    assert overdue and all(overdue)


def test_a_swamped_peer_breeds_no_slow_evaluations_ahead(monkeypatch):
    ahead = []

    def look(stage, machines):
        if stage.now() > 8:
            node = machines[0].processes[0].peer.node
            ahead.append(len(node.state.children) - node.breeder.slots)

    lag_always(monkeypatch, 0.06)
    scenario = calm(3, duration_s=10, settle_s=5)
    watch(replace(scenario, workload=replace(scenario.workload, cost_s=0.8, fill_cost_s=0.8)), look)
    assert max(ahead) == 0


def test_a_full_core_puts_off_measuring_the_link_but_archives_its_leaders_in_the_end(monkeypatch):
    lag_always(monkeypatch, 0.03)
    monkeypatch.setattr(link, "CROWDED_REST_S", 25.0)
    scenario = calm(4, duration_s=50, settle_s=5)
    seen = simulate(replace(scenario, clients=replace(scenario.clients, per_second=0)))
    archived = [each.time for each in seen.history.all(Event) if each.event == "archived"]
    assert 20 < min(archived) < seen.zero_s + 50


def test_on_a_full_core_one_peer_at_a_time_tries_to_finish(monkeypatch):
    try_to_finish, trying, most = Termination._try_to_finish, [], []

    async def slowly(ending):
        trying.append(ending)
        most.append(len(trying))
        await asyncio.sleep(6)
        await try_to_finish(ending)
        trying.remove(ending)

    lag_always(monkeypatch, 0.03)
    monkeypatch.setattr(Termination, "_try_to_finish", slowly)
    watch(calm(6, duration_s=5, settle_s=5))
    assert max(most) == 1
