# Imported history had one copy when the peers said `imported`

**Found by** a model that tested the operator's tools.

**How it showed.** A machine that was lost within 6 s of `imported` took 105 of 425 old rows with it.

**Cause.** The importer waited for one holder of each file, and left the second copy to the next periodic look.

**Fix.** It gives each file to both of its holders, or to other peers in their place. With fewer than two copies the part is tried again.

**Test.** `tests/peer/test_intake.py`.

**Cost.** The importer sends each file twice.
