# One machine counted as two holders

**Found by** the random scenario with seed 851001765 and `--elastic`.

**How it showed.** A leader was logged with three holders on two disks. It had three 3 s later.

**Cause.** A write that began in a partition kept a member's confirmation for 11 s. Meanwhile that machine was retired, joined with a new id, and confirmed again. The first guess was a fault of the checker, which had just confused two stand-ins in the same way.

**Fix.** A former member's confirmation does not count, so the write is repeated.

**Test.** `tests/proving/sim/regressions/former-member-counts-as-a-holder.toml`.

**Cost.** One more round for a write that spans a removal.
