# No disk kept an elite that was listed as a repeat

**Found by** a model that tested fronts and niches.

**How it showed.** After one partition, `niches` listed 2 of 931 elites whose weights no peer had.

**Cause.** The index had seen both results of a structure, and listed the worse under a repeat's id. Its holders had it under the structure's id, and made the repeat only when the better result reached them. If that was displaced first, it never came. Their row then lost the tie with its own repeat, counted as displaced, and was deleted. The first guess, that `lacks` ignored traits, was a real mistake but not this one.

**Fix.** A holder stores a result under the repeat's id as soon as its index lists that, and does not count it as displaced before.

**Test.** The first in `tests/peer/test_two_results.py`.

**Cost.** One more key in memory for each entry with traits.
