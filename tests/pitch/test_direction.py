import pytest

from evoring.cli.plot import _pitch_panels
from evoring.launch.creation import create_run
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings, Search
from evoring.pitch import PitchProblem
from tests.pitch.fixtures.sizes import LINEAR


@pytest.mark.parametrize("given", [{"direction": "minimize"}, {"objectives": {"error": "minimize"}}])
def test_a_search_that_minimizes_is_given_the_error(given):
    problem = PitchProblem(flights=3)
    skill, identity = problem.evaluate(LINEAR, []).fitness, dict(problem.identity)
    problem.use_settings(ProblemSettings(**given))
    assert problem.evaluate(LINEAR, []).fitness == 1 - skill
    assert problem.identity != identity  # so a run that has minimized the skill does not go on with errors


def test_the_plot_of_a_search_that_minimizes_has_its_prediction():
    problem, settings = PitchProblem(flights=3), ProblemSettings(options={"flights": 3}, direction="minimize")
    problem.use_settings(settings)
    run = create_run(Search(problem=settings), 1, problem.identity)
    assert len(_pitch_panels(run, problem.evaluate(LINEAR, []).weights, None)) == 2


@pytest.mark.parametrize("objectives", [{"size": "minimize"}, {"size": "maximize"}])
def test_the_size_alone_is_refused(objectives):
    with pytest.raises(InvalidInput, match="its objectives are"):
        PitchProblem(flights=3).use_settings(ProblemSettings(objectives=objectives))
