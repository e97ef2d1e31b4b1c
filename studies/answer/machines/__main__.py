"""One search on real machines, with burnt evaluations and crashes, and a table of where its time went.

    python -m studies.answer.machines prepare PROJECT nk 75               # and copy PROJECT to every machine
    python -m studies.answer.machines play PROJECT INDEX DATA LOGS PLAN   # on every machine
    python -m studies.answer.machines report COLLECTED 375 270.2          # a folder with every machine's LOGS in it

PLAN is the same everywhere, such as `--hosts 10.0.0.1,10.0.0.2 --begin UNIX_TIME`, and the clocks must agree.
"""

from cyclopts import App

from studies.answer.machines.burnt import prepare
from studies.answer.machines.play import play
from studies.answer.machines.report import report

app = App(help=__doc__, help_format="plaintext")
for command in (prepare, play, report):
    app.command(command)

if __name__ == "__main__":
    app()
