import asyncio

from evoring.peer.storage.archive import Retention
from tests.peer.test_configure import follow
from tests.peer.test_history_copies import SMALL
from tests.peer.watched import calm, evolving


def test_the_holder_of_a_worse_evaluation_does_not_count_for_the_better_one():
    async def script(stage, machines):
        await asyncio.sleep(5)
        node = evolving(machines)[0]
        score, id, *_ = node.archive.ranking[-1]
        asked = [node.writer.raise_retention([(each, id)], [1, 2], Retention.PINNED) for each in (score + 1, score)]
        better, same = map(node.ctx.spawn, asked)
        await asyncio.sleep(1)
        return better.result(), list(same.result().values())

    assert follow(calm(3, SMALL, warm_up=0, duration_s=9, settle_s=0), script)[1] == ({}, [[1, 2]])
