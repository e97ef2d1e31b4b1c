"""What a command has written outlasts a power cut: each file is synced as it ends up, and so is each name."""

import os

import pytest

from evoring.cli.archive import get
from evoring.cli.export import export
from evoring.cli.history import history
from evoring.cli.predict import predict
from evoring.cli.target import Target
from evoring.pitch.data.generated import write_logs
from tests.results.fixtures.export import pitch  # noqa: F401
from tests.ring.harness import evoring, write_search


def version(path):
    status = os.stat(path)
    return status.st_ino, frozenset(os.listdir(path)) if os.path.isdir(path) else (status.st_size, status.st_mtime_ns)


@pytest.fixture
def unsynced(monkeypatch, tmp_path):
    """Lists what a power cut could take from a folder of that name, which does not exist yet."""
    synced, fsync = [], os.fsync

    def noting(descriptor):
        synced.append(version(f"/proc/self/fd/{descriptor}"))
        fsync(descriptor)

    def is_safe(path):
        folder = path.parent.stat().st_ino
        is_named = any(inode == folder and path.name in names for inode, names in synced)
        return is_named and (path.is_dir() or version(path) in synced)

    def listing(folder):
        paths = [folder, *folder.rglob("*")]
        assert len(paths) > 1
        return [str(path.relative_to(tmp_path)) for path in paths if not is_safe(path)]

    monkeypatch.setattr(os, "fsync", noting)
    return listing


def test_an_export_a_history_and_weights(tmp_path, unsynced):
    evoring("run", write_search(tmp_path, "evaluations = 10"), "--peers", 1, "--dir", ring := tmp_path / "ring")
    export(target=Target(dir=ring), out=tmp_path / "out" / "new" / "export")
    history(target=Target(dir=ring), out=tmp_path / "out" / "rows" / "history.csv")
    best = (tmp_path / "out/new/export/archive.csv").read_text().splitlines()[1].split(",")[1]
    get(best, target=Target(dir=ring), weights=tmp_path / "out" / "weights")
    assert unsynced(tmp_path / "out") == []


def test_logs_predictions_and_plots(pitch, tmp_path, unsynced):  # noqa: F811
    write_logs((out := tmp_path / "out") / "logs", 1, 1)
    predict(pitch / "export", out / "logs" / "flight-001.csv", out=out / "pitch.csv", plot=out / "pitch.png")
    assert unsynced(out) == []


def test_predictions_may_go_to_a_device(pitch):  # noqa: F811
    assert evoring("predict", pitch / "export", pitch / "logs" / "flight-001.csv", "--out", "/dev/stdout").stdout
