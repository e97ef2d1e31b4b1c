# Machines that were added to a ring without a majority took no copies

**Found by** a model that tested the documented limits.

**How it showed.** The three machines of a ring died 40 s apart. Three more were added after the second, and were up beside the last holder for 40 s. Their disks held nothing, and an acknowledged entry was gone.

**Cause.** Without a majority nobody gets an id, and repair offered copies only to members.

**Fix.** A member that reaches too few others for its copies says so to each applicant, which then fetches its acknowledged entries. They are ordinary entries of that disk: `export --data` reads them, and the peer brings them along when it is let in, or into a ring that is started anew.

**Test.** `tests/peer/test_shelter.py`.

**Cost.** While fewer than three members are in reach, each applicant lists that member's entries every 10 s.

**Tried and failed.** Granting ids without a majority was rejected, since newcomers could then make a smaller side the larger. Judging the shortage at the applicant cannot work: the last member of a ring has no witness, so its table still shows the others as up.
