"""Two threads that import one package from its two ends deadlock, and Python then raises in one of them."""

import subprocess
import sys

# It holds the import of the web server where the history's import would meet it, until that has had its chance.
PROGRAM = """
import asyncio, sys, threading, pathlib
from evoring.host.history.log import HistoryLog
from evoring.web import late

class Meeting:
    overlapped, inside = threading.Event(), False

    def audit(self, event, arguments):
        if event == "import" and arguments[0] == "aiohttp":
            self.inside = True
            log._chores.put(log._learn_version)
            self.overlapped.wait(2)
            self.inside = False
        elif event == "import" and self.inside and threading.current_thread().name == "history":
            self.overlapped.set()

async def main():
    global log
    log = HistoryLog(pathlib.Path(sys.argv[1]), 1e6)
    assert not {"aiohttp", "importlib.metadata"} & sys.modules.keys()
    sys.addaudithook(Meeting().audit)
    await late.load("evoring.web.server")
    await log._on_the_thread(lambda: None)
    log.close()
    assert log._version
    assert not Meeting.overlapped.is_set(), "both threads were importing"

asyncio.run(main())
"""


def test_the_history_imports_nothing_while_the_web_server_is_being_imported(tmp_path):
    done = subprocess.run([sys.executable, "-c", PROGRAM, tmp_path], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
