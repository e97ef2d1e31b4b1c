import asyncio

import pytest

from evoring.peer.storage.archive import Retention
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, evolving


@pytest.mark.parametrize(
    "outdo", [lambda label: label._replace(score=label.score + 1), lambda label: label._replace(traits=b"\0\0")]
)
def test_the_holder_of_a_worse_evaluation_does_not_count_for_the_better_one(outdo):
    async def script(stage, machines):
        await asyncio.sleep(4)
        links = [each.writer.link for each in evolving(machines).values()]
        while {link.sends_in_time(100_000) for link in links} != {True}:  # or a holder refuses any pin
            await asyncio.sleep(1)
        node = evolving(machines)[0]
        label = node.archive.ranking[-1]
        asked = [node.writer.raise_retention([each], [1, 2], Retention.PINNED) for each in (outdo(label), label)]
        better, same = map(node.ctx.spawn, asked)
        await asyncio.sleep(1)
        return better.result(), list(same.result().values())

    assert follow(calm(3, SMALL, warm_up=0, duration_s=9, settle_s=0), script)[1] == ({}, [[1, 2]])
