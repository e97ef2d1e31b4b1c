"""What the real network carries between two processes, and how long a short payload takes meanwhile.

It shapes the loopback device, so run it as root in a network namespace of its own:

unshare -n python -m studies.transport --mbit 1000 --loss 0.4
"""

import argparse
import asyncio
import multiprocessing
import socket
import statistics
import struct
import subprocess
import time

import uvloop

from evoring.host.network.sockets import open_endpoint
from evoring.host.network.transport import open_network
from evoring.model.search import Run

SENDER, RECEIVER = "127.0.0.1:7001", "127.0.0.1:7002"
RUN = Run(run_id="study", secret="study", api_token="study", peers=2)
SHORT_BYTES = 5000
STAMP = struct.Struct("d")


def shape(options: argparse.Namespace) -> None:
    """Packets are dropped as they arrive, one by one, so that the sender's kernel does not know of it."""
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("run this under `unshare -n`")
    lines = ["ip link set lo up", "nft add table ip t", "nft add chain ip t c '{type filter hook input priority 0;}'"]
    if options.mbit or options.loss:
        lines += ["ip link set lo mtu 1500" + " gso_max_segs 1" * bool(options.loss)]
    if options.mbit:
        lines += [f"tc qdisc add dev lo root tbf rate {options.mbit}mbit burst 256k latency 50ms"]
    if options.loss:
        lines += [f"nft add rule ip t c numgen random mod 1000 lt {round(1000 * options.loss)} drop"]
    if options.no_tcp:
        lines += ["nft add rule ip t c ip protocol tcp drop"]
    subprocess.run(" && ".join(lines), shell=True, check=True)


async def send(options: argparse.Namespace) -> None:
    """Keeps a window of long payloads under way, and sends a short one every 50 ms."""
    async with open_network(RUN, open_endpoint(SENDER)) as network:
        long, sent = bytes(options.bytes), 0

        def fill_the_window(arrived: bytes) -> None:
            nonlocal sent
            while sent < int(arrived) + options.window and network.send(RECEIVER, long):
                sent += 1

        network.attach(fill_the_window, lambda address: None)
        while True:
            await asyncio.sleep(0.05)
            if sent:
                network.send(RECEIVER, STAMP.pack(time.monotonic()).ljust(SHORT_BYTES))


async def receive(options: argparse.Namespace) -> None:
    async with open_network(RUN, open_endpoint(RECEIVER)) as network:
        arrived, delays_ms = 0, list[float]()

        def count(payload: bytes) -> None:
            nonlocal arrived
            if len(payload) == SHORT_BYTES:
                delays_ms.append(1000 * (time.monotonic() - STAMP.unpack_from(payload)[0]))
            else:
                arrived += 1
                network.send(SENDER, b"%d" % arrived)

        network.attach(count, lambda address: None)
        await asyncio.sleep(0.3)
        began, cpu_s = time.monotonic(), time.process_time()
        while (took_s := time.monotonic() - began) < options.seconds:
            network.send(SENDER, b"%d" % arrived)
            await asyncio.sleep(0.02)
        delays = f"median {statistics.median(delays_ms):.0f} ms, most {max(delays_ms):.0f}" if delays_ms else "none"
        rate, cores = arrived * options.bytes / took_s / 1e6, (time.process_time() - cpu_s) / took_s
        print(f"{rate:.1f} MB/s, received with {cores:.2f} cores; {len(delays_ms)} short payloads: {delays}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bytes", type=int, default=1_000_000)
    parser.add_argument("--window", type=int, default=16)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--mbit", type=int, default=0)
    parser.add_argument("--loss", type=float, default=0)
    parser.add_argument("--no-tcp", action="store_true")
    options = parser.parse_args()
    shape(options)
    multiprocessing.get_context("fork").Process(target=lambda: uvloop.run(send(options)), daemon=True).start()
    uvloop.run(receive(options))


if __name__ == "__main__":
    main()
