"""Programs whose function works in a plain call, and what `minimize` makes of each.

`python -m studies.optimize.callers [--way WAY] [NAME ...]` runs each in a process of its own. Some need lightgbm,
xgboost, torch, jax, numba or polars. With an older release on PYTHONPATH it measures that one.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

MODEL = """
TARGET = 0.0
def configure(target):
    global TARGET
    TARGET = target
def loss(x):
    return (x - TARGET) ** 2
"""
DATA = "import numpy as np\nX = np.random.default_rng(0).normal(size=(3000, 8)); y = X[:, 0] * X[:, 1]\n"
ECHO = """
import socket, socketserver, threading
class Square(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            self.wfile.write(repr(float(line) ** 2).encode() + b"\\n")
server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Square)
server.daemon_threads = True
threading.Thread(target=server.serve_forever, daemon=True).start()
CLIENT = f'''
import socket
stream = socket.create_connection({server.server_address}).makefile("rw")
def square(x):
    print(x, file=stream, flush=True)
    return float(stream.readline())
'''
"""
PROGRAMS = {
    "module setting": "import model\nmodel.configure(0.7)\nloss = model.loss",
    "patched library": "import math\nmath.tau = 0.5\nloss = lambda x: abs(x - math.tau)",
    "thread-local settings": """
import decimal, sklearn
sklearn.set_config(working_memory=3); decimal.getcontext().prec = 3
loss = lambda x: float(decimal.Decimal(x) + 0) + sklearn.get_config()["working_memory"]""",
    "pickled class": """
import pickle
class Model:
    gain = 2
loss = lambda x: pickle.loads(pickle.dumps(Model())).gain * x""",
    "lock": "import threading\nlock = threading.Lock()\ndef loss(x):\n    with lock: return x",
    "open archive": DATA
    + "np.savez('d.npz', X=X, y=y); d = np.load('d.npz')\nloss = lambda x: abs(d['X'][:, 0] * x - d['y']).mean()",
    "open file": """
import time
open("d.txt", "w").write("0.25 0.50"); file = open("d.txt", "rb", buffering=0)
def read_at(place):
    file.seek(place); time.sleep(0.01)
    return float(file.read(4) or 0)
loss = lambda x: abs(x - read_at(0)) + read_at(5)""",
    "sqlite": """
import sqlite3
db = sqlite3.connect("d.db"); db.execute("create table t as select 0.3 as v"); db.commit()
loss = lambda x: db.execute("select abs(v - ?) from t", (x,)).fetchone()[0]""",
    "copied generator": DATA
    + "import copy\nstate = np.random.RandomState(0)\nloss = lambda x: abs(x - copy.deepcopy(state).rand())",
    "alarm": "import signal\ndef loss(x):\n    signal.signal(signal.SIGALRM, print); return x",
    "asyncio": "import asyncio\nloss = lambda x: asyncio.run(asyncio.sleep(0, x))",
    "BLAS": DATA + "loss = lambda x: float(np.linalg.norm(X @ X.T[:, :500] - x))",
    "scikit-learn OpenMP": DATA
    + """from sklearn.ensemble import HistGradientBoostingRegressor as Trees
loss = lambda x: -Trees(learning_rate=x + 0.01, max_iter=5).fit(X, y).score(X, y)""",
    "scikit-learn n_jobs": DATA
    + """from sklearn.linear_model import Ridge
from sklearn.model_selection import cross_val_score
loss = lambda x: -cross_val_score(Ridge(x), X, y, n_jobs=2).mean()""",
    "LightGBM": DATA
    + """import lightgbm
loss = lambda x: -lightgbm.LGBMRegressor(learning_rate=x + 0.01, n_estimators=5, n_jobs=2, verbose=-1).fit(X, y).score(X, y)""",  # noqa: E501
    "XGBoost": DATA
    + """import xgboost
loss = lambda x: -xgboost.XGBRegressor(learning_rate=x, n_estimators=5, n_jobs=2).fit(X, y).score(X, y)""",
    "torch": DATA
    + """import torch
torch.set_default_dtype(torch.float64); X, y = torch.tensor(X), torch.tensor(y)
def loss(x):
    torch.manual_seed(0)
    net = torch.nn.Sequential(torch.nn.Linear(8, 256), torch.nn.Tanh(), torch.nn.Linear(256, 1))
    descent = torch.optim.SGD(net.parameters(), x / 50)
    for _ in range(3):
        descent.zero_grad(); error = (net(X)[:, 0] - y).square().mean(); error.backward(); descent.step()
    return error.item()""",
    "jax": DATA + "import jax\nX = jax.numpy.array(X)\nloss = lambda x: float(((X @ X.T[:, :500] - x) ** 2).mean())",
    "numba": """
import numba
@numba.njit(parallel=True)
def loss(x):
    total = 0.0
    for i in numba.prange(1000):
        total += (x - i / 1000) ** 2
    return total""",
    "polars": DATA
    + """import polars as pl
table = pl.DataFrame({"k": y.round(), "v": X[:, 0]})
loss = lambda x: table.group_by("k").agg((pl.col("v") - x).abs().mean())["v"].sum()""",
    "module's thread pool": """
open("pooled.py", "w").write("import concurrent.futures as c\\npool = c.ThreadPoolExecutor(1)")
import model, pooled
model.configure(0.7)
loss = lambda x: pooled.pool.submit(model.loss, x).result()""",
    "module's connection": ECHO + "open('client.py', 'w').write(CLIENT)\nfrom client import square as loss",
    "device of one process": """
open("device.py", "w").write("import os\\ndef use():\\n if os.getpid() != STATE.pid: os.abort()"
    "\\nimport threading\\nSTATE = threading.local(); STATE.pid = os.getpid()"
    "\\nthreading.Thread(target=threading.Event().wait, daemon=True).start()")
import device
loss = lambda x: device.use() or x""",
    "script's thread pool": """
from concurrent.futures import ThreadPoolExecutor
pool = ThreadPoolExecutor(1)
loss = lambda x: pool.submit(abs, x).result()""",
    "script's connection": ECHO + "exec(CLIENT)\nloss = square",
    "caught error": ECHO
    + """exec(CLIENT)
def loss(x):
    try: return square(x)
    except Exception: return 1e9""",
    "thread pool and patched library": """
open("pooled.py", "w").write("import concurrent.futures as c\\npool = c.ThreadPoolExecutor(1)")
import math, pooled
math.tau = 0.5
loss = lambda x: pooled.pool.submit(abs, x - math.tau).result()""",
}
WAYS = {
    "as-built": "",
    "bare-fork": """
from evoring.optimize.shipping import doubts
from evoring.optimize import inheritance
inheritance._connections = inheritance._regular_files = list
inheritance.ThreadpoolController.select = lambda self, **_: type("", (), {"lib_controllers": []})
inheritance.Inheritance.part_from_caller = doubts.Doubts.open = lambda *_: None""",
}
SEARCH = """
import evoring, math
loss(0.5)
try:
    search = evoring.minimize(loss, evoring.Float(0, 1), evaluations=30, workers=2, threads=2, timeout_s=%d, dir="run")
except evoring.EvoringError as error:
    print("refused:" if "fork" in str(error) or "cannot be sent" in str(error) else "failed:", error)
else:
    is_right = all(math.isclose(loss(each.structure), each.fitness, rel_tol=1e-4) for each in search.top[::4])
    print("failed: in part" if search.failures else "right" if is_right else "wrong")
"""


def outcome_of(name: str, folder: Path, way: str = "as-built", timeout_s: int = 60) -> tuple[str, str]:
    """The verdict, and what `minimize` said."""
    (folder / "model.py").write_text(MODEL)
    (folder / "program.py").write_text("\n".join([PROGRAMS[name], WAYS[way], SEARCH % timeout_s]))
    threads = os.environ | {"OMP_NUM_THREADS": "2", "OPENBLAS_NUM_THREADS": "2"}
    threads["OMP_WAIT_POLICY"] = "PASSIVE"  # on a busy machine, a thread that spins starves the one that it waits for
    done = subprocess.run([sys.executable, "program.py"], cwd=folder, env=threads, capture_output=True, text=True)
    return (done.stdout.splitlines() or ["did not run"])[-1], done.stderr


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--way", choices=WAYS, default="as-built")
    parser.add_argument("--timeout-s", type=int, default=20)
    parser.add_argument("names", nargs="*", default=PROGRAMS)
    given = parser.parse_args()
    for each in given.names:
        with tempfile.TemporaryDirectory() as scratch:
            began = time.monotonic()
            verdict, said = outcome_of(each, Path(scratch), given.way, given.timeout_s)
            moved = " in new processes" * ("goes on in those" in said)
            print(f"{each}: {verdict[:150]}{moved}, {time.monotonic() - began:.1f} s", flush=True)
