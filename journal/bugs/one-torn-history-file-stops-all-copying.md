# One history file that was cut short stopped all copying of the history

**Found by** a model that tested the fixes for hand-overs, forks and launchers.

**How it showed.** One compressed file of one peer was cut short, and that peer was drained. The drain of a healthy peer had then not ended after 60 s. A healthy peer's lost machine cost 53 and 68 s of rows, where 15 are promised.

**Cause.** A file's size was read from its last 4 bytes, which gave up to 4 GB. Each peer that was offered the file booked that much against its rate of intake, and refused every file for up to 9 minutes. The torn file also passed for the fullest copy.

**Fix.** A size of over twice a segment's is checked by decompressing the file. A damaged one counts as 1 byte, so any whole copy replaces it. The healthy peer's drain then took 1 s.

**Test.** `tests/host/test_history_sizes.py`.

**Cost.** About one cut in a thousand still gives a size that is believed. That is at most 4 MB, or half a second of intake.

**Tried and failed.** Decompressing every file at each start was rejected for its time. A limit on the booking alone was rejected, as the torn file would still count as a copy.
