from evoring.model.errors import InvalidInput
from tests.known_issues.verdict import demand, known
from tests.results.test_reference_repeats import reference_of  # noqa: F401


@known("two failed repeats leave the run without a reference")
def test_a_result_that_no_other_process_can_make_is_refused(reference_of):  # noqa: F811
    try:
        reference = reference_of("7 / (LOAD == 1)")
    except InvalidInput as refusal:
        assert "ZeroDivisionError" in str(refusal)
    else:
        demand(reference is not None, "the run begins with no reference")
