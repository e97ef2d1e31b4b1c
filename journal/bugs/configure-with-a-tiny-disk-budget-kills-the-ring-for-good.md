# `configure archive.disk_mb=1e-20` killed every peer, and again at each restart

**Found by** a model that tested the fixes for submits, commands and exports.

**How it showed.** The command succeeded, and 2 s later 5 of 5 peers had died of an `OverflowError`. The setting was on their disks, so they died again before it could be undone.

**Cause.** The percentage of the archive's room that is in use passed 64 bits, and could not be encoded. The [first fix](configure-with-a-huge-number-kills-every-peer.md) looked only at upper bounds. A call that could not be encoded was also left half registered, which broke the shutdown.

**Fix.** The setting begins at 0.001. No other setting or stop rule is a divisor. A call is encoded before it is registered.

**Test.** `tests/ring/test_smallest_numbers.py` sends ever smaller numbers as every setting and rule, and the peer then has to finish.

**Cost.** A run file with a budget under 1 KB is refused.
