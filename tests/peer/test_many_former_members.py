"""What the ring keeps of its former members stays small, however many have come and gone."""

import msgspec
import pytest

from evoring.model import limits
from evoring.model.errors import Conflict
from evoring.peer.membership import config as config_module
from evoring.peer.membership.config import Config
from evoring.peer.reconfiguration.next_config import removing
from evoring.proving.faults import Drain, Kill
from tests.peer.fixtures.configure import follow, sleep
from tests.peer.fixtures.history_copies import SMALL, disks
from tests.peer.watched import calm, evolving

__all__ = ["disks"]


def test_a_config_has_about_a_bit_for_each_that_was_retired_and_still_tells_them_apart():
    config = Config.of_roster(3)
    for first in range(3, 100_000, 500):
        wave = range(first, first + 500)
        config = removing(config, [], [peer for peer in wave if peer % 7], {})
        assert set(wave) - set(config.retired) == {peer for peer in wave if not peer % 7}
    assert len(msgspec.msgpack.encode(config)) < 45_000 and len(config.retired) >= limits.PEERS
    assert all(config.is_retired(peer) == bool(peer % 7) for peer in range(3, 100_000, 97))


def test_one_that_the_status_no_longer_lists_does_not_pass_for_drained(monkeypatch):
    monkeypatch.setattr(config_module, "RETIRED_LISTED", 1)
    monkeypatch.setattr(config_module, "RETIRED_PACKED_AT_ONCE", 1)

    async def script(stage, machines):
        await sleep(stage, 15)
        for peer in (6, 7):
            await machines[0].request("retire", peer)
        assert (await machines[0].request("status", None)).retired == [7]
        with pytest.raises(Conflict, match="peers 6 were retired long ago"):
            await machines[0].request("drain", (5, 6))
        await sleep(stage, 10)
        await machines[0].request("drain", 5)  # it has left
        return (await machines[0].request("status", None)).members

    faults = (Kill(at_s=8, for_s=100, victims=(6, 7)),)
    assert follow(calm(8, SMALL, duration_s=45, faults=faults), script)[1] == (0, 1, 2, 3, 4)


def test_only_a_members_rows_are_marked_as_rotated(disks):
    """The marks of former members would pile up, and no reader looks at them."""

    async def script(stage, machines):
        for peer in (0, 4):
            disks.setdefault(evolving(machines)[peer].ctx.history, {})[f"{peer}-0.rotated"] = b"x"
        await sleep(stage, 50)
        held = (name for node in evolving(machines).values() for name in disks[node.ctx.history])
        return [name for name in held if name.endswith(".rotated")]

    faults = (Drain(at_s=15, victims=(4,)),)
    assert follow(calm(5, SMALL, duration_s=60, faults=faults), script)[1] == ["0-0.rotated"] * 2
