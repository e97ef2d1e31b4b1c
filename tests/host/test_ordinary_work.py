"""Ordinary problems that start programs, and ordinary work in their folder."""

import asyncio

import pytest

from tests.host.fixtures.changed_project import LIBC, NO_FANOTIFY, user
from tests.host.fixtures.evaluator import collect, job
from tests.host.fixtures.fork_server import scores
from tests.host.fixtures.one_observation import with_a_user
from tests.host.fixtures.other_data import put
from tests.host.fixtures.who_used_a_file import WAIT, during
from tests.host.fixtures.working_folder import a_pool, before_any_python, home, is_held_for, outcome
from tests.host.support import on_uvloop

__all__ = ["home"]

MESH = "if [ $1 = fine ]; then cat a > mesh; cat mesh; else cat a; fi"


@pytest.mark.parametrize(("look", "times"), [("cat mesh", 1), ("grep -r 1 .", 5)])
@on_uvloop
async def test_looks_at_a_scratch_file_fail_no_evaluation(home, look, times):
    put(home / "sim.sh", MESH)
    with a_pool(home, outputs=("out/",)) as pool:
        for _ in range(3):
            assert await outcome(pool, "shell('sh sim.sh fine')") == 1
        user = f"printf x >> out/looks; [ $(wc -c < out/looks) -gt {times} ] || {look}"
        assert await with_a_user(pool, home, "shell('sh sim.sh coarse')", user) == 1


@pytest.mark.parametrize("score", ["1", "open('good').read() if os.path.exists('good') else 1"])
@on_uvloop
async def test_a_program_may_write_once_a_file_that_earlier_evaluations_have_missed(home, score):
    code = "not os.path.exists('good') and {} and shell('cp a good'), " + score
    with a_pool(home) as pool:
        assert [await outcome(pool, code.format(each)) for each in (False, True, True, False)] == [1] * 4


@pytest.mark.parametrize("is_a_script", [False, True])
@pytest.mark.parametrize("command", ["echo ran >> sim.log; cat a", "date +%N > sim.log 2>&1; cat a"])
@on_uvloop
async def test_a_look_at_a_scripts_log_holds_nothing(home, command, is_a_script):
    put(home / "sim.log", "old\n"), put(home / "sim.sh", command)
    with a_pool(home, outputs=("out/",)) as pool:
        code = f"shell({'sh sim.sh' if is_a_script else command!r})"
        assert await outcome(pool, code) == 1
        assert await with_a_user(pool, home, code, "tail sim.log") == 1
        assert is_held_for("sim.log", await outcome(pool, "len(shell('cat sim.log; echo >> sim.log'))"))


@on_uvloop
async def test_code_can_be_edited_after_a_search_of_the_project(home):
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, code := "shell('cat a')") == 1
        assert await with_a_user(pool, home, code, "grep -r 1 .") == 1
        assert await with_a_user(pool, home, code, "wc made.py; echo '# note' >> made.py") == 1


@pytest.mark.parametrize("options", ["-Em cost", "-u -S -m cost", "-W ignore -E -m cost", "-X utf8 -Em cost"])
@on_uvloop
async def test_an_edited_module_that_an_isolated_python_reads_only_now_and_then_is_in_no_score(home, options):
    put(home / "cost.py", "print(1)")
    with a_pool(home) as pool:
        assert await outcome(pool, "shell('echo 1')") == 1
        put(home / "cost.py", "print(2)")
        assert is_held_for("cost.py", await outcome(pool, f"shell(os.sys.executable + ' {options}')"))


@pytest.mark.parametrize(
    "others",
    [
        "mkdir ../new; echo > ../new/log; mv ../new .",
        "touch disk/evoring-v5.peer-new.run-1; echo > disk/original; cat disk/original",
    ],
)
@on_uvloop
async def test_another_programs_new_folder_costs_no_evaluation_without_fanotify(home, monkeypatch, others):
    before_any_python(home, monkeypatch, NO_FANOTIFY)
    with a_pool(home, LIBC, outputs=("out/",)) as pool:
        (home / "disk").mkdir()
        assert await outcome(pool, "1") == await during(pool, home, f"{WAIT}, 1", others) == 1
    assert (home / "out/calls").read_text() == "x"


@on_uvloop
async def test_a_repeat_goes_ahead_of_the_waiting_jobs(home):
    with a_pool(home) as pool:
        assert await outcome(pool, "1") == 1
        pool.submit([job(100, "Path('x').write_text('1'), Path('x').read_text()"), job(101, "2")])
        assert [each.job for each in await collect(pool, 2)] == [100, 101]


@pytest.mark.parametrize("use", ["__import__('pytest').X", "shell(os.sys.executable + ' -c \"import pytest\"')"])
@pytest.mark.parametrize("file", ["pytest/__init__.py", "pytest.py"])
@pytest.mark.parametrize(("key", "pattern"), [("inputs", "{}"), ("ignore", "{}"), ("ignore", "pyt*")])
@on_uvloop
async def test_a_package_that_the_snapshot_leaves_out_hides_its_installed_namesake(home, key, pattern, file, use):
    put(home / file, "print(X := 7)")
    with a_pool(home, **{key: (pattern.format(file.partition("/")[0]),)}) as pool:
        assert await outcome(pool, use) == 7


@on_uvloop
async def test_a_module_that_is_added_later_hides_none(home):
    with a_pool(home, ignore=("plots",)) as pool:
        put(home / "fnmatch.py", "1 / 0"), put(home / "re.py", "1 / 0")
        assert await outcome(pool, "shell(os.sys.executable + ' -c \"import re, fnmatch; print(1)\"')") == 1


@pytest.mark.parametrize("slots", [1, 3])
@on_uvloop
async def test_a_load_may_build_anew_a_program_that_the_snapshot_has(home, slots):
    user(home, build := "install /bin/cat sim")
    with a_pool(home, f"shell({build!r})", slots) as pool:
        assert await scores(pool, *["shell('./sim a')", "1 / 0"] * 4) == [1] * 4


@pytest.mark.parametrize(
    ("loading", "calls"), [("import hashlib, json, ssl", "x"), ("import numpy", "xx"), (LIBC, "xx")]
)
@on_uvloop
async def test_without_fanotify_only_native_code_may_have_used_a_strangers_file(home, monkeypatch, loading, calls):
    before_any_python(home, monkeypatch, NO_FANOTIFY)
    with a_pool(home, loading, outputs=("out/",)) as pool:
        assert await outcome(pool, "1") == await during(pool, home, f"{WAIT}, 1", "echo > rows; cat rows") == 1
    assert (home / "out/calls").read_text() == calls


@pytest.mark.parametrize("path", ["out/prepared", "../prepared"])
@pytest.mark.parametrize(
    "prepare", ["f = open('{}', 'w'); time.sleep(0.3); f.write('1'); f.close()", "shell('(sleep 0.3; echo 1) > {}')"]
)
@on_uvloop
async def test_a_new_evaluator_prepares_no_file_while_others_read_it(home, prepare, path):
    read = f"min((time.sleep(0.02), float(open('{path}').read() or 0))[1] for _ in range(10))"
    with a_pool(home, prepare.format(path), slots=2, outputs=("out/",)) as pool:
        assert await scores(pool, "1 / 0", *[read] * 10) == [1] * 10


@pytest.mark.parametrize(
    "write",
    [
        "Path(__import__('tempfile').mkdtemp(dir='..'), 'x').write_text('1')",
        "print(1, file=self.__dict__.setdefault('log', open(f'out/{os.getpid()}', 'w')))",
        "open('out/lock', 'w'); open('out/log', 'a').write('x')",
    ],
)
@on_uvloop
async def test_loads_with_only_files_of_their_own_are_made_once(home, write):
    with a_pool(home, f"{write}; open('out/loads', 'a').write('x')", slots=2, outputs=("out/",)):
        assert (home / "out/loads").read_text() == "xx"


@on_uvloop
async def test_a_template_that_each_load_writes_and_each_evaluation_extends_is_not_repeated_for_ever(home):
    put(home / "deck", "1\n")
    with a_pool(home, "print(1, file=open('deck', 'w'))") as pool:
        async with asyncio.timeout(30):
            assert is_held_for("deck", await outcome(pool, "print(2, file=open('deck', 'a')), shell('tail -n1 dec?')"))


@on_uvloop
async def test_a_load_that_saves_what_nothing_reads_waits_for_no_evaluation(home):
    with a_pool(home, "Path('out/config.json').write_text('1')", slots=2, outputs=("out/",), timeout_s=20) as pool:
        assert await outcome(pool, "1") == 1
        assert await scores(pool, f"{WAIT}, 1", "1 / 0", "Path('out/go').touch(), 1") == [1, 1]


@on_uvloop
async def test_no_score_comes_from_an_output_that_two_loads_wrote_at_once(home):
    load = "open('out/x', 'w').write('a'); time.sleep(3); open('out/x', 'a').write('b')"
    with a_pool(home, f"{load}; self.file = open(__file__)", slots=2, outputs=("out/",)) as pool:
        assert await scores(pool, *["time.sleep(5) or 1"] * 2) == [1, 1]
        assert await scores(pool, "len(open('out/x').read())") == [2]


@pytest.mark.parametrize(
    ("before", "meanwhile"),
    [
        ("0", "shell('cat out/pre*')"),
        ("(m := __import__('mmap').mmap(os.open('out/prepared', 0), 0, prot=1))", "float(m[:])"),
    ],
)
@on_uvloop
async def test_a_first_read_of_a_file_that_is_half_prepared_is_in_no_score(home, before, meanwhile):
    wait = "[time.sleep(0.01) for _ in iter(Path('out/{}').exists, {})]".format
    write = "Path('out/prepared').write_text('{}')".format
    loading = f"{write(0)}; os.makedirs('out/half', exist_ok=True); {wait('hold', False)}; {write(1)}"
    with a_pool(home, loading, slots=2, outputs=("out/",), timeout_s=20) as pool:
        assert await outcome(pool, "1") == 1
        user(home, "rmdir out/half; touch out/hold")
        read = f"{before}, {WAIT}, {wait('half', True)}, (x := {meanwhile}), Path('out/hold').unlink(True), x"
        assert await scores(pool, read, f"{wait('calls', True)}, Path('out/go').touch(), 1 / 0") == [1]
