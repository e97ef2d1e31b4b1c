"""A child's first weights: its parent's wherever the designs overlap.

New inputs and units start with no effect on the old units or on the readout. So a child that only adds to its
parent begins by predicting exactly as the parent does.
"""

import itertools

import numpy as np

from evoring.pitch.net.cells import CELLS
from evoring.pitch.net.design import Design
from evoring.pitch.net.network import Network

PROBE_GAIN = 1.5
PROBE_BIASES = (-2.0, 2.0)  # one probe answers high values of its input, the other low ones


def initialise(network: Network, rng: np.random.Generator) -> None:
    """The weights are uniform. Normal ones would pass through libm, whose last bit differs between machines."""
    for index, layer in enumerate(network.design.layers):
        for name, gain in (("input", 0.7), ("recurrent", 0.5)):
            weights = network.weights[f"{name}_{index}"]
            weights[:] = (rng.random(weights.shape) - 0.5) * (gain * np.sqrt(12 / weights.shape[-1]))
        if index == 0:
            network.weights["input_0"] *= network.design.gains
        if layer.cell == "lstm":
            network.weights[f"bias_{index}"][2] = 1  # the forget gate starts open


def inherit(child: Network, parent: Network) -> None:
    """Overwrite the weights of an initialised child with those that its parent has too."""
    shared = _shared_signals(child.design, parent.design)
    for index in range(len(shared) - 1):
        units = len(shared[index + 1][0])
        for name, (ours, theirs) in (("input", shared[index]), ("recurrent", shared[index + 1])):
            weights = child.weights[f"{name}_{index}"]
            weights[:, :units] = 0
            weights[:, :units, ours] = parent.weights[f"{name}_{index}"][:, :units, theirs]
        child.weights[f"bias_{index}"][:, :units] = parent.weights[f"bias_{index}"][:, :units]
    our_starts, their_starts = np.cumsum([0, *child.design.widths]), np.cumsum([0, *parent.design.widths])
    for (ours, theirs), our_start, their_start in zip(shared, our_starts, their_starts, strict=False):
        child.weights["readout"][our_start:][ours] = parent.weights["readout"][their_start:][theirs]
    child.weights["readout"][-1] = parent.weights["readout"][-1]
    if len(shared) > 1:
        _wire_probes(child, parent.design)


def _wire_probes(child: Network, parent: Design) -> None:
    """Makes the first layer's new units bent copies of the new inputs, which the readout can use at once.

    Otherwise an input that acts through a curve, as roll does on pitch, takes many generations to pay, and selection
    drops it long before.
    """
    layer = child.design.layers[0]
    new_inputs = [position for position, name in enumerate(child.design.inputs) if name not in parent.inputs]
    probes = itertools.product(new_inputs, PROBE_BIASES)
    for unit, (position, bias) in zip(range(parent.layers[0].size, layer.size), probes, strict=False):
        child.weights["input_0"][:, unit] = child.weights["recurrent_0"][:, unit] = 0
        child.weights["input_0"][-1, unit, position] = PROBE_GAIN
        child.weights["bias_0"][:, unit] = CELLS[layer.cell].forgetful
        child.weights["bias_0"][-1, unit] = bias


def _shared_signals(child: Design, parent: Design) -> list[tuple[list[int], list[int]]]:
    """For the features, then each layer up to the first changed cell: the matching positions in child and parent."""
    ours, theirs = _feature_positions(child), _feature_positions(parent)
    common = [feature for feature in ours if feature in theirs]
    shared = [([ours[feature] for feature in common], [theirs[feature] for feature in common])]
    for our_layer, their_layer in zip(child.layers, parent.layers, strict=False):
        if our_layer.cell != their_layer.cell:
            break
        units = list(range(min(our_layer.size, their_layer.size)))
        shared.append((units, units))
    return shared


def _feature_positions(design: Design) -> dict[tuple[int, str], int]:
    names = ((lag, name) for lag in range(1 + design.lags) for name in design.inputs)
    return {name: position for position, name in enumerate(names)}
