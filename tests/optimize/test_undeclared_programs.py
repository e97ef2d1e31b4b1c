"""Nothing shows all that a program reads, so a noisy function that starts one must say what its data is."""

import asyncio
import ctypes.util
import os
import platform
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from evoring import Float, minimize
from evoring.model.errors import InvalidInput
from tests.optimize.fixtures.unseen_files import gains, pytestmark, shell  # noqa: F401

CALL = {"noisy": True, "reevaluations": 0, "dir": "a", "workers": 1}


async def awaited(command):
    await (await asyncio.create_subprocess_shell(command)).wait()


def in_a_thread(command):
    with ThreadPoolExecutor() as threads:
        threads.submit(subprocess.call, command, shell=True).result()


@pytest.mark.parametrize("start", [shell, os.system, in_a_thread, lambda command: asyncio.run(awaited(command))])
def test_it_is_refused_before_its_program_runs_and_resumes_with_empty_inputs(start):
    def loss(x):
        start("touch ran")
        return x

    with pytest.raises(InvalidInput, match=r"noisy and starts a program.*`inputs=\[\]`"):
        minimize(loss, Float(0, 1), evaluations=4, **CALL)
    assert not Path("ran").exists()
    assert len(minimize(loss, Float(0, 1), evaluations=4, inputs=[], **CALL).top) == 4


def test_a_librarys_look_at_the_machine_is_no_such_program():
    def loss(x):
        platform._uname_cache = None
        return x + len(platform.processor()) + bool(ctypes.util.find_library("m"))

    assert len(minimize(loss, Float(0, 1), evaluations=4, **CALL).top) == 4


def test_a_function_without_noise_needs_no_inputs():
    assert len(minimize(lambda x: float(shell(f"echo {x}")), Float(0, 1), evaluations=4, workers=1, dir="a").top) == 4
