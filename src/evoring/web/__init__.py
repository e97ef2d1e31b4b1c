"""A peer's HTTP side: the API, TLS, limits, metrics and the dashboard. `access` and `link` serve clients."""
