"""What happened just before a crash may be missing from a count or a record."""

import asyncio

from evoring.evaluate.protocol import Scored
from evoring.launch.folder import RingFolder
from evoring.optimize.outcome import stored
from evoring.peer.archive import witnesses
from evoring.peer.archive.promotion import Promoter
from tests.host.test_wrong_data import cut_short, home, resumed  # noqa: F401
from tests.known_issues.verdict import demand, known
from tests.peer.test_configure import follow
from tests.peer.test_recover import insist
from tests.peer.test_submits import ISLANDS, Inheriting, poor, structure_id
from tests.peer.test_uncounted_losses import ORDER
from tests.peer.watched import calm, evolving
from tests.results.test_export import record
from tests.results.test_killed_folders import BEST, LAST_JOB, killed


@known("an acknowledgement does not wait for witnesses that are cut off, and they cannot know that they missed it")
def test_recover_counts_an_entry_whose_witnesses_were_not_reached(monkeypatch):
    monkeypatch.setattr(Promoter, "run", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(witnesses, "to_tell", lambda *_: [])

    async def script(stage, machines):
        await asyncio.sleep(10)
        members = evolving(machines)[0].ctx.members
        structure = next(each for each in poor(99) if members.owner_of(structure_id(each)) == ORDER[0])
        await machines[ORDER[0]].request("submit", structure)
        for peer in ORDER[:5]:
            machines[peer].take_down("kill")
        await asyncio.sleep(7)
        return (await insist(machines[ORDER[8]], "recover", False)).lost

    scenario = calm(9, ISLANDS, warm_up=0, duration_s=30, settle_s=1, finish_within_s=1)
    lost = follow(scenario, script, Inheriting())[1]
    demand(lost.acknowledged == 1 or lost.uncounted, lost)


@known("the history is written from the results that the peer has taken, and not from the spool")
def test_an_evaluation_that_is_only_in_the_spool_has_a_row(tmp_path):
    _, folder = killed(tmp_path, Scored(LAST_JOB + 1, record(BEST), 0.0))
    result = stored(RingFolder(folder.parent))
    assert result.evaluations == 41
    demand(len(result.history()) == 1, "no row")
