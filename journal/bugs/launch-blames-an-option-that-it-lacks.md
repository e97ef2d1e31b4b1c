# `launch` blamed `--listen`, which it does not have

**Found by** a model that tried the product as a user.

**How it showed.** `launch --ids` on a machine that already ran a peer said "cannot listen on HOST:7000 (--listen): the port is in use".

**Cause.** The launcher passed on the words of `evoring peer`.

**Fix.** It puts its own options in that place.

**Test.** `test_a_port_in_use_is_blamed_on_the_launchers_own_options` in `tests/launch/test_intact_folders.py`.

**Cost.** None.
