"""A leaderless ring of peers that runs an evolutionary search. These names are all that a problem needs."""

from evoring.model.candidate import Candidate, Problem, Result, Structure

__all__ = ["Candidate", "Problem", "Result", "Structure"]
