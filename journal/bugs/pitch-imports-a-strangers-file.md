# A peer ran another user's `numpy.py`

**Found by** a model that tested the clients.

**How it showed.** A pitch search was joined with an invitation in a folder that all users could write.

**Cause.** That folder was put first on `sys.path`, although the built-in problem has no code there.

**Fix.** It no longer is for the built-in problem.

**Test.** `tests/host/test_users_files.py`.

**Cost.** None.
