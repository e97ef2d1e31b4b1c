"""An edit of `breed` that reaches the fitness in a way that no comparison of their text follows."""

from tests.host.test_edits import needs_a_word
from tests.known_issues.verdict import demand, known


@known("what a call does to its arguments is not followed")
def test_breeding_that_has_a_library_alter_the_fitness_needs_a_word(tmp_path):
    parts = {"breed": "np.copyto(self.table, EDIT)", "evaluate": "self.table[structure['kind']]"}
    demand(needs_a_word(tmp_path, parts), parts)
