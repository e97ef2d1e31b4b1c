"""What a poll carries is bounded by the size of the leaderboard, however much the disks hold."""

from msgspec.structs import replace

from evoring.model.search import ArchiveSettings
from evoring.peer.rpc import calls
from evoring.proving.history import Call
from evoring.proving.sim import simulate
from tests.peer.watched import calm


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
