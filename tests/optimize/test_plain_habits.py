"""Ordinary things that a stricter watch would take from a noisy function."""

import marshal
import os
import subprocess

import msgspec

from tests.optimize.fixtures.unseen_files import gains, pytestmark, shell  # noqa: F401


def test_a_copy_of_the_environment_can_be_serialized():
    def gain(x):
        subprocess.run("true", env=(copy := dict(os.environ)), check=True, timeout=60)
        return marshal.loads(marshal.dumps(copy)) == msgspec.msgpack.decode(msgspec.msgpack.encode(copy))

    assert gains(gain, 4) == {1}


def test_a_program_may_now_and_then_rewrite_a_record_that_it_made():
    def gain(x):
        shell("echo >> calls.log; case $(stat -c %s calls.log) in 1|7) date +%N > best;; esac; cat best")
        return 1

    assert gains(gain, 10) == {1}
