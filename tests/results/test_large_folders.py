"""`init` gives up on a folder that it cannot walk in a moment."""

from types import SimpleNamespace

from evoring.results import reference


def test_a_tree_without_modules_that_the_source_names_is_not_walked_to_its_end(tmp_path, monkeypatch):
    (tmp_path / "problem.py").write_text("images = 1")
    for number in range(100):
        (tmp_path / "images" / str(number)).mkdir(parents=True)
    walked, walk = [], reference.os.walk
    monkeypatch.setattr(reference.os, "walk", lambda *a, **k: (walked.append(each) or each for each in walk(*a, **k)))
    monkeypatch.setattr(reference, "time", SimpleNamespace(monotonic=lambda: len(walked)))  # a second for each folder
    hashed = SimpleNamespace(folders=(), files={}, sources={"problem.py": ""})
    assert reference._unread(SimpleNamespace(directory=tmp_path), hashed) == ({}, False)
    assert len(walked) == reference.UNREAD_S + 1
