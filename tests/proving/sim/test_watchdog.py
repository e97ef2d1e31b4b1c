import gc
import time
from types import SimpleNamespace

import pytest

from evoring.proving.sim.loop import Stuck
from evoring.proving.sim.watchdog import watching

STOPPED = SimpleNamespace(now=1.0)


def burn(cpu_s):
    ends = time.thread_time() + cpu_s
    while time.thread_time() < ends:
        sum(range(1000))


def test_code_that_never_waits_is_stopped():
    with pytest.raises(Stuck), watching(STOPPED, 0.05):
        burn(30)


@pytest.mark.filterwarnings("error")
def test_a_long_garbage_collection_is_not_taken_for_such_code():
    class Garbage:
        def __del__(self):
            burn(0.5)

    with watching(STOPPED, 0.1):
        garbage = Garbage()
        garbage.cycle = garbage
        del garbage
        gc.collect()
