"""Each worker loads the problem afresh, and an evaluation leaves nothing in it for the next."""

import os
import signal

import pytest

from evoring.cli.init import new_run
from evoring.evaluate.workers.spool import Spool
from evoring.host.footprint import memory_need
from evoring.launch.creation import create_run
from evoring.model.search import ProblemSettings, Search
from evoring.results.reference import with_reference
from tests.host.fixtures.evaluator import PID, collect, evaluate, job
from tests.host.fixtures.fork_server import FAIL, a_pool, scores
from tests.host.support import is_alive, on_uvloop, until


def loads(home):
    return len((home / "loads").read_text())


@pytest.mark.parametrize(
    "constructor",
    [
        "import numpy; self.data = numpy.random.RandomState(0).rand(300, 300) @ numpy.ones(300)",
        "logging.basicConfig(filename='own.log'); logging.warning('loaded')",
        "self.file = open(__file__)",
        "self.pool = concurrent.futures.ThreadPoolExecutor(); self.pool.submit(int).result()",
        "self.solver = subprocess.Popen(['sleep', '60'])",
        "self.link = socket.socketpair()",
        "self.db = sqlite3.connect('own.db'); self.db.execute('select * from sqlite_master')",
        "self.buffer = mmap.mmap(-1, 8)",
        "self.folder = tempfile.mkdtemp(dir='.')",
        "self.name = f'scratch-{os.getpid()}'",
        "self.name = uuid.uuid4()",
        "self.port = random.randrange(9000, 9999)",
        "self.port = 9000 + evoring.trial().slot",
        "self.device = os.environ['EVORING_SLOT']",
        "self.name = time.time_ns()",
    ],
)
@on_uvloop
async def test_each_worker_loads_the_problem(tmp_path, constructor):
    with a_pool(tmp_path, constructor, [{}] * 3) as pool:
        assert await scores(pool, "Result(1)") == [1]
    assert loads(tmp_path) == 3


@on_uvloop
async def test_workers_with_other_gpus_share_nothing(tmp_path):
    gpus = [{"CUDA_VISIBLE_DEVICES": str(slot % 2)} for slot in range(4)]
    meet = f"[open('{tmp_path}/met', 'a').write('x')] and [0 for _ in iter(lambda: os.stat('{tmp_path}/met')[6], 4)]"
    with a_pool(tmp_path, "self.gpu = os.environ['CUDA_VISIBLE_DEVICES']", gpus) as pool:
        seen = await scores(pool, *[f"[{meet}] and Result(int(os.environ['EVORING_SLOT'] + self.gpu))"] * 4)
    assert sorted(seen) == [0, 11, 20, 31] and loads(tmp_path) == 4


@pytest.mark.parametrize("constructor", ["", "os.getpid()"])
@pytest.mark.parametrize("ending", [FAIL, "Result(float('nan'))", "setattr(self, 'is_spent', True) or Result(0)"])
@on_uvloop
async def test_a_worker_is_replaced_after_a_failure_or_once_its_problem_is_spent(tmp_path, constructor, ending):
    with a_pool(tmp_path, constructor) as pool:
        *_, after = await scores(pool, f"setattr(self, 'bad', 1) or {ending}", "Result(getattr(self, 'bad', 0))")
    assert after == 0 and loads(tmp_path) == 2


@on_uvloop
async def test_the_next_worker_goes_on_in_the_same_spool(tmp_path):
    with a_pool(tmp_path) as pool:
        await evaluate(pool, *["Result(1)", FAIL] * 10)
    assert [(each.previous, each.job) for each in Spool(tmp_path / "spool").salvage()][1:] == [
        (number, number + 1) for number in range(19)
    ]
    assert len(list((tmp_path / "spool").iterdir())) <= 2


@pytest.mark.parametrize(
    ("change", "probe"),
    [
        ("os.chdir('/')", "len(os.getcwd())"),
        ("os.chdir(gone := tempfile.mkdtemp()) or os.rmdir(gone)", "len(os.getcwd())"),
        ("os.environ.update(FAST='1')", "os.system('exit ${FAST:-0}')"),
        ("os.environ.pop('LOADS')", "len(os.environ)"),
        ("os.umask(0o777)", "int(subprocess.check_output('umask', shell=True))"),
    ],
)
@on_uvloop
async def test_the_settings_of_the_process_are_put_back(tmp_path, change, probe):
    with a_pool(tmp_path) as pool:
        before, _, after = await scores(pool, f"Result({probe})", f"[{change}] and {PID}", f"Result({probe})")
    with a_pool(tmp_path) as pool:
        pids = await scores(pool, *[f"[{change}] and {PID}"] * 3)
    assert after == before and len(set(pids)) == 1, "a change that every evaluation makes costs no worker"


@pytest.mark.parametrize(
    ("change", "probe"),
    [("os.environ.update(MODE='7')", "os.getenv('MODE') == '7'"), ("os.chdir('/')", "os.getcwd() == '/'")],
)
@on_uvloop
async def test_every_evaluation_has_a_set_up_that_is_made_only_once(tmp_path, change, probe):
    with a_pool(tmp_path, f"import functools; self.set_up = functools.cache(lambda: {change})") as pool:
        assert await scores(pool, *[f"self.set_up() or Result(int({probe}))"] * 5) == [1] * 5


@on_uvloop
async def test_what_the_constructor_sets_holds_for_every_evaluation(tmp_path):
    with a_pool(tmp_path, "os.environ.update(MODE='7'); os.chdir('/')") as pool:
        assert await scores(pool, *["Result(int(os.environ['MODE']) + (os.getcwd() == '/'))"] * 3) == [8] * 3


@on_uvloop
async def test_a_variable_that_an_import_has_set_stays(tmp_path):
    (tmp_path / "late.py").write_text("import os; os.environ['LICENCE'] = '7'")
    with a_pool(tmp_path) as pool:
        assert await scores(pool, *["__import__('late') and Result(int(os.environ['LICENCE']))"] * 2) == [7, 7]


@pytest.mark.parametrize(
    ("constructor", "noisy", "is_same"),
    [
        ("self.rng = random.Random()", False, False),
        ("import numpy; self.rng = numpy.random.default_rng()", False, False),
        ("import numpy.random; self.rng = numpy.random", False, False),
        ("import numpy; self.rng = numpy.random.default_rng(2**127)", False, True),
        ("self.rng = random; random.seed(1)", False, True),
        ("self.rng = random.Random(1)", True, True),
        ("import numpy.random as r; self.rng = r.default_rng(r.PCG64(1).jumped())", False, True),
    ],
)
@on_uvloop
async def test_workers_repeat_only_the_draws_that_a_seed_has_fixed(tmp_path, constructor, noisy, is_same):
    with a_pool(tmp_path, constructor, noisy=noisy) as pool:
        one, other = await scores(pool, draw := "Result(self.rng.random())", FAIL, draw)
    assert (one == other) == is_same and loads(tmp_path) == 2


@on_uvloop
async def test_each_fork_has_its_own_place_in_an_open_file(tmp_path):
    (tmp_path / "digits").write_text("123")
    with a_pool(tmp_path, "self.file = open('digits', 'rb', 0)") as pool:
        assert await scores(pool, read := "Result(int(self.file.read(1)))", FAIL, read) == [1, 1]


@on_uvloop
async def test_a_timeout_ends_the_daemons_of_that_worker_and_of_no_other(tmp_path):
    with a_pool(tmp_path, environments=[{}] * 2) as pool:
        start = f"os.mkdir(f'{tmp_path}/%s-{{daemon()}}')"
        wait = "[evoring.trial().report(0, 0) or time.sleep(0.01) for _ in range(6000)]"
        pool.submit([job(0, f"{start % 'lively'} or {wait}"), job(1, f"{start % 'hung'} or time.sleep(60)")])
        await until(lambda: len(list(tmp_path.glob("*-*"))) == 2)
        daemons, pool.timeout_s = dict(each.name.split("-") for each in tmp_path.glob("*-*")), 1.0
        assert [each.job for each in await collect(pool, 1)] == [1]
        assert is_alive(daemons["lively"]) and not is_alive(daemons["hung"])
    assert not is_alive(daemons["lively"])


@on_uvloop
async def test_a_server_that_is_killed_is_replaced(tmp_path):
    with a_pool(tmp_path) as pool:
        (server,) = map(int, await scores(pool, "Result(os.getppid())"))
        os.kill(server, signal.SIGKILL)
        await until(lambda: not is_alive(server))
        assert await scores(pool, FAIL, "Result(2)") == [2]


@on_uvloop
async def test_a_reload_lets_the_running_evaluation_end(tmp_path):
    with a_pool(tmp_path, "self.edition = int(os.environ['EDITION'])", [{"EDITION": "1"}]) as pool:
        pool.submit([job(0, f"os.mkdir('{tmp_path}/begun') or time.sleep(0.3) or Result(self.edition)")])
        await until((tmp_path / "begun").exists)
        pool.reload({"EDITION": "2"})
        pool.submit([job(1, "Result(self.edition)")])
        assert [each.record.fitness for each in await collect(pool, 2)] == [1, 2]


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_the_memory_that_a_wide_peer_needs_counts_the_data_of_each_worker(tmp_path, has_snapshot):
    (tmp_path / "large.py").write_text(
        "import os, evoring\nDATA = b'x' * 100_000_000\nclass Large:\n"
        "    random = breed = lambda *_: 1\n    evaluate = lambda *_: evoring.Result(1)"
    )
    search = Search(problem=ProblemSettings("large:Large", directory=str(tmp_path)))
    run = new_run(search, 1) if has_snapshot else with_reference(create_run(search, 1, {}))
    assert memory_need(run, 192).least > 192 * 1e8
