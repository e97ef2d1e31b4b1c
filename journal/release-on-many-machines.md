# 0.4.0 on many machines

## The questions

One machine has 32 cores, one disk and no network, and the simulator charges a guessed cost for CPU, or none. That leaves two questions.

1. **Does `falcon` keep its promises when a real third of its machines vanishes?** On one machine it ran with 48 peers and a sixteenth of their evaluators, and [filled the cores](falcon.md#falcon).
   All 313 peers and 10,000 evaluators need about 200 GB of memory. With slept evaluations, 18 machines of 8 cores should hold them.
2. **Does `kestrel` keep 40,000 evaluations a minute on 600 real cores, with at most 0.6 point of waste net of the rig?** The cost is burnt, so this takes 75 machines of 8 cores.
   `kestrel-fast` runs briefly on the same machines, since its target for CPU is stated for 600 peers.
3. **Do the leavers of `falcon` hand over in the time that the shipped Kubernetes manifest gives them?** The first run raised this. It had the scenario's 7 s, where the manifest allows 9.8 s, and 17 peers shared each machine's link and disk.
   The second has the release's code, 9.8 s, and the same 144 cores as 36 machines.
