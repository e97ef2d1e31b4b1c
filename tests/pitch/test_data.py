import fcntl
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from evoring.evaluate.workers.probe import check_identity
from evoring.model.errors import InvalidInput
from evoring.pitch import PitchProblem
from evoring.pitch.check import check
from evoring.pitch.data.dataset import WINDOW
from evoring.pitch.logs import workers
from evoring.pitch.options import DataOptions
from tests.pitch.support import cells, text, write_logs
from tests.ring.harness import ask, evoring, until

LOAD = """
import sys
from evoring.pitch import PitchProblem
sys.addaudithook(lambda event, _: event == "subprocess.Popen" and print("built"))
print(PitchProblem(data=sys.argv[1]).data.rows.sum())
assert "polars" not in sys.modules
"""


@pytest.fixture
def logs(tmp_path):
    return write_logs(tmp_path / "logs")


def loader(logs):
    return subprocess.Popen([sys.executable, "-c", LOAD, logs], stdout=subprocess.PIPE, text=True, process_group=0)


def test_flights_are_split_whole_and_scaled_by_training_alone(logs):
    (logs / "f4.csv").write_text(text(cells(4, 210, gap_at=100)))
    data = PitchProblem(data=str(logs), validation=["f0.csv"], test=["f1.csv"], horizon=3).data
    stretches = data.layout.stretches
    lengths = {split: [end - first for first, end in spans] for split, spans in stretches.items()}
    assert lengths == {"training": [230, 220, 100, 110], "validation": [250], "test": [240]}
    assert data.channels == ("Pitch", "AltMSL", "Roll")
    pitch = np.concatenate([data.rows[first:end, 0] for first, end in stretches["training"]])
    scale = data.layout.channels["Pitch"]
    assert (scale.mean, scale.spread) == pytest.approx((pitch.mean(), pitch.std()), rel=1e-5)
    starts = set(data.random_windows(20_000, np.random.default_rng(0))[:, 0])
    assert starts == {start for first, end in stretches["training"] for start in range(first, end - WINDOW - 3 + 1)}


def test_identity_names_the_log_that_differs_and_ignores_how_it_is_saved(logs, tmp_path):
    ours = PitchProblem(data=str(logs)).identity
    elsewhere = write_logs(tmp_path / "another machine")
    (elsewhere / "f1.csv").write_text(text(cells(1, 240), ";").replace(".", ","), newline="\r\n")
    assert PitchProblem(data=str(elsewhere)).identity == ours

    before = (logs / "f2.csv").stat()
    (logs / "f2.csv").write_text((logs / "f2.csv").read_text().replace("902.0", "903.0"))
    os.utime(logs / "f2.csv", ns=(before.st_atime_ns, before.st_mtime_ns))  # as `cp -p` would leave it
    with pytest.raises(InvalidInput, match=r"run's: 'log f2.csv' is '\w+' here and '\w+' in the run$"):
        check_identity(PitchProblem(data=str(logs)).identity, ours)


def test_check_says_why_a_log_is_unusable(logs):
    (logs / "g-copy.csv").write_text(text(cells(0, 250), ";"))
    (logs / "short.csv").write_text(text(cells(7, 100, gap_at=50)))
    (logs / "slow.csv").write_text(text([["Time", "Pitch"], *([5 * row, row % 7] for row in range(100))]))
    report = check(DataOptions(data=str(logs)))
    assert [file.split for file in report.files[:5]] == ["training", "validation", "test", "training", "training"]
    assert [(file.usable_rows, file.unusable) for file in report.files[5:]] == [
        (0, "it is a copy of 'f0.csv'"),
        (0, "it has no 65 rows in a row with Pitch and no gap in time"),
        (0, "its rows are 5 s apart, and most logs' 1 s"),
    ]
    assert report.unused_channels.keys() == {"HAL", "Mode"}


def test_a_search_names_each_log_that_it_leaves_out(logs, capsys):
    (logs / os.fsdecode(b"bad-\xff.csv")).touch()
    (logs / "f0.csv").rename(logs / os.fsdecode(b"good-\xff.csv"))
    for _built_then_cached in range(2):
        PitchProblem(data=str(logs))
        assert "bad-\\udcff.csv': it is empty" in capsys.readouterr().err


def test_too_few_flights_stop_a_search_with_the_reasons(tmp_path):
    logs = write_logs(tmp_path / "logs", 2)
    (logs / "bad.csv").touch()
    with pytest.raises(InvalidInput, match=r"(?s)needs 3 usable flights.*found 2.*bad.csv': it is empty"):
        PitchProblem(data=str(logs))


def test_data_check_on_the_command_line(tmp_path):
    evoring("data", "generate", tmp_path / "logs", "--flights", "3")
    one, missing = tmp_path / "logs" / "flight-001.csv", tmp_path / "missing.csv"
    report = ask("data", "check", one, missing)
    assert [(file["path"], file["usable_rows"]) for file in report["files"]] == [(str(one), 900), (str(missing), 0)]
    pitch = np.loadtxt(one, delimiter=",", skiprows=1)[:, 1]
    assert report["files"][0]["persistence_mse"] == pytest.approx(np.mean(np.diff(pitch) ** 2), rel=1e-4)
    assert 0 < report["baselines"]["validation"]["ridge_mse"] < report["baselines"]["validation"]["persistence_mse"]
    assert "ridge regression" in evoring("data", "check", tmp_path / "logs").stdout
    nothing = evoring("data", "check", missing, "--json", code=2)
    assert json.loads(nothing.stdout)["files"][0]["usable_rows"] == 0
    assert "missing.csv: it cannot be read" in nothing.stderr


def test_peers_that_start_together_parse_once(logs):
    outputs = [process.communicate()[0].split() for process in [loader(logs) for _ in range(4)]]
    assert sum("built" in output for output in outputs) == 1
    assert len({output[-1] for output in outputs}) == 1


def test_several_processes_read_what_one_does(logs, monkeypatch):
    (logs / "bad.csv").touch()
    alone = check(DataOptions(data=str(logs)))
    monkeypatch.setattr(workers, "_WORTH_A_WORKER_BYTES", 1)
    monkeypatch.setattr(workers, "allowed_cores", lambda: 2)
    assert Path("/proc/self").resolve() not in list(
        workers.read_each(Path.resolve, [Path("/proc/self"), *logs.iterdir()])
    )
    assert check(DataOptions(data=str(logs))) == alone


def test_readers_end_with_a_parent_that_is_killed(logs):
    program = f"""
import os, pathlib, signal
from evoring.pitch.logs import workers
workers._WORTH_A_WORKER_BYTES, workers.allowed_cores = 1, lambda: 2
for _ in workers.read_each(os.stat, [*pathlib.Path({str(logs)!r}).iterdir()]):
    os.kill(os.getpid(), signal.SIGKILL)
"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, timeout=60)  # until all close the pipe
    assert done.returncode == -signal.SIGKILL


def test_a_builder_killed_midway_leaves_nothing_in_the_way(logs, cache):
    process = loader(write_logs(logs, 200))
    until((cache / "draft").exists, "the build to begin")
    os.killpg(process.pid, signal.SIGKILL)
    process.communicate()
    assert not list(cache.glob("*.flights"))
    for index in range(5, 200):
        (logs / f"f{index}.csv").unlink()
    assert len(PitchProblem(data=str(logs)).data.rows) == sum(range(2160, 2201, 10))
    assert not (cache / "draft").exists()


@pytest.mark.parametrize("damage", [lambda data: data[:100], lambda data: data[:40] + b"\xff" + data[41:]])
def test_a_damaged_entry_is_built_again(logs, cache, damage):
    rows = PitchProblem(data=str(logs)).data.rows.copy()
    (entry,) = cache.glob("*.flights")
    entry.write_bytes(damage(entry.read_bytes()))
    assert np.array_equal(PitchProblem(data=str(logs)).data.rows, rows)


def test_a_sound_entry_is_read_while_another_is_being_built(logs, cache):
    identity = PitchProblem(data=str(logs)).identity
    with (cache / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        assert PitchProblem(data=str(logs), cost_s=1).identity == identity


def test_a_cache_that_cannot_be_written_does_not_stop_a_run(logs, cache):
    cache.parent.write_text("not a folder")
    assert PitchProblem(data=str(logs)).data.rows[0, 1] == 900
