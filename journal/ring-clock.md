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

If every peer is suspended together, the ring's clock stands still. No result is made in that time.
