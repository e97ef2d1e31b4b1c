# A list was called complete after an elite had been lost

**Found by** a campaign of random simulations: seed 1000000000429 with `--peers 3-8`.

**How it showed.** After a peer had restarted on a damaged disk, `niches` was complete, but lacked a niche in which that peer had found four results.

**Cause.** An outbox drops results that a newer one has beaten. If the newer one then loses its weights before its first copy, only its rank was put in doubt.
The outbox also went on counting it as the niche's best, and so refused later, lesser results there.

**Fix.** The outbox withdraws a lost elite, and reports it until the index has a result that covers it. Lists are incomplete meanwhile.
The first try reported it as an elite that is still on its way. That was dropped on reading, since a fork's import waits for those.

The lost elite's label is saved with the state, and reads of stopped folders heed it. It lies in `Head.set_aside`, because a field of its own would have changed the size of every state's copies, and so the timing of every seeded test. Only `SetAside.pack` and `SetAside.unpack` know that encoding.

**Test.** `test_a_list_is_incomplete_from_the_loss_of_an_uncopied_elite_until_a_better_one_comes` in `tests/peer/test_two_results.py`. `tests/peer/test_lost_elites.py` restarts the finder. No test covers a finder that leaves, or a read of stopped folders.

**Cost.** Two messages have one more flag.
