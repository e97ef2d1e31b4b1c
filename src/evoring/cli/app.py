"""The table of commands. Each is imported only when it is called, so that none pays for another's libraries."""

import io
import os
import sys

from cyclopts import App, Group, Parameter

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

COMMANDS = {
    "Everyday": {
        "try": ("trial:trial", "Try a problem: its cost, size, errors, and whether results repeat."),
        "run": ("run:run", "Run a whole ring on this machine, or resume it."),
        "status": ("status:status", "Say how the run is doing, and what would help."),
        "best": ("archive:best", "Show the best candidate."),
        "top": ("archive:top", "List the best candidates."),
        "export": ("export:export", "Write the best candidates and the archive's table."),
        "stop": ("control:stop", "Ask every peer to finish up."),
        "continue": ("control:continue_run", "Let a finished run go on."),
    },
    "Results": {
        "winner": ("winner:winner", "Show the run's answer: with a noisy fitness, the best by repeated evaluation."),
        "front": ("elites:front", "List the Pareto front of a search with several objectives."),
        "niches": ("elites:niches", "List the best candidate of each niche."),
        "get": ("archive:get", "Show one candidate, or save its weights."),
        "history": ("history:history", "Write every evaluation to a CSV or Parquet file."),
        "report": ("report:report", "Write one offline page of the front, the niches and the parameters."),
        "failures": ("history:failures", "Show why evaluations fail, by cause."),
        "logs": ("logs:logs", "Show what peers and evaluations have printed."),
        "submit": ("archive:submit", "Have a structure of your own evaluated and archived."),
        "reevaluate": ("reevaluate:reevaluate", "Rank the leaders by repeated evaluation, for a noisy fitness."),
    },
    "Several machines": {
        "up": ("up:up", "Start, resume, grow or upgrade a ring on hosts that you reach by SSH."),
        "down": ("up:down", "Have the hosts of `up` save their work and stop."),
        "invite": ("join:invite", "Write the one file that another machine needs to join."),
        "join": ("join:join", "Add this machine to a ring, which sends it the project."),
        "drain": ("members:drain", "Have live peers hand everything over and leave."),
        "retire": ("members:retire", "Give up on peers that will never return."),
    },
    "Change or save a run": {
        "stop-rules": ("control:stop_rules", "Show or change the stop rules of the whole ring."),
        "configure": ("control:configure", "Show or change settings of the whole ring."),
        "update": ("update:update", "Apply an edit of the project, or a new fitness, to a run."),
        "fork": ("fork:fork", "Write the file of a new run that begins with the results of an old one."),
        "backup": ("backup:backup", "Copy a live or stopped run to a folder, or add what is new to such a copy."),
        "restore": ("backup:restore", "Make a folder from which a backed-up run goes on, on any number of machines."),
        "recover": ("members:recover", "Go on with the members that are left, when most are gone for good."),
    },
    "Set up a ring by hand": {
        "init": ("init:init", "Write the run file that every peer gets."),
        "launch": ("launch:launch", "Keep this machine's peers running."),
        "peer": ("peer:peer", "Run one peer in the foreground."),
        "start": ("control:start", "Begin the run, once its peers are up."),
        "client-file": ("init:client_file", "Copy a run file without the peers' secret."),
        "viewing-key": ("viewing_key:viewing_key", "Print the key that only reads, as for Prometheus."),
    },
    "The pitch search": {
        "data": ("data:app", "Check flight logs, or generate some."),
        "predict": ("predict:predict", "Apply an exported pitch network to a flight log."),
        "plot": ("plot:plot", "Draw the progress of the search, and predicted against true pitch."),
    },
    "Test evoring itself": {
        "simulate": ("simulate:simulate", "Run fault scenarios on the real peer code in virtual time."),
        "drill": ("drill:app", "Test the guarantees on real processes, under a scenario's faults."),
        "bench": ("drill:bench", "Measure how much work a local ring keeps under crashes."),
    },
}
for place, (title, commands) in enumerate(COMMANDS.items()):
    group = Group(title, sort_key=place)
    for order, (name, (function, summary)) in enumerate(commands.items()):
        app.command(f"evoring.cli.{function}", name=name, help=summary, group=group, sort_key=order)
app["--help"].group = app["--version"].group = Group("Options", sort_key=len(COMMANDS))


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
