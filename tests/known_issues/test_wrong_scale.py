"""Without noise, OpenAI-ES should find the size of its steps, as CMA-ES does."""

from evoring import Array
from tests.known_issues.verdict import demand, known
from tests.optimize.fixtures.gradient import loss_of_the_centre


def bowl(weights):
    return float(((weights - 1) ** 2).mean())


@known("the steps never grow beyond the scale, and an attempt that keeps gaining never ends")
def test_steps_that_are_far_too_short_grow():
    loss = loss_of_the_centre(bowl, Array(1200, start=0, scale=1e-6), 10_000)
    demand(loss < 0.9, f"{loss} of 1, where the usual scale leaves 0.14")


@known("the centre takes steps of full length, and they halve only once the scores no longer improve")
def test_a_good_start_is_improved_on():
    loss = loss_of_the_centre(bowl, Array(1200, start=0.999), 10_000)
    demand(loss < 1e-6, f"{loss}, from a start at 1e-6")
