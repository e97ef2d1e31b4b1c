# Keeping the structure, and the disk format, by test

## Imports

A graph of the imports showed three wrong turns between packages. `model` imported `web` for a run's certificate, and
`host` imported `results` for seeding while `results` imported `host`. Both were inside functions with a comment about
speed, so nothing failed. `pitch` imported `results` for one check. Moving the code put all three right.

Ruff's banned imports were the obvious guard for `peer/`, but a ban must name every way to reach the world. The test in
`tests/test_structure.py` lists what is allowed instead, down to the names used of `asyncio`.

Two knots remained between folders, with no cycle between modules. In `pitch`, `data`, `logs` and `net` import each other.
The other, between `peer/replication` and `peer/evolve`, went when restarts got a folder of their own.

## A second review

It listed ten changes. We made that folder, moved the ledger's own row out of `boot.py`, wrote the distance round the ring once, and
renamed what misled. We left the callbacks that parts set on each other after construction: each points from a lower part to a higher
one, so a constructor cannot take it. We also left the claimant's side in the breeder, and the three small sets of peers that refuse.

## A remedy that hid bugs

When too few peers vote to retire one that is gone, the scenario's operator starts its id on an empty disk. It went by the
ring's own count of voters. So a peer changed to wait for everyone after a power cut, not for nine in ten, still passed:
the operator cured it. The checker now breaches a replacement made while the ring could have voted and its peers had been
up for 3 s. Of 900 random scenarios 68 needed a replacement, and the unchanged code was blamed in none. That
sample was too small: a campaign of 10,000 found cases that the rule had to leave out (see checker.md).

## The stored folder

A damaged value reads as absent, so that a peer can mend itself. A change to a checksum would therefore not fail: it would
quietly empty every disk at the next upgrade. `tests/stored` holds a folder written by a real peer, and looks at both the
peer's answers and the raw values. It is a ring of one, because a larger ring's folder holds its peers' addresses, and a
test would send to whatever has those ports now. Copies of other peers' state use the same rows as a peer's own.

Seven changes to the small rules and three to the disk format were planted to try the new tests, and each failed one.
