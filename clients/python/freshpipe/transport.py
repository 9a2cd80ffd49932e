"""JSON over one persistent HTTP connection."""

import http.client
import ipaddress
import json
import os
import re
import selectors
import ssl
import threading
from concurrent.futures import Future
from functools import partial
from typing import Any
from urllib.parse import urlsplit

Reply = dict[str, Any]

_CLOSED_CONNECTION_ERRORS = (ConnectionError, ssl.SSLEOFError, ssl.SSLZeroReturnError)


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
        self._create_connection = (
            partial(
                http.client.HTTPSConnection, parts.hostname, parts.port or 443, context=ssl_context
            )
            if parts.scheme == "https"
            else partial(http.client.HTTPConnection, parts.hostname, parts.port or 80)
        )
        self._reset_connection()

    def _reset_connection(self) -> None:
        self._connection: http.client.HTTPConnection = self._create_connection()
        self._connection_lock = threading.Lock()
        self._process_id = os.getpid()

    def start_post(
        self, path: str, body: bytes, result_count: int, timeout_s: float, *, is_write: bool = False
    ) -> Future[Reply]:
        """Posts on a thread, so that the caller can try another node meanwhile.

        The future has a reply with `result_count` results, or a NodeError or RequestError.
        """
        if self._process_id != os.getpid():
            # Processes that share an inherited socket would read each other's replies.
            self._reset_connection()
        future: Future[Reply] = Future()

        def run_request() -> None:
            try:
                with self._connection_lock:
                    if not future.set_running_or_notify_cancel():
                        return
                    reply = self._post_json(path, body, result_count, timeout_s, is_write)
            except Exception as error:  # noqa: BLE001 (the future passes it to the caller)
                future.set_exception(error)
            else:
                future.set_result(reply)

        threading.Thread(target=run_request, name="freshpipe-request", daemon=True).start()
        return future

    def check_liveness(self, timeout_s: float) -> None:
        """Raises NodeError unless the node answers on a second connection within `timeout_s`."""
        connection = self._create_connection(timeout=timeout_s)
        try:
            connection.request("GET", self._path_prefix + "/healthz")
            connection.getresponse().read()
        except (OSError, http.client.HTTPException) as error:
            raise NodeError(f"{self._url}: /healthz: {error}") from error
        finally:
            connection.close()

    def close(self) -> None:
        """Closes the connection, unless an abandoned request still waits on it."""
        if self._connection_lock.acquire(blocking=False):
            self._connection.close()
            self._connection_lock.release()

    def _discard_closed_connection(self) -> None:
        """An idle connection is readable only if the node has closed it."""
        if self._connection.sock is not None:
            with selectors.DefaultSelector() as selector:
                selector.register(self._connection.sock, selectors.EVENT_READ)
                if selector.select(timeout=0):
                    self._connection.close()

    def _post_json(
        self, path: str, body: bytes, result_count: int, timeout_s: float, is_write: bool
    ) -> Reply:
        self._discard_closed_connection()
        is_reused = self._connection.sock is not None
        try:
            status_code, content = self._send_request(path, body, timeout_s)
        except (OSError, http.client.HTTPException) as error:
            self._connection.close()
            # A write may be applied already, which the caller must know before it resends.
            if is_reused and not is_write and isinstance(error, _CLOSED_CONNECTION_ERRORS):
                return self._post_json(path, body, result_count, timeout_s, is_write)
            raise NodeError(f"{self._url}: {error}") from error
        reply = _parse_object(content)
        message = str(reply.get("error", "the reply is not a freshpipe result"))
        if 400 <= status_code < 500 and status_code not in (408, 429):
            raise RequestError(status_code, message)
        results = reply.get("results")
        if not isinstance(results, list) or len(results) != result_count:
            raise NodeError(f"{self._url}: HTTP {status_code}: {message}")
        return reply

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
