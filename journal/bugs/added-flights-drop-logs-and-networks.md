# Adding flights dropped the compressed logs, or most networks

**Found by** a model that used the pitch search from the manual. Three plain logs in a folder of seven compressed ones made a fork train on one flight, with no word. One added flight that lacked a column made a fork fail 60% to 70% of the old networks, the best among them. And one export gave the best network two validation errors, 0.3427 and 0.3352.

**Cause.** Plain logs hid compressed ones before anything was noted. A channel had to be in nine tenths of the logs, whatever the old networks read. An evaluation scores a sample of the validation rows, and the average is scored on more.

**Fix.** The rules of `reader = 4` read both kinds of log, and a compressed one that is left out under any rules is named. A fork records the earlier run's channels, and keeps each for as long as half of the training rows have it. The log that lacks one is named, as before. The export and the manual say which error is of a sample.

**What was weighed.** Scoring a network with its missing input held at the mean would have kept it too. But it would lose that channel in every flight, and its children could not be bred.

**What is left.** A subclass of the pitch problem is not given the earlier channels, since it may take no such option. `status` then names the networks that were left out.

**Tests.** `tests/pitch/test_added_flights.py`.
