"""Population-based training of a network of 52 MB. One evaluation is one round: load the parent, train, save."""

import math
from collections.abc import Sequence
from pathlib import Path
from random import Random
from typing import Any

import torch
from torch import nn
from torch.nn.functional import cross_entropy

from evoring import Candidate, Infeasible, Result, trial

FEATURES, WIDTH, CLASSES = 16, 3584, 10
STEPS, BATCH = 16, 64  # of a round
VALIDATION_SEED, TEST_SEED = 1, 2
RANGES = {"rate": (0.003, 1.0), "friction": (0.05, 1.0), "decay": (1e-6, 1e-2)}  # momentum is 1 - friction

Structure = dict[str, Any]


def examples(count: int, seed: int) -> tuple[torch.Tensor, torch.Tensor]:
    """Random points, labelled by a small fixed network."""
    teacher = torch.Generator().manual_seed(0)
    first, second = torch.randn(FEATURES, 32, generator=teacher), torch.randn(32, CLASSES, generator=teacher)
    points = torch.randn(count, FEATURES, generator=torch.Generator().manual_seed(seed))
    return points, (torch.tanh(points @ first / 2) @ second).argmax(1)


def new_model(seed: int) -> nn.Module:
    torch.manual_seed(seed)
    hidden = [nn.Linear(FEATURES, WIDTH), nn.ReLU(), nn.Linear(WIDTH, WIDTH), nn.ReLU()]
    return nn.Sequential(*hidden, nn.Linear(WIDTH, CLASSES))


def load(folder: Path) -> nn.Module:
    with torch.device("meta"):
        model = new_model(0)
    model.load_state_dict(torch.load(folder / "model.pt", weights_only=True), assign=True)
    return model


def train_a_round(model: nn.Module, structure: Structure) -> None:
    optimizer = torch.optim.SGD(
        model.parameters(),
        structure["rate"],
        momentum=1 - structure["friction"],
        weight_decay=structure["decay"],
        fused=True,
    )
    points, labels = examples(STEPS * BATCH, structure["seed"])
    for batch, its_labels in zip(points.split(BATCH), labels.split(BATCH), strict=True):
        optimizer.zero_grad()
        cross_entropy(model(batch), its_labels).backward()
        optimizer.step()


@torch.no_grad()
def loss_of(model: nn.Module, seed: int) -> float:
    points, labels = examples(1024 if seed == VALIDATION_SEED else 4096, seed)
    return cross_entropy(model(points), labels).item()


def new_seed(rng: Random) -> int:
    return rng.randrange(TEST_SEED + 1, 2**32)


class Training:
    def random(self, rng: Random) -> Structure:
        settings = {name: low * (high / low) ** rng.random() for name, (low, high) in RANGES.items()}
        return {**settings, "seed": new_seed(rng), "parent": None}

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        """Exploit the better parent's weights, and explore around its settings."""
        settings = {
            name: min(max(parents[0].structure[name] * rng.choice((0.5, 1, 2)), low), high)
            for name, (low, high) in RANGES.items()
        }
        return {**settings, "seed": new_seed(rng), "parent": parents[0].id}

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        parent = next((each for each in parents if each.id == structure["parent"]), None)
        model = load(parent.files) if parent else new_model(structure["seed"])
        train_a_round(model, structure)
        if not math.isfinite(loss := loss_of(model, VALIDATION_SEED)):
            raise Infeasible("the training diverged")
        folder = trial().dir
        torch.save(model.state_dict(), folder / "model.pt")
        return Result(loss, files=folder, metrics={"rounds": parent.metrics["rounds"] + 1 if parent else 1})

    def rescore(self, candidate: Candidate) -> Result:
        loss = loss_of(load(candidate.files), VALIDATION_SEED)
        return Result(loss, files=candidate.files, metrics=candidate.metrics)
