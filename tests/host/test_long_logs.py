"""Readers of logs that are longer than one answer, or that have been begun anew."""

from functools import partial

from evoring.optimize.resuming import logs as scratch_logs
from evoring.web import logs


def test_all_wanted_lines_are_read_however_long_they_are(tmp_path, monkeypatch):
    monkeypatch.setattr(logs, "ANSWER_BYTES", 200)
    lines = [f"2026-01-01 00:00:00 evaluation {'ab' if each % 2 else 'cd'}: {each}\n" for each in range(100)]
    (tmp_path / "log.1").write_text("".join(lines[:50]))
    (path := tmp_path / "log").write_text("".join(lines[50:]))

    def while_it_grows(wanted):
        found = logs.read(path, wanted)
        with path.open("a") as file:
            file.write(lines[1])
        return found

    assert [int(each.text) for each in logs.in_full(partial(logs.read, path), logs.Wanted(70)).lines] == [
        *range(30, 100)
    ]
    log = logs.in_full(while_it_grows, logs.Wanted(1000, "ab"))
    assert [int(each.text) for each in log.lines] == [*range(1, 100, 2)] and not log.is_cut


def test_a_log_that_a_logout_has_removed_is_read_from_its_start(tmp_path):
    scratch_logs.add_texts(log := tmp_path / "scratch/log", ["old one"])
    assert (tail := scratch_logs.Tail(log)).texts() == ["old one"]
    log.parent.rename(tmp_path / "removed")
    scratch_logs.add_texts(log, ["a longer new one", "more"])
    assert tail.texts() == ["a longer new one", "more"] and tail.texts() == []
