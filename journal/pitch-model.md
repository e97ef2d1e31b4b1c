# The pitch networks and their operators

## The problem

An evaluation may take as little as 50 ms, has to be real training, and has to give the same result on a slow machine
as on a fast one. An earlier small experiment on other flights had shown what works in that time: predict the change in
pitch, give each channel's recent differences as inputs, inherit weights, take a few Adam steps, end with a ridge
readout. We kept all five. These are the decisions on top of them.

## Decisions

**Growing changes nothing at first.** The readout sees the features and every layer, and new inputs and units start with
zero outgoing weights. So a child that adds a channel, a lag, a unit or a layer begins exactly as good as its parent, and
the mutation is judged by what training makes of it. A test holds this for every cell. Removing things and changing a
cell do lose what was learnt there, and the readout's closed-form solve repairs what it can.

**One parent gives the weights.** The units of two networks do not correspond, so the second parent lends only part of
its choice of inputs, in a fifth of the children. We did not measure whether that helps. The odds of the
mutations are first guesses too; nothing has tuned them.

**The weights describe themselves.** A candidate's bytes hold the design, the channel names, the scaling and the
horizon. That is about 35 bytes an input. It pays three times: an export works on a machine with no flights, `predict`
needs no settings, and a child can inherit by channel name from a run on other flights.

**Work is estimated, never timed.** `cost_s` goes through a linear model of a step's time to a number of steps, so a
small network gets more steps than a large one. The constants were written down from the earlier experiment's step times
and then checked, on random designs, in CPU time on a busy machine. They were close enough to leave alone:

| `cost_s` | Designs | Least | Median | Most |
|---|---|---|---|---|
| 0.05 | 40 | 0.041 | 0.048 | 0.054 |
| 0.2 | 10 | 0.162 | 0.191 | 0.219 |
| 2 | 3 | 1.69 | 1.94 | 2.18 |

**A network is a function of one window of raw rows.** Differences are taken inside the window, missing values count
as average, and memory starts at zero. So training, scoring, `predict` and the ONNX graph compute the same function, and
the tests compare them to five digits. The price is that 12 rows of each 64 only warm the network up.

## What the real flights changed

The first version worked on generated flights at once: after 300 evaluations it removed 76.1% of the persistence error
on test flights, against 71.8% for ridge regression. On the three real flights nearly every winner sat at the largest
ridge penalty on offer, 0.3, which said that the range was wrong.

So we trained one fixed GRU of 16 units for 150 steps on one real flight and scored it on the other two, with no
selection. The figure is the share of the persistence error removed, as a mean over the three training flights:

| Training | All 51 or so channels | 8 chosen channels |
|---|---|---|
| as first written: clip at 8 standard deviations, squared error, weight decay 0.1 | -0.251 | 0.010 |
| clip at 3 | -0.123 | 0.006 |
| Huber loss | -0.105 | 0.021 |
| weight decay 2 | -0.185 | 0.018 |
| 30% of the inputs dropped in each window | -0.263 | 0.021 |
| no levels, only differences | -0.059 | 0.003 |
| clip at 4, Huber, decay 2, levels scaled by 0.3 | -0.048 | 0.016 |
| the same with dropped inputs | -0.018 | 0.019 |

Solving the readout of the first row with a penalty of 0.03 gave -0.568, and with 2 it gave -0.022. The closed-form
readout is the most dangerous step when data is scarce.

We took clipping at 4, a Huber loss, weight decay 1, penalties up to 3, and input dropout as a gene. We expected that to
improve the winner of a search, and by itself it did not: its test figure was 0.014 before and 0.003 after (4 and 6
runs, so within the noise). The table's two columns differ by more than its rows do. Which channels a network reads
matters most, and that became the guard in [overfitting.md](overfitting.md).

## Left open

- The first design spoke of about 6,000 weights. Random designs have a median of about 3,000, and breeding stops at 8,000.
- A heading that wraps from 359 to 0 is clipped, not unwrapped.
