"""A later objective may depend on what its process did before, as the peak of its memory does."""

from evoring import Int, minimize
from evoring.model.errors import InvalidInput
from tests.known_issues.verdict import demand, known


def with_peak_so_far(megabytes):
    def loss(size):
        return size, max(size, megabytes)

    return loss


@known("repeats in a fresh process agree with each other, as those of a changed function do")
def test_a_search_for_a_low_peak_of_memory_resumes():
    options = {"objectives": ["loss", "peak"], "evaluations": 4, "workers": 1, "version": "1", "dir": "a"}
    minimize(with_peak_so_far(500), Int(1, 99), **options)
    try:
        minimize(with_peak_so_far(100), Int(1, 99), **options)
    except InvalidInput as error:
        demand("other objectives" not in str(error), "it is taken for another function")
        raise
