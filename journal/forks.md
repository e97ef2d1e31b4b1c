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
spares those three, and `--rescore` is for that.

## Which folder

A rule such as "old id modulo the new count" fails for peers without ids, and a launcher cannot tell whether its folder is shared with other
machines. Claims, as links in the new folder, serve every case with one mechanism. A peer claims its own when its process starts, and
others only once the run has. At first a peer without one took any at once, and in a ring that had grown it took a slower peer's.

## What is left out

The ids that the old run had tried are not imported, so a structure that it found may be evaluated once more. Nor are its history, its
waiting children, or leaders that were already below its floor.
