"""Bounds on what users and clients hand to a ring. All lie well above real use."""

STRUCTURE_BYTES = 64 * 1024
STRUCTURE_DEPTH = 32
ARRAY_NUMBERS = 1_000_000  # in all the arrays of a space
LARGE_ARRAYS = "space's weights"  # in an identity: how many numbers its results keep as their weights
WEIGHTS_BYTES = 1024**3
INLINE_BYTES = 256 * 1024  # larger weights become a bundle; see journal/bundle-files.md
FILES_BYTES = 20 * 1024**3
FILES = 100_000  # and folders, in one result
LIST_BYTES = 16 * 1024 * 1024  # of their names
METRICS_BYTES = 16 * 1024
NOTES_BYTES = 64 * 1024
COST = 10**9  # of one call
BREEDERS = 256
MESSAGE_BYTES = 64 * 1024 * 1024
OBJECTIVES = 4
NICHES = 100_000
NICHE_SIDES = 16
PEERS = 4096
IDS = 1_000_000  # none is used twice, so they outgrow the count of peers
MEMBERS_PER_PEER = 200_000
TOP_K = 100_000
USUAL_TOP_K = 10_000  # a run with more leaders gives them all
SUBMITS_IN_FLIGHT = 64
NO_REVISION = 2**53  # no run has it, so a command that names it only learns the revision
