"""A model in forms that need no evoring: numpy arrays and an ONNX graph. src/evoring/pitch/README.md describes both."""

import json
from pathlib import Path
from typing import Any

import numpy as np

from evoring.model.errors import EvoringError
from evoring.model.extras import require_pitch_extra
from evoring.pitch.arrays import Floats
from evoring.pitch.data.dataset import WARM_UP, WINDOW
from evoring.pitch.net.average import Average, Model, change

FORMAT = 1
_TOLERANCE = 1e-3  # of the spread of the target's change


def write_numpy(model: Model, path: Path) -> None:
    np.savez(path, **_arrays(model))


def write_onnx(model: Model, path: Path) -> None:
    """Written only if ONNX's reference implementation agrees with our own forward pass."""
    require_pitch_extra("onnx", "writing network.onnx")
    from onnx.reference import ReferenceEvaluator  # not onnxruntime, which sends telemetry

    from evoring.pitch.net.onnx_graph import to_onnx

    graph = to_onnx(model, {name: json.dumps(value) for name, value in _facts(model).items()})
    rows = _probe(model)
    (theirs,) = np.asarray(ReferenceEvaluator(graph).run(["change"], {"rows": rows.transpose(1, 0, 2)}))
    difference = np.abs(theirs.T / model.task.change_spread - change(model, rows)).max()
    if not difference < _TOLERANCE:
        raise EvoringError(f"the ONNX graph differs from numpy by {difference:.2g} of the target's usual change")
    path.write_bytes(graph)


def _arrays(model: Model) -> dict[str, Any]:
    if isinstance(model, Average):
        members = enumerate(map(_arrays, model.members))
        return _facts(model) | {f"{at}/{name}": value for at, arrays in members for name, value in arrays.items()}
    return _facts(model) | dict(zip(("mean", "spread", "step_spread"), model.scaling.T, strict=True)) | model.weights


def _facts(model: Model) -> dict[str, Any]:
    task = model.task
    facts = {
        "format": FORMAT,
        "inputs": model.inputs,
        "units": [task.units.get(name, "") for name in model.inputs],
        "target": task.target,
        "horizon": task.horizon,
        "step_s": task.step_s or 0.0,
        "window": WINDOW,
        "warm_up": WARM_UP,
    } | ({"period": task.period} if task.period else {})
    if isinstance(model, Average):
        return facts | {"members": len(model.members)}
    design, cells = model.design, [layer.cell for layer in model.design.layers]
    return facts | {"lags": design.lags, "cells": cells, "clip": design.clip, "change_spread": task.change_spread}


def _probe(model: Model) -> Floats:
    """Random walks at the scale of the training flights, with missing values and spikes."""
    rng = np.random.default_rng(0)
    members = model.members if isinstance(model, Average) else [model]
    scales = {name: scale for each in members for name, scale in zip(each.inputs, each.scaling, strict=True)}
    mean, spread, step_spread = np.array([scales[name] for name in model.inputs]).T
    shape = (WINDOW, 8, len(mean))
    rows = mean + spread * rng.standard_normal(shape[1:]) + np.cumsum(step_spread * rng.standard_normal(shape), axis=0)
    rows += 20 * spread * (rng.random(shape) < 0.002)
    return np.where(rng.random(shape) < 0.01, np.nan, rows).astype(np.float32)
