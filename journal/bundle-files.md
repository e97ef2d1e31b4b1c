# Bundles as files

## The problem

Weights lay inside records, so every byte passed the peer's loop, its memory, the spool and SQLite's log. They were refused above 16 MiB. A *bundle* keeps them beside the database, and a record only names it.
[The format](../src/evoring/host/README.md#bundles) had to serve a gigabyte of bytes and a folder of thousands of files, and to be checked chunk by chunk.

## One file, not a folder

The plan was a folder of the user's files with a list, which children would read in place. It was not built:

- Containers mostly run as root, whom modes do not stop. A child that saves into `parent.files` would destroy that copy, and then each copy that was fetched to replace it.
- Each file would need a sync on every holder, and the peer would have to parse lists and create names that came from the network.
- Renaming the user's files into place is unsafe, as the user may still have one open.

A packed file takes one sync, one rename and one unlink, and open readers finish for nothing. The peer never reads the list. The price is a copy for each job that asks for `parent.files`, which is never synced.

## A salt in the name

With names by content alone, two results with equal weights share a file. Discarding the loser of the two can then race with adopting the winner, as can the draft of any repeat by the check. A random salt removes that whole kind of race.
It gives up sharing, which trained weights would seldom have. `try` compares the hashes of the chunks.

## The hash

MB/s on one core of an AMD EPYC with SHA instructions, for blocks of 1 MiB, in one run:

| BLAKE2b | **SHA-256** | BLAKE3 | CRC-32 | AES-GCM, for scale |
|---|---|---|---|---|
| 1,123 | 1,791 | 8,583 | 5,818 | 14,182 |

BLAKE3 would save 0.44 CPU-seconds a GB, about a quarter of a receiver's work, but is one more compiled dependency. SHA-256 is 14 times faster than a link of 1 Gbit/s.

## The chunk

MB/s of a [transfer](bundle-transfer.md) of 500 MB on loopback, in three alternating runs on a busy machine:

| 64 KiB | 256 KiB | **1 MiB** | 4 MiB |
|---|---|---|---|
| 320, 150, 282 | 447, 243, 333 | 466, 403, 344 | 222, 240, 289 |

At 1 MiB the head of the largest bundle takes 0.7 MB.

## The threshold

For each of ten results: sealed into one SQLite transaction and checkpointed, or packed and adopted one after another. Medians of three alternating runs of a throwaway script, on a busy disk.

| Size | In SQLite: ms | CPU ms | Times written | As a bundle: ms | CPU ms | Times written |
|---|---|---|---|---|---|---|
| 16 KiB | 1.2 | 0.18 | 2.2 | 10.8 | 1.18 | 1.0 |
| 64 KiB | 2.0 | 0.50 | 2.1 | 12.9 | 1.27 | 1.0 |
| 256 KiB | 3.2 | 1.62 | 2.0 | 10.8 | 1.31 | 1.0 |
| 1,024 KiB | 7.2 | 5.07 | 2.0 | 16.7 | 2.11 | 1.0 |
| 4,096 KiB | 26.0 | 20.88 | 2.0 | 16.8 | 5.38 | 1.0 |

The CPU times cross near 256 KiB, so that is the threshold. The elapsed times cross only above 1 MiB, since a bundle shares its syncs with no other; those waits are on threads, and overlap.
