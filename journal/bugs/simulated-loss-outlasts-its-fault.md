# Simulated loss outlasted its fault

**Found by** seed 77420032, with evaluations of 8 ms.

**How it showed.** 30 s after a bad network, `top` counted a live peer as unreachable. Pings were answered, but polls that needed more than a datagram were not.

**Cause.** The simulator's, not the ring's. It drew all of a payload's rounds of retransmission when the payload was sent. Six faults overlapped, so 6 KB that were sent at 36 s were due at 142 s,
though nothing was lost after 49 s. Later payloads kept their order behind it. Batches, which we had suspected, only shifted the timing.

**Fix.** When a link stops losing packets, whatever it holds up arrives within two more rounds. The seed fails on `4deb2801`, and passes there with only this change.

**Test.** `test_payloads_that_loss_has_held_up_arrive_soon_after_it_ends_once_and_in_order`. It replaces the seed's expected failure, which later commits had already made pass by chance.
