"""`evoring update` ships nothing that is withheld, and takes no breeding on trust that changes the problem."""

import asyncio
import importlib
import shutil

import pytest

from evoring.cli.init import new_run, write_new_run
from evoring.evaluate.project import updates
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run, load_search
from tests.host.fixtures.other_data import a_machine, put
from tests.host.fixtures.snapshot import a_noisy_run, home
from tests.host.support import on_uvloop

__all__ = ["home"]

SEARCH = '[problem]\nfactory = "hill:Hill"\n'
HILL = """
import abc, dataclasses, decimal, enum, functools, heapq, logging, mmap, re, threading, typing
from pathlib import Path
from evoring import Result

LOG, WORD, LOCK, HERE, TABLE = logging.getLogger(), re.compile("a"), threading.Lock(), Path(__file__), [1]
Kind, Genes, T = enum.Enum("Kind", "A B"), typing.Optional[list[int]], typing.TypeVar("T")

@dataclasses.dataclass
class Settings:
    sizes: list[int] = dataclasses.field(default_factory=list)

@functools.lru_cache(8)
def cases():
    return [1]

class Hill(abc.ABC):
    shared = [1]

    def __init__(self):
        self.weights, self.settings, self.other = [1], Settings(), OTHER

    def random(self, rng):
        return {"x": rng.random()}

    def breed(self, parents, rng):
        pass
        return {"x": rng.random()}

    def evaluate(self, structure, parents):
        return Result(structure["x"] * cases()[0])
"""


@pytest.fixture
def update(home, monkeypatch):
    """Of a run whose peers have not started. It gives the new snapshot's files."""
    command = importlib.import_module("evoring.cli.update")
    for name in ("_ring", "_leaders", "_confirm"):
        monkeypatch.setattr(command, name, lambda *_: ())

    def updated(**options):
        command.update(str(run_file := home.parent / "run.toml"), **options)
        return updates.latest(load_run(run_file)).project.files

    return updated


def begin(home, settings="", other="0"):
    put(home / "hill.py", HILL.replace("OTHER", other))
    put(home / "search.toml", SEARCH + settings)
    write_new_run(new_run(load_search(home / "search.toml"), None), home.parent / "run.toml")


def breed_with(home, step):
    put(home / "hill.py", (home / "hill.py").read_text().replace("pass", step))


@pytest.mark.parametrize(
    ("step", "other"),
    [
        ("heapq.heappush(self.weights, 2)", "0"),
        ("for each in [self.shared]: each.append(2)", "0"),
        ("cases().append(2)", "0"),
        ("if rng.random() < 0.05: heapq.heappush(TABLE, 2)", "0"),
        ("if parents[0].fitness > 1:\n            heapq.heappush(TABLE, 2)", "0"),
        ("0 if parents[0].fitness < 1 else heapq.heappush(TABLE, 2)", "0"),
        ("__import__('numpy').copyto(self.other, 2)", "__import__('numpy').ones(9)"),
        ("self.other.write(b'x'), self.other.seek(0)", "mmap.mmap(-1, 8)"),
        ("self.other(parents[0].fitness)", "lambda best: best > 0.999999 and heapq.heappush(cases(), 0)"),
    ],
)
def test_breeding_that_changes_the_state_or_cannot_be_seen_not_to_needs_the_users_word(home, update, step, other):
    begin(home, other=other)
    breed_with(home, step)
    with pytest.raises(InvalidInput, match="give --same-fitness"):
        update()


def test_harmless_breeding_that_calls_a_library_is_taken_on_the_users_word(home, update):
    begin(home, other="__import__('numpy').ones(9)")
    breed_with(home, "if rng.random() < 0.2:\n            heapq.heappush(list(self.other / 2), cases()[0])")
    with pytest.raises(InvalidInput, match="give --same-fitness"):
        update()
    assert update(same_fitness=True) != load_run(home.parent / "run.toml").project.files


def test_breeding_that_changes_only_its_own_things_needs_no_word(home, update):
    begin(home, other="__import__('numpy').ones(9)")
    breed_with(home, "if rng.random() < 0.2:\n            list(self.other / 2).append(parents[0].fitness)")
    assert update() != load_run(home.parent / "run.toml").project.files


@pytest.mark.parametrize(
    "files",
    [
        {"search.toml": 'ignore = ["*.png", "password"]', "quick.toml": 'ignore = ["a.png"]'},
        {"renamed.toml": 'ignore = ["a.png", "password"]'},
        {"search.toml": 'inputs = ["password"]'},
        {"../outer.toml": 'directory = "project"\nignore = ["password"]'},
    ],
)
def test_a_new_file_that_any_search_file_withholds_is_not_shipped(home, update, files):
    put(home / "quick.toml", SEARCH)
    begin(home, 'ignore = ["a.png"]')
    (home / "search.toml").unlink()
    for name, settings in files.items():
        put(home / name, SEARCH + settings)
    put(home / "password", "made up")
    assert "password" not in update(same_fitness=True)


def test_a_search_file_with_a_slip_stops_the_update(home, update):
    begin(home)
    put(home / "search.toml", SEARCH + "ignore = [password]")
    put(home / "password", "made up")
    with pytest.raises(InvalidInput, match=r"must leave out .*search\.toml"):
        update(same_fitness=True)


@on_uvloop
async def test_an_update_and_the_peers_need_not_share_a_cache(home, update, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(cache := home.parent / "cache"))
    run = await a_noisy_run(home, "Path('best').write_text('x') * open('a', 'a').write('x')")
    with a_machine(run, home) as evaluate:
        assert await evaluate() == 1
    shutil.rmtree(cache)
    assert "best" not in await asyncio.to_thread(update, same_fitness=True)
    shutil.rmtree(cache)
    put(home / "a", grown := (home / "a").read_text() + "x")
    with a_machine(updates.latest(run), home) as evaluate:
        assert await evaluate() == 1 and (home / "a").read_text() == grown + "x"


@pytest.mark.parametrize(
    ("text", "options", "step"),
    [
        ("widths: object = (1, 2)", "{widths = [1, 2]}", "rng.shuffle(self.widths)"),
        ("step = property(lambda self: TABLE.append(1) or 1)", "{}", "rng.gauss(0, self.step)"),
        ("rest = iter([1])", "{}", "math.fsum(self.rest)"),
    ],
)
def test_a_member_counts_as_what_it_holds_in_the_loaded_problem(home, update, text, options, step):
    start, methods = HILL[: HILL.index("class Hill")], HILL[HILL.index("    def random") :]
    put(home / "hill.py", f"import math{start}@dataclasses.dataclass\nclass Hill:\n    {text}\n{methods}")
    put(home / "search.toml", f"{SEARCH}options = {options}")
    write_new_run(new_run(load_search(home / "search.toml"), None), home.parent / "run.toml")
    breed_with(home, f"if parents[0].fitness > 1: {step}")
    with pytest.raises(InvalidInput, match="give --same-fitness"):
        update()
