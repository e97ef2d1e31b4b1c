"""A structure is JSON, whose integers have no bound."""

import msgspec

from evoring.model.candidate import structure_id
from evoring.model.search import ProblemSettings, Search
from evoring.pitch import PitchProblem
from tests.pitch.support import search
from tests.results.fixtures.export import stopped_ring
from tests.ring.harness import evoring


def test_a_network_with_a_founder_of_128_bits_is_exported(tmp_path):
    options = {"flights": 5, "cost_s": 0.05}
    problem = PitchProblem(**options)
    first, *rest = search(problem, 3, population=3)
    structure = first.structure | {"founder": 2**127 + 1}
    odd = msgspec.structs.replace(first, id=structure_id(structure).hex(), structure=structure)
    stopped_ring(tmp_path / "ring", Search(problem=ProblemSettings(options=options)), problem.identity, [[odd, *rest]])
    evoring("export", "--dir", tmp_path / "ring", "--out", tmp_path / "export")
    assert str(2**127 + 1) in (tmp_path / "export" / "archive.csv").read_text()
    assert (tmp_path / "export" / "average").is_dir()
