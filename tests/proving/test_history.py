import json

import pytest

from evoring.model import errors, views
from evoring.model.candidate import structure_id
from evoring.proving import history as h

SETUP = h.Setup(peers=3, cost="slept", weights_bytes=10)


def test_files_from_several_machines_make_one_history(tmp_path):
    items = [SETUP, h.Fault(1, "a", "partition", sides=((0,), (1, 2))), h.Evaluation(1, 2, 0, 9, "ab", "new", None, 1)]
    h.History(items).save(tmp_path / "node0")
    writer = h.Writer(tmp_path / "node1", "machine")
    launch = h.Launch(0, 2, 77, "old", -5, events="events.jsonl")
    writer.add(launch)
    writer.close()
    (tmp_path / "node1/events.jsonl.1").write_text(json.dumps({"time": 1, "event": "boot", "life": 4}) + "\n")
    (tmp_path / "node1/events.jsonl").write_text('{"time": 2, "event": "retired", "peer": 1}\n{"time": 3, "ev')
    events = [h.Event(1, 2, 77, "boot", {"life": 4}), h.Event(2, 2, 77, "retired", {"peer": 1})]
    assert list(h.load(tmp_path)) == [*items, launch, *events]


@pytest.mark.parametrize(
    ("content", "message"),
    [(b"", "no history"), (b"nonsense\n", "not part of a history"), (b'["setup",2,"",3,"slept",1]\n', "version 2")],
)
def test_what_is_no_history_is_refused(tmp_path, content, message):
    (tmp_path / f"x{h.SUFFIX}").write_bytes(content)
    with pytest.raises(errors.InvalidInput, match=message):
        h.load(tmp_path)


def test_a_call_keeps_what_the_checker_needs():
    entry = h.call(1, 2, 0, "get", "ab", views.Entry("ab", 0.5, True, {"a": 1}, {}, [], None, [3, 4]))
    assert (entry.status, entry.candidates, entry.holders) == (200, (("ab", 0.5),), (3, 4))
    assert entry.proof == structure_id({"a": 1}).hex()
    missed = h.call(1, 2, 0, "get", "ab", errors.NotFound("no", (1, 2)))
    assert (missed.status, missed.unreachable) == (404, 2)
    assert h.call(1, 2, 0, "best", "", errors.Unsure("few")).status == 503
    assert h.call(1, 2, 0, "best", "", TimeoutError()).status == h.NO_ANSWER


def test_a_history_that_is_cut_short_keeps_a_result_that_was_being_held():
    held, running = (h.Evaluation(0, 9, 0, 1, "a", "new", 1.0, 3, found=found) for found in (3, None))
    assert [(each.found, each.end) for each in h.History([held, running]).until(5).all(h.Evaluation)] == [(3, 5)]
