"""A bounded set of ids that forgets the coldest first, at 8 bytes an id."""

MARK_BYTES = 8
BUCKET_BYTES = 32 * MARK_BYTES


class IdSet:
    """Each bucket is a string of marks, the most recently used first. A full one loses its tail."""

    def __init__(self, buckets: int) -> None:
        self.buckets: dict[int, bytes] = {}
        self._bucket_count = buckets

    def touch(self, id: bytes) -> bool:
        """Whether the id is here. If so it becomes the warmest of its bucket."""
        known = id[-MARK_BYTES:] in self.buckets.get(self._bucket(id), b"")
        if known:
            self.add(id)
        return known

    def add(self, id: bytes) -> None:
        bucket, mark = self._bucket(id), id[-MARK_BYTES:]
        self.buckets[bucket] = (mark + self.buckets.get(bucket, b"").replace(mark, b""))[:BUCKET_BYTES]

    def _bucket(self, id: bytes) -> int:
        return int.from_bytes(id[5:8]) % self._bucket_count
