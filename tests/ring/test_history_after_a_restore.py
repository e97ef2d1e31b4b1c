"""A restored folder that has not run yet lacks only the rows that its backup lacks."""

from tests.ring.harness import ask, evoring, write_search


def test_no_row_counts_as_lost_before_the_first_start(tmp_path):
    def history(name):
        said = ask("history", "--dir", tmp_path / name, "--out", tmp_path / f"{name}.csv")
        return said["rows"], said["missing"], said["notes"]

    def restored(name, new):
        evoring("backup", "--dir", tmp_path / name, "--out", tmp_path / f"for-{new}")
        evoring("restore", tmp_path / f"for-{new}", "--dir", tmp_path / new)
        return history(new)

    evoring("run", write_search(tmp_path / "search", "evaluations = 30"), "--peers", 1, "--dir", tmp_path / "ring")
    rows, *_ = history("ring")
    assert rows >= 30
    assert restored("ring", "first") == restored("first", "second") == history("for-second") == (rows, 0, [])
    for segment in (tmp_path / "ring/peer-0").rglob("*.rows"):
        segment.unlink()
    assert restored("ring", "bare")[:2] == (0, 30)  # the rows of checks are in no count
