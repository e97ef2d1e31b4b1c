"""Keeps the ports of tests that run at the same time apart.

A test listens on port 0, or takes a port from `reserve` or addresses from `own_subnet`, and holds them to its end.
That cannot cover the address of a stopped ring, which its folder still names and another test may be given. So where
the system allows it, as it does for root, each of pytest's processes also gets a loopback interface of its own.
"""

import ctypes
import errno
import fcntl
import os
import socket
import struct
from contextlib import contextmanager

CLONE_NEWNET, SIOCSIFFLAGS, IFF_UP = 0x40000000, 0x8914, 1
THIS_NAMESPACE = "/proc/thread-self/ns/net"


def _call(name, *arguments):
    """The os module has `unshare` and `setns` only from Python 3.12, and not in conda-forge's builds."""
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments):
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


def leave_the_machines_network():
    """Moves this thread, and all that it starts from now on, into a new network namespace. Says whether it may."""
    try:
        _call("unshare", CLONE_NEWNET)
    except OSError as error:
        if error.errno not in (errno.EPERM, errno.EINVAL, errno.ENOSPC, errno.ENOSYS):
            raise
        return False
    with socket.socket() as sock:
        fcntl.ioctl(sock, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    return True


@contextmanager
def inside(namespace):
    with open(THIS_NAMESPACE) as own:
        _call("setns", namespace.fileno(), CLONE_NEWNET)
        try:
            yield
        finally:
            _call("setns", own.fileno(), CLONE_NEWNET)
