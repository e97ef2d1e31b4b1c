"""Among hundreds of noisy channels, some have outliers in the same row."""

import numpy as np

from tests.pitch.fixtures.vendors import checked


def test_a_wide_log_of_noise_is_read_to_its_end(tmp_path):
    rng, rows = np.random.default_rng(1), 3000
    header = ",".join(["Time", "Pitch", *(f"c{number}" for number in range(200))])
    (logs := tmp_path / "logs").mkdir()
    for number in range(6):
        columns = [np.arange(rows), np.cumsum(rng.normal(size=rows)) / 10, rng.normal(size=(rows, 200))]
        np.savetxt(logs / f"{number}.csv", np.column_stack(columns), "%.3f", ",", header=header, comments="")
    assert not [each.path for each in checked(logs).files if "the columns change" in str(each.notes)]
