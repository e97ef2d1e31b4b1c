"""Commands meet what is already at their output path. Each test first runs its command without the trigger."""

import os
import resource
import shutil
import subprocess

import pytest

from evoring.model.errors import EvoringError
from evoring.model.syncing import whole_file
from evoring.model.views import Sample
from evoring.results import figures
from evoring.system.bundles.unread import save_weights
from tests.results.fixtures.unreadable_weights import damaged
from tests.ring.harness import argv, ask, evoring
from tests.stored.write import data_folders


def test_an_export_into_a_private_folder_stays_private(sample):
    folder = sample(4)
    (out := folder / "private").mkdir(0o700)
    export = "export", "--dir", "backup", "--no-verify", "--out"
    evoring(*export, out / "below", cwd=folder, umask=0o022)
    assert not out.stat().st_mode & 0o077
    shutil.rmtree(out / "below")
    evoring(*export, out, cwd=folder, umask=0o022)
    assert not out.stat().st_mode & 0o077, oct(out.stat().st_mode)


def test_an_export_into_the_empty_current_folder_is_there(sample):
    folder = sample(4)
    (here := folder / "here").mkdir()
    export = "export", "--dir", folder / "backup", "--no-verify", "--json", "--out"
    evoring(*export, "../beside", cwd=here)
    done = subprocess.run(argv(*export, "."), cwd=here, capture_output=True, text=True, timeout=60)
    assert done.returncode == 0 or "No such file or directory: 'export.json'" in done.stderr, done.stderr
    assert done.returncode == 0, done.stderr


def test_a_plot_that_finds_no_room_leaves_the_earlier_one(sample):
    pytest.importorskip("matplotlib")
    folder = sample(4)
    evoring("plot", "--dir", "backup", cwd=folder)
    before = (picture := folder / "plot.png").read_bytes()

    def leave_no_room():
        resource.setrlimit(resource.RLIMIT_FSIZE, (len(before) // 2,) * 2)

    done = evoring("plot", "--dir", "backup", cwd=folder, code=2, preexec_fn=leave_no_room)
    assert "cannot write plot.png" in done.stderr
    assert picture.read_bytes() == before, (len(before), picture.stat().st_size)


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_partial_reads_the_latest_backup_after_a_kill(sample):
    folder = sample(4)
    backup, disks = ("backup", "run.toml", "--out"), ("--data", *data_folders())
    evoring(*backup, "killed", "--data", "peer-0", cwd=folder, code=1)
    shutil.copytree(folder / "killed", folder / "spared")
    evoring(*backup, "spared", *disks, cwd=folder)
    kill = "strace", "-f", "-P", "killed/incomplete.copy", "-e", "inject=?unlink,unlinkat:signal=KILL"
    subprocess.run([*kill, *argv(*backup, "killed", *disks)], cwd=folder, capture_output=True, timeout=60)
    assert (folder / "killed" / "seal").exists()

    def rows(name, *options):
        return ask("history", "--dir", name, *options, "--out", f"{name}{len(options)}.csv", cwd=folder)["rows"]

    whole = rows("spared", "--partial")
    assert rows("killed") == whole
    assert (found := rows("killed", "--partial")) == whole, (found, whole)


def test_weights_that_cannot_be_read_leave_the_earlier_file(tmp_path):
    (file := tmp_path / "weights").write_text("earlier")
    with pytest.raises(EvoringError, match="damaged"):
        save_weights(damaged(tmp_path, 1), file)
    assert file.read_text() == "earlier"


def test_a_replaced_file_keeps_its_mode_and_the_links_to_it(tmp_path):
    (file := tmp_path / "file").touch(0o600)
    (link := tmp_path / "link").symlink_to(file)
    with whole_file(link) as draft:
        draft.write_text("new")
    assert link.is_symlink() and file.read_text() == "new" and file.stat().st_mode & 0o777 == 0o600
    os.mkfifo(pipe := tmp_path / "pipe")
    with whole_file(pipe) as draft:
        assert draft == pipe


def test_parquet_that_finds_no_room_gives_the_reason(sample):
    pytest.importorskip("polars")
    folder = sample(4)

    def leave_no_room():
        resource.setrlimit(resource.RLIMIT_FSIZE, (8000, 8000))

    done = evoring("history", "--dir", "backup", "--out", "all.parquet", cwd=folder, code=2, preexec_fn=leave_no_room)
    assert "cannot write all.parquet" in done.stderr and not (folder / "all.parquet").exists()


def test_a_plot_takes_the_largest_fitness(tmp_path):
    pytest.importorskip("matplotlib")
    figures.save([figures.progress([Sample(0.0, 1, -1.7e308), Sample(1.0, 2, 1.7e308)])], tmp_path / "plot.svg")
    assert "best fitness / 1e+300" in (tmp_path / "plot.svg").read_text()
