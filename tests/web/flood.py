"""Measures what floods of HTTP do to a peer's event loop and to an evaluator on the same core.

    python -m tests.web.flood CORE [--unpaced]

It needs wrk. The server is the real one, around a stand-in for a peer of a ring of 600.
"""

import asyncio
import collections
import contextlib
import json
import multiprocessing
import os
import re
import socket
import subprocess
import sys
import tempfile
import time

import uvloop

from evoring import Client
from evoring.model.errors import Unsure
from evoring.web import limits
from evoring.web.server import serve
from tests.web.fakes import FakeApi, make_run

SECONDS = 5
RUN = make_run()
TOKEN = f"-HAuthorization: Bearer {RUN.api_token}"
CLOSE = "-HConnection: close"
PIPELINE = "init = function() r = string.rep(wrk.format(), 200) end; request = function() return r end"
UPLOAD = 'wrk.method = "POST"; wrk.body = string.rep("x", 8000000)'
LISTS = 'wrk.method = "POST"; wrk.body = \'{"structure": [\' .. string.rep("[],", 80000) .. "1]}"'
SILENT = "delay = function() return 60000 end"
FLOODS = {  # name: scheme, path, connections, script, further arguments of wrk
    "best": ("http", "/v1/best", 64, "", TOKEN),
    "best, 2,000 connections": ("http", "/v1/best", 2000, "", TOKEN),
    "best, pipelined": ("http", "/v1/best", 64, PIPELINE, TOKEN),
    "best, a connection each": ("http", "/v1/best", 64, "", TOKEN, CLOSE),
    "best, a handshake each": ("https", "/v1/best", 64, "", TOKEN, CLOSE),
    "ring": ("http", "/v1/ring", 300, "", TOKEN),
    "metrics": ("http", "/metrics", 300, "", TOKEN),
    "submits of 80,000 lists": ("http", "/v1/candidates", 64, LISTS, TOKEN),
    "no token": ("http", "/v1/best", 300, ""),
    "no token, 8 MB bodies": ("http", "/v1/candidates", 64, UPLOAD),
    "no token, 2,000 stalled": ("http", "/", 2000, SILENT),
}


def peer(sock, core, pipe):
    """Answers each message with the lags of a 10 ms timer, and the CPU time, since the last."""
    os.sched_setaffinity(0, {core})

    async def main():
        lags, cpu = [], time.process_time()
        api = FakeApi()
        api.calls = collections.deque(maxlen=1)
        async with serve(api, RUN, sock):
            while True:
                began = time.perf_counter()
                await asyncio.sleep(0.01)
                lags.append(time.perf_counter() - began - 0.01)
                if len(lags) % 5 == 0 and pipe.poll():
                    pipe.recv()
                    with open("/proc/self/status") as status:
                        memory_kb = int(re.search(r"VmHWM:\s*(\d+)", status.read())[1])
                    pipe.send((sorted(lags), time.process_time() - cpu, memory_kb))
                    lags, cpu = [], time.process_time()

    uvloop.run(main())


def evaluator(core, cpu):
    os.sched_setaffinity(0, {core})
    os.nice(10)
    while True:
        sum(range(100_000))
        cpu.value = time.process_time()


def probe(address):
    """The waits of an ordinary client that connects anew ten times a second, and how often it was refused."""
    waits, refused, deadline = [], 0, time.monotonic() + SECONDS
    while (began := time.monotonic()) < deadline:
        try:
            with Client(RUN, address) as client:
                client.best()
        except Unsure:
            refused += 1
        waits.append(time.monotonic() - began)
        time.sleep(0.1)
    return waits, refused


def measure(flood, core):
    scheme, path, connections, script, *arguments = flood
    with socket.create_server(("127.0.0.1", 0)) as sock, contextlib.ExitStack() as stack:
        address = f"127.0.0.1:{sock.getsockname()[1]}"
        (ours, theirs), evaluated = multiprocessing.Pipe(), multiprocessing.RawValue("d")
        for target, args in (peer, (sock, core, theirs)), (evaluator, (core, evaluated)):
            process = multiprocessing.get_context("fork").Process(target=target, args=args)
            process.start()
            stack.callback(process.kill)
        lua = stack.enter_context(tempfile.NamedTemporaryFile("w", buffering=1))
        print(script, file=lua)
        command = ["wrk", "-t1", f"-c{connections}", f"-d{SECONDS}", f"-s{lua.name}", *arguments]
        ours.send(None), ours.recv()
        began, before = time.monotonic(), evaluated.value
        wrk = subprocess.Popen([*command, f"{scheme}://{address}{path}"], stdout=subprocess.PIPE, text=True)
        waits, refused = probe(address)
        ours.send(None)
        lags, cpu_s, memory_kb = ours.recv()
        elapsed_s = time.monotonic() - began
        return {
            "evaluator_%": round(100 * (evaluated.value - before) / elapsed_s),
            "peer_%": round(100 * cpu_s / elapsed_s),
            "answers_a_s": round(float(re.search(r"Requests/sec:\s*(\S+)", wrk.communicate()[0])[1])),
            "lag_p99_ms": round(1000 * lags[len(lags) * 99 // 100]),
            "lag_max_ms": round(1000 * lags[-1]),
            "client_max_ms": round(1000 * max(waits)),
            "client_refused": refused,
            "peak_mb": memory_kb // 1024,
        }


if __name__ == "__main__":
    if "--unpaced" in sys.argv:
        limits.CLIENTS_SHARE = limits.DOOR_SHARE = limits.BURST_S = 1000
        limits.MOST_CLIENTS_SHARE = limits.MOST_DOOR_SHARE = 1000
    for name, flood in FLOODS.items():
        print(f"{name:26}", json.dumps(measure(flood, int(sys.argv[1]))), flush=True)
