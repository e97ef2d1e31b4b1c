# In a copied project `minimize` compared the original's data, and in a moved one it did not resume

**Found by** a model that tested the clients.

**How it showed.** A data file was corrected in the copy, which then gave 1.0 where the truth was -100. After a `mv`, all eight files were said to have changed.

**Cause.** The folder kept only full paths.

**Fix.** It also keeps the working folder, and whether each file was opened by a relative name. Such a file is sought from the present working folder.
A full name may be a literal or come from `__file__`, so that file is compared in both places, where it exists.

**Test.** `tests/optimize/test_kept_scores.py`.

**Cost.** If a function opens a file by its full name or imports it late, an edit of the original's keeps the copy from resuming. The message names the file.

**Tried and failed.** Rejected: making every near path relative, as the ring's check does. A copy whose code names the original's data would then be compared with a file that it never reads.
