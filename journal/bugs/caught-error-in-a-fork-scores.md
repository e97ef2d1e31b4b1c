# A penalty that only forks gave was kept

**Found by** a model that audited 0.5.0.

**How it showed.** A function used the caller's thread pool in a part of its space, and returned a penalty on errors. `minimize` gave a best of 1.001 for an optimum of 0, with no warning.

**Cause.** A fork has no threads of the pool. The function caught the error, so no evaluation failed, and only a search whose leaders were all alike was compared with a plain call.

**Fix.** If the caller has other threads or connections, it scores a sample after the search: the worst result, the most common score, an infeasible one, the best, and random ones for up to 2 s. A difference counts if a new fork shows it too. The call then raises, and `load` refuses the folder. This replaces the test for leaders that are all alike.

**Test.** `test_a_penalty_that_only_forks_give_in_a_part_of_the_space_is_refused`.

**Cost.** Every notebook has threads, so the function now runs in its process a few times. The existing tests showed what that did at first:

| Seen | Remedy |
|---|---|
| It overwrote the workers' lines in an open log | The caller first moves to the end of such files |
| It wrote into open archives | Nothing is compared then, and the call says so |
| It changed the objects of the space, and so differed from itself | It gets copies, and the originals only to confirm a difference |
| Its writes and imports made the next noisy call refuse the folder | The stamps are taken again, and the project's modules are forgotten |
| A second call was refused as another search, if the function counted its calls, fitted a global model or loaded its data on first use | The caller hashes the function before and after, and takes those changes out when it resumes that folder (`own_changes.py`) |
| Noise took 120 calls to tell apart | Of a noisy search, only scores that came out twice are tried |

What it does to global variables stays, and so does a library that it starts, such as JAX. Putting the values back could undo another thread's work.
A search that begins later in that process has the changed values in its identity, since data that the caller has loaded is read by no evaluator. A new process that lacks them cannot resume it without a `version`.

**What is left.** A sample can miss a penalty that is neither the worst score nor a common one, and in a noisy search one that varies. Evaluations of over 10 minutes are not compared, and the call says so.
