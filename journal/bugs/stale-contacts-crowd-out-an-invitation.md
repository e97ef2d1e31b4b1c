# With 16 machines, `join` ignored a new invitation

**Found by** a model that tested the clients and connectors.

**How it showed.** Sixteen machines came back with new addresses, and each got a new invitation. After 100 s one was up, and the others evolved alone. With fifteen, all joined.

**Cause.** Only 16 contacts are kept, and the folder's stale ones came first.

**Fix.** Lists of contacts take turns wherever they are merged. The first version missed one caller, whose addresses were then split into letters; the finder's script showed that.

**Test.** `tests/ring/test_stale_contacts.py`.

**Cost.** None.
