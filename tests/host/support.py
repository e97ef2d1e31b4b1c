import asyncio
import functools
import time
from pathlib import Path

import uvloop

from evoring.model.search import ProblemSettings, Run

HERE = Path(__file__).parent


def on_uvloop(test):
    """Run an async test, and fail it if a callback or a task raised unseen."""

    async def watched(*arguments, **keywords):
        unseen = []
        asyncio.get_running_loop().set_exception_handler(lambda loop, context: unseen.append(context))
        await test(*arguments, **keywords)
        assert unseen == []

    @functools.wraps(test)
    def run(*arguments, **keywords):
        uvloop.run(watched(*arguments, **keywords))

    return run


async def until(condition, timeout_s=30):
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.005)


def wait_for(condition, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.01)
    return value


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def settings(factory="Scripted", timeout_s=600.0, **options):
    return ProblemSettings(factory=f"problems:{factory}", timeout_s=timeout_s, options=options, directory=str(HERE))


def a_run(**changes):
    return Run(**{"run_id": "r1", "peers": 3, "api_token": "token", "secret": "s" * 64, **changes})
