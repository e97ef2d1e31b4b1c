"""Island state on disk and on other peers (P2)."""
