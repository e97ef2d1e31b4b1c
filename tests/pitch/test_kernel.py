"""The kernel against the reference, on random shapes. test_kernel_builds.py runs this file under the sanitizers too."""

import ctypes
import os
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from evoring.pitch.kernel import build, calls
from evoring.pitch.net.design import MAX_INPUTS, MAX_LAGS, MAX_LAYERS, MAX_UNITS, Design, Layer, Scale, Task
from evoring.pitch.net.inherit import initialise
from evoring.pitch.net.network import Network
from evoring.pitch.net.training import HUBER
from tests.pitch import reference

ROWS, HORIZON = 60, 3
SANITIZED = os.environ.get("SANITIZED_KERNEL")
few = settings(max_examples=15 if SANITIZED else 30, deadline=None)


class Shape(NamedTuple):
    inputs: int
    lags: int
    layers: list[Layer]
    times: int
    windows: int
    seed: int = 0


layers = st.builds(Layer, st.sampled_from(["elman", "gru", "lstm"]), st.integers(1, 41))
shapes = st.builds(
    Shape,
    inputs=st.integers(1, 13),
    lags=st.integers(0, MAX_LAGS),
    layers=st.lists(layers, max_size=MAX_LAYERS),
    times=st.integers(1, 7),
    windows=st.integers(1, 70),
    seed=st.integers(0, 2**32),
)
LARGEST = Shape(MAX_INPUTS, MAX_LAGS, [Layer(cell, MAX_UNITS) for cell in ("elman", "lstm", "gru")], 2, 1)
USUAL = Shape(3, 2, [Layer("lstm", 5), Layer("gru", 17), Layer("elman", 3)], 6, 33)


@pytest.fixture(autouse=True, scope="module")
def sanitized():
    with pytest.MonkeyPatch.context() as patch:
        if SANITIZED:
            patch.setattr(calls, "kernel", lambda library=calls.load(Path(SANITIZED)): library)  # noqa: B008
        yield


class Case:
    """Rows with gaps and spikes, in which the target goes round and the first column is not read."""

    def __init__(self, shape, noise=0.2):
        rng, names = np.random.default_rng(shape.seed), tuple(map(str, range(shape.inputs)))
        scales = [Scale(*rng.uniform(0.5, 2, 3)) for _ in names]
        self.network = Network(
            Design(names, shape.lags, tuple(shape.layers)), scales, Task("0", HORIZON, 0.4, 1, {}, 7.0)
        )
        initialise(self.network, rng)
        self.network.flat += rng.normal(0, 0.3 / np.sqrt(sum(self.network.design.widths)), len(self.network.flat))
        self.rows = (rng.normal(0, 2, (ROWS, shape.inputs + 1)) * rng.choice([1] * 19 + [9], (ROWS, 1))).astype(
            np.float32
        )
        self.rows[:, :-1][rng.random((ROWS, shape.inputs)) < 0.05] = np.nan
        self.rows[:, -1] = rng.integers(-30, 30, ROWS) * 7 / 61  # no step is half a turn, which either way would fit
        self.given = self.network.for_kernel(self.rows, ["unread", *names[::-1]])
        self.target = calls.Target(shape.inputs, HORIZON, 0.4, 7.0)
        self.times, room = shape.times, ROWS - shape.times - HORIZON + 1
        self.starts = np.array([*rng.integers(room, size=shape.windows - 1), room - 1])
        self.skipped = rng.integers(shape.times, size=shape.windows)
        weights, features = len(self.network.flat), self.network.design.widths[0]
        self.lesson = calls.Lesson(
            *(1, shape.times, shape.times // 2, shape.seed, np.array([0, 9, room - 5]), np.array([3, 3, 8])),
            *(noise, np.full(shape.inputs, noise), np.full(shape.inputs, noise), np.full(features, noise), HUBER),
            *(rng.uniform(0.001, 0.01, weights), rng.uniform(0, 2, weights), rng.uniform(0, 0.05, features)),
        )

    def windows(self, starts):
        """The raw inputs and the wanted changes."""
        at = np.arange(self.times)[:, None] + starts
        return self.rows[at, :0:-1], reference.wrapped(self.rows[at + HORIZON, -1] - self.rows[at, -1], 7.0) / 0.4

    def last_step(self, **changes):
        """The weights after it, its gradient, and its batch."""
        lesson, weights = self.lesson._replace(**changes), len(self.network.flat)
        last = np.empty(weights + self.times * (self.network.design.widths[0] + 1) * calls.BATCH, np.float32)
        trained = calls.descend(*self.given, self.target, lesson, last)
        table = last[weights:].reshape(self.times, -1, calls.BATCH).mT.astype(np.float64)
        scored = np.broadcast_to(np.arange(self.times)[:, None] >= lesson.warm_up, table.shape[:2])
        return trained, last[:weights], (table[..., :-1], table[..., -1], scored)

    def equations(self):
        return calls.gather(*self.given, self.target, np.column_stack([self.starts, self.skipped]), self.times)

    def bits(self):
        equations = self.equations()
        solution = calls.solve(equations + np.eye(*equations.shape))
        results = calls.predict(*self.given, self.starts, self.times), self.last_step(steps=3)[0], solution
        assert all(np.isfinite(each).all() for each in results)
        return [each.tobytes() for each in results]


def assert_close(ours, exact, tolerance=1e-5):
    np.testing.assert_allclose(ours, exact, rtol=0, atol=tolerance * max(1, np.abs(exact).max()), equal_nan=False)


@few
@given(shapes)
@example(LARGEST)
def test_predictions_are_the_references(shape):
    case = Case(shape)
    exact = reference.change(case.network, case.windows(case.starts)[0])
    assert_close(calls.predict(*case.given, case.starts, case.times), exact)


@few
@given(shapes)
@example(LARGEST)
@example(Shape(1, 0, [Layer("lstm", 31), Layer("elman", 1)], 2, 1))  # transposing reads beyond the last layer
def test_the_gradient_is_the_references(shape):
    case = Case(shape)
    _, gradient, batch = case.last_step()
    assert_close(gradient, reference.gradient(case.network, *batch)[1])


@few
@given(shapes)
def test_the_normal_equations_and_their_solution_are_the_references(shape):
    case = Case(shape)
    rows, wanted = case.windows(case.starts)
    scored = np.arange(case.times)[:, None] >= case.skipped
    signals = reference.signals(case.network, reference.features(case.network, rows))[scored]
    equations = case.equations()
    assert_close(equations, signals.T @ np.column_stack([signals, wanted[scored]]))
    equations += np.eye(*equations.shape)
    assert_close(calls.solve(equations[::-1]), np.linalg.solve(equations[:, :-1], equations[:, -1]), 1e-9)


@pytest.mark.parametrize("shape", [USUAL, USUAL._replace(layers=[])])
def test_the_optimiser_takes_the_references_steps(shape):
    case = Case(shape)
    batches = [case.last_step(steps=steps)[2] for steps in range(1, 9)]
    network = case.network
    exact = Network(network.design, network.scales, network.task, network.flat.astype(np.float64))
    reference.descend(exact, case.lesson._replace(steps=8), batches)
    assert np.abs(exact.flat - network.flat).mean() > 0.003
    assert_close(case.last_step(steps=8)[0], exact.flat)


def test_an_undisturbed_batch_holds_the_offered_windows_each_as_often_as_any_other():
    case = Case(USUAL, noise=0)
    offered = np.array([0, 1, 2, *case.lesson.firsts[2] + np.arange(5)])
    rows, wanted = case.windows(offered)
    exact, counts = np.dstack([reference.features(case.network, rows), wanted]), 0
    for seed in range(50):
        seen, wanted, _ = case.last_step(seed=seed)[2]
        is_same = np.abs(np.dstack([seen, wanted])[:, :, None] - exact[:, None]).max(axis=(0, 3)) < 1e-5
        assert (is_same.sum(axis=1) == 1).all()
        counts += is_same.sum(axis=0)
    assert counts == pytest.approx(np.full(8, 200), abs=50)


def test_each_disturbance_has_the_size_that_was_asked_for():
    case = Case(USUAL, noise=0)
    one_window = {"firsts": np.array([4]), "counts": np.array([1])}

    def batches(**disturbance):
        drawn = [case.last_step(seed=seed, **one_window, **disturbance)[2] for seed in range(30)]
        return (np.concatenate([batch[part] for batch in drawn], axis=1) for part in range(2))

    (plain, wanted), spreads = batches(), np.linspace(0.1, 0.9, 9)
    white = next(batches(white=spreads)) - plain
    assert white.std(axis=(0, 1)) == pytest.approx(spreads, rel=0.05)
    assert np.abs(np.corrcoef(white.mT.reshape(-1, white.shape[1])) - np.eye(6 * 9)).max() < 0.15
    shifts = next(batches(shifts=spreads[:3])) - plain
    assert shifts[0].std(axis=0) == pytest.approx([*spreads[:3], *[0] * 6], rel=0.1)
    assert_close(shifts, np.broadcast_to(shifts[0], shifts.shape))
    seen = next(batches(dropouts=np.array([0, 0.2, 0.7])))
    is_kept = seen[..., :3].any(axis=0)
    assert is_kept.mean(axis=0) == pytest.approx([1, 0.8, 0.3], abs=0.05)
    assert_close(seen, plain * np.tile(is_kept, 3))
    seen, scaled = batches(gain=0.3)
    gains = np.abs(scaled).sum(axis=0) / np.abs(wanted).sum(axis=0)
    assert (np.log(gains).mean(), np.log(gains).std()) == pytest.approx((0, 0.3), abs=0.03)
    centre = plain.mean(axis=0) * (np.arange(9) < 3)
    assert_close(seen, centre + gains[:, None] * (plain - centre))


@settings(few, max_examples=12)
@given(shapes)
@example(USUAL)
def test_every_instruction_set_gives_the_same_bits(shape):
    case = Case(shape)
    expected = case.bits()
    for name in ["portable"] if SANITIZED else calls.instruction_sets():
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(calls, "kernel", lambda name=name: calls.load(build.library(name)))
            assert case.bits() == expected, name


def test_no_result_depends_on_what_the_memory_held(monkeypatch):
    case = Case(USUAL)
    expected = case.bits()
    monkeypatch.setattr(np, "empty", lambda shape, dtype: np.full(shape, np.nan, dtype))
    assert case.bits() == expected


EXTREMES = [-(2**63), -1, 2**31, 2**62, 2**63 - 1]


def misfits(case):
    """Each is the arguments of `descend`, with one thing wrong."""
    parts = dict(zip(("design", "rows", "target", "lesson"), (*case.given, case.target, case.lesson), strict=True))
    wrong = {
        "inputs": [0, 2, MAX_INPUTS + 1, *EXTREMES],
        "lags": [1, MAX_LAGS + 1, *EXTREMES],
        "layers": [[(1, 1)] * 4, [(4,)], *([(4, 5), (3, 17), last] for last in [(2, 3), (1, 0), (1, 4), (1, 2**62)])],
        "values": [case.rows[:-1], case.rows[:, :-1], case.rows[:, :0]],
        "columns": [[1, 2], *([1, 2, column] for column in [4, *EXTREMES])],
        "column": [4, *EXTREMES],
        "horizon": [HORIZON + 1, *EXTREMES],
        "steps": [-1],
        "times": [0, case.times + 1, *EXTREMES],
        "warm_up": [case.times, *EXTREMES],
        "firsts": [[0, 9], *([0, 9, first] for first in [case.lesson.firsts[2] + 1, *EXTREMES])],
        "counts": [[0, 0, 0], [3, 2, 7], *([3, 3, count] for count in [9, *EXTREMES])],
    }
    for name, part in parts.items():
        for field, value in part._asdict().items():
            for misfit in wrong.get(field) or ([value[1:], [*value, value[0]]] if np.ndim(value) else []):
                yield parts | {name: part._replace(**{field: misfit})}


def test_every_size_and_index_is_checked():
    case = Case(USUAL)
    refused = [(calls.descend, list(parts.values())) for parts in misfits(case)]
    refused += [(calls.descend, [*case.given, case.target, case.lesson, np.zeros(9, np.float32)])]
    refused += [(calls.predict, [*case.given, [0, start], 6]) for start in [ROWS - 5, *EXTREMES]]
    refused += [(calls.predict, [*case.given, [0], times]) for times in (0, ROWS + 1)]
    for start in [case.starts[-1] + 1, *EXTREMES]:
        refused += [(calls.gather, [*case.given, case.target, np.array([[start, 0]]), 6])]
    refused += [(calls.solve, [np.zeros(shape)]) for shape in [(0, 1), (3, 3), (3, 5)]]
    assert len(refused) > 100
    for call, arguments in refused:
        with pytest.raises(ValueError, match="the kernel refused"):
            call(*arguments)


@pytest.mark.parametrize("beyond", [{"inputs": 129}, {"lags": 9}, {"layers": [Layer("gru", 129)]}])
def test_a_design_beyond_the_limits_is_refused_even_if_its_arrays_fit_it(beyond):
    with pytest.raises(ValueError, match="the kernel refused"):
        Case(USUAL._replace(**beyond)).last_step()


def test_a_call_with_too_little_memory_or_room_for_its_result_writes_nothing():
    case, changes = Case(USUAL), np.zeros(6, np.float32)

    def call(result, memory):
        arrays = calls._design(case.given[0]), calls._rows(case.given[1]), calls._ints([0])
        outputs = (ctypes.byref(calls._floats(each)) for each in (result, memory))
        return calls.kernel().predict(*map(ctypes.byref, arrays), ctypes.c_int64(6), *outputs)

    needed = call(changes, [])
    memory = np.zeros(needed, np.float32)
    assert (call(changes, memory[1:]), call(changes[1:], memory)) == (needed, -1)
    assert not changes.any() and not memory.any()
    assert call(changes, np.zeros(needed, np.float32)) == 0 and changes.all()
