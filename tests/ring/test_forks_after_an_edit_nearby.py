"""A fork scores everything again after an edit of a file whose name the problem builds, however it does that."""

import pytest

from evoring.evaluate.inputs import LATE_FILES
from evoring.host.folder import LAUNCHER_LOCK
from evoring.results.nearby import is_any_edited, nearby_files
from tests.ring.harness import evoring
from tests.ring.test_forks import PROBLEM, write_search
from tests.ring.test_forks_keep_no_wrong_score import rescores


def put(path, text):
    path.parent.mkdir(exist_ok=True)
    path.write_text(text)


def test_only_an_edit_has_everything_scored_again(tmp_path):
    search = write_search(tmp_path / "project", code=PROBLEM + '\ndef rarely(k):\n    return open(f"set_{k}.csv")\n')
    for name in ("set_fine.csv", "deleted.csv", "notes.txt"):
        put(search.parent / name, "1")
    evoring("init", search, "--out", old := tmp_path / "old.toml")
    (search.parent / "deleted.csv").unlink()
    for name in ("added.csv", "notes.txt"):
        put(search.parent / name, "2")
    assert not rescores(old, "same.toml")
    put(search.parent / "set_fine.csv", "2")
    assert rescores(old, "changed.toml")


@pytest.mark.parametrize(
    "spelling",
    [
        'f"{HERE}/data_{k}/{name}.csv"',
        'f"data_{k}/values.csv"',
        '"data_a/%s.csv" % name',
        '"data_a/%(name)s.csv" % names',
        "folder + name + '.csv'",
        'Path(folder, name).with_suffix(".csv")',
    ],
)
def test_each_spelling_is_followed(tmp_path, spelling):
    put(data := tmp_path / "data_a" / "values.csv", "1")
    (tmp_path / "data_a" / "loop").symlink_to(tmp_path)
    put(tmp_path / "out" / "export.json", "")
    put(tmp_path / "out" / "values.csv", "1")
    files = nearby_files(str(tmp_path), [spelling], ()).files
    assert list(files) == ["data_a/values.csv"] and not is_any_edited(str(tmp_path), files)
    put(data, "2")
    assert is_any_edited(str(tmp_path), files)


def old_run(tmp_path, path):
    search = write_search(tmp_path / "project", code=f"{PROBLEM}\ndef rarely(k):\n    return open({path})\n")
    evoring("init", search, "--out", old := tmp_path / "old.toml")
    return old


def test_a_scan_that_is_incomplete_has_everything_scored_again(tmp_path):
    (tmp_path / "project").mkdir()
    for k in range(LATE_FILES + 100):
        put(tmp_path / "project" / f"set_{k:04}.csv", "1")
    old = old_run(tmp_path, 'f"set_{k:04}.csv"')
    put(tmp_path / "project" / f"set_{LATE_FILES + 99}.csv", "2")
    assert rescores(old, "changed.toml")


@pytest.mark.parametrize("limit", ["WITHIN_S", "MOST_BYTES"])
def test_so_is_one_that_runs_out_of_time_or_meets_a_large_file(tmp_path, monkeypatch, limit):
    put(tmp_path / "set_1.csv", "1")
    assert nearby_files(str(tmp_path), ['f"set_{k}.csv"'], ()).is_all
    monkeypatch.setattr(f"evoring.results.nearby.{limit}", -1)
    assert not nearby_files(str(tmp_path), ['f"set_{k}.csv"'], ()).is_all


@pytest.mark.parametrize("ending", ["csv", "out"])
def test_a_file_that_came_after_init_counts_if_a_built_name_fits_it(tmp_path, ending):
    old = old_run(tmp_path, f"f\"set_{{k['set']}}/{{k}}.{ending}\"")
    put(tmp_path / "project" / f"slurm-1.{ending}", "1")
    assert not rescores(old, "same.toml")
    put(tmp_path / "project" / "set_fine" / f"0.{ending}", "1")
    assert rescores(old, "changed.toml")


def test_the_checkpoints_of_a_ring_are_no_data(tmp_path):
    put(tmp_path / "ring" / LAUNCHER_LOCK, "")
    put(tmp_path / "ring" / "trials" / "model.pt", "1")
    assert not nearby_files(str(tmp_path), ['f"{folder}/model.pt"'], ()).files


def test_a_file_that_ends_like_a_log_is_data_only_if_a_built_name_fits_it(tmp_path):
    for name in ("set_1.out", "slurm-1.out", "train.log"):
        put(tmp_path / name, "1")
    assert list(nearby_files(str(tmp_path), ['f"set_{k}.out", "train.log"'], ()).files) == ["set_1.out"]
