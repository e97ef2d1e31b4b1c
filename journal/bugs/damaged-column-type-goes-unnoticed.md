# A damaged column type made a peer's copies unreadable

**Found by** the simulator, with seed 131010426. It was not shown on real processes.

**How it showed.** Entries had two copies where three were due. The third holder had 13 rows, some of them written and acknowledged after the damage, and could read none.

**Cause.** One flipped bit had turned `fitness REAL` into `fitness REAH`. SQLite's own check passes that, and then returns a whole number as an integer, which the peer took for a damaged row.

**Fix.** The check of the database compares the columns' types too, so it is rebuilt. A fitness that comes back as an integer is accepted if the checksum agrees, so the rebuild keeps those rows.

**Test.** `test_a_flipped_bit_in_the_type_of_the_fitness_is_found_and_costs_no_whole_number` in `tests/peer/test_schema.py`.

**Cost.** Three more small queries in each check.
