# After a logout, `minimize` could not start a peer again

**Found by** a model that tested deployments against mocks of Slurm, Kubernetes and systemd.

**How it showed.** With /dev/shm emptied and the peer killed, the call neither went on nor raised.

**Cause.** The fork server's socket had its only name there. So had the count of a seeded search's draws.

**Fix.** Peers reach the socket through a descriptor that the caller holds. Without the count, random structures are drawn unseeded.

**Test.** `tests/optimize/test_logout.py`.

**Cost.** None.

**Rejected.** An abstract socket, to which any user could connect.
