# A fluke that had migrated was listed below the best

**How it showed.** By reading, and then in the simulator. A record is bred from at once, so draws and the bulletin pass it on before its repeat. Its finder dropped it when that failed, but the migrant stayed.
Once a true result had passed it, a submit of its structure archived the false score. So did a restore, and so did the search for a lost entry of that structure.

**Cause.** Each of those took any member of an island for a result. The guards asked only whether it was above the best.

| Option | Verdict |
|---|---|
| Each sender leaves out the records that wait | Nobody else could breed from them until their repeat, and each new sender would need the filter |
| The finder tells all peers of a fluke | A peer that is down or cut off misses it, and so does a backup |
| List only members whose origin names this peer | An adopter must list a former peer's results, and a fluke can migrate back to its finder |
| Mark the migrants | A new way onto an island would be listable until somebody remembered the mark |
| **Mark the members that may be listed** | Chosen |

**Fix.** A member is *listable* if this state made it, or if it came from the archive or is in the index. The state saves the places of the others, so the mark follows a restart, an adoption and a backup. A restore puts those on their islands and posts none.
States of earlier formats have no such places, and all their members stay listable.

**Cost.** A submit evaluates a structure anew if its only result is an unlisted migrant, which its finder has let go.

**Test.** `tests/peer/test_migrated_flukes.py`. All six cases fail without the fix.
