"""Slots share one interpreter, and do not depend on it."""

import os
import signal

import pytest

from evoring.proving.drill.procfs import Family
from tests.host.fixtures.fork_server import scores
from tests.host.fixtures.working_folder import a_pool, home
from tests.host.support import is_alive, on_uvloop, until

__all__ = ["home"]


async def nurseries_of(pool):
    """This process's children that have workers of the pool below them."""
    await until(lambda: len(pool.pids()) == pool.slots)
    family, workers = Family(), set(pool.pids())
    above = [pid for pid in family.of(os.getpid())[1:] if workers.intersection(family.of(pid))]
    return [pid for pid in above if not any(pid in family.of(other)[1:] for other in above)]


@on_uvloop
async def test_slots_come_from_one_interpreter_which_ends_with_them(home):
    with a_pool(home, slots=3) as pool:
        (nursery,) = await nurseries_of(pool)
        assert {os.readlink(f"/proc/{pid}/cwd") for pid in pool.pids()} == {str(home)}
    await until(lambda: not is_alive(nursery))


@on_uvloop
async def test_a_slot_gets_a_new_server_after_the_nursery_has_died(home):
    with a_pool(home, slots=2) as pool:
        (nursery,) = await nurseries_of(pool)
        for pid in Family().of(nursery):
            if is_alive(pid):
                os.kill(pid, signal.SIGKILL)
        assert await scores(pool, "1", "2") in ([1, 2], [2, 1])


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
@on_uvloop
async def test_a_signal_to_the_whole_job_spares_the_nursery_and_is_not_blocked_in_workers(home, number):
    with a_pool(home) as pool:
        (nursery,) = await nurseries_of(pool)
        os.kill(nursery, number)
        assert await scores(pool, "len(__import__('signal').pthread_sigmask(0, []))") == [0]
        assert await nurseries_of(pool) == [nursery]
