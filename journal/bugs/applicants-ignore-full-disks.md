# Machines that waited to join a ring of full disks took no copies

**Found by** a model that tested the core.

**How it showed.** All seven disks were full, and three machines with room were added. They got no id. Three holders were lost 35 s apart, and their 20 entries with them.

**Cause.** A member asked applicants for shelter only if too few members were up, whatever their disks.

**Fix.** It counts only members whose disks take writes.

**Test.** `tests/peer/test_shelter.py`.

**Cost.** None.
