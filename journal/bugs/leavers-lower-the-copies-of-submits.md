# Submits got two copies while three of five members were away after a missed notice

**Found by** a model that compared the guarantees with the project's requirements.

**How it showed.** In the simulator, three of five peers got notice, did not manage to leave, and came back 12 s later. Meanwhile submits were acknowledged with two holders. After a plain crash they would have been refused.

**Cause.** The number of copies followed the members that stay, from the moment at which the others began to leave.

**Fix.** It follows all members that are not retired. The checker now demands that of every acknowledgement.

**Test.** `tests/peer/test_copies_beside_leavers.py`. Its second test stages a related suspicion, and found no loss: four peers leave while one of the three that stay is down, all three lose their disks, and the leavers' folders bring every entry back.

**Cost.** If only one or two members stay, nothing is acknowledged, and new results wait in outboxes, until the others have left, are back or are retired.
