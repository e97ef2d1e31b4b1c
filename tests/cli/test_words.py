import json

import pytest
from msgspec.structs import replace

from evoring.cli import board, words
from evoring.model.health import ROUTINE, health
from evoring.model.search import StopRules
from evoring.model.views import Entry, Member, Obstacle, Ranked, Status, TokenSighting
from evoring.system.terminal import as_json, plain

HEALTHY = Status(
    state="running",
    peer=0,
    peers=600,
    up=600,
    down=[],
    not_done=list(range(600)),
    retired=[],
    evaluations=1_200_000,
    failures=3,
    evaluations_per_minute=40_000.0,
    elapsed_s=1800.0,
    remaining_s=90_000.0,
    direction="maximize",
    stop=StopRules(duration_s=91_800.0, target_fitness=0.0),
    stop_reason=None,
    copies=3,
    missing_copies=0,
    floor=0.1,
    leaders=1000,
    token=TokenSighting(1, 10, 7, 0.0),
    best=Ranked("ab" * 16, 0.25),
    obstacles=[],
)


def member(id, outcome):
    return Member(id, None, True, False, False, 0, 0, outcome, None)


def test_a_healthy_run_says_how_fast_it_goes_and_when_it_ends():
    text = words.report(HEALTHY, [member(0, "resumed")], "link")
    for phrase in (
        "Running, and healthy",
        "40,000 a minute",
        "in about 1 d 1 h",
        "a fitness of 0",
        "no peer lost",
    ):
        assert phrase in text


def test_peers_that_wait_for_the_start_do_not_claim_that_nothing_is_lost():
    text = words.report(replace(HEALTHY, state="waiting"), [member(0, None)], "link")
    assert "Waiting" in text and "lost" not in text and "missing" not in text


@pytest.mark.parametrize("kind", [*ROUTINE, "no_majority"])
def test_no_ring_is_called_healthy_above_an_obstacle(kind):
    text = words.report(replace(HEALTHY, obstacles=[Obstacle(kind, "It is so.", [3], "Wait.")]), [], "link")
    assert "! It is so." in text and "healthy" not in text


def test_trouble_is_named_with_what_helps():
    obstacle = Obstacle("no_majority", "too few peers vote", [3, 4], "start their ids")
    status = replace(HEALTHY, up=595, down=[3, 4, 5, 9, 11], retired=[11], missing_copies=12, obstacles=[obstacle])
    text = words.report(status, [member(1, "lost"), member(2, "recovered"), member(6, "recovered")], "link")
    for phrase in ("needs attention", "down: 3-5,9;", "retired: 11", "12 are missing", "peer 1 lost", "peers 2,6 went"):
        assert phrase in text
    assert "too few peers vote (peers 3-4)\n  What helps: start their ids" in text
    assert "healthy" not in health(replace(status, obstacles=[])).headline


def test_a_finishing_run_names_who_is_not_done_within_one_screen():
    text = words.report(replace(HEALTHY, stop_reason="asked", not_done=list(range(0, 600, 2))), [], "link")
    assert "once these peers are done: 0,2,4" in text
    assert "(300 in all)" in text


def test_users_text_cannot_command_the_terminal():
    hostile = "\x1b[2J\x9b31m\r\x07\x7f\u202e[bold]é"
    entry = Entry("ab" * 16, 1.0, True, {hostile: hostile}, {hostile: 1.0}, [], None, [0])
    for shown in (plain(words.candidate(entry)), plain(hostile), as_json(entry)):
        assert shown.replace("\n", "").isprintable()
        assert "[bold]" in shown
    assert json.loads(as_json(entry))["structure"] == {hostile: hostile}


def test_one_missing_copy_is_singular_and_a_run_that_waits_has_no_end_time():
    assert "; 1 is missing" in words.report(replace(HEALTHY, missing_copies=1), [], "link")
    assert "in about" not in words.report(replace(HEALTHY, state="waiting"), [], "link")


def test_a_log_names_the_absent_peers_and_what_helps_once(capsys, monkeypatch):
    monkeypatch.setattr(board, "LINE_EVERY_S", 0.0)
    down = Obstacle("down", "Peers are down.", [9], "Retire them.")
    unheard = Obstacle("unheard", "The best cannot be read.", [9], "Start them.")
    log = board.Board()
    for changes in ({"obstacles": [down]}, *[{"obstacles": [unheard, down]}] * 2):
        log.show(None, replace(HEALTHY, **changes))
    text = capsys.readouterr().out
    assert text.count(" left. The best cannot be read.\n") == 2
    assert text.count("(peer 9)\n  What helps: Start them.") == 1
    assert "Retire" not in text
    log.show(None, replace(HEALTHY, stop_reason="asked", obstacles=[down]))
    assert "(peer 9)\n  What helps: Retire them." in capsys.readouterr().out


def test_a_refused_best_does_not_pass_for_an_empty_archive():
    refused = replace(HEALTHY, best=None, obstacles=[Obstacle("unheard", "", [9], "")])
    assert "cannot be read now" in words.report(refused, [], "link")
    assert "none can be read yet" in words.report(replace(refused, obstacles=[]), [], "link")


def test_a_best_that_is_slow_to_read_does_not_pass_for_an_empty_archive():
    late = replace(HEALTHY, best=None, since_improvement_s=3.0, evaluations_since_improvement=12)
    assert "was not read in time" in words.report(late, [], "link")


def test_a_peer_that_waits_to_join_does_not_vouch_for_copies_or_restarts():
    applicant = replace(HEALTHY, peer=None, obstacles=[Obstacle("applying", "It waits.", [], "Wait.")])
    text = words.report(applicant, [], "link")
    assert "none is missing" not in text and "no peer lost work" not in text
