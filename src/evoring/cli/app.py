"""The table of commands. Each is imported only when it is called, so that none pays for another's libraries."""

import io
import os
import sys

from cyclopts import App, Parameter

from evoring.model.errors import EvoringError, NotLeft, Unsure
from evoring.system.terminal import warn

EXIT_TRY_AGAIN = 1
EXIT_REFUSED = 2  # the same command would fail again; launchers do not restart a peer that exits with it
EXIT_NOT_LEFT = 3

app = App(
    name="evoring",
    help="Run an evolutionary search on a ring of peers that may crash.",
    help_format="plaintext",
    default_parameter=Parameter(negative=(), show_default=lambda value: value or None),
)


def command(name: str, function: str, summary: str, parent: App = app) -> None:
    parent.command(f"evoring.cli.{function}", name=name, help=summary)


command("run", "run:run", "Run a whole ring on this machine, or resume it.")
command("up", "up:up", "Start, resume, grow or upgrade a ring on hosts that you reach by SSH.")
command("down", "up:down", "Have those hosts save their work and stop.")
command("init", "init:init", "Write the run file that every peer gets.")
command("client-file", "init:client_file", "Copy a run file without the peers' secret.")
command("viewing-key", "viewing_key:viewing_key", "Print the key that only reads, as for Prometheus.")
command("fork", "fork:fork", "Write the file of a new run that begins with the results of an old one.")
command("launch", "launch:launch", "Keep this machine's peers running.")
command("invite", "join:invite", "Write the one file that another machine needs to join.")
command("join", "join:join", "Add this machine to a ring, which sends it the project.")
command("peer", "peer:peer", "Run one peer in the foreground.")
command("start", "control:start", "Begin the run, once its peers are up.")
command("status", "status:status", "Say how the run is doing, and what would help.")
command("best", "archive:best", "Show the best candidate.")
command("winner", "winner:winner", "Show the run's answer: with a noisy fitness, the best by repeated evaluation.")
command("top", "archive:top", "List the best candidates.")
command("front", "elites:front", "List the Pareto front of a search with several objectives.")
command("niches", "elites:niches", "List the best candidate of each niche.")
command("get", "archive:get", "Show one candidate, or save its weights.")
command("submit", "archive:submit", "Have a structure of your own evaluated and archived.")
command("export", "export:export", "Write the best candidates and the archive's table.")
command("history", "history:history", "Write every evaluation to a CSV or Parquet file.")
command("report", "report:report", "Write one offline page of the front, the niches and the parameters.")
command("backup", "backup:backup", "Copy a live or stopped run to a folder, or add what is new to such a copy.")
command("restore", "backup:restore", "Make a folder from which a backed-up run goes on, on any number of machines.")
command("failures", "history:failures", "Show why evaluations fail, by cause.")
command("logs", "logs:logs", "Show what peers and evaluations have printed.")
command("reevaluate", "reevaluate:reevaluate", "Rank the leaders by repeated evaluation, for a noisy fitness.")
command("predict", "predict:predict", "Apply an exported pitch network to a flight log.")
command("plot", "plot:plot", "Draw the progress of the search, and predicted against true pitch.")
command("try", "trial:trial", "Try a problem: its cost, size, errors, and whether results repeat.")
command("data", "data:app", "Check flight logs, or generate some.")
command("stop", "control:stop", "Ask every peer to finish up.")
command("stop-rules", "control:stop_rules", "Show or change the stop rules of the whole ring.")
command("continue", "control:continue_run", "Take up a finished run again.")
command("configure", "control:configure", "Show or change settings of the whole ring.")
command("update", "update:update", "Have a run take up an edit of its project that changes no score.")
command("drain", "members:drain", "Have live peers hand everything over and leave.")
command("retire", "members:retire", "Give up on peers that will never return.")
command("recover", "members:recover", "Go on with the members that are left, when most are gone for good.")
command("simulate", "simulate:simulate", "Run fault scenarios on the real peer code in virtual time.")
command("drill", "drill:app", "Test the promises on real processes, under the faults of a scenario.")
command("bench", "drill:bench", "Measure the goodput of a local ring under crashes.")


def main() -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # as standard error does: the locale may be ASCII
    try:
        app()
    except EvoringError as error:
        warn(str(error))
        if isinstance(error, NotLeft):
            sys.exit(EXIT_NOT_LEFT)
        sys.exit(EXIT_TRY_AGAIN if isinstance(error, Unsure) else EXIT_REFUSED)
    except UnicodeEncodeError as error:  # a path or an argument that the locale cannot spell
        warn(f"{error.object[:200]!a} cannot be written as {error.encoding}; if it is UTF-8, set PYTHONUTF8=1")
        sys.exit(EXIT_REFUSED)
    except BrokenPipeError:  # as in `evoring top | head`
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        sys.exit(EXIT_TRY_AGAIN)
    except OSError as error:  # even a look at whether a file exists can fail
        warn(f"cannot use {error.filename}: {error.strerror}" if error.filename else f"a system call failed: {error}")
        sys.exit(EXIT_TRY_AGAIN)
