# The layout of a run's arrays

A result's large arrays are one run of float32 numbers, and a distribution's mean is another. Both followed the order of the space's keys, so [an edit that swapped two keys](bugs/reordered-keys-scramble-arrays.md) scrambled them.

| Option | Verdict |
|---|---|
| Sort the keys | Every stored search whose keys are not sorted would be scrambled by the upgrade, or need a second layout. It also changes the points that a `seed` gives |
| Refuse another order | Safe, but a space that is built from a set could never resume, and its evaluators would disagree |
| Put each array's offset into its label | It changes every id, and says nothing of older results or of the mean |
| Keep the order of the run's identity | Chosen |

Only the last was built. An identity already names each parameter, in the order in which the space was first compiled, and run files keep that order. So older runs have their layout, and nothing new is stored.

Workers get it in a variable, as a checksum of each path, which is under 25 KB for 2,500 parameters. A fork and a seeded run compile their space in the old order before they take their own identity. The function still gets its dicts in the order in which they are written.
