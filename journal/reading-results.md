# Reading a program's result

## The problem

Models that tested 0.6.0 got wrong scores with exit status 0 from over twenty kinds of ordinary output. The reader had one regular expression for the cells of every table, took a column from a file's first heading, and knew a qualifier only as ASCII letters and one space.

## The design

Each mention of the label is found with its own context, and the last one counts unless another could be meant.

| Kind | Read by | Refused if |
|---|---|---|
| JSON, anywhere in the output | `json` | Only nested keys have the label, under different paths |
| A table with a delimiter | `csv`, with the delimiter of its own heading | A last row is torn, or rows go on below a line that could be a heading |
| An aligned table | Words. A heading may have spaces and a row an index, so each reading is tried | Several fit, and the cell below the label does not decide |
| A log | The words between the last punctuation and the label are its qualifier | The last mention's qualifier does not begin every other's |

The standard library has no parser for logs or aligned tables, so those remain patterns. The source grew by about 450 lines.

## Options that lost

These were judged on examples, and not built.

- **`csv.Sniffer`** guesses one dialect for a sample, and a log mixes prose with several tables.
- **The whole line, with its numbers masked, as the qualifier.** It refuses `iteration 5: Cd = 1` after `first guess: Cd = 9`, which the manual promises to read. So `baseline: Cd = 7` is a mention of `Cd`.
- **Reading `step 5 Cd 0.3 Cl 1`.** In `5 step 0.3 Cd 1 Cl` the same rule takes the neighbour. Such a line is never read, but no earlier mention counts against it.
- **A list of loggers' prefixes** is never complete. Comparing the qualifiers needs none; only the names of levels are known, as those change from line to line.

## Checks

`tests/optimize/test_results_of_programs.py` writes a known figure among others, with 400 seeds for each kind. With 3,000 further seeds:

| Kind | Read right | Refused | Ordinary, and refused | Misread |
|---|---|---|---|---|
| Logs | 2,091 | 909 | 0 | 0 |
| Aligned tables | 2,881 | 119 | 1 | 0 |
| CSV | 3,000 | 0 | 0 | 0 |
| JSON | 2,578 | 422 | 0 | 0 |

The refused ones have a rival label, a space in an unquoted cell, or JSON that is not valid. The ordinary one is followed by a message that has the shape of its rows.

Those tests found four misreadings in the first draft: a torn last row was passed over if another table followed; a brace in a text ended an object; a label in such a text counted as a key; and a heading's `#` was taken for the gap above an index. Long inputs found two quadratic searches.

A second model then broke the first version that landed, with output that those tests did not write:

| Output | What happened | Now |
|---|---|---|
| `wrote fitness`, above `elapsed 2.5` | It was taken for a table | An aligned row needs two numbers, or its cell is never read |
| A row `init` or `final` among numbered ones | The other rows, or that one, were passed over | The first is read on from, and the last is refused |
| `Time: 12.5 s` below rows with names | It was the last row | Such rows must have their numbers in the same columns |
| `Trial 1 loss`, `time: 1.2s loss` | They were refused, as two qualifiers | A number after a word counts as any number. So `top 5 error` overrules `top 1 error`, though not `error` |
| `93/100` with a `pattern` | It was refused as cut short | A pattern is held only to the number's own sign, digits and exponent |

For 100,000 lines it takes 0.03 s of CPU if the last mention is plain, 1.4 s for a table, and up to 8 s if every line must be compared. It looks at 4 MB on either side of the label's last place, and at the file's last 4 MB.
