"""A failed CUDA kernel costs no other structure its score. A small library stands in for the driver."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = """
import ctypes, json, sys, threading, evoring
from concurrent.futures import ThreadPoolExecutor

DRIVER, HOW = sys.argv[1:]

def on_the_gpu(x):
    driver = ctypes.CDLL(DRIVER)
    if driver.launch(0) or driver.cuCtxSynchronize():
        raise RuntimeError("CUDA")
    if x % 4 == 0 and HOW != "used before":
        driver.launch(1)
        if HOW != "late" and driver.cuCtxSynchronize():
            raise RuntimeError("CUDA")
    return x

def loss(x):
    try:
        if HOW != "in a thread":
            return on_the_gpu(x)
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(on_the_gpu, x).result()
    except RuntimeError:
        if HOW in ("raised", "used before"):
            raise
        if HOW == "infeasible":
            raise evoring.Infeasible("too large") from None
        return 1000

def losses(xs):
    return [loss(x) for x in xs]

if __name__ == "__main__":
    threading.Thread(target=threading.Event().wait, daemon=True).start()  # as in a notebook
    if HOW == "used before":
        loss(1)
    if HOW == "batch":  # points would be evaluated alone
        found = evoring.minimize(losses, evoring.Int(1, 20), evaluations=16, gpus=1, batch=8)
    else:
        found = evoring.minimize(loss, evoring.Int(1, 10), points=range(1, 11), evaluations=10, gpus=1)
    afterwards = HOW in ("raised", "used before") and loss(1)
    print(json.dumps([{each.structure: each.fitness for each in found.top}, afterwards]))
"""


@pytest.fixture(scope="module")
def driver(tmp_path_factory):
    folder, source = tmp_path_factory.mktemp("driver"), Path(__file__).with_name("fixtures") / "libcuda.c"
    command = [sys.executable, "-m", "ziglang", "cc", "-O2", "-shared", "-nostdlib", "-Wl,-soname,libcuda.so.1"]
    caches = dict.fromkeys(("ZIG_GLOBAL_CACHE_DIR", "ZIG_LOCAL_CACHE_DIR"), str(folder))
    subprocess.run([*command, source, "-o", "libcuda.so.1"], cwd=folder, env=os.environ | caches, check=True)
    return folder / "libcuda.so.1"


def search(folder, driver, how):
    (folder / "tune.py").write_text(SCRIPT)
    variables, command = os.environ | {"CUDA_VISIBLE_DEVICES": "0"}, [sys.executable, "tune.py", driver, how]
    done = subprocess.run(command, cwd=folder, env=variables, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    scores, afterwards = json.loads(done.stdout)
    return {int(x): score for x, score in scores.items()}, afterwards, done.stderr


@pytest.mark.parametrize("how", ["penalty", "in a thread", "late", "infeasible", "raised"])
def test_sound_structures_keep_their_scores(tmp_path, driver, how):
    scores, afterwards, said = search(tmp_path, driver, how)
    culprits = {} if how in ("infeasible", "raised") else {4: 4, 8: 8} if how == "late" else {4: 1000, 8: 1000}
    assert scores == {x: x for x in range(1, 11) if x % 4} | culprits
    if how == "raised":
        assert afterwards == 1, "the caller has lost its GPU"
    if 1000 in scores.values():  # the worst score is always checked in the caller
        assert "must be restarted" in said


def test_the_rest_of_a_batch_is_evaluated_again(tmp_path, driver):
    scores = search(tmp_path, driver, "batch")[0]
    assert len(scores) >= 16 and scores == {x: x if x % 4 else 1000 for x in scores}


def test_a_fork_of_a_program_that_has_used_cuda_is_not_taken_for_a_failed_kernel(tmp_path, driver):
    scores, afterwards, said = search(tmp_path, driver, "used before")
    assert (scores, afterwards) == ({x: x for x in range(1, 11)}, 1) and "the search goes on in those" in said
