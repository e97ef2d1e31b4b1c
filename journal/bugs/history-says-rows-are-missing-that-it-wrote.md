# `history` missed rows of a retired peer that it had written

**Found by** a model that tested the fix of [a former member's count](former-members-work-on-an-old-disk-is-not-counted.md).

**How it showed.** A peer was put back to a backup, worked while cut off, was retired, and returned. `history` wrote every evaluation, and said that 8 to 47 were missing.

**Cause.** The member was now credited with both lines of its sessions, and only one line's rows were set against that.

**Fix.** The rows of every line count, unless a start has reported that line as lost.

**Test.** `test_two_lines_of_a_former_member_are_both_set_against_its_credit`, with and without a real gap.

**Cost.** The command knows only the total credit. So a line that the ring never heard of, read from a disk with `--data`, can stand in for as many missing rows of former members.
