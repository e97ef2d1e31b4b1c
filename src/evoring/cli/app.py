"""The table of commands. Each is imported only when it is called, so that none pays for another's libraries."""

import os
import sys

from cyclopts import App

from evoring.cli.terminal import warn
from evoring.model.errors import EvoringError, Unsure

EXIT_TRY_AGAIN = 1
EXIT_REFUSED = 2  # the same command would fail again; launchers do not restart a peer that exits with it

app = App(name="evoring", help="Run an evolutionary search on a ring of peers that may crash.", help_format="plaintext")


def command(name: str, function: str, summary: str, parent: App = app) -> None:
    parent.command(f"evoring.cli.{function}", name=name, help=summary)


# One line a command, for example: command("peer", "peer:peer", "Run one peer in the foreground.")


def main() -> None:
    try:
        app()
    except EvoringError as error:
        warn(str(error))
        sys.exit(EXIT_TRY_AGAIN if isinstance(error, Unsure) else EXIT_REFUSED)
    except BrokenPipeError:  # as in `evoring top | head`
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        sys.exit(EXIT_TRY_AGAIN)
