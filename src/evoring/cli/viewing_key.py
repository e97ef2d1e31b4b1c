"""`evoring viewing-key`."""

from evoring.cli.target import ANY, RunFile, Target
from evoring.system.terminal import say
from evoring.web import access


def viewing_key(run_file: RunFile = None, /, *, target: Target = ANY) -> None:
    """Print the key that lets Prometheus, or any other program, read the ring and change nothing."""
    say(access.viewing_key(target.load_run(run_file).api_token))
