# A drain hangs after `stop` has cut an import short

**Found by** a model that tested the operator's tools.

**How it showed** The peer was still "leaving" after 40 s, and `status` did not mention the import (2 of 2 runs of ec17ae2).

**Cause** The hand-over waited for the import, and the import for a `continue`. That case had been mended by letting the peer go, which dropped the rest of its folder in silence. The same wait remained for a peer with notice, and for a newcomer to a finished ring.

**Fix** A peer may leave whenever its import is put off. Its folder stays owed, `status` and `run` say so, and others take it up at `continue`. See [What a fork owes](../what-a-fork-owes.md).

**Test** `test_a_peer_is_drained_after_a_stop_and_the_others_take_its_folder_up` in `tests/peer/test_imports.py`.

**Cost** None.
