"""What the kernel computes, in plain numpy and double precision. Arrays are [time, window, signal]."""

import numpy as np

from evoring.pitch.angles import wrapped
from evoring.pitch.net.training import HUBER


def features(network, rows):
    mean, spread, step_spread = network.scaling.T.astype(np.float64)
    rows, clip = rows.astype(np.float64), network.design.clip
    steps = np.diff(rows, axis=0, prepend=np.nan)
    for column, period in network.periods.items():
        steps[..., column] = wrapped(steps[..., column], period)
    lagged = [
        np.pad(steps, ((lag, 0), (0, 0), (0, 0)))[: len(rows)] / step_spread for lag in range(network.design.lags)
    ]
    return np.nan_to_num(np.concatenate([(rows - mean) / spread, *lagged], axis=2)).clip(-clip, clip)


def sigmoid(values):
    return (1 + np.tanh(values / 2)) / 2


# A cell maps the products with its input and its state, each [gate, window, unit], and its state and memory, to the
# next two. It also gives the way back, from the gradients of those two to the gradients of its four arguments.


def elman(drive, echo, state, memory):
    output = np.tanh(drive[0] + echo[0])

    def back(d_output, d_memory):
        d_gates = (d_output * (1 - output**2))[None]
        return d_gates, d_gates, 0, 0

    return output, memory, back


def gru(drive, echo, state, memory):
    update, reset = sigmoid(drive[:2] + echo[:2])
    fresh = np.tanh(drive[2] + reset * echo[2])

    def back(d_output, d_memory):
        d_fresh = d_output * (1 - update) * (1 - fresh**2)
        d_gates = [d_output * (state - fresh) * update * (1 - update), d_fresh * echo[2] * reset * (1 - reset)]
        return np.stack([*d_gates, d_fresh]), np.stack([*d_gates, d_fresh * reset]), d_output * update, 0

    return update * state + (1 - update) * fresh, memory, back


def lstm(drive, echo, state, memory):
    write, show, keep = gates = sigmoid(drive[:3] + echo[:3])
    fresh = np.tanh(drive[3] + echo[3])
    held = keep * memory + write * fresh

    def back(d_output, d_memory):
        d_held = d_memory + d_output * show * (1 - np.tanh(held) ** 2)
        d_sigmoids = np.stack([d_held * fresh, d_output * np.tanh(held), d_held * memory]) * gates * (1 - gates)
        d_gates = np.stack([*d_sigmoids, d_held * write * (1 - fresh**2)])
        return d_gates, d_gates, 0, d_held * keep

    return show * np.tanh(held), held, back


def forward(network, seen):
    """The readout's signals in blocks, and each layer's ways back."""
    blocks, backs = [seen], []
    for index, layer in enumerate(network.design.layers):
        cell = {"elman": elman, "gru": gru, "lstm": lstm}[layer.cell]
        inputs, recurrent, bias = (network.weights[f"{name}_{index}"] for name in ("input", "recurrent", "bias"))
        state = memory = np.zeros((seen.shape[1], layer.size))
        steps = []
        for below in blocks[-1]:
            state, memory, back = cell(below @ inputs.mT + bias[:, None], state @ recurrent.mT, state, memory)
            steps.append((state, back))
        blocks.append(np.stack([state for state, _ in steps]))
        backs.append([back for _, back in steps])
    return [*blocks, np.ones((*seen.shape[:2], 1))], backs


def signals(network, seen):
    return np.concatenate(forward(network, seen)[0], axis=2)


def change(network, rows):
    return signals(network, features(network, rows)) @ network.weights["readout"]


def gradient(network, seen, wanted, scored):
    """The mean loss over the scored rows, and its gradient."""
    blocks, backs = forward(network, seen)
    table, readout = np.concatenate(blocks, axis=2), network.weights["readout"]
    error = (table @ readout - wanted) * scored
    bounded = error.clip(-HUBER, HUBER)
    d_change = 2 * bounded / scored.sum()
    named = network.named(flat := np.zeros(len(network.flat)))
    named["readout"][:] = np.tensordot(d_change, table, 2)
    d_blocks = np.split(d_change[..., None] * readout, np.cumsum(network.design.widths), axis=2)
    for index in reversed(range(len(backs))):
        d_state = d_memory = 0
        for time in reversed(range(len(seen))):
            d_drive, d_echo, d_state, d_memory = backs[index][time](d_blocks[index + 1][time] + d_state, d_memory)
            named[f"input_{index}"] += d_drive.mT @ blocks[index][time]
            named[f"recurrent_{index}"] += d_echo.mT @ blocks[index + 1][time - 1] if time else 0
            named[f"bias_{index}"] += d_drive.sum(axis=1)
            d_state = d_state + (d_echo @ network.weights[f"recurrent_{index}"]).sum(axis=0)
            d_blocks[index][time] += (d_drive @ network.weights[f"input_{index}"]).sum(axis=0)
    return (bounded * (2 * error - bounded)).sum() / scored.sum(), flat


def descend(network, lesson, batches):
    """In place. A batch is the last three arguments of `gradient`."""
    first = second = 0
    for step, batch in enumerate(batches, 1):
        slope = gradient(network, *batch)[1]
        slope /= max(1, np.linalg.norm(slope))
        first, second = 0.9 * first + 0.1 * slope, 0.99 * second + 0.01 * slope**2
        direction = first / (1 - 0.9**step) / (np.sqrt(second / (1 - 0.99**step)) + 1e-6)
        left = 1 - (step - 1) / lesson.steps
        network.flat -= lesson.rates * left * (direction + lesson.decays * network.flat)
        if network.design.layers:
            weights = network.weights["input_0"]
            weights *= np.maximum(0, 1 - lesson.lassos * left / (np.sqrt(np.square(weights).mean(axis=(0, 1))) + 1e-9))
