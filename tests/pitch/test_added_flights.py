"""Flights that are added to a search take nothing from it."""

import csv
import gzip
from unittest.mock import Mock

from evoring.cli.export import _about
from evoring.cli.reading import with_record_of_split
from evoring.model.export import Averaged
from evoring.model.search import ProblemSettings, Run
from evoring.pitch import PitchProblem
from evoring.pitch.data.generated import write_logs
from evoring.pitch.logs.finding import find_logs, passed_over


def test_compressed_logs_are_read_beside_plain_ones_or_named(tmp_path):
    for name in "a.csv", "a.csv.gz", "b.csv.gz":
        (tmp_path / name).write_bytes(gzip.compress(b""))
    assert list(find_logs(str(tmp_path))) == ["a.csv", "b.csv.gz"]
    assert passed_over(str(tmp_path), 4) == [f"'{tmp_path}/a.csv.gz': it is there uncompressed too"]
    assert list(find_logs(str(tmp_path), 3)) == ["a.csv"] and len(passed_over(str(tmp_path), 3)) == 2


def test_a_fork_keeps_a_channel_that_an_added_flight_lacks(tmp_path, capsys):
    write_logs(logs := tmp_path / "logs", 1, 5)
    added = max(logs.iterdir())
    rows = list(csv.reader(added.read_text().splitlines()))
    added.unlink()
    settings = ProblemSettings(options={"data": str(logs)})
    before = PitchProblem(**settings.options)
    gone = rows[0].index(before.data.channels[1])
    added.write_text("".join(",".join(row[:gone] + row[gone + 1 :]) + "\n" for row in rows))
    old = Run(run_id="old", api_token="", problem=settings, identity=before.identity)
    assert PitchProblem(**with_record_of_split(settings, old).options).data.channels == before.data.channels
    assert added.name in capsys.readouterr().err


def test_an_export_says_which_validation_error_is_of_a_sample():
    average = Averaged([], "", {"validation_mse_of_the_best": 0.335}, {"test_mse": 1.0, "test_skill": 0.0})
    assert "sample" in _about(average, Mock(metrics={"validation_mse": 0.343}))
    assert "sample" not in _about(average, Mock(metrics={"validation_mse": 0.335}))
