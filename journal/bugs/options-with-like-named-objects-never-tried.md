# A Choice never tried an option whose object was named like an earlier option's

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** Two options each had a lambda and a `Float`. None of 200 evaluations got the second, not even a point that named it.

**Cause.** A structure holds an object's name, and the first option that fits a structure is taken. Names were told apart only where the whole option was a constant.

**Fix.** A constant is numbered if another object has its name in the same place of an option that nothing else tells apart. A point goes to the option that has its very objects.

**Test.** `tests/optimize/test_namesakes.py`.

**Cost.** Such a space is another search than before, and begins anew. Options that another constant or key tells apart keep their labels and folders, unless it is inside a choice of theirs.
