# The export that a stopped machine advised was refused

**Found by** a model that used the pitch search from the manual. On one machine of a stopped ring, `status` said that `evoring export --dir DIR` reads the disks, and that exited with 1.

**Cause.** The advice took no account of disks on other machines, without which `export` wants `--data`.

**Fix.** It names the disks with `--data` if the ring may span machines.

**Test.** `test_the_export_that_a_stopped_machine_advises_names_its_disks` in `tests/cli/test_finding_the_ring.py`.
