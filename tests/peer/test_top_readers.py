"""Readers of `top` cost no other peer any work on the leaderboard."""

from evoring.peer.archive.leaderboard import Leaderboard
from evoring.peer.archive.poll import LeaderPoll
from tests.peer.fixtures.configure import follow, sleep
from tests.peer.fixtures.true_reasons import SMALL, TENTH, Steps
from tests.peer.watched import calm


def test_each_peer_answers_its_own_readers_from_its_own_index(monkeypatch):
    top, poll, answered, polls = Leaderboard.top, LeaderPoll.poll, [], []

    def note_top(leaderboard, *arguments, **named):
        answered.append(leaderboard._ctx.me)
        return top(leaderboard, *arguments, **named)

    def note_poll(*arguments, **named):
        polls.append(None)
        return poll(*arguments, **named)

    async def script(stage, machines):
        await sleep(stage, 5)
        monkeypatch.setattr(Leaderboard, "top", note_top)
        monkeypatch.setattr(LeaderPoll, "poll", note_poll)
        began = stage.now()
        for turn in range(120):
            await machines[turn % 6].request("top", 10)
        assert answered == list(range(6)) * 20
        assert len(polls) <= 1 + stage.now() - began

    follow(calm(6, SMALL, workload=TENTH, duration_s=20, settle_s=5), script, Steps(5))
