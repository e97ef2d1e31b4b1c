# CI on eight cores

**Problem.** CI took 39 minutes on 32 cores. It now has 8, and a limit of 90 minutes.

| Part | CPU on 8 busy cores | How it was counted |
|---|---|---|
| 2,989 simulated tests | 287 minutes, of which 113 are in the 182 that take over 20 s | Each test's process time |
| 4,138 tests with real processes, on one Python | Over 127 minutes, for the 89% that had run | The workers' and their children's time. Processes that detach are not counted |

With the second Python and the known issues that is over 11 hours, or about 85 minutes if no core ever idles.

| Option | Verdict |
|---|---|
| Run fewer at once | The cores are the limit, and not the load: with a load of 50, only 3 of 3,700 real tests failed |
| Run the simulations beside the real tests, in the idle scheduling class | Chosen. They fill the time in which real tests wait, and every stage's tail |
| Shorten the dear simulations | No. Their sizes and seeds are what they test |
| Leave the dearest to a large machine | Chosen, for those in `tests/large.txt` |
| Run only what depends on the interpreter on the second Python | Chosen, with under 24 cores |

**Cost.** A small machine's CI no longer sees a break of the large tests, nor most faults that show only on the second Python. `.ci/run` says so when it begins, and runs everything with 24 cores or more.
So `make test-large` is due on a large machine after any change to `peer/`.

**The question for a machine of 32 cores:** do the tests in `tests/large.txt` pass on the present peers? They took four and a half minutes there. The first run found [stand-ins that filled a wave's links](bugs/narrow-new-holder-gets-no-stand-in.md), and all 182 pass with that mended.

**A second question:** do the other simulated tests, and the simulated known issues, hold with that mend? They take three core-hours. They do. One test there needs the libraries installed, which they were not on that machine, and it passes where they are.

**Result.** `.ci/run` took 61 minutes on 8 cores, beside some other work. The real tests took 28 of them, and the simulations ended after 56.
