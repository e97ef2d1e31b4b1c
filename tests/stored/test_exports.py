"""An export names the rules for reading logs that its networks were trained under."""

import pytest

from evoring.model.export import Manifest, read_manifest, write_manifest
from evoring.model.search import ProblemSettings


@pytest.mark.parametrize(("format", "reader"), [(2, 1), (3, 1), (4, 2)])
def test_an_export_of_a_release_keeps_its_reader_of_logs(tmp_path, format, reader):
    problem = ProblemSettings(factory="evoring.pitch:PitchProblem", options={"data": "logs"})
    write_manifest(tmp_path, Manifest("run", problem, {}, 0, [], [], format))
    assert read_manifest(tmp_path).problem.options.get("reader") == reader
