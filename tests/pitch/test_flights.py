"""Copies of a flight that share no number with it. Where nothing can show a copy, the options keep it out."""

import numpy as np
import pytest

from tests.pitch.fixtures.misreadings import cut, flight
from tests.pitch.fixtures.splits import LENGTHS, begin, interpolated, split, write
from tests.pitch.fixtures.unstated import doubted, without_a_clock
from tests.pitch.fixtures.vendors import save  # noqa: F401


def with_five_flights(save, columns, weights):  # noqa: F811
    for seed in range(5):
        save(without_a_clock(flight(seed, 800)), f"{seed}.csv")
    part = {name: np.convolve(each[:400], weights, "valid") for name, each in columns.items()}
    return save(without_a_clock(part), "again.csv").parent


@pytest.mark.parametrize("weights", [np.ones(5) / 5, np.ones(15) / 15, 0.3 * 0.7 ** np.arange(20)])
def test_a_smoothed_part_of_a_flight_is_found(save, weights):  # noqa: F811
    assert doubted(with_five_flights(save, flight(2, 800), weights)) == ["again.csv"]


def test_another_flight_of_the_same_course_is_not_taken_for_one(save):  # noqa: F811
    gusts, course = np.random.default_rng(0), flight(2, 800)
    alike = {name: each + gusts.normal(0, 0.4, 800) for name, each in course.items()}
    assert np.corrcoef(alike["Pitch"], course["Pitch"])[0, 1] > 0.98
    assert not doubted(with_five_flights(save, alike, np.ones(5) / 5))


def test_a_fork_holds_out_only_the_named_flights_though_all_are_renamed_cut_and_resampled(tmp_path):
    (logs := tmp_path / "logs").mkdir()
    for rows in LENGTHS:
        write(logs, rows, flight(rows, rows))
    old = begin(logs)
    held_out = {name: [f"again-{rows}.csv" for rows in split(old)[name]] for name in ("validation", "test")}
    for rows in LENGTHS:
        (logs / f"{rows}.csv").unlink()
        write(logs, f"again-{rows}", interpolated(cut(flight(rows, rows), slice(180)), 400 - rows))
    assert split(begin(logs, old, **held_out))["training"] == {100, 130, 140}
