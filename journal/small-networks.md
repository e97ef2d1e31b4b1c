# Small networks

A flight computer has room for only so many weights. Pitch's random networks have 16 units or more, and selection went by skill alone, so small networks were hardly ever tried.

## The design

One operator cuts a genome down to a budget, by units and less often by inputs and lags. Drawing again until a child fits, as the older bound of 8,000 does, would never end for a budget of 200.
It serves `max_weights`, and the front: there, half of the random networks get a budget that is log-uniform from 20 weights up. Without either setting it draws no random number, so such searches breed as before.

The limit is checked where a structure is parsed, so it also holds for submits, seeds and imports. An export under a limit has no average, since `predict` would prefer it and it has up to 16 networks.

## Measured

`python -m studies.pitch.sizes` runs real rings of three peers, here for 1,500 evaluations at a horizon of 10, three times each. Nothing was tuned. These are mean squared errors of the most accurate network, with the median in bold.

| Flights | Search | Validation | Test |
|---|---|---|---|
| 3 of an SR22, `cost_s = 0.05` | Front | 1.398, **1.411**, 1.457 | 0.667, **0.690**, 0.895 |
| | Skill alone, one island of 10 | 1.386, **1.398**, 1.437 | 0.772, **0.811**, 0.912 |
| | The front's best under 200 weights | 1.422, **1.471**, 1.478 | 0.679, **0.721**, 0.804 |
| 12 of a PA-28, `cost_s = 0.1` | Front | 5.856, **5.957**, 5.969 | 4.361, **4.439**, 4.624 |
| | Skill alone, one island of 10 | 5.631, **5.767**, 5.926 | 4.499, **4.538**, 4.590 |
| | Skill alone, default islands | 6.697, **6.732**, 6.747 | 4.762, **4.779**, 4.963 |
| | The front's best under 200 weights | 6.261, **6.388**, 6.422 | 4.436, **4.629**, 4.958 |

Every front had 11 to 19 members and reached down to 2 weights.

The first comparison, with the default islands, had the front 12% ahead. That is no gain of the front's: it has one island, and the default ones are too many for so small a budget. One island of 10 is the fair rival.
The target was to come within 2% of it. On the test flights the front's median is ahead, by 15% and 2.2%, though runs differ by more than that.
On the validation flights it is behind, by 0.9% on the SR22 and **3.3% on the PA-28, which misses**. Longer searches, and rings under churn, were not measured.

## What did not close the gap

| On the PA-28 | Validation | Test |
|---|---|---|
| Breeding from the more accurate of two parents (commit `34566ca4`) | 5.972, **6.002**, 6.164 | 4.493, **4.502**, 4.533 |
| A population of 10, as the rival has; the three rings shared their cores | 5.808, **5.944**, 6.110 | 4.438, **4.459**, 4.723 |

On the SR22 the first gave medians of 1.402 and 0.832. Neither was kept. The likely cause remains that a front spreads its children over all sizes, so its most accurate line gets fewer generations.
