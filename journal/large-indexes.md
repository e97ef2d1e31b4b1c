# Large indexes

## The problem

With 100,000 leaders on three real peers, a pause of 6 s cut the ring to under a fifth of its rate for 10 to 25 s, and once grew a peer to 1.3 GB.
A peer that had missed a poll had another digest, and three things then grew with `archive.size`:

- It answered each poll with every leader that it held, twice over.
- It pulled the buckets that differed. There are 16, so a few dozen new leaders made that the whole index.
- Each poller pulled from it likewise, and began another pull at each poll.

Decoding those messages stalled the loops, so more polls were missed.

## The options

| Option | Verdict |
|---|---|
| A deeper tree of digests | Rejected by arithmetic. A pause misses thousands of leaders, spread evenly over the ids, so it would take about as many leaves as there are leaders |
| Sending what is newer than a time | Rejected. A pull must prove that it has everything, and no clock may be part of that |
| **Sending what was added since a digest that both have had** | Chosen. An index only grows, so the digest is the proof (`peer/archive/index_log.py`) |
| A peer that differs says nothing of what it holds | Rejected. A leader that only a minority has indexed, and whose finder is dead, would be missed |
| **It names its best 2,000, and no list is exact below those** | Chosen. It agrees again within a poll or two |

A pull comes in pages of 4,000 labels, worst first, so a label that rises meanwhile is still met. With no digest in common it goes by the buckets, as before.
A poller of a large index makes one pull at a time, and passes on only the best page of what it has pulled.

## Results

On the same three peers, with 35,200 slept evaluations a minute before the pause, the slowest 10 s after it made 31,400. No peer took over 215 MB, against 189 before the pause, and every read was answered and exact (one run, on busy cores).

## What is left

**The pause itself still costs the other two.** In a second run, on cores that were full, they made 21% of their rate during the 6 s, 71% in the next 5 s, and then all of it. That is not traced.
With a few thousand leaders or fewer they lost nothing in the first 4 s. Two of three peers can give no leader its three copies, so the likely cause is the limit on a peer's backlog of leaders, and not the index.

A peer that agrees still answers with one bit for each leader, which is 12.5 KB at the largest size. The news of a poll grows with the rate of new leaders, and not with the size.

## Listing clients

Twenty clients that listed the archive with `full=true` used up the [clients' share of the loop](http-under-flood.md), and 17 of 24 reads of the best and submits at that peer were refused. The rest took a second.
Pages now have a share of their own. Beside the same clients, all 159 were answered, and `best` took 10 ms in the median, as in the calm (real peers, one run each).
The price is that a peer under both floods gives HTTP twice as much: 40% of one core, in place of 20%. Letting short requests overtake within one share was rejected, since a page that has begun overdraws it for 150 ms.
