"""The changelog's upgrade steps, on folders that real processes of a release have made."""

import json
import os
import re

import numpy as np
import pytest

from evoring import Candidate
from evoring.client import Client
from evoring.launch.folder import RingFolder
from evoring.model.files import load_run
from evoring.pitch import PitchProblem
from tests.pitch.support import cells, text, write_logs
from tests.ring.fixtures.upgrade_steps import LAUNCH, SMALL, edit, evaluations, goes_further
from tests.ring.harness import ask, contents, evoring, refusal, until, write_search


def test_a_pitch_run_goes_on_from_its_search_file(tmp_path, old):
    (search := tmp_path / "search.toml").write_text(f"[problem.options]\nflights = 4\n{SMALL}")
    evoring("run", search, "--peers", 1, "--dir", tmp_path / "ring", env=old)
    assert goes_further(search, tmp_path / "ring").islands.founders == 12


def test_a_pitch_run_of_the_numpy_trainer_goes_on_and_its_networks_score_and_predict_as_before(tmp_path, release):
    old, ring, export = release("c58b34c"), tmp_path / "ring", tmp_path / "export"
    logs, search = write_logs(tmp_path / "logs"), tmp_path / "search.toml"
    search.write_text(f'[problem.options]\ndata = "logs"\n{SMALL}'.replace("size = 5", "size = 50"))
    evoring("run", search, "--peers", 1, "--dir", ring, env=old)
    evoring("export", "--dir", ring, "--out", export, "--top", 12, env=old)
    for name, env in (("theirs.csv", old), ("ours.csv", None)):
        evoring("predict", export, logs / "f0.csv", "--out", tmp_path / name, env=env)
    ours, theirs = (np.genfromtxt(tmp_path / name, delimiter=",", names=True) for name in ("ours.csv", "theirs.csv"))
    assert np.isfinite(ours["predicted"]).sum() > 200
    np.testing.assert_allclose(ours["predicted"], theirs["predicted"], atol=1e-5)

    problem = PitchProblem(**goes_further(search, ring).problem.options | {"data": str(logs)})
    stored = json.loads((export / "export.json").read_text())["candidates"]
    assert len(stored) == 12
    for rank, each in enumerate(stored, 1):
        assert ask("get", "--dir", ring, each["id"])["fitness"] == each["fitness"]
        weights = (export / str(rank) / "weights.bin").read_bytes()
        again = problem.rescore(Candidate(each["id"], each["structure"], 0.0, weights))
        assert again.fitness == pytest.approx(each["fitness"], abs=1e-6)
        assert again.metrics == pytest.approx(each["metrics"], abs=1e-6)


def test_a_seeded_run_goes_on_and_takes_the_settings_that_the_changelog_advises(tmp_path, old):
    search, ring = write_search(tmp_path, stop="evaluations = 14", population=12), tmp_path / "ring"
    evoring("run", search, "--peers", 1, "--dir", tmp_path / "first", env=old)
    evoring("export", "--dir", tmp_path / "first", "--out", tmp_path / "export", env=old)
    edit(search, "[problem]", '[problem]\nseed_from = "export"')
    evoring("run", search, "--peers", 1, "--dir", ring, env=old)
    assert goes_further(search, ring).islands.founders == 12

    edit(search, 'seed_from = "export"', "noisy = true")
    edit(search, "[islands]", "[history]\ndisk_mb = 5\n[islands]\nfounders = 12")
    run = goes_further(search, tmp_path / "first")
    assert (run.islands.founders, run.history.disk_mb, run.problem.noisy) == (12, 5, True)


def test_a_run_on_a_log_that_was_misread_is_refused_with_the_cause_and_can_be_exported_or_forked(tmp_path, old):
    table = cells(rows=1500)
    for at in (900, 1100, 1300):
        rows = [*table[1:at], *([*row[:3], *row[4:]] for row in table[at:])]
        (tmp_path / f"log-{at}.csv").write_text(text([table[0], *rows[at - 900 :]]))
    (search := tmp_path / "search.toml").write_text(f'[problem.options]\ndata = ["log-*.csv"]\n{SMALL}')
    evoring("run", search, "--peers", 1, "--dir", tmp_path / "ring", env=old)
    edit(search, "evaluations = 14", "evaluations = 30")
    assert "shifted cells" in evoring("run", search, "--dir", tmp_path / "ring", code=2).stderr
    evoring("export", "--dir", tmp_path / "ring", "--out", tmp_path / "export")
    assert (tmp_path / "export" / "1" / "weights.bin").stat().st_size

    for at in (900, 1100, 1300, 1, 2):  # with new flights, as no network may be tested on one that it has seen
        (tmp_path / f"log-{at}.csv").write_text(text(cells(rows=1500, seed=at)))
    evoring("run", search, "--from", tmp_path / "ring", "--dir", tmp_path / "fork")
    for each in ask("top", "--dir", tmp_path / "ring")["candidates"]:
        assert ask("get", "--dir", tmp_path / "fork", each["id"])["archived"]


def test_an_edit_of_the_run_file_under_launch_takes_effect_or_is_refused(tmp_path, old, launch):
    run_file, ring = tmp_path / "run.toml", RingFolder(tmp_path / "ring")
    evoring("init", write_search(tmp_path, stop="evaluations = 5000"), "--peers", 1, "--out", run_file, env=old)

    def launched():
        launcher = launch("launch", run_file, *LAUNCH, dir=ring.path)
        until(lambda: launcher.ask(0, Client.this_peer), "the peer")
        launcher.process.terminate()
        launcher.process.wait(30)
        return ring.load_run()

    assert not launched().problem.noisy
    edit(run_file, "[problem]", "[history]\ndisk_mb = 5\n[problem]\nnoisy = true\ntolerance = 0.5")
    edit(run_file, "[islands]", "[islands]\nfounders = 3")
    edit(run_file, "[archive]", '[reference]\nhashes = ["abc"]\n[archive]')
    run = launched()
    assert run.reference.hashes == ("abc",)
    assert (run.problem.noisy, run.problem.tolerance, run.islands.founders, run.history.disk_mb) == (True, 0.5, 3, 5)

    content, before = run_file.read_text(), contents(ring.path)
    for was, now, cause in (
        ("evaluations = 5000", "evaluations = 9000", "`evoring stop-rules`"),
        ("size = 20", "size = 30", "archive.size"),
        ("[islands]", "[members]\nretire_after_s = 5\n[islands]", "members.retire_after_s"),
        ('peak = "0.25"', 'peak = "1"', "identity"),
    ):
        run_file.write_text(content)
        edit(run_file, was, now)
        assert cause in refusal("launch", run_file, *LAUNCH, "--dir", ring.path)
    assert contents(ring.path) == before


def test_a_run_that_becomes_noisy_needs_hashes_and_then_refuses_other_code(tmp_path, old, release, launch):
    search, run_file = write_search(tmp_path, stop="evaluations = 5000"), tmp_path / "run.toml"
    evoring("init", search, "--peers", 1, "--out", run_file, env=old)
    for each in (search, run_file):
        edit(each, "[problem]", "[problem]\nnoisy = true")
    peer = ("peer", run_file, "--id", 0, "--data", tmp_path / "d", "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0")
    assert "`evoring fork" in refusal("launch", run_file, *LAUNCH, "--dir", tmp_path / "ring")
    assert "`evoring fork" in refusal(*peer)
    evoring("fork", run_file, "--out", tmp_path / "forked.toml")

    evoring("init", search, "--out", tmp_path / "new.toml", env=release("c58b34c"))  # the step that 0.3.0 advised
    tables = re.findall(r"(?ms)^\[reference.*?(?=^\[|\Z)", (tmp_path / "new.toml").read_text())
    run_file.write_text("\n".join([run_file.read_text(), *tables]))
    launcher = launch("launch", run_file, *LAUNCH, dir=tmp_path / "ring")
    events = tmp_path / "ring" / "peer-0" / "events.jsonl"
    until(lambda: events.exists() and "fitness_verified" in events.read_text(), "the check")
    launcher.process.terminate()
    launcher.process.wait(30)
    edit(tmp_path / "hill.py", "class Hill", "OFFSET = 1\nclass Hill")
    assert "It differs in hill.py" in evoring(*peer, code=2).stderr


def test_a_local_run_that_becomes_noisy_records_its_hashes(tmp_path, old):
    search, ring = write_search(tmp_path, stop="evaluations = 14"), tmp_path / "ring"
    evoring("run", search, "--peers", 1, "--dir", ring, env=old)
    edit(search, "[problem]", "[problem]\nnoisy = true")
    assert goes_further(search, ring).reference.hashes
    edit(tmp_path / "hill.py", "class Hill", "OFFSET = 1\nclass Hill")
    assert "It differs in hill.py" in evoring("reevaluate", "--dir", ring, code=2).stderr


def test_a_full_archive_of_the_last_release_is_not_called_exact_below_its_best(tmp_path, old, launch):
    """As its archive filled, 0.2.0 kept only what came near the best."""
    search, ring = (
        write_search(tmp_path, stop="evaluations = 400", problem="[problem.options]\nsleep_s = 0.01"),
        tmp_path / "ring",
    )
    edit(search, "size = 20", "size = 100\ndisk_mb = 0.1")
    evoring("run", search, "--peers", 1, "--dir", ring, env=old)
    from_disks = ask("top", "--dir", ring, "-k", 20)
    assert len(from_disks["candidates"]) > 5 and from_disks["exact_to"] <= 1
    launcher = launch("run", "--keep-serving", dir=ring)
    until(lambda: "Serving until" in launcher.output, "the peer")
    live = launcher.ask(0, lambda client: client.top(20))
    assert len(live.candidates) == len(from_disks["candidates"]) and live.exact_to <= 1


@pytest.mark.parametrize("commit", ["9c20bd1", "ec17ae2", "c58b34c"])
def test_a_release_refuses_what_this_one_has_stored_and_says_why(tmp_path, release, commit):
    if commit == "9c20bd1" and not hasattr(os, "memfd_create"):
        pytest.skip("0.2.0 does not run on this Python")
    env, ring = release(commit), tmp_path / "ring"
    evoring("run", write_search(tmp_path, stop="evaluations = 5"), "--peers", 1, "--dir", ring)
    evoring("init", tmp_path / "search.toml", "--peers", 1, "--out", tmp_path / "old.toml", env=env)
    before, addresses = contents(ring), ("--listen", "127.0.0.1:0", "--http", "127.0.0.1:0")
    for run_file in (ring / "run.toml", tmp_path / "old.toml"):
        refused = evoring("peer", run_file, "--id", 0, "--data", ring / "peer-0", *addresses, env=env, code=2)
        assert "has format 7" in refused.stderr
    assert contents(ring) == before


def test_a_later_format_is_not_read_from_the_disks(tmp_path):
    evoring("run", write_search(tmp_path, stop="evaluations = 5"), "--peers", 1, "--dir", ring := tmp_path / "ring")
    (label,) = (ring / "peer-0").glob("evoring-v7.*")
    label.with_name(label.name.replace("v7", "v8")).touch()
    for command in (["best"], ["export", "--out", tmp_path / "export"], ["history", "--out", tmp_path / "all.csv"]):
        assert "has format 8" in refusal(*command, "--dir", ring)


def test_a_noisy_run_of_the_last_release_is_continued(tmp_path, release):
    search, ring = write_search(tmp_path, stop="evaluations = 14", problem="noisy = true"), tmp_path / "ring"
    evoring("run", search, "--peers", 1, "--dir", ring, env=release("ec17ae2"))
    evoring("continue", "--dir", ring, "--evaluations", 60)
    assert evaluations(ring) == 60


def test_hashes_that_were_recorded_late_keep_no_old_score(tmp_path, release):
    search, ring = write_search(tmp_path, stop="evaluations = 14", problem="noisy = true"), tmp_path / "ring"
    evoring("run", search, "--peers", 1, "--dir", ring, env=release("ec17ae2"))
    edit(tmp_path / "hill.py", "class Hill", "OFFSET = 1\nclass Hill")
    evoring("run", search, "--dir", ring)
    evoring("fork", ring / "run.toml", "--out", new := tmp_path / "new.toml")
    assert load_run(ring / "run.toml").reference.hashes and load_run(new).fork.rescore
