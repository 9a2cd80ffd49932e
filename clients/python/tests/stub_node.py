"""An HTTP server that gives scripted replies and records its requests."""

import json
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any


@dataclass
class Reply:
    """A `body` of None closes the connection without a response."""

    body: object
    status_code: int = 200
    delay_s: float = 0
    closes_connection: bool = False
    is_chunked: bool = False
    is_released: threading.Event | None = None

    def hold(self) -> "Reply":
        """Delays the response until `release`."""
        self.is_released = threading.Event()
        return self

    def release(self) -> None:
        if self.is_released is not None:
            self.is_released.set()


class StubNode:
    def __init__(self, *replies: Reply) -> None:
        pending = list(replies)
        self.requests: list[tuple[str, Any]] = []
        self.client_ports: set[int] = set()
        requests, client_ports = self.requests, self.client_ports

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def handle(self) -> None:
                # The client closes each connection with a reset.
                with suppress(ConnectionError):
                    super().handle()

            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                lines = [json.loads(line) for line in body.splitlines()]
                client_ports.add(self.client_address[1])
                # The last reply repeats.
                reply = pending.pop(0) if len(pending) > 1 else pending[0]
                is_write = "/events" in self.path or "/rows" in self.path
                requests.append((self.path, lines if is_write else lines[0]))
                time.sleep(reply.delay_s)
                if reply.is_released is not None:
                    reply.is_released.wait(30)
                self.close_connection = reply.body is None or reply.closes_connection
                if reply.body is not None:
                    content = json.dumps(reply.body).encode()
                    self.send_response(reply.status_code)
                    if reply.is_chunked:
                        self.send_header("Transfer-Encoding", "chunked")
                        chunks = content[:20], content[20:], b""
                        content = b"".join(b"%x\r\n%s\r\n" % (len(c), c) for c in chunks)
                    else:
                        self.send_header("Content-Length", str(len(content)))
                    self.end_headers()
                    self.wfile.write(content)

            def do_DELETE(self) -> None:
                self.do_POST()

            def log_message(self, format: str, *args: object) -> None:
                pass

        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, args=(0.01,), daemon=True).start()

    def close(self) -> None:
        self._server.shutdown()
        self._server.server_close()
