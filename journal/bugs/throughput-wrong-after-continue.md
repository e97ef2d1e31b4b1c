# The throughput was far too low after a continue

**Found by** a model that tested the dashboard.

**How it showed** After some minutes finished, the dashboard and `status` gave a tenth to a twentieth of the true rate, and 76 minutes left for 70 s.
In the simulator it was 9 to 12 a minute for 360.

**Cause** The time spent finished was one of the intervals of each peer's rate.

**Fix** A peer that is done starts its meter afresh.

**Test** `tests/peer/test_rate_after_continue.py`.

**Cost** None.
