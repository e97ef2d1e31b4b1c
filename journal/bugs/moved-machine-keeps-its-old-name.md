# A machine that had moved shared its name with the next one at its address

**Found by** a model that tested the core.

**How it showed.** A joined machine got a new lease, and a third machine joined at the old address. The ring took the two for one, so the first machine kept four of six votes, and no best could be read without it.

**Cause.** The launcher fixed the machine's name at its first address.

**Fix.** It names the machine at each start of a peer, by its present address, unless `--host` is a name.

**Test.** `test_a_machine_that_moves_is_not_named_by_its_former_address` in `tests/launch/test_intact_folders.py`.

**Cost.** After a move, `drain --host` takes the new address.
