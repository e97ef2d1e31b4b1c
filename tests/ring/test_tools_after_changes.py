"""The operator's tools go by the ring as it is now, and not as it began."""

from evoring.client import Client
from evoring.launch.folder import RingFolder
from tests.ring.harness import ask, evoring, refusal, until, write_search

LAUNCH = ("--host", "127.0.0.1", "--port", 0, "--http-port", 0, "--evaluators", 1)


def test_reevaluate_and_export_follow_configure(tmp_path, launch):
    search, ring = write_search(tmp_path, stop="evaluations = 40", problem="noisy = true"), tmp_path / "ring"
    search.write_text(search.read_text().replace("size = 20", "size = 2"))
    evoring("init", search, "--peers", 1, "--out", run_file := tmp_path / "run.toml")
    launcher = launch("launch", run_file, *LAUNCH, "--ids", 0, dir=ring)
    evoring("start", "--dir", ring, "--wait", 60)
    evoring("configure", "--dir", ring, "archive.size=6")
    until(lambda: (status := launcher.ask(0, Client.status)) and status.state == "finished", "the finish")
    evoring("continue", "--dir", ring, "--evaluations", 120)
    until(lambda: (status := launcher.ask(0, Client.status)) and status.state == "finished", "the second finish")
    reevaluate = ("reevaluate", "--dir", ring, "--evaluations", 200, "--workers", 1)
    assert len(ask(*reevaluate)["reevaluated"]) == 6
    launcher.process.terminate()
    launcher.process.wait(30)
    assert len(ask(*reevaluate)["reevaluated"]) == 6
    assert len(ask("export", "--dir", ring, "--out", tmp_path / "out", "--reevaluations", 200)["reevaluated"]) == 6


def test_a_machine_drains_itself_by_its_own_folder(tmp_path, launch):
    search, run_file = write_search(tmp_path, problem="[problem.options]\nsleep_s = 0.1"), tmp_path / "run.toml"
    evoring("init", search, "--peers", 4, "--out", run_file)
    launch("launch", run_file, *LAUNCH, "--ids", "0-2", dir=tmp_path / "first")
    address = until(lambda: RingFolder(tmp_path / "first").whereabouts(0), "a peer").listen
    second = launch("launch", run_file, *LAUNCH, "--ids", 3, "--join", address, dir=(own := tmp_path / "second"))
    evoring("start", "--dir", tmp_path / "first", "--wait", 60)
    until(lambda: (status := second.ask(3, Client.status)) and status.up == 4, "all peers")
    for _ in range(2):
        assert ask("drain", "--dir", own, 3, "--until-left") == {"left": [3]}
        assert second.process.wait(60) == 0
    for members in ((2,), ("--host", "127.0.0.1")):
        assert (
            "all there have left"
            in evoring("drain", "--dir", own, *members, "--until-left", "--wait", 0, code=1).stderr
        )
    assert "no member" in refusal("drain", "--dir", tmp_path / "first", "--host", "127.0.0.9")
