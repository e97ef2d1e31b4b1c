# A large result had the time of one of 2 MB to arrive

**Found by** a model that tested the fixes for submits, commands and exports, as a lead.

**How it showed.** In the simulator, weights of 6 MB could not be read across a link of 0.3 MB/s: "the peers that hold it stopped answering". Writes allow for 0.2 MB/s.

**Cause.** Reads, and a submit's search for an earlier result, gave every record 15 s.

**Fix.** A holder says how large the record is, and the time follows from that.

**Test.** `tests/peer/test_submits_under_strain.py`, `test_a_large_result_has_time_to_cross_a_slow_link`.

**Cost.** Two messages have one more field. The size is not known, and the time is still 15 s, for the best of a lineage that `get` reads from its maker, and for a fork's look at a result that it has already imported.
