"""Other builds of the kernel, and what happens without one."""

import ctypes
import itertools
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from evoring.model.errors import EvoringError
from evoring.pitch import PitchProblem
from evoring.pitch.kernel import build, calls
from studies.pitch.trainer import HELD
from tests.pitch.support import write_logs

CHECKOUT = Path(__file__).parents[2]


@pytest.mark.skipif(not shutil.which("gcc"), reason="the address sanitizer comes with GCC")
@pytest.mark.parametrize("name", calls.instruction_sets())
def test_the_property_tests_pass_under_the_sanitizers(tmp_path, name):
    """They also compare its bits with the product's, which another compiler made."""
    library, checks = tmp_path / "kernel.so", ["-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    flags = [*build.FLAGS, *build.INSTRUCTION_SETS[name], *checks, "-O1", "-g1", "-Wall", "-Werror", "-Wno-psabi"]
    subprocess.run(["gcc", *flags, build.FOLDER / "kernel.c", "-o", library, "-lm"], check=True)
    runtime = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    environment = {"SANITIZED_KERNEL": str(library), "LD_PRELOAD": runtime, "ASAN_OPTIONS": "detect_leaks=0"}
    command = [sys.executable, "-m", "pytest", "-qxs", "-p", "no:cacheprovider", "tests/pitch/test_kernel.py"]
    subprocess.run(command, cwd=CHECKOUT, env=os.environ | environment, check=True)


def test_the_portable_multiply_add_rounds_once_where_twice_would_differ(tmp_path):
    """Each product is just short of half of the addend's last bit, by less than a double can show beside the addend."""
    source = '#include "vector.h"\nfloat add(float a, float b, float c) { return fused(all(a), all(b), all(c))[0]; }'
    (tmp_path / "add.c").write_text(source)
    build.compile_to(tmp_path / "add.so", [f"-I{build.FOLDER}", str(tmp_path / "add.c")])
    add = calls.load(tmp_path / "add.so").add
    add.restype, add.argtypes = ctypes.c_float, [ctypes.c_float] * 3
    for addend, bit in ((1 + 2**-23, 2**-23), (2**-127 + 2**-149, 2**-149)):
        for c, sign in itertools.product((addend, -addend), (1, -1)):
            a, b = sign * (1 + 2**-23) * 2**-60, (1 - 2**-23) * 2**59 * bit
            assert add(a, b, c) == c != ctypes.c_float(a * b + c).value


def test_it_compiles_for_arm(tmp_path):
    build.compile_to(tmp_path / "kernel.so", ["-Wall", "-Werror"], "aarch64")
    header = (tmp_path / "kernel.so").read_bytes()[:20]
    assert (header[:4], header[18]) == (b"\x7fELF", 183)


@pytest.mark.parametrize("name", calls.instruction_sets())
def test_it_calls_no_library_for_arithmetic(name):
    symbols = subprocess.check_output(["nm", "--dynamic", "--undefined-only", build.library(name)], text=True).split()
    assert set(symbols) <= {"U", "memcpy", "memset"}


def test_the_widest_build_that_the_processor_has_is_chosen():
    flags = set(Path("/proc/cpuinfo").read_text().split())
    widest = "avx512" if "avx512f" in flags else "avx2" if {"avx2", "fma"} <= flags else "portable"
    assert calls.kernel()._name == str(build.library(widest))


EVALUATIONS = """
import hashlib, json, sys
from evoring.pitch import PitchProblem
from evoring.pitch.kernel import build, calls
from tests.pitch.support import search

calls.kernel = lambda library=calls.load(build.library(sys.argv[1])): library
found = search(PitchProblem(data=sys.argv[2], cost_s=0.05), 3, population=2)
print(json.dumps([(each.fitness, each.metrics, hashlib.sha256(each.weights).hexdigest()) for each in found]))
"""


def test_whole_evaluations_have_the_same_bits_whatever_the_kernel_numpy_and_blas_use(tmp_path):
    logs, results = write_logs(tmp_path / "logs"), []
    for name in calls.instruction_sets():
        environment = os.environ | HELD[name] | {"XDG_CACHE_HOME": str(tmp_path / name)}
        command = [sys.executable, "-c", EVALUATIONS, name, logs]
        results.append(json.loads(subprocess.check_output(command, cwd=CHECKOUT, env=environment)))
    assert len(results[0]) == 2
    assert all(each == results[0] for each in results)


def test_a_kernel_that_was_built_from_other_sources_is_not_loaded(tmp_path, monkeypatch):
    shutil.copytree(build.FOLDER, tmp_path / "kernel")
    monkeypatch.setattr(build, "FOLDER", tmp_path / "kernel")
    monkeypatch.setattr(build, "_digest", build._digest.__wrapped__)
    monkeypatch.setattr(calls, "kernel", calls.kernel.__wrapped__)
    problem, structure = PitchProblem(flights=3), {"inputs": ["Pitch"], "lags": 1, "layers": []}
    assert problem.evaluate(structure, []).fitness > 0
    with open(tmp_path / "kernel/cells.h", "a") as source:
        source.write("\n")
    with pytest.raises(EvoringError, match=r"has not been built from these sources.* pip install"):
        problem.evaluate(structure, [])
