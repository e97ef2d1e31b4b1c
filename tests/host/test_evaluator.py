import asyncio
import contextlib
import os
import resource
import signal
import subprocess
import sys
import time

import msgspec
import pytest

from evoring import Result
from evoring.evaluate.protocol import Hash
from evoring.evaluate.watch.fingerprints import changed
from evoring.evaluate.workers import pool as pool_module
from evoring.evaluate.workers import slot
from evoring.evaluate.workers.child import WorkerProcess
from evoring.evaluate.workers.jobs import JobQueue
from evoring.evaluate.workers.parents import CACHE_BYTES
from evoring.evaluate.workers.pool import WorkerPool
from evoring.evaluate.workers.probe import check_identity, problem_identity
from evoring.evaluate.workers.spool import Spool
from evoring.model import limits
from evoring.model.candidate import structure_id
from evoring.model.errors import InvalidInput
from evoring.model.record import seal
from evoring.model.search import ProblemSettings
from evoring.peer.orders import WITHDRAWN, Bred, Breed, Evaluated, Failed
from tests.host.fixtures.evaluator import PID, a_pool, collect, evaluate, job, parent
from tests.host.support import HERE, is_alive, on_uvloop, settings, until, wait_for


@on_uvloop
async def test_breeds_and_evaluates(tmp_path):
    with a_pool(tmp_path) as pool:
        mother, father = parent(1), parent(2, 3000)
        code = "Result(parents[0].structure['n'], parents[1].weights, {'loss': 2})"
        pool.submit([job(0, code, [mother, father]), Breed(1, 2**100, [()]), Breed(2, 2**100, [()])])
        pool.submit([Breed(3, 5, [(mother, father)]), Breed(4, 5, [(mother,)])])
        outputs = {output.job: output for output in await collect(pool, 5)}
    assert (outputs[1].ids, outputs[1].structures) == (outputs[2].ids, outputs[2].structures)
    assert outputs[1].structures[0].startswith(b'{"b":1.0,')
    assert outputs[1].ids == [structure_id(msgspec.json.decode(outputs[1].structures[0]))]
    assert outputs[3].structures == [b'{"n":2,"weights":[1000,3000]}']
    assert outputs[4].structures == [b'{"n":2,"weights":[1000]}'], "user code changed the cached parent"
    assert outputs[0].record.is_intact()
    child = outputs[0].record.candidate()
    assert (child.fitness, child.weights, child.metrics) == (1, b"\2" * 3000, {"loss": 2})
    assert child.parents == (mother.id.hex(), father.id.hex())


@on_uvloop
async def test_order_of_work_and_withdrawal(tmp_path):
    with a_pool(tmp_path) as pool:
        pool.submit([job(0, f"gate('{tmp_path}/a')"), job(1, PID), job(2, f"gate('{tmp_path}/b')")])
        await until((tmp_path / "a.begun").exists)
        pool.submit([job(3, PID), Breed(4, 0, [()]), job(5, PID, urgent=True)])
        (tmp_path / "a").touch()
        assert [output.job for output in await collect(pool, 4)] == [0, 5, 4, 1]
        await until((tmp_path / "b.begun").exists)
        pool.submit([Breed(6, 0, [()]), job(7, PID, urgent=True)])
        pool.withdraw()
        pool.submit([job(8, PID)])
        (tmp_path / "b").touch()
        errors = {output.job: getattr(output, "error", None) for output in await collect(pool, 5)}
    assert errors == {2: None, 3: WITHDRAWN, 6: WITHDRAWN, 7: None, 8: None}


@on_uvloop
async def test_results_wait_for_a_look_unless_urgent_or_starving(tmp_path, monkeypatch):
    monkeypatch.setattr(pool_module, "batch_s", lambda _: 10**6)
    with a_pool(tmp_path) as pool:
        gates = [job(n, f"gate('{tmp_path}/{n}')") for n in (2, 3, 4)]
        pool.submit([job(0, PID), job(1, PID), *gates])
        await until((tmp_path / "2.begun").exists)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(pool.outputs(), 0.05)
        pool.submit([job(5, PID, urgent=True)])
        (tmp_path / "2").touch()
        assert [output.job for output in await collect(pool, 4)] == [0, 1, 2, 5]
        (tmp_path / "3").touch()
        (tmp_path / "4").touch()
        assert [output.job for output in await collect(pool, 2)] == [3, 4]


@on_uvloop
async def test_results_above_the_floor_wait_for_no_look(tmp_path, monkeypatch):
    monkeypatch.setattr(pool_module, "batch_s", lambda _: 10**6)
    with a_pool(tmp_path) as pool:
        await asyncio.sleep(0.3)
        leaders = [
            msgspec.structs.replace(job(n, f"__import__('time').sleep(0.05) or Result({n})"), floor=-1.0)
            for n in range(10)
        ]
        pool.submit([*leaders, *(job(n, f"gate('{tmp_path}/a')") for n in range(10, 13))])
        assert [output.job for output in await collect(pool, 10)] == list(range(10))


UNUSABLE = {
    "Result(float('nan'))": "finite",
    "Result(float('-inf'))": "raise evoring.Infeasible",
    "Result(None)": "not None",
    "Result('0.5')": "not '0.5'",
    "Result(True)": "not True",
    "Result(10**400)": "OverflowError",
    "Result(__import__('numpy').ones(2))": "must be a number",
    "0.5": "evoring.Result",
    "None": "evoring.Result",
    "Result(1, 'text')": "must be bytes",
    f"Result(1, bytes({limits.WEIGHTS_BYTES + 1}))": "limit",
    "Result(1, metrics={'a': [1, 2]})": "the metric 'a'",
    "Result(1, metrics={'a': 'b' * 99_999})": "limit",
    "Result(1, metrics={1: 1})": "name",
    "Result(1, metrics={str(n): n for n in range(9999)})": "limit",
    "1 / 0": "ZeroDivisionError",
    "sys.exit(3)": "SystemExit",
    "input()": "EOFError",
    "exec('raise ValueError(chr(0xd800) + chr(10) * 10**6)')": "ValueError",
}


@on_uvloop
async def test_unusable_results_fail_and_a_new_worker_goes_on(tmp_path):
    with a_pool(tmp_path) as pool:
        first, *outputs, last = await evaluate(pool, PID, *UNUSABLE, PID)
    assert first.record.fitness != last.record.fitness
    for output, expected in zip(outputs, UNUSABLE.values(), strict=True):
        assert isinstance(output, Failed)
        assert expected in output.error
        assert "\n" not in output.error and len(output.traceback) < 10_000
        assert "evoring/host/" not in output.traceback
    assert "problems.py" in outputs[list(UNUSABLE).index("1 / 0")].traceback


@on_uvloop
async def test_metrics_may_be_text_or_missing(tmp_path):
    with a_pool(tmp_path) as pool:
        (output,) = await evaluate(pool, "Result(1, metrics={'a': 'b', 'c': None, 'd': float('nan'), 'e': True})")
    assert output.record.open().metrics == {"a": "b", "c": None, "d": None, "e": 1.0}


@on_uvloop
async def test_a_check_that_gets_its_turn_after_the_close_fails_like_one_that_was_under_way(tmp_path):
    with a_pool(tmp_path) as pool:
        (only,) = pool._slots
    failure = await only.requests.repeat((parent(1),), 1.0)
    assert failure.error == "the evaluator was closed"


@on_uvloop
async def test_an_evaluator_may_have_several_threads(tmp_path):
    process = WorkerProcess(msgspec.structs.replace(settings(), threads=3), {})
    with contextlib.closing(WorkerPool([process], process.wait_until_loaded(), tmp_path)) as pool:
        (output,) = await evaluate(pool, "Result(int(os.environ['OPENBLAS_NUM_THREADS']))")
    assert output.record.fitness == 3


@pytest.mark.parametrize("name", ["select", "statistics"])  # one that a worker has imported, and one that it has not
def test_a_module_that_clashes_with_one_of_pythons_is_named(tmp_path, name):
    (tmp_path / f"{name}.py").write_text("class Toy: pass")
    with pytest.raises(InvalidInput, match=f"{name}.py clashes with Python's own module '{name}'; rename it"):
        problem_identity(ProblemSettings(factory=f"{name}:Toy", directory=str(tmp_path)))


@on_uvloop
async def test_odd_but_usable_results(tmp_path, capfd):
    with a_pool(tmp_path) as pool:
        outputs = await evaluate(
            pool,
            "Result((np := __import__('numpy')).float32(0.5), memoryview(np.ones(2)), {'n': np.int64(3)})",
            "print('chatter' * 9) or Result(os.write(1, b'\\0\\1\\2'))",
            "fork_and_exit()",
            "os.kill(os.getpid(), 15) or os.kill(os.getpid(), 2) or Result(6)",
            f"Result(7, bytes({limits.WEIGHTS_BYTES}))",
        )
        assert [output.record.fitness for output in outputs] == [0.5, 3, 5, 6, 7]
        pool.submit([job(9, "Result(len(parents[0].weights))", [outputs[-1].record])])
        assert (await collect(pool, 1))[0].record.fitness == limits.WEIGHTS_BYTES
    assert outputs[0].record.open().metrics == {"n": 3}
    printed = capfd.readouterr()
    assert "chatter" in printed.err and printed.out == ""


@on_uvloop
async def test_the_workers_surroundings(tmp_path):
    with a_pool(tmp_path) as pool:
        nice, leads, peer, threads, cores = await evaluate(
            pool,
            "Result(os.nice(0))",
            "Result(int(os.getpgid(0) == os.getpid()))",
            "Result(int(os.environ['EVORING_PEER']))",
            "(a := __import__('numpy').ones((300, 300))).dot(a).any() and Result(len(os.listdir('/proc/self/task')))",
            "Result(len(os.sched_getaffinity(0)))",
        )
    assert nice.record.fitness == min(os.nice(0) + 10, 19)
    assert (leads.record.fitness, peer.record.fitness) == (1, 7)
    assert threads.record.fitness == 2, "the worker's own and its spool's, and none of BLAS"
    assert cores.record.fitness == len(os.sched_getaffinity(0))


@pytest.mark.parametrize(
    ("crash", "error"),
    [
        ("ctypes.string_at(0)", "Segmentation fault"),
        ("os._exit(0)", "status 0"),
        ("crash_leaving_a_fork()", "status 7"),
    ],
)
@on_uvloop
async def test_a_crash_fails_one_job_and_loses_none(tmp_path, crash, error):
    with a_pool(tmp_path) as pool:
        inherit = "Result(os.getpid(), parents[0].weights)"
        pool.submit([job(0, inherit, [parent(1)]), job(1, crash), job(2, inherit, [parent(1)])])
        before, crashed, after = await collect(pool, 3)
    assert crashed.job == 1 and error in crashed.error
    assert before.record.fitness != after.record.fitness
    assert after.record.open().weights == b"\1" * 1000


@on_uvloop
async def test_a_crash_in_breed_is_blamed_on_that_job(tmp_path):
    with a_pool(tmp_path, fragile=True) as pool:
        pool.submit([Breed(0, 0, [()]), Breed(1, 0, [(parent(1),)]), Breed(2, 0, [()])])
        assert {output.job: type(output) for output in await collect(pool, 3)} == {0: Bred, 1: Failed, 2: Bred}


@on_uvloop
async def test_a_timeout_kills_native_code_and_its_children(tmp_path):
    with a_pool(tmp_path, timeout_s=1.0) as pool:
        spun, after = await evaluate(pool, f"spin_with_child('{tmp_path}/pids')", PID)
        assert spun.error == "timed out after 1 s" and spun.seconds >= 1
        assert isinstance(after, Evaluated)
        await until(lambda: not any(map(is_alive, (tmp_path / "pids").read_text().split())))


@on_uvloop
async def test_a_new_timeout_holds_for_a_job_that_has_begun(tmp_path):
    with a_pool(tmp_path, timeout_s=600.0) as pool:
        pool.submit([job(0, f"spin_with_child('{tmp_path}/pids')")])
        await until((tmp_path / "pids").exists)
        pool.timeout_s = 0.5
        assert [output.error for output in await collect(pool, 1)] == ["timed out after 0.5 s"]


@on_uvloop
async def test_a_leaking_worker_is_recycled_without_a_failure(tmp_path):
    with a_pool(tmp_path) as pool:
        outputs = await evaluate(pool, *[f"hoard.append(b'x' * 5_000_000) or {PID}"] * 50)
    assert 2 <= len({output.record.fitness for output in outputs}) <= 4


@pytest.mark.parametrize(("change", "error"), [("write_text", "'version' is '2' here"), ("rename", "cannot load")])
@on_uvloop
async def test_a_new_worker_never_runs_a_changed_problem(tmp_path, monkeypatch, change, error):
    monkeypatch.setattr(slot, "RESTART_PAUSE_S", 0.01)
    monkeypatch.chdir(tmp_path)
    (version := tmp_path / "version").write_text("1")
    with a_pool(tmp_path, version_file=str(version)) as pool:
        getattr(version, change)("2")
        _, refused = await evaluate(pool, "os._exit(1)", PID)
        assert error in refused.error and not refused.began


READER = """
from evoring import Result

class Reader:
    random = breed = print
    data = open("data.bin").read()

    def evaluate(self, structure, parents):
        with open("calls.log", "a") as log:
            print(open("data.bin").read(), file=log)
        return Result(0)
"""


@pytest.mark.parametrize(("touched", "is_change"), [("calls.log", False), ("data.bin", True), ("reader.py", True)])
@on_uvloop
async def test_inputs_are_what_the_problem_reads_and_not_what_it_writes(tmp_path, touched, is_change):
    (tmp_path / "reader.py").write_text(READER)
    (tmp_path / "data.bin").touch()
    inputs = []
    for _ in range(2):
        await asyncio.sleep(0.02)
        process = WorkerProcess(ProblemSettings(factory="reader:Reader", directory=str(tmp_path)), {})
        with contextlib.closing(WorkerPool([process], process.wait_until_loaded(), tmp_path / "spool")) as pool:
            (output,) = await evaluate(pool, "")
            inputs += [process.loaded.inputs, (await pool.first_worker.repeat((output.record,), 0.0)).inputs]
        (tmp_path / touched).write_text((tmp_path / touched).read_text() + "# more\n")
    assert changed(inputs[2], inputs[0] + inputs[1]) == changed(inputs[3], inputs[1]) == is_change


@on_uvloop
async def test_requests_that_overlap_each_get_their_own_answer(tmp_path):
    with a_pool(tmp_path) as pool:
        worker, (one, two) = pool.first_worker, await evaluate(pool, "Result(1)", "Result(2)")
        given_up = asyncio.create_task(worker.repeat((one.record,), 0.0))
        await asyncio.sleep(0)
        given_up.cancel()
        async with asyncio.timeout(60):
            repeat, hashed = await asyncio.gather(worker.repeat((two.record,), 0.0), worker.hash(Hash(())))
    assert repeat.record.fitness == 2 and hashed.hash


@on_uvloop
async def test_workers_run_side_by_side(tmp_path):
    with a_pool(tmp_path, workers=2) as pool:
        pool.submit([job(n, f"gate('{tmp_path}/{n}')") for n in range(pool.slots)])
        await until(lambda: len(list(tmp_path.glob("*.begun"))) == 2)
        assert pool.slots == 2


@on_uvloop
async def test_parents_outnumber_the_caches(tmp_path):
    parents = [parent(n, CACHE_BYTES // 10) for n in range(25)]
    with a_pool(tmp_path) as pool:
        for batch in range(0, 100, 4):
            code, numbers = "Result(parents[0].weights[-1])", range(batch, batch + 4)
            pool.submit([job(n, code, [parents[n * n % 25], parents[n % 7]]) for n in numbers])
            assert [output.record.fitness for output in await collect(pool, 4)] == [n * n % 25 for n in numbers]


def test_a_parent_is_written_once_and_its_room_is_used_again():
    with contextlib.closing(JobQueue(1)) as queue:
        mother = parent(0, 10**6)
        for n in range(1, 200):
            queue.post([Breed(2 * n, 0, [(mother, mother)]), job(2 * n + 1, PID, [mother, parent(n, 10**6)])])
            assert len(queue.withdraw(lambda job: True)) == 2
        assert len(queue.arena.segments) == 1


@on_uvloop
async def test_two_results_of_one_id_are_two_parents(tmp_path):
    twins = [seal(structure_id(0), b"0", (), Result(0, bytes([n]))) for n in (1, 2)]
    with a_pool(tmp_path) as pool:
        pool.submit([job(n, "Result(parents[0].weights[0])", [twins[n % 2]]) for n in range(3)])
        assert [output.record.fitness for output in await collect(pool, 3)] == [1, 2, 1]


@on_uvloop
async def test_a_long_evaluation_or_a_dead_worker_holds_up_no_other_job(tmp_path):
    with a_pool(tmp_path, workers=2) as pool:
        pool.submit([job(0, f"gate('{tmp_path}/a')"), job(1, "os._exit(1)"), *(job(n, PID) for n in range(2, 5000))])
        outputs = await collect(pool, 4999)
        assert [output.job for output in outputs if isinstance(output, Failed)] == [1]
        assert sorted(output.job for output in outputs) == list(range(1, 5000))


@on_uvloop
async def test_a_losers_weights_never_leave_its_worker(tmp_path):
    with a_pool(tmp_path) as pool:
        jobs = [job(n, f"Result({n}, bytes(10**6), {{'n': {n}}})") for n in range(3)]
        pool.submit([msgspec.structs.replace(each, bars=[1.0]) for each in jobs])
        loser, *others = await collect(pool, 3)
    assert [each.record.bundle.size for each in others] == [10**6, 10**6]
    assert (loser.fitness, loser.metrics, loser.kept) == ([0], {0: {"n": 0}}, {})
    files = {path.stat().st_ino: path.stat().st_size for path in tmp_path.rglob("*") if path.is_file()}
    assert 2e6 < sum(files.values()) < 2.01e6


@on_uvloop
async def test_evaluation_goes_on_when_the_spool_cannot_be_written(tmp_path):
    limit = "(r := __import__('resource')).setrlimit(r.RLIMIT_FSIZE, (3000, 3000)) or Result(0)"
    with a_pool(tmp_path) as pool:
        outputs = await evaluate(pool, limit, "Result(1, bytes(9000))", "Result(2)")
    assert [output.record.fitness for output in outputs] == [0, 1, 2]
    assert [each.record.fitness for each in Spool(tmp_path / "spool").salvage()] == [0, 2]


def test_too_little_room_for_a_workers_shared_memory_is_a_refusal_like_any_other():
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1, before[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            WorkerProcess(settings(), {})
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)


DOOMED = """
import asyncio, pathlib, sys
from tests.host.fixtures.evaluator import a_pool, job
async def main(folder):
    with a_pool(folder) as pool:
        pool.submit([*(job(n, f"Result({n})") for n in range(5)), job(5, f"spin_with_child('{folder}/pids')")])
        await asyncio.sleep(600)
asyncio.run(main(pathlib.Path(sys.argv[1])))
"""


@on_uvloop
async def test_sigkill_ends_the_workers_and_loses_only_the_job_in_flight(tmp_path):
    with subprocess.Popen([sys.executable, "-c", DOOMED, tmp_path], cwd=HERE.parent.parent) as doomed:
        try:
            wait_for((tmp_path / "pids").exists)
        finally:
            doomed.send_signal(signal.SIGKILL)
    wait_for(lambda: not any(map(is_alive, (tmp_path / "pids").read_text().split())))
    with a_pool(tmp_path) as pool:
        assert [each.outcome.fitness for each in await pool.salvage()] == [0, 1, 2, 3, 4]
        await evaluate(pool, "Result(9)")
    assert [each.record.fitness for each in Spool(tmp_path / "spool").salvage()] == [9]
    wait_for(lambda: len(list((tmp_path / "spool").iterdir())) == 1)


@on_uvloop
async def test_thousands_of_cheap_evaluations_take_little_cpu(tmp_path):
    began = time.process_time()
    with a_pool(tmp_path) as pool:
        for batch in range(50):
            pool.submit([job(100 * batch + n, "Result(1)") for n in range(100)])
            await collect(pool, 100)
    assert time.process_time() - began < 2


def test_the_probe_gives_the_identity():
    assert problem_identity(settings("Count")) == {"version": "1"}
    assert problem_identity(settings()) == {}


@pytest.mark.parametrize(
    ("problem", "message"),
    [
        (ProblemSettings(factory="nowhere:Problem"), "No module named 'nowhere'"),
        (ProblemSettings(factory="json"), "module:name"),
        (ProblemSettings(factory="os:abort"), "signal 6"),
        (ProblemSettings(factory="builtins:object"), "lacks random, breed, evaluate"),
        (settings("Missing"), "no attribute 'Missing'"),
        (settings("Broken"), "ValueError: no such channel: Pitch$"),
        (settings("Count", cost=1), "unexpected keyword argument 'cost'"),
    ],
)
def test_the_probe_says_why_a_problem_does_not_load(problem, message):
    with pytest.raises(InvalidInput, match=f"^cannot load the problem {problem.factory}: .*{message}"):
        problem_identity(problem)


def test_only_differing_keys_are_named():
    with pytest.raises(InvalidInput) as refusal:
        check_identity({"same": "1", "a.csv": "x"}, {"same": "1", "a.csv": "y", "b.csv": "z"})
    assert "'a.csv' is 'x' here and 'y' in the run; 'b.csv' is absent here" in str(refusal.value)
    assert "same" not in str(refusal.value)


def test_an_option_beyond_64_bits_is_refused_in_words():
    with pytest.raises(InvalidInput, match="does not fit 64 bits"):
        WorkerProcess(settings(seed=2**127), {})


@on_uvloop
async def test_a_spooled_failure_names_its_structure(tmp_path):
    order = job(1, "1 / 0")
    with a_pool(tmp_path) as pool:
        pool.submit([order])
        await collect(pool, 1)
    with a_pool(tmp_path) as pool:
        assert [each.id for each in await pool.salvage()] == list(order.ids)
