"""A structure that kills its machine at once, and that `breed` makes again and again."""

from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.awkward_problems import OneFatalChild, with_a_fatal_child


@known("a wide child is seldom saved before it runs, so most of its crashes are blamed on nothing")
def test_it_takes_down_no_more_than_six_peers(monkeypatch):
    monkeypatch.setattr(OneFatalChild, "at", range(20, 1000, 20))
    _, deaths = with_a_fatal_child(monkeypatch)
    demand(len(deaths) <= 6, deaths)
