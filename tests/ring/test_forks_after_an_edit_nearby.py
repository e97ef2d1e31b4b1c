"""A fork scores everything again after an edit of a file whose name the problem builds, however it does that."""

import pytest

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
    files = nearby_files(str(tmp_path), [spelling], ())
    assert list(files) == ["data_a/values.csv"] and not is_any_edited(str(tmp_path), files)
    put(data, "2")
    assert is_any_edited(str(tmp_path), files)
