# A file that was still being written was archived empty

**Found by** a model that tested the copies of weights.

**How it showed.** A submit was acknowledged with 0 of the 50,000 bytes of its `model.bin`.

**Cause.** A file was watched only while it was being copied, and an empty one not at all.

**Fix.** The folder is listed again before and after the copy, and any other name, size or time fails the evaluation.

**Test.** `test_a_folder_that_changes_while_another_of_its_files_is_copied_is_refused`.

**Cost.** Two more listings for each kept folder. A write that begins only after the copy cannot be seen.
