"""What a poll carries is bounded by the size of the leaderboard, however much the disks hold."""

from msgspec.structs import replace

from evoring.model.search import ArchiveSettings
from evoring.peer.archive import listing
from evoring.peer.rpc import calls
from evoring.peer.search import migration, window
from evoring.proving.history import Call, Evaluation
from evoring.proving.sim import simulate
from evoring.proving.workload import Shape
from tests.peer.watched import calm, evolving, watch, without_repeats


def test_the_first_poll_of_aged_disks_is_small_and_builds_an_exact_list():
    scenario = calm(peers=36, archive=ArchiveSettings(size=20), duration_s=4)
    scenario = replace(
        scenario,
        ring=replace(scenario.ring, aged_archive_mb=0.06),
        workload=replace(scenario.workload, weights_bytes=100, cost_s=2.0),
    )
    polls, answers = set(), []

    def tap(time, sender, receiver, payload, fate):
        envelope = calls._decode_envelope(payload)
        if envelope.kind == "PollLeaders" or (envelope.kind == "Relay" and b"PollLeaders" in payload):
            polls.add(envelope.call)
        elif not envelope.kind and envelope.call in polls:
            answers.append(len(payload))

    run = simulate(scenario, tap=tap)
    assert run.passed, run.failure
    assert 1000 < max(answers) < 4000  # each disk holds 300 entries, of 40 bytes or so in an answer
    assert {call.exact_to for call in run.history.all(Call) if call.operation == "top"} == {20}


def test_leaders_that_wait_share_their_writes_so_that_the_search_need_not_wait(monkeypatch):
    """Every result is a leader, and the window has room for a quarter of them."""
    without_repeats(monkeypatch)
    for module in (window, migration):
        monkeypatch.setattr(module, "MOST_ENTRIES", 2)
    monkeypatch.setattr(migration, "LEAST_BACKLOG", 10)
    work = Shape(cost_s=0.05, fill_cost_s=0.05, weights_bytes=100, rediscover_share=0)
    scenario = calm(3, archive=ArchiveSettings(size=100_000), workload=work, warm_up=1, duration_s=9)
    run = watch(replace(scenario, machines=replace(scenario.machines, sync_s=0.2)), must_pass=False)
    assert sum(5 < each.end - run.zero_s <= 9 for each in run.history.all(Evaluation)) > 0.97 * 3 * 4 / 0.05


def test_a_page_has_just_what_the_segments_hold_while_leaders_come_and_go(monkeypatch):
    monkeypatch.setattr(listing, "STALE_SHARE", -1)  # so that the order is made anew now and then
    monkeypatch.setattr(listing, "PAGE_ENTRIES", 100)
    seen = set()

    def look(stage, machines):
        for node in evolving(machines).values():
            held = sorted(id for segment in node.archive.segments.values() for id in segment.entries)
            page = node.listing._on_ask_page(listing.AskPage(b"\x40", b"\xc0"), 0)
            assert [each.id for each in page] == [id for id in held if b"\x40" < id <= b"\xc0"][:100]
            assert [each.id for each in node.archive.ranking] == sorted(held, key=node.archive.label)
            seen.update(each.id for each in page)

    work = Shape(cost_s=0.1, fill_cost_s=0.1, weights_bytes=100, trend=50)
    watch(calm(3, archive=ArchiveSettings(size=20), workload=work, duration_s=10), look, every_s=0.3)
    assert len(seen) > 30
