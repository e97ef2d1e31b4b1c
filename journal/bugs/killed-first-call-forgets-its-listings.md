# A power cut in the first call hid data that was added afterwards

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** A noisy search resumed, though a file had come among its data.

**Cause.** The names in its folders were saved only at the end of a call.

**Fix.** The launcher saves them as soon as a fork has listed such a folder.

**Test.** `tests/optimize/test_files_of_programs.py`.

**Cost.** After a power cut, outputs that lie among the data raise a doubt.
