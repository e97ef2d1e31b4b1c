# One `configure` with a 20-digit number killed a majority

**Found by** a model that tested the operator's tools, and a model that read the code for faults.

**How it showed.** `islands.draw_every=99999999999999999999` killed 3 of 5 peers, as the client went from each to the next.

**Cause.** Three settings had no upper bound, and MessagePack has no such integer.

**Fix.** They end at 2^63 - 1, as TOML's integers do. The client no longer [passes such a request on](one-submit-crashes-every-peer.md).

**Test.** `tests/ring/test_bad_requests.py` sends four huge numbers as every setting, rule, peer and count.

**Cost.** None. A [lower bound](configure-with-a-tiny-disk-budget-kills-the-ring-for-good.md) was missed.
