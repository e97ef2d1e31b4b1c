"""How a peer that starts finds its islands again, and what it reports (P2)."""
