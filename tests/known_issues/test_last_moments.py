"""What happened just before a crash may be missing from a count or a record."""

import asyncio

from evoring.peer.archive import witnesses
from evoring.peer.archive.promotion import Promoter
from tests.host.support import on_uvloop
from tests.host.test_changing_inputs import PROBLEM, put
from tests.host.test_wrong_data import cut_short, home, resumed  # noqa: F401
from tests.known_issues.verdict import demand, known
from tests.peer.test_configure import follow
from tests.peer.test_recover import insist
from tests.peer.test_submits import ISLANDS, Inheriting, poor, structure_id
from tests.peer.test_uncounted_losses import ORDER
from tests.peer.watched import calm, evolving

SCRIPT = """
import os, signal, sys
os.kill(os.getppid(), signal.SIGSTOP)  # the worker does not look again before it is killed
with open(sys.argv[1], "w") as saved:
    saved.write("1 " + open("da" + "ta/val" + "ue").read())
os.mkdir(sys.argv[2])
"""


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


@known("a worker learns only every 20 ms what its scripts have read")
@on_uvloop
async def test_a_checkpoint_is_held_to_a_file_that_a_script_read_just_before_the_kill(home):  # noqa: F811
    command = f'[sys.executable, "first.py", str(saved), "{home}/at-1"]'
    run = f'import subprocess, sys; os.path.exists("{home}/hold-1") and subprocess.run({command})'
    (home / "first.py").write_text(SCRIPT)
    (home / "sum.py").write_text(PROBLEM.replace("done, total =", run + "; done, total ="))
    await cut_short(home)
    put(home, 2)
    demand((outcome := await resumed(home)) == (6, 0), outcome)
