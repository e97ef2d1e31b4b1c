"""The checker: a record in, a verdict for each promise out."""

from collections import defaultdict

from blackbox.checks import archive, best, ending, growth, health, leaders, losses, members, requests, restarts
from blackbox.checks.timeline import Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import Record

CHECKS = [
    ("P1", archive.acknowledgements_are_true),
    ("P1", archive.holders_could_sync),
    ("P1", archive.acknowledged_entries_survive),
    ("P1", losses.only_losses_are_counted),
    ("P1", losses.nothing_is_unfound_in_a_whole_ring),
    ("P1", losses.every_loss_is_counted_once),
    ("P1", requests.listings_are_whole),
    ("P2", restarts.reports_come_first),
    ("P2", restarts.states_are_fresh),
    ("P2", restarts.finished_results_are_kept),
    ("P2", restarts.islands_hold_recent_work),
    ("P2", restarts.unsaved_peers_pause),
    ("P3", archive.nothing_is_listed_twice),
    ("P3", requests.the_better_result_is_kept),
    ("P4", best.best_never_falls),
    ("P5", ending.finish_follows_every_done),
    ("P5", ending.done_peers_begin_nothing),
    ("P5", ending.finish_has_a_reason),
    ("P5", ending.finished_counts_are_final),
    ("P6", ending.token_is_replaced),
    ("P7", ending.smaller_sides_evolve_but_cannot_finish),
    ("P8", leaders.tops_are_true),
    ("P8", leaders.finish_is_exact),
    ("P9", archive.holders_span_zones),
    ("answers", archive.answers_are_true),
    ("answers", archive.entries_are_fresh),
    ("answers", requests.errors_are_explained),
    ("answers", requests.lineages_are_distinct),
    ("answers", requests.archived_submits_are_not_evaluated_again),
    ("storage", archive.copies_are_restored),
    ("storage", growth.sizes_level_off),
    ("progress", health.peers_stay_up),
    ("progress", health.calm_rings_are_normal),
    ("members", members.epochs_agree),
    ("members", members.only_the_operator_removes),
]


def judge(record: Record) -> dict[str, Verdict]:
    verdicts: dict[str, Verdict] = defaultdict(Verdict)
    timeline = Timeline(record)
    for promise, check in CHECKS:
        check(record, timeline, verdicts[promise])
    for each in record.expectations:
        verdicts[each.promise].demand(each.held, f"at {record.at(each.time)} it was not so that {each.claim}")
    return verdicts
