# A spare copy of large weights passed for a leak

**Found by** a campaign of random scenarios (seed 440700006). It was listed as a bug of the ring until a model traced it.

**How it showed.** After many disks had been full or lost, five peers "kept" five or six bundles that nothing named.

**Cause.** The simulator called a file leaked if it was unnamed at two looks 20 s apart. At the first look, a traced peer was still fetching the state of an owner that had been down, and had since returned.
That copy was named from 4 s later, kept for the usual 15 s, and discarded just before the second look. Its files were gone 2 s after that.

**Fix.** A look in between must find the file unnamed too. A file that is really leaked is unnamed at all three.
The ring is unchanged: a stand-in still finishes a copy that its owner's return has made needless.

**Test.** `tests/peer/test_lagging_weights.py`. `tests/peer/test_bundles.py` shows that a real leak is still caught.

**Cost.** None.
