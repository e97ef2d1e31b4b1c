# A smaller side held back work until it knew that it was one

**Found by** the simulator, with seed 440200624 and zones.

**How it showed.** Two peers finished nothing for over 10 s after a one-way cut (P7).

**Cause.** Their copies were behind when the cut began. Every pause for copies lasted until the peer had counted a majority as down, which took 10 s. A holder had been mute from the fifth second.

**Fix.** A peer that has idled for 5 s while one of its holders is mute begins one evaluation, unless its results have had no copy for 10 s though a sound holder answers. This rule alone made that seed pass.

**It came back** whenever the random stream shifted, since a full outbox held the peer back too. The same rule now lifts that wait.

**Test.** The last three in `tests/peer/test_cut_in_a_bad_network.py`.

**Cost.** Such a peer adds one result in 5 s to its backlog.
