"""The steps of a migration, in the order in which they run.

Each comes with the latest format that needs it. Damage can hide which of formats 1 to 3 a database has, so the steps
up to format 3 run for all three, and each value shows by its own shape whether it needs them.
"""

from evoring.migrate import digests, format1, format2, imports, index, proposals
from evoring.migrate.step import Step

STEPS: list[tuple[int, Step]] = [
    (3, format1.add_retention),
    (3, format1.split_ledger),
    (3, format1.drop_claims),
    (3, format2.drop_config_from_before_the_start),
    (3, format2.move_retries),
    (3, format2.count_the_stall),
    # From here on, the database has the tables and values of format 3.
    (3, digests.make_room),
    (3, imports.name_folders),
    (3, imports.account),
    (3, index.gather),
    (3, proposals.to_difference),
    # This one writes today's structs, so it stays the last.
    (3, format1.split_facts),
]
