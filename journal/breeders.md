# Breeders

## The problem

People who evolve programs call a language model in `breed`. That call ran on an evaluator, so each core waited about 11 s for every second of work: a search on 4 cores kept 6% of them busy.
More evaluators than cores hid the wait, but stretched every timed score. And the money was unguarded: a child that was bred and not yet committed was simply bred again, which is free for a mutation and not for a model.

The trial is a mock server with a latency of 2 to 20 s and 10% refusals. A fifth of its programs are broken, a tenth are unchanged, and it serves 32 calls at once. A sound program runs for 1 s.

## Where the calls run

| Option | Why not |
|---|---|
| A worker process for each call | 32 to 256 more interpreters for each peer, each with the check of its inputs and a slot, all to wait on a socket. `async` would mean nothing |
| A fork for each call | It needs no thread safety, and a timeout can kill it. But a client, a connection pool or a semaphore that the problem makes once would not be shared, and that is how such code is written |
| In the peer | User code must never stall the protocols |
| **One process, with a loop and a thread for each call** | Chosen. The setting is new, so no old `breed` meets threads unasked |

Only the last was built. A thread cannot be ended, so a timeout retires the process: it gets no more calls, finishes the others, and exits. An update of the project uses the same path. An alarm ends a process whose loop is blocked.

The process loads the snapshot's code as a worker does, but nothing that it reads is watched. No score depends on it, and a key may differ between machines.

## A kill

With 32 calls under way, one kill of a 100 s run would waste a tenth of what it pays, whatever is done about finished answers. So the process is no child of the fork server, which would kill it with the peer. It finishes its calls and exits.
Each call has a file, which is locked while it runs and then has the answer. The next peer process counts the locked ones against `breeders` and the budgets, and takes the rest. The price is a process that outlives Ctrl-C by one call.

An answer carries its parents and its island, so the peer needs no memory of the call. The state lists the answers that it has taken until their files are gone. Without that list the simulator counts some twice.
The wide island leaves the parents of a young child unsaved, and a restart drops such a child. A paid one is exempt.

A machine that goes down still loses its calls under way. Charging them at the usual price would make the sum a guess, so it has only what was reported.

## How many calls

Always running `breeders` calls would buy 64 stale children for two evaluations of a minute each. So the peer goes by Little's law, with two standard deviations to spare. That case buys 12 and evaluates 9.

| Version, on 4 peers of one core, with no limit at the mock | Busy, in the first four spans of 5 s | Paid for, and too late |
|---|---|---|
| Calls ramp up with the age of the oldest | Not recorded | 2 of 444, through a kill of every peer |
| The first are taken to last 10 s; the end allows for the longer of the call and the queue, not their sum | 41, 2, 44, 64% | 16 of 483 |
| The same, with a quarter more for the queue | 47, 11, 72, 96% | 23 of 478 |

The third row was a surprise, and the margin was the wrong cure. The estimate of an evaluation's time falls by 30% with each broken program, and a call began whenever it dipped. Calls now go by a mean of 32.
The slow start had another cause too: until a peer had its first result, it allowed only three children under way, for fear of large results.

A `breed` that retries its own 429s looks like a slow model. With 128 calls against a limit of 32, 46 of 325 came too late for the duration. So the time of the next call is at least that which the model has lately needed for all that are open.

## Results

These are single runs of 100 s on four cores of a loaded machine, where a program of 1 s took 1.08. They were not repeated on an idle one. *Sound programs* is their count over four times the whole run, with its start and its end.

| | Sound programs | Paid | Evaluated | Duplicates | Left over |
|---|---|---|---|---|---|
| No breeders | 6% | 35 | 29 | Not recorded | |
| 4 × 8 breeders | 44% | 253 | 210 | 43 | 0 |
| 4 × 32, no limit at the mock, every peer killed at 45 s | 77% | 472 | 360 | 109 | 3 |

The aim was 90%, and the mock's limit rules that out: 32 calls of 11 s give 2.9 answers a second, of which 7 in 10 are new and sound, so 51% at most.
Without the limit the evaluators were busy in every span of 5 s from 15 s on, but for 57% in that of the kill. The rest is the first answers, the last ones, repeats of records and the load.

The other aim was 5% more calls than evaluations. No answer was lost, and under 1% were left over, but the mock repeats itself in a fifth of its answers, and those are not evaluated again.

## Rate limits

Halving the number of calls at each refusal, as TCP does, would hold it near four under the mock's random 10%. So only the refused breeder rests, and then takes fresh parents. Under a hard limit the extra breeders mostly rest, which costs a refusal each for every `Retry-After`.

## What `breed` sees

A third parameter would need a guess from the signature, and attributes on `parents` would tax every quick `breed`. `evoring.island()` costs those nothing, as `trial()` does. Without breeders it raises, since empty lists would pass for an island without failures.

## With a real model

SmolLM2-135M-Instruct, at 8 bits in llama.cpp's server on shared cores, bred for `examples/programs` on two peers with two breeders each. It was stopped after 5 minutes, at about 30 s a call.
Of 45 answers with a row, 17 ran, 5 raised, 2 had no code and 21 were duplicates. The waste in the bins fell from 14.67% to 2.90%. 27 prompts showed an earlier error.

So small a model mostly copies its prompt, and half of the money went on duplicates. Only their rows in the history show that.

That run and one with large weights found two ways of spending unasked. `try` bred each child twice to see whether it repeats, and `update` called `breed` 32 times in a row. With breeders they now make no repeat, and one call.

## Against a mock's own ledger

A port from the manual alone ran on four machines in network namespaces. The ring's sum matched the ledger through kills, a partition, `continue` and a restore, but for the calls under way on a killed machine. The history's did not after a drain: it had 2.65 for 2.50.

- **Every heir adopts a leaver's waiting children,** and those whose claim lost wrote a duplicate's row, with the cost. Now they write none, and the leaver itself writes that of a child whose claim is refused as known. If a child repeats one that another peer is evaluating at that very moment, it gets no row.
- **A leaver knew of new rows by its count of evaluations,** so a last row with the purpose `breed` stayed on its disk. With only the first fix, 9 of 10 simulated drains lacked 1 to 4 rows. With both, none of the 10 differed. One of 10 leavers with 7 s to go still counted one cost that got no row, for a cause that was not found.
- **A child that fails just before a kill is tried again,** and both rows had its cost. The second now has none.

## One heir for each cost

An heir whose claim is refused cannot tell whether another heir has won, and will write the row, or a stranger that bred the same structure. With a model that gives each answer four times, three simulated drains lacked 2 to 4 of 300 rows.

| Option | Why not |
|---|---|
| The leaver writes the rows of refused children | Its grants lapse when it goes, so a stranger can still come first. And a retired peer writes nothing |
| The leaver writes a row for every cost that it hands on | The child's own row and candidate would show no cost |
| The first holder answers for all | If it is down, nobody does |
| **The heirs first claim an id made of the child's and the leaver's** | Chosen, and the only one built. The winner makes the child its own, and the others drop it, as they did before |

It needs no new message. An outdated copy may name a child that the leaver has evaluated since, so its winner writes no duplicate's row. A copy is outdated if the ring credits the leaver with more than it shows.
The rows then added up to the bill in all of 36 simulated drains of one or two peers, and in 3 on real processes.

Killing three heirs three times during the adoption showed an older fault: after a restart each took the saved children for its own, and the rows had up to 22 too many of 150. The first version made that 34, since an heir also adopts the copy again.
So a child whose receipt is still to be claimed is saved with a negative number, which names the leaver, and a copy from before the heir's start counts as outdated. In 20 such runs, 5 are still off, by 6 at most. The likely cause is that a row and the state that drops its child are not saved together, and that a claim in doubt is granted.

## Answers of no use

A `breed` that raised `Infeasible` every time spent the budget in silence. A new count would have changed the rows of progress, so it is reported among the causes of failure, which `status` and the end of a run already show.
A tenth of a sound model's answers may be unusable, so that happens only before a peer's first usable answer, and after 16 in a row.

## In a backup

A backup first left out the children that wait. A restored run counted the cost of 25 of 293 calls, and never evaluated them. Every inventory already had them in its saved states, so the seal now lists them with their receipts, and their parents among its results.

- **An import adds them as waiting children, as an heir does.** A submit would also evaluate them, but has no receipt, joins no island and is not saved. Neither way spends again, since a cost counts when `breed` answers.
- **They come last in their part,** so that one commit has them and says that the part is done.
- **A fork of folders takes only each owner's own.** A copy may be older, and name children that have been evaluated since.
- **Parents are not owed.** One may be a migrant whose weights nobody keeps. The child is then evaluated without parents, as it is in a fork that scores everything again.
- **A restore whose cost is spent must wait for them.** The first sharing comes before the import, and would end the run. So while imports are owed, each peer reports one paid child.
- **Breeders outlive their peer, so a stopped folder usually has answers that no state has.** After Ctrl-C that is every call that was under way, and a backup had neither their children nor their cost. The readers of folders now take them in as a resume would: all whose job no version lists as answered. They make no row for an unusable or duplicate one, since the ring may resume and write its own into the same backup.

A live backup reads the counts before the last saved states. So a restored run of four peers with a budget of 220 said that it had spent 220, while its rows and the model's own log had 234. The cost now comes from those states, and the same trial ends at 220 in all three. The count of evaluations stays the earlier one, so that each has its row.

## Left open

- `random`, and the children of `seed_from`'s seeds, run on the evaluators even if they call a model.
- Without breeders, costs count, but a kill loses the calls under way.
- All of a peer's calls share one interpreter lock, so `breeders` does not spread a `breed` that computes over cores.
