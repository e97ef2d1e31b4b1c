"""Calls between peers: to one, to a hub, and to all."""
