"""Runs one peer as this process.

The order is for speed: the workers start loading the problem before this process imports anything large.
"""

import gc
import itertools
import os
import resource
import signal
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING

from evoring.host.events import Listener
from evoring.host.setup import PeerOptions, set_up
from evoring.model.search import Run
from evoring.system.terminal import warn

if TYPE_CHECKING:
    from evoring.peer.ports import Ports

__all__ = ["PeerOptions", "run_peer"]

DESCRIPTORS = 16384  # enough for every connection that the network allows; the usual soft limit is 1024
YOUNG_OBJECTS = 10_000  # more than a batch makes, so that its jobs die before any collection sees them
SWITCH_S = 0.025  # a thread that waits for the GIL wakes this often, which on a full core adds to the load


def run_peer(
    run: Run,
    options: PeerOptions,
    adapt: "Callable[[Ports], Ports]" = lambda ports: ports,
    listener: Listener | None = None,
) -> bool:
    """Returns after SIGTERM or SIGINT, or once the peer has left the ring, and says whether it has.

    Raises Unsure if another start may help, any other EvoringError if not.
    `adapt` may wrap the ports, as a drill does to inject faults. It is called inside the running loop.
    """
    setup, signals = None, list[int]()

    def on_signal(number: int, _: object) -> None:
        """Until there is something to save. A finalizer, or the import of a native module, may drop the exit."""
        signals.append(number)
        if setup is None:
            sys.exit(0)

    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, on_signal)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGINT, signal.SIGTERM])  # they were held back until now
    gc.set_threshold(YOUNG_OBJECTS)
    sys.setswitchinterval(SWITCH_S)
    # Importing aiohttp loads the system's certificates twice, for a client that a peer never uses. Workers inherit
    # `os.environ`, which this leaves alone.
    os.putenv("SSL_CERT_FILE", os.devnull)
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(DESCRIPTORS, hard)), hard))
    if not options.fence:  # a launcher tries again by itself
        _wait_until_readable(options.data)
    with ExitStack() as held:
        setup = set_up(run, options, held)
        options = replace(options, join=(*options.join, *options.last_seen))  # the handshake has only the former

        import uvloop

        from evoring.host.footprint import check_room
        from evoring.host.lifetime import Lifetime

        gc.freeze()
        gc.enable()
        for warning in check_room(run, [options.data], options.evaluators):
            if listener:
                listener("short_of_room", {"message": warning})

        return uvloop.run(Lifetime(run, options, setup, adapt, listener).run(signals))


def _wait_until_readable(data: Path) -> None:
    for tries in itertools.count():
        try:
            os.listdir(data)
        except PermissionError as error:
            if not tries:
                warn(f"cannot read {data}: {error.strerror}. This peer waits until it can")
            time.sleep(1.0)
        except OSError:  # `DataFolder` judges the rest
            return
        else:
            return
