"""`evoring winner`."""

from evoring.cli import words
from evoring.cli.archive import once_there_is_one
from evoring.cli.target import ANY, Json, RunFile, Target
from evoring.system.terminal import print_json, say


def winner(run_file: RunFile = None, /, *, target: Target = ANY, json: Json = False) -> None:
    with target.read(run_file) as ring:
        found = once_there_is_one(ring, ring.winner)
    print_json(found) if json else say(words.winner(found))
