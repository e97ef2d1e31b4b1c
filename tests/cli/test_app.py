import subprocess
import sys

import pytest

from tests.ring.harness import evoring, refusal

HEAVY = {"numpy", "aiohttp", "cryptography", "uvloop", "polars", "matplotlib"}


def imports(*arguments):
    done = subprocess.run(
        [sys.executable, "-X", "importtime", "-m", "evoring", *arguments], capture_output=True, text=True
    )
    assert "Traceback" not in done.stderr
    return {line.rpartition("|")[2].strip().partition(".")[0] for line in done.stderr.splitlines()}


def test_help_imports_nothing_heavy():
    loaded = imports("--help")
    assert "cyclopts" in loaded
    assert not loaded & HEAVY


def test_help_begins_with_the_everyday_commands():
    words = evoring("--help").stdout.split()
    places = [words.index(word) for word in ("Everyday", "try", "status", "Results", "invite", "simulate", "--version")]
    assert places == sorted(places)


@pytest.mark.parametrize("command", ["status", "best", "stop"])
def test_clients_import_nothing_heavy(tmp_path, command):
    loaded = imports(command, "--dir", tmp_path)
    assert "msgspec" in loaded
    assert not loaded & (HEAVY | {"rich"})


def test_a_peer_imports_neither_the_terminal_library_nor_numpy(tmp_path):
    addresses = ("--listen", "127.0.0.1:0", "--http", "127.0.0.1:0")
    loaded = imports("peer", tmp_path / "absent.toml", "--id", "0", "--data", tmp_path, *addresses)
    assert "msgspec" in loaded
    assert not loaded & {"rich", "numpy", "polars"}


def test_a_client_says_what_is_missing(tmp_path):
    assert "RUN.toml --at HOST:PORT, or --dir DIR" in refusal("status")
    assert "holds no ring" in refusal("top", "--dir", tmp_path)
    assert "ID is missing" in refusal("get", "run.toml", "--dir", tmp_path)
    assert "--dir" in evoring("status", "--help").stdout
