# Format 5

A database now holds results that were set aside, and 0.4.0 would delete their weights. It would also drop fields that were appended to island states and configs. So it must refuse such a folder.

| What | Format | Why |
|---|---|---|
| Data folder, database | 5 | As above |
| Backup | 5 | A backup by 0.4.0 into the same folder would delete the files of a `minimize`, which it does not see in the seal |
| Run file | 5 | It has a new key, which 0.4.0 would refuse without naming the remedy. `format_at_init` also has to tell a new run from one of 0.4.0 |
| Export | 4 | Nothing in it has a new meaning |

The tables are those of format 4. A migration at the opening, as for formats 1 to 3, would need a write, so a peer with a full disk could no longer read its database. Readers would also have to copy it. So format 4 is read as it is, and each transaction ends by setting the present number if that is not there yet. Nothing new can be committed under the old number.

A damaged database of format 4 is salvaged as one of format 5. The folder's new label may wait if the disk has no room for it.
