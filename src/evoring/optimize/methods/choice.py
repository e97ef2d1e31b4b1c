"""Which method searches a space. See journal/one-distribution.md."""

from typing import Literal

from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from evoring.optimize.spaces.encoding import Encoding

CMA_AXES = range(2, 101)  # with more, a covariance takes too long to learn
NOISY_AXES = 64  # from which on a gradient does better than the islands' model of single draws
LARGE_BATCH = 64  # so many children are then under way that CMA-ES would be stale, and cost more than they do
CONTINUOUS_LEVELS = 1000  # of an integer, which then moves as a float

Method = Literal["islands", "gradient", "cma", "both"]

IN_WORDS = {
    "islands": "islands, which breed from a model of their members",
    "gradient": "an evolution strategy that follows the gradient of mirrored samples (OpenAI-ES)",
    "cma": "CMA-ES",
    "both": "islands, which CMA-ES joins in a long search",
}


def continuous_axes(encoding: Encoding) -> list[bool]:
    lengths = {axis.used_if.axis for axis in encoding.axes if axis.used_if}
    return [
        axis.ordered and at not in lengths and not 0 < axis.levels < CONTINUOUS_LEVELS
        for at, axis in enumerate(encoding.axes)
    ]


def method_for(encoding: Encoding, settings: ProblemSettings) -> Method:
    """Raises InvalidInput if the settings ask for one that cannot serve."""
    axes, is_asked = sum(continuous_axes(encoding)), settings.method == "es"
    has_elites = len(settings.objectives) > 1 or bool(settings.niches)
    if is_asked and has_elites:
        raise InvalidInput('method="es" follows one objective; with several, or with niches, leave it out')
    if is_asked and not (axes or encoding.large):
        raise InvalidInput('method="es" needs a Float or an Array in the space; leave it out')
    if settings.method == "islands" or has_elites:
        return "islands"
    if encoding.large or (settings.noisy and axes >= NOISY_AXES) or (is_asked and axes not in CMA_AXES):
        return "gradient"
    return "cma" if is_asked else "both" if axes in CMA_AXES and settings.batch < LARGE_BATCH else "islands"
