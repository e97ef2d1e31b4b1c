"""The default of `problem.isolated`, and what `init` and `try` say of it.

A noisy run has no score to repeat, and nothing tells a program's use of a file from a person's. So such a run is
isolated if its problem starts programs. Nobody gets the weaker watch on the project without choosing it.
"""

from msgspec.structs import replace

from evoring.evaluate.isolation.leftovers import LEFT
from evoring.evaluate.project.contents import some_of
from evoring.evaluate.project.snapshot import with_links
from evoring.model.search import Run

BY_DEFAULT = (
    "The problem is noisy and starts programs, so each evaluator works in its own copy of the project. What "
    f"evaluations write there is kept in {LEFT}/. To work in the project itself, set `isolated = false` under "
    "[problem]."
)


def isolated(run: Run) -> Run:
    return with_links(replace(run, problem=replace(run.problem, isolated=True)))


def shared_scratch(names: list[str]) -> str:
    return (
        f"the problem writes and reads {some_of(names)} in the real project, where its isolated evaluators would "
        "spoil each other's scores. Have it use a relative path that stays in the working folder"
    )


def must_choose(found: list[str]) -> str:
    return (
        "the problem is noisy and starts programs, so each evaluator should work in its own copy of the project. It "
        f"cannot, since {'. Also, '.join(each.rstrip('.') for each in found)}. Or set `isolated = false` under "
        "[problem], to work in the project itself. An edit there that only a program reads may then change scores "
        "unseen"
    )
