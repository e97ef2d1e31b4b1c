# Without `--machine`, nobody took the place of a node that died with its locks

**Found by** a model that tested deployments against mocks of Slurm, Kubernetes and systemd.

**How it showed.** The next machine became a new member, and the stopped run did not finish.

**Cause.** A locked peer was never picked.

**Fix.** Before it adds a member, a launcher looks for a locked peer that has written since its start, and then neither answers nor writes for 15 s. The launcher's lock is named after the peer's folder, so the dead node's does not matter after the takeover.

**Test.** `test_a_machine_without_a_number_takes_the_place_of_one_that_died_with_its_locks` in `tests/launch/test_takeover.py`.

**Cost.** A new machine on a shared folder asks each running peer once, and waits 15 s if one is silent.
