# A waiting machine forgot the ring at a restart, or never found the recovered one

**Found by** two models that tested the fixes to the ring.

**How it showed.** A replacement had copied all entries while it waited to join, and the last member was lost. After a restart it refused `recover`, and gave nothing to a second replacement. All 20 entries went when it was lost too.
And a replacement that knew only the addresses of lost machines waited for ever, with its copies, after `recover` at another.

**Cause.** An applicant saved nothing of the ring, and was told only of members.

**Fix.** An applicant that copies entries saves its last welcome, apart from a member's config. If no ring answers for 10 s after a restart, and it still has entries, it takes that welcome as if another applicant had sent it. So its disk counts as lost, as before, and it has no vote.
A peer that cannot let applicants in tells each of the eight that it last heard of. Since those may be behind, a welcome with an older config no longer replaces the table.

**Tried and failed.** Two ways were rejected on paper. Saving a member's config would make readers of stopped folders take the disk for a member's. Recalling the ring at once would keep the machine, and its entries, out of a ring that was started anew.

**Test.** The four tests of a waiting machine in `tests/peer/test_shelter.py`, and `tests/ring/test_restarted_shelter.py` with real peers.

**Cost.** One more value in the database, which is written when the config or an address changes. `evoring recover` waits through the first 10 s after the restart. After those, `start --anew` is refused there, and names `recover`. If a ring that was started anew is out of reach for those 10 s, the machine needs another restart to join it.

## A recalled ring that is dead

A model that tested the fix found that such a machine never joined a run that had been started anew, if it booted over 10 s before the members. A first repair waited for the new ring's welcome, which never came, since peers drop every message of another ring.
Now a member answers such an application with a bare envelope. An applicant that has heard no member of its recalled ring then begins again without it. `test_so_it_does_if_it_has_recalled_the_old_ring_before_the_new_one_answers` shows it.
