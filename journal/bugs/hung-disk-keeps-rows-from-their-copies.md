# Rows of the history got no copy while their disk hung

**Found by** an earlier model, which left a test that was expected to fail.

**How it showed.** With `os.write` blocked, the history listed no file, so nothing was offered to a holder. A kill would have lost every row since the hang began.

**Cause.** A block of rows got its file name and offset on the thread that wrote it, and that thread also answered every listing and read.

**Fix.** A block now gets its place in a segment in memory first. If the thread has not answered in 0.5 s, the listing and the reads of those segments come from memory. A full disk's rows take the same way, which replaces a second one. Moving the waiting rows to a new file was rejected unbuilt: the hung write may still succeed, and readers would then get its rows twice.

**Test.** `tests/peer/test_absent_storage.py`.

**Cost.** The current segment, of up to 2 MB, stays in memory. Unwritten ones take up to 64 MB. The table of failures gets no copy during a hang, though the failures' rows do. A disk that hangs before the folder's first listing still holds up the copies.
