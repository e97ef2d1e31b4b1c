"""A network, or an average of several, as one ONNX graph, from raw sensor rows to the predicted target."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

from evoring.pitch.net.average import Average, Model
from evoring.pitch.net.network import Network

_OPSET = helper.make_opsetid("", 17)
_OPERATORS: dict[str, tuple[str, dict[str, Any]]] = {
    "elman": ("RNN", {}),
    "gru": ("GRU", {"linear_before_reset": 1}),
    "lstm": ("LSTM", {}),
}


class _Graph:
    def __init__(self) -> None:
        self.nodes: list[onnx.NodeProto] = []
        self.constants: list[TensorProto] = []

    def add(self, operator: str, *inputs: object, output: str = "", **attributes: Any) -> str:
        """An input is the name of a value, or else a constant: a list or an int of indices, or floats."""
        names = [each if isinstance(each, str) else self._constant(each) for each in inputs]
        output = output or f"{operator}_{len(self.nodes)}"
        self.nodes.append(helper.make_node(operator, names, [output], **attributes))
        return output

    def _constant(self, value: object) -> str:
        array = np.asarray(value, np.int64 if isinstance(value, list | int) else np.float32)
        self.constants.append(numpy_helper.from_array(array, f"constant_{len(self.constants)}"))
        return self.constants[-1].name


def to_onnx(model: Model, metadata: Mapping[str, str]) -> bytes:
    graph, average = _Graph(), model if isinstance(model, Average) else Average([model])
    by_time = graph.add("Transpose", "rows", perm=[1, 0, 2])
    changes = [
        _change(graph, graph.add("Gather", by_time, average.columns(member), axis=2), member)
        for member in average.members
    ]
    graph.add("Transpose", graph.add("Mean", *changes), perm=[1, 0], output="change")
    present = graph.add("Gather", "rows", model.inputs.index(model.task.target), axis=2)
    graph.add("Add", present, "change", output="prediction")

    rows = helper.make_tensor_value_info("rows", TensorProto.FLOAT, ["batch", "time", len(model.inputs)])
    outputs = [
        helper.make_tensor_value_info(name, TensorProto.FLOAT, ["batch", "time"]) for name in ("prediction", "change")
    ]
    whole = helper.make_graph(graph.nodes, "pitch", [rows], outputs, graph.constants)
    proto = helper.make_model_gen_version(whole, opset_imports=[_OPSET], producer_name="evoring")
    helper.set_model_props(proto, dict(metadata))
    onnx.checker.check_model(proto, full_check=True)
    return bytes(proto.SerializeToString())


def _change(graph: _Graph, rows: str, network: Network) -> str:
    """As `Network.change`, in the target's units."""
    signals = [_features(graph, rows, network)]
    for index, layer in enumerate(network.design.layers):
        weights, recurrent, bias = (network.weights[f"{name}_{index}"] for name in ("input", "recurrent", "bias"))
        operator, attributes = _OPERATORS[layer.cell]
        states = graph.add(
            operator,
            signals[-1],
            weights.reshape(1, bias.size, -1),
            recurrent.reshape(1, bias.size, -1),
            np.pad(bias.reshape(1, -1), ((0, 0), (0, bias.size))),  # ONNX has a second bias, on the recurrent side
            hidden_size=layer.size,
            **attributes,
        )
        signals.append(graph.add("Squeeze", states, [1]))
    readout = network.weights["readout"] * network.task.change_spread
    return graph.add("Add", graph.add("MatMul", graph.add("Concat", *signals, axis=2), readout[:-1]), readout[-1])


def _features(graph: _Graph, rows: str, network: Network) -> str:
    """As `cut` in kernel/batch.h."""

    def tamed(values: str) -> str:
        return graph.add("Clip", graph.add("Where", graph.add("IsNaN", values), 0.0, values), -clip, clip)

    def delayed(values: str, filler: float) -> str:
        return graph.add("Slice", graph.add("Pad", values, [1, 0, 0, 0, 0, 0], filler), [0], [-1], [0])

    clip = network.design.clip
    mean, spread, step_spread = network.scaling.T
    parts = [tamed(graph.add("Div", graph.add("Sub", rows, mean), spread))]
    if network.design.lags:
        differences = graph.add("Sub", rows, delayed(rows, np.nan))
        if period := network.task.period:
            periods = np.array([network.periods.get(at, 0.0) for at in range(len(network.inputs))])
            turns = graph.add("Round", graph.add("Div", differences, period))
            differences = graph.add("Sub", differences, graph.add("Mul", turns, periods))
        parts.append(tamed(graph.add("Div", differences, step_spread)))
    while len(parts) <= network.design.lags:
        parts.append(delayed(parts[-1], 0.0))
    return graph.add("Concat", *parts, axis=2)
