# Repair took time in the square of the number of missing entries

**Found by** a model that tested a large archive on healthy disks.

**How it showed.** Four real peers held 100,000 tiny entries. One lost its disk, and two others died 35 s later. In each of three runs, 9,000 to 15,000 acknowledged entries were then on no survivor (P1).

**Cause.** For each batch of 32 entries, the receiver went twice through everything that it still lacked.

**Fix.** The receiver keeps a cursor in the list of what it lacks, and looks only at the next batch.

**Test.** `tests/peer/test_cost_of_repair.py` counts how often a wiped peer asks whether it lacks an entry. For 10,041 entries that fell from 619,193 times to 126,473 (simulated).

**Cost.** None.
