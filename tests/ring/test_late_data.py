"""Data that reaches a machine after its peer has started is compared all the same."""

import os

from tests.ring.fixtures.noisy_inputs import PROBLEM, boot_a_copy, project

STAGING = """\
        if "STAGE" in os.environ and not Path("..", "late", "a").exists():
            os.system("mkdir ../late; echo $STAGE > ../late/a")
        Path("..", "late", "a").read_text()
        import late
"""


def test_wrong_data_that_arrives_during_an_evaluation_is_refused(tmp_path, new_ring):
    search, late = project(tmp_path), tmp_path / "home" / "late"
    (search.parent / "hill.py").write_text(PROBLEM.replace("        import late\n", STAGING))
    (tmp_path / "late").mkdir()
    (tmp_path / "late" / "a").write_text("1\n")
    os.utime(tmp_path / "late" / "a", (1e9, 1e9))
    (tmp_path / "late").rename(late)
    ring = new_ring(search, 1)
    ring.drop_the_snapshot()
    ring.start()
    ring.await_evaluations(0, 1)
    late.rename(tmp_path / "late")
    (peer,) = ring.add(1)
    boot_a_copy(ring, peer, tmp_path, None, os.environ | {"STAGE": "2"})
    (tmp_path / "late").rename(late)
    assert ring.processes[peer].wait(30) == 2
