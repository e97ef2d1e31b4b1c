# The first poll of aged disks

## The problem

`kestrel-aged` on 512 real cores (`1ab6089`): reads timed out at 12 peers, one peer took 862 MB, and only 690 ranks were called exact. One slow peer had
logged 671 `replicated` in 50 s, so the first guess was a burst of copies with no bound.

## The cause

That guess named an effect. In the logs the median peer had 800 `replicated`, and the swollen ones had *fewer*. They were 35, scattered round the ring, and
already large when the window began. A poll of 512 peers has 23 relays.

Aged disks have an archive but no index and no floor, as after an upgrade from 0.2.0. Without a floor every entry is news. So each peer answered the first
poll with 4,000 labels, each relay merged 90,000, and the poller was sent up to two million. Relays that were too slow were replaced by others, which swelled in turn.
For half a minute no poll raised the floor to the new results, so all 400,000 founders were copied three times. A ring of up to 32 has no relays, and small drills had never shown it.

## Options

| | |
|---|---|
| Give the aged disks an index | It mends the scenario and not the upgrade |
| Each peer reports only its share of the leaders | The smallest answers. But ties put all the leaders on three peers, so an answer would have to say where it was cut, and the index could not count as built |
| **Every peer and relay passes on the best 2 × `archive.size`** | Chosen. Whatever is left out has more results above it than can rank, so exactness needs no new rule. It is twice, so that one poll raises the floor |
| Always send only a peer's share of its outbox, as before the first floor | A peer whose lineage is taking over the leaderboard would be held to 5 results a poll |

A relay of 23 now merges at most 46,000 labels, once: 0.17 s and 20 MB, timed alone. In a simulated ring of 36 with 20 leaders, the largest answer fell from 60 KB to under 4.

Looking for the same kind elsewhere found one more: 4,096 requests of a kind could wait for their handlers, whatever their size. That is 8 GB of 2 MB weights. They now count by
their bytes, up to 32 MB of each kind. Pulls, pages and draws already had bounds.

## After

Burnt and pinned, 32 peers on four virtual machines, one run of `kestrel-aged+busy:120` with 7 crashes: no breach, 118 MB, three copies again within 3.2 s. The slowest of 11,486 reads took
1.6 s, at a peer that had been launched with an empty disk 1 s before. At a peer that had been up longer, none took 0.5 s.

A peer sent 348 KB/s, against a target of 160. Repair was 316 of that, or 173 MB a crash, and 11% of the peers crashed a minute. At the standard run's 4% that would be about 120 KB/s and the
rest. Three copies within 10 s leave no way to send less than the 100 MB that the peer held.

## The breach of `rules`

In this run and the next, peers "stopped although no rule was met". All were on one machine, which logged the stop 0.1005 s before any machine had asked for it. Its clock was behind, and
the checker took 0.1 s on trust. It was the drill's fault. Each machine now compares its clock with the first one's in the audit, and the checker allows for a larger difference only if that shows one.

## On one machine, with full cores and a full disk queue

The run on 512 cores could not be repeated. These are slept, with 120 s of faults, on 5 or 6 cores of a machine whose other cores and disk were in use. A monitor noted each second how busy those cores were.
*Light* disks have the same 4,000 entries each, of a tenth the size, and islands of 25. One run of each.

| Peers | Disks | Warm-up | Commit | Result | Slowest `best`, s | Memory, MB |
|---|---|---|---|---|---|---|
| 44 | One real disk | The fill | `4d32dd1` | **P8 and `progress`**, in two runs. Writes hung for over 15 s in both | 10 | 136, 139 |
| 44 | In memory | The fill | `4d32dd1` | No breach, though the cores were nearly always full | 0.8 | 123 |
| 44 | One real disk | 120 s, fill included | `084b1d8` | No breach | 0.7 | 104 |
| 160 | Light, in memory | The fill | `d5347a8` | **P8 and `progress`**. The cores were 99 to 100% busy at each breach that was listed | 8.6 | 82 |
| 100 | Light, in memory | The fill | `9ae70ad` | **P8**: too few exact ranks for 2 s after the fill, with the cores 99% busy. All were exact 2 s before the cores fell to 71% | 1.7 | 75 |
| 130 | Light, in memory | 100 s, fill included | `084b1d8` | No breach. While other jobs filled the cores and the first three hubs were killed, 24 reads were refused | 7.4 | 79 |

No run gave a wrong answer, lost an entry or breached `rules`, and no peer swelled, with relays in use. The breaches are ranks that were not called exact, reads that were refused or timed out, and live peers that were declared down.
They came with the fill of the islands, which evaluates 1,600 times faster than the search, on cores or a disk that it had filled. The checker is not told of either.

In the second run on the real disk, repair sent 3.9 GB, against 1.5 in memory, since [slow disks were given more to write](bugs/slow-disks-are-given-spare-copies.md).
