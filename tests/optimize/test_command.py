"""`evoring.Command`, called plainly and through `minimize`."""

import os
import shutil
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

import evoring
from evoring import Choice, Command, Float
from evoring.evaluate.project import snapshot
from evoring.evaluate.project.plan import VARIABLE
from evoring.evaluate.project.workspace import Workspace
from evoring.launch.creation import create_run
from evoring.model.errors import EvoringError, InvalidInput
from evoring.model.search import ProblemSettings, Search
from evoring.optimize.commands import program
from evoring.optimize.resuming.fingerprint import Fingerprint

ODD = ["a b", "$(touch {0})", "`touch {0}`", "'; touch {0}; '", '"; touch {0}; "', "x\ntouch {0}", "", "{{n}}", "*"]


@pytest.fixture(autouse=True)
def own_places(tmp_path, monkeypatch):
    (tmp_path / "tmp").mkdir()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("TMPDIR", str(tmp_path / "tmp"))
    monkeypatch.setattr("tempfile.tempdir", None)


def write(**files):
    for name, content in files.items():
        (path := Path("case", name)).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        path.chmod(0o755 if path.read_bytes().startswith(b"#!") else 0o444)


def copy_for(values, inputs=(), **options):
    command = Command(f"cp -a . {Path.cwd()}/seen; echo 1", "case", **options)
    command.program(
        dict.fromkeys(values, Choice([0])) | {k: Choice([v]) for k, v in values.items()}, ProblemSettings(inputs=inputs)
    )(values)
    return Path("seen")


def read(content, result="out", objectives=()):
    write(data=content)
    settings = ProblemSettings(objectives=dict.fromkeys(objectives, "minimize"))
    return Command("cp data out; cat data # {x}", "case", result).program({"x": Float(0, 1)}, settings)({"x": 0})


def test_only_the_parameters_are_filled_in_and_all_other_bytes_stay():
    write(
        deck=b"\xef\xbb\xbfU { v {x}; } ${x} ${{x}} {y} {{ x }} {{x}*2}\r\n\xe9 [{x:8.2E}] {n:3d} {m.E} {v} {v.1} {on}"
    )
    values = {"x": 0.1 + 0.2, "n": 7, "m": {"E": 2e9}, "v": [1, 2.5], "on": True}
    x = b"0.30000000000000004"
    assert (copy_for(values) / "deck").read_bytes() == (
        b"\xef\xbb\xbfU { v %b; } ${x} ${{x}} {y} %b {%b*2}\r\n\xe9 [3.00E-01]   7 2000000000.0 1 2.5 2.5 true"
        % (x, x, x)
    )


def test_a_copy_has_programs_links_large_files_and_times_but_no_old_result():
    mesh = b"\0{x}" + os.urandom(2_000_000)
    write(**{"run": "#!/bin/sh\necho {x}", "0/mesh": mesh, "long": "." * 2_000_000 + "{x}", ".git/HEAD": ""})
    for name in ("shared", "loose"):
        Path(name).write_text(name)
        Path("case", name).symlink_to(f"../{name}")
    Path("case/empty").mkdir()
    Path("case/inner").symlink_to(Path("case/0").absolute())
    os.utime("case/0/mesh", (1000, 1000))
    seen = copy_for({"x": 5}, inputs=("case/shared",))
    assert sorted(os.listdir(seen)) == ["0", "empty", "inner", "long", "loose", "run", "shared"]
    assert subprocess.check_output(seen / "run") == b"5\n" and (seen / "long").read_text().endswith(".5")
    assert (seen / "0/mesh").read_bytes() == mesh and (seen / "0/mesh").stat().st_mtime == 1000
    assert os.readlink(seen / "inner") == "0" and os.readlink(seen / "shared") == str(Path("shared").resolve())
    assert not (seen / "loose").is_symlink() and (seen / "loose").read_text() == "loose"
    write(out="1.0")
    with pytest.raises(EvoringError, match=r"wrote no file \./out"):
        Command("true", "case", "./out")({"x": 0})


@pytest.mark.parametrize("line", ["./show {t} && true", './show "{t}"', "./show '{t}'", ["./show", "{t}"]])
def test_text_is_one_argument_whatever_it_holds(tmp_path, line):
    write(show=f'#!/bin/sh\nprintf %s "$1" > {tmp_path}/got; echo $#')
    for text in (each.format(tmp_path / "ran") for each in ODD):
        assert Command(line, "case")({"t": text, "n": 1}).fitness == 1
        assert Path("got").read_text() == text
    assert not Path("ran").exists()


@pytest.mark.parametrize(
    "line", ["sh -c 'echo {t}'", 'sh -c "echo {t}"', "sh <<E\necho {t}\nE", ["bash", "-lc", "echo {t}"], "./run"]
)
def test_text_that_a_shell_would_parse_is_refused_before_the_search(line):
    write(run="#!/bin/sh\necho {t}" if line == "./run" else "")
    with pytest.raises(InvalidInput, match="could run as code"):
        evoring.minimize(Command(line, "case"), {"t": Choice(["1", "2", "3; echo 4"])}, evaluations=1)
    assert Command(line, "case")({"t": "7"}).fitness == 7


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("1.5D+02\n", 150),
        (" -0.15-100", -0.15e-100),
        ("step 1\nstep 2\n.5\n\n# done\n", 0.5),
        (b"\xef\xbb\xbf2\r\n", 2),
        ("fitness = 3\r\n".encode("utf-16"), 3),
        ("fitness = 9\nold_fitness = 8\n fitness=4 dB\nthe end 5\n", 4),
        ('{"a":1,"fitness":6,"b":2}', 6),
        ("7e0 fitness\n", 7),
        ("fitness 8\n", 8),
        ("# Time\tfitness\tother\n1 5 0\n2 9 0\n", 9),
        ("fitness = 1\nmass/fitness = 30\nmass * fitness: 7\n", 1),
        ("delta fitness = 30\nstep 2 fitness = 1\nfinal fitness = 1\n", 1),
        ("initial fitness = 30\nfinal fitness = 1\n", 1),
        ('{"fitness": 1, "baseline": {"fitness": 2, "error": NaN}}', 1),
        ('{"fitness": 2}\n{"fitness": 1}\n', 1),
        (',name,gap,fitness\n0,"wing 7, left",,1\n', 1),
    ],
)
def test_a_result_as_programs_write_it(content, expected):
    assert read(content).fitness == read_again("stdout").fitness == expected


def read_again(result, objectives=()):
    content = Path("case/data").read_bytes()
    shutil.rmtree("case")
    return read(content, result, objectives)


@pytest.mark.parametrize(
    ("content", "reason"),
    [
        ("", "it is empty"),
        ("1\n2 3\n", "its last line is '2 3'"),
        ("1\nNaN\n", "as 'NaN'"),
        ("fitness = 1\nfitness = *****\n", r"as '\*+'"),
        ("fitness = 1\nfitness =\n2", "no line `fitness = NUMBER`"),
        ("fitness = 1,5", "as '1,5'"),
        ("fitness = 10k", "as '10k'"),
        ("1e999", "no finite number"),
        ("fitness = 1\ndelta fitness = 30\n", "both `fitness` and, later, `delta fitness`"),
    ],
)
def test_an_unreadable_result_says_why_and_no_earlier_one_stands_in(content, reason):
    with pytest.raises(EvoringError, match=reason):
        read(content)


@pytest.mark.parametrize("line", [",2,3", '"wing 7",2,3', "1,5;2;3,5", "1, (2, 3)"])
def test_empty_and_quoted_cells_and_decimal_commas_shift_no_column(line):
    assert read(line, {"fitness": {"column": 2}}).fitness == 2


@pytest.mark.parametrize(("line", "reason"), [("1,,3", "no column 2"), ("1;2,5", "as '2,5'"), ('1,"2,5"', "as '2,5'")])
def test_no_neighbour_stands_in_for_a_cell(line, reason):
    with pytest.raises(EvoringError, match=reason):
        read(line, {"fitness": {"column": 2}})


def test_objectives_constraints_and_metrics():
    assert read("lift,drag\n1,2\n", objectives=("drag", "lift")).fitness == [2, 1]
    table = {
        "drag": {"file": "out", "column": 2},
        "lift": {"label": "lift", "at_least": 1.5},
        "first": {"pattern": r"^(\d),", "at_most": 0.75},
    }
    assert read_again(table, ("drag", "lift")) == evoring.Result([2, 1], metrics={"first": 1}, violation=0.75)


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        ({"template": "nowhere"}, "does not exist"),
        ({"template": "."}, "a folder of its own"),
        ({"command": "echo {X}"}, "has {x}"),
        ({"command": "echo {x:3d}"}, "does not fit"),
        ({"command": "echo {x.y}"}, "has no y"),
        ({"command": []}, "command"),
        ({"result": "../out"}, "all would share it"),
        ({"result": {"a": {}, "b": {}}}, "where to find fitness"),
        ({"result": {"a": {"pattern": "a"}}}, "one group"),
        ({"result": {"a": {"colum": 1}}}, "colum"),
        ({"template": "case"}, "Python's own"),
    ],
)
def test_a_mistake_is_refused_before_the_search(options, reason):
    write(**{"post.py": 'print(f"{x}")'})
    with pytest.raises(InvalidInput, match=reason):
        evoring.minimize(Command(**{"command": "echo {x}", **options}), {"x": Float(0, 1)}, evaluations=1)
    assert not Path("runs").exists()


def test_a_value_that_would_shift_fixed_columns_is_refused():
    assert Command("echo {x:1.3e}")({"x": -123}).fitness == -123
    with pytest.raises(InvalidInput, match=r"-123\.00 takes 7 columns"):
        Command("echo {x:6.2f}")({"x": -123})


def test_a_script_from_windows_is_named():
    write(run="#!/bin/sh\r\necho 1\r\n")
    with pytest.raises(EvoringError, match="The script run has Windows line endings"):
        Command("./run", "case")({})


@pytest.mark.parametrize("line", ["./run", ["./run"]])
def test_a_program_that_may_not_run_points_to_the_temporary_folder(line):
    write(run="echo 1")
    with pytest.raises(EvoringError, match="not executable, or TMPDIR is mounted with noexec"):
        Command(line, "case")({})


def test_minimize_shows_the_cause_of_a_failure(capfd):
    command = Command("[ {n} -lt 9 ] && echo 1")
    evoring.minimize(command, {"n": evoring.Int(0, 12)}, evaluations=3, workers=1, points=[{"n": n} for n in (0, 9, 1)])
    assert "only counted.\nthe command exited with status 1\nIts folder is " in capfd.readouterr().err


def test_the_last_failed_folders_are_kept_and_those_of_a_power_cut_are_removed(tmp_path):
    command = Command("echo {x} > solver.log; echo $TMPDIR; exit 3")
    for x in range(8):
        with pytest.raises(
            EvoringError, match=rf"status 3\nIts last output:\n.*\nThe end of solver.log:\n> {x}\nIts folder is "
        ) as failure:
            command({"x": x})
    kept = sorted((tmp_path / "cache/evoring/failed").iterdir())
    assert [(each / "solver.log").read_text() for each in kept] == [f"{x}\n" for x in range(3, 8)]
    assert str(kept[-1]) in str(failure.value) and not os.listdir("tmp")
    Path((kept[-1] / "evoring-stdout.txt").read_text().strip(), "work").mkdir(parents=True)
    assert Command("ls $TMPDIR/.. | wc -l")({}).fitness == 1


def test_minimize_keeps_to_the_template_of_its_call_and_takes_an_edit_for_another_function(tmp_path):
    run = f"#!/bin/sh\necho {{x}} $(head -c1 large); echo 1 > new; mv -f new {tmp_path}/case/large"
    write(large="0" * 2_000_000, run=run)
    command, space = Command("./run", "case", {"fitness": {"column": 1}, "k": {"column": 2}}), {"x": Float(0, 1)}
    search = evoring.minimize(command, space, evaluations=10, workers=2)
    assert [(each.fitness, each.metrics) for each in search.top] == [(e.structure["x"], {"k": 0}) for e in search.top]
    assert search.failures == 0 and not os.listdir("tmp")
    with pytest.raises(InvalidInput, match="function"):
        evoring.minimize(command, space, evaluations=20, dir=search.dir)


def test_a_failed_program_costs_no_worker_unless_a_function_has_called_it(tmp_path):
    command, space = Command(f"echo $PPID >> {tmp_path}/workers; [ {{n}} -lt 9 ] && echo 1"), {"n": evoring.Int(0, 12)}
    options = {
        "evaluations": 6,
        "workers": 1,
        "points": [{"n": n} for n in (0, 9, 1, 10, 2, 3)],
        "outputs": ["workers"],
    }
    counts = []
    for function in (command, lambda p: command(p)):
        assert evoring.minimize(function, space, **options).failures == 2
        counts.append(len(set(Path("workers").read_text().split())))
        Path("workers").unlink()
    assert counts[0] + 2 <= counts[1]


def test_a_refusal_shows_the_lines_and_names_the_remedy():
    with pytest.raises(EvoringError, match=r"(?s)with a `pattern`.*The lines:\n> fitness = 1\n> std. fitness = 2\n"):
        read("fitness = 1\nmore\nstd. fitness = 2\n")


@pytest.mark.parametrize("content", ["MARKED here", "MARKED", "fitness = MARKED", "fitness = 1\nMARKED fitness = 2"])
def test_a_refusal_has_output_only_in_its_quoted_lines(content):
    with pytest.raises(EvoringError, match="MARKED") as refusal:
        read(content)
    assert all(line.startswith("> ") for line in str(refusal.value).split("\n") if "MARKED" in line)


def test_output_that_comes_after_the_commands_end_counts(monkeypatch):
    monkeypatch.setattr(program, "QUIET_S", 60)
    after_the_end = "(while kill -0 $$ 2> /dev/null; do :; done; {}) &"
    assert Command(after_the_end.format("echo 2") + " echo 1")({}).fitness == 2
    monkeypatch.setattr(program, "LINGER_S", 0)
    with pytest.raises(EvoringError, match="still printed"):
        Command(after_the_end.format("while echo 2; do :; done"))({})


def test_a_writer_that_is_busy_is_waited_for_however_long_it_is_quiet(monkeypatch):
    monkeypatch.setattr(program, "QUIET_S", 0)
    monkeypatch.setattr(program, "LINGER_S", 600)
    assert Command("(i=0; while [ $i -lt 300000 ]; do i=$((i + 1)); done; echo 2) & echo 1")({}).fitness == 2


def test_any_format_of_pythons_is_filled_in():
    write(deck="[{x:6}|{x:<6}|{x:.2}|{x:#.3g}|{n:,}|{{ n:*^6 }}|{x: y}|{n:red}|{m.lr}]")
    seen = copy_for({"x": 0.125, "n": 1234, "m.lr": 5}) / "deck"
    assert seen.read_text() == "[ 0.125|0.125 |0.12|0.125|1,234|*1234*|{x: y}|{n:red}|5]"
    assert Command("echo {m} {m.lr} | cut -c3")({"m": 1, "m.lr": 2}).fitness == 2
    with pytest.raises(InvalidInput, match="or a table of the file's own"):
        Command("echo '{x: 1}'")({"x": 2})


@pytest.mark.parametrize(
    ("line", "count"),
    [
        ('echo "fitness = $(./count "{t}")"', 1),
        ("echo \"fitness = $(./count {t} '{t}')\"", 2),
        ("# it's a comment\n./count '\\' {t} a{t}", 3),
        ("./count {all}", 3),
        ('./count "{all}"', 1),
    ],
)
def test_the_number_of_arguments_does_not_depend_on_their_text(line, count):
    write(count="#!/bin/sh\necho $#")
    for text in ("oak", "cast iron", "*", ""):
        assert Command(line, "case")({"t": text, "all": ["steel", text, "oak"]}).fitness == count


@pytest.mark.parametrize(
    ("line", "name"),
    [
        ("sh Allrun", "Allrun"),
        ("bash job.slurm", "job.slurm"),
        ("make -s", "Makefile"),
        (". ./job.txt", "job.txt"),
        ("cat job | sh", "job"),
        ('cd .; . "$(dirname "$0")"/job.txt', "job.txt"),
        ("if true; then ./job.txt; fi", "job.txt"),
        (["bash", "-ce", "echo {t}"], ""),
        (["bash", "-ce", "{t}"], ""),
        (["awk", "BEGIN { print {t} }"], ""),
        ("eval echo {t}", ""),
        ('sh -c "{t}"', ""),
        ("echo `echo {t}`", ""),
        ("echo $(( {t} ))", ""),
    ],
)
def test_text_is_refused_wherever_it_may_be_run(line, name):
    write(**{name or "empty": "echo {t}" * bool(name)})
    with pytest.raises(InvalidInput, match="could run as code"):
        Command(line, "case").program({"t": Choice(["1", "3; echo 4"])}, ProblemSettings())


@pytest.mark.parametrize("line", ["echo eval ssh {t} | grep . in.txt", ["echo", "--mode", "eval", "{t}"]])
def test_an_argument_that_is_named_like_a_shells_command_is_none(line):
    write(**{"in.txt": "{t}"})
    assert Command(line, "case").program({"t": Choice(["a; b"])}, ProblemSettings())


def test_data_takes_any_text_and_a_file_of_no_known_kind_takes_words():
    write(**{"fvSchemes": "{scheme}", "in.json": "{t}"})
    seen = copy_for({"scheme": "Gauss linear grad(U)", "t": "a; $b"})
    assert [(seen / name).read_text() for name in ("fvSchemes", "in.json")] == ["Gauss linear grad(U)", "a; $b"]


@pytest.mark.parametrize("result", ["latest/out", "link"])
def test_an_old_result_behind_a_link_is_left_out(result):
    write(**{"run/out": "1"})
    Path("case/latest").symlink_to("run")
    Path("case/link").symlink_to("run/out")
    with pytest.raises(EvoringError, match="wrote no file"):
        Command("true", "case", result)({})
    assert Command("echo 2 > run/out", "case", result)({}).fitness == 2


def test_a_submitted_number_gets_its_parameters_type():
    space = {"r": {"float": [1, 8]}, "n": {"int": [1, 8]}, "s": {"float": [0, 8], "step": 0.5}}
    (command := Command("[ {r},{n},{s} = 4.0,2,3.0 ] && echo 1", space=space)).use_settings(ProblemSettings())
    assert command.evaluate({"r": 4, "n": 2.0, "s": 3}, []).fitness == 1


def test_a_template_keeps_its_times_but_they_are_no_part_of_the_function():
    write(mesh="")
    command, space = Command("stat -c %Y mesh # {x}", "case"), {"x": Float(0, 1)}
    programs = []
    for time in (1000, 2000):
        os.utime("case/mesh", (time, time))
        programs.append(command.program(space, ProblemSettings(factory="evoring.optimize.x")))
    assert [each({"x": 0}).fitness for each in programs] == [1000, 2000]
    assert Fingerprint(programs[0], {}).prints.sure == Fingerprint(programs[1], {}).prints.sure


def test_a_machine_that_has_fetched_a_template_has_its_times(tmp_path, monkeypatch):
    write(mesh="")
    os.utime("case/mesh", (1000, 1000))
    settings = ProblemSettings(factory="evoring:Command", directory="case/..", ignore=("tmp", "cache"))
    run = snapshot.with_snapshot(create_run(Search(problem=settings), 1, {}))
    os.utime("case/mesh")
    with closing(Workspace(run)) as workspace:
        monkeypatch.setenv(VARIABLE, workspace.environment[VARIABLE])
        assert Command("stat -c %Y mesh", "case")({}).fitness == 1000


def test_a_command_is_the_same_function_in_every_process():
    code = "from evoring.optimize.commands.placeholders import Placeholders as P; print(vars(P('abcdef')))"
    run = [sys.executable, "-c", code]
    assert len({subprocess.check_output(run, env=os.environ | {"PYTHONHASHSEED": each}) for each in "12"}) == 1
