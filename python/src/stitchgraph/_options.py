"""The settings of a client, and the URLs of servers."""

import ipaddress
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from os import PathLike
from typing import NamedTuple
from urllib.parse import urlsplit


class ServerUrl(NamedTuple):
    is_secure: bool
    host: str
    port: int

    @classmethod
    def parse(cls, url: str) -> "ServerUrl":
        parts = urlsplit(url.strip())
        if parts.username is not None:
            raise ValueError("url must not contain credentials; use a token")
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.path.strip("/") or parts.query:
            raise ValueError(f"url={url!r} must have the form http://HOST:PORT or https://HOST:PORT")
        is_secure = parts.scheme == "https"
        return cls(is_secure, parts.hostname, parts.port or (443 if is_secure else 80))

    def is_loopback(self) -> bool:
        try:
            return ipaddress.ip_address(self.host).is_loopback
        except ValueError:
            return self.host == "localhost"

    def is_same_server(self, other: "ServerUrl") -> bool:
        return self.port == other.port and (self.host == other.host or (self.is_loopback() and other.is_loopback()))

    def format_authority(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"

    def __str__(self) -> str:
        return f"{'https' if self.is_secure else 'http'}://{self.format_authority()}"


@dataclass(frozen=True, kw_only=True)
class ClientOptions:
    """The settings of a client. docs/python.md describes each."""

    token: str | Callable[[], str] | None = field(default=None, repr=False)
    ca_file: str | PathLike[str] | None = None
    cluster_id: str | None = None
    timeout_seconds: float = 5.0
    failover_delay_seconds: float = 0.2
    allow_clear_text_token: bool = False

    def __post_init__(self) -> None:
        check_positive("timeout_seconds", self.timeout_seconds)
        check_positive("failover_delay_seconds", self.failover_delay_seconds)
        if isinstance(self.token, str):
            self.read_token()

    def read_token(self) -> str | None:
        """Returns the token without the line break that ends a token file."""
        if self.token is None:
            return None
        token = (self.token if isinstance(self.token, str) else self.token()).strip()
        if not token or not all("!" <= character <= "~" for character in token):
            raise ValueError("token must be one or more printable ASCII characters without spaces")
        return token

    def may_connect(self, url: ServerUrl) -> bool:
        return self.token is None or self.allow_clear_text_token or url.is_secure or url.is_loopback()

    def parse_urls(self, urls: str | Sequence[str]) -> list[ServerUrl]:
        parsed_urls = list(dict.fromkeys(map(ServerUrl.parse, urls.split(",") if isinstance(urls, str) else urls)))
        if not parsed_urls:
            raise ValueError("urls must have at least one URL")
        for url in parsed_urls:
            if not self.may_connect(url):
                raise ValueError(f"url={url} would get the token without TLS; use https or allow_clear_text_token")
        return parsed_urls


def check_positive(name: str, value: float) -> None:
    if not 0 < value < float("inf"):
        raise ValueError(f"{name}={value} must be a finite number above 0")
