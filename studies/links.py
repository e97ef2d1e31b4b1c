"""Calibrates the simulator's streams: what the real transport carries over a long, lossy link, beside `sim/tcp.py`.

It shapes a link of its own, so run it as root in a network namespace of its own:

unshare -n python -m studies.links --round-trip-s 0.2 --loss 0.01
"""

import argparse
import asyncio
import fcntl
import os
import socket
import statistics
import struct
import subprocess
import time
from random import Random

from evoring.host.network.sockets import open_endpoint
from evoring.host.network.transport import open_network
from evoring.model.search import Run
from evoring.proving.sim.tcp import Connection

HERE, MIRROR = "192.0.2.1", "192.0.2.2"
RUN = Run(run_id="study", secret="study", api_token="study", peers=2)
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
IP_VERSION = 4
MODEL_RUNS = 200


def shape(options: argparse.Namespace) -> None:
    """What is sent to MIRROR comes back from there, late or never. Exchanging the addresses changes no checksum."""
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("run this under `unshare -n`")
    device, loop, random = os.open("/dev/net/tun", os.O_RDWR), asyncio.get_running_loop(), Random().random
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"mirror", IFF_TUN_NO_PI))
    lines = ["link set lo up", "link set mirror txqueuelen 5000 up", f"addr add {HERE} dev mirror"]
    lines += [f"route add {MIRROR} dev mirror congctl {options.congestion_control}"]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)

    def reflect() -> None:
        packet = os.read(device, 2048)
        if packet[0] >> 4 == IP_VERSION and random() >= options.loss:
            answer = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
            loop.call_later(options.round_trip_s / 2, os.write, device, answer)

    loop.add_reader(device, reflect)


async def real_times_s(options: argparse.Namespace) -> list[float]:
    """From the sending of each payload to its arrival."""
    shape(options)
    ends = [open_endpoint(f"{HERE}:{port}", f"{MIRROR}:{port}") for port in (7001, 7002)]
    async with open_network(RUN, ends[0]) as sender, open_network(RUN, ends[1]) as receiver:
        arrivals, times_s = asyncio.Queue[float](), []
        sender.attach(lambda payload: None, lambda address: None)
        receiver.attach(lambda payload: arrivals.put_nowait(time.monotonic()), lambda address: None)
        for size_bytes in (2000, *[options.bytes] * options.payloads):
            began = time.monotonic()
            sender.send(receiver.address, bytes(size_bytes))
            times_s.append(await arrivals.get() - began)
            await asyncio.sleep(options.pause_s)
        return times_s[1:]  # the first has opened the connection


def model_times_s(options: argparse.Namespace, seed: int) -> list[float]:
    connection, now, times_s = Connection(Random(seed).random), 0.0, []
    for _ in range(options.payloads):
        arrival = connection.send(options.bytes, now, options.round_trip_s, options.loss) + options.round_trip_s / 2
        times_s.append(arrival - now)
        now = arrival + options.pause_s
    return times_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--round-trip-s", type=float, default=0.2)
    parser.add_argument("--loss", type=float, default=0.01, help="each way")
    parser.add_argument("--bytes", type=int, default=500_000)
    parser.add_argument("--payloads", type=int, default=10)
    parser.add_argument("--pause-s", type=float, default=0.0, help="between an arrival and the next payload")
    parser.add_argument("--congestion-control", default="cubic")
    options = parser.parse_args()
    real_s = statistics.mean(asyncio.run(real_times_s(options)))
    model_s = statistics.mean(each for seed in range(MODEL_RUNS) for each in model_times_s(options, seed))
    print(f"{options.bytes / real_s / 1e3:.0f} KB/s really, and {options.bytes / model_s / 1e3:.0f} in the model")


if __name__ == "__main__":
    main()
