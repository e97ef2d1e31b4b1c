"""Who is where and who is up: placement, calls between peers, presence and failure detection."""
