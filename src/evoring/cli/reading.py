"""How flight logs are read: the flags that say it, and what the reader assumes."""

from contextlib import suppress
from typing import Annotated

from cyclopts import Parameter

from evoring.model.errors import EvoringError
from evoring.model.search import ProblemSettings

Time = Annotated[str | None, Parameter(help='The column of times; "" takes the rows as evenly spaced.')]
TimeUnit = Annotated[str | None, Parameter(help="What a numeric clock counts: ns, us, ms, s, min, h or days.")]
StepS = Annotated[float | None, Parameter(help="The seconds between rows, for a log without a clock.")]
Where = Annotated[tuple[str, ...] | None, Parameter(help="COLUMN=VALUE: read only the rows of this sensor.")]
Encoding = Annotated[str | None, Parameter(help="Such as cp1252. Default: UTF-8.")]


def repeat_assumptions(problem: ProblemSettings) -> None:
    """Loading the pitch problem prints them, and what the peers print goes to files."""
    if problem.factory == ProblemSettings().factory and problem.options.get("data"):
        from evoring.host.evaluator.probe import problem_identity

        with suppress(EvoringError):  # the peers will say it
            problem_identity(problem)
