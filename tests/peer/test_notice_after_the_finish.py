"""After the finish, a peer with notice tries to leave for all of its time, unless every member has notice."""

from evoring.model.search import StopRules
from evoring.peer.rpc.calls import Rpc
from evoring.proving.history import Exit
from tests.peer.fixtures.notice import notice
from tests.peer.watched import calm, events, watch

NOTICE_AT_S = 20


def finished_ring(monkeypatch, going, cut_s=0.0):
    send, is_cut = Rpc._send, [False]

    def look(stage, machines):
        is_cut[0] = 0 <= stage.now() - scenario.warm_up - NOTICE_AT_S < cut_s

    monkeypatch.setattr(Rpc, "_send", lambda *message: is_cut[0] or send(*message))
    faults = (notice(range(going), at_s=NOTICE_AT_S),)
    scenario = calm(8, stop=StopRules(evaluations=50), warm_up=1, duration_s=50, faults=faults)
    run = watch(scenario, look, every_s=0.1, must_pass=False)  # the checker does not know of this cut
    assert events(run, "finished")[0].time < run.zero_s + NOTICE_AT_S
    return run


def test_they_leave_though_the_network_fails_for_a_moment(monkeypatch):
    assert len(events(finished_ring(monkeypatch, 5, cut_s=5), "left")) == 5


def test_those_that_reach_nobody_do_not_take_it_for_the_end_of_the_ring(monkeypatch):
    run = finished_ring(monkeypatch, 5, cut_s=15)
    assert ["no majority" in each.fields["message"] for each in events(run, "not_left")] == [True] * 5
    assert not events(run, "ring_ends")


def test_if_all_have_notice_they_exit_at_once(monkeypatch):
    run = finished_ring(monkeypatch, 8)
    assert len(events(run, "ring_ends")) == 8
    assert all(each.time - each.asked_at < 5 for each in run.history.all(Exit) if each.how == "term")
