"""JSON over one persistent HTTP connection."""

import http.client
import ipaddress
import json
import re
import ssl
from typing import Any
from urllib.parse import urlsplit


class RequestError(Exception):
    """A node refused the request with a 4xx status. Resending it does not help."""

    def __init__(self, status_code: int, message: str) -> None:
        super().__init__(f"HTTP {status_code}: {message}")
        self.status_code = status_code


class NodeError(Exception):
    """A node gave no results. The request may have been applied."""


class NodeConnection:
    """Connects to the node at `url` on first use, and again after a failure."""

    def __init__(
        self, url: str, auth_token: str | None, ssl_context: ssl.SSLContext | None
    ) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError(f"url is {url!r}, expected http://host:port or https://host:port")
        self._url = url
        self._path_prefix = parts.path.rstrip("/")
        self._headers = {"Content-Type": "application/json"}
        if auth_token is not None:
            # http.client would quote an invalid header value in its error message.
            if not re.fullmatch("[!-~]+", auth_token):
                raise ValueError("auth_token must be printable ASCII, without spaces or newlines")
            if parts.scheme == "http" and not _is_loopback(parts.hostname):
                raise ValueError(f"refusing to send auth_token to {url!r} without TLS; use https://")
            self._headers["Authorization"] = f"Bearer {auth_token}"
        self._connection = (
            http.client.HTTPSConnection(parts.hostname, parts.port or 443, context=ssl_context)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.hostname, parts.port or 80)
        )

    def post_json(
        self, path: str, body: bytes, result_count: int, timeout_s: float
    ) -> dict[str, Any]:
        """Returns a reply with `result_count` results, or raises NodeError or RequestError."""
        is_reused = self._connection.sock is not None
        try:
            status_code, content = self._send_request(path, body, timeout_s)
        except (OSError, http.client.HTTPException) as error:
            self.close()
            if is_reused and isinstance(error, ConnectionError):
                # The node closed the connection while it was idle. Every request is idempotent.
                return self.post_json(path, body, result_count, timeout_s)
            raise NodeError(f"{self._url}: {error}") from error
        reply = _parse_object(content)
        message = str(reply.get("error", "the reply is not a freshpipe result"))
        if 400 <= status_code < 500 and status_code not in (408, 429):
            raise RequestError(status_code, message)
        results = reply.get("results")
        if not isinstance(results, list) or len(results) != result_count:
            raise NodeError(f"{self._url}: HTTP {status_code}: {message}")
        return reply

    def close(self) -> None:
        self._connection.close()

    def _send_request(self, path: str, body: bytes, timeout_s: float) -> tuple[int, bytes]:
        self._connection.timeout = timeout_s
        if self._connection.sock is not None:
            self._connection.sock.settimeout(timeout_s)
        self._connection.request("POST", self._path_prefix + path, body, self._headers)
        response = self._connection.getresponse()
        return response.status, response.read()


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _parse_object(content: bytes) -> dict[str, Any]:
    """Returns an empty object for other content, such as a proxy's error page."""
    try:
        value = json.loads(content)
    except ValueError:
        return {}
    return value if isinstance(value, dict) else {}
