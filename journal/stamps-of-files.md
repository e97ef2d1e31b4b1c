# Stamps of files

**The problem.** The peers of `minimize` give up a file that keeps changing or may be written, note only 64 missing files, and see nothing that a program reads. The next call took all of those for unchanged, and four tests showed mixed scores.

**The decision.** The forks share a log of each such file's states, and the search's folder keeps the first as a stamp. Only the stamp of a restless file follows its changes: one that Python reads and also writes, finds new, or sees change twice. A stamp that no longer fits is a doubt: all results are evaluated again, or the user vouches. A fork that runs programs learns of their reads from inotify. The same events show a scratch file that is written twice and read, and then evaluations take turns.

| Option | Outcome |
|---|---|
| Raise the peers' limits | Rejected. Each new name costs a round with the peer, and any limit ends in silence |
| Doubt any change in the working folder, if the function runs programs | Rejected. A plot that the script saves would keep every noisy search from resuming |
| Trace the programs | Not built. It needs ptrace or a preloaded library, which containers and static programs defeat |
| End a call only after three evaluations in a row have read a file | Built and replaced. It [missed many edits](bugs/minimize-excuses-an-edit-during-the-call.md) |
| Try some noisy results before raising a doubt | Built, so that a plain difference still begins a new search. It is skipped where outputs lie among the data, as the first version's own outputs then raised new doubts |

**What stays.** inotify cannot tell who read a file. So a file that the user reads and later edits raises a doubt, and a noisy evaluation during which a changed file was read is repeated. The call ends if three tries read it, or at once if the function uses `trial()`. A file that was made during the call may be written again by the program that made it, and an unprivileged listener is not told which process wrote. So its edit does not end the call (`tests/known_issues/test_edits_during_a_call.py`). Programs' reads beyond 200 folders, or without a free inotify instance, are not seen. For native code within the fork, there is [fanotify](bugs/minimize-misses-native-reads.md).
