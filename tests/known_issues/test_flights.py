"""Copies of a flight that pass for new flights."""

import numpy as np

from tests.known_issues.verdict import demand, known
from tests.pitch.fixtures.misreadings import cut, flight
from tests.pitch.fixtures.splits import LENGTHS, begin, interpolated, split, write
from tests.pitch.fixtures.unstated import doubted, without_a_clock


@known("a smoothed part has neither the landmarks nor the bends of its flight")
def test_a_smoothed_part_of_a_flight_is_found(save):
    for seed in range(5):
        save(without_a_clock(flight(seed, 800)), f"{seed}.csv")
    part = {name: np.convolve(each[:400], np.ones(5) / 5, "valid") for name, each in flight(2, 800).items()}
    path = save(without_a_clock(part), "again.csv")
    demand(doubted(path.parent), "none is named")


@known("the record holds only landmarks, a name and an outline")
def test_a_fork_holds_out_no_training_flight_though_all_are_renamed_cut_and_resampled(tmp_path):
    (logs := tmp_path / "logs").mkdir()
    for rows in LENGTHS:
        write(logs, rows, flight(rows, rows))
    old = begin(logs)
    for rows in LENGTHS:
        (logs / f"{rows}.csv").unlink()
        write(logs, f"again-{rows}", interpolated(cut(flight(rows, rows), slice(180)), 400 - rows))
    demand((found := split(begin(logs, old)))["training"] >= {100, 130, 140}, found)
