"""What `minimize` and `load` return is neither stale nor short of anything."""

import os
import random
import shutil
import signal
import sqlite3
import subprocess
from contextlib import closing, suppress
from pathlib import Path

import msgspec
import pytest

import evoring
from evoring import Float, Int, Result
from evoring.host.folder import EVENTS
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.export import read_manifest
from evoring.model.search import Reference, Search
from evoring.optimize import outcome
from evoring.optimize.reports import Request
from evoring.optimize.resuming import sameness
from tests.host.support import is_alive, wait_for
from tests.optimize.fixtures.whole_answers import (
    caller,  # noqa: F401
)
from tests.ring import harness

# ruff: noqa: F811


def search(function, space, **options):
    return evoring.minimize(function, space, **{"evaluations": 10, "workers": 2, "progress": False} | options)


def trained(n):
    return Result(abs(n - 7.25), weights=b"model %d" % n)


def test_kept_results_keep_their_weights():
    first = search(trained, Int(0, 9), evaluations=200)
    assert search(trained, Int(0, 99), start_from=first.dir).best.weights == b"model 7"
    assert search(trained, Int(8, 99), start_from=first.dir).best.weights == b"model 8"


def test_kept_results_keep_their_files_after_the_earlier_folder_is_gone():
    def loss(n):
        (evoring.trial().dir / "model").write_text(str(n))
        return Result(n, files=evoring.trial().dir)

    first = search(loss, Int(0, 2), evaluations=3)
    second = search(loss, Int(0, 3), evaluations=1, start_from=first.dir)
    shutil.rmtree(first.dir)
    harness.evoring("export", "--dir", second.dir, "--out", "out", "--top", 3, "--no-verify", cwd=Path.cwd())
    assert [each.read_text() for each in sorted(Path("out").glob("*/files/model"))] == ["0", "1", "2"]


def test_an_export_of_a_narrower_search_has_no_rank_without_its_weights():
    def train(x):
        return Result(x, bytes(300_000))

    first = search(train, evoring.Float(0, 1), evaluations=1500, points=[0.9 + at / 10_000 for at in range(1, 61)])
    second = search(train, evoring.Float(0.9, 1), evaluations=1, start_from=first.dir)
    lacking = [rank for rank, each in enumerate(second.top[:60], 1) if "evoring.weights_not_kept" in each.metrics]
    said = harness.evoring("export", "--dir", second.dir, "--out", "out", "--top", 60, "--no-verify", cwd=Path.cwd())
    sizes = {int(each.parent.name): each.stat().st_size for each in Path("out").glob("*/weights.bin")}
    assert sizes == {rank: 300_000 for rank in range(1, 61) if rank not in lacking}
    assert lacking[0] > 5 and f"rank {lacking[0]} is left out" in said.stderr
    assert read_manifest(Path("out")).exact_to == lacking[0] - 1


def test_the_best_kept_results_whose_weights_cannot_be_copied_are_evaluated_again_and_the_others_marked():
    def train(n):
        return Result(n, bytes(300_000))

    first = search(train, evoring.Float(0, 7), evaluations=7, points=[n + 0.123 for n in range(7)])
    for path in first.dir.glob("*/bundles/*"):
        path.chmod(0o600)
        path.write_bytes(path.read_bytes()[:-1] + b"?")
    second = search(train, evoring.Float(0, 99), evaluations=1, start_from=first.dir)
    kept = [each for each in second.top if each.id in {earlier.id for earlier in first.top}]
    assert ["evoring.weights_not_kept" in each.metrics for each in kept] == [False] * 5 + [True] * 2
    assert all(each.origin for each in kept[:5]) and second.best.weights == bytes(300_000)


def test_a_noisy_winner_that_was_not_the_luckiest_has_its_weights():
    def loss(n):
        return Result((n if "EVORING_TRIALS" in os.environ else -n) + random.random() / 9, weights=b"model %d" % n)

    in_order = {"evaluations": 4, "points": range(4), "workers": 1}  # so the baseline is of 0, which scores alike
    found = search(loss, Int(0, 3), noisy=True, reevaluations=40, **in_order)
    assert (found.top[0].structure, found.best.structure) == (0, 3)
    assert found.best.weights == evoring.load(found.dir).best.weights == b"model 3"


@pytest.mark.parametrize("what", ["start_from", "points"])
def test_a_finished_search_does_not_stand_for_one_that_is_given_more(what):
    more = {"start_from": search(trained, Int(7, 8)).dir} if what == "start_from" else {"points": [7]}
    plain = search(trained, Int(0, 10**9))
    with pytest.raises(InvalidInput, match="has finished without this start_from or these points"):
        search(trained, Int(0, 10**9), dir=plain.dir, **more)
    given = search(trained, Int(0, 10**9), **more)
    assert given.best.structure == 7 and search(trained, Int(0, 10**9), **more).dir == given.dir != plain.dir


def query(sql):
    with closing(sqlite3.connect("data.db", isolation_level=None)) as connection:
        return connection.execute(sql).fetchall()


USES = {
    "folder": (lambda: list(Path("data").glob("*")), lambda: Path("data", "more").touch()),
    "database": (lambda: query("select * from t"), lambda: query("insert into t values (1)")),
    "script": (lambda: subprocess.run("sh train.sh", shell=True, check=True), lambda: Path("train.sh").write_text(":")),
}


@pytest.mark.parametrize("use", USES)
def test_old_results_of_a_training_function_are_evaluated_again_if_that_is_cheap_or_called_for(monkeypatch, use):
    Path("data").mkdir()
    Path("train.sh").touch()
    query("create table t(v)")
    read, change = USES[use]
    folder = RingFolder(search(lambda x: (read(), x)[1], Float(0, 1)).dir)
    monkeypatch.setattr(sameness, "other_scores", lambda *_: "other scores")

    def difference(seconds):
        run = msgspec.structs.replace(folder.load_run(), reference=Reference(seconds=seconds))
        request = Request(
            "", False, "", Search(problem=run.problem), {}, outcome.saved_function(folder).prints, None, 1, 4
        )
        return sameness.difference(folder, run, request, print)

    assert (difference(11), difference(3600)) == ("other scores", None)
    change()
    assert difference(3600).endswith("train.sh changed" if use == "script" else "other scores")


def descendants(pid):
    with suppress(FileNotFoundError, ProcessLookupError):
        for task in list(Path(f"/proc/{pid}/task").iterdir()):
            for child in map(int, (task / "children").read_text().split()):
                yield from (child, *descendants(child))


def test_a_kill_of_every_process_leaves_the_record_of_the_data(caller):
    everyone = [caller.pid, *descendants(caller.pid)]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in everyone:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
    wait_for(lambda: not any(map(is_alive, everyone)))
    Path("price").write_text("22")
    folder = RingFolder(Path("search"))
    request = Request(
        "", False, "", Search(problem=folder.load_run().problem), {}, outcome.saved_function(folder).prints, None, 1, 1
    )
    assert sameness.compare(folder, request).changed == [f"the file {Path('price').absolute()}"]


@pytest.mark.parametrize("end", [signal.SIGINT, signal.SIGKILL])
def test_load_keeps_a_record_whose_repeat_was_interrupted_apart_from_the_best(caller, end):
    Path("leap").mkdir()
    wait_for(Path("held").exists)
    caller.send_signal(end)
    caller.wait(60)
    wait_for(lambda: not RingFolder(Path("search")).any_running())
    with pytest.warns(UserWarning, match="a score of 0.0 was being evaluated again"):
        result = evoring.load("search")
    assert result.unchecked[0].fitness == 0 and min(each.fitness for each in (result.best, *result.top)) >= 1


def test_a_refusal_counts_though_the_search_finishes_before_the_peer_exits():
    """That takes a check which ends in the search's last moment, so the function logs it in the peer's place."""
    events = RingFolder(Path("search").absolute()).data(0) / EVENTS

    def loss(x):
        with events.open("a") as log:
            log.write('{"event": "fitness_differs", "message": "it differs"}\n')
        return x

    with pytest.raises(InvalidInput, match=r"it differs.*noisy=True"):
        search(loss, Float(1, 2), dir="search")
