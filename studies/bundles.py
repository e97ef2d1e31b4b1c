"""What the real Bundles port carries between two processes, and how long a round trip of datagrams takes meanwhile.

It shapes the loopback device, so run it as root in a network namespace of its own:

unshare -n python -m studies.bundles --mb 500 --mbit 1000
"""

import argparse
import asyncio
import multiprocessing
import os
import resource
import tempfile
import time
from pathlib import Path

import uvloop

from evoring.host.bundles.port import FileBundles
from evoring.host.network.sockets import open_endpoint
from evoring.host.network.transport import SocketNetwork, open_network
from evoring.host.upkeep import compact_heap
from evoring.model.record import Bundle
from evoring.system.bundles import format
from studies.transport import RECEIVER, RUN, SENDER, STAMP, shape


def write(folder: Path, size: int) -> Bundle:
    chunk = os.urandom(format.CHUNK_BYTES)
    bundle = format.write_draft(folder, 0, size, (chunk[: size - at] for at in range(0, size, len(chunk))))
    with format.path_of(folder, bundle.name, format.DRAFT).rename(format.path_of(folder, bundle.name)).open() as file:
        os.fsync(file)
    return bundle


async def serve(folder: Path) -> None:
    async with open_network(RUN, open_endpoint(SENDER)) as network:

        def echo(payload: bytes) -> None:
            network.send(RECEIVER, payload)

        await FileBundles(folder, network).open()
        network.attach(echo, lambda address: None)
        with compact_heap():
            await asyncio.Event().wait()


async def ping(network: SocketNetwork) -> None:
    while network.send(SENDER, STAMP.pack(time.monotonic())):
        await asyncio.sleep(0.005)


async def fetch(folder: Path, bundles: list[Bundle], at_once: int) -> None:
    async with open_network(RUN, open_endpoint(RECEIVER)) as network:
        port, trips_s, pinging = FileBundles(folder, network), list[float](), asyncio.create_task(ping(network))
        network.attach(lambda stamp: trips_s.append(time.monotonic() - STAMP.unpack(stamp)[0]), lambda address: None)
        while not trips_s:
            await asyncio.sleep(0.01)

        async def fetch_in_turn(some: list[Bundle]) -> None:
            for bundle in some:
                await port.fetch(bundle, SENDER, lambda count: None)

        before, began, cpu_s = resource.getrusage(resource.RUSAGE_SELF), time.monotonic(), time.process_time()
        with compact_heap():
            await asyncio.gather(*(fetch_in_turn(bundles[first::at_once]) for first in range(at_once)))
        took_s, cpu_s = time.monotonic() - began, time.process_time() - cpu_s
        after, size = resource.getrusage(resource.RUSAGE_SELF), sum(bundle.size for bundle in bundles)
        pinging.cancel()
        assert all([await port.verify(bundle) for bundle in bundles])
        median, p99 = (1000 * sorted(trips_s)[int(share * len(trips_s))] for share in (0.5, 0.99))
        print(
            f"{size / took_s / 1e6:.1f} MB/s with {cpu_s / took_s:.2f} cores and {after.ru_maxrss / 1e3:.0f} MB; "
            f"wrote {512 * (after.ru_oublock - before.ru_oublock) / size:.3f} times the size; "
            f"round trips: median {median:.1f} ms, p99 {p99:.1f}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mb", type=float, default=1000)
    parser.add_argument("--count", type=int, default=1)
    parser.add_argument("--at-once", type=int, default=1)
    parser.add_argument("--chunk-bytes", type=int, default=format.CHUNK_BYTES)
    parser.add_argument("--mbit", type=int, default=0)
    parser.add_argument("--loss", type=float, default=0)
    parser.add_argument("--no-tcp", action="store_true")
    parser.add_argument("--congestion", help="TCP's congestion control, such as reno or bbr")
    options = parser.parse_args()
    shape(options)
    if options.congestion:
        Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text(options.congestion)
    format.CHUNK_BYTES = options.chunk_bytes
    with tempfile.TemporaryDirectory() as root:
        theirs, ours = Path(root, "sender"), Path(root, "receiver")
        bundles = [write(theirs, int(options.mb * 1e6)) for _ in range(options.count)]
        multiprocessing.get_context("fork").Process(target=lambda: uvloop.run(serve(theirs)), daemon=True).start()
        uvloop.run(fetch(ours, bundles, options.at_once))


if __name__ == "__main__":
    main()
