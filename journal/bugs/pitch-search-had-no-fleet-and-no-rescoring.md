# Neither `up` nor `update --rescore` worked for the pitch search on flight logs

**Found by** a model that used the pitch search from the manual. `up` copied neither the logs nor polars. `update --rescore` was refused for want of an operator's key. A backup that was read on another machine gave no plot and no test error.

**Cause.** The built-in problem has no project, and the key, the inputs and the list of packages all hung on that. Its logs are parsed in a process of their own, so no evaluation was seen to import polars.

**Fix.** Every run from a search file gets the key. `up` sends the logs as it does declared inputs, and polars if the run has logs. A launcher follows a rescoring once its logs give the new run's identity. A backup whose project is absent takes the logs from the current folder, and the identity checks them.

**What was weighed.** Declaring the logs as inputs would have needed no code in `up`. But a peer exits when a declared input changes, so adding a flight would have ended the ring that the rescoring needs.

**What is left.** A run that began without a key still needs `fork`, unless it is a fleet's.

**Test.** `tests/fleet/test_flights.py`.
