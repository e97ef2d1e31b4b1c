import numpy as np
import onnxruntime
import pytest
from msgspec.structs import replace

from evoring.model.errors import EvoringError, InvalidInput
from evoring.pitch.net import onnx_graph, portable
from evoring.pitch.net.average import Average, change
from evoring.pitch.net.design import MAX_LAYERS, Layer, Scale
from evoring.pitch.net.inherit import inherit, initialise
from evoring.pitch.net.network import Network
from tests.pitch import reference
from tests.pitch.support import DESIGNS, network


def rows(steps=9, dtype=np.float32):
    values = np.random.default_rng(1).normal(0, 2, (steps, 2, 3)).astype(dtype)
    values[steps // 2, 0, 2] = np.nan
    return values


@pytest.mark.parametrize("name", DESIGNS)
def test_every_gradient_of_the_reference_matches_finite_differences(name):
    net, rng = network(name, np.float64), np.random.default_rng(2)
    batch = reference.features(net, rows(dtype=np.float64)), rng.normal(0, 5, (9, 2)), rng.random((9, 2)) < 0.7
    _, gradient = reference.gradient(net, *batch)
    for index, weight in enumerate(net.flat.copy()):
        losses = []
        for net.flat[index] in (weight + 1e-6, weight - 1e-6):
            losses.append(reference.gradient(net, *batch)[0])
        net.flat[index] = weight
        assert gradient[index] == pytest.approx((losses[0] - losses[1]) / 2e-6, rel=1e-5, abs=1e-8), index


@pytest.mark.parametrize("name", DESIGNS)
def test_no_prediction_depends_on_a_later_row(name):
    changed = rows()
    changed[6:] += 1
    before, after = change(network(name), rows()), change(network(name), changed)
    assert np.array_equal(before[:6], after[:6])
    assert not np.allclose(before[6], after[6])


@pytest.mark.parametrize("name", DESIGNS)
def test_a_child_that_only_grows_predicts_as_its_parent(name):
    parent = network(name)
    layers = (*(replace(layer, size=layer.size + 2) for layer in parent.design.layers), Layer("gru", 2))[:MAX_LAYERS]
    design = replace(parent.design, inputs=("AOA", "IAS", "Pitch", "Roll"), lags=parent.design.lags + 1, layers=layers)
    child = Network(design, [Scale(0, 1, 1), *parent.scales[::-1]], parent.task)
    initialise(child, np.random.default_rng(0))
    inherit(child, parent)
    wider = np.concatenate([rows()[..., :1] * 3, rows()[..., ::-1]], axis=2)
    np.testing.assert_allclose(change(child, wider), change(parent, rows()), atol=1e-5)


@pytest.mark.parametrize("damage", [lambda data: data[:-5], lambda data: b"", lambda data: b"\x93\1\2\3"])
def test_other_bytes_are_refused_as_weights(damage):
    data = network("stacked").encode()
    assert Network.decode(data).encode() == data
    with pytest.raises(InvalidInput, match="not the weights of a pitch network"):
        Network.decode(damage(data))


@pytest.mark.parametrize("name", DESIGNS)
@pytest.mark.parametrize("steps", [1, 2, 70])
def test_onnx_predicts_the_same_from_raw_rows(tmp_path, name, steps):
    net = network(name)
    portable.write_onnx(net, tmp_path / "net.onnx")
    session = onnxruntime.InferenceSession(tmp_path / "net.onnx")
    (predicted,) = session.run(["prediction"], {"rows": rows(steps).transpose(1, 0, 2)})
    np.testing.assert_allclose(predicted.T, rows(steps)[..., 1] + 0.7 * change(net, rows(steps)), atol=2e-5)
    assert session.get_modelmeta().custom_metadata_map["inputs"] == '["Roll", "Pitch", "IAS"]'


def test_a_wrong_onnx_graph_is_not_written(tmp_path, monkeypatch):
    monkeypatch.setitem(onnx_graph._OPERATORS, "gru", ("GRU", {"linear_before_reset": 0}))
    with pytest.raises(EvoringError, match="ONNX graph differs"):
        portable.write_onnx(network("gru"), tmp_path / "net.onnx")
    assert not (tmp_path / "net.onnx").exists()


def test_the_numpy_file_is_enough_to_predict(tmp_path):
    net, raw = network("gru"), rows()[:, 0]
    portable.write_numpy(net, tmp_path / "net.npz")
    saved = np.load(tmp_path / "net.npz")
    assert (list(saved["inputs"]), list(saved["cells"]), saved["lags"]) == (["Roll", "Pitch", "IAS"], ["gru"], 1)
    scaled = (raw - saved["mean"]) / saved["spread"], np.diff(raw, axis=0, prepend=np.nan) / saved["step_spread"]
    state, changes = np.zeros(4), []
    for features in np.nan_to_num(np.hstack(scaled)).clip(-saved["clip"], saved["clip"]):
        drive, echo = saved["input_0"] @ features + saved["bias_0"], saved["recurrent_0"] @ state
        update, reset = 1 / (1 + np.exp(-(drive + echo)[:2]))
        state = update * state + (1 - update) * np.tanh(drive[2] + reset * echo[2])
        changes.append(saved["readout"] @ [*features, *state, 1])
    np.testing.assert_allclose(changes, change(net, rows())[:, 0], atol=1e-5)


def test_an_average_is_the_mean_of_its_members_in_every_form(tmp_path):
    one, other = network("stacked"), network("lstm")
    design = replace(other.design, inputs=("IAS", "AOA", "Pitch"), clip=1.5)
    other = Network(design, other.scales, replace(other.task, change_spread=2.0), other.flat)
    average = Average.decode(Average([one, other]).encode())
    assert average.inputs == ("Roll", "Pitch", "IAS", "AOA")
    raw = np.concatenate([rows(), -3 * rows()[..., :1]], axis=2)
    expected = (0.7 * change(one, raw[..., :3]) + 2.0 * change(other, raw[..., [2, 3, 1]])) / 2
    np.testing.assert_allclose(change(average, raw) * average.task.change_spread, expected, atol=2e-5)

    portable.write_onnx(average, tmp_path / "net.onnx")
    session = onnxruntime.InferenceSession(tmp_path / "net.onnx")
    (predicted,) = session.run(["prediction"], {"rows": raw.transpose(1, 0, 2)})
    np.testing.assert_allclose(predicted.T, raw[..., 1] + expected, atol=2e-5)

    portable.write_numpy(average, tmp_path / "net.npz")
    portable.write_numpy(other, tmp_path / "other.npz")
    saved = np.load(tmp_path / "net.npz")
    assert (saved["members"], tuple(saved["inputs"])) == (2, average.inputs)
    for name, array in np.load(tmp_path / "other.npz").items():
        assert np.array_equal(saved[f"1/{name}"], array)
    for other_bytes in (b"", b"\x90", one.encode()):
        with pytest.raises(InvalidInput, match="not the weights of an average"):
            Average.decode(other_bytes)
