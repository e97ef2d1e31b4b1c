"""Starts the tool that `timing.py` asks for. MPI listens on every interface, so both get loopback and no more."""

import os
import sys
from pathlib import Path

from studies.against_ray import confinement
from studies.answer.rivals.trial import given

# A rank takes messages only between evaluations. With MPICH's own buffers, senders would wait for that.
_MPICH = {
    "MPIR_CVAR_CH4_NETMOD": "ucx",
    "UCX_TLS": "sm,self",
    "MPIR_CVAR_CH4_SHM_POSIX_IQUEUE_NUM_CELLS": "512",
    "MPIR_CVAR_CH4_CMA_ENABLE": "0",
}


def main() -> None:
    confinement.enter()
    trial = given()
    if trial.tool == "pygmo":
        from studies.answer.rivals import archipelago

        archipelago.run(**trial.settings)
    elif "PMI_RANK" in os.environ:
        from studies.answer.rivals import propulator

        propulator.run(**trial.settings)
    else:
        mpiexec = str(Path(sys.executable).with_name("mpiexec"))
        options = ["-launcher", "fork", "-iface", "lo", "-n", str(trial.cores)]
        os.execve(mpiexec, [mpiexec, *options, *sys.orig_argv], os.environ | _MPICH)


if __name__ == "__main__":
    main()
