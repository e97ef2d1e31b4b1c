# A state that turns up after over 16 restarts is not counted

**Found by** a model that read how states are merged.

**How it showed.** In simulation, a peer worked while it was cut off, lost its disk, restarted 18 times, and then got that disk back. Its results were merged, but the count lacked their evaluations.

**Cause.** A state lists its last 16 sessions, and has only a sum of the earlier ones. Whether that sum includes an older state's work is not known.

**Tried and failed.** Counting such a state's last session, in e1c63ce3, passes the test. But it counts an ordinary old copy twice (410 for 405 in `tests/peer/test_merges.py`), which would end a budget early. It was undone.
We then thought that an exact list would have to travel with each commit. At 3% of crashes a minute, three weeks are 900 sessions, so that would be tens of KB every 2 s to each holder. Listing only the sessions that ended in a loss would save about half, and was not built.

**Fix.** The list changes only when a state is merged, which is about once a start. So it is a record of the state, like a candidate, and is copied only when it changes (`peer/search/sessions.py`). It is the same `Account` by which former members' sessions are already merged.
The version vector still lists 16 sessions, and decides what is merged. Whatever the whole list has beyond the vector's count is added to the watermark. A state with no more than 16 earlier sessions has no such record.

Our first version passed its unit tests and failed the simulated one. A restart merges its state a second time, with the spool's results but without the records, and that passed for a state whose list was lost.

**Test.** `tests/peer/test_short_counts.py`, and `test_a_late_state_adds_its_failures_and_is_no_gap` for failures and the history.

**Cost.** About 50 bytes for each session, once a start. Sessions that an earlier release had already summed up stay as they are, and so do those of a state whose record is damaged in every copy.
