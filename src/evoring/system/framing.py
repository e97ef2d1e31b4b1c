"""Length-prefixed frames on a byte stream, with no socket in sight."""

import struct

LENGTH = struct.Struct(">I")


class FrameTooLong(Exception):
    """The stream announced a frame above the limit, and cannot be followed any further."""


class Deframer:
    """Cuts a stream into frames. Memory grows with the bytes that arrive, never with a length that is claimed."""

    def __init__(self) -> None:
        self._partial = bytearray()

    @property
    def buffered_bytes(self) -> int:
        return len(self._partial)

    def feed(self, data: bytes | memoryview, limit_bytes: int) -> list[memoryview]:
        """The frames that `data` completes. They are views, so a frame that arrives whole is never copied."""
        stream: bytes | bytearray | memoryview = data
        if self._partial:
            self._partial += data
            stream = self._partial
        frames = []
        start = 0
        while len(stream) - start >= LENGTH.size:
            (length,) = LENGTH.unpack_from(stream, start)
            if length > limit_bytes:
                raise FrameTooLong(f"a frame of {length} bytes; the limit is {limit_bytes}")
            end = start + LENGTH.size + length
            if end > len(stream):
                break
            frames.append(memoryview(stream)[start + LENGTH.size : end])
            start = end
        if start or stream is data:
            self._partial = bytearray(memoryview(stream)[start:])
        return frames
