"""A note of a finish must not end a peer whose ring has gone on since."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring.host import missed_finish
from evoring.host.missed_finish import FinishNotes
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config
from tests.host.support import on_uvloop

FIRST = replace(Config.of_roster(3), epoch=1, ring=7)


class Enough(Exception):
    pass


async def returns(folder, config, work, is_finished=False, margin=0):
    """Whether it does within ten looks."""
    looks, sleep = iter(range(10)), asyncio.sleep

    async def look(_):
        if next(looks, None) is None:
            raise Enough
        await sleep(0.002)

    members = SimpleNamespace(up=peerset.of([0, 1]), margin=margin)
    ctx = SimpleNamespace(config=config, members=members, is_applicant=False)
    node = SimpleNamespace(ctx=ctx, register=SimpleNamespace(finished=is_finished, caught_up=True))
    peer = SimpleNamespace(node=node, finished=SimpleNamespace(is_set=lambda: is_finished))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(missed_finish.asyncio, "sleep", look)
        try:
            await work(FinishNotes(SimpleNamespace(run_id="r", problem=SimpleNamespace(directory=folder)), peer))
        except Enough:
            return False
    return True


@pytest.mark.parametrize("since", [{}, {"ring": 8}, {"generation": 9}, {"continuation": 1}], ids=str)
@on_uvloop
async def test_a_note_ends_only_a_peer_of_the_ring_that_finished(tmp_path, since):
    await returns(tmp_path, FIRST, FinishNotes.leave, is_finished=True)
    later = replace(FIRST, **since)
    await asyncio.wait_for(returns(tmp_path, later, FinishNotes.leave), 30)
    assert await returns(tmp_path, later, lambda notes: notes.until_found(0.001), margin=-1) == (not since)


@pytest.mark.parametrize("since", [{"ring": 8}, {"continuation": 1}], ids=str)
@on_uvloop
async def test_nor_does_it_end_a_later_peer_whose_ring_could_not_withdraw_it(tmp_path, since):
    await returns(tmp_path, FIRST, FinishNotes.leave, is_finished=True)
    assert list(tmp_path.glob("finished-*"))
    assert not await returns(tmp_path, replace(FIRST, **since), lambda notes: notes.until_found(0.001), margin=-1)
