"""A structure is blamed for its machine's fault, or goes unblamed for its own."""

import json
import urllib.request

from tests.host.support import on_uvloop, wait_for
from tests.host.test_evaluator import a_pool, evaluate
from tests.host.test_process import OnePeer
from tests.known_issues.verdict import demand, known

KILLING = """
import os, signal
from pathlib import Path

class Count(Count):
    def evaluate(self, structure, parents):
        if structure == -1 and not Path("killed").exists():
            Path("killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        if structure == -2:
            os.kill(int(Path("peer").read_text()), signal.SIGKILL)
            os._exit(1)
        return super().evaluate(structure, parents)
"""
CRASHES = 6  # after which a child is given up


def killing(tmp_path, held):
    one = OnePeer(tmp_path, held)
    with (tmp_path / "problems.py").open("a") as module:
        module.write(KILLING)
    return one


@known("only the disks of checkpoints and temporary files are probed")
@on_uvloop
async def test_another_volume_that_is_full_fails_no_structure(tmp_path):
    with a_pool(tmp_path) as pool:
        tries = await evaluate(pool, *["open('/dev/full', 'wb', 0).write(b'x')"] * 3)
    demand(not any(each.began for each in tries), tries[-1].error)


@known("only evoring's client holds back a submit that kills its peer")
def test_a_structure_that_plain_http_submits_again_and_again_stops_killing_its_peer(tmp_path, held):
    one = killing(tmp_path, held)
    headers = {"Authorization": f"Bearer {one.run.api_token}", "Content-Type": "application/json"}
    request = urllib.request.Request(
        f"http://{one.http}/v1/candidates", json.dumps({"structure": -2}).encode(), headers
    )

    def is_refused():
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60).close()
        except urllib.error.HTTPError as refusal:
            assert refusal.code in (422, 503), refusal.read()
            return refusal.code == 422
        except OSError:
            return False

    for crashes in range(CRASHES + 1):
        process = one.launch()
        (tmp_path / "peer").write_text(str(process.pid))
        if not crashes:
            one.start()
        wait_for(lambda: one.ask("best"))
        wait_for(lambda process=process: process.poll() is not None or is_refused())
        if process.poll() is None:
            break
        assert process.returncode == -9
    demand(process.poll() is None, f"it crashed {CRASHES + 1} times")
