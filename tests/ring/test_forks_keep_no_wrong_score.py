"""A fork keeps old scores only if something shows that the fitness is the same."""

import pytest
from msgspec.structs import replace

from evoring.launch.folder import RingFolder
from evoring.model.files import load_run, write_run
from evoring.model.search import SLOW_REFERENCE_S
from tests.ring.fixtures.forks import PROBLEM, rescored, write_search
from tests.ring.harness import ask, evoring


def noisy_search(folder, **settings):
    search = write_search(folder, **settings)
    search.write_text(search.read_text().replace("[problem]\n", "[problem]\nnoisy = true\n"))
    return search


def rescores(old, name):
    evoring("fork", old, "--out", out := old.with_name(name))
    return load_run(out).fork.rescore


def test_a_change_of_data_outside_the_project_has_everything_scored_again(tmp_path):
    (data := tmp_path / "elsewhere").write_text("0.25")
    search = noisy_search(tmp_path / "project", code=PROBLEM.replace('Path("peak")', f"Path({str(data)!r})"))
    evoring("init", search, "--out", undeclared := tmp_path / "undeclared.toml")
    assert rescores(undeclared, "unsure.toml")
    search.write_text(search.read_text().replace("[problem]\n", f'[problem]\ninputs = ["{data}"]\n'))
    evoring("init", search, "--out", old := tmp_path / "old.toml")
    assert not rescores(old, "same.toml")
    data.write_text("5")
    assert rescores(old, "changed.toml")


def test_so_has_a_run_whose_release_recorded_no_hashes(tmp_path, release):
    evoring(
        "init",
        write_search(tmp_path / "project", for_release=True),
        "--out",
        old := tmp_path / "old.toml",
        env=release("ec17ae2"),
    )
    assert rescores(old, "new.toml")


@pytest.mark.parametrize("search", [write_search, noisy_search])
def test_and_a_noisy_one_of_which_init_saw_no_evaluation_end(tmp_path, search):
    evoring("init", search(tmp_path / "project"), "--out", old := tmp_path / "old.toml")
    run = load_run(old)
    write_run(replace(run, reference=replace(run.reference, seconds=SLOW_REFERENCE_S)), slow := tmp_path / "slow.toml")
    assert rescores(slow, "new.toml") == run.problem.noisy


@pytest.mark.parametrize("name", ["sets/29.txt", "late.py", "zoo/deep.py", "set_fine"])
def test_so_has_a_change_of_what_only_some_structures_read(tmp_path, name):
    code = PROBLEM + '\ndef rarely(k):\n    import late, zoo.deep\n    return Path("sets", f"{k}.txt").read_text()\n'
    search = write_search(tmp_path / "project", code=code)
    (changed := search.parent / name).parent.mkdir(exist_ok=True)
    changed.write_text("VALUE = 1")
    evoring("init", search, "--out", old := tmp_path / "old.toml")
    assert not rescores(old, "same.toml")
    changed.write_text("VALUE = 2")
    assert rescores(old, "changed.toml")


def test_so_have_two_files_that_are_swapped(tmp_path):
    (one := tmp_path / "one").write_text("1")
    (other := tmp_path / "other").write_text("2")
    peak = f"float(Path({str(one)!r}).read_text()) - float(Path({str(other)!r}).read_text())"
    search = noisy_search(tmp_path / "project", code=PROBLEM.replace('float(Path("peak").read_text())', peak))
    evoring("init", search, "--out", old := tmp_path / "old.toml")
    one.write_text("2")
    other.write_text("1")
    assert rescores(old, "changed.toml")


def test_and_a_fork_that_is_asked_to_though_nothing_shows_a_change(tmp_path):
    project, old, new = tmp_path / "project", tmp_path / "old", tmp_path / "new"
    evoring("run", write_search(project, evaluations=60), "--peers", 1, "--dir", old)
    run_file = RingFolder(old).run_file
    assert not rescores(run_file, "same.toml")
    evoring("fork", run_file, "--rescore", "--out", forked := tmp_path / "forked.toml")
    evoring("run", forked, "--from", old, "--dir", new)
    assert rescored(project).keys() >= {each["id"] for each in ask("top", "--dir", old, "-k", 60)["candidates"]}


def test_a_virtual_environment_that_a_word_names_is_no_part_of_the_problem(tmp_path):
    search = write_search(tmp_path / "project", code=f"#!/usr/bin/env python\n{PROBLEM}")
    (env := search.parent / "env").mkdir()
    (env / "pyvenv.cfg").touch()
    evoring("init", search, "--out", old := tmp_path / "old.toml")
    (env / "installed_since.py").write_text("VALUE = 1")
    assert not rescores(old, "same.toml")


@pytest.mark.parametrize("path", ['f"sets/set-{k}.txt"', 'Path("sets", "linked", k)'])
def test_so_has_a_change_of_a_file_whose_name_is_filled_in_or_that_lies_behind_a_link(tmp_path, path):
    search = write_search(tmp_path / "project", code=f"{PROBLEM}\ndef rarely(k):\n    return open({path}).read()\n")
    (elsewhere := tmp_path / "elsewhere").mkdir()
    (search.parent / "sets").mkdir()
    (search.parent / "sets" / "linked").symlink_to(elsewhere)
    (changed := elsewhere / "29" if "linked" in path else search.parent / "sets" / "set-29.txt").write_text("1")
    evoring("init", search, "--out", old := tmp_path / "old.toml")
    assert not rescores(old, "same.toml")
    changed.write_text("2")
    assert rescores(old, "changed.toml")
