# `Command` filled in other text than the parameter's

**Found by** a model that tested the clients, and by one that used the manual alone.

| How it showed | Cause | Fix |
|---|---|---|
| `{x:20}` and `{x:.8}` stayed in the deck | A pattern demanded a letter | `format` says what a format is. `{x: 1}` may be YAML, and is refused |
| A submit of `4` for a float was filled in as `4`, under the id of `4.0` | The value came as JSON gave it | Every function gets its parameter's type |
| Text with `;` ran in `sh Allrun`, a Makefile and `bash -ce` | Only some names counted as scripts | A file is data only if its name says so and nothing gives it to a shell. Files of no known kind still take words, such as OpenFOAM's `Gauss linear` |
| `"$(./solve "{t}")"` split the text | A pattern paired the wrong quotes | A scanner keeps a stack of what is open. `shlex` knows no `$(` |
| A list was one argument if an item had a space | One variable held all items | One for each |
| `model` and `model.lr` were refused in some processes | The names were in a set's order, which also changed the function's hash | They are sorted, the longest first |

A second model found that the first fix took an argument `eval` or `.` for the shell's, and missed `./Allrun` and `. "$(dirname "$0")"/params.txt`. Those now count where a command begins.

**Tests.** In `tests/optimize/test_command.py`, from `test_any_format_of_pythons_is_filled_in` on.

**Cost.** Text with quotes or `;` needs a file that is named as data. A `Command` under `minimize` is another function than it was in 0.6.0.
