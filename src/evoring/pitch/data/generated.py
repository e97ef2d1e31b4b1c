"""Flights of a light aircraft, made from a seed, one row a second.

A pilot flies climbs, descents and turns through turbulence. The pitch answers the elevator in proportion to the
dynamic pressure, the nose drops in turns and rises with power, and the pilot ignores small errors. So part of the
next change in pitch is linear in the sensors, part is not, and part cannot be foreseen. This is plausible, not a
flight model of any real type.
"""

from pathlib import Path

import numpy as np

from evoring.model.syncing import sync, sync_name
from evoring.pitch.arrays import Floats

VERSION = 1
ROWS = 900
_LEG_S = 45


def fly(seed: int, flights: int) -> dict[str, Floats]:
    """The 32 channels, each as [flight, row]."""
    rng = np.random.default_rng(seed)
    sensors = _sensors(_motion(rng, flights), rng)
    return {
        name: (values + noise * rng.standard_normal(values.shape)).T.astype(np.float32)
        for name, (values, noise) in sensors.items()
    }


def write_logs(folder: Path, seed: int, flights: int) -> None:
    sensors = fly(seed, flights)
    folder.mkdir(parents=True, exist_ok=True)
    for flight in range(flights):
        table = np.column_stack([np.arange(ROWS), *(values[flight] for values in sensors.values())])
        with (path := folder / f"flight-{flight + 1:03}.csv").open("x") as file:
            np.savetxt(file, table, "%.6g", ",", header=",".join(["Time", *sensors]), comments="")
        sync(path)
    sync(folder)
    sync_name(folder)


def _motion(rng: np.random.Generator, flights: int) -> dict[str, Floats]:
    """The true state, each part as [row, flight]."""
    wanted_pitch = _legs(rng, flights, [-4, -2, 1, 1, 4, 8])
    wanted_roll = _legs(rng, flights, [-40, -20, 0, 0, 0, 20, 40])
    power = _lag(np.clip(0.62 + 0.045 * wanted_pitch + _legs(rng, flights, [-0.2, 0, 0.1]), 0.15, 1), 0.4)
    roughness = _legs(rng, flights, [0.3, 0.6, 1, 1.5])
    gust = _lag(rng.standard_normal((ROWS, flights)), 0.5) * roughness
    roll = _lag(_lag(wanted_roll + 6 * roughness * rng.standard_normal((ROWS, flights)), 0.3), 0.4)
    load = 1 / np.cos(np.radians(roll))
    disturbance = 0.3 * gust - 2.2 * (load - 1) + 0.9 * (power - 0.6)
    tremor = 0.5 * rng.standard_normal((ROWS, flights))
    skill = rng.uniform(0.25, 0.45, flights)

    pitch, rate, elevator, trim = (np.zeros((ROWS, flights)) for _ in range(4))
    speed = np.full((ROWS, flights), 105.0)
    for now in range(ROWS - 1):
        error = wanted_pitch[now] - pitch[now]
        noticed = error - np.clip(error, -0.5, 0.5)
        push = np.clip(skill * noticed - 0.3 * rate[now], -1.5, 1.5) + trim[now] + tremor[now]
        elevator[now + 1] = 0.5 * (elevator[now] + push)
        trim[now + 1] = 0.99 * trim[now] + 0.015 * error
        authority = (speed[now] / 115) ** 2
        rate[now + 1] = 0.35 * rate[now] + 0.7 * authority * np.tanh(elevator[now]) + disturbance[now + 1]
        rate[now + 1] -= 0.03 * pitch[now]
        pitch[now + 1] = pitch[now] + rate[now + 1]
        speed[now + 1] = speed[now] + 0.06 * (62 + 85 * power[now] - 5.5 * pitch[now] - speed[now])
    state = {"pitch": pitch, "rate": rate, "elevator": elevator, "trim": trim, "speed": speed}
    return state | {"roll": roll, "load": load, "power": power, "gust": gust}


def _sensors(state: dict[str, Floats], rng: np.random.Generator) -> dict[str, tuple[Floats, float]]:
    """Each channel's true value and its noise."""
    pitch, roll, speed, power, load = (state[name] for name in ("pitch", "roll", "speed", "power", "load"))
    flights = pitch.shape[1]
    attack = 3.5 * load * (100 / speed) ** 2 - 1.5 + 0.6 * state["gust"]
    climb = 101.3 * speed * np.sin(np.radians(pitch - attack))
    altitude = rng.uniform(4000, 8000, flights) + np.cumsum(climb / 60, axis=0)
    heading = rng.uniform(0, 360, flights) + np.cumsum(1091 * np.tan(np.radians(roll)) / speed, axis=0)
    true_speed = speed * (1 + altitude / 50_000)
    wind = rng.uniform(0, 25, flights) * np.exp(1j * np.radians(heading - rng.uniform(0, 360, flights)))
    heat, flow = _lag(power, 0.02), 3 + 11 * power
    fuel = rng.uniform(15, 26, flights) - np.cumsum(flow / 7200, axis=0)
    sensors = {
        "Pitch": (pitch, 0.08),
        "Roll": (roll, 0.2),
        "Elevator": (state["elevator"], 0.08),
        "Trim": (state["trim"], 0.02),
        "AOA": (attack, 0.25),
        "NormAc": (load - 1 + speed * state["rate"] / 1091, 0.04),
        "LatAc": (0.004 * np.gradient(roll, axis=0), 0.01),
        "IAS": (speed, 0.5),
        "TAS": (true_speed, 0.7),
        "GndSpd": (true_speed + wind.real, 0.2),
        "VSpd": (_lag(climb, 0.4), 25),
        "AltMSL": (altitude, 2),
        "HDG": (heading % 360, 0.2),
        "TRK": ((heading + 57.3 * wind.imag / true_speed) % 360, 0.2),
        "OAT": (rng.uniform(5, 25, flights) - altitude / 500, 0.1),
        "volt1": (np.full_like(pitch, 28), 0.05),
        "amp1": (_legs(rng, flights, [0.5, 1, 3]), 0.2),
        "FQtyL": (fuel + 0.01 * roll, 0.1),
        "FQtyR": (fuel - 0.01 * roll, 0.1),
        "E1 FFlow": (flow, 0.1),
        "E1 OilT": (150 + 60 * heat, 0.2),
        "E1 OilP": (55 + 20 * power - 8 * heat, 0.3),
        "E1 MAP": (12 + 17 * power, 0.05),
        "E1 RPM": (1500 + 1000 * power + 2 * speed, 6),
    }
    for cylinder in range(1, 5):
        offset = rng.normal(0, 12, flights)
        sensors[f"E1 CHT{cylinder}"] = (260 + offset + 170 * heat - 0.2 * _lag(speed, 0.02), 0.3)
        sensors[f"E1 EGT{cylinder}"] = (1150 + 2 * offset + 330 * _lag(power, 0.15), 3)
    return sensors


def _legs(rng: np.random.Generator, flights: int, choices: list[float]) -> Floats:
    """A value that is held for a while, then drawn again."""
    leg = np.cumsum(rng.random((ROWS, flights)) < 1 / _LEG_S, axis=0, dtype=np.int64)
    return np.take_along_axis(rng.choice(np.array(choices, float), (leg.max() + 1, flights)), leg, axis=0)


def _lag(values: Floats, share: float) -> Floats:
    """Follow the values, closing a share of the distance each second."""
    followed = values * share
    followed[0] = values[0]
    for now in range(1, ROWS):
        followed[now] += (1 - share) * followed[now - 1]
    return followed
