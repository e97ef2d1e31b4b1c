# Two processes with one id

The newer process used to take the id, and the older one copied its archive to it before it exited. That was a fourth way to move entries, with
two bugs of its own, and a mistyped `--id` ousted a healthy peer.

Now the incumbent wins. Before a process takes an incarnation, it asks a peer where its id is, and then that address whether it is alive. The
question names no incarnation, because any ping that did would already have displaced the incumbent. It costs a round trip, and 0.7 s if the id
is believed up at an address that is silent.

Two can still run at once, if one was paused or cut off. We weighed letting the older win then too, which would be one rule for both cases. But
after a takeover the launcher follows the newer folder, and the ring has used the newer process meanwhile. So the lower incarnation saves its state
on its holders and exits. For the archive that is one crash with a lost disk, which P1 allows.

The rule for full disks stays, since a second process that can store nothing must not evict one that can.

Treating the older process as a crash lost whatever it had found while it was cut off. It now [hands all of that over](bugs/replaced-peer-cannot-hand-over-after-a-cut.md), by the same paths as a leaver.
