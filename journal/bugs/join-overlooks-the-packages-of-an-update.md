# `join` did not check the packages that an update adds

**Found by** a model that tested the clients.

**How it showed.** A machine with another version of such a package started its peer.

**Cause.** Only the run file named packages.

**Fix.** An update names, under its signature, those that loading and breeding import beyond the run's. `join` checks them once it has fetched it.

**Test.** `tests/ring/test_packages_of_an_update.py`.

**Cost.** Earlier releases ignore an update that adds a package.
