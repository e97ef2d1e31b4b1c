# Labels, notice and limits on real platforms

Reading the documents of Slurm, Kubernetes, three clouds and CUDA showed 13 places where they differ from what we had assumed. Everything here was tested against stand-ins only.

## Who finds the zone

The peer reads an option, a variable and Slurm's variables, and asks no service, for [the same reason as with notice](start-and-notice.md#how-notice-arrives). `spot.sh` and the manifest set the variable.
Slurm's top switch is common to all nodes, so the zone is the next one down. On a cloud the machine's type is the rack, since spot machines go by type and zone.
Before Kubernetes 1.35 a pod cannot see its node's labels without a cluster-wide role, which we did not want to ask for.

## Half of the machines, with 15 s of notice

`studies/notice.toml` has full islands of 20 MB a peer, and 20 requests a second. A peer has 70% of `--grace-s` to leave. The real peers slept, and shared their cores with other work.

| Ring | `--grace-s` | Left in time | The last, after |
|---|---|---|---|
| Simulated, 100 peers | 10 | 50 of 50 | 3.6 s |
| Simulated, 100 peers | 14 | 50 of 50 | 4.7 s, on a later commit |
| Simulated, 24 peers of 64 evaluators | 14 | 12 of 12 | 2.8 s |
| Real, 24 peers on 3 cores, twice | 10 | **4 and 9 of 12** | |
| Real, 24 peers on 4 cores, twice | 14 | 12 of 12 | 7.6 and 7.4 s |
| The same, with the machine's load at 105 on 32 cores, and HTTP kept open | 14 | **6 of 12** | |
| Real, 12 peers on 4 cores | 14 | 6 of 6 | 4.1 s |
| Real, 8 peers on 2 cores | 14 | 4 of 4 | 8.0 s |
| Real, 8 peers on 4 cores, with 100 MB of archive each | 14 | 4 of 4 | 5.3 s |

The first setting followed our own rule of 5 s below the notice, and so used 7 s of the 15. Those 5 s are for a launcher to see its peer die, which a pod does not need. The runs with 14 also had a core more, but their last leavers needed over 7 s.
The ring agreed within 0.8 s that the peers were leaving. The rest is copying, and where that was named, islands were the last to be done. A peer that runs out of time now says what it has not handed over.
So peers that are starved of CPU can still miss the notice. They give up their votes and stay members, for the standing order to retire. If they are half of the members, [it cannot](bugs/wave-on-starved-cores.md).
Two things might shorten it, and neither was tried. A leaver passes on its copies of islands whose owners are up and do that themselves. And it adopts the islands of those that left just before it, and has to hand them over again.

The drill found one difference from the simulator. A real peer closed its HTTP port at SIGTERM, and so refused clients for all of its notice: 87% of reads of the best were answered in a run of 24 peers. It now answers until it has left, and all were, in runs of 8 and 24.

## The other mismatches

| Mismatch | Fix | Not chosen |
|---|---|---|
| The kubelet has the kernel kill a whole container for one process's hunger | The peer kills its largest evaluator at 95% of the limit, only in such a cgroup. A very fast allocation can outrun it | An rlimit bounds address space, which CUDA reserves freely. Slurm's `--oom-kill-step=0` is unknown to older versions |
| Nobody can join once the first three pods are gone | The service's name is a join address, and a name's addresses are tried in turn | A Deployment would replace pods sooner, but has no stable names for the founders to meet at |
| `GraceTime` signals only steps | A small step passes the signal on, and the script then waits for Slurm to end it | With the launcher as the step, a SIGTERM for `srun` would kill it |
| All tasks get one `EVORING_HOST` | It may name an interface, or hold `%N` | |
| Azure's first answer may take two minutes | That request gets 130 s | |
| AWS's hibernation has no warning time | It is no notice. A leave that is frozen halfway would end in an exit | |
| GPUs of AMD and Intel, MIG, and invalid entries | The makers' own variables, `nvidia-smi -L`, and CUDA's rule for the list. Two MIG instances for one evaluator are refused before driver 570 | |

An evaluator that CUDA has left unusable [was already replaced](bugs/an-evaluation-leaves-things-for-the-next.md).
