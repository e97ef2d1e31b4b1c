# Encrypting between peers, and telling a stranger why it is not heard

## The problem

Any peer may send to any of 600 at any time, so a handshake for each pair would add a round trip after every restart, and
state that two sides can disagree about. Random 96-bit nonces under one key run out within a run. And a peer with the
wrong file must get a clear message, though nobody can read what it sends.

## Choices

**A key for each process, derived from a salt in every header.** It costs 16 bytes a datagram and needs no handshake. Its
price is that a restarted receiver has no replay window. We accepted that, since the protocols must bear late duplicates
anyway. Timestamps would close the gap, but would make a wrong clock look like a partition. Since 0.6.0
[a challenge](bugs/restarted-peer-takes-replays.md) closes it.

**AES-GCM.** Sealing and opening, warm, on a Xeon with AES instructions:

| Cipher | 200 bytes | 25 KB |
|---|---|---|
| AES-256-GCM | 1.1 µs | 5.9 µs |
| ChaCha20-Poly1305 | 3.0 µs | 18.3 µs |

Through the whole port, both ends in one process on loopback with warm caches, a datagram costs 11 µs, a 25 KB frame 19 µs,
and the same frame on a new connection 232 µs. So connections are pooled, and kept for a minute.

**Connections have their own key.** A frame can wait in a TCP queue while thousands of datagrams pass it, and would then
fall out of a shared replay window. Only the hello goes through the window, and it is sealed once the connection is made.

**The settings are in the key.** Had they been only compared in a greeting, a peer that missed the greeting could talk.
The knock exists just to explain the silence, so the ring's safety does not rest on it.

## Refusals

A peer with another secret can only answer in the clear, so such an answer can be forged. It must echo a recent knock, and
it counts only until the first good contact. Two peers that disagree are symmetric, and each could stop the other; so a
peer refuses nobody until its own knocking is over. One case remains: a right peer whose only live `--join` address is a
wrong peer that started earlier, alone. The right one exits, and its message says what differs.
