# Invitations

## The problem

Moving a search from a laptop to three machines took 12 steps in 0.3.0. Nothing shipped code, and a search by `minimize` could not be spread at all: it was rewritten as a search file, and every trial ran again.
Now it takes one option where the search runs, and one file and one command on each other machine.

Only the chosen options below were built. The others were weighed on paper, and have no numbers.

## What an invitation is

| Option | Verdict |
|---|---|
| A short token, for which a member sends the run file | It is easy to paste, and so ends up in process lists and shell histories |
| **The run file, with up to 16 members' addresses** | It already has the secret, the digest of every file and the operator's public key. `join` is `launch` with one more step, and every client command can take it |

## How the project travels

| Option | Verdict |
|---|---|
| Over the peers' own protocol, as a bundle | A peer starts its workers before its network, and must have loaded the problem before it may apply |
| One archive over HTTP | Something must be unpacked, its digest is in no run file, and an update sends everything again |
| **Each file by name over HTTP, as the last source of `snapshot.store`** | That function already trusts no source. Names come only from the invitation or a signed update, and `Snapshot` refuses any that leads outside |

A request proves the peers' secret, since a dashboard's link or a client's file should not give away code and data. Files are fetched one after another, so 5,000 of them cost 5,000 round trips.
Each joiner asks a random member for a signed update at least every 15 s. All three joiners had one within 10 s of `evoring update`.

Packages are compared before anything is fetched, by importing them in a subprocess. Loading the problem would have missed those that an evaluation imports.

## A function

The caller's evaluators stay forks. Joiners get a snapshot of the working folder with the pickle as one more file, so the invitation pins it too. Its name is among the ring's terms, and a pickle differs from one process to the next, so later calls keep the first.
Before anybody is invited, the copy must have the caller's hashes of all that its modules make anew. It also makes a reference in new processes, and a fork must reproduce it. State in an installed package is caught only by that one score, and so not in a noisy or slow function.

Sending only the files that a trial evaluation reads would send less. It would miss those that only some structures read, and those that a slow function reads late.

## The whole result

The caller's disk holds only its share of a ring of over three.

| Option | Verdict |
|---|---|
| Drain the joiners at the finish | The folder would be a plain one again. But one peer's room may not hold the archive of seventy, and a notebook's next call would find no joiners |
| Read the result over HTTP, and keep nothing | `history()`, `load` and `start_from` would need the joiners for ever |
| **Take a backup into the folder** | Every reader already takes a seal. A marker says that it is current, and goes before any peer starts |

## Joiners that vanish

The standing order cannot do it. It needs three quarters of the voters, which a caller and one joiner lack once either is down. It would also retire a dead caller, after which the others could finish and exit with the result.
So the caller's launcher acts as the operator: a minute after the search would have ended, it retires those that are down, or recovers if it has no majority. It never does so earlier, since it may be the laptop that is offline.

## Trials

The hosts were network and mount namespaces that shared no folder but the installed packages, all on three cores. Evaluations slept for 0.05 or 0.1 s. Each trial was run once.

| Trial | Outcome |
|---|---|
| A finished search of 20 is opened, four join, and the caller is killed and called again | 900 evaluations, 900 distinct rows, and all 900 in `top` |
| Three join a resumed `run`, its machine is drained, and a fifth joins by a joiner's invitation | It fetched only the updated snapshot, and evaluated |
| The dead caller is retired, and the others finish | The same call joined anew, and returned all 601 |
| Those joiners are then stopped, and the budget is raised to 630 | The ring lost 139 leaders with them. The result had all 630, from the earlier backup |
| The only joiner is cut off | The call returned 95 s later. It counted 495 evaluations, and had 500 results |
| The caller is cut off, gives up two live joiners, returns, and is called again with the network mended | The two rings became one, with all 3,893 rows |
| A project of 200 MB | `join` had it 8 s after its start |
| A notebook's kernel, with a noisy function and two calls | The three joiners worked for both |

## Wrong guesses

- **That a ring says when a stop rule is met.** Rules about the best wait for a majority, so with `evaluations_without_improvement` a lone caller searched on without end. The launcher now also judges those rules by what its own peer knows.
- **That the caller's peer notes only what the caller reads.** Peers pool those notes, so a joiner's value of a variable ended up in the caller's folder, and the next call took the search for another function's. A caller now takes on only files that it has itself.
- **That the fingerprint covers the kept snapshot.** It covers files that the caller has read. One that only joiners had read could be edited between calls, and then be read in both states. The caller is now refused if it reads data that differs from the snapshot's. Its test found [a hole in the noting of files](bugs/first-read-during-a-test-is-never-noted.md). If it never reads that file, the search stays that of the old data, and the call names the file.
- **That one score vouches for the copy.** A script set a class's attribute that mattered for one choice in seven, and 124 of 700 scores were wrong, the best too. So it went with a global of the function's own module, an object with a lock, and a variable. The first two are now sent, the third is refused by its hash, and the variable is pinned.
- **That the snapshot's list of exclusions would do.** A notebook in a home folder sent IPython's history. Histories and the usual logins are now left out.
