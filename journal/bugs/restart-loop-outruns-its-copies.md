# A peer that kept restarting outran its copies, and its holders then dropped them

**Found by** a model that had not written the code, in the simulator.

**How it showed.** Four peers on links of 1.5 MB/s made results of 400 KB every 0.2 s. One was killed every few seconds and came back after 1 s, the last time with an empty disk.

| Kills | Before | After |
|---|---|---|
| 17, 3 s apart | It said `recovered`, and lacked 19 s of work | It lacks 1.3 s |
| 11, 4 s apart | It said `lost`, though its three holders were up throughout | It says `recovered`, and lacks 8.8 s |

**Causes.** A peer pauses when a copy is about to be 15 s behind, but it measured that from its own start. So each restart allowed more work, which kept the link too full for any copy to arrive.

A holder drops a version that is eight restarts old, once the owner says that it has merged it. The owner said so as soon as its own disk had that work. All three holders then dropped their only copy.

**Fix.** Until its first copy is confirmed, a peer adds a second for each commit of its earlier sessions that the newest copy lacks. Until then it also lets no holder drop a version for its age.

**Tests.** `tests/peer/test_restart_loops.py`. Each of the two fails without its part of the fix.

## Downtime does not count

The search began with a milder case, which had been listed as a known issue. A peer is down for a while, restarts, and loses its disk before its first new copy has arrived. It then recovers from the copy that it sent before its first crash, which by the clock can be any age.

That is no breach of P2. The peer says `recovered` and gives the state's time, no fresher copy exists, and it loses only the seconds of work on either side of the downtime.
Nor could any design prevent it, since the second crash can come before the first message. Waiting for a copy before the first evaluation would only leave undone the work that is at risk. So the 15 s are those in which the peer ran.
