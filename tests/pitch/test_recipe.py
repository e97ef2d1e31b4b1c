"""The recipe in the docs gives what `predict` does."""

import re
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from evoring.pitch.forecast import forecast_log
from evoring.pitch.net.portable import write_onnx
from evoring.pitch.options import LogOptions
from tests.pitch.fixtures.misreadings import flight, log
from tests.pitch.support import network

PAGE = Path(__file__).parents[2] / "docs" / "flights.md"


@pytest.mark.parametrize(("horizon", "rows"), [(1, 400), (10, 381), (60, 400)])
def test_the_onnx_recipe_predicts_every_row_as_predict_does(tmp_path, monkeypatch, horizon, rows):
    monkeypatch.chdir(tmp_path)
    model, path = network("stacked"), Path("logs/flight-004.csv")
    model.task = replace(model.task, horizon=horizon)
    for folder in ("logs", "export/1"):
        Path(folder).mkdir(parents=True)
    path.write_text(log(flight(0, rows)).replace("Yaw", "IAS"))
    write_onnx(model, Path("export/1/network.onnx"))
    exec(re.search(r"```python\n(.*?)```", PAGE.read_text(), re.DOTALL)[1], names := {})
    ours = forecast_log(model, path, LogOptions(), False)[0].predicted
    np.testing.assert_allclose(names["predicted"], ours, atol=1e-4)
