"""A known figure among others, in what programs write. It is read right or refused, and never misread."""

import csv
import io
import json
import random
from pathlib import Path

import pytest

from evoring.optimize.commands import figures
from evoring.optimize.commands.figures import Figure, Figures
from evoring.optimize.commands.numbers import Unreadable

X = 2.39
SEEDS = range(400)
FOAM = "# Force coefficients\n# dragDir : (1 0 0)\n#\n# Time    \tCd     \tCd(f)   \tCd(r)\tCl\n"
TABLE = "iter Cd Cl\n1 9.5 1.1\n2 2.39 1.2\n"


def read(text, **where):
    """None if it is refused."""
    Path("out").write_bytes(text if isinstance(text, bytes) else text.encode())
    try:
        return Figures({"Cd": Figure(**where)}, ("Cd",)).read(Path(), Path("out")).fitness
    except Unreadable:
        return None


@pytest.mark.parametrize(
    "text",
    [
        "Cd = 9\n\x1b[32mCd = \x1b[1m2.39\x1b[0m\n",
        "Cd: 9\r 50%|##  | Cd: 2.39\r\n",
        "Cd 9\rCd 2.39\nwriting Cd\n",
        "Cd = 9\nConverged...Cd = 2.39.\n",
        "12:00:01 INFO delta Cd = 9\n12:00:01 INFO Cd = 2.39\n",
        "2026-01-01 12:00:01,123 - solver - INFO - Cd = 9\n2026-01-01 12:00:02,123 - solver - WARNING - Cd = 2.39\n",
        "Cd = 9\nstep 20 Cd = 2.39 Cl = 7\n",
        "9/9 [====] - 1s 2ms/step - Cd: 9 - val_Cd: 7\n9/9 [====] - 0s 1s/step - Cd: 2.39 - val_Cd: 7\n",
        "Cd = 2.39\n\u0394Cd = 9\nCl / Cd = 9\nlog(Cd) = 9\nCd(f) = 9\nCd scale = 9\nsaved Cd to disk\n",
        "done (Cd = 2.39)\n",
        "converged, Cd = 2.39 +/- 0.1, 12 steps\n",
        "{'Cd': 9, 'epoch': 1}\n{'Cd': 2.39, 'epoch': 2}\n",
        'loading\n{"Cd": 2.39, "tasks": [{"Cd": 7}]}\ndone\n',
        'INFO {\n "Cd": 2.39,\n "base": {\n  "Cd": 7\n },\n "note": "Cd = 8 }"\n}',
        '{"metrics": {"Cd": 2.39}}',
        '{"message": "Cd = 2.39"}',
        '{"base": {"Cd": 7}, "Cd": 2.39, "t": nan,}',
        FOAM + "1    \t9\t8\t7\t6\n2    \t2.39\t8\t7\t6\n",
        "time [s],Cd,Cl\n1,2.39,1.2\n",
        "time [s]  Cd [-]\n1 2.39\n",
        "step Cd\n(-) (-)\n----\n1 2.39\n----\nelapsed 7 s\n",
        TABLE + "\nrank cpu_s wait_s\n0 7.5 0.25\n",
        "iter Cl Cd\n1 1.0 9.9\n\n" + TABLE,
        "Cd = 9.9\n" + TABLE + "End\n",
        TABLE + "iter Temp Press\n3 300 1\n",
        "iter Cd Cl\n1 9.5 1.1\nWARNING: the mesh is skewed\n2 2.39 1.2\n",
        "# Cd and Cl\n# time Cl Cd\n1 7 2.39\n",
        'step,status,mass,Cd\n1,"ok; converged, 12 steps",0.5,2.39\n',
        'step,Cd,note\n1,2.39,"two\n2,7,lines"\n',
        "step,wall time,Cd,Cl,note\n1,12.5,2.39,1.2,all fine\n",
        "    Cl    Cd  wall time\n0  1.1  9.50        1.5\n1  1.2  2.39        7.5\n",
        "name\tgap\tCd\nwing 7\t\t2.39\n",
        "| step | Cd |\n|---|---|\n| 1 | 2.39 |\n",
        "Cd\n9\n2.39\n",
        "epoch,Cd\ninit,9\n1,7\n2,2.39\n",
        "epoch Cd Cl\ninit 9 1\n1 2.39 1\n",
        "time,Cd\ns,N\n1,9\n2,2.39\n",
        "Cd: 9\nacc: 0.2 / Cd: 2.39\n",
        "Trial 1 Cd = 9\nTrial 2 Cd = 2.39\n",
        "time: 1.2s Cd: 9\ntime: 1.3s Cd: 2.39\n",
        "acc: 10% Cd: 9\nacc: 20% Cd: 2.39\n",
        "lr 0.1 Cd: 9\nlr 1e-2 Cd: 2.39\n",
        "[0]\ttrain:0.9\tCd:9\n[1]\ttrain:0.5\tCd:2.39\n",
    ],
)
def test_ordinary_output_is_read(text):
    assert read(text) == X


@pytest.mark.parametrize(
    "text",
    [
        *(f"Cd = 2.39\n{each} = 7\n" for each in ("delta  Cd", "std. Cd", "Cl - Cd", "top-5 Cd", "top 5 Cd", "L2 Cd")),
        *(f"Cd = 9\n{each}\n" for each in ("Cd is 2.39", "step 5 Cd 2.39 Cl 7", "Cd [-] = 2.39", "Cd,2.39")),
        *(f"Cd = {each}\n" for each in ("2,39", "2 390", "2'390", "2.39 x 10^3", "2.39 E-03", "2 / 39", "2-390")),
        "12:00:01 INFO Cd = 2.39\n12:00:01 INFO delta Cd = 7\n",
        "Cl, Cd = 7, 2.39\n",
        "Evaluating Cd\nnodes 120\n",
        "Cd = 2.39\nwrote Cd\nelapsed 7\n",
        "Cd = 2.39\nCd evaluation done\n7 seconds elapsed\n",
        "epoch,Cd\n1,9\nfinal,2.39\n",
        TABLE + "3r 7 1\n",
        "case Cd Cl\nwing 2.39 1.1\nTime: 12.5 s\n",
        "case Cl Cd\nwing 1.1 2.39\n\nElapsed = 12.5\n",
        "Cl Cd: 7 2.39\n",
        "Cd = 9\nCd, Cl = 2.39 7\n",
        "Cd = 9\nCd ....... 2.39\n",
        "Cd = 2 * 1.195 = 2.39\n",
        "final Cd = 2.39\ndelta Cd = 7\n",
        "Cd 9\nCd diverged\n",
        "Cd: 2.39\nbaseline:\n  Cd: 7\n",
        '{"Cd": 2.39}\n{"baseline": {"Cd": 7}}',
        '{"ours": {"Cd": 2.39}, "theirs": {"Cd": 7}}',
        '{"Cd": 2.39, "t": nan, "base": {"Cd": 7}}',
        "{'Cd': 2.39, 'base': {'Cd': 7}}",
        '{"Cd": 9}\n{"Cd": null}',
        "Cd = 9\nstep Cd Cl\n1 2.39\n",
        "Cd,Cd\n2.39,7\n",
        "step;Cd\n1;2,39\n",
        "step,Cd\n1,2,39\n",
        TABLE + "3 2.1\n",
        TABLE + "3 NaN 1.2\n",
        TABLE + "remeshing the domain\n3 7 1.2\n",
        "name Cd\nwing 9\ntail diverged\n",
    ],
)
def test_what_has_two_readings_is_refused(text):
    assert read(text) is None


@pytest.mark.parametrize(
    ("text", "column", "expected"),
    [
        ('"6"" pipe",0.5,2.39', 3, X),
        ('1,"ok; done",0.5,2.39', 4, X),
        ('1,"two\nlines",2.39', 3, X),
        ("2026-03-01 10:15:00,40,2.39", 3, X),
        ("when, steps, Cd\n2026-03-01 10:15:00, 40, 2.39", 3, X),
        ("a\tb\tc\td\n1\t\t2.39\t7", 3, X),
        ("0.1\t((1 2.39 3) (4 5 6))", 3, X),
        ("iter 5 Cd 2.39, Cl 7", 4, X),
        ("1 2.39 3,5", 2, X),
        ("Schritt\tVerlust\n100\t2,39", 2, None),
        *((each, 2, None) for each in ("100 2,39 3,5", "Cd 2,39", "10 1,234.5", "1\t\t2.39\t7", "step 5, 2.39, 7")),
        ("2,39", 1, None),
        ("1,5\n2,7", 2, 7),
        ("step,Cd\n1,2,39", 2, None),
    ],
)
def test_a_column_is_a_spreadsheets_or_is_refused(text, column, expected):
    assert read(text, column=column) == expected


@pytest.mark.parametrize(
    ("text", "pattern"),
    [
        ("Cd = 2,39", r"= ([\d.]+)"),
        ("Cd = 2.39e-3", r"= ([\d.]+)"),
        ("Cd = -2.39", r"\D*([\d.]+)"),
        ("2.39", r".*(\d+)"),
    ],
)
def test_a_pattern_that_takes_part_of_a_number_is_refused(text, pattern):
    assert read(text, pattern=pattern) is None
    assert read("Cd = 2.39, Cl = 7", pattern=r"Cd = ([\d.]+)") == X


def test_a_pattern_may_take_one_of_several_numbers():
    assert read("Correct: 93/100", pattern=r"Correct: (\d+)") == read("100,93,3", pattern=r"^\d+,(\d+)") == 93


def test_a_long_table_is_read_without_its_middle(monkeypatch):
    monkeypatch.setattr(figures, "NEAR_BYTES", 100)
    rows = "".join(f"{step} 9\n" for step in range(200))
    assert read(f"{rows}step Cd\n{rows}200 2.39\n") == X
    assert read(f"step Cd\n{rows}rank time\n{rows}") != 200
    assert read(json.dumps({"Cd": X, "rows": list(range(200)), "base": {"Cd": 7}}, indent=1)) == X


def number(rng):
    value = rng.choice([rng.uniform(-9, 9), rng.uniform(0, 1e4), rng.lognormvariate(-9, 3), rng.randrange(2000)])
    return format(value, rng.choice(["", ".4f", ".3e", ".6E", "g", "+.5f"]))


def prose(rng):
    lines = ["", "End", "Reading the mesh", "Done in 3 s", "ExecutionTime = 4.1 s", "WARNING: slow; see solver.log"]
    return rng.choices(lines, k=rng.randrange(3))


def log(rng, figure):
    """Each of these gives its text, and whether that is ordinary, so that it must be read."""
    prefix = rng.choice(["", "  ", "12:00:0{} INFO ", "[rank {}] ", "step {}: ", "iter {} ", "Cl = 1.{}, ", "solver "])
    form = rng.choice(["Cd = {}", "Cd={}", "Cd: {} mm", "Cd    = {}; Cm = 3", "\x1b[1;32mCd\x1b[0m = {}"])
    lines = [prefix.format(at) + form.format(each) for at, each in enumerate([number(rng), number(rng), figure])]
    others = [rng.choice(["Cl/Cd", "old_Cd", "Cd2", "Cd(f)", "\u0394Cd", "Cl * Cd", "wing.Cd"]) for _ in range(2)]
    rivals = rng.choices(["delta Cd", "max.  Cd", "L2 Cd", "Cl - Cd", "95% Cd", "(mean) Cd"], k=rng.random() < 0.3)
    lines += [f"{prefix.format(3)}{each} = {number(rng)}" for each in (*others, *rivals)]
    return rng.choice(["\n", "\r\n", "\r"]).join([*prose(rng), *lines, *prose(rng)]), not rivals


def columns(rng, figure, texts, headings):
    heads = rng.sample(["Cl", "Cd(f)", "Cd_max", "Cl/Cd", "mass", *headings], rng.randrange(4))
    heads.insert(at := rng.randrange(len(heads) + 1), "Cd")
    kinds = [rng.random() < 0.3 and each != "Cd" and texts for each in heads]
    rows = [[rng.choice(each) if each else number(rng) for each in kinds] for _ in range(rng.randint(1, 4))]
    rows[-1][at] = figure
    return [["step", *heads], *([str(step), *row] for step, row in enumerate(rows, 1))], at + 2


def table(rng, figure):
    is_odd = rng.random() < 0.3
    rows, _ = columns(rng, figure, ["ok", "all fine"][: 1 + is_odd], ["wall time", "t [s]"] * is_odd)
    width, gap = rng.choice([0, 26]), rng.choice([" ", "  ", "\t", " | "])
    lines = [gap.join(each.rjust(width) for each in row) for row in rows]
    lines[0] = rng.choice(["", "# "]) + lines[0]
    earlier = rng.choice([[], ["Cd = 9.9"], ["Cl Cd step", "7 8 9", ""]])
    later = rng.choice([[], ["", " ".join("abcde"[: len(rows[0])]), " ".join("0" * len(rows[0]))]])
    return "\n".join([*prose(rng), *earlier, *lines, *later, *prose(rng)]), not is_odd


def written_as_csv(rng, figure):
    texts = ["ok; done, 3 steps", '6" pipe', "2026-03-01 10:15", "", "a\n1,2,3", "wing 7", "1,5"]
    rows, column = columns(rng, figure, texts, ["wall time", "t [s]", "a, b", "delta Cd"])
    quoting = rng.choice([csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
    csv.writer(text := io.StringIO(), delimiter=rng.choice(",,;\t"), quoting=quoting).writerows(rows)
    return text.getvalue(), column


def document(rng, figure):
    items = [("Cl", 1), ("base", {"Cd": 7}), ("runs", [{"Cd": 8}]), ("note", 'Cd = 9 "}'), ("Cd", float(figure))]
    items = rng.sample(items, len(items))
    text = json.dumps(dict(items), indent=rng.choice([None, 2]))
    is_valid = rng.random() < 0.8
    text = text if is_valid else rng.choice([repr(dict(items[::-1]) | {"note": 0}), text[:-1].rstrip() + ",}"])
    earlier = rng.choice([[], ['{"Cd": 6}'], ["Cd = 5"]])
    return "\n".join([*prose(rng), *earlier, rng.choice(["", "INFO "]) + text, *prose(rng)]), is_valid


@pytest.mark.parametrize("write", [log, table, lambda *given: (written_as_csv(*given)[0], True), document])
def test_a_figure_among_others_is_never_misread(write):
    for rng in map(random.Random, SEEDS):
        text, is_ordinary = write(rng, figure := number(rng))
        assert read(text) in (float(figure), *[None] * (not is_ordinary)), text


def test_a_cell_of_a_csv_file_is_found_by_its_column():
    for rng in map(random.Random, SEEDS):
        text, column = written_as_csv(rng, figure := number(rng))
        assert read(text, column=column) == float(figure), text


def test_damaged_output_gives_a_number_or_a_refusal():
    pieces = [*'\n\r\t ",;|#%{}[]():=-.\\\0\x1b', "Cd", '"Cd":', "1", "\xff", "e999"]
    for rng in map(random.Random, SEEDS):
        text = list(rng.choice([log, table, written_as_csv, document])(rng, "1")[0])
        for _ in range(rng.randint(1, 12)):
            text[(at := rng.randrange(len(text) + 1)) : at + rng.randrange(9)] = rng.choices(pieces, k=rng.randrange(3))
        for where in ({}, {"column": 2}):
            assert isinstance(read("".join(text).encode("latin-1", "replace"), **where), float | None)
