# The files of deploy/ could lose a run, or keep it from going on

**Found by** a model that tested deployments against mocks of Slurm, Kubernetes and systemd.

**How it showed.** A rolling update replaced four pods before any successor had joined, and the run was gone. Under the systemd unit, a run with `outputs` never began. With `--grace-s 300`, a Slurm task missed its requeue.

**Cause.** Kubernetes rolls by default. `ProtectSystem=full` makes /etc/evoring read-only. The script asked for the requeue only once the launcher had exited.

**Fix.** The manifest has `OnDelete`, and the unit `ReadWritePaths`. The script asks for the requeue at most 75 s after the warning.

**Test.** The last tests of `tests/ring/test_notice.py`, which reads the two files, and of `tests/host/test_sbatch.py`.

**Cost.** Pods are replaced by hand.

**Rejected.** A readiness probe. Before `start` no pod is a member, so it would hold up a correction of the manifest.
