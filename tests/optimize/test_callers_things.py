"""A search leaves its caller's open files and settings as they are, and the caller's death keeps no later call out."""

import bz2
import gzip
import lzma
import os
import signal
import socket
import subprocess
import sys
import zipfile
from pathlib import Path

import numpy
import pytest

import evoring
from evoring import Float
from evoring.optimize.resuming.labels import Labels
from tests.host.support import wait_for


def search(function, **options):
    return evoring.minimize(function, Float(0, 1), **{"evaluations": 12, "workers": 2, "dir": "ring"} | options)


def test_open_compressed_files_and_archives_stay_readable(capsys):
    logs = {module: module.open(f"log.{module.__name__}", "wt") for module in (gzip, bz2, lzma)}
    archive = zipfile.ZipFile("all.zip", "w")

    def loss(x):
        for log in logs.values():
            print(os.urandom(500_000).hex(), file=log, flush=True)
        archive.writestr(os.urandom(8).hex(), bytes(100_000))
        return x

    assert search(loss, evaluations=3).failures == 0
    said = capsys.readouterr().err
    for module, log in logs.items():
        with log:
            log.write("the caller's")
        assert module.decompress(Path(name := f"log.{module.__name__}").read_bytes()) == b"the caller's"
        assert name in said
    archive.close()
    assert os.path.getsize("all.zip") < 100 and zipfile.is_zipfile("all.zip")


def test_a_function_may_read_an_open_npz_file():
    numpy.savez("samples.npz", values=numpy.arange(10.0))
    for evaluations in (6, 12):
        with numpy.load("samples.npz") as data:
            found = search(lambda x, data=data: data["values"].sum() + x, evaluations=evaluations)
        assert found.failures == 0 and found.best.fitness == 45 + found.best.structure


def test_an_object_that_refuses_every_question_can_be_hashed():
    class Unbound:
        def __getattribute__(self, name):
            raise RuntimeError("there is no request")

    def holding(proxy):
        return Labels(lambda x: proxy).own

    assert holding(Unbound()) == holding(Unbound()) != holding(None)


def test_the_plain_call_that_looks_into_a_failure_leaves_the_callers_settings():
    def loss(x):
        if x < 0.5:
            Path(f"failed-in-{os.getpid()}").touch()
            os.chdir("/")
            os.environ["SOLVER_MODE"] = "careful"
            raise RuntimeError("diverged")
        return x

    home = os.getcwd()
    with socket.socket():  # a fork lacks it, so a failure is looked into
        search(loss, points=[0.1, 0.6, 0.7])  # with fewer than two scores the call would raise
    assert os.getcwd() == home and "SOLVER_MODE" not in os.environ and os.path.exists(f"failed-in-{os.getpid()}")


SLOW = """
import os, time, evoring

def loss(x):
    if "SLOW" in os.environ and os.environ.get("EVORING_TRIALS") and "EVORING_CHECK" not in os.environ:
        os.makedirs("begun", exist_ok=bool(evoring.trial().dir))  # one with checkpoints gets time to save
        time.sleep(4)
    return x

print(evoring.minimize(loss, evoring.Float(0, 1), evaluations=6, workers=1, dir="ring", version="1").evaluations)
"""


@pytest.mark.parametrize("is_killed", [True, False])
def test_a_call_waits_for_the_ring_of_a_killed_caller_and_of_no_other(is_killed):
    command = [sys.executable, "-c", SLOW]
    with subprocess.Popen(command, env=os.environ | {"SLOW": "1"}, process_group=0) as first:
        try:
            wait_for(Path("begun").exists)
            os.killpg(first.pid, signal.SIGKILL * is_killed)
            second = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        finally:
            first.send_signal(signal.SIGINT)
    assert second.stdout == "6\n" if is_killed else "is in use" in second.stderr, second.stderr
