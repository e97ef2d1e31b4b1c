"""A fork or a seeded run is never tested on flights that its networks have learnt from."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from evoring.evaluate.workers.probe import check_identity
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run
from evoring.pitch import PitchProblem
from tests.pitch.fixtures.misreadings import cut, flight
from tests.pitch.fixtures.splits import (
    AT_FIRST,
    LENGTHS,
    as_released,
    begin,
    interpolated,
    logs,  # noqa: F401
    split,
    write,
)
from tests.ring.harness import evoring

# ruff: noqa: F811


@pytest.mark.parametrize("version", [lambda run: run, as_released])
def test_flights_keep_their_split_when_a_log_is_added(logs, version):
    old = version(begin(logs))
    assert split(old) == AT_FIRST
    write(logs, "new", flight(1, 310))
    assert split(begin(logs))["test"] == {290}
    assert split(begin(logs, old)) == AT_FIRST | {"training": {310, 300, 270, 260}}


def test_a_flight_is_known_under_another_name_trimmed_and_with_other_channels(logs):
    old = begin(logs)
    for rows in LENGTHS:
        (logs / f"{rows}.csv").unlink()
        write(logs, f"again-{rows}", cut(flight(rows, rows), slice(520 - rows)))  # the shortest is now the longest
    assert split(begin(logs, old, channels=["Roll"])) == {
        "training": {220, 250, 260},
        "validation": {230},
        "test": {240},
    }


def test_the_flights_of_one_file_keep_their_splits_with_other_channels(logs):
    paths = sorted(logs.glob("*.csv"))
    (logs / "all.csv").write_text("\n".join(path.read_text() for path in paths))
    for path in paths:
        path.unlink()
    old = begin(logs)
    assert split(begin(logs, old, channels=["Roll"])) == split(old) == AT_FIRST


def as_recorded_by_0_4_0(run):
    record = {digest: " ".join(entry.split()[:13]) for digest, entry in run.problem.options["split"].items()}
    return replace(run, problem=replace(run.problem, options=run.problem.options | {"split": record, "reader": 2}))


@pytest.mark.parametrize("version", [lambda run: run, as_recorded_by_0_4_0])
def test_a_flight_that_has_lost_its_landmarks_is_known_by_its_name(logs, version):
    old = version(begin(logs))
    for rows in LENGTHS:  # the shortest is now the longest
        write(logs, rows, interpolated(flight(rows, rows), 400 - rows))
    assert split(begin(logs, old)) == {"training": {100, 130, 140}, "validation": {110}, "test": {120}}


def test_an_unknown_flight_is_not_held_out_if_a_training_flight_has_gone(logs):
    old = begin(logs)
    (logs / "260.csv").unlink()
    write(logs, "new", flight(1, 900))
    write(logs, "resampled", interpolated(flight(260, 260), 100))
    assert split(begin(logs, old)) == AT_FIRST | {"training": {300, 270, 900, 100}}


def test_a_short_part_of_a_long_flight_is_known_under_another_name(logs):
    for rows in LENGTHS:
        write(logs, rows, flight(rows, 20 * rows))
    old = begin(logs)
    for rows in LENGTHS:
        (logs / f"{rows}.csv").unlink()
        write(logs, f"approach-{rows}", cut(flight(rows, 20 * rows), slice(rows - 800, None)))
    assert split(begin(logs, old)) == {"training": {500, 530, 540}, "validation": {510}, "test": {520}}


def test_a_flight_that_was_taken_away_for_one_run_is_remembered(logs):
    first = begin(logs)
    (logs / "300.csv").unlink()
    second = begin(logs, first)
    write(logs, "back", flight(300, 300))
    with pytest.raises(InvalidInput, match=r"test names 'back\.csv', a training flight of the earlier run"):
        begin(logs, second, test=["back.csv"])
    with pytest.raises(InvalidInput, match=r"test names '290\.csv', a validation flight of the earlier run"):
        begin(logs, second, test=["290.csv"])


def test_without_an_unused_flight_a_fork_is_refused_and_a_peer_is_told_which_log_it_lacks(logs):
    old = begin(logs)
    (logs / "280.csv").unlink()
    with pytest.raises(InvalidInput, match=r"no flight is left for test.*add a log"):
        begin(logs, old)
    with pytest.raises(InvalidInput, match=r"'log 280\.csv' is absent here"):
        check_identity(PitchProblem(**old.problem.options).identity, old.identity)
    write(logs, "new", flight(1, 200))
    assert split(begin(logs, old)) == AT_FIRST | {"test": {200}}


def test_if_the_split_of_a_released_run_cannot_be_found_again_only_new_flights_are_held_out(logs):
    old = as_released(begin(logs))
    (logs / "300.csv").unlink()
    for rows in (200, 210):
        write(logs, rows, flight(rows, rows))
    assert split(begin(logs, old, horizon=2)) == {"training": {*LENGTHS[1:]}, "validation": {210}, "test": {200}}


def test_a_fork_and_seeds_are_assessed_on_the_old_test_flight(logs, tmp_path):
    search = '[problem.options]\ndata = "logs"\ncost_s = 0.05\n[stop]\nevaluations = 4\n'
    (tmp_path / "search.toml").write_text(search)
    (tmp_path / "seeded.toml").write_text('[problem]\nseed_from = "first"\n' + search)

    def do(command):
        return evoring(*command.split(), cwd=tmp_path)

    do("run search.toml --peers 1 --dir old")
    do("export --dir old --out first")
    do("fork old/run.toml --search search.toml --out same.toml")
    assert not load_run(tmp_path / "same.toml").fork.rescore
    write(logs, "new", flight(1, 310))
    do("init seeded.toml --out seeded-run.toml")
    assert split(replace(seeded := load_run(tmp_path / "seeded-run.toml"), problem=_at(seeded, logs)))["test"] == {280}
    do("run search.toml --peers 1 --dir new --from old")
    do("export --dir new --out second")
    figures = json.loads((tmp_path / "second" / "export.json").read_text())["candidates"][0]["assessment"]
    assert figures["test_persistence_mse"] == pytest.approx(np.mean(np.diff(flight(280, 280)["Pitch"])[12:] ** 2), 1e-4)


def _at(run, logs):
    return replace(run.problem, options=run.problem.options | {"data": str(logs)})


def test_a_fork_holds_out_no_training_flight_though_all_are_renamed_and_resampled(tmp_path):
    (logs := tmp_path / "logs").mkdir()
    for rows in LENGTHS:
        write(logs, rows, flight(rows, rows))
    old = begin(logs)
    for rows in LENGTHS:
        (logs / f"{rows}.csv").unlink()
        write(logs, f"again-{rows}", interpolated(flight(rows, rows), 400 - rows))
    assert split(begin(logs, old)) == {"training": {100, 130, 140}, "validation": {110}, "test": {120}}


def test_a_fork_on_only_new_flights_splits_them_afresh(logs):
    old = begin(logs)
    for rows in LENGTHS:
        (logs / f"{rows}.csv").unlink()
        write(logs, f"new-{rows}", flight(rows + 1, rows))
    assert split(begin(logs, old)) == AT_FIRST
