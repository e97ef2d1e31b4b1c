"""HOST:PORT, where an IPv6 host stands in brackets."""

import ipaddress
import re
from typing import NamedTuple

from evoring.model.errors import InvalidInput

_ADDRESS = re.compile(r"(?:\[(?P<v6>[\w:.%]{2,64})\]|(?P<name>[\w.-]{1,253})):(?P<port>\d{1,5})", re.ASCII)


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"

    @property
    def ip(self) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
        """None if the host is a name."""
        try:
            return ipaddress.ip_address(self.host)
        except ValueError:
            return None

    @property
    def is_wildcard(self) -> bool:
        return self.ip is not None and self.ip.is_unspecified

    @property
    def is_loopback(self) -> bool:
        return self.ip is not None and self.ip.is_loopback


def parse_address(text: str, option: str = "an address", lowest_port: int = 1) -> Address:
    match = _ADDRESS.fullmatch(text)
    if match is None or not lowest_port <= int(match["port"]) <= 65535:
        raise InvalidInput(f"{option} must be HOST:PORT, such as host7:7000 or [::1]:7000, not {text[:100]!r}")
    return Address(match["v6"] or match["name"], int(match["port"]))
