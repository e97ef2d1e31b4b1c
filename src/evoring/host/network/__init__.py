"""The Network port over UDP and TCP on one port number.

`transport` is the port itself. `pieces` describes the protocol for large payloads, whose two ends are `sender` and
`receiver`, and `connections` is its TCP carrier. `envelope` encrypts. `handshake` and `terms` tell a peer of another
run or search why it is not heard. `addresses`, `sockets` and `resolver` deal with names and ports.
"""
