import asyncio
import json
import os
import threading
import time
from contextlib import closing

from evoring.host import events
from evoring.host.disk import ThreadedDisk
from evoring.host.events import EventFile
from tests.host.fixtures.disk import files_limited_to
from tests.ring.harness import until


def test_a_torn_line_spoils_no_other(tmp_path):
    (path := tmp_path / "events.jsonl").write_bytes(b'{"time":1,"eve')
    with closing(EventFile(path, lambda: 5.0)) as log:
        log("restart", lives={1: 2}, message="a\nb")
    assert path.read_text().splitlines()[1:] == ['{"time":5.0,"event":"restart","lives":{"1":2},"message":"a\\nb"}']


def test_nothing_makes_it_raise(tmp_path):
    with closing(EventFile(path := tmp_path / "events.jsonl")) as log:
        log("odd", error=ValueError("x"), value=float("nan"))
        log("odder", text="\ud800")
    assert [json.loads(line)["event"] for line in path.read_text().splitlines()] == ["odd", "odder"]
    with closing(EventFile(path / "below-a-file")) as log:
        log("lost")


def test_events_wait_out_a_full_disk(tmp_path):
    with closing(EventFile(path := tmp_path / "events.jsonl", lambda: 1)) as log:
        with files_limited_to(40):
            for n in range(3):
                log("e", n=n)
            until(lambda: path.exists() and path.stat().st_size == 40, "the disk to fill")
        log("e", n=3)
    first, torn, *rest = path.read_text().splitlines()
    assert [json.loads(line)["n"] for line in (first, *rest)] == [0, 1, 2, 3]
    assert not torn.endswith("}")


def test_rotation_keeps_the_newest_events_in_bounded_room(tmp_path, monkeypatch):
    monkeypatch.setattr(events, "ROTATE_BYTES", 500)
    with closing(EventFile(tmp_path / "events.jsonl")) as log:
        for n in range(1000):
            log("e", n=n)
    oldest_first = sorted(tmp_path.iterdir(), reverse=True)
    numbers = [json.loads(line)["n"] for path in oldest_first for line in path.read_text().splitlines()]
    assert len(oldest_first) == 4 and 20 < len(numbers) < 60
    assert numbers == list(range(1000 - len(numbers), 1000))


def test_a_write_that_hangs_blocks_nobody_and_costs_only_routine_events(tmp_path, monkeypatch):
    recovered, write = threading.Event(), os.write
    monkeypatch.setattr(os, "write", lambda *arguments: recovered.wait(60) and write(*arguments))
    monkeypatch.setattr(events, "BACKLOG_LINES", 3)
    with closing(EventFile(path := tmp_path / "events.jsonl")) as log:
        for _ in range(10):
            log("e")
        log("restart")
        assert not path.exists() or not path.read_text()
        recovered.set()
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    assert [line["event"] for line in lines] == ["e", "e", "e", "events_dropped", "restart"]
    assert lines[3]["count"] == 7
    assert path.stat().st_mode & 0o777 == 0o600


def test_a_report_is_synced_at_once_and_the_rest_before_long(tmp_path, monkeypatch):
    path, synced = tmp_path / "events.jsonl", [""]
    monkeypatch.setattr(os, "fsync", lambda _: synced.append(path.read_text()))
    for every_s, last in ((3600, "restart"), (0.2, "routine")):
        monkeypatch.setattr(events, "SYNC_EVERY_S", every_s)
        with closing(EventFile(path)) as log:
            for event in (f"before-{last}", last):
                log(event)
                until(lambda event=event: f'"{event}"' in synced[-1], "a sync")


def test_milestones_on_a_stalled_disk_hold_up_neither_the_caller_nor_for_long_the_database(tmp_path, monkeypatch):
    recovered, told = threading.Event(), []
    monkeypatch.setattr(os, "fsync", lambda _: recovered.wait(60))
    with closing(
        EventFile(tmp_path / "events.jsonl", listener=lambda *e: recovered.wait(60) and told.append(e))
    ) as log:
        began = time.monotonic()
        for peer in range(500):
            log("retired", peer=peer)
        for _ in range(100):
            log.wait_for_milestones()
        assert time.monotonic() - began < 5
        recovered.set()
    assert [fields["peer"] for _, fields in told] == list(range(500))


def test_a_commit_follows_the_sync_of_the_milestones_before_it(tmp_path, monkeypatch):
    path, synced = tmp_path / "events.jsonl", [""]
    monkeypatch.setattr(events, "MILESTONE_WAIT_S", 60)
    monkeypatch.setattr(os, "fsync", lambda _: (text := path.read_text(), time.sleep(0.02), synced.append(text)))

    async def commit_after_milestones(log):
        disk = ThreadedDisk(tmp_path / "peer.db", before_writing=log.wait_for_milestones)
        for count in range(1, 6):
            log("routine")
            log("done")
            assert (await disk.write(lambda _: synced[-1])).count("done") == count
        await disk.close()

    with closing(EventFile(path)) as log:
        asyncio.run(commit_after_milestones(log))
