"""Flight logs that are misread in silence."""

from tests.known_issues.verdict import demand, known
from tests.pitch.test_misreadings import flight, inputs, log
from tests.pitch.test_splits import LENGTHS, begin, interpolated, split, write
from tests.pitch.test_unstated import doubted, each, without_a_clock


@known("averaged rows share no landmark with their flight, and a part of it has another outline")
def test_an_averaged_part_of_a_flight_is_found(save):
    for seed in range(5):
        save(without_a_clock(flight(seed, 800)), f"{seed}.csv")
    averaged = each(lambda values: values[200:600].reshape(-1, 4).mean(axis=1))(flight(2, 800))
    path = save(without_a_clock(averaged), "again.csv")
    demand(doubted(path.parent), "none is named")


@known("flights that are all renamed and resampled look like new ones")
def test_a_fork_holds_out_no_training_flight_though_all_are_renamed_and_resampled(tmp_path):
    (logs := tmp_path / "logs").mkdir()
    for rows in LENGTHS:
        write(logs, rows, flight(rows, rows))
    old = begin(logs)
    for rows in LENGTHS:
        (logs / f"{rows}.csv").unlink()
        write(logs, f"again-{rows}", interpolated(flight(rows, rows), 400 - rows))
    demand((found := split(begin(logs, old)))["training"] >= {100, 130, 140}, found)


@known("a short dropout that is near its neighbours has the cells of level flight")
def test_a_short_dropout_to_zero_is_named(save):
    made = flight(0)
    roll = (made["Roll"] - made["Roll"][99] + 0.1).round(2)
    made["Roll"] = [*roll[:100], *[0] * 5, *roll[99:394]]
    demand("roll" in inputs(save(log(made))).remarks.caveats, "it is read in silence")


@known("a coarsely rounded part of a flight has other landmarks, and another outline")
def test_a_coarsely_rounded_part_of_a_flight_is_found(save):
    for seed in range(5):
        save(without_a_clock(flight(seed, 800)), f"{seed}.csv")
    rounded = each(lambda values: 2 * (values[200:600] / 2).round())(flight(2, 800))
    demand(doubted(save(without_a_clock(rounded), "again.csv").parent), "none is named")
