"""What a noisy problem writes in its folder has no machine refused, however late it writes that."""

import pytest

from evoring.model.baseline import Baseline
from evoring.model.files import write_run
from tests.ring.fixtures.noisy_outputs import project
from tests.ring.harness import ask, evoring, until


@pytest.mark.parametrize("is_read", [False, True])
def test_reevaluate_without_the_folders_is_not_misled_by_a_rare_output(tmp_path, new_ring, is_read):
    """Only a peer writes the file. Any other evaluation that reads what it wrote scores twice too high."""
    factor = 'int(Path("file").read_text())' if is_read else "1"
    line = f'Path("file").write_text("2") if "EVORING_TRIALS" in os.environ else {factor}'
    ring = new_ring(project(tmp_path / "home", f'structure = dict(x=structure["x"] * ({line}))'), 1)
    ring.start()
    ring.await_finish()
    file, command = tmp_path / "home" / "file", ("reevaluate", *ring.at, "--evaluations", 8)
    assert file.read_text() == "2"
    if is_read:
        assert "list the file in `ignore`" in evoring(*command, code=2).stderr
        assert file.read_text() == "2"
        file.write_text("1")
    ranking = ask(*command)["reevaluated"]
    assert ranking and [each["mean"] for each in ranking] == pytest.approx([each["structure"]["x"] for each in ranking])
    ring.processes[0].terminate()
    assert ring.processes[0].wait(60) == 0 and file.read_text() == ("1" if is_read else "2")


def test_a_log_that_the_first_evaluation_has_just_written_locks_nobody_out(tmp_path, new_ring):
    line = f'"EVORING_TRIALS" in os.environ and os.system("echo >> file; touch {tmp_path}/grown; sleep 600")'
    ring = new_ring(project(tmp_path / "home", line), 1)
    write_run(ring.run.with_baseline(Baseline()), ring.run_file, update=True)  # as in any run that is so slow
    ring.boot(0)
    evoring("start", *ring.at, "--wait", 60)
    until((tmp_path / "grown").exists, "the log to grow")
    ring.boot(*ring.add(1))
    until(lambda: ring.events(1, "fitness_differs") or ring.events(1, "joined"), "a verdict")
    assert not ring.events(1, "fitness_differs")
