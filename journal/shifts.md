# The test for shifts

## The problem

An exact run checks a machine by repeating a score. A noisy run could not, so it watched files instead, and three releases of watching each left holes.
In 0.5.0, editing an SQLite database outside the project mixed 87 old scores with 63 new ones, and the run exited with 0. A simulated machine that added 100 to every score was accepted.
Nine tests in `tests/known_issues` showed such cases. The scores themselves show them all, whatever the cause, if the shift is large against the noise.

The aims were: hold a machine within about 250 of its evaluations after a shift of three standard deviations, and at any start or finish; no false alarm in three weeks of 600 machines; 1% of the evaluations; and machines that differ a little go on.

## The test

Each machine draws one structure, and ranks each draw in a baseline of 24 to 64 earlier draws. It sums by how much the ranks exceed an allowance of 0.88, or 0.91 for the smallest baseline, as a CUSUM does.
A test ends as sound when the sum falls below its start, usually at the first draw, and as a shift after the worth of 30 draws beyond the whole baseline. It keeps no state between tests, so "the last sound test" has a plain meaning.

| Option | Result |
|---|---|
| Means and standard errors | Not built. In an earlier model of 6,000 machines it held 1,171 sound ones under t3 noise, and 5,118 under lognormal noise |
| A rank test against no shift at all, over eight windows, with a baseline that grows to 1,024 | Not built. In that model it finds 0.5 deviations after 8,600 evaluations. For the same reason it held 7% of machines that differ by 0.2, and 73% under an hourly drift of 0.3. It also needs a baseline that machines merge |
| Ranks against an allowance | Chosen. It is blind to shifts under about 1.7 deviations, and that is what lets real machines go on |

The allowance must lie under 0.89. By Cantelli's inequality, that is the least chance that a draw which is shifted by three deviations beats an old one, under any noise. Gaussian noise gives 0.98.
The smallest baseline misses that bound, since its own error is 0.06, but none of the six noises below comes near it.

## The model

`python -m studies.shifts` drives the product's `ShiftTest`. Each case is one run of 600 machines for three weeks, with 1.2 million evaluations and 21 restarts each. It has no ring; `tests/peer/test_shifts.py` checks the schedule in the simulator.

No machine was held in any of these 22 runs. The shares are those of the draws, with a baseline of 64, and of 24 in brackets.

| Machines | Draws |
|---|---|
| Equal, with Gaussian, t3, lognormal, coin, rare or bimodal noise | 0.51 to 0.69% (0.50 to 0.72%) |
| Noise up to three times the baseline's | 0.87% (0.85%) |
| Each off by half a deviation | 0.78% (0.62%) |
| Each off by a whole one | 1.00% (0.88%) |
| A new offset each hour, with a deviation of 0.3 | 0.71% (0.64%) |
| Measured times, on machines that differ up to 16 times | 0.51% (0.51%) |

Each run has only one baseline, and an unlucky one is the real risk. Over 2,000 Gaussian baselines, Lundberg's bound on any false alarm in such a run averages 5e-19 (1e-8) for equal machines, and 6e-8 (6e-4) for machines that are off by half a deviation.
It grows in proportion to the tests, so by 1,200 for evaluations so cheap that a machine is tested four times a second.

Delays are of 1,000 shifts each, with a baseline of 64, and of 24 in brackets. A shift of two Gaussian deviations takes 316 evaluations, and with a baseline of 24 it is often missed.

| Noise | Evaluations from a shift of three deviations to the hold: median, 9 in 10 | Found by the test at a start or finish |
|---|---|---|
| normal | 144, 226 (147, 246) | 100.0% (100.0%) |
| t3 | 142, 230 (151, 268) | 99.9% (97.7%) |
| lognormal | 138, 222 (146, 255) | 100.0% (97.9%) |
| coin | 126, 208 (132, 211) | 100.0% (100.0%) |
| rare | 129, 219 (141, 229) | 100.0% (97.6%) |
| bimodal | 130, 210 (126, 209) | 100.0% (100.0%) |

## Who draws the baseline

`init` does, if 24 draws take under 2.5 s, or under 10 s and 1% of the budget. The run file then takes it to restarts, joiners and backups for nothing. For slow runs, old runs and `minimize`, a peer draws it.

- **Merging the draws of all machines** would be quickest, but a wrong machine among the first would be half of the baseline, and never be held. So only the lowest peer that is up draws, and the result never changes.
- **A draw before the first evaluation** cannot know that it will take an hour. Ending it after a few seconds would kill a user's function in the middle of, say, a download. So the first evaluation is the measure: its result is held back, and if it was quick, the baseline is drawn and the job is done again.
  Without that second evaluation, an edit during the very first one is missed, and one known test made just that edit.
- **Slow evaluations** get one draw for ten of the ring's. That is the price of not delaying short runs: a shift in the first 240 evaluations goes into the baseline.

Peers pass the baseline on beneath the ring, with the spans of flagged results, so `peer/` only awaits a last test and shows the flags. A backup writes it into its run file. A fork that keeps old scores keeps their baseline.

## Measured objectives

Times differ between machines by any factor, and between an idle `init` and a full ring by many deviations. Telling a time from noise by its correlation with the evaluation's duration would be one more guess, so the user names it.
A measured objective is held only if it becomes 100 times better, as when its unit changes. A worse one harms no front. A run without `noisy` has declared that it has no noise, so there whatever varies counts as measured, as in 0.5.0.

`measured` also exempts a figure from the exact check. That ends the false refusals for a peak of memory and for a timed constraint, but only for users who set it, so those known issues stay.

## One stream of noise

`random.Random(1)` in a constructor gave 32 distinct scores in 90 evaluations. Two new processes now draw the same structure. Equal draws prove nothing, since noise may be discrete or absent.
But all orders of the same independent draws are equally likely. So the run is refused only if a new process repeats a sequence that had a chance below 1e-9: 13 distinct scores, or about 33 tosses of a coin. Continuous noise costs four draws and two loads.
Comparing the states of generators would need no draws, but it would refuse a seeded generator that no score depends on, and miss native ones.

The same two processes show a function that caches its scores. Its baseline would be 64 copies of one draw, and every other process would be held, so it gets no test.

## Variables

A small change of a variable is below any test, and peers already saw it. A local ring is now refused. Machines of a cluster may rightly differ, as in `HOME`, so each is held only to its own first value.

## What went wrong

- The first version did not vouch for the inputs of a draw. A file that was wrong while the baseline was drawn would have held the run for good once it was restored. Draws now pass the same check of files as results, which also gives the better message.
- Tests of the watch counted calls, and their edits moved into the baseline, where several still passed and proved less. Their counters now skip draws. Making the first results again also hid a clash of scratch files that a test had put into the first evaluation.
- The allowance was 0.85 at first. An hourly drift with a deviation of 0.3 then held 3 of 600 machines, in its worst hours. 0.88 costs sensitivity below three deviations: a coin that shifts by two is found by 30% of the tests at a start, and was by 89%.
- A test had no end if nothing in its baseline varied, so a run without noise whose measured objective was steady never finished.
- Four evaluators draw at the finish, and the peer was done while one still ran. It was killed holding a user's lock. The finish now waits for it.
- `start_from` drew the old baseline's structure in a space that had gained a parameter, and failed.
- With eight evaluators, one of them drew while seven went on, and the hold came after 286 evaluations. All of them now join a test that has lasted four draws.

## Before there is a baseline

A test of an edit during a call of eight evaluations failed once in CI, and then passed 12 times alone. With six copies of it on one core, it failed in 2 of 66 runs.
Both folders had no baseline, and a draft of two draws that had taken 0.13 s each. A run draws its baseline at once only if 24 draws fit into 2.5 s or into a tenth of its budget.
So this was no race and no lack of power. Any run of under 240 evaluations that took over 0.1 s each had **no test at all**, and load had merely made a quick function into such a one. With a sleep of 0.11 s the test failed every time.

| Option | Result |
|---|---|
| A whole baseline at once, if it takes under a minute | Not built. It moves the threshold, and a search of 20 evaluations would make twice as many draws |
| Repeat old results at the finish, and rank each among its repeats | Not built. A shift after the second result leaves two old draws, and no test that holds for every noise can tell those from outliers |
| Four draws first, and a test of their means | Not built. Noise with two narrow modes would raise a false alarm in 3% of the runs |
| Four draws first, and a shift only if 64 later ones all lie beyond them | Chosen. Under any noise, that happens by chance in 2 of C(68, 4) tests, or one in 400,000. The test ends at the first draw that does not, so a sound machine pays 1.7 draws on average |

It finds a shift of six Gaussian deviations in at least 198 of 200 tests. Only the peer that drew the four uses them, and only until it has a baseline, so a run makes few such tests.
The same test vouches for a baseline that was spread over the run, before anyone gets it. Until then a shift among its draws widened it, and so hid itself.

Reading for other ways in which a call could end unchecked gave these:

| Way | Now |
|---|---|
| With several evaluators, a first evaluation read its data before the draws and ended after them. Its result was older than the baseline, and was kept | Each evaluator makes its first result again, unless that took over 10 s |
| The repeats after a short call had no test | They are tested against the four draws too |
| Eight draws fail in a row at the finish. Waiting could last for ever, and a failure shows no shift | The run ends, and `minimize` says that no test followed its last results |
| Four draws take over 10 s, and the budget is under 40 evaluations. Or evaluations take over 10 s, and the machine has made under ten rounds | Likewise. A test would add a tenth or more to a run that is dear already |
| The function caches its scores | Likewise |
| Peers other than the lowest, before there is a baseline | They have no test yet. Under `minimize`, they say so as above |
| The shift spares the drawn structure, or is undone between two tests | No draw can show it |
