"""Who is where and who is up: placement, calls between peers, membership and failure detection."""
