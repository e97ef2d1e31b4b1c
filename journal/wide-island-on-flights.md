# The wide island on real flights

## The problem

The [wide island](wide-island.md) was tuned on problems that cost the same for every child, and have no test set. The target for the pitch search was to reach 0.5.0's final validation error in half the time on 32 cores, with a test error that is no worse.

**The test error is no worse, but the search is not twice as fast.** It takes 58 s to reach what 0.5.0 has at the end of 120 s, which is just under half. But 0.5.0 had that after 97 s already, and one of the three runs took 74 s.

## Method

    OLD/bin/python studies/pitch/sooner.py run LOGS --seconds 120 --keep 1 >> old.jsonl
    python studies/pitch/sooner.py run LOGS --seconds 120 --keep 2 >> new.jsonl
    python studies/pitch/sooner.py compare old.jsonl new.jsonl
    evoring export --dir 2/ring       # for the average

These are the [twelve PA-28 flights](search-quality.md#pitch-on-real-flights), with the default split and settings, one row ahead. `evoring run` had 32 peers on an idle machine with 32 AMD EPYC cores, and no faults.
0.5.0 (`84282b87`) and `d88120d0` ran in turn, each ring with its own seed. A client read the best network four times a second. The clock starts when the ring begins to search.

Errors are mean squares, in square degrees. The *target* is the median of 0.5.0's final validation errors, 0.5147. The best network is that of the highest fitness, which charges for inputs, so its validation error can rise.
Three runs show only large differences. Longer runs and peers of several cores were not measured. Ten rows ahead, where [searches overfit](overfitting.md#on-the-test-flights), is [below](#the-candidate-in-turn).

## With the default settings

| Run | Validation at 15 s | 30 | 45 | 60 | 90 | End | Seconds to the target; test error then | Final fitness | Final test error: the best; the average |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 0.5420 | 0.5431 | 0.5431 | 0.5190 | 0.5168 | 0.5147 | 97; 0.373 | 0.187 | 0.373; 0.356 |
| 0.5.0 | 0.5390 | 0.5390 | 0.5315 | 0.5179 | 0.5168 | 0.5127 | 101; 0.370 | 0.194 | 0.370; 0.353 |
| 0.5.0 | 0.5397 | 0.5411 | 0.5196 | 0.5120 | 0.5161 | 0.5161 | 55; 0.359 | 0.190 | 0.372; 0.354 |
| Now | 0.5399 | 0.5404 | 0.5404 | 0.5229 | 0.5108 | 0.5074 | 74; 0.366 | 0.199 | 0.365; 0.355 |
| Now | 0.5318 | 0.5318 | 0.5118 | 0.5065 | 0.5014 | 0.5022 | 41; 0.364 | 0.204 | 0.359; 0.350 |
| Now | 0.5418 | 0.5418 | 0.5241 | 0.5132 | 0.5053 | 0.5006 | 58; 0.370 | 0.207 | 0.362; 0.354 |

Every new run ends ahead of every old one, in validation and in the best network's test error. The average, which `predict` uses, is level. 0.5.0's median final fitness took 74, 70 and 58 s.

**The first 40 to 50 s go into random networks, in both versions.** Pitch's islands start full, so each peer evaluates 4 times 200 of them, and the ring 25,000. The wide island's share is 0 meanwhile, and more cores would not shorten that.
In those seconds the best fitness rises from about 0.145 to 0.155, and the first children take it over 0.17 within about 10 s.

From then on the wide island is on, since the best networks have at most 32 KB. Its share was 0.99 or more at 60 s, and 0.92, 0.89 and 0.68 at the end. `status` gave it 100%, 100% and 65% of the recent gains, and the rest to the open island.
From the first child to the target took 25, 1 and 15 s, against 0.5.0's 45, 57 and 15 s.

## With fewer founders

The obvious cure is a shorter start. These runs have `--seconds 60 --islands '{"founders": 8}'` or 64, in turn on another machine of that kind. 0.5.0 ran with the same setting, as a control.

| Run; founders | Validation at 5 s | 10 | 20 | 40 | End | Seconds to the target; test error then | Final fitness; inputs | Final test error: the best; the average | Wide share: least; last |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0; 8 | 0.5267 | 0.5095 | 0.5052 | 0.5021 | 0.5031 | 6; 0.363 | 0.195; 12 | 0.359; 0.350 | |
| 0.5.0; 8 | 0.5226 | 0.5116 | 0.5161 | 0.5074 | 0.5056 | 8; 0.367 | 0.196; 9 | 0.362; 0.352 | |
| 0.5.0; 8 | 0.5194 | 0.5136 | 0.5072 | 0.5066 | 0.5005 | 8; 0.366 | 0.198; 13 | 0.360; 0.353 | |
| Now; 8 | 0.5358 | 0.5253 | 0.5190 | 0.5113 | 0.5070 | 13; 0.370 | 0.205; 5 | 0.366; 0.359 | 0.88; 0.88 |
| Now; 8 | 0.5351 | 0.5253 | 0.5231 | 0.5224 | 0.5124 | 57; 0.372 | 0.199; 4 | 0.374; 0.360 | 0.07; 0.91 |
| Now; 8 | 0.5202 | 0.5203 | 0.5077 | 0.4891 | 0.4882 | 11; 0.366 | 0.224; 9 | 0.358; 0.350 | 0.32; 0.32 |
| Now; 64 | 0.5408 | 0.5273 | 0.5181 | 0.5149 | 0.5149 | Over 60 | 0.191; 5 | 0.382; 0.364 | 0.01; 0.01 |
| Now; 64 | 0.5345 | 0.5198 | 0.5183 | 0.5172 | 0.5067 | 44; 0.375 | 0.206; 5 | 0.368; 0.358 | 0.51; 0.95 |
| Now; 64 | 0.5313 | 0.5211 | 0.5104 | 0.5089 | 0.5013 | 11; 0.364 | 0.207; 8 | 0.361; 0.353 | 0.10; 0.92 |

We expected 8 founders and the wide island to be the best pair. **But 0.5.0 with 8 founders reached the target first in every round,** 13 times as soon as with its defaults, and had the best median test errors.
The wide island made 86% to 100% of its runs' recent gains, and ends with the higher fitness in five of six. In four of six, though, its winner reads only 4 or 5 inputs, and those four have the worst averages on this page.

The histories suggest why. A pitch child trains up to four times as long as its parent, so the search is a successive halving. The ring's best 16 are soon all fully trained, and the wide island skips the cheap rounds:

| Evaluations in 60 s, with 8 founders | Random: 0.07 s | 0.2 s | 0.9 s | Fully trained: 1.9 s |
|---|---|---|---|---|
| 0.5.0 | 621 to 671 | 243 to 254 | 435 to 465 | 698 to 801 |
| Now | 182 to 2,456 | 33 to 35 | 35 to 60 | 881 to 1,158 |

So few sets of inputs get a longer training. No run has tested that this is the cause. It also accounts for the new version making under half as many children with the defaults, which first looked like a slower evaluation. The same 48 networks took about the same CPU time in both versions.

## With fewer founders, and no wide island

These have `{"founders": 8, "wide": false}`. They ran on a third machine, with no control beside them, and its host held the cores back for 2% to 4% of the time.

| Validation at 5 s | 10 | 20 | 40 | End | Seconds to the target; test error then | Final fitness; inputs | Final test error: the best; the average |
|---|---|---|---|---|---|---|---|
| 0.5276 | 0.5243 | 0.5204 | 0.5122 | 0.5145 | 36; 0.361 | 0.194; 5 | 0.374; 0.354 |
| 0.5285 | 0.5166 | 0.5190 | 0.5097 | 0.5097 | 11; 0.366 | 0.192; 9 | 0.364; 0.352 |
| 0.5239 | 0.5148 | 0.5077 | 0.5139 | 0.5087 | 20; 0.361 | 0.192; 9 | 0.364; 0.355 |

All three meet the target, with averages as good as the defaults give in twice the time. We expected them to match 0.5.0 with 8 founders. They are slower, and their best networks are worse, which is not traced and may be chance or the machine.

## The candidate in turn

That pair, *few* below, then ran against both versions' defaults (`ed9cc897` and 0.5.0). The host took 11 to 17% of the cores in the first round, and under 0.3% in the others. Each cell has the three rounds in order.
The first case ran in turn, with 32 peers for 100 s. In the others the three rings ran side by side for 80 s, with 10 peers each, and changed cores in each round. Nothing had been tuned on those two.
The target is again the median of 0.5.0's final validation errors. Times may be up to 2 s late.

| Case; target | Ring | Seconds to the target | Final validation error | Test error: the best | The average |
|---|---|---|---|---|---|
| PA-28, one row ahead; 0.5152 | 0.5.0 | 91, 66, 47 | 0.521, 0.515, 0.509 | 0.375, 0.373, 0.364 | 0.353, 0.351, 0.355 |
| | Now | 67, 53, 61 | 0.497, 0.504, 0.499 | 0.359, 0.357, 0.355 | 0.352, 0.354, 0.352 |
| | Few | 46, 8, 18 | 0.510, 0.494, 0.500 | 0.365, 0.355, 0.355 | 0.353, 0.349, 0.348 |
| PA-28, ten rows ahead; 6.145 | 0.5.0 | Never, 65, 56 | 6.22, 6.14, 5.92 | 4.60, 4.62, 4.39 | 4.22, 4.24, 4.23 |
| | Now | 83, 55, 80 | 6.13, 5.88, 6.12 | 4.49, 4.63, 4.56 | 4.24, 4.34, 4.27 |
| | Few | 14, 31, 12 | 5.76, 5.92, 5.79 | 4.79, 4.50, 4.66 | 4.33, 4.21, 4.28 |
| Three flights of an SR22, one row ahead; 0.1275 | 0.5.0 | Never, 57, 68 | 0.1281, 0.1275, 0.1269 | 0.0642, 0.0601, 0.0621 | 0.0586, 0.0587, 0.0600 |
| | Now | 80, 55, 46 | 0.1266, 0.1245, 0.1247 | 0.0614, 0.0606, 0.0585 | 0.0594, 0.0577, 0.0562 |
| | Few | 42, 50, 14 | 0.1245, 0.1253, 0.1216 | 0.0590, 0.0630, 0.0590 | 0.0579, 0.0625, 0.0587 |

**Few founders reach the target first in all nine rounds.** On the case that suggested them they meet both targets. With the defaults, this release is again no quicker than 0.5.0, and ends lower.

The test errors do not follow. In both new cases the average, which `predict` uses, is 1.0% worse than 0.5.0's in the mean of three runs. On the SR22 it is 3% worse than with the present defaults, through one run whose average was hardly better than its best network.
Ten rows ahead, the lowest validation error has the highest test error, so there a quicker search only overfits sooner. The present defaults' average is also 1.3% worse than 0.5.0's there. The ranges of few founders overlap the others' in both cases, so their 1% may be chance.

## The decision

No default has changed, and the target for time stays missed with the defaults. The rule was to take the pair if it won on time with a test error that is no worse, and the two new cases do not show the second.
What it saves is about 45 s, once, in a search that is meant to run for weeks. What it risks is the variety of the average, for the whole run, and most on a few peers, which was not measured. The manual names the pair for short searches.

Untried are a start that is counted for the whole ring, which would keep the variety and shorten with more cores, and a wide island that waits until the cheap rounds are over.
