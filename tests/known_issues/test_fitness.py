"""What the check of fitness cannot see."""

import subprocess

import pytest

from evoring.proving.faults import Join
from tests.host import test_changing_inputs, test_other_data, test_trial
from tests.host.support import on_uvloop
from tests.host.test_changing_inputs import hold, put, through
from tests.host.test_evaluator import collect
from tests.host.test_other_data import a_machine, a_noisy_run
from tests.host.test_outputs_beside_data import CASES
from tests.known_issues.verdict import demand, known
from tests.peer.test_evaluator_check import evaluations
from tests.ring import test_noisy_inputs, test_noisy_outputs
from tests.ring.harness import PATIENCE_S, argv, evoring, until
from tests.ring.test_noisy_inputs import join_from_a_copy, slow_ring

HANGS = 'time.sleep(600 * ("EVORING_TRIALS" in os.environ))\n        return evoring'


@known("a noisy run, or a slow one before its first result, compares only files")
@pytest.mark.parametrize(
    "kind", [{"noisy": True, "duration_s": 30}, {"cost_s": 610, "duration_s": 1300}], ids=["noisy", "slow"]
)
def test_a_machine_that_differs_in_no_file_is_refused(ring, kind):
    run, _ = ring(lambda peer, *_: 100 * (peer == 1), peers=1, spare=1, faults=(Join(at_s=10, victims=(1,)),), **kind)
    assert evaluations(run, 0)
    demand(not evaluations(run, 1), f"it made {evaluations(run, 1)} evaluations")


@known("what another program reads is not seen")
@on_uvloop
async def test_checkpoints_of_wrong_data_are_not_resumed_however_it_is_read(tmp_path):
    reads = 'os.popen("cat data/val*").read()'
    problem = test_changing_inputs.PROBLEM.replace('Path("data", "value").read_text()', reads)
    (tmp_path / "sum.py").write_text(problem)
    (tmp_path / "data").mkdir()
    put(tmp_path, 1)
    hold(tmp_path)
    with test_changing_inputs.a_pool(tmp_path) as pool:
        pool.submit([test_trial.job(waits=True)])
        await through(tmp_path, 5)
    put(tmp_path, 1)
    for step in (2, 3):
        (tmp_path / f"hold-{step}").unlink()
    with test_changing_inputs.a_pool(tmp_path) as pool:
        pool.submit([test_trial.job(waits=True)])
        (output,) = await collect(pool, 1)
    demand(output.record.fitness == 3, output.record.fitness)


@known("nothing shows whether an evaluation has written a file that Python does not open")
@on_uvloop
async def test_a_noisy_run_notices_an_edit_to_a_writable_file_that_is_only_named(tmp_path):
    test_other_data.put(tmp_path / "a", "1")
    with a_machine(await a_noisy_run(tmp_path, 'os.popen("cat " + "a").read()'), tmp_path) as evaluate:
        assert [await evaluate() for _ in range(3)] == [1, 1, 1]
        test_other_data.put(tmp_path / "a", "2")
        demand((outcome := await evaluate()) != 2, outcome)


@known("the rule by which a problem picks files from a listing is not seen")
@on_uvloop
async def test_a_noisy_run_notices_a_new_file_in_a_folder_that_it_reads_in_part(tmp_path):
    for name in ("case_1.txt", "notes.txt"):
        test_other_data.put(tmp_path / "cases" / name, "1")
    run = await a_noisy_run(tmp_path, CASES)
    test_other_data.put(tmp_path / "cases" / "case_2.txt", "1")
    with a_machine(run, tmp_path) as evaluate:
        demand((outcome := await evaluate()) != 2, outcome)


@known("an old log is taken for data until an evaluation that writes it has ended")
def test_a_log_that_the_first_evaluation_has_just_written_locks_nobody_out(tmp_path, new_ring, monkeypatch):
    monkeypatch.setattr(test_noisy_inputs, "PROBLEM", test_noisy_inputs.PROBLEM.replace("return evoring", HANGS))
    ring = slow_ring(tmp_path, new_ring, monkeypatch, "epochs.log", peers=0)
    before = (log := tmp_path / "home" / "project" / "epochs.log").read_text()
    ring.add(1)
    ring.boot(0)
    evoring("start", *ring.at, "--min-peers", 1, "--wait", 60)
    until(lambda: log.read_text() != before, "the log to grow")
    peer = join_from_a_copy(ring, tmp_path, None)
    demand(ring.events(peer, "joined"), ring.events(peer, "fitness_differs"))


@known("a named file is an output only if both of a worker's first evaluations change it")
@on_uvloop
async def test_a_database_that_is_seldom_written_refuses_no_restarted_machine(tmp_path):
    test_other_data.put(tmp_path / "results.db", "0")
    run = await a_noisy_run(tmp_path, '"good" in structure and os.system("echo >> " + "results.db")')
    with a_machine(run, tmp_path) as evaluate:
        assert [await evaluate(), await evaluate(), await evaluate(good=True)] == [0, 0, 0]
    with a_machine(run, tmp_path) as evaluate:
        outcome = await evaluate()
    assert outcome == 0 or "results.db" in outcome
    demand(outcome == 0, outcome)


@known("only the peers' folders say which files have turned out to be outputs")
def test_reevaluate_without_the_folders_knows_a_rare_output(tmp_path, new_ring):
    line = 'Path("file").read_text(); "EVORING_TRIALS" in os.environ and Path("file").write_text("2")'
    ring = new_ring(test_noisy_outputs.project(tmp_path / "home", line), 1)
    ring.start()
    ring.await_finish()
    command = argv("reevaluate", *ring.at, "--evaluations", 8)
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert not done.returncode or "code or data" in done.stderr, done.stderr
    demand(not done.returncode, done.stderr)
