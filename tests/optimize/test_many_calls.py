"""`minimize` has no setting for the archive's room, so the lack of it never refuses a larger budget."""

import functools

import evoring
from evoring import Float
from evoring.model.search import ArchiveSettings, Search
from evoring.optimize import api


def test_a_search_whose_archive_is_full_goes_on(monkeypatch, capsys):
    monkeypatch.setattr(api, "Search", functools.partial(Search, archive=ArchiveSettings(size=20, disk_mb=0.1)))
    for evaluations in (30, 130, 330, 400):
        search = evoring.minimize(lambda p: sum(x * x for x in p), [Float(-5, 5)] * 5, evaluations=evaluations)
        assert search.evaluations == evaluations
    assert "archive is full" in capsys.readouterr().err
