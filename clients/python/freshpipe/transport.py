"""JSON over a pool of persistent HTTP/1.1 connections.

The standard library has no asynchronous HTTP client, and this package has no dependencies.
"""

import asyncio
import ipaddress
import json
import os
import re
import socket
import ssl
import struct
import time
import uuid
import weakref
from collections.abc import Iterable
from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

Reply = dict[str, Any]
_Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]

_RESPONSE_ERRORS = (OSError, EOFError, ValueError, asyncio.LimitOverrunError)


class RequestError(Exception):
    """A node refused the request with a 4xx status. Resending it does not help."""

    def __init__(self, status_code: int, message: str) -> None:
        super().__init__(f"HTTP {status_code}: {message}")
        self.status_code = status_code


class NodeError(Exception):
    """A node gave no results. The request may have been applied."""


class ConnectError(NodeError):
    """No connection was established, so the request was not sent."""


class NodeConnections:
    """Opens a connection to the node at `url` for each concurrent request, and reuses it."""

    def __init__(
        self, url: str, auth_token: str | None, ssl_context: ssl.SSLContext | None
    ) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError(f"url is {url!r}, expected http://host:port or https://host:port")
        is_tls = parts.scheme == "https"
        self.url = url
        self._address = parts.hostname, parts.port or (443 if is_tls else 80)
        self._ssl_context = (ssl_context or ssl.create_default_context()) if is_tls else None
        self._path_prefix = parts.path.rstrip("/")
        host = parts.netloc.rpartition("@")[2]
        self._headers = f"Host: {host}\r\nContent-Type: application/json\r\n"
        # A node then sends the events of all these connections to each partition in one order.
        self._headers += f"Freshpipe-Client-Id: {uuid.uuid4()}\r\n"
        if auth_token is not None:
            if not re.fullmatch("[!-~]+", auth_token):
                raise ValueError("auth_token must be printable ASCII, without spaces or newlines")
            if not is_tls and not _is_loopback(parts.hostname):
                raise ValueError(f"refusing to send auth_token to {url!r} without TLS; use https://")
            self._headers += f"Authorization: Bearer {auth_token}\r\n"
        self._idle_connections: list[_Connection] = []
        self._loop: asyncio.AbstractEventLoop | None = None
        self._unanswered_since: float | None = None
        _pools.add(self)

    def measure_silence(self) -> float:
        """Returns the seconds since the first request that followed the node's last response."""
        return 0 if self._unanswered_since is None else time.monotonic() - self._unanswered_since

    async def post_json(
        self, path: str, body: bytes, result_count: int, *, is_write: bool, method: str = "POST"
    ) -> Reply:
        """Returns a reply with `result_count` results, or raises NodeError or RequestError."""

        def has_results(reply: Reply) -> bool:
            results = reply.get("results")
            return isinstance(results, list) and len(results) == result_count

        return await self.post_request(path, body, has_results, is_write=is_write, method=method)

    async def post_request(
        self,
        path: str,
        body: bytes,
        is_complete: Callable[[Reply], bool],
        *,
        is_write: bool,
        method: str = "POST",
    ) -> Reply:
        """Returns a reply that passes `is_complete`, or raises NodeError or RequestError."""
        status_code, content = await self._send_request(method, path, body, is_write)
        reply = _parse_object(content)
        message = str(reply.get("error", "the reply is not a freshpipe result"))
        if 400 <= status_code < 500 and status_code not in (408, 429):
            raise RequestError(status_code, message)
        if not is_complete(reply):
            raise NodeError(f"{self.url}: HTTP {status_code}: {message}")
        return reply

    async def check_liveness(self, timeout_s: float) -> None:
        """Raises NodeError unless the node answers within `timeout_s`."""
        try:
            await asyncio.wait_for(self._send_request("GET", "/healthz", b"", False), timeout_s)
        except asyncio.TimeoutError as error:
            raise NodeError(f"{self.url}: /healthz did not answer within {timeout_s} s") from error

    def close(self) -> None:
        while self._idle_connections:
            _, writer = self._idle_connections.pop()
            writer.transport.abort()

    async def _acquire_connection(self) -> tuple[_Connection, bool]:
        """Returns a connection, and whether it was used before."""
        if self._loop is not asyncio.get_running_loop():
            self._loop, self._idle_connections = asyncio.get_running_loop(), []
        while self._idle_connections:
            reader, writer = self._idle_connections.pop()
            if not reader.at_eof() and not writer.is_closing():
                return (reader, writer), True
            writer.transport.abort()
        try:
            reader, writer = await asyncio.open_connection(*self._address, ssl=self._ssl_context)
            # Otherwise the kernel could deliver a closed connection's request after its resend.
            connection = writer.get_extra_info("socket")
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        except OSError as error:
            raise ConnectError(f"{self.url}: {error}") from error
        return (reader, writer), False

    async def _send_request(
        self, method: str, path: str, body: bytes, is_write: bool
    ) -> tuple[int, bytes]:
        head = f"{method} {self._path_prefix}{path} HTTP/1.1\r\n{self._headers}"
        request = f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body
        if self._unanswered_since is None:
            self._unanswered_since = time.monotonic()
        while True:
            (reader, writer), is_reused = await self._acquire_connection()
            is_reusable = False
            try:
                writer.write(request)
                status_code, content, is_reusable = await _read_response(reader)
                self._unanswered_since = None
                return status_code, content
            except _RESPONSE_ERRORS as error:
                # A write may be applied already, which the caller must know before it resends.
                if is_write or not is_reused:
                    raise NodeError(f"{self.url}: no complete response: {error}") from error
            finally:
                if is_reusable:
                    self._idle_connections.append((reader, writer))
                else:
                    writer.transport.abort()


_pools: weakref.WeakSet[NodeConnections] = weakref.WeakSet()
_inherited_connections: list[_Connection] = []


def _retain_inherited_connections() -> None:
    """Keeps a forked process from using, closing or collecting its parent's connections.

    Closing one would remove it from the parent's selector, whose kernel object both share.
    """
    for pool in _pools:
        _inherited_connections.extend(pool._idle_connections)
        pool._idle_connections = []


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_retain_inherited_connections)


def check_certificates(errors: Iterable[NodeError], node_count: int) -> None:
    """Raises the verification error if all `node_count` nodes had one, since no retry can help."""
    causes = [e.__cause__ for e in errors if isinstance(e.__cause__, ssl.SSLCertVerificationError)]
    if len(causes) == node_count:
        raise causes[0]


async def _read_response(reader: asyncio.StreamReader) -> tuple[int, bytes, bool]:
    """Returns the status code, the body, and whether the connection stays open."""
    head = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").lower()
    status_line, *lines = head.split("\r\n")
    version, status_text, *_ = status_line.split(" ")
    headers = {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}
    if headers.get("transfer-encoding") == "chunked":
        chunks = []
        while size := int((await reader.readline()).partition(b";")[0], 16):
            chunks.append((await reader.readexactly(size + 2))[:-2])
        while (await reader.readline()).strip():
            pass
        content = b"".join(chunks)
    elif "content-length" in headers:
        content = await reader.readexactly(int(headers["content-length"]))
    else:
        content = await reader.read()
    return int(status_text), content, version == "http/1.1" and headers.get("connection") != "close"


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
