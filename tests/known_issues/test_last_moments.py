"""What happened just before a crash may be missing from a count or a record."""

from evoring.evaluate.protocol import Scored
from evoring.launch.folder import RingFolder
from evoring.optimize.outcome import stored
from tests.host.support import on_uvloop
from tests.host.test_changing_inputs import PROBLEM, put
from tests.host.test_wrong_data import cut_short, home, resumed  # noqa: F401
from tests.known_issues.verdict import demand, known
from tests.results.test_export import record
from tests.results.test_killed_folders import BEST, LAST_JOB, killed

SCRIPT = """
import os, signal, sys
os.kill(os.getppid(), signal.SIGSTOP)  # the worker does not look again before it is killed
with open(sys.argv[1], "w") as saved:
    saved.write("1 " + open("da" + "ta/val" + "ue").read())
os.mkdir(sys.argv[2])
"""


@known("the history is written from the results that the peer has taken, and not from the spool")
def test_an_evaluation_that_is_only_in_the_spool_has_a_row(tmp_path):
    _, folder = killed(tmp_path, Scored(LAST_JOB + 1, record(BEST), 0.0))
    result = stored(RingFolder(folder.parent))
    assert result.evaluations == 41
    demand(len(result.history()) == 1, "no row")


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
