"""Island state on disk and on other peers, and getting it back after a restart (P2)."""
