"""A network in forms that need no evoring: numpy arrays and an ONNX graph. docs/flights.md describes both."""

import json
from pathlib import Path
from typing import Any

import numpy as np

from evoring.model.errors import EvoringError
from evoring.model.extras import require_pitch_extra
from evoring.pitch.arrays import Floats
from evoring.pitch.data.dataset import WARM_UP, WINDOW
from evoring.pitch.net.design import CLIP
from evoring.pitch.net.network import Network

FORMAT = 1
_TOLERANCE = 1e-3  # of the spread of the target's change


def write_numpy(network: Network, path: Path) -> None:
    scaling = dict(zip(("mean", "spread", "step_spread"), network.scaling.T, strict=True))
    arrays: dict[str, Any] = _facts(network) | scaling | network.weights
    np.savez(path, **arrays)


def write_onnx(network: Network, path: Path) -> None:
    """Written only if ONNX's reference implementation agrees with our own forward pass."""
    require_pitch_extra("onnx", "writing network.onnx")
    from onnx.reference import ReferenceEvaluator  # not onnxruntime, which sends telemetry

    from evoring.pitch.net.onnx_graph import to_onnx

    model = to_onnx(network, {name: json.dumps(value) for name, value in _facts(network).items()})
    rows = _probe(network)
    (theirs,) = np.asarray(ReferenceEvaluator(model).run(["change"], {"rows": rows.transpose(1, 0, 2)}))
    difference = np.abs(theirs.T / network.task.change_spread - network.change(rows)).max()
    if not difference < _TOLERANCE:
        raise EvoringError(f"the ONNX graph differs from numpy by {difference:.2g} of the target's usual change")
    path.write_bytes(model)


def _facts(network: Network) -> dict[str, Any]:
    task, design = network.task, network.design
    return {
        "format": FORMAT,
        "inputs": design.inputs,
        "lags": design.lags,
        "cells": [layer.cell for layer in design.layers],
        "target": task.target,
        "horizon": task.horizon,
        "change_spread": task.change_spread,
        "step_s": task.step_s or 0.0,
        "clip": CLIP,
        "window": WINDOW,
        "warm_up": WARM_UP,
    }


def _probe(network: Network) -> Floats:
    """Random walks at the scale of the training flights, with missing values and spikes."""
    rng = np.random.default_rng(0)
    mean, spread, step_spread = network.scaling.T
    shape = (WINDOW, 8, len(mean))
    rows = mean + spread * rng.standard_normal(shape[1:]) + np.cumsum(step_spread * rng.standard_normal(shape), axis=0)
    rows += 20 * spread * (rng.random(shape) < 0.002)
    return np.where(rng.random(shape) < 0.01, np.nan, rows).astype(np.float32)
