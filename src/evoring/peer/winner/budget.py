"""When a contest is due, and how large it may be. Repeats are no part of `stop.evaluations`.

Half of them are made during the run, and the rest at its end. A peer follows its part of a round with a test for a
shift, so that part must not be small. With those tests they come to 4% of the evaluations, or more in a short run.
See journal/noisy-winner.md.
"""

from typing import NamedTuple

from evoring.peer.winner.contest import NO_END, Contest, Plan

SHARE = 0.03
SHORT_SHARE, SHORT_REPEATS = 0.1, 128
LEAST, MOST = 20, 8192  # repeats in one contest
PER_PEER, TEST_DRAWS = 40, 5  # the repeats that a peer gets in a round, if there is time; and the draws of its test
GROWTH = 0.5  # a contest waits until it can have this share of all repeats so far, so that each is the surer
SPACING = 1.05  # of the evaluations, between two. Every winner is archived for good, so their number must stay small
STALE = 1.25  # likewise. A search that has grown by more since its last contest gets another at its end, however slow
CENTRES_SHARE, CENTRE_SHARE, LEAST_FOR_A_CENTRE = 0.75, 1 / 16, 12  # of all repeats: for all centres, and for one
ENDING_S, STOPPING_S = 10.0, 4.0  # that the last may take however short the run; and at most, after an operator's stop


class Pace(NamedTuple):
    evaluations: int  # of the search so far
    peers: int  # these two are of those that are up
    evaluators: int
    evaluation_s: float
    batch: int = 1  # evaluations in one call of the problem, which may take no longer than one repeat


def allowed(evaluations: int, batch: int = 1) -> float:
    return max(SHARE * evaluations / batch, min(SHORT_SHARE * evaluations, SHORT_REPEATS))


def during_the_run(contest: Contest, evaluations: int, may_have_its_target: bool, batch: int = 1) -> Plan | None:
    """None unless one is due. An earlier one, or a draw beyond the target, calls for one once the run has doubled."""
    earned = int((allowed(evaluations, batch) - allowed(contest.evaluations, batch)) / 2)
    is_due = earned >= max(PER_PEER, min(GROWTH * contest.repeats, MOST))
    is_due &= evaluations >= SPACING * contest.evaluations
    is_wanted = may_have_its_target or contest.winner or (contest.has_had_one and not contest.inherits)
    if not (is_due or (is_wanted and evaluations > 2 * contest.evaluations)):
        return None
    size = max(LEAST, min(earned, MOST))
    return Plan(size, max(2, size // PER_PEER), PER_PEER)


def for_a_centre(contest: Contest, evaluations: int, batch: int = 1) -> int:
    """The repeats that measure an improving distribution's centre, or 0 if none is due. It is soon out of date."""
    most = allowed(evaluations, batch)
    earned = CENTRES_SHARE * SHARE * (evaluations - contest.evaluations) / batch
    size = int(min(earned, CENTRES_SHARE * most - contest.repeats, max(LEAST_FOR_A_CENTRE, CENTRE_SHARE * most), MOST))
    return size if size >= LEAST_FOR_A_CENTRE and evaluations >= SPACING * contest.evaluations else 0


def at_the_end(contest: Contest, pace: Pace, is_stopped: bool) -> Plan | None:
    """None if it would be too small, or too slow, unless the winner is stale or the end has cut a contest short.
    After a continuation, any further result makes it stale.

    The search has ended, so the evaluators that have no part in a round idle. It may therefore take only as long as
    all of them would need for the repeats that are left.
    """
    left = allowed(pace.evaluations, pace.batch) - contest.repeats
    has_gone_on = contest.closed > NO_END and pace.evaluations > contest.evaluations
    if has_gone_on and left < PER_PEER:  # an earlier end has used them up
        left = max(PER_PEER, allowed(pace.evaluations - contest.evaluations, pace.batch))
    waves = max(left / pace.evaluators, ENDING_S / pace.evaluation_s)  # evaluations, one after another
    waves = min(waves, STOPPING_S / pace.evaluation_s) if is_stopped else waves
    draws = waves * pace.evaluators / pace.peers  # that a peer has time for
    per_peer = int(max(1, min(draws / 3 - TEST_DRAWS, PER_PEER)))
    size = int(min(left, MOST, draws * pace.peers * per_peer / (per_peer + TEST_DRAWS)))
    rounds = int(min(waves, draws / (per_peer + TEST_DRAWS), max(2, size // PER_PEER)))
    if size >= LEAST and rounds >= 2:
        return Plan(size, rounds, per_peer)
    is_stale = contest.arms or (contest.winner and (has_gone_on or pace.evaluations > STALE * contest.evaluations))
    return Plan(max(LEAST, size, int(min(left, 2 * pace.evaluators))), 2, 1) if is_stale and not is_stopped else None
