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

## The pause, traced

`python -m studies.large_archive` is that ring. A peer had 32 writes under way, each of one leader, so it delivered barely as many as it found, and its backlog was at the limit even in the calm. A pause then stopped the others within half a second.
Leaders that wait now share their writes. On three full cores, the other two made 17% of their rate during the pause before that (one pause), and over 110% after (six pauses; they get the third's core).
Over 30 s from the pause they made 97 to 109% in four pauses, and 98% in one under a profiler. Over 20 s they made 81% in the sixth, since the repair takes the same cores. The largest peer grew by 17 to 27%.

Profiles then showed passes over all the leaders, each of which held up the loop:

| Where | Share of a peer's time | Now |
|---|---|---|
| Each new label was inserted into the index by itself | 12% | A poll's news goes in with one pass |
| A rise of the floor removed 12,500 entries one by one | 10% | One slice |
| Repair judged every label that it was told of | 11% after a pause | It skips those that are the same here |
| Each page looked at a whole segment, at every holder | 10% beside listers | The ids stay sorted while clients list, and a full page is a quarter as long |
| A backup ranked all results a dozen times a round | 42% of the command | Once for each seal |

**These gains are not shown one by one.** On the full cores, runs of the same code differed more than the changes did.
On an idle machine of 32 cores, with three rings at a time and three runs of each in turn, the code before did not reach 100,000 evaluations in 88 s (9 rings of 9). It now takes 31 to 45 s.

**What is left.**

- **A ring that fills its archive at 3,000 leaders a second then stalls.** In the 12 s after, the median `best` took over 100 ms in 7 rings of 9, and up to 9 s. The search all but stopped in the three rings that counted it, and a peer took up to 418 MB. It went on by itself. Three full cores make only 1,500 a second, and did not show it.
  The guess is that delivered leaders pile up in the outbox while polls are late. Sharing the writes has removed the brake that hid this. [Another brake](large-indexes.patch) is written, and not yet measured.
- **Listing clients still slow `best`.** Beside 20 of them its median was 26, 29 and 293 ms on the idle machine, and its p90 0.3 to 1.3 s.
- **A repeated backup still takes time for every leader.** Each of up to five rounds fetches and merges every peer's whole inventory. On the full cores a second backup took 38 s, down from 50, and as long as the first.

## Checking a large backup

A repeated backup hashed every file, which for three weeks of history is 150 GB. Beyond 2 GB it now hashes the files that were written or touched since the last one began, and one part of the rest, of at most 64.
The price is that silent damage may wait for 64 backups. A pack is hashed before its records move into a new one, whose hash would otherwise vouch for the damage. No backup of that size was timed. This [was taken back](bugs/backups-vouch-for-unchecked-files.md).
