"""The pitch problem as the ring sees it."""

import time
from collections.abc import Sequence
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from random import Random

import msgspec
import numpy as np

from evoring.model.candidate import Candidate, Result, Structure
from evoring.model.errors import InvalidInput
from evoring.model.export import Averaged, write_weights
from evoring.model.search import PITCH, ProblemSettings
from evoring.pitch.baselines import ridge_regression
from evoring.pitch.data import source
from evoring.pitch.effort import Effort
from evoring.pitch.genome import Breeder, Genome
from evoring.pitch.net.average import Average, Model
from evoring.pitch.net.inherit import inherit, initialise
from evoring.pitch.net.network import Network
from evoring.pitch.net.training import Errors, descend, normal_equations, score, solve_readout
from evoring.pitch.options import parse_options
from evoring.pitch.selection import MOST_WINDOWS, choose_members, fresh_starts, holds_up, shortlist

VERSION = "2"  # changes whenever the same weights would get another fitness
_KEEP = 0.5


class PitchProblem:
    """Fitness is the share of the persistence forecast's validation error that a network removes, less a charge.

    A long search finds channels that happen to fit the validation flights. So each input has to earn a part of the
    standard error of that share. The charge is large with little validation data, and fades with more.
    """

    def __init__(self, **options: object) -> None:
        self.options = parse_options(options)
        self.data = source.load(self.options)
        self.identity = {PITCH: VERSION} | self.data.layout.identity
        self._effort = Effort(self.options.cost_s)
        self._enough_s = self._effort.enough_s(
            sum(end - first for first, end in self.data.layout.stretches["training"])
        )
        self._breeder = Breeder(
            self.data.channels, self.data.task.target, self.options.cost_s or self._enough_s, self.options.max_weights
        )
        self._gives_error = False
        self._training = self.data.windows("training")
        self._validation = self.data.windows("validation", self._effort.validation_windows)

    def use_settings(self, settings: ProblemSettings) -> None:
        """A second objective is the size. A subclass may have others, which it then computes itself."""
        if list(settings.objectives.items())[1:] == [("size", "minimize")]:
            self._breeder.seeks_every_size, self._gives_error = True, settings.direction == "minimize"
        elif type(self).evaluate is PitchProblem.evaluate:
            if len(settings.objectives) > 1 or "size" in settings.objectives or settings.niches:
                raise InvalidInput(
                    'pitch has no niches, and its objectives are { skill = "maximize", size = "minimize" }'
                )
            if settings.direction == "minimize":
                self._gives_error, self.identity["score"] = True, "1 minus the skill"

    def random(self, rng: Random) -> Structure:
        return _as_json(self._breeder.random(rng))

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        return _as_json(self._breeder.breed(parents[0].id, parents[0].structure, parents[-1].structure, rng))

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        began, began_cpu = time.monotonic(), time.process_time()
        genome = self._breeder.parse(structure)
        parent = next((Network.decode(parent.weights) for parent in parents if parent.id == genome.parent), None)
        result = self._result(self._train(genome, parent))
        while time.process_time() - began_cpu < self.options.burn_s:
            sum(range(1000))
        time.sleep(max(0.0, began + self.options.sleep_s - time.monotonic()))
        return result

    def rescore(self, candidate: Candidate) -> Result:
        """The fitness of a candidate's weights as they are, with no training. It then stands for these flights.

        Weights for another target or horizon are of no use, so that structure is trained anew.
        """
        self._breeder.parse(candidate.structure)
        network = Network.decode(candidate.weights)
        if (network.task.target, network.task.horizon) != (self.data.task.target, self.data.task.horizon):
            return self.evaluate(candidate.structure, ())
        network.task = msgspec.structs.replace(
            self.data.task.of(network.inputs), change_spread=network.task.change_spread
        )
        return self._result(network)

    def assess(self, candidate: Candidate) -> dict[str, float]:
        return self._assessment(Network.decode(candidate.weights))

    @staticmethod
    def export(candidate: Candidate, folder: Path) -> None:
        _write(Network.decode(candidate.weights), folder)

    def export_average(self, ranked: Sequence[Candidate], folder: Path) -> Averaged:
        """Of two candidates or more, best first."""
        listed = shortlist(ranked)
        networks = [Network.decode(each.weights) for each in listed]
        pool = [(listed[at], networks[at]) for at in choose_members(networks, self.data)]
        validation = self.data.windows("validation", MOST_WINDOWS)
        best_errors, archived = score(networks[0], self.data, validation), len(pool)
        # A subclass that makes or scores networks in its own way may forbid those that would be trained here.
        is_plain = all(
            getattr(type(self), name) is getattr(PitchProblem, name) for name in ("random", "breed", "evaluate")
        )
        for leader, genome in fresh_starts(tuple(pool), self._breeder) if is_plain else ():
            network = self._train(msgspec.structs.replace(genome, effort_s=self._enough_s), None)
            if holds_up(network, networks[0], self.data):
                pool.append((leader, network))
        members = choose_members([each for _, each in pool], self.data) if pool[archived:] else range(archived)
        average = Average([pool[at][1] for at in members])
        ours, best = score(average, self.data, validation).model, best_errors.model
        metrics = {"validation_mse": ours, "validation_mse_of_the_best": best}
        metrics["retrained_members"] = sum(at >= archived for at in members)
        digest = write_weights(folder, average.encode())
        with suppress(InvalidInput):  # onnx is not installed, as each candidate's notes say
            _write(average, folder)
        return Averaged([pool[at][0].id for at in members], digest, metrics, self._assessment(average))

    def test_errors(self, weights: bytes) -> Errors:
        """How a candidate does on the test flights, which no evaluation reads. `.skill` compares with fitness."""
        return score(Network.decode(weights), self.data, self.data.windows("test"))

    def _assessment(self, model: Model) -> dict[str, float]:
        errors = score(model, self.data, self.data.windows("test"))
        baselines = {"test_persistence_mse": errors.persistence, "test_ridge_mse": self._ridge_errors.model}
        return {"test_mse": errors.model, **baselines, "test_skill": errors.skill}

    @cached_property
    def _ridge_errors(self) -> Errors:
        return score(ridge_regression(self.data), self.data, self.data.windows("test"))

    def _train(self, genome: Genome, parent: Network | None) -> Network:
        rng = np.random.default_rng(genome.seed)
        network = self.data.network(genome)
        initialise(network, rng)
        if parent:
            inherit(network, parent)
        steps, readout_windows = self._effort.plan(genome, genome.effort_s, len(self._validation))
        descend(network, self.data, steps, genome, rng)
        if not readout_windows:
            return network
        # With few flights the readout is solved afresh on all of them, so that selection cannot shape it over the
        # generations. With many, each child sees a sample, and what its ancestors saw is worth keeping.
        is_sampled = len(self._training) > 1.25 * readout_windows
        windows = self.data.random_windows(readout_windows, rng) if is_sampled else self._training
        keep = _KEEP if parent and is_sampled else 0.0
        solve_readout(network, normal_equations(network, self.data, windows), genome.ridge, keep)
        return network

    def _result(self, network: Network) -> Result:
        errors = score(network, self.data, self._validation, goes_round=self.options.reader > 2)
        metrics = {
            "validation_skill": errors.skill,
            "validation_standard_error": errors.standard_error,
            "validation_mse": errors.model,
            "validation_persistence_mse": errors.persistence,
        }
        charge = self.options.input_charge * errors.standard_error * len(network.design.inputs)
        skill, size = errors.skill - charge, float(len(network.flat))
        first = 1 - skill if self._gives_error else skill
        fitness = (first, size) if self._breeder.seeks_every_size else first
        return Result(fitness, network.encode(), metrics | {"weights": size})


def _write(model: Model, folder: Path) -> None:
    from evoring.pitch.net.portable import write_numpy, write_onnx

    write_numpy(model, folder / "network.npz")
    write_onnx(model, folder / "network.onnx")


def _as_json(genome: Genome) -> Structure:
    return msgspec.json.decode(msgspec.json.encode(genome))
