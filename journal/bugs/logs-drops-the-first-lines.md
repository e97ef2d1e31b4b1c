# `logs` left out the first lines without a word

**Found by** a model that tested the clients.

**How it showed.** A solver printed its error and then 6,000 long lines. `logs --id` gave only the last 2 MB.

**Cause.** An answer holds 2 MB, and the command heeded `is_cut` only while it followed.

**Fix.** It asks again, for the lines before those that it has, up to the end that the first answer gave. It says so if an evaluation has more than the 10,000 lines that it shows.

**Test.** `tests/host/test_long_logs.py`.

**Cost.** The request has two new fields, `before` and `skip`. Each further answer reads the log's end again.
