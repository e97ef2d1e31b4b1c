"""What a right problem writes, or its libraries keep, is not taken for its data."""

import sqlite3

import pytest
from msgspec.structs import replace

from tests.host.fixtures import trial as trial_fixtures
from tests.host.fixtures.changing_inputs import PROBLEM
from tests.host.fixtures.other_data import a_machine, a_noisy_run, put
from tests.host.fixtures.outputs_beside_data import CASES, COUNTED, COUNTER
from tests.host.fixtures.wrong_data import READS, cut_short, home, resumed  # noqa: F401
from tests.host.support import on_uvloop

CAT = 'os.popen("cat " + "a").read()'


async def an_exact_run(*arguments):
    run = await a_noisy_run(*arguments)
    return replace(run, problem=replace(run.problem, noisy=False))


@on_uvloop
async def test_a_database_that_is_seldom_written_stops_no_noisy_run(tmp_path):
    sqlite3.connect(tmp_path / "results.db").execute("create table results (fitness)").connection.close()
    run = await a_noisy_run(tmp_path, COUNTED, f'{COUNTER}; import sqlite3; self.db = sqlite3.connect("results.db")')
    with a_machine(run, tmp_path) as evaluate:
        for call in range(6):
            assert await evaluate() == call
            if call >= 2:
                put(tmp_path / "results.db", str(call))  # as by another worker


@on_uvloop
async def test_a_database_that_is_seldom_written_soon_costs_an_exact_run_nothing(tmp_path):
    put(tmp_path / "results.db", "1")
    run = await an_exact_run(tmp_path, 'open("calls", "a").write(".") + 0 * len("results.db")')
    with a_machine(run, tmp_path) as evaluate:
        for call in range(8):
            before = (tmp_path / "calls").read_text()
            assert await evaluate(call=call) == 1
            put(tmp_path / "results.db", str(call))
    assert (tmp_path / "calls").read_text() == before + "."


@on_uvloop
async def test_an_exact_run_notices_a_named_file_after_a_harmless_change(tmp_path):
    put(tmp_path / "a", "1")
    with a_machine(await an_exact_run(tmp_path, CAT), tmp_path) as evaluate:
        assert [await evaluate(n=n) for n in range(3)] == [1, 1, 1]
        put(tmp_path / "a", "1.0")
        assert await evaluate(n=3) == 1
        put(tmp_path / "a", "2.0")
        assert "but this machine gives 2.0" in str(await evaluate(n=4))


@on_uvloop
async def test_a_program_that_is_rebuilt_stops_a_noisy_run(tmp_path):
    put(tmp_path / "a", "#!/bin/sh\necho 1"), (tmp_path / "a").chmod(0o755)
    run = await a_noisy_run(tmp_path, 'os.popen("./" + "a").read()')
    with a_machine(run, tmp_path) as evaluate:
        assert [await evaluate() for _ in range(3)] == [1, 1, 1]
        put(tmp_path / "a", "#!/bin/sh\necho 2")
        assert "It differs in a." in str(await evaluate())


@on_uvloop
async def test_a_librarys_cache_is_no_data_for_words_in_the_source(tmp_path):
    (tmp_path / ".cache").mkdir()
    put(tmp_path / ".cache" / "glob" / "fonts", "1")
    reads = 'next(Path.cwd().parent.glob(".c*/g*/fonts")).read_text()'
    put(tmp_path / "site-packages" / "fonts.py", f"from pathlib import Path\ndef load(folder): return {reads}")
    loading = 'os.sys.path.append("../site-packages"); import fonts; self.cache = fonts.load("..")'
    run = await a_noisy_run(project := tmp_path / "project", "self.cache", loading)
    put(tmp_path / ".cache" / "glob" / "fonts", "2")
    with a_machine(run, project) as evaluate:
        assert await evaluate() == 2


@on_uvloop
async def test_reports_beside_listed_cases_set_off_no_checks(tmp_path):
    put(tmp_path / "cases" / "case_1.txt", "0")
    reports = '"n" in structure and os.system("echo > cases/report_$$.txt")'
    run = await a_noisy_run(tmp_path, f"{CASES} + ({reports}) + {COUNTED}", COUNTER)
    with a_machine(run, tmp_path) as evaluate:
        assert [await evaluate(n=n) for n in range(4)] == [0, 1, 2, 3]


@on_uvloop
async def test_an_evaluation_that_stops_halfway_through_a_listing_leaves_it_an_input(tmp_path):
    for name in ("case_1.txt", "case_2.txt"):
        put(tmp_path / "cases" / name, "1")
    some = CASES.replace('.txt")', '.txt")[: structure.get("first")]')
    with a_machine(await a_noisy_run(tmp_path, some), tmp_path) as evaluate:
        assert [await evaluate(), await evaluate(first=1), await evaluate()] == [2, 1, 2]
        put(tmp_path / "cases" / "case_3.txt", "1")
        assert "cases/*.txt" in str(await evaluate())


READS_COUNTED = """
import glob, sys
from pathlib import Path
import evoring

class Steps:
    random = breed = print

    def __init__(self):
        self.data, self.opened = [Path(each).read_text() for each in glob.glob("data/*.csv")], []
        sys.addaudithook(lambda event, arguments: event == "open" and self.opened.append(str(arguments[0])))

    def evaluate(self, job, parents):
        self.opened.clear()
        for step in range(1, 4):
            evoring.trial().report(step, job["skill"])
        return evoring.Result(sum(each.endswith(".csv") for each in self.opened))
"""


@on_uvloop
async def test_pruning_reads_many_files_only_once(tmp_path, monkeypatch):
    (tmp_path / "data").mkdir()
    for number in range(4100):
        (tmp_path / "data" / f"{number}.csv").write_text("1")
    monkeypatch.setattr(trial_fixtures, "PROBLEM", READS_COUNTED)
    with trial_fixtures.a_pool(tmp_path, prune=True, prune_after=1) as pool:
        await trial_fixtures.outcome(pool, skill=1)
        assert (await trial_fixtures.outcome(pool, skill=2)).record.fitness == 0


@on_uvloop
async def test_data_that_every_constructor_prepares_again_is_no_reason_to_load_again(tmp_path):
    (tmp_path / "a").write_text("1\n")
    loading = 'os.system("echo 1 > a; echo >> loads"); self.value = Path("a").read_text()'
    run = await a_noisy_run(tmp_path, "self.value", loading)
    (tmp_path / "loads").unlink()
    with a_machine(run, tmp_path, lambda: put(tmp_path / "a", "1\n")) as evaluate:
        assert await evaluate() == 1
    assert (tmp_path / "loads").read_text() == "\n"


@on_uvloop
async def test_reports_beside_cases_that_the_constructor_lists_lock_nobody_out(tmp_path):
    put(tmp_path / "cases" / "case_1.txt", "1")
    run = await a_noisy_run(tmp_path, "self.total", f"self.total = {CASES}")
    put(tmp_path / "cases" / "report_1.txt", "5")
    with a_machine(run, tmp_path) as evaluate:
        assert await evaluate() == 1


@on_uvloop
async def test_reports_beside_listed_cases_cost_no_checkpoints(home):  # noqa: F811
    put(home / "cases" / "case_1.txt", "1")
    first = f"import glob; cases = {CASES}; trial = evoring.trial()"
    (home / "sum.py").write_text(PROBLEM.replace("trial = evoring.trial()", first).replace(READS, "cases"))
    await cut_short(home)
    put(home / "cases" / "report_1.txt", "5")
    assert await resumed(home) == (3, 1)


@on_uvloop
async def test_a_report_beside_listed_cases_stops_nobody_and_hides_no_later_case(tmp_path):
    put(tmp_path / "cases" / "case_1.txt", "1")
    run = await a_noisy_run(tmp_path, CASES)
    put(tmp_path / "cases" / "report_1.txt", "5")
    with a_machine(run, tmp_path) as evaluate:
        assert await evaluate() == 1
        put(tmp_path / "cases" / "report_2.txt", "5")
        assert await evaluate() == 1
        put(tmp_path / "cases" / "case_2.txt", "1")
        assert "cases/*.txt" in str(await evaluate())


@on_uvloop
async def test_an_exact_run_notices_a_named_file_that_changes_under_an_evaluation(tmp_path):
    put(tmp_path / "a", "1")
    edits = '("edits" in structure and os.system("echo 2 > a")) or '
    with a_machine(await an_exact_run(tmp_path, edits + CAT), tmp_path) as evaluate:
        assert [await evaluate(n=n) for n in range(2)] == [1, 1]
        assert "but this machine gives 2.0" in str(await evaluate(edits=1))


@on_uvloop
@pytest.mark.parametrize(("value", "loading"), [("self.total", f"self.total = {CASES}"), (CASES, "pass")])
async def test_a_second_report_beside_listed_cases_locks_nobody_out(tmp_path, value, loading):
    put(tmp_path / "cases" / "case_1.txt", "1"), put(tmp_path / "cases" / "report_1.txt", "5")
    run = await a_noisy_run(tmp_path, value, loading)
    put(tmp_path / "cases" / "report_2.txt", "5")
    with a_machine(run, tmp_path) as evaluate:
        assert await evaluate() == 1
    put(tmp_path / "cases" / "case_2.txt", "1")
    with a_machine(run, tmp_path) as evaluate:
        assert "cases/*.txt" in str(await evaluate())


@on_uvloop
@pytest.mark.parametrize("is_at_load", [False, True])
async def test_a_new_case_that_only_native_code_reads_is_no_report(tmp_path, is_at_load):
    put(tmp_path / "cases" / "1.txt", "1"), put(tmp_path / "cases" / "2.txt", "1")
    lists = 'self.cases = sorted(glob.glob("cases/*.txt")); Path(self.cases[0]).read_text()'
    reads = "sum(libc.close(libc.open(each.encode(), 0)) + 1 for each in self.cases)"
    loading = f"{lists}; import ctypes; global libc; libc = ctypes.CDLL(None); self.total = {is_at_load} and {reads}"
    run = await a_noisy_run(tmp_path, f"self.total or {reads}", loading)
    put(tmp_path / "cases" / "3.txt", "1")
    with a_machine(run, tmp_path) as evaluate:
        assert "cases/*.txt" in str(await evaluate())
