"""The outside check's short form, and that each of its checks can fail."""

import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from blackbox.checks import CHECKS, archive, best, ending, growth, health, leaders, losses, members, requests, restarts
from blackbox.checks.timeline import Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import Call, Evaluation, Fault, Gauge, Launch, Record

DOCTORINGS = []


def caught_by(check):
    return lambda doctor: DOCTORINGS.append((check, doctor))


def last(record, kind, *, audit=False):
    return [call for call in record.answers(kind) if call.audit == audit][-1]


def restart(record, slot):
    """In `short`, slot 0 is wiped, 1 is terminated and 2 is killed."""
    before, after = (launch for launch in record.launches if launch.slot == slot)
    return before, after, after.logged("restart")


def drop_events(launches, *names):
    for launch in launches:
        launch.events = [event for event in launch.events if event["event"] not in names]


@caught_by(archive.acknowledgements_are_true)
def two_holders(record):
    last(record, "submit").body["holders"] = [0, 1, 1]


@caught_by(archive.acknowledgements_are_true)
def a_holder_without_it(record):
    next(call for call in record.answers("local") if call.start > Timeline(record).started + 12).status = 404


@caught_by(archive.acknowledgements_are_true)
def one_copy_before_the_ring_has_shrunk(record):
    record.faults.append(Fault("shrunk", [[0]], record.start))
    last(record, "submit").body["holders"] = [0]


@caught_by(archive.holders_could_sync)
def holders_behind_a_partition(record):
    record.faults.append(Fault("partition", [[0, 1], [2, 3], [4]], record.start))


@caught_by(archive.holders_could_sync)
def holders_on_one_machine(record):
    record.setup = msgspec.structs.replace(record.setup, machines=(5,))


@caught_by(archive.holders_span_zones)
def holders_in_one_zone(record):
    record.setup = msgspec.structs.replace(record.setup, zones="aaaab")
    last(record, "submit").body["holders"] = [0, 1, 2]
    for launch in record.launches:
        launch.events = [event for event in launch.events if event["event"] != "archived"]


@caught_by(archive.acknowledged_entries_survive)
def an_acknowledged_entry_not_found(record):
    call = last(record, "get")
    call.status, call.body = 404, {"unreachable": [1]}


@caught_by(archive.acknowledged_entries_survive)
def an_acknowledged_entry_not_listed(record):
    gone = record.answers("submit")[0].body["id"]
    for page in record.answers("page"):
        page.body["candidates"] = [entry for entry in page.body["candidates"] if entry["id"] != gone]


@caught_by(losses.only_losses_are_counted)
def a_loss_counted_after_one_wipe(record):
    last(record, "status").body["lost_entries"] = 1


@caught_by(losses.nothing_is_unfound_in_a_whole_ring)
def an_entry_unfound_with_every_member_in_reach(record):
    last(record, "status", audit=True).body["unfound_entries"] = 1
    record.faults, record.launches = [], record.launches[3:5]


@caught_by(losses.every_loss_is_counted_once)
def a_loss_counted_though_all_is_listed(record):
    call = last(record, "status", audit=True)
    call.body["lost_entries"] = 1
    record.faults, record.launches = [], record.launches[3:5]


@caught_by(restarts.reports_come_first)
def a_silent_restart(record):
    drop_events([restart(record, 2)[1]], "restart")


@caught_by(restarts.states_are_fresh)
def lost_with_a_copy_in_reach(record):
    restart(record, 0)[2][0].update(outcome="lost", state_time=None, evaluations=0)


@caught_by(restarts.states_are_fresh)
def an_old_state(record):
    before, _, reports = restart(record, 2)
    reports[0].update(outcome="recovered", state_time=before.end - 18)


@caught_by(restarts.states_are_fresh)
def resumed_without_the_last_results(record):
    restart(record, 2)[2][0]["evaluations"] -= 5


@caught_by(restarts.states_are_fresh)
def exit_0_with_results_unsaved(record):
    report = restart(record, 1)[2][-1]
    report.update(outcome="recovered", evaluations=report["evaluations"] - 5)


@caught_by(restarts.finished_results_are_kept)
def a_slow_result_lost_at_sigterm(record):
    reports = restart(record, 1)[2]
    record.setup = msgspec.structs.replace(record.setup, cost_s=1)
    reports[-1]["evaluations"] -= 1


@caught_by(restarts.islands_hold_recent_work)
def starting_over_in_secret(record):
    for call in record.answers("islands"):
        call.body["islands"] = []


@caught_by(restarts.unsaved_peers_pause)
def working_while_paused(record):
    record.launches[4].events.append({"event": "evaluation_paused", "time": record.start})


@caught_by(archive.nothing_is_listed_twice)
def an_entry_twice(record):
    entries = last(record, "top").body["candidates"]
    entries.append(entries[-1])


@caught_by(best.best_never_falls)
def a_best_that_falls(record):
    last(record, "top", audit=True).body["candidates"].pop(0)


@caught_by(best.best_never_falls)
def a_best_that_vanishes(record):
    last(record, "best").status = 404


@caught_by(best.best_never_falls)
def a_best_from_before_a_split_that_vanishes(record):
    call = last(record, "best")
    call.status = 404
    record.faults += [Fault(kind, [[0, 1], [2, 3, 4]], call.start, call.end) for kind in ("split", "partition")]


@caught_by(ending.finished_counts_are_final)
def finished_before_the_last_counts(record):
    next(call for call in record.answers("status") if call.body["state"] == "finished").body["evaluations"] -= 1


@caught_by(ending.finish_follows_every_done)
def a_peer_never_done(record):
    drop_events([record.launches[4]], "done")


@caught_by(ending.finish_follows_every_done)
def work_after_the_finish(record):
    record.launches[4].evaluations[-1].start = record.end


@caught_by(ending.finish_has_a_reason)
def a_finish_unasked(record):
    record.commands.remove(record.commanded("stop")[0])


@caught_by(ending.token_is_replaced)
def no_token(record):
    drop_events(record.launches, "token_pulse", "token_replaced")


@caught_by(ending.smaller_sides_evolve_but_cannot_finish)
def a_smaller_side_that_finishes(record):
    slot = next(launch.slot for launch, event in record.logged("finished") if event["declared"])
    cut = record.commanded("stop")[0].start - 2
    record.faults.append(Fault("partition", [[slot], [other for other in range(5) if other != slot]], cut))


@caught_by(ending.smaller_sides_evolve_but_cannot_finish)
def a_smaller_side_that_idles(record):
    launch = record.launches[4]
    cut = launch.evaluations[0].end
    record.faults.append(Fault("partition", [[4], [0, 1, 2, 3]], cut, cut + 12))
    launch.evaluations = [each for each in launch.evaluations if each.end > cut + 12]


@caught_by(leaders.tops_are_true)
def leaders_omitted_for_over_5_s(record):
    call = [call for call in record.answers("top") if call.body["exact_to"] >= 50 == call.request["k"]][-6]
    old = {each.fitness for launch in record.launches for each in launch.evaluations if each.end < call.start - 5}
    call.body["candidates"] = [entry for entry in call.body["candidates"] if entry["fitness"] not in old]


@caught_by(leaders.tops_are_true)
def nothing_called_exact(record):
    last(record, "top", audit=True).body["exact_to"] = 0


@caught_by(leaders.finish_is_exact)
def an_export_without_a_leader(record):
    record.exported.pop(7)


@caught_by(leaders.finish_is_exact)
def a_leader_without_weights(record):
    leader = last(record, "top", audit=True).body["candidates"][7]["id"]
    record.calls = [call for call in record.calls if (call.kind, call.request.get("id")) != ("weights", leader)]


@caught_by(archive.answers_are_true)
def an_invented_fitness(record):
    last(record, "best").body["fitness"] += 1e-9


@caught_by(archive.answers_are_true)
def wrong_weights(record):
    last(record, "weights").body = "0" * 64


@caught_by(archive.entries_are_fresh)
def a_holder_long_dead(record):
    holder = last(record, "get").body["holders"][0]
    record.launches = [launch for launch in record.launches if launch.peer != holder or launch.end < record.end]


@caught_by(archive.entries_are_fresh)
def no_longer_archived(record):
    for call in record.answers("get"):
        call.body["archived"] = False


@caught_by(archive.copies_are_restored)
def one_copy_left(record):
    record.calls = [call for call in record.calls if call.kind != "local" or call.slot == 0]


@caught_by(health.peers_stay_up)
def a_peer_that_fails_by_itself(record):
    restart(record, 2)[0].signal = ""


@caught_by(health.calm_rings_are_normal)
def every_read_refused(record):
    for call in record.answers("best"):
        call.status = 503


@caught_by(health.calm_rings_are_normal)
def a_newcomer_refuses_reads_after_its_first_answer(record):
    best, now = last(record, "best"), record.commanded("stop")[0].start
    record.launches.append(Launch(5, 5, "empty", now - 2, may_exit=True))
    record.calls = [
        Call("best", 5, now - ago, now - ago, status, {}, best.body) for ago, status in ((1, 200), (0, 503))
    ]


@caught_by(members.epochs_agree)
def two_rosters_in_one_epoch(record):
    last(record, "status", audit=True).body["members"].append(5)


@caught_by(members.only_the_operator_removes)
def an_eviction(record):
    status = last(record, "status", audit=True).body
    status.update(epoch=status["epoch"] + 1, members=status["members"][1:])


def add_call(record, kind, body, status=200, **request):
    record.calls.append(Call(kind, 0, record.end, record.end, status, request, body))


def listing(record):
    return sorted(entry["id"] for page in record.answers("page") for entry in page.body["candidates"])


@caught_by(requests.listings_are_whole)
def a_listing_without_a_submit(record):
    ids = [each for each in listing(record) if each != last(record, "submit").body["id"]]
    add_call(record, "listing", [{"ids": ids, "unreachable": 0}])


@caught_by(requests.listings_are_whole)
def a_page_twice(record):
    add_call(record, "listing", [{"ids": listing(record), "unreachable": 1}] * 2)


@caught_by(requests.the_better_result_is_kept)
def the_worse_result_kept(record):
    submit = last(record, "submit").body
    add_call(record, "varying", submit | {"fitness": submit["fitness"] + 1})


@caught_by(requests.errors_are_explained)
def an_internal_error(record):
    add_call(record, "best", {"message": "a bug"}, 500)


@caught_by(requests.errors_are_explained)
def a_wrong_request_answered(record):
    add_call(record, "top", last(record, "top").body, k=0, due=[400])


@caught_by(requests.lineages_are_distinct)
def a_lineage_twice(record):
    add_call(record, "lineages", {"candidates": [last(record, "best").body | {"lineage": "one"}] * 2})


@caught_by(requests.archived_submits_are_not_evaluated_again)
def an_archived_submit_evaluated_again(record):
    submit, now = record.answers("submit")[0], record.commanded("stop")[0].start
    record.calls.append(msgspec.structs.replace(submit, start=now, end=now + 0.2))
    record.launches[4].evaluations.append(Evaluation(submit.request["structure"]["name"], 0, now + 0.1, now + 0.2))


@caught_by(requests.archived_submits_are_not_evaluated_again)
def a_submit_evaluated_again_though_one_holder_kept_its_disk(record):
    submit, now = record.answers("submit")[0], record.commanded("stop")[0].start
    submit.body["holders"] = [0, 1, 4]
    for slot in (0, 1, 2):
        restart(record, slot)[1].disk = "empty"
    record.calls = [submit, msgspec.structs.replace(submit, start=now, end=now + 0.2)]
    record.launches[4].evaluations.append(Evaluation(submit.request["structure"]["name"], 0, now + 0.1, now + 0.2))


@caught_by(requests.archived_submits_are_not_evaluated_again)
def a_submit_evaluated_again_that_had_outlived_its_holders(record):
    submit, now = record.answers("submit")[0], record.commanded("stop")[0].start
    submit.body["holders"] = [0, 1, 2]
    for slot in (0, 1, 2):
        restart(record, slot)[1].disk = "empty"
    found = Call("get", 4, now - 1, now - 0.9, 200, {}, submit.body | {"archived": True})
    record.calls = [submit, found, msgspec.structs.replace(submit, start=now, end=now + 0.2)]
    record.launches[4].evaluations.append(Evaluation(submit.request["structure"]["name"], 0, now + 0.1, now + 0.2))


@caught_by(ending.done_peers_begin_nothing)
def work_after_done(record):
    record.launches[4].evaluations[-1].end = record.launches[4].logged("done")[0]["time"] + 0.1


@caught_by(growth.sizes_level_off)
def a_leak(record):
    record.gauges = [Gauge(4, record.launches[4].start + s, 10**6 * s, 10**6) for s in range(999)]


@caught_by(growth.sizes_level_off)
def a_disk_that_fills(record):
    record.gauges = [Gauge(4, record.launches[4].start + s, 10**6, 10**6 * s) for s in range(999)]


def recheck(folder):
    command = [sys.executable, "-m", "blackbox", "--recheck", "--out", folder]
    return subprocess.run(command, cwd=Path(__file__).parent.parent, capture_output=True, text=True)


def test_a_folder_without_records_is_no_pass(tmp_path):
    assert recheck(tmp_path).returncode == 2


@pytest.mark.deadline
def test_real_peers_keep_the_promises_and_each_doctored_record_is_caught(tmp_path):
    command = [sys.executable, "-m", "blackbox", "short", "--out", tmp_path]
    played = subprocess.run(command, cwd=Path(__file__).parent.parent, capture_output=True, text=True)
    assert "1 passed" in played.stdout, played.stdout + played.stderr
    assert {check for check, _ in DOCTORINGS} == {check for _, check in CHECKS}
    missed = []
    for check, doctor in DOCTORINGS:
        record, verdict = msgspec.json.decode((tmp_path / "short/record.json").read_bytes(), type=Record), Verdict()
        doctor(record)
        check(record, Timeline(record), verdict)
        missed += [doctor.__name__] * (not verdict.breaches)
    assert missed == []

    kept = (tmp_path / "short").rename(tmp_path / "under-any-name") / "record.json"
    assert recheck(tmp_path).returncode == 0
    record = msgspec.json.decode(kept.read_bytes(), type=Record)
    last(record, "top", audit=True).body["candidates"].pop(0)
    kept.write_bytes(msgspec.json.encode(record))
    judged = recheck(tmp_path)
    assert judged.returncode == 1 and "P4" in judged.stdout.partition("(")[0]
