# In a ring of three, a full disk kept another peer with notice from leaving

**Found by** a model; it was listed as a known issue.

**How it showed.** The peer exited with status 3, and blamed too little time. It stayed a member, and so held up the finish.

**Cause.** A hand-over wanted a copy on each of the two that stay. It [gave up on those that are down](nobody-can-leave-while-one-of-three-stayers-is-down.md), but not on those that can store nothing.

**Fix.** After a third of its notice, a peer counts only those that stay, are up and report no failing disk. At least one must confirm everything. With fewer copies than are due it logs `few_copies`, and warns that its folder should be kept. If too many disks fail it does not leave, and names them as the cause.

**Test.** `tests/peer/test_notice_beside_a_full_disk.py`. A real peer with 20 s of notice left after 8 s, and every acknowledged entry could be read. A limit on file size stood for the full disk.

**Cost.** Newer entries have one copy until the disk is mended or a machine joins. The peer went in any case. A disk that hangs counts as failing only after 15 s.
