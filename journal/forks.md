# Forks

## The problem

A run's fitness function, data and keys are fixed, and rightly: peers that differ refuse each other. But three weeks of search are worth
keeping when a sensor turns out to be miscalibrated, or the secret has leaked. `seed_from` carried over only an export's few best, with no
islands and no archive.

## Where the old results enter

Only the last option was built. The others fell to the arguments here, not to measurements.

| Option | |
|---|---|
| A new epoch of the same run, with a version on every score | Every comparison in the ring, the best and the floor included, would need the version. P4 cannot hold across it. And a leaked secret stays valid. |
| Convert each folder before its peer starts | It writes the store's formats from outside, and would call entries archived that have no three copies under the new placement. Each holder scores its copy again, so three times the work, with nothing to check that a machine has the right fitness. At 0.8 s and 4,800 results a peer, the ring would not be up for an hour. |
| **Feed them to the running peer** | They take the paths of its own results: the evaluator, verification, the islands, the outbox. Nothing new has to be right for P1 to P8, and placement and the ring's size do not matter. |

The protocol code gained a hook, a count in the saved state, and a reason to be busy. The rest is in `fork/`.

**Progress is part of the island state.** A file beside the database would be ahead of a state that comes from a copy, or gone with a wiped
disk. The count of results left is saved in the same manifest as the islands and the outbox that they went to, so any restored state goes
on from its own point. The outbox does not save which results are for the archive, so those count only once they are acknowledged.

**Scoring again needed no new job.** The old record travels as the first parent of an evaluation with the same id. So another peer that is
asked to verify the result repeats exactly that.

**Three holders, one evaluation.** Each begins with its own segment, and looks an entry up in the new ring first. Claims would also spare
the leaders that now fall below the floor. But a claim can settle before an import's result is saved, and a crash would then skip it for good.

## When a score may be kept

The first plan compared the two run files. That misses the commonest change: somebody edits the problem's module or its data file, and
declares no `identity`. Each result's origin has a hash of the code, which catches the first. For data, and for results of 0.2.0, each peer
evaluates up to three old results again. It chooses those whose parents are still there, or a problem that inherits weights would always
seem changed. Every doubt ends in scoring again, which costs time and never mixes scores. What is left is a change of undeclared data that
spares those three, and `--rescore` is for that. Since then, [the samples of all folders count together](bugs/fork-mixes-scores-though-a-sample-differed.md).

## Which folder

This and "The rules as built" describe the first design. [The ring now knows what it owes](what-a-fork-owes.md), and claims are gone.

A rule such as "old id modulo the new count" fails for peers without ids, and a launcher cannot tell whether its folder is shared with other
machines. Claims, as links in the new folder, serve every case with one mechanism. A peer claims its own when its process starts, and
others only once the run has. At first a peer without one took any at once, and in a ring that had grown it took a slower peer's.

## One way in, and a simulation

The importer first reached into nine parts of the node and opened its files itself, so no promise had been judged in a fork. Now `intake.py` alone knows
the node, and the old folders are a port. The simulator runs an old ring until a power cut, and hands its disks to the real importer. Where
the fitness has changed, every old score is 100 too high, so a single one that is kept tops the new run and the checker sees it.

The first old run had smaller islands than the new one. The workload's drift depends on that size, so "the same fitness" was not, and the check failed
once the timing shifted.

## What is left out

The ids that the old run had tried are not imported, so a structure that it found may be evaluated once more. Nor are its history, its
waiting children, or leaders that were already below its floor.

## The rules as built

`run` takes the file that `fork` wrote in place of a search file. For `peer`, `--from` names that peer's old data folder. A launcher's
peers each take the old folder of their own name, and share out the rest, so the two rings may differ in size. An old folder that no
machine is given is not imported: its entries and outbox have copies, but its islands are left out unless the old ring was local. To keep
those, `retire` that peer in the old run first.

Old and new scores never mix. A result is scored again if any of these holds, and is otherwise kept as it is:

- the problem's `factory`, `options` or `identity` has changed;
- the problem's source differs from that which produced the result;
- one of up to three old results, which each peer evaluates again first, comes out differently. A `noisy` problem has no such check.

Scoring again calls the problem's `rescore`, which keeps the weights, or else `evaluate` with the parents that the old folder still has.
Results that fail are left out. These evaluations come before the search's own and count towards the stop rules, but the run does not
finish until the import has. Only `evoring stop` cuts it short, and `continue` takes it up again. What was archived is archived again,
as far as `archive.disk_mb` has room.

An import survives crashes like any other work. Launchers remember `--from`; give `peer` the same option at each start. Once every peer has
logged `imported`, the old folders may go. A peer leaves the ring only after its import. One that is retired before that, or leaves after a `stop`, leaves the rest of its old folder out.
