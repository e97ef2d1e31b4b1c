"""Programs of several evaluations write one file."""

from tests.known_issues.verdict import demand, known
from tests.optimize.test_scratch_files import OUTPUT, overlapped


@known("the file's name is known only once it is read")
def test_an_evaluators_first_evaluation_never_reads_the_output_of_anothers_program():
    score, _ = overlapped(*OUTPUT, earlier=0)
    demand(score == "1.0", score)
