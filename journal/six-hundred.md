# Three times at 600 peers

Each set ran on 75 fresh virtual machines of 8 cores, burnt, as [docs/performance.md](../docs/performance.md) describes. The third is the one
given there. `kestrel-aged` had 96 peers in the first two.

| | First | Second (`820e3ed`) | Third |
|---|---|---|---|
| `kestrel`: goodput, % | 97.66 | 96.95 | 97.02 |
| `kestrel`: sent, KB/s | 54 | 64 | 64 |
| `kestrel-fast`: goodput, % | 95.43 | 93.55 | 93.65 |
| `kestrel-fast`: CPU an evaluation, ms | 1.34 | 1.97 | 1.96 |
| `kestrel-fast`: worst memory, MB | 148 | 136 | 103 |
| `kestrel-aged`: sent, KB/s | 143 | 174 | 146 |
| `kestrel-aged`: worst memory and disk, MB | 133, 934 | 111, 448 | 119, 503 |

## What we made of them

- **The drop after the first set looks like the machines.** Side by side on three 7-peer machines, the second set's code took 0.89 to 1.03 ms
  an evaluation and the first's 1.00 to 1.10. Within the third run, machines ranged from 1.35 to 2.43 ms, and those with the dearest ring
  tended to lose the most to other work too. We have no run of the first code on the later machines at 600, so a cost of scale that came in
  with later code is not ruled out. Traffic did rise with the code, which replaces a dead holder sooner.
- **We blamed memory on open TLS connections, wrongly.** It was mostly closed ones, waiting in a cycle for the collector
  ([disk and memory](disk-and-memory.md)).
- **`kestrel-aged` missed its traffic only in a small ring**, where the fixed bursts made 4.6% of the peers crash a minute. Repair is still
  121 of its 146 KB/s.
- **No tuning of the scheduler closed the gap in goodput** ([the beat](the-beat.md)). Timed warm in the simulator, a peer's protocol code at
  600 peers takes 1.3 ms a second, against 13 on a real core that it shares with an evaluator. What is left to try is fewer messages: polls for
  the best are 11 of the 26 that a peer receives each second.
