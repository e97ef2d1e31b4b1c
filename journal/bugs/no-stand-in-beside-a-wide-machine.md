# Islands and rows stayed on one machine while another was down

**Found by** a model that tested the core.

**How it showed.** Machines ran 8, 1 and 1 peers, and a small one was down for 100 s. The wide one was then lost, with up to 837 rows, and some islands went back over 100 s. The third machine had been up with room.

**Cause.** To keep a few peers from being swamped, only entries got a stand-in outside a machine with over eight peers for each live one elsewhere. And a set got none if its usual holders were all on that machine, as those of a small machine's islands can be.

**Fix.** Islands and rows take any live peer on a second machine. In a ring of three machines or more they do so whatever their usual holders are; see [the design](../machines-as-domains.md).

**Test.** `test_islands_and_rows_leave_a_wide_machine_whatever_ails_another` in `tests/peer/test_machines_as_domains.py`.

**Cost.** One peer may hold the islands of a whole machine. If it cannot keep up, that machine slows down.
