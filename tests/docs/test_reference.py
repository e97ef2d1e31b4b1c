"""What the manual names exists, and its reference leaves out no setting and no request."""

import re
import shlex
import tomllib

import msgspec
import pytest
from cyclopts import CycloptsError

from evoring.cli.app import app
from evoring.client import Client
from evoring.model.search import Search
from evoring.web import routes
from tests.docs.reader import PAGES, ROOT, blocks

REFERENCE = (ROOT / "docs" / "reference.md").read_text()


def options_of(words):
    chain, apps, _ = app.parse_commands([word for word in words if not word.startswith("-")])
    assert chain, f"no command {words[0]}"
    arguments = apps[-1].assemble_argument_collection() if apps[-1].default_command else []
    return {"--help", *(name for argument in arguments for name in argument.names)}


@pytest.mark.parametrize("page", [*PAGES, ROOT / "CHANGELOG.md"], ids=lambda page: page.name)
def test_the_commands_and_options_in_the_text_exist(page):
    commands = {name for name in app if not name.startswith("-")}
    anywhere = {option for name in [*commands, "data check"] for option in options_of(name.split())}
    for span in re.findall(r"(?<!`)`([^`\n]+)`(?!`)", page.read_text()):
        words = span.removeprefix("evoring ").split()
        named = {word for word in words if re.fullmatch(r"--[a-z-]+", word)}
        if words[0] in commands or (span.startswith("evoring ") and words[0].isalpha() and words[0].islower()):
            assert named <= options_of(words), span
        elif words[0].startswith("--") and page.name != "performance.md":  # which also has the studies' options
            assert named <= anywhere, span


def test_the_commands_that_are_not_run_are_parsed():
    texts = [block.text for page in PAGES for block in blocks(page) if block.language == "console"]
    commands = re.findall(r"^\$ (?:.* )?evoring (.*)", "".join(texts), flags=re.MULTILINE)
    assert commands
    for command in commands:
        app.parse_args(shlex.split(command, comments=True), exit_on_error=False)
    with pytest.raises(CycloptsError):
        app.parse_args(["status", "--wrong"], exit_on_error=False)


def test_the_search_files_are_valid():
    for block in (block for page in PAGES for block in blocks(page) if block.language == "toml"):
        msgspec.convert(tomllib.loads(block.text), Search)


def test_every_setting_is_listed_with_its_default():
    rows = re.findall(r"^\| (`\w+\.\w+`[^|]*)\|([^|]*)\|", REFERENCE.partition("## The run file")[0], re.MULTILINE)
    listed = {key: default.strip(" `") for keys, default in rows for key in re.findall(r"`(.*?)`", keys)}
    sections = msgspec.structs.asdict(Search()).items()
    real = {f"{name}.{key}": value for name, each in sections for key, value in msgspec.structs.asdict(each).items()}
    assert listed.keys() == real.keys()
    values = {key: tomllib.loads(f"x = {text}")["x"] for key, text in listed.items() if text and " " not in text}
    assert values
    assert values == {key: real[key] for key in values}


def test_every_request_is_listed_with_a_method_of_the_client():
    with open(routes.__file__) as source:
        table = re.findall(r'"(/v1/\S+)": \{(.*)\}', source.read())
    served = {(method, path) for path, methods in table for method in re.findall(r'"([A-Z]+)":', methods)}
    listed = re.findall(r"`([A-Z]+) (/v1/[^`?]+)", REFERENCE)
    assert {(method, re.sub(r"/(ID|I)\b", "/*", path)) for method, path in listed} == served
    names = re.findall(r"\w+", " ".join(re.findall(r"^\| `[A-Z]+ /v1/[^|]*\|([^|]*)\|", REFERENCE, re.MULTILINE)))
    assert [name for name in names if not hasattr(Client, name)] == []


def test_the_files_that_the_architecture_names_exist():
    names = re.findall(r"`([\w/]+\.py)`", (ROOT / "docs" / "architecture.md").read_text())
    folders = [ROOT, ROOT / "src" / "evoring", ROOT / "src" / "evoring" / "peer"]
    assert [name for name in names if not any((folder / name).exists() for folder in folders)] == []
