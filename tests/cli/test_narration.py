import contextlib
import os
import sys

from evoring.cli.narration import REPEAT_AFTER_S, Narrator


def test_a_recurring_failure_is_told_seldom_and_as_one_line_of_text(capfd):
    now = 0.0
    narrate = Narrator(3, lambda: now)
    for now in (0.0, 1.0, REPEAT_AFTER_S - 1, REPEAT_AFTER_S):
        narrate("evaluation_failed", {"error": f"at {now:g}\n\x1b[2J{{id}} \udc80" + "x" * 10_000})
        narrate("archived", {})
    first, second = capfd.readouterr().err.splitlines()
    assert " peer 3: Warning: " in first and r"at 0 \x1b[2J{id} \udc80x" in first
    assert f"at {REPEAT_AFTER_S:g} " in second


def test_a_pipe_that_is_full_or_broken_does_not_hold_up_the_peer(monkeypatch):
    read_end, write_end = os.pipe()
    with open(read_end, "rb") as reader, open(write_end, "w") as writer, monkeypatch.context() as patch:
        patch.setattr(sys, "stderr", writer)
        os.set_blocking(write_end, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(write_end, b"x" * 4096)
        os.set_blocking(write_end, True)
        Narrator(0)("finished", {})
        assert b"finished" not in os.read(read_end, 2**24)
        Narrator(0)("finished", {})
        assert os.read(read_end, 2**24).endswith(b" peer 0: The run has finished.\n")
        reader.close()
        Narrator(0)("finished", {})
