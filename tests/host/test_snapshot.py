"""What a snapshot holds, and what evaluators see through it."""

import asyncio
import os
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from evoring.evaluate.project import snapshot, updates, workspace
from evoring.evaluate.project.ignores import with_later_ignores
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run, load_search, write_run
from tests.host.fixtures.other_data import a_machine, put
from tests.host.fixtures.outputs_beside_data import CASES
from tests.host.fixtures.snapshot import (
    CAT,
    a_noisy_run,
    home,  # noqa: F401
)
from tests.host.support import a_run, on_uvloop
from tests.ring.harness import write_search

# ruff: noqa: F811

MAPS = 'self.data = mmap.mmap(os.open("a", os.O_RDONLY), 0, access=mmap.ACCESS_READ)'


def taken(home, problem=""):
    search = load_search(write_search(home, problem=problem))
    (home / "hill.py").write_text("")
    return snapshot.with_snapshot(a_run(problem=search.problem))


def test_a_snapshot_holds_no_secret_and_nothing_of_a_run(home, monkeypatch):
    monkeypatch.setenv("KEY", "hunter2")
    before = taken(home, 'environment = ["KEY"]')
    others = {".env": "A=1", "runs/a/launcher.lock": "", "disk/peer.db": ""}
    others |= {"cases/id": "-----BEGIN OPENSSH PRIVATE KEY-----", "env/pyvenv.cfg": ""}
    for name, text in others.items():
        put(home / name, text)
    write_run(before, home / "old.toml.bak")
    (home / "cases" / "loop").symlink_to(home.parent)
    after = taken(home.rename(home.with_name("moved")), 'timeout_s = 5\nenvironment = ["KEY"]')
    assert after.snapshot == before.snapshot and "hunter2" not in repr(after)
    assert after.project.files.keys() - {"runs"} == {
        "a",
        "run.sh",
        "hill.py",
        "cases",
        "cases/case_1.txt",
        "cases/notes.txt",
    }


def test_a_log_that_grows_before_the_snapshot_is_stored_is_stored_as_it_was(home):
    run = taken(home)
    put(home / "a", "12")
    assert (snapshot.store(run, home.parent) / "a").read_text() == "1"


def test_no_file_is_left_out_for_its_name(home):
    put(home / "no\u202fbreak\n.csv", "1")
    assert "no\u202fbreak\n.csv" in taken(home).project.files
    put(home / os.fsdecode(b"\xe9.csv"), "1")
    with pytest.raises(InvalidInput, match="not UTF-8"):
        taken(home)


@on_uvloop
async def test_declared_data_that_was_wrong_only_while_the_problem_loaded_is_in_no_score(home):
    run = await a_noisy_run(home, "self.total", f"self.total = {CASES}", 'inputs = ["cases"]')
    put(case := home / "cases" / "case_1.txt", "2")
    with a_machine(run, home, lambda: put(case, "1")) as evaluate:
        assert "It differs in cases/case_1.txt." in str(await evaluate())
    away = (home / "cases").rename(home / "away")
    with pytest.raises(InvalidInput, match="cases"), a_machine(run, home, lambda: away.rename(home / "cases")):
        pass


def test_a_large_project_is_refused_with_the_line_that_mends_it(home):
    with open(home / "cases" / "huge", "wb") as file:
        file.truncate(snapshot.MOST_BYTES)
    with pytest.raises(InvalidInput, match=r"cases \(256 MB.* add `inputs = \[\"cases\"\]`"):
        taken(home)
    problem = replace(load_search(home / "search.toml").problem, ignore=("hu*",))
    assert "cases/huge" not in snapshot.with_snapshot(a_run(problem=problem)).project.files


@on_uvloop
@pytest.mark.parametrize("is_declared", [False, True])
@pytest.mark.parametrize(
    ("value", "loading", "name"), [(CAT, "pass", "a"), ("self.data[:]", MAPS, "a"), (CASES, "pass", "cases/case_2.txt")]
)
async def test_no_edit_reaches_a_noisy_run_however_its_data_is_read(home, value, loading, name, is_declared):
    run = await a_noisy_run(home, value, loading, 'inputs = ["a", "cases"]' * is_declared)
    with a_machine(run, home) as evaluate:
        assert [await evaluate() for _ in range(3)] == [1, 1, 1]
        put(home / name, "2")
        outcomes = [await evaluate()]
    try:
        with a_machine(run, home) as evaluate:
            outcomes.append(await evaluate())
    except InvalidInput as refusal:
        outcomes.append(refusal)
    expected = f"It differs in {name}." if is_declared else f"the problem reads {name}, which"
    assert all(expected in str(each) for each in outcomes), outcomes


@on_uvloop
async def test_a_declared_input_that_is_wrong_only_within_an_evaluation_is_in_no_score(home):
    spoils = 'os.popen("[ -e once ] || echo 5 > a; cat a; [ -e once ] || printf 1 > a; touch once").read()'
    run = await a_noisy_run(
        home, f'{spoils} if "spoils" in structure else {CAT}', problem='inputs = ["a"]', outputs=["once"]
    )
    with a_machine(run, home) as evaluate:
        for _ in range(5):
            put(home / "a", "1")
            assert await evaluate() == 1
        await asyncio.sleep(0.02)  # a tick of the clock of files
        assert await evaluate(spoils=True) == 1


@on_uvloop
async def test_a_database_that_is_seldom_written_refuses_no_restarted_machine_and_is_kept(home):
    run = await a_noisy_run(home, '"good" in structure and os.system("echo 2 >> a")')
    for _ in range(2):
        with a_machine(run, home) as evaluate:
            assert [await evaluate(), await evaluate(good=True)] == [0, 0]
    assert (home / "a").read_text().startswith("12\n2\n")


@on_uvloop
async def test_declared_outputs_reach_the_project_even_by_a_rename(home):
    writes = '"w" in structure and os.system("echo 1 >> log; echo 2 > out/x; echo 3 > draft; mv draft best")'
    with a_machine(await a_noisy_run(home, writes, outputs=["log", "out/", "best"]), home) as evaluate:
        assert [await evaluate(w=n) for n in range(2)] == [0, 0]
    # The first evaluation is made again in turn, for the sake of its draft.
    assert [(home / name).read_text() for name in ("log", "out/x", "best")] == ["1\n1\n1\n", "2\n", "3\n"]


@on_uvloop
async def test_a_write_to_the_data_of_the_snapshot_is_in_no_score_and_spares_its_copy(home):
    run = await a_noisy_run(home, f'("w" in structure and os.system("echo 2 > a")) or {CAT}')
    for structure in ({"w": 1}, {}):
        with a_machine(run, home) as evaluate:
            assert "the problem reads a, which" in str(await evaluate(**structure))
    assert Path(run.folder, snapshot.STORE, run.snapshot, "files/a").read_text() == "1"


async def score_after_an_edit_among_many_files(home, read, loading="pass", edit=None):
    """The problem's clock stands still, so that the next look at all the files never falls due."""
    for number in range(40):
        put(home.parent / "data" / str(number), "1")
    run = await a_noisy_run(home, read, f"import time; time.monotonic = lambda: 1.0; {loading}", 'inputs = ["../data"]')
    with a_machine(run, home) as evaluate:
        assert await evaluate(x=1) == 1
        edit() if edit else put(home.parent / "data" / "0", "2")
        return str(await evaluate(x=2))


UNSEEN = 'os.popen("cat ../dat?/0").read()'
NO_WATCH = "import evoring.evaluate.watch.inotify as w; w._libc.inotify_init1 = lambda flags: -1"
FROM_AFAR = "import evoring.evaluate.watch.inotify as w; w.Watch.changes = lambda self: {}"  # as with an edit over NFS


@pytest.mark.parametrize(
    ("read", "loading"),
    [
        ('open("../data/0").read()', FROM_AFAR),
        ('os.popen("cat ../data/0").read()', FROM_AFAR),
        (UNSEEN, "pass"),
        (UNSEEN, NO_WATCH),
    ],
)
@on_uvloop
async def test_an_edit_of_one_of_many_declared_files_is_in_no_score(home, read, loading):
    assert "data/0" in await score_after_an_edit_among_many_files(home, read, loading)


NATIVE_MAP = (
    'import ctypes as c; f = c.CDLL(None).mmap; f.restype = c.c_void_p; d = os.open("../data/0", 0); '
    "at = f(None, 1, 1, 1, d, 0); os.close(d); self.read = lambda: c.string_at(at, 1)"
)


def edit_from_afar(home):
    """As with NFS, no event reaches the file's folder."""
    os.link(home.parent / "data/0", home.parent / "afar")
    with open(home.parent / "afar", "r+") as file:
        file.write("2")


@pytest.mark.parametrize(("read", "loading"), [(UNSEEN, "pass"), ("self.read()", NATIVE_MAP)])
@on_uvloop
async def test_an_edit_that_inotify_does_not_report_is_in_no_score(home, read, loading):
    assert "data/0" in await score_after_an_edit_among_many_files(home, read, loading, lambda: edit_from_afar(home))


MAPS_AND_SERVES = """
import mmap, os
data = mmap.mmap(os.open("../data/0", os.O_RDONLY), 0, access=mmap.ACCESS_READ)
while os.read(0, 1):
    os.write(1, data[:1])
"""


@on_uvloop
async def test_an_edit_from_afar_of_a_file_that_a_lasting_program_has_mapped_is_in_no_score(home):
    put(home / "maps.py", MAPS_AND_SERVES)
    start = "self.p = __import__('subprocess').Popen([os.sys.executable, 'maps.py'], stdin=-1, stdout=-1, bufsize=0)"
    read = "(self.p.stdin.write(b'?'), self.p.stdout.read(1))[1]"
    loading = f"{start}; {read}"
    score = await score_after_an_edit_among_many_files(home, read, loading, lambda: edit_from_afar(home))
    assert "data/0" in score


@pytest.mark.parametrize("swapped", ["data", "store", "store/one"])
@on_uvloop
async def test_a_swap_on_the_way_to_one_of_many_declared_files_is_in_no_score(home, swapped):
    def swap():
        copy = shutil.copytree(path := home.parent / swapped, home.parent / "copy")
        put(next(copy.rglob("0")), "2")
        path.rename(home.parent / "old"), copy.rename(path)

    (home.parent / "store/one").mkdir(parents=True)
    (home.parent / "data").symlink_to("store/one")
    assert "data/0" in await score_after_an_edit_among_many_files(home, UNSEEN, edit=swap)


@on_uvloop
async def test_a_machine_needs_either_the_stored_snapshot_or_the_same_project(home):
    run = await a_noisy_run(home, CAT)
    copy = home.rename(home.with_name("copy"))
    with a_machine(load_run(home.parent / "run.toml"), copy) as evaluate:
        assert await evaluate() == 1
    shutil.rmtree(home.parent / snapshot.STORE)
    put(copy.rename(home) / "a", "2")
    with pytest.raises(InvalidInput, match=r"differs in a\."):
        workspace.Workspace(run)


@on_uvloop
async def test_init_names_what_the_problem_uses_beside_its_snapshot(home, capsys, monkeypatch):
    monkeypatch.setenv("GAIN", "1")
    put(home.parent / "data" / "b", "1")
    value = '(dict(os.environ), Path("log").touch(), os.getenv("GAIN"), Path("../data/b").read_text())[3]'
    await a_noisy_run(home, value, 'os.environ.get("AT_LOAD")')
    said = capsys.readouterr().out
    for line in ('inputs = ["../data/b"]', 'environment = ["AT_LOAD","GAIN"]', 'outputs = ["log"]', "holds a, cases/"):
        assert line in said


def test_a_machine_with_another_value_of_a_declared_variable_is_refused(home, monkeypatch):
    run = taken(home, 'environment = ["GAIN"]')
    workspace.Workspace(run).close()
    monkeypatch.setenv("GAIN", "")
    with pytest.raises(InvalidInput, match="GAIN had another value"):
        workspace.Workspace(run)


@on_uvloop
async def test_only_the_operators_key_can_change_the_code_of_a_run(home, monkeypatch):
    run = await a_noisy_run(home, "1")
    assert updates.key_file().read_text() not in (home.parent / "run.toml").read_text()
    put(home / "a", "2")
    updates.publish(run, edited := snapshot.with_snapshot(run))
    assert updates.latest(run).project == edited.project != run.project
    (signed,) = Path(run.folder, snapshot.STORE).glob("update-*")
    shutil.copy(signed, signed.with_name("update-other.json"))
    assert updates.latest(replace(run, run_id="other")).snapshot == run.snapshot
    monkeypatch.setenv("XDG_CONFIG_HOME", str(home.parent / "another"))
    with pytest.raises(InvalidInput, match="not the key"):
        updates.publish(run, edited)
    os.unlink(signed)
    updates.publish(replace(run, operator=updates.operator_key().public_key().public_bytes_raw().hex()), edited)
    assert updates.latest(run) == run


def test_patterns_that_are_added_to_ignore_count_even_if_an_old_one_is_respelt(home):
    run = taken(home, 'ignore = ["plot.png"]')
    write_search(home, problem='ignore = ["*.png", "password"]')
    assert "password" in with_later_ignores(run, run.project.files).problem.ignore
