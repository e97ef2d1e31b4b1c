# Against pygmo and Propulate

## The problem

[The wide island](wide-island.md) was measured in the simulator, against models of central methods. A model may flatter either side.
So here pygmo 2.20.0 and Propulate 1.2.2 (on MPICH 5.0.2) run beside real peers, and the real peers check the simulator.

## The result

Median seconds to the target on 64 evaluators, of three runs, with no faults.

| | `nk` | `ellipsoid` | `route` |
|---|---|---|---|
| **With the problem's own `breed`** | | | |
| evoring | 53 | 65 | 145 |
| pygmo, fully connected islands | 61 | 73 | 137 |
| Propulate, the best 8 as parents | 64 | 102 | 231 |
| **With the tool's own operators** | | | |
| Propulate, its default operators on the best 8 | | 39 | |
| Propulate, CMA-ES | | 25 | |
| pygmo, CMA-ES | | 65 | |
| evoring with an `Array`, *in the simulator* | | 12 | |

With the same operators, evoring and a well set up pygmo are level: their ranges overlap on `ellipsoid` and `route`, and touch on `nk`. Propulate takes 1.2 to 1.6 times as long as evoring, though its best `ellipsoid` run beat all of ours.
On `ellipsoid` the operators matter more than the tool. Propulate's CMA-ES is 2.6 times as fast as evoring with that problem's `breed`. A user of evoring would give it an `Array`, but `live` cannot run that, so the last row is not from real processes.

Three runs on a busy machine show no difference under about a third. Nothing here is deceptive, so the greedy settings that suit both tools cost them nothing.

## The method

```sh
python -m venv /tmp/pygmo && /tmp/pygmo/bin/pip install numpy pygmo==2.20.0
python -m venv /tmp/propulate && /tmp/propulate/bin/pip install propulate==1.2.2 mpich==5.0.2
python -m studies.answer nk ellipsoid route --cores 64 --seeds 3 --jobs 3 --limit-s 400 \
    --pygmo /tmp/pygmo --propulate /tmp/propulate \
    --methods live propulate pygmo:topology=fully_connected,migration=broadcast
```

An evaluation sleeps for 0.4 to 1.2 s. The tools' code is in `studies/answer/rivals`, and they start only in a network namespace that has nothing but loopback.

| Method | What ran |
|---|---|
| `live` | `evoring run` at its defaults, with peers of 8 evaluators |
| `pygmo` | An archipelago with one `mp_island` of 8 members for each evaluator, on a ring. Our algorithm does one evaluation for each `evolve`, so an island migrates after every one. Parents are two tournaments of 8, and the child replaces the worst. The policies for selecting and replacing migrants are the defaults |
| `topology=fully_connected,migration=broadcast` | The same, but every island is offered every other's best before each evaluation. That is nearly a central GA |
| `pygmo:operators=sade` | Its self-adaptive differential evolution on those islands, one generation for each `evolve` |
| `pygmo:operators=cmaes` | No archipelago: one population of 64, with each generation spread by `mp_bfe` |
| `propulate` | One island of all ranks, with its checkpoints, as by default. Our propagator selects as the default one does, two at random of the best `size`, and then calls `breed` |
| `propulate:operators=default` | `get_default_propagator` |
| `propulate:operators=cmaes` | `CMAPropagator` with `BasicCMA`, at its defaults |

Neither tool has defaults that settle the matter. pygmo's islands are unconnected unless given a topology, and Propulate has no default `size`. We chose 8, as in the model of the central GA, and tried a ring and 128 once each. Nothing else was tuned, and Propulate was not tried with several islands.
MPICH got 512 buffers for each rank, so that a sender need not wait for ranks that are evaluating. With our `breed`, a known child is bred again: Propulate knows all that were evaluated, and a process of pygmo's knows its own children and the islands that it has served.

A tool's clock runs from the start of its first evaluation to the end of the one that meets the target. evoring's starts 0.8 s before its first bred child, since earlier evaluations may be checks, and runs until a client has read the answer from the archive. Nobody's start-up counts.
The seed fixes a tool's breeding, but not the sleeps, and `live` takes no seed. So no run can be repeated exactly.

## Every run

The machine has 32 cores of an AMD EPYC. Up to 13 of these runs shared it with each other and with the test suite, so it was overloaded throughout. Load is the mean of the one-minute load average during a run, and busy is the share of the evaluators' time spent in evaluations.
The load cost pygmo most, since each step passes through its driver. Its busy share was as low as 80%, so on a quiet machine it may be up to a fifth faster, and ahead of evoring.

| Problem | Method | Evaluators | Seconds, by seed | Busy, % | Load |
|---|---|---|---|---|---|
| `nk` | `live` | 64 | 53, 45, 56 | 99, 100, 99 | 76, 76, 76 |
| `nk` | `propulate` | 64 | 63, 68, 64 | 99, 99, 98 | 72, 90, 162 |
| `nk` | `propulate:size=128` | 64 | 131 | 98 | 135 |
| `nk` | `pygmo` | 64 | 153 | 89 | 132 |
| `nk` | `pygmo:topology=fully_connected,migration=broadcast` | 64 | 56, 61, 67 | 92, 93, 83 | 71, 69, 148 |
| `ellipsoid` | `live` | 64 | 61, 76, 65 | 99, 99, 99 | 92, 89, 89 |
| `ellipsoid` | `propulate` | 64 | 109, 48, 102 | 98, 100, 98 | 89, 69, 157 |
| `ellipsoid` | `propulate:operators=cmaes` | 64 | 25, 25, 24 | 96, 98, 96 | 104, 76, 84 |
| `ellipsoid` | `propulate:operators=default` | 64 | 40, 39, 23 | 95, 97, 97 | 162, 123, 118 |
| `ellipsoid` | `propulate:operators=default,size=128` | 64 | 122 | 95 | 87 |
| `ellipsoid` | `propulate:size=128` | 64 | 170 | 98 | 101 |
| `ellipsoid` | `pygmo` | 64 | 251 | 96 | 111 |
| `ellipsoid` | `pygmo:operators=cmaes` | 64 | 65, 83, 60 | 66, 64, 62 | 72, 70, 143 |
| `ellipsoid` | `pygmo:operators=sade,topology=fully_connected,migration=broadcast` | 64 | 244 | 98 | 87 |
| `ellipsoid` | `pygmo:topology=fully_connected,migration=broadcast` | 64 | 76, 56, 73 | 85, 94, 80 | 95, 69, 137 |
| `route` | `live` | 64 | 103, 159, 145 | 99, 99, 99 | 77, 83, 84 |
| `route` | `propulate` | 64 | 231, 234, 219 | 97, 97, 96 | 81, 97, 145 |
| `route` | `propulate:size=128` | 64 | over 400 (loss 9.338) | 96 | 72 |
| `route` | `pygmo` | 64 | over 400 (loss 7.337) | 95 | 106 |
| `route` | `pygmo:topology=fully_connected,migration=broadcast` | 64 | 137, 123, 187 | 87, 96, 81 | 87, 113, 130 |
| `nk` | `live` | 256 | 35, 33 | 98, 96 | 137, 168 |
| `nk` | `pygmo:topology=fully_connected,migration=broadcast` | 256 | 62 | 59 | 87 |

Three more runs lost their figures, because the study failed to remove a folder into which a dying process still wrote. That is mended, and the table has their repeats. By the wall clock, with start-up, they took 311 s (fully connected pygmo on `route`, seed 2, at load 105; its repeat took 123 s), and 211 s and 410 s (`propulate:size=128` on `ellipsoid` and `route`).
With the lost run in place of its repeat, pygmo's median on `route` would be 187 s.

## The simulator

The simulator also crashes 3% of the peers a minute, which the real runs do not.

| Seconds to the target | Evaluators | Simulated | Real peers |
|---|---|---|---|
| `nk` | 64 | 52, 56, 59 | 45, 53, 56 |
| `ellipsoid` | 64 | 60, 78, 89 | 61, 65, 76 |
| `route` | 64 | 120, 155, 158 | 103, 145, 159 |
| `nk` | 256 | 31 | 33, 35 |
| `ellipsoid-array` | 64 | 11, 12, 18 | not run |

The two agree within the spread of the runs. The peers were those of 9ea31f20.
