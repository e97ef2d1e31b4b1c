"""Long evaluations in real rings. Their steps are slept."""

import signal
from pathlib import Path

import pytest

from evoring.results.gathered import history_in
from studies.training import requeue
from tests.ring.harness import evoring, until

EXAMPLE = Path(__file__).parents[2] / "examples" / "training"


def write_search(folder, steps):
    settings = {"root": Path(__file__).parents[2], "log": folder / "steps", "steps": steps, "step_s": 0.1}
    (folder / "search.toml").write_text(requeue.SEARCH.format(**settings, evaluations=20))
    return folder / "search.toml"


def logged(folder):
    return [tuple(line.split()) for line in (folder / "steps").read_text().splitlines()]


@pytest.mark.deadline(on_disk=True)
def test_requeues_keep_the_training(tmp_path):
    """10 minutes and 4, scaled down. Each evaluation outlasts a slot and its grace."""
    outcome = requeue.measure(tmp_path, signal.SIGTERM, evaluation_s=5, slot_s=2)
    assert outcome.requeues >= 1
    assert outcome.kept >= 0.95
    assert (outcome.results, outcome.folders_left) == (6, 0)


@pytest.mark.deadline
def test_a_leaver_hands_its_evaluation_on_with_its_checkpoints(tmp_path, launch):
    evoring("init", write_search(tmp_path, steps=300), "--out", tmp_path / "run.toml")
    (tmp_path / "steps").touch()
    options = "--host", "127.0.0.1", "--port", 0, "--http-port", 0, "--evaluators", 1, "--leave-on-exit"
    tasks = [
        launch("launch", tmp_path / "run.toml", "--machine", at, *options, "--grace-s", 12, dir=tmp_path / "ring")
        for at in range(2)
    ]
    until(lambda: len(tasks[0].pids()) == 2, "both peers")
    evoring("start", "--dir", tmp_path / "ring", "--min-peers", 2, "--wait", 60)
    leaver = tasks[1].ask("m1", lambda client: client.this_peer().id)

    def reports(client):
        return [each for each in client.status().in_flight if each.peer == leaver]

    (report,) = until(lambda: tasks[1].ask("m1", reports), "a report")
    tasks[1].process.terminate()
    assert "left the ring" in tasks[1].wait()
    assert "In flight" in evoring("status", "--dir", tmp_path / "ring").stdout
    steps = logged(tmp_path)
    (tmp_path / "steps").unlink()  # from now on the steps take no time
    entry = until(lambda: tasks[0].ask("m0", lambda client: client.get(report.id)), "its result")
    assert entry.origin.peer != leaver
    assert entry.metrics["resumed_after"] == max(int(step) for x, step in steps if float(x) == entry.structure) > 10
    until(lambda: not list(tmp_path.glob(f"ring/trials/*/{report.id}")), "its folder to go")


def test_the_example_prunes_from_its_search_file(tmp_path, launch):
    (tmp_path / "train.py").write_text((EXAMPLE / "train.py").read_text().replace("EPOCHS = 60", "EPOCHS = 5"))
    (tmp_path / "search.toml").write_text((EXAMPLE / "search.toml").read_text().replace("= 200", "= 20"))
    ring = launch("run", tmp_path / "search.toml", "--peers", 1, "--keep-serving", dir=tmp_path / "ring")
    status = until(lambda: (now := ring.ask(0, lambda client: client.status())).state == "finished" and now, "the end")
    kept = ring.ask(0, lambda client: client.top(100).candidates + client.islands().islands[0])
    ring.process.terminate()
    ring.process.wait()
    rows = list(history_in(ring.folder.load_run(), ring.folder))
    pruned = {row.id: row for row in rows if row.outcome == "pruned"}
    assert (status.evaluations, status.failures, status.infeasible, status.pruned) == (20, 0, 0, len(pruned))
    assert len(pruned) >= 3
    assert all(row.fitness is None and row.metrics["step"] == 3 for row in pruned.values())
    assert {each.id for each in kept} == {row.id for row in rows} - pruned.keys()
    assert not list(tmp_path.glob("ring/trials/*/*/lock"))
