"""Sound functions that `minimize` does not run, or does not resume."""

import subprocess
import sys
from pathlib import Path

from evoring.launch.folder import RingFolder
from evoring.optimize.outcome import saved_function
from tests.known_issues.verdict import demand, known
from tests.optimize.fixtures.lazy_modules import SCRIPT
from tests.ring.harness import PATIENCE_S, until

CACHING = """
import ctypes, os, random, time, evoring

def loss(x):
    cache = ctypes.CDLL(None).open(b"cache", os.O_RDWR)
    os.read(cache, 9)
    if x == 0.5 and os.fstat(cache).st_size == 1:
        os.write(cache, b"2")
        time.sleep(600)
    os.close(cache)
    return x + random.random()

options = dict(noisy=True, reevaluations=0, points=[0.1, 0.2, 0.5], dir="a")
evoring.minimize(loss, evoring.Float(0, 1), evaluations=3, workers=1, **options)
"""


def call(script):
    Path("tune.py").write_text(script)
    return subprocess.run([sys.executable, "tune.py"], capture_output=True, text=True, timeout=PATIENCE_S)


@known("a module that the function names is run, so that its contents can be hashed")
def test_a_lazy_module_in_a_branch_that_is_never_taken_is_not_run():
    for name in ("gpu", "plots"):
        Path(f"{name}.py").write_text("print('it has run')")
    done = call(SCRIPT.replace('return p["x"]', 'return p["x"] if p["x"] < 2 else gpu.loss(p)'))
    assert done.returncode == 0, done.stderr
    demand("it has run" not in done.stdout, done.stdout)


@known("an evaluation logs a native library's write only when it ends")
def test_a_noisy_call_resumes_after_a_kill_that_follows_the_first_write_to_its_cache():
    Path("cache").write_text("1")
    Path("tune.py").write_text(CACHING)
    with subprocess.Popen([sys.executable, "tune.py"]) as first:
        try:
            until(lambda: Path("cache").stat().st_size == 2, "the write")
            until(lambda: "cache" in saved_function(RingFolder(Path("a"))).stamps, "the record of the earlier reads")
        finally:
            first.kill()
    until(lambda: not saved_function(RingFolder(Path("a"))).scratch, "the end of its ring")
    done = call(CACHING)
    demand("cache is not as it was" not in done.stderr, done.stderr)
    assert done.returncode == 0, done.stderr


TWO_SEARCHES = """
import threading, time, evoring

threading.Thread(target=time.sleep, args=(600,), daemon=True).start()
seen = []

def loss(x):
    seen.append(x)
    return x

for name in "ab":
    evoring.minimize(loss, evoring.Float(0, 1), evaluations=4, workers=1, dir=name)
"""


@known("the first search's sample in the caller changes a variable that is in the second one's identity")
def test_a_script_with_a_thread_and_two_searches_of_a_function_that_keeps_a_list_can_be_run_again():
    first, again = call(TWO_SEARCHES), call(TWO_SEARCHES)
    assert first.returncode == 0, first.stderr
    demand(again.returncode == 0, again.stderr)
