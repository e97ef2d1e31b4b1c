"""Evolves a network that swings a pole up on a cart and balances it. It needs only numpy.

python swing_up.py                       on this machine's cores
evoring run search.toml --dir DIR        as a ring, which other machines can join
"""

import math

import numpy as np

import evoring

STEPS, STEP_S, TRACK = 250, 0.04, 2.4
space = {"first": evoring.Array((32, 5)), "second": evoring.Array((32, 32)), "last": evoring.Array(32)}


def episode(net, seed):
    """How high and still the pole is, from 0 to 1, after a random start near the bottom. Leaving the track ends it."""
    place, speed, angle, spin = np.random.default_rng(seed).normal([0, 0, math.pi, 0], 0.2).tolist()
    total = 0.0
    for _ in range(STEPS):
        cos, sin = math.cos(angle), math.sin(angle)
        hidden = np.tanh(net["second"] @ np.tanh(net["first"] @ (place, speed / 2, cos, sin, spin / 4)))
        push = 15 * math.tanh(net["last"] @ hidden)  # the cart's acceleration
        speed, spin = speed + STEP_S * push, spin + STEP_S * (9.8 * sin - push * cos) / 0.6
        place, angle = place + STEP_S * speed, angle + STEP_S * spin
        if abs(place) > TRACK:
            break
        total += (1 + math.cos(angle)) / 2 * math.exp(-((spin / 5) ** 2))
    return total / STEPS


def height(net):
    return episode(net, evoring.trial().seed)


if __name__ == "__main__":
    found = evoring.maximize(height, space, noisy=True, evaluations=30_000)
    np.savez("controller.npz", **found.best.structure)
    again = np.mean([episode(found.best.structure, seed) for seed in range(100)])
    print(f"score {found.best.fitness:.3f}; on 100 other starts {again:.3f}")
