"""Notices a failed CUDA kernel, after which every CUDA call of the process fails. See journal/failed-kernels.md.

User code may catch that error, or return before it shows. It would then spoil all later evaluations of the worker.
"""

import ctypes
import os
import time
from collections.abc import Iterator
from ctypes import byref, c_int, c_void_p

DRIVER = "libcuda.so.1"
LOOK_S = 0.02  # between looks for the driver. To start CUDA takes longer, so no call that does so is missed
_NOT_STARTED = 3  # the driver's error in a fork of a process that had started CUDA

_dlopen = ctypes.CFUNCTYPE(c_void_p, ctypes.c_char_p, c_int)(("dlopen", ctypes.pythonapi))


class KernelWatch:
    """It never loads the driver, and makes no context."""

    def __init__(self) -> None:
        self._driver: ctypes.CDLL | None = None
        self._next_look = 0.0
        self.has_seen_a_failure = False

    def wait(self) -> None:
        """For the kernels that are still running, whichever thread has launched them."""
        if not self._driver and (now := time.monotonic()) >= self._next_look:
            self._next_look = now + LOOK_S
            if handle := _dlopen(DRIVER.encode(), os.RTLD_NOLOAD | os.RTLD_LAZY):
                self._driver = ctypes.CDLL(DRIVER, handle=handle)
        if self._driver:
            self.has_seen_a_failure |= next(filter(None, _synchronize(self._driver)), 0) not in (0, _NOT_STARTED)


def a_kernel_has_failed() -> bool:
    (watch := KernelWatch()).wait()
    return watch.has_seen_a_failure


def _synchronize(driver: ctypes.CDLL) -> Iterator[int]:
    """Gives each call's error, or 0. Most libraries use a device's primary context, and PyCUDA makes its own."""
    devices, flags, is_active, context = c_int(), c_int(), c_int(), c_void_p()
    if driver.cuDeviceGetCount(byref(devices)):
        return
    yield driver.cuCtxGetCurrent(byref(context))
    if context:
        yield driver.cuCtxSynchronize()
    for device in range(devices.value):
        yield driver.cuDevicePrimaryCtxGetState(device, byref(flags), byref(is_active))
        if is_active:
            yield driver.cuDevicePrimaryCtxRetain(byref(context), device)
            yield driver.cuCtxPushCurrent_v2(context)
            yield driver.cuCtxSynchronize()
            driver.cuCtxPopCurrent_v2(byref(context))
            driver.cuDevicePrimaryCtxRelease(device)
