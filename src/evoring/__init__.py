"""A leaderless ring of peers that runs an evolutionary search. These names are all that a problem or a script needs."""

from typing import TYPE_CHECKING

from evoring.model.candidate import Candidate, Infeasible, Problem, Result, Structure

if TYPE_CHECKING:
    from evoring.client import Client
else:

    def __getattr__(name):
        # Evaluators import this package too, and should not pay for HTTP and TLS.
        if name == "Client":
            from evoring.client import Client

            return Client
        raise AttributeError(f"module 'evoring' has no attribute {name!r}")


__all__ = ["Candidate", "Client", "Infeasible", "Problem", "Result", "Structure"]
