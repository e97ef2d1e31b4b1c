"""Scores that are listed although nothing has confirmed them, and values that share an id."""

from evoring import Choice, Float, Int, Result
from evoring.model.candidate import structure_id
from evoring.optimize.spaces.encoding import Encoding
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.evaluator_check import Flat, contributed


@known("a repeat that fails shows no difference, since a true result near the timeout would fail too")
def test_a_fluke_whose_repeats_all_fail_is_not_listed(ring):
    flukes = []

    class Problem(Flat):
        def evaluate(self, structure, parents):
            if structure in flukes:
                raise ValueError("the solver has diverged")
            flukes.extend([structure] * (not flukes and bool(ring.calls) and ring.calls[-1][1] > 4))
            return Result(structure + 5 * (structure in flukes))

    run, stopped = ring(lambda *_: 0, peers=1, slots=2, duration_s=8, problem=Problem())
    assert flukes and not stopped
    demand((best := max(each.fields["fitness"] for each in contributed(run))) < 1, best)


@known("only an option that is itself a number gets a label for its type")
def test_options_that_are_dicts_tell_one_as_an_integer_from_one_as_a_float():
    encoding = Encoding(Choice([{"n": Int(1, 2)}, {"n": Float(0.5, 1)}]))
    whole, fraction = encoding.decode([0.0, 0.0, 0.0]), encoding.decode([1.0, 1.0, 1.0])
    assert encoding.value(whole) == encoding.value(fraction) == {"n": 1}
    demand(structure_id(whole) != structure_id(fraction), "they share an id")
