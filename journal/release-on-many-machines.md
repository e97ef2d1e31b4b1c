# 0.4.0 on many machines

## The questions

One machine has 32 cores, one disk and no network, and the simulator charges a guessed cost for CPU, or none. That leaves two questions.

1. **Does `falcon` keep its promises when a real third of its machines vanishes?** On one machine it ran with 48 peers and a sixteenth of their evaluators, and [filled the cores](falcon.md#falcon).
   All 313 peers and 10,000 evaluators need about 200 GB of memory. With slept evaluations, 18 machines of 8 cores should hold them.
2. **Does `kestrel` keep 40,000 evaluations a minute on 600 real cores, with at most 0.6 point of waste net of the rig?** The cost is burnt, so this takes 75 machines of 8 cores.
   `kestrel-fast` runs briefly on the same machines, since its target for CPU is stated for 600 peers.
3. **Do the leavers of `falcon` hand over in the time that the shipped Kubernetes manifest gives them?** The first run raised this. It had the scenario's 7 s, where the manifest allows 9.8 s, and 17 peers shared each machine's link and disk.
   The second has the release's code, 9.8 s, and the same 144 cores as 36 machines.

[The figures of 0.4.0](figures-of-0.4.0.md) have the tables. The three clusters took 15, 128 and 15 core-hours.

## `kestrel`

The rate is met, and the waste is not. Of all cores' time, in percent:

| | 0.8 s | 50 ms |
|---|---|---|
| The peers' event loops | 1.29 | 2.54 |
| Their other threads | 0.31 | 0.55 |
| Kernel threads and interrupts | 0.60 | 0.80 |
| The tunnel, the machines' own agent and the drill | 0.85 | 1.32 |
| Taken by the host | 0.82 | 1.32 |

The bare loop reached 98.7%, and the ring 2.4 and 5.7 points less. Some of the last three rows is the rig's and is missing from the bare loop, and some of the third is the ring's own disk and network.
We cannot split them, so "net of the rig" is given as the first two rows alone, which is a lower bound. At 0.8 s that is already 1.6 points, against 0.6.
[On 152 cores before 0.3.0](figures-before-0.4.0.md#what-limits-them) the same rows summed to 1.26 and 2.66, and the worst peer took 122 MB where it now takes 157. The machines and the size differ, so that only suggests a loss.

The first report said that copies took up to 196 s to be restored. [The measure was wrong](copies-restored-on-600-cores.md).

## `falcon`

A destroyed machine would take the fitness function's log with it, and the checker needs that. So the zone was cut off and then lost power, 2 s before the scenario's time. Its peers never ran again.
When the faults were over, those machines were connected only to pack their logs. The checker was told of the power cut, and not of the partition, which would have excused more.

Both runs kept every promise that they exercised. The host took 12% of one machine in the first, and at most 6% of any in the second.
The slowest reads did not follow the loss. They came at the retirement a minute later, and at the wave, when islands are copied and adopted. The simulator showed none of this, since it charges no CPU in `falcon`.

## The wave

21 and 26 of 97 leavers left in time. The others gave up their votes, exited with status 3, and were retired. The checker counts each such exit as a breach of progress.

After the first run we blamed the rig and the short time: 49 leavers were ready by 7.5 s, and the two machines that we looked at each wrote 200 MB a second. **The second run showed that guess to be wrong.**
With twice the machines and 9.8 s, 21 were ready after 4 s, and only 29 after 7 s. Most machines were then half idle, while three or four stayed nearly full.
The disks of those that stayed grew by 6 to 7 GB in all. The median peer took 39 MB, and the busiest of the eight widest took 480 to 600 MB. Islands are placed by capacity, but a peer has one event loop however wide it is.
We infer that a few wide heirs hold up most leavers, since a leaver waits for every holder of its own islands, and of the copies that it keeps for others. [Heavy waves](heavy-waves.md) have the same shape. No run isolated it.

Two changes were tried in the simulator, on `studies/notice.toml` with 48 peers and slower links, one seed each. [Their code](release-on-many-machines.patch) is kept.

| Leavers that left, of 24 | 8 MB/s | 16 MB/s | 1,250 MB/s |
|---|---|---|---|
| As released | 7 | 12 | 24 |
| 1. A leaver passes on no copy whose owner is up | 18 | 24 | 24 |
| 2. After a third of its time, one such copy in another zone is enough | 9 | 15 | Not run |

Neither was kept. The first leaves one owner in eight, whose three holders all go, with no copy for some seconds, and P9 would fail if its zone went then. The second keeps that promise, and gains too little to tell from one seed.
Capping the share of islands that a wide peer holds was not tried. The wave was later [staged and traced in the simulator](bugs/leavers-wait-for-third-copies.md).
