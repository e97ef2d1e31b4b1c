"""Every link in a page, and every page that a comment or a message names, leads somewhere."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
FOLDERS = ["blackbox", "deploy", "docs", "examples", "journal", "src", "studies", "tests"]
TEXT = {".md", ".py", ".toml", ".sh", ".yml", ".yaml", ".service", ".sbatch", ".js", ".html"}
FILES = [*ROOT.glob("*.md"), *(path for top in FOLDERS for path in (ROOT / top).rglob("*") if path.suffix in TEXT)]

LINK = re.compile(r"\]\((?!\w+://)([^)\s]+)\)")
MENTION = re.compile(r"(?<![\w/.-])(?:docs|journal|src|blackbox|tests)/[\w/-]+\.md(?:#[\w-]+)?")


def prose(page):
    return re.sub(r"^```.*?^```$", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors(page):
    """As GitHub derives them from the headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", LINK.sub("", heading)).lower().replace(" ", "-") for heading in headings}


def resolves(target, source, folder):
    name, _, anchor = target.partition("#")
    path = folder / name if name else source
    return path.exists() and (not anchor or anchor in anchors(path))


def dead_ends(source):
    links = LINK.findall(re.sub(r"`[^`\n]*`", "", prose(source))) if source.suffix == ".md" else []
    dead = [link for link in links if not resolves(link, source, source.parent)]
    return dead + [name for name in MENTION.findall(source.read_text()) if not resolves(name, source, ROOT)]


def test_every_link_resolves():
    assert ROOT / "docs" / "guarantees.md" in FILES
    assert {str(path.relative_to(ROOT)): dead for path in FILES if (dead := dead_ends(path))} == {}


@pytest.mark.parametrize("text", ["[a](gone.md)", "[a](#gone)", "[a](page.md#gone)", "see docs" + "/gone.md"])
def test_a_dead_end_is_found(tmp_path, text):
    (page := tmp_path / "page.md").write_text(f"# The `top`: a title\n\n[fine](#the-top-a-title) {text}\n")
    assert len(dead_ends(page)) == 1


def test_the_readme_leads_to_every_page_of_the_manual():
    linked = {link.partition("#")[0] for link in LINK.findall((ROOT / "README.md").read_text())}
    assert {f"docs/{page.name}" for page in (ROOT / "docs").glob("*.md")} - linked == set()
