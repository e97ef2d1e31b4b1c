"""The built-in problem: small recurrent networks that predict an aircraft's pitch from its sensors."""

from evoring.pitch.problem import PitchProblem

__all__ = ["PitchProblem"]
