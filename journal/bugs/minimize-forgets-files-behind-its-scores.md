# `minimize` did not compare some files that its scores came from

**Found by** a model that tested the clients, from reading.

**How it showed.** A search kept an earlier one's scores, and a file that only those had read was edited. It resumed with them. An edit of a file that was dated in the future went unseen too.

**Cause.** `start_from` carried the scores without the list of files. And a file counted as an output if its `mtime` was after the start of the call.

**Fix.** The list goes with the scores. A file is older than the call if its `mtime` or its `ctime` is.

**Test.** `tests/optimize/test_kept_scores.py`.

**Cost.** After a space is narrowed, an edit of a file that only the dropped options read still begins the search anew.
