# An update is confirmed by the peers

## The problem

`evoring update` wrote a signed file beside one run file, and said that it had succeeded. Two of the three ways to name a ring could leave [peers on other code](bugs/update-reaches-no-peer.md).
Its test for harmless edits also [passed a change of the fitness](bugs/update-takes-any-random-for-breeding.md).

## Reaching the peers

Only the last option was built. The others were ruled out by reasoning.

| Option | Verdict |
|---|---|
| Keep the snapshot's name in the agreed config | It would also cover peers that are down. But it changes the format, and a stopped ring could not be updated |
| Upload the files to each peer | A new way to write to a peer's disk, which a fix does not need |
| Number updates only by what peers report | Two updates of a stopped ring, by different routes, still tie |
| Succeed once one peer has it | That is the bug: 1 of 3 had it |
| Number by the clock, store wherever this machine sees the run, and ask every member | Chosen. A wrong clock cannot make a live update fail, since the serial also exceeds all that peers report |

A peer names its folders, and the command writes only to those that already hold this run's snapshots. A client behind a tunnel cannot ask every member, so it gets exit status 1 although the update spreads.
A peer reports a snapshot once it has stored it and told its evaluators to load it. That load can still fail, as for a missing package.

## Edits without a flag

Always demanding `--same-fitness` is the only fully sound rule, and is shorter. It breaks the documented use, and a flag that is always given vouches for nothing.
So the comparison stays, and whatever it cannot rule out needs the flag: another class's method, a call or a computed `getattr` that may reach the two methods, a base class out of sight, and an assignment that outlasts the call.

It follows the project's helpers by name, but not what a call does to its arguments. So `np.copyto(self.table, 2)` in `breed` passed, until updates needed [a proof](rehearsed-updates.md).
Doubting every call that gets an attribute would also doubt `rng.choice(self.options)`, and so nearly every edit.
Such a fitness depends on what each evaluator happened to breed before, so it is no function of the structure, with or without an update.
