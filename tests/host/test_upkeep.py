import signal
import subprocess
import sys

SCRIPT = """
import asyncio, time
from evoring.host import upkeep
upkeep.EVERY_S = 0.01
def endless():
    while True: pass
async def main():
    with upkeep.watch_for_spinning(0.3):
        time.sleep(0.4)
        while time.process_time() < 0.8:
            await asyncio.sleep(0)
        print("a pause and honest work are let be", flush=True)
        endless()
asyncio.run(main())
"""


def test_only_a_spinning_loop_is_ended_and_it_says_where():
    ended = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True, timeout=60)
    assert ended.returncode == -signal.SIGVTALRM
    assert "let be" in ended.stdout and "in endless" in ended.stderr
