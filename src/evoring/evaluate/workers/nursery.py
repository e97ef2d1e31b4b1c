"""One interpreter from which all fork servers start, so that they share evoring's code and import it only once.

A request is a packet with the two descriptors of a `Server`. The nursery never loads a problem.
"""

import gc
import os
import signal
import socket
from contextlib import suppress

from evoring.evaluate.workers.server import Server, fork

# Slurm and systemd signal every process of a job. These stay blocked in a new server until it has handlers for them.
STOPS = signal.SIGTERM, signal.SIGINT


def serve(requests: socket.socket) -> Server | None:
    """Returns in each new server. In the nursery it returns None once its client and all its servers have gone."""
    signal.pthread_sigmask(signal.SIG_BLOCK, STOPS)
    signal.signal(signal.SIGCHLD, lambda *_: _reap(os.WNOHANG))
    gc.freeze()  # a collection in a fork would copy every page
    while descriptors := socket.recv_fds(requests, 1, 2)[1]:
        with suppress(OSError):  # if there can be no server, its client sees the workers killed, and asks again
            if fork() == 0:
                return _as_a_server(requests, *descriptors)
        for descriptor in descriptors:
            os.close(descriptor)
    _reap(0)
    return None


def _as_a_server(nursery: socket.socket, requests: int, owner: int) -> Server:
    nursery.close()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    for descriptor in (requests, owner):
        os.set_inheritable(descriptor, False)
    return Server(socket.socket(fileno=requests), owner)


def _reap(options: int) -> None:
    with suppress(ChildProcessError):
        while os.waitpid(-1, options)[0]:
            pass
