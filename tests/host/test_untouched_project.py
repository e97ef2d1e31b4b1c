"""A call that has touched nothing in the project counts, whatever happens there."""

import os

import pytest

from evoring.evaluate.watch.inotify import CREATED, Watch
from evoring.evaluate.watch.ledger import TURNS
from evoring.evaluate.watch.openings import Openings
from tests.host import support
from tests.host.fixtures.changed_project import LIBC, NO_FANOTIFY, require_fanotify, user
from tests.host.fixtures.evaluator import collect, job
from tests.host.fixtures.fork_server import scores
from tests.host.fixtures.other_data import put
from tests.host.fixtures.who_used_a_file import WAIT, during
from tests.host.fixtures.working_folder import BLIND, a_pool, before_any_python, home, is_held_for, outcome
from tests.host.support import on_uvloop

__all__ = ["home"]

LOG = "print(1, file=open('fitness.log', 'a'))"
OVERFLOWING = (
    "import evoring.evaluate.watch.inotify as w; plain = w.Watch.events; "
    "w.Watch.events = lambda self, *rest: [(None, 0) for _ in plain(self, *rest)][:1] + [(None, 0)]"
)
LOSSES = pytest.mark.parametrize("setting", [BLIND, OVERFLOWING], ids=["no inotify", "full queue"])


@pytest.fixture(autouse=True)
def cache(home, monkeypatch):
    """It remembers a folder's turns, and pytest uses a folder's name again."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(folder := home.parent / "cache"))
    return folder


@LOSSES
@pytest.mark.parametrize("code", [LOG, f"{LOG}, open('a').read()"], ids=["log", "log and data"])
@on_uvloop
async def test_the_files_of_others_cost_no_repeat_or_turn_when_events_are_lost(home, monkeypatch, cache, setting, code):
    before_any_python(home, monkeypatch, setting)
    with a_pool(home, outputs=("out/",)) as pool:
        for number in range(3):
            assert await during(pool, home, f"{code}, {WAIT}, 1", f"echo > gone; rm gone; echo > {number}") == 1
            assert (home / "out/calls").read_text() == "x" and not list(cache.rglob(TURNS))
            user(home, "rm out/*")


@LOSSES
@pytest.mark.parametrize("is_native", [False, True])
@on_uvloop
async def test_a_scratch_file_that_comes_and_goes_while_events_are_lost_is_not_shared(
    home, monkeypatch, cache, setting, is_native
):
    before_any_python(home, monkeypatch, setting)
    code = "Path('s').write_text('1'), Path('s').read_text(), os.unlink('s'), 1"
    if is_native:
        code = "c.close(c.creat(b's', 0o600)), c.close(c.open(b's', 0)), c.unlink(b's'), 1"
    with a_pool(home, LIBC if is_native else "pass") as pool:
        assert await outcome(pool, "1") == await outcome(pool, f"time.sleep(0.02), {code}") == 1
        assert list(cache.rglob(TURNS))


@pytest.mark.parametrize("data", ["1", "open('a').read()"])
@pytest.mark.parametrize("write", [LOG, "print(1, file=self.log, flush=True)"])
@on_uvloop
async def test_a_log_sets_off_no_search_for_helpers(home, write, data):
    counts = "h = os.sys.modules['evoring.evaluate.watch.helpers']; self.searches = []; "
    counts += "h.mapped = lambda plain=h.mapped: self.searches.append(1) or plain()"
    with a_pool(home, f"self.log = open('rows', 'a'); {counts}") as pool:
        searches = [await outcome(pool, f"{write}, {data}, len(self.searches)") for _ in range(8)]
    assert searches[2] == searches[-1]


@on_uvloop
async def test_a_switched_link_costs_no_call_until_one_touches_the_project(home):
    put(home / "v1/k", "1"), put(home / "v2/k", "2"), user(home, "ln -s v1 data")
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, "1") == await during(pool, home, f"{WAIT}, 1", "ln -sfn v2 data") == 1
        assert (home / "out/calls").read_text() == "x"
        assert await outcome(pool, "1") == 1
        assert is_held_for("data", await outcome(pool, "open('data/k').read()"))


@on_uvloop
async def test_a_look_at_edited_data_costs_no_call_that_does_without_it(home):
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, "open('a').read()") == 1
        assert await during(pool, home, f"{WAIT}, 1", "printf 2 > a; cat a") == 1
        assert (home / "out/calls").read_text() == "x"
        assert is_held_for("a", await outcome(pool, "open('a').read()"))


@pytest.mark.parametrize(
    ("command", "calls"),
    [
        ("sed -i s/old/new/ notes.txt", "x"),
        ("echo > draft; cat draft; mv draft notes.txt", "xx"),
        ("echo > draft; mv draft table", "xx"),
        ("echo > draft; mv draft out/table", "xx"),
        ("echo > draft; mv draft notes.txt; echo > draft", "xx"),
    ],
)
@on_uvloop
async def test_an_unread_draft_is_judged_by_the_name_that_it_is_given(home, command, calls):
    put(home / "notes.txt", "old\n")
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, "shell('cat a')") == await during(pool, home, f"{WAIT}, shell('cat a')", command)
    assert (home / "out/calls").read_text() == calls


@pytest.mark.parametrize("kind", ["inotify", "fanotify"])
def test_a_watch_ends_its_look_although_events_keep_coming(tmp_path, request, kind):
    if kind == "fanotify":
        require_fanotify(tmp_path)
        (watch := Openings()).add(str(tmp_path))
        request.addfinalizer(lambda: os.close(watch._descriptor))
    else:
        (watch := Watch()).add(str(tmp_path), CREATED)
        request.addfinalizer(watch.close)
    for number in range(500):
        (tmp_path / f"{number:0200}").touch()
    for number, _ in enumerate(watch.events(), 500):
        (tmp_path / f"{number:0200}").touch()
        assert number < 10_000
    assert number >= 999


SAVES = "Path('out/config.json').write_text('1')"


@on_uvloop
async def test_a_look_at_what_the_load_has_saved_costs_no_evaluation(home):
    with a_pool(home, "Path('out/config.json').write_text('1')", slots=2, outputs=("out/",), timeout_s=20) as pool:
        assert await outcome(pool, "1") == 1
        pool.submit([job(100, f"{WAIT}, 1")])
        await support.until((home / "out/calls").exists)
        await scores(pool, "2")
        assert await outcome(pool, "3") == 3
        user(home, "cat out/config.json; touch out/go")
        await collect(pool, 1)
        assert await scores(pool, "1 / 0", *[f"{WAIT}, time.sleep(0.3), 1"] * 6) == [1] * 6
    assert (home / "out/calls").read_text() == "x" * 7


@pytest.mark.parametrize("setting", ["", NO_FANOTIFY], ids=["fanotify", "inotify"])
@pytest.mark.parametrize(
    ("loading", "read"),
    [
        ("pass", "open('out/config.json').read()"),
        ("pass", "shell('cat out/conf*')"),
        (LIBC, "c.read(d := c.open(b'out/config.json', 0), bytes(9), 9) + c.close(d)"),
    ],
    ids=["Python", "program", "native"],
)
@on_uvloop
async def test_the_first_evaluation_that_reads_it_is_made_again(home, monkeypatch, setting, loading, read):
    before_any_python(home, monkeypatch, setting)
    with a_pool(home, f"{loading}; {SAVES}", outputs=("out/",)) as pool:
        assert await outcome(pool, "1") == await outcome(pool, f"open('out/calls', 'a').write('x'), {read}") == 1
    assert (home / "out/calls").read_text() == "xx"
