# Migration, selection, and why sharing did not pay at first

## The problem

The ring is worth its protocols only if it searches better than the same machines apart. The target: reach the isolated
peers' final best in half the evaluations. Sharing also has a known price, that every island ends up with one family.

All runs here are the real peer code in the simulator. Pitch runs train for real, at 0.05 s an evaluation, and all tuning
used the generated flights of seed 1. `Hills` is the cheap stand-in of `studies/hills.py`. Figures are the mean best
fitness, with the standard deviation between seeds. The variants were patched in for the experiment, and most no longer exist.

## On the stand-in, selection mattered and the draws hardly did

16 peers, 4 islands of 10, 8,000 evaluations, 6 seeds. The standard deviation at the end is 0.02 to 0.04.

| Variant | Half way | End |
|---|---|---|
| isolated, tournament 3; 12 | 0.388; 0.423 | 0.469; 0.516 |
| ring, tournament 3; 6; 12; 30 | 0.451; 0.490; 0.492; 0.504 | 0.579; 0.623; 0.650; 0.663 |
| *The rest have tournament 12.* A draw never; every 40; 20; 5 | 0.497; 0.501; 0.514; 0.530 | 0.646; 0.648; 0.656; 0.685 |
| draw a shelf's best entry, not one of its best three | 0.503 | 0.672 |
| draw the ring's best, which every peer already has | 0.518 | 0.669 |
| exchange never; every 10 | 0.488; 0.506 | 0.641; 0.658 |
| the owner does not take in what it archives | 0.456 | 0.580 |
| one island of four sheltered | 0.510 | 0.666 |
| an archive of 1,000, not 30 | 0.515 | 0.656 |

In a small ring the owner's migrants do nearly all the sharing. Only a draw every 5 evaluations, which the traffic budget
rules out, gained as much as one standard deviation. So draws and exchange stay at one in 50.

## On pitch, the ring was no better than isolation

8 peers, 4 islands of 5, 2,400 evaluations, 3 seeds:

| Variant | Half way | End | Test error at the end |
|---|---|---|---|
| isolated | 0.777 | 0.793 ± 0.002 | 0.0445 |
| ring | 0.787 | 0.794 ± 0.012 | 0.0452 |
| ring, tournament 12 | 0.786 | 0.795 ± 0.011 | 0.0452 |
| ring, tournament 12, a draw every 10 | 0.785 | 0.788 ± 0.003 | 0.0465 |

We had expected to tune migration, and more of it made things worse. The spread gave the clue. Of eight more rings, six
ended between 0.786 and 0.789 and two at 0.800 and 0.805. Those two were the only ones whose winner read `Roll`. The nose
drops in a turn to either side, so roll is useless to a linear readout, and each input is charged for. The ring soon
agreed on a family that had dropped it. Our reading is that isolated peers, with eight times the families, usually kept it in one.

So we took a stalled network, added `Roll`, and followed the lineage. The gain in thousandths of fitness, at a learning rate of
0.002, for Elman, GRU and LSTM cells:

| How the input is added | After 1 generation | After 4 | After 12 |
|---|---|---|---|
| zero weights, as first written | -2, -1, -2 | -1, -1, -3 | 0, 0, -1 |
| the same, in networks that began with random biases | -1, -3, -1 | -1, -1, -1 | -1, 0, 1 |
| two *probes*: new units that show `tanh(1.5 x ± 2)` | 0, -1, -3 | 7, 1, -1 | 13, 11, 9 |
| no probes; the readout averaged with the parent's | -2, 0, -2 | -1, -1, -2 | 0, 0, -1 |
| probes; the readout pulled ten times less toward the parent's | 5, 3, -1 | 15, 12, 8 | 21, 20, 16 |
| probes; the readout averaged with the parent's | 8, 6, 3 | 17, 16, 14 | 21, 21, 18 |

Probes alone should have paid at once, since the readout is solved in closed form. They did not, because the solve was pulled
toward the parent's readout by a penalty of 0.3, and that holds a new signal of small variance at zero. An average of the
fresh solution and the parent's keeps what the ancestors saw without that bias. Both changes are needed, and we took both.

8 peers, 4 islands of 5, 2,000 evaluations, tournament 8, a draw every 40, 5 seeds:

| Variant | Half way | End | Test error at the end |
|---|---|---|---|
| probes, weaker pull | 0.798 | 0.809 ± 0.004 | 0.0423 |
| probes, averaged readout | 0.802 | 0.812 ± 0.002 | 0.0420 |
| the same, isolated | 0.780 | 0.796 ± 0.006 | 0.0438 |
| the same, taking in the ring's best every 10 evaluations | 0.801 | 0.811 ± 0.003 | 0.0422 |

Probes make the first layer grow, and a test then showed an unselected lineage stuck at the limit on weights, unable to
become an LSTM. Resizing can now halve a layer. On the three real flights, over 12 searches of 1,000 evaluations, the
test skill was 0.011 ± 0.023 before these changes and 0.025 ± 0.040 after: no harm that we can see.

The weakness of all this: we found the trap by looking at the generated flights, and other seeds of them have the same
physics. It shows that the operators can now find a curved input, and not that real flights have one.

## Tournaments of 8

| Tournament | 3 | 8 | 10 | 20 |
|---|---|---|---|---|
| pitch, islands of 5 (as above, with shelter): half way, end | 0.800, 0.810 | 0.796, 0.809 | | 0.799, 0.809 |
| pitch, islands of 25, 2,800 evaluations, 5 seeds | 0.783, 0.805 | | 0.797, 0.811 | |
| `Hills`, 8 peers, islands of 200, 80,000 evaluations, 3 seeds | 0.712, 0.846 ± 0.006 | 0.832, 0.922 ± 0.010 | | 0.884, 0.928 ± 0.072 |
| pitch as `make run` has it, 4 seeds: end | 0.787 ± 0.002 | 0.789 ± 0.004 | | |

Small islands do not care, and large ones were held back by 3. At 20 the spread between seeds is seven times that at 8, which
looks like settling on the wrong hill.

We feared that better parents would put more children into the islands, each of which costs traffic. They do not: in one
island of 200 on pitch, 48% of the first 350 children entered and 34% of the fourth 350 with tournament 3, and 47% and 28% with 8.

## Sheltered islands

At 600 peers with 4 islands of 10, the first design did collapse. Of 63 families, 31 were bred from after 100 evaluations a
peer, 12 after 200 and 7 after 260. Fewer draws could only delay that, and would delay a real winner just as much: a winner
that spreads *is* a collapse. So the two jobs go to different islands. A quarter of them take in nobody, and 48 families
were still there at the end of the same run (with tournament 8 and a draw every 40).

Shelter has a price. On pitch with 8 peers it cost 0.007 half way (0.796 against 0.803) and 0.004 at the end, with the same
test error. On `Hills` with 64 bits, run until it had nearly converged, it gave 0.971 against 0.967, which is within
the noise (4 seeds). So we have measured the diversity, and have not measured a gain from it. We kept it because a lab's run lasts
thousands of generations, and without it the ring would be down to a few families within its first ten.

## The result

On two sets of flights that tuning never saw, the ring needed a median of 50% and 57% of the evaluations
([Search quality](search-quality.md)). The first set alone would have let us call the target met; we ran the
second because it was so close. Shelter may account for the miss; we did not run these two sets without it.

## Not tried

- Starting a sheltered island afresh once it has stalled. In a long run most will have, and their evaluations are then wasted.
- The odds of the mutations, and any replacement other than that of the worst member.
- Pitch at the lab's size: its islands take 480,000 evaluations just to fill.
