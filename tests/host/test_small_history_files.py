"""Descents go as the history rotates, also on a disk that has none of their writers' rows."""

import gzip
import itertools
import os
from types import SimpleNamespace

from evoring.host.history.files import Files


def test_copies_of_descents_do_not_pile_up(tmp_path):
    files = Files(tmp_path, 20_000)

    def keep_rows(peer, time):
        files.keep(f"{peer}-{time}.jsonl.gz", 0, gzip.compress(os.urandom(4_000)))

    for peer in range(10, 110):
        files.keep(f"{peer}-{peer * 10}.descent.json", 0, b"{}")
        keep_rows(0, peer * 10 + 1)
    assert sorted(path.name for path in tmp_path.glob("*.descent.json")) == [
        f"{peer}-{peer * 10}.descent.json" for peer in (107, 108, 109)
    ]

    keep_rows(107, 2000)  # which that descent still places
    keep_rows(0, 2001)
    assert "107-1070.descent.json" in files.sizes and "108-1080.descent.json" not in files.sizes


def test_no_pattern_is_compiled_for_a_file_that_is_asked_for_by_name(tmp_path, monkeypatch):
    """Python would keep each."""
    files = Files(tmp_path, 20_000)
    files.keep(name := "1-5.descent.json", 0, b"{}")
    monkeypatch.setattr("re.compile", None)
    assert files.find(name, 0) == {name: b"{}"} and not files.find("1-6.descent.json", 0)


def test_a_history_stops_growing_while_its_disk_is_short_of_room_and_does_not_shrink(tmp_path, monkeypatch):
    files, times = Files(tmp_path, 1e6, least_bytes=20_000), itertools.count(1)
    files.segment_bytes = 5_000

    def kept_after(count, free_bytes):
        monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=free_bytes))
        for time in itertools.islice(times, count):
            files.keep(f"0-{time}.jsonl.gz", 0, gzip.compress(os.urandom(4_000)))
        return len(list(tmp_path.glob("*.gz")))

    assert kept_after(20, free_bytes=1e9) == 3
    assert kept_after(50, free_bytes=20e9) == 53
    assert kept_after(50, free_bytes=1e9) == 53
    assert kept_after(300, free_bytes=20e9) == 247
