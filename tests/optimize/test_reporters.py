"""An object through which a function only reports holds times and names that differ at each start."""

import subprocess
import sys

import pytest

PROGRAM = """
import sys
from evoring.optimize.resuming.fingerprint import Fingerprint
from evoring.optimize.resuming.labels import Labels
START = int(sys.argv[1])
{}
loss = lambda x: it
print(Labels(loss).own, Fingerprint(loss, {{}}).prints)
"""
SAME = {
    "tqdm": "from tqdm.auto import tqdm; it = tqdm(total=9)",
    "rich": "import datetime, rich.console; now = lambda: datetime.datetime(2000, 1, 1, START)\n"
    "it = rich.console.Console(stderr=True); it.get_datetime, plain = now, it.get_datetime\n"
    "it.log(0); it.get_datetime = plain",
    "empty folder": "import tempfile; it = tempfile.TemporaryDirectory()",
}
CHANGED = {
    "tqdm's total": "from tqdm import tqdm; it = tqdm(total=START)",
    "rich's total": "import rich.progress; it = rich.progress.Progress(); it.add_task('', total=START)",
    "tqdm of data": "from tqdm import tqdm; it = tqdm([START])",
    "folder of data": SAME["empty folder"] + "; open(f'{it.name}/{START}', 'w')",
}


@pytest.mark.parametrize("case", [*SAME, *CHANGED])
def test_it_counts_only_by_the_data_that_it_holds(case):
    program = PROGRAM.format((SAME | CHANGED)[case])
    first, second = (subprocess.check_output([sys.executable, "-c", program, start], timeout=60) for start in "12")
    assert (first == second) == (case in SAME)
