"""What the forks of `minimize` must not share with the caller, or with their later evaluations."""

import ctypes
import gzip
import os
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

from evoring import Choice, Float, minimize


def test_a_stream_that_native_code_holds_open_keeps_the_callers_lines():
    zlib = ctypes.CDLL("libz.so.1")
    zlib.gzopen.restype = ctypes.c_void_p
    stream = ctypes.c_void_p(zlib.gzopen(b"log.gz", b"w"))

    def note(line):
        zlib.gzputs(stream, f"{line}\n".encode())
        return zlib.gzflush(stream, 2)

    note("first")
    minimize(note, Float(0, 1), evaluations=4, workers=1, version="1")
    note("last")
    assert zlib.gzclose(stream) == 0
    lines = []
    with suppress(gzip.BadGzipFile):
        lines = gzip.decompress(Path("log.gz").read_bytes()).split()
    assert {b"first", b"last"} <= set(lines), lines


def test_a_write_into_a_large_array_of_the_space_is_undone_though_a_fork_lives_on():
    def loss(point):
        point["array"][2_000_001] += 1
        if not os.fork():
            time.sleep(3)
            os._exit(0)
        return point["array"][2_000_001]

    space = {"array": Choice([np.zeros(4_000_000)]), "x": Float(0, 1)}
    found = minimize(loss, space, evaluations=5, workers=1, noisy=True, reevaluations=1)
    assert (scores := {each.fitness for each in found.top}) == {1}, scores
