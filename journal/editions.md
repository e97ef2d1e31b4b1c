# How a front is published

**Problem.** A later read must never show a worse front or niche, at any peer. Each peer has an index, but one that missed a poll, or came back on an old disk, has an older one. When peers answer from their own index, the checker finds falls in a partition (`tests/proving/check/test_planted_elites.py`).

| Option | Why not |
|---|---|
| The elites in the register | Up to 100,000 labels in every quorum round |
| Read and write the index itself at a majority | It would need its own catching up after a lost disk, its own crash vectors, and its own hand-over between epochs |
| Publish at every heartbeat | A synced write on every peer every 2 s though nobody reads, and each makes the next read of the best poll the ring |
| **The register names an edition, which a hub publishes when asked** | Chosen. Safety rests on the register alone, and the index on a majority's disks is only for progress |

An edition is a number and a digest. Taking the highest is not enough, since two hubs may publish the same number with different elites. So equal numbers merge into a set, and an edition is shown only if a quorum round wrote it and met no other. `peer/archive/editions.py` has the argument.

## The model

`tests/agreement/editions.py` visits every state of two hubs and three voters, with the real merge. It leaves out the register's recovery and changes of members, which have their own models, and `recover`.

| Scene | States | Result |
|---|---|---|
| Up to 3 editions. Allowing 4 adds no state | 88,978 | No breach |
| The same, and a hub loses its index once | 3,156,524 | No breach |

It finds each of five planted bugs: ignoring what the voters answer, showing one of several editions, covering only one's own edition of a number, building on a read that was not clean, and a round without a majority. The first is the register's ordinary read, which is enough for the best because bests are totally ordered. A scene of three hubs was not run to its end.

## When the edition is lost

The register may name an edition that no index covers any more, after `recover` or the loss of most disks. Refusing for ever would help nobody. So the ring goes on once every member has said that it lacks one, and logs `edition_lost`.
