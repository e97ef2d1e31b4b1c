# Same, different or unsure

**The problem.** `minimize` compared hashes of a function, and took whatever it could not hash for unchanged. It also guessed which names `getattr` could mean, from the words of the space. Each release added cases, and each model that tested it found more: seven in the last round, all of which returned old scores as the new function's.

**The decision.** A comparison has three answers. A *doubt* is a value whose state cannot be read, or a change in something that the function may not use or that may differ at each start. It is settled by scoring every old result again, if the function is exact and that takes under two minutes. Otherwise the call raises and keeps the folder.

| Option | Outcome |
|---|---|
| More cases in the hasher | Rejected. Each missing case is a wrong answer. Now a missing case costs a refusal |
| Every doubt is a difference | Rejected. A function with a database connection would abandon its search at each start |
| Every doubt is a refusal | Rejected for quick functions, whose scripts would stop working although evaluating again proves the same thing |
| Hash every imported module whole | Rejected. A `config.py` with the time of the start would put every resume in doubt. A module is hashed whole only if the code uses it otherwise than as `module.name`, which its bytecode shows |
| Any `version=` adopts the folder | Rejected. Whoever gives `version="2"` means that the function has changed. The error names a version that holds the run's id, and that excuses only doubts |
| One hasher for the folder's name and for the comparison | Rejected. Any improvement would rename every default folder. The old hashes stay as `labels`, and also judge a folder that has no fingerprint yet, once |

**What it costs.** Data is hashed twice. For a list of 200,000 tuples that took 13 s instead of 5 s, on a loaded machine. With a `version`, nothing is hashed now. A slow or noisy function with a doubt needs one more argument to resume.

**Wrong guesses.** Names of definitions were first hashed as plain strings. The rule that follows a dotted string into a module then followed those too, and reached whole test modules.

**What stays.** A library's own settings, and state that its pickle leaves out, are in no hash. Four samples may show a change in them. A later objective that depends on the process's past cannot be told from a changed one.
