# A jam that never cleared

## The problem

A review gave eight simulated peers links of 10 Mbit/s. After the first burst of about 40 archive entries a peer, the outboxes stood
still for 300 s and the run never finished. With weights of 100 KB each peer had sent 1.4 GB for 4 MB of entries; the standard 25 KB
jammed too.

Hedging caused it. An entry that is slow goes to a second coordinator, and each coordinator to one more stand-in every 0.8 s. That is
right for one dead holder. On a full link every attempt is slow, 32 entries at a time make up to 30 copies each, and each is sent again
when it times out. A delta that timed out was also sent again whole, which alone kept the jam going.

## Options

Simulated seconds until the run had finished, one run each; the search itself ends at about 40.

| Link, weights | Before | A window of entries, and a back-off | A window of bytes (chosen) |
|---|---|---|---|
| 10 Mbit/s, 25 KB | never | 43 | 43 |
| 10 Mbit/s, 100 KB | never | 82 | 89 |
| 2 Mbit/s, 25 KB | not recorded | 121 | 146 |

Both windows grow with each quick acknowledgement and halve at a slow one, and in both a holder that misses a delta pulls what it
lacks. The window of bytes is slower on the worst link. We chose it because slow disks also make acknowledgements slow, and small
entries should not then go one at a time. A client's submit passes the window.

## A wrong guess

We had not measured slow disks, and a second review did. With syncs of 1 s everywhere the window sank to one entry of 25 KB all the same,
and the time from a stop to the finish went from 10 s to 85 s. The window now discounts twice the peer's own last write, which brings
back the 10 s. Learning the usual delay from an entry that went alone was tried too, and brought back the jam at 2 Mbit/s. On such disks
2,120 entries are archived where 2,750 were before the window.
