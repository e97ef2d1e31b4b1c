import shutil
import stat
from typing import Literal

import msgspec
import pytest

from evoring.launch.creation import create_run
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run, load_search, load_toml, write_run

SEARCH = """\
[problem]
factory = "mine:Problem"
direction = "minimize"
[problem.options]
name = "Zürich"
[islands]
count = 2
[stop]
evaluations = 1_000
target_fitness = 0
"""


def saved(tmp_path, content, name="search.toml"):
    path = tmp_path / name
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return path


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
def test_a_file_reads_the_same_however_an_editor_saved_it(tmp_path, encoding, line_end):
    search = load_search(saved(tmp_path, SEARCH.replace("\n", line_end).encode(encoding)))
    assert search.problem.options == {"name": "Zürich"}
    assert (search.islands.count, search.stop.evaluations, search.stop.target_fitness) == (2, 1000, 0.0)


@pytest.mark.parametrize(
    ("content", "words"),
    [
        ("[islands]\npopulaton = 3", ["islands.populaton", "nearest valid key is islands.population"]),
        ("[island]\ncount = 3", ['"island"', "nearest valid key is islands"]),
        ("[stop]\npopulation = 3", ["stop.population", "islands.population"]),
        ('[problem]\ndata = "logs"', ["problem.data", "under [problem.options]"]),
        ('[problem]\nfactory = "hill.py:Hill"', ['"hill:Hill"']),
        ("[problem]\nfactory = hill:Hill", ["line 2", "in quotes"]),
        ("[problem]\nfactory = \u201chill:Hill\u201d", ["line 2", "left double quotation mark"]),
        ("[islands]\ncount =\u00a03", ["line 2", "no-break space"]),
        ("```toml\n[islands]\n```", ["Delete the ```"]),
        ("evaluations = 3", ["stop.evaluations"]),
        ('[problem]\ndirection = "minimise"', ["problem.direction", 'nearest valid value is "minimize"']),
        ("[islands]\ncount = 0", ["islands.count", "nearest valid value is 1"]),
        ('[islands]\ncount = "4"', ["islands.count", "nearest valid value is 4"]),
        ("[archive]\ncopies = 50", ["archive.copies", "nearest valid value is 9"]),
        ("[stop]\nevaluations = 1e6", ["stop.evaluations", "nearest valid value is 1000000"]),
        ("[stop]\nduration_s = -1", ["stop.duration_s", "above 0"]),
        ("[stop]\ntarget_fitness = nan", ["stop.target_fitness", "a number"]),
        ("[stop]\nevaluations = inf", ["stop.evaluations", "a whole number"]),
        ("islands = 4", ["islands", "a table"]),
        ("[problem]\nfactory = 3", ["problem.factory", "text in quotes"]),
        ('[problem]\nfactory = "mine.Problem"', ["problem.factory", "module:Name"]),
        ('[problem]\ndirectory = "nowhere"', ["problem.directory", "not a folder"]),
        ("[islands]\ncount = 1000\npopulation = 1000", ["islands.count", "islands.population", "200000"]),
        ("[stop]\n\nevaluations = ", ["not valid TOML"]),
        ("a = " + "[" * 5000, ["nested too deeply"]),
        ("# ok\n# Zürich".encode("latin-1"), ["line 2", "UTF-8"]),
    ],
    ids=lambda value: str(value)[:30],
)
def test_a_mistake_is_named_with_the_nearest_valid_choice(tmp_path, content, words):
    with pytest.raises(InvalidInput) as refusal:
        load_search(saved(tmp_path, content))
    for word in ["search.toml", *words]:
        assert word in str(refusal.value)


class Crash(msgspec.Struct, tag="crash", tag_field="kind", forbid_unknown_fields=True):
    disk: Literal["intact", "empty"] = "intact"


class Pause(msgspec.Struct, tag="pause", tag_field="kind", forbid_unknown_fields=True):
    for_s: float


class Faults(msgspec.Struct):
    faults: list[Crash | Pause]


@pytest.mark.parametrize(
    ("fault", "advice"),
    [
        ('kind = "crsh"', 'faults[0].kind cannot be "crsh": the nearest valid value is "crash"'),
        ('kind = "crash"\ndisk = "emty"', 'the nearest valid value is "empty"'),
        ('kind = "pause"\nfor = 1', "the nearest valid key is faults[0].for_s"),
        ('kind = "pause"', "faults[0].for_s is missing"),
    ],
)
def test_mistakes_are_found_inside_lists_of_tagged_tables(tmp_path, fault, advice):
    with pytest.raises(InvalidInput) as refusal:
        load_toml(saved(tmp_path, f"[[faults]]\n{fault}"), Faults)
    assert advice in str(refusal.value)


@pytest.fixture
def run(tmp_path):
    return create_run(load_search(saved(tmp_path, SEARCH)), 5, {"version": "1"})


def test_a_run_file_is_private_complete_and_never_overwritten(tmp_path, run):
    path = tmp_path / "run.toml"
    write_run(run, path)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    other = create_run(run, 5, {})
    assert not {run.run_id, run.secret, run.api_token} & {other.run_id, other.secret, other.api_token}
    for update in (False, True):
        with pytest.raises(InvalidInput, match="never overwritten"):
            write_run(other, path, update=update)
    assert load_run(path) == run
    assert sorted(each.name for each in tmp_path.iterdir()) == ["run.toml", "search.toml"]


def test_the_problems_folder_follows_a_run_file_to_another_machine(tmp_path):
    project = tmp_path / "project"
    project.mkdir()
    run = create_run(load_search(saved(project, SEARCH)), 1, {})
    write_run(run, project / "run.toml")
    write_run(run, tmp_path / "above.toml")
    (tmp_path / "apart").mkdir()
    write_run(run, tmp_path / "apart/run.toml")
    assert load_run(tmp_path / "above.toml").problem.directory == str(project)
    assert load_run(tmp_path / "apart/run.toml").problem.directory == str(project)

    shutil.move(project, tmp_path / "moved")
    assert load_run(tmp_path / "moved/run.toml").problem.directory == str(tmp_path / "moved")
    assert load_run(tmp_path / "apart/run.toml").problem.directory == str(tmp_path / "apart")


def test_files_of_the_wrong_kind_or_format_are_named(tmp_path, run):
    write_run(run, path := tmp_path / "run.toml")
    with pytest.raises(InvalidInput, match="is a run file"):
        load_search(path)
    with pytest.raises(InvalidInput, match="evoring init"):
        load_run(tmp_path / "search.toml")
    with pytest.raises(InvalidInput, match="has format 8"):
        load_run(saved(tmp_path, path.read_text().replace("format = 7", "format = 8\nnew = 1"), "newer.toml"))
    with pytest.raises(InvalidInput, match="No such file"):
        load_run(tmp_path / "absent.toml")


@pytest.mark.parametrize("key", ["secret", "api_token"])
def test_a_refusal_never_shows_a_key(tmp_path, run, key):
    write_run(run, path := tmp_path / "run.toml")
    value = getattr(run, key)
    with pytest.raises(InvalidInput, match=key) as refusal:
        load_run(saved(tmp_path, path.read_text().replace(f'"{value}"', f'["{value}"]'), "wrong.toml"))
    assert value[:16] not in str(refusal.value)


def test_a_rings_folder_in_place_of_a_file_points_to_the_flag(tmp_path):
    saved(tmp_path, SEARCH, "run.toml")
    with pytest.raises(InvalidInput, match="--dir"):
        load_run(tmp_path)
