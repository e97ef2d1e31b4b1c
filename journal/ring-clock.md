# How old is a list of leaders?

`top` calls its list exact for 3.3 s after the poll that vouched for it. A peer that has been stopped cannot tell that time: a suspend halts
`CLOCK_MONOTONIC`, its wall clock may be wrong, and a broadcast may have waited in its socket.

| Option | Verdict |
|---|---|
| `CLOCK_BOOTTIME` | Not built. It counts a suspend, but not every pause of a virtual machine, and says nothing of a message that waited |
| The hub of the best sends its latest outcome with each read | Not built. The hub may be the peer that slept |
| Number the polls, and let each vote name the last that is too old | Not built. A field in four messages, and each voter keeps a list of times |
| A poll for every `top` | Not built. It is a message to every peer |
| **A clock that every message moves forward** | Chosen. Up to 5 bytes a message. It replaced the outcome's two times, and the special case for a clock that is ahead |

Each peer's reading is its monotonic clock plus an offset, and the offset only grows, to the latest reading heard. An outcome is stamped when its poll begins.
Every `top` reads the best from a quorum, so afterwards its clock has counted all the time that any of that quorum has. If the list has aged meanwhile, `top` begins again.

The monotonic clock is a port of its own. libuv reads its clock once a turn, in whole milliseconds, so a peer would take a message to be from the future by that
much, and each hop would add to it. That is by reading; the loop's clock was not tried.

## When the clock loses count

The clock lives in memory. A peer that catches up from a quorum takes it from peers that have kept it going, but after most peers have restarted together it is back at 0, and
[a sleeper's old stamp passed for new](bugs/suspended-machine-calls-old-top-exact.md). So a peer that catches up without a quorum begins a new *era*, and an outcome counts only in its own.

| Option | Verdict |
|---|---|
| Void an outcome at every restart | Not built. With 18 restarts a minute, most lists would be void |
| Start from a saved reading, or from the wall clock | Not built. The first lacks the time that the ring was down, and the second trusts the clocks |
| Leap ahead on catching up without a quorum | Not built. A sleeper that is retired or has no vote is not waited for, so its clock may be ahead of the leap |
| Count such restarts in the register | Not built. A ring with full disks could not sync the count, and so could not be read after a power cut |
| **An era on every message** | Chosen. 1 byte, or 9 after such a restart. Its number comes from the epoch and the peers' restarts, so it passes an era that was not heard |

If every peer is suspended together, the ring's clock stands still. No result is made in that time.
