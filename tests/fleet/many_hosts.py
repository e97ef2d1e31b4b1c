"""How long `evoring up` takes for N hosts, each a real sshd: `python -m tests.fleet.many_hosts N`.

It needs root. All hosts share this machine's cores and disk, so it also says how much of the CPU time was the client's.
"""

import resource
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from tests.fleet.fixtures.hosts import Hosts
from tests.network import leave_the_machines_network
from tests.ring.harness import evoring, write_search


def timed(name, *arguments):
    began, before = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    evoring(*arguments)
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
    print(f"{name}: {time.monotonic() - began:.1f} s, with {cpu_s:.1f} s of the client's CPU", flush=True)


def main(count):
    if not leave_the_machines_network():
        sys.exit("this needs root")
    with tempfile.TemporaryDirectory() as folder, closing(Hosts(Path(folder))) as hosts:
        search, ring = write_search(hosts.hidden / "project"), hosts.hidden / "ring"
        search.write_text(search.read_text() + "[problem.options]\nsleep_s = 0.5\n")
        hosts.boot(*range(1, count + 1))
        hosts.list(*range(1, count + 1))
        timed("first", "up", search, *hosts.options, "--dir", ring)
        timed("repeat", "up", "--dir", ring)
        timed("down", "down", "--dir", ring)
        timed("resume", "up", "--dir", ring)


if __name__ == "__main__":
    main(int(sys.argv[1]))
