"""The Network port over UDP and TCP on one port number.

`transport` is the port itself. `streams` carries large payloads, `envelope` encrypts, `handshake` and `terms` tell a
peer of
another run or search why it is not heard, and `addresses`, `sockets` and `resolver` deal with names and ports.
"""
