"""One service copies everything that must outlive a peer. It knows only *sets* of immutable, named *blobs*.

A set is a segment's entries, one version of a peer's islands, or a file of the history. Copying has three layers:

- `keeper` decides who should hold each set, offers it to them, and remembers who has confirmed which version.
- `offers` carries an offer, and tells its sender how the receiver's work on it stands.
- `transfer` moves the blobs that the receiver lacks, as the `scheduler` of the link allows.

`hand_over` asks all keepers whether a peer may go.
"""
