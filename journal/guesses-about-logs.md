# Guesses about flight logs

## The problem

0.4.0 added rules that guessed at faults in a log, and left out the rows that they suspected. Each also matched some sound
flight: wings held level, a push of the throttle, an event called "Pitch". Two real SR22 flights in whole degrees lost 2,134
of 4,978 and 1,131 of 2,807 rows.

## The decision

A guess may refuse a log, with a remedy that works whether the guess is right or wrong, or it may name the rows and keep them.
Rows are still left out, with a note, where the cells cannot be a measurement: a mark such as -9999, a leap of the attitude to 0, a few torn rows,
and up to 12 last rows without a time.

| Option | Verdict |
|---|---|
| Tighten each rule, and go on leaving rows out | A simulator's roll is noisy in the air and exactly 0 on the runway, as a silent sensor's is. No threshold parts them. |
| Only name each suspicion | A target read from another column, or from a dead sensor, would give wrong scores by default. |
| Refuse where the signs are strong, and name the rest | Chosen. |
| Delete the old rules, and refuse the runs that rest on them | The source would be shorter. But an upgrade would end those runs, and their exports could not be scored again. |
| Keep the old rules for old runs, by the option `reader` | Chosen. A new run file says `reader = 3`, and one of format 4 that names none has 2. `predict` always reads by the newest. |

## Result

17 real logs were saved in 6 roundings and 9 layouts (as a spreadsheet does, joined, thinned, with other orders of columns, and without empty
cells at the ends of rows), which gave 1,224 readings for Pitch or Roll. The rules of 0.4.0 lost rows in 36 of them. The new ones lose none, and refuse 12:
two SR22 logs whose rows omit their last empty cells.

`python -m studies.columns` catches as many true changes of columns as before: 30, 30, 25, 30, 27 and 15 of 30 for its six kinds.

## What failed

To spare those two logs, equal cells at the end of a row were first taken as no sign of a shift. They were still refused, and 6 of 30
true shifts were then missed, where a wind of 0 stood beside a direction of 0.

A run of 0.4.0 at first got its old rows and was still refused, as its identity also names the rule that had applied. Only resuming a run
that the release itself had made showed that.
