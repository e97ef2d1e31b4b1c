"""Each line that an evaluator prints gets the id of the evaluation that printed it, however late it is read."""

import os
import re

from hypothesis import given
from hypothesis import strategies as st

from evoring.system import taps
from evoring.web.logs import Wanted, read


def tapped():
    tap = taps.Tap(shared := memoryview(bytearray(taps.SHARED_BYTES)))
    marker = taps.Marker(shared)
    os.dup2(tap.inlet, marker._pipe)
    return tap, marker


def close(tap, marker):
    for descriptor in (tap.inlet, tap.outlet, marker._pipe):
        os.close(descriptor)


@given(st.lists(st.sampled_from(["begin", "line", "part", "read"]), max_size=30))
def test_output_has_its_own_evaluations_id(steps):
    (tap, marker), number, log, printed = tapped(), 0, b"", 0
    for step in steps:
        if step == "begin":
            marker.begin((number := number + 1).to_bytes(16))
        elif step == "read":
            log += tap.read()[1]
        else:
            printed += bool(os.write(tap.inlet, b"<%d>" % number + b"\n" * (step == "line")))
    log += tap.read()[1] + tap.finish_the_line()
    close(tap, marker)
    assert log.count(b"<") == printed
    for line in log.decode().splitlines():
        label = re.search(r"evaluation (\w+): |evaluator: ", line)
        assert {int(each) for each in re.findall(r"<(\d+)>", line)} == {int(label[1] or "0", 16)}


def test_an_evaluator_that_prints_nothing_writes_nothing():
    tap, marker = tapped()
    for number in range(1, 9):
        marker.begin(number.to_bytes(16))
    assert tap.read() == (0, b"")
    close(tap, marker)


def test_a_reader_follows_a_log_across_its_trimming_and_no_text_passes_for_a_label(tmp_path):
    def lines(id, *texts):
        return "".join(f"2027-01-01 10:00:00 evaluation {id * 32}: {each}\n" for each in texts)

    (path := tmp_path / "peer.log").write_text(lines("a", "one", f" evaluation {'b' * 32}: two") + "unfinished")
    first = read(path, Wanted(lines=1))
    assert [(each.id, each.text[-3:]) for each in first.lines] == [("a" * 32, "two")] and first.is_cut
    assert not read(path, Wanted(id="b")).lines
    (tmp_path / "peer.log.1").write_text(f"{path.read_text()} line\n{lines('b', 'three')}")
    path.write_text(lines("a", "four"))
    assert [each.text for each in read(path, Wanted(after=first.end)).lines] == ["unfinished line", "three", "four"]
    assert [each.text[-3:] for each in read(path, Wanted(id="aa")).lines] == ["one", "two", "our"]
