"""Recurrent cells, forward and backward through time.

A cell gets its `drive`, the input already multiplied by the layer's weights, as [time, gates * units, batch],
so that each gate of each step is one contiguous block. It gives the states, [time + 1, units, batch], starting
from zero. Gates are in ONNX's order. At these sizes a step costs what its numpy calls cost, so the backward
pass works out every factor that it can for all steps at once, outside its loop.
"""

from collections.abc import Callable
from typing import Literal, NamedTuple, TypeAlias

import numpy as np

from evoring.pitch.arrays import Floats

CellName: TypeAlias = Literal["elman", "gru", "lstm"]

Backward: TypeAlias = Callable[[Floats], tuple[Floats, Floats]]
"""From the gradient of the outputs to those of the drive and of `recurrent @ state`."""


class Cell(NamedTuple):
    gates: int
    run: Callable[[Floats, Floats], tuple[Floats, Backward]]
    forgetful: tuple[float, ...]  # biases with which a unit shows only the tanh of its last gate


def _elman(drive: Floats, recurrent: Floats) -> tuple[Floats, Backward]:
    states = _zero_states(drive, recurrent)
    for t, pushed in enumerate(drive):
        pushed += recurrent @ states[t]
        np.tanh(pushed, out=states[t + 1])

    def backward(d_outputs: Floats) -> tuple[Floats, Floats]:
        d_drive = 1 - states[1:] ** 2
        carried = np.zeros_like(states[0])
        for t in reversed(range(len(drive))):
            d_drive[t] *= d_outputs[t] + carried
            carried = recurrent.T @ d_drive[t]
        return d_drive, d_drive

    return states, backward


def _gru(drive: Floats, recurrent: Floats) -> tuple[Floats, Backward]:
    """The reset gate acts after the recurrent product, so a step needs only one."""
    states = _zero_states(drive, recurrent)
    steps, units = len(drive), recurrent.shape[1]
    echoes = np.empty_like(drive)
    update, reset, new = np.split(drive, 3, axis=1)
    for t in range(steps):
        echo = np.matmul(recurrent, states[t], out=echoes[t])
        gates, proposal = drive[t, : 2 * units], new[t]
        gates += echo[: 2 * units]
        _sigmoid_in_place(gates)
        proposal += reset[t] * echo[2 * units :]
        np.tanh(proposal, out=proposal)
        np.add(proposal, update[t] * (states[t] - proposal), out=states[t + 1])

    def backward(d_outputs: Floats) -> tuple[Floats, Floats]:
        by_new = (1 - update) * (1 - new**2)
        by_update = (states[:-1] - new) * update * (1 - update)
        by_reset = by_new * echoes[:, 2 * units :] * reset * (1 - reset)
        d_echo = np.stack([by_update, by_reset, by_new * reset], axis=1)
        flat = d_echo.reshape(drive.shape)
        d_states = d_outputs.copy()
        for t in reversed(range(steps)):
            d_echo[t] *= d_states[t]
            if t:
                d_states[t - 1] += recurrent.T @ flat[t] + d_states[t] * update[t]
        return np.concatenate([flat[:, : 2 * units], by_new * d_states], axis=1), flat

    return states, backward


def _lstm(drive: Floats, recurrent: Floats) -> tuple[Floats, Backward]:
    states, memory = _zero_states(drive, recurrent), _zero_states(drive, recurrent)
    steps, units = len(drive), recurrent.shape[1]
    write, show, keep, new = np.split(drive, 4, axis=1)
    for t, pushed in enumerate(drive):
        pushed += recurrent @ states[t]
        _sigmoid_in_place(pushed[: 3 * units])
        proposal = np.tanh(new[t], out=new[t])
        held = np.add(keep[t] * memory[t], write[t] * proposal, out=memory[t + 1])
        np.multiply(show[t], np.tanh(held), out=states[t + 1])

    def backward(d_outputs: Floats) -> tuple[Floats, Floats]:
        shown = np.tanh(memory[1:])
        by_memory = show * (1 - shown**2)
        by_show = shown * show * (1 - show)
        factors = [new * write * (1 - write), by_show, memory[:-1] * keep * (1 - keep), write * (1 - new**2)]
        d_drive = np.stack(factors, axis=1)
        flat = d_drive.reshape(drive.shape)
        carried, d_memory = np.zeros_like(states[0]), np.zeros_like(states[0])
        for t in reversed(range(steps)):
            d_state = d_outputs[t] + carried
            d_memory += d_state * by_memory[t]
            d_drive[t] *= d_memory
            np.multiply(by_show[t], d_state, out=d_drive[t, 1])
            d_memory *= keep[t]
            carried = recurrent.T @ flat[t]
        return flat, flat

    return states, backward


def _zero_states(drive: Floats, recurrent: Floats) -> Floats:
    return np.zeros((len(drive) + 1, recurrent.shape[1], drive.shape[2]), drive.dtype)


def _sigmoid_in_place(values: Floats) -> None:
    values *= 0.5
    np.tanh(values, out=values)  # unlike exp, it cannot overflow
    values *= 0.5
    values += 0.5


CELLS: dict[CellName, Cell] = {
    "elman": Cell(1, _elman, (0,)),
    "gru": Cell(3, _gru, (-3, 0, 0)),
    "lstm": Cell(4, _lstm, (3, 3, -3, 0)),
}
