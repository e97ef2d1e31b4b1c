# Cautious answers that are the true ones

These were listed as bugs. In each, a bolder answer would be false or a guess.

**`exact_to` stays low after a mistaken `recover`** whose losing side lowered `archive.size`. That side obeyed its operator, and dropped what was below its fifth result. Some of those results belong in the reunited list, and no index has them.
`tests/peer/test_cautious_answers.py` finds them in the fitness function's log, right below the exact ranks. It also shows that every rank is exact again once the search has passed them. To keep them, a side would have to ignore the size that it was given.

**`recover` cannot count the lost entries if the peers that are left were down while the majority went on.** We once said the same of a majority that went in two steps, and [a catalogue](catalogue.md) proved that wrong.
But no peer here has heard of what was acknowledged while all of them were down. `recover` then gives a least number and names the absent (`tests/peer/test_uncounted_losses.py`).

**After a majority has lost its disks, ranks are called exact without the forgotten leaders.** P8 is about kept results, and these are on no disk. Unlike a side's floor, such a loss has no known bound: it may have taken a better best.
So the only stricter rule is that no rank is ever exact again. Marking a gap whenever the index is short was rejected on paper. Backups of one moment are not short, and an index is also short while its leaders are on their way.

**Right machines cannot found a ring if every join address is a wrong machine.** A machine that fails its check exits, so those addresses are dead, and peers have no other way to find each other. It worked while machines took part before their check,
and so only if `start` came before they had failed it.
