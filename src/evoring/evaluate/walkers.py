"""Makes `find`, `grep -r` and `rg` see the data that a private folder holds as links, which they would skip.

Scripts of those names come first in PATH. Each runs this file, which adds the option that follows links if the walk
can meet such data, and then becomes the real program. It imports nothing of evoring, so that it starts quickly.
"""

import os
import sys

PROGRAMS = "find", "grep", "rg"
_SCRIPT = """#!/bin/sh
case " $* " in {pattern}) exec {run} {program} "$@" ;; esac
exec {program} "$@"
"""


def install(folder: str, data: list[str]) -> None:
    """`data` has the absolute paths, in the private folder, of declared inputs and of the snapshot's linked files."""
    import shlex
    import shutil

    os.makedirs(folder, exist_ok=True)
    with open(listing := f"{folder}/.data", "wb") as file:
        file.write(os.fsencode("\0".join(data)))
    run = shlex.join([sys.executable, "-IS", __file__, listing])
    for name in PROGRAMS:
        if program := shutil.which(name):
            pattern = '*" -"*r*' if name == "grep" else "*"  # most uses of grep walk nothing
            with open(f"{folder}/{name}", "wb") as file:
                file.write(os.fsencode(_SCRIPT.format(pattern=pattern, run=run, program=shlex.quote(program))))
            os.chmod(file.name, 0o755)
    os.environ["PATH"] = folder + os.pathsep + os.environ.get("PATH", os.defpath)


def for_find(words: list[str], data: list[str]) -> list[str]:
    """It may remove what it finds, so from above the data it enters no link, which could lead to anything."""
    if words[:1] in (["-H"], ["-P"]):  # the last such option counts
        return words[:1] + for_find(words[1:], data)
    count = next((index for index, word in enumerate(words) if word.startswith(("-", "(", "!"))), len(words))
    starts = words[:count] or ["."]
    if words[:1] == ["-L"] or "-follow" in words or not any(_meets(each, data) for each in starts):
        return words
    if all(_is_in(each, data) for each in starts) and "-delete" not in words:
        return ["-L", *words]
    tests = ["-xtype" if pair == ("-type", "f") else pair[0] for pair in zip(words, [*words[1:], ""], strict=True)]
    return ["-H"] * all(_is_in(each, data) for each in starts if os.path.islink(each)) + tests


def for_grep(words: list[str], data: list[str]) -> list[str]:
    options = words[: words.index("--")] if "--" in words else words
    for before, word in zip(["", *options], options, strict=False):
        letters = word[1:] if word.startswith("-") and before not in ("-e", "-f") else ""
        if word == "--recursive" or letters.lstrip("abchiIlLnoqsvwxzEFGHPTUZ").startswith("r"):
            return ["-R", *words] if _may_search(words, data) else words
    return words


def for_rg(words: list[str], data: list[str]) -> list[str]:
    return ["--follow", *words] if _may_search(words, data) else words


def _may_search(words: list[str], data: list[str]) -> bool:
    """With no path among its words, it searches the working folder."""
    return any(_meets(each, data) for each in [*filter(os.path.exists, words)] or ["."])


def _is_in(path: str, data: list[str]) -> bool:
    return f"{os.path.abspath(path)}/".startswith(tuple(f"{each}/" for each in data))


def _meets(path: str, data: list[str]) -> bool:
    above = os.path.join(os.path.abspath(path), "")
    return _is_in(path, data) or any(each.startswith(above) for each in data)


def _main(listing: str, program: str, *words: str) -> None:
    import signal

    with open(listing, "rb") as file:
        data = os.fsdecode(file.read()).split("\0")
    adapt = {"find": for_find, "grep": for_grep, "rg": for_rg}[os.path.basename(program)]
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # Python ignores it, and the program would inherit that
    os.execv(program, [program, *adapt(list(words), data)])


if __name__ == "__main__":
    _main(*sys.argv[1:])
