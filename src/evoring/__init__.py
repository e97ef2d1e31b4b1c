"""A leaderless ring of peers that runs an evolutionary search. These names are all that a problem or a script needs."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from evoring.client import Client
    from evoring.evaluate.breeders.island import Island, island
    from evoring.evaluate.trial import Trial, trial
    from evoring.model.candidate import Candidate, Child, Infeasible, Problem, Pruned, RateLimited, Result, Structure
    from evoring.model.errors import EvoringError, NotFound
    from evoring.optimize.api import maximize, minimize
    from evoring.optimize.commands.command import Command
    from evoring.optimize.outcome import SearchResult, load
    from evoring.optimize.problem import FunctionProblem
    from evoring.optimize.space import Array, Choice, Float, Int, List
else:
    # Peers and evaluators import this package too, and should not pay for HTTP, TLS or numpy.
    _LAZY = {
        **dict.fromkeys(
            ["Candidate", "Child", "Infeasible", "Problem", "Pruned", "RateLimited", "Result", "Structure"],
            "evoring.model.candidate",
        ),
        **dict.fromkeys(["Island", "island"], "evoring.evaluate.breeders.island"),
        **dict.fromkeys(["Array", "Choice", "Float", "Int", "List"], "evoring.optimize.space"),
        **dict.fromkeys(["EvoringError", "NotFound"], "evoring.model.errors"),
        "Client": "evoring.client",
        "Command": "evoring.optimize.commands.command",
        "FunctionProblem": "evoring.optimize.problem",
        "SearchResult": "evoring.optimize.outcome",
        "Trial": "evoring.evaluate.trial",
        "load": "evoring.optimize.outcome",
        "maximize": "evoring.optimize.api",
        "minimize": "evoring.optimize.api",
        "trial": "evoring.evaluate.trial",
    }

    def __getattr__(name):
        if name not in _LAZY:
            raise AttributeError(f"module 'evoring' has no attribute {name!r}")
        return getattr(importlib.import_module(_LAZY[name]), name)

    def __dir__():
        return __all__


__all__ = [
    "Array",
    "Candidate",
    "Child",
    "Choice",
    "Client",
    "Command",
    "EvoringError",
    "Float",
    "FunctionProblem",
    "Infeasible",
    "Int",
    "Island",
    "List",
    "NotFound",
    "Problem",
    "Pruned",
    "RateLimited",
    "Result",
    "SearchResult",
    "Structure",
    "Trial",
    "island",
    "load",
    "maximize",
    "minimize",
    "trial",
]
