"""What a worker tells its peer about its inputs with each result.

A *fingerprint* is 8 bytes: 4 name an input, and 4 its state. The first stands for the machine, the environment and
every file that was read while the problem loaded. An input that changed under one evaluation has two fingerprints.
A change only ever leads to a check, so a needless one costs an evaluation or two.
"""

import sys

from evoring.evaluate.project import plan
from evoring.evaluate.project.contents import digest
from evoring.evaluate.startup import sitecustomize
from evoring.evaluate.watch.audit import variables_of
from evoring.model.record import SETUP

VOLATILE = frozenset((  # these differ from one launch to the next
    "EVORING_PEER", "EVORING_PEER_PID", "EVORING_SLOT", "EVORING_TRIALS", "EVORING_TRIALS_SCRATCH", "EVORING_CHECK",
    "EVORING_PEER_FOLDER", "EVORING_PEER_EVENTS", "EVORING_LAYOUT",
    "CUDA_VISIBLE_DEVICES", "_", "OLDPWD", "PWD", "SHLVL", "TERM", "TMP", "TMPDIR", "TMUX", "TMUX_PANE",
    "SSH_AUTH_SOCK", "SSH_CLIENT", "SSH_CONNECTION", "SSH_TTY", "XDG_SESSION_ID", "DBUS_SESSION_BUS_ADDRESS",
    "INVOCATION_ID", "JOURNAL_STREAM", "SYSTEMD_EXEC_PID", "PBS_JOBID", "LSB_JOBID", "SLURM_JOBID", "SLURM_JOB_ID",
    "SLURM_JOB_START_TIME", "SLURM_JOB_END_TIME", "SLURM_RESTART_COUNT", "SLURM_TASK_PID", plan.VARIABLE,
    "OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "BLIS_NUM_THREADS", "NUMEXPR_NUM_THREADS",
    "EVORING_ZONE", "EVORING_USES", "ROCR_VISIBLE_DEVICES", "ZE_AFFINITY_MASK", *sitecustomize.PLACES,
    sitecustomize.LEFT_OUT, "LOKY_MAX_CPU_COUNT",
))  # fmt: skip

Fingerprints = tuple[bytes, ...]
OWN_PACKAGES = frozenset(("evoring", "msgspec", "typing_extensions"))


def changed(inputs: Fingerprints, known: Fingerprints) -> bool:
    """A file that is read for the first time is no change."""
    passed = set(known)
    new = [each[: len(SETUP)] for each in inputs if each not in passed]
    return not {SETUP, *(each[: len(SETUP)] for each in passed)}.isdisjoint(new) or bool(new and is_torn(inputs))


def last_states(inputs: Fingerprints) -> Fingerprints:
    return tuple({each[: len(SETUP)]: each for each in inputs}.values())


def is_torn(inputs: Fingerprints) -> bool:
    """Whether an input changed under the evaluation."""
    return len(last_states(inputs)) < len(inputs)


def versions() -> dict[str, str]:
    """Of the packages that this process has imported. An installed one that does not tell its own has an empty one."""
    names = sys.modules.keys() - sys.stdlib_module_names - OWN_PACKAGES
    modules = {name: variables_of(sys.modules[name]) for name in sorted(names) if name.isidentifier()}
    return {
        name: str(each.get("__version__", ""))
        for name, each in modules.items()
        if "__version__" in each or _is_public_package(name, str(each.get("__file__")))
    }


def _is_public_package(name: str, path: str) -> bool:
    return f"-packages/{name}" in path and not name.startswith("_") and not name.endswith("customize")


def fingerprint(name: str, state: object) -> bytes:
    return digest(name) + digest(state)
