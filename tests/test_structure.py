"""The rules that keep the source easy to follow, and the simulator faithful to the real peer."""

import ast
import graphlib
import re
import subprocess
import sys
from pathlib import Path

import pytest

import evoring

ROOT = Path(evoring.__file__).parent
TREES = {
    ".".join(path.relative_to(ROOT.parent).with_suffix("").parts).removesuffix(".__init__"): ast.parse(path.read_text())
    for path in sorted(ROOT.rglob("*.py"))
}
FUNCTION_LINES = 70

# Lowest first. A part may import only those before it.
PACKAGES = [
    "migrate.documents", "migrate.history_lines", "model", "system", "peer", "migrate", "web", "client", "evaluate",
    "host", "launch", "results", "fleet", "pitch", "proving", "optimize", "cli",
]  # fmt: skip
PEER_PARTS = [
    "orders",
    "timesheet",
    "ports",
    "singly",
    "waiting",
    "storage",
    "membership.peerset",
    "membership.place",
    "membership.placement",
    "membership.holders",
    "membership.totals",
    "membership.config",
    "membership.members",
    "rpc.health",
    "rpc.clock",
    "rpc.calls",
    "replication.priority",
    "replication.deadlines",
    "replication.lending",
    "replication.bundles",
    "context",
    "replication",
    "rpc",
    "replication.stock",
    "membership",
    "winner.contest",
    "consensus",
    "archive",
    "winner",
    "island_replication",
    "search",
    "distribution",
    "restart",
    "termination",
    "reconfiguration",
    "healing",
    "inventory",
    "node",
    "replication.courier",
    "lifecycle",
    "zone_status",
    "status",
    "peer",
    "submits",
    "loans",
    "api",
]

# All that protocol code may use. The running loop is its clock, and the rest of the world comes through its ports.
PURE_MODULES = {
    "array", "bisect", "collections", "contextlib", "dataclasses", "enum", "functools", "hashlib", "heapq", "itertools",
    "math", "msgspec", "operator", "statistics", "struct", "typing", "zlib", "evoring.model", "evoring.peer",
}  # fmt: skip
PURE_NAMES = {
    "asyncio": {
        "CancelledError", "Event", "FIRST_COMPLETED", "Future", "Lock", "Semaphore", "Task", "TaskGroup", "TimerHandle",
        "gather", "get_running_loop", "shield", "sleep", "timeout", "wait",
    },
    "datetime": {"UTC", "datetime"},
    "random": {"Random"},
    "sqlite3": {"Connection", "DatabaseError", "Error"},
}  # fmt: skip
IMPURE_CALLS = {"open", "print", "input", "hash", "id", "Random", "Connection"}  # hash and id differ between processes
IMPURE_METHODS = re.compile(
    r"now|utcnow|today|run_in_executor|call_soon_threadsafe|getaddrinfo|add_(reader|writer|signal_handler)"
    r"|(sock|subprocess)_.*|create_.*(connection|endpoint|server)"
)


def imports(tree):
    """Dotted names, those imported inside functions too."""
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield from ("." * node.level + f"{node.module}.{alias.name}" for alias in node.names)


def within(name, package):
    return name == package or name.startswith(package + ".")


def innermost(name, packages):
    return max((package for package in packages if within(name, package)), key=len, default=None)


def impurities(tree):
    used = [name for name in imports(tree) if name not in PURE_NAMES]
    for node in ast.walk(tree):
        match node:
            case ast.Attribute(value=ast.Name(id=module), attr=name) if module in PURE_NAMES:
                used.append(f"{module}.{name}")
            case ast.Attribute(attr=name) if IMPURE_METHODS.fullmatch(name):
                yield name
            case ast.Call(func=ast.Name(id=name)) if name in IMPURE_CALLS:
                yield f"{name}()"
            case ast.Call(func=ast.Attribute(value=ast.Name(id=module), attr=name)) if module in PURE_NAMES:
                yield from [f"{name}()"] if name in IMPURE_CALLS else []
            case ast.Import(names=aliases):
                yield from (alias.name for alias in aliases if alias.asname)  # which would hide what is used of it
    for name in used:
        module, _, member = name.partition(".")
        is_pure = member in PURE_NAMES.get(module, ()) or name.startswith("sqlite3.SQLITE_")
        if within(name, "evoring.model.files") or not (is_pure or innermost(name, PURE_MODULES)):
            yield name


def test_protocol_code_has_no_clock_randomness_socket_thread_or_file_of_its_own():
    found = {name: list(impurities(tree)) for name, tree in TREES.items() if within(name, "evoring.peer")}
    assert "evoring.peer.node" in found
    assert {name: uses for name, uses in found.items() if uses} == {}


@pytest.mark.parametrize(
    "source",
    [
        "import time",
        "import datetime; datetime.datetime.now()",
        "import random; random.random()",
        "import random as r",
        "from random import Random; Random()",
        "import random; random.Random()",
        "import asyncio; asyncio.to_thread(f)",
        "from asyncio import open_connection",
        "loop.run_in_executor(None, f)",
        "import sqlite3; sqlite3.connect('x')",
        "open('x')",
        "def f():\n    import numpy",
        "from evoring.host import disk",
        "from ...host import disk",
    ],
)
def test_the_purity_rule_sees(source):
    assert list(impurities(ast.parse(source)))


def test_protocol_code_loads_neither_numpy_nor_the_host():
    program = "import sys, evoring.peer.api; print(*sys.modules)"
    loaded = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=True).stdout.split()
    assert "evoring.peer.node" in loaded
    assert [name for name in loaded if innermost(name, ["numpy", "evoring.host", "evoring.web"])] == []


@pytest.mark.parametrize(("parent", "order"), [("evoring", PACKAGES), ("evoring.peer", PEER_PARTS)])
def test_each_part_imports_only_lower_ones(parent, order):
    rank = {f"{parent}.{part}": index for index, part in enumerate(order)}
    modules = [name for name in TREES if name.startswith(parent + ".") and not name.endswith("__main__")]
    assert [name for name in modules if not innermost(name, rank)] == [], "give the new part its place in the order"
    upward = [
        f"{name} imports {imported}"
        for name in modules
        for imported in imports(TREES[name])
        if rank.get(innermost(imported, rank), -1) > rank[innermost(name, rank)]
    ]
    assert upward == []


@pytest.mark.parametrize("module", ["evoring.evaluate.workers.worker_main", "evoring.cli.peer"])
def test_the_workers_start_before_anything_imports_the_event_loop(module):
    program = f"import sys, {module}; print(*sys.modules)"
    assert "asyncio" not in subprocess.check_output([sys.executable, "-c", program], text=True).split()


def test_no_modules_import_each_other():
    graph = {name: {innermost(each, TREES) for each in imports(tree)} - {None, name} for name, tree in TREES.items()}
    graphlib.TopologicalSorter(graph).prepare()  # raises CycleError, which names them


def test_functions_are_short():
    long = [
        f"{name}.{node.name}"
        for name, tree in TREES.items()
        for node in ast.walk(tree)
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef) and node.end_lineno - node.lineno >= FUNCTION_LINES
    ]
    assert long == []


EARLIER_FORMAT = re.compile(
    r"formats?[ _]\d|(earlier|older|previous) (release|format)|\b0\.[1-9]\.0\b|format_at_init *(==|<|>)", re.I
)
# Pitch has formats of its own: networks, and the rules for logs. A function's old hash needs the live function.
KNOW_EARLIER_FORMATS = ["migrate", "pitch", "optimize.resuming.labels", "optimize.resuming.identities"]


def test_only_the_migrator_knows_an_earlier_format():
    exempt = [f"evoring.{name}" for name in KNOW_EARLIER_FORMATS]
    paths = (path for path in ROOT.rglob("*.py") if EARLIER_FORMAT.search(path.read_text()))
    names = [".".join(path.relative_to(ROOT.parent).with_suffix("").parts) for path in paths]
    assert "evoring.migrate.format1" in names
    assert [name for name in names if not innermost(name, exempt)] == []


def test_the_quick_tests_exist_and_leave_out_no_folder():
    tests = Path(__file__).parent
    listed = re.findall(r"^tests/([^:\n]+)(?:::(\w+))?", (tests / "quick.txt").read_text(), re.MULTILINE)
    for path, name in listed:
        assert f"def {name}(" in (tests / path).read_text() if name else (tests / path).exists(), (path, name)
    covered = {(tests / path).parent if path.endswith(".py") else tests / path for path, _ in listed}
    assert {path.parent for path in tests.rglob("test_*.py")} - covered == {tests / "known_issues"}


def test_no_test_file_is_imported():
    paths = [path for path in Path(__file__).parent.rglob("*.py") if "format-" not in str(path)]
    imported = {(path.name, name) for path in paths for name in imports(ast.parse(path.read_text()))}
    assert ("conftest.py", "tests.network") in imported
    assert [each for each in imported if re.match(r"tests\.(.*\.)?test_", each[1])] == []
