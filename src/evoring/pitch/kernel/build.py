"""Compiles the kernel, once for each instruction set, with the C compiler of the `ziglang` package.

Installing evoring runs this, through hatch_build.py, and so it imports nothing of evoring. With `ziglang` installed,
it also runs as a script. A library's name holds a digest of its sources, so an outdated one is never loaded.
"""

import hashlib
import os
import platform
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

FOLDER = Path(__file__).parent
# Narrowest first. Only x86-64 has the wider ones.
INSTRUCTION_SETS = {"portable": [], "avx2": ["-mavx2", "-mfma"], "avx512": ["-mavx2", "-mfma", "-mavx512f"]}
FLAGS = ["-std=gnu11", "-shared", "-fPIC", "-ffp-contract=off", "-fno-math-errno"]


def library(instruction_set: str) -> Path:
    return FOLDER / f"{platform.machine()}-{instruction_set}-{_digest()}.so"


def compile_to(path: Path, flags: list[str], machine: str = platform.machine()) -> None:
    """Compiles the kernel to a shared library.

    That links no other library, so it loads on a system of any age. `memset` and `memcpy` come from the process.
    """
    with tempfile.TemporaryDirectory(dir=path.parent) as scratch:
        command = [
            sys.executable,
            "-m",
            "ziglang",
            "cc",
            f"--target={machine}-linux-gnu",
            "-mcpu=baseline",
            "-O2",
            "-s",
        ]
        command += [*FLAGS, "-nostdlib", "-fno-stack-protector", *flags, str(FOLDER / "kernel.c"), "-o", "kernel.so"]
        caches = dict.fromkeys(("ZIG_GLOBAL_CACHE_DIR", "ZIG_LOCAL_CACHE_DIR"), str(Path(scratch).absolute()))
        subprocess.run(command, cwd=scratch, env=os.environ | caches, check=True)
        Path(scratch, "kernel.so").replace(path)


def build() -> list[Path]:
    names = list(INSTRUCTION_SETS) if platform.machine() == "x86_64" else ["portable"]
    missing = [name for name in names if not library(name).exists()]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: compile_to(library(name), INSTRUCTION_SETS[name]), missing))
    libraries = [library(name) for name in names]
    for outdated in set(FOLDER.glob(f"{platform.machine()}-*.so")) - set(libraries):
        outdated.unlink(missing_ok=True)
    return libraries


@cache
def _digest() -> str:
    sources = [path.read_bytes() for path in sorted(FOLDER.glob("*.[ch]"))]
    return hashlib.sha256(repr((sources, FLAGS, INSTRUCTION_SETS)).encode()).hexdigest()[:12]


if __name__ == "__main__":
    build()
