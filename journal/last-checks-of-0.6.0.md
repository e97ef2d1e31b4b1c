# The last checks of 0.6.0

These ran on `b0b20ad6`, after the last change to the peer. The machine was never idle, and its host took up to a third of it.
[Clients' records](outside-check-of-0.6.0.md), [`blackbox`](blackbox-on-0.6.0.md) and [random scenarios](open-failures.md) ran on earlier commits, and have their own pages.

## Four more records of clients

They have 6 peers in three zones, and mix the wide island, breeders, large weights and a noisy `Array`. No acknowledged entry was lost and no score was wrong. Three had no flag. The one with breeders had two:

- Three costs had two rows in the history. A retired peer came back in that run, which is the known cause.
- For about a second, as a partial cut healed, `status` showed `lost_leaders` at two peers. The final lists lacked nothing. **This is not traced.**

## Reproductions of earlier bugs

Of 288 scripts that once showed a bug on real processes, 273 show none. These are the other 15:

| Scripts | What they show |
|---|---|
| Seven | They expect what 0.5.0 changed on purpose |
| Two on counts after `continue` and after a retired peer's return | They count the repeats of records as evaluations, and passed earlier in this release when adapted to that. They were not adapted again |
| A restore that dropped elites | Its noisy problem reads a variable that differs on each machine, which is now refused. It passes with that variable in `ignore` |
| A resume under Hydra | The package was not installed |
| Repair of many small folders | Its run did not finish in time, as on 0.5.0. Not traced |
| Goodput with candidates of 4 MiB | **86%**, where it wants 90. Not rerun on an idle machine |
| A small pruned search on eight peers | Its median loss was **5.3 times** that of `minimize`, where it allows 5. Five runs of each span a factor of 15 or more. Not rerun |
| One peer with 192 evaluators of 50 ms | **It made 700 a second at first, and none after 20 s,** at a load of 77 on 32 cores. Its event loop used a ninth of a core and took 0.6 s to answer. Not traced, and not rerun on an idle machine |
