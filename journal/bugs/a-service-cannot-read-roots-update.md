# The peers of a service could not read root's update

**Found by** a model that tested deployments against mocks of Slurm, Kubernetes and systemd.

**How it showed.** After 30 s, none of 544 rows was of the new code.

**Cause.** Its files were private to root.

**Fix.** Root gives them to the owner of the folder of snapshots.

**Test.** `tests/ring/test_packages_of_an_update.py`.

**Cost.** None.
