#!/usr/bin/env python3
"""Times a bare three-way TCP echo, which is the machines' and the network's share of a decision's latency.

  echo.py serve HOST:PORT                      on each node's machine
  echo.py measure HOST:PORT... [--seconds N]   on a decision client's machine; prints a JSON line for each second
"""

import argparse
import json
import random
import socket
import socketserver
import threading
import time

MESSAGE = bytes(128)
KEYS_PER_DECISION = 3
DECISIONS_PER_SECOND = 50
TIMEOUT_SECONDS = 1

Address = tuple[str, int]


class EchoHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        while message := self.request.recv(len(MESSAGE)):
            self.request.sendall(message)


class Connection:
    """A connection that is out of use from its first failure until its server answers again."""

    def __init__(self, address: Address) -> None:
        self.address = address
        self.start_reconnection()

    def start_reconnection(self) -> None:
        self.is_usable = False
        threading.Thread(target=self.reconnect_socket, daemon=True).start()

    def reconnect_socket(self) -> None:
        while not self.is_usable:
            try:
                self.socket = socket.create_connection(self.address, TIMEOUT_SECONDS)
                self.send_message()
                self.receive_message()
                self.is_usable = True
            except OSError:
                time.sleep(TIMEOUT_SECONDS)

    def send_message(self) -> None:
        self.socket.sendall(MESSAGE)

    def receive_message(self) -> None:
        remaining_bytes = len(MESSAGE)
        while remaining_bytes:
            if not (received := self.socket.recv(remaining_bytes)):
                raise ConnectionError(f"the echo server at {self.address} closed its connection")
            remaining_bytes -= len(received)


def parse_address(text: str) -> Address:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def exchange_messages(connections: list[Connection]) -> bool:
    """Returns False if connections is empty, or one of them fails or times out."""
    for operation in (Connection.send_message, Connection.receive_message):
        for connection in connections:
            try:
                operation(connection)
            except OSError:
                connection.start_reconnection()
                return False
    return bool(connections)


def measure_second(connections: list[Connection]) -> dict[str, object]:
    start_time, deadline = time.time(), time.monotonic() + 1
    latencies_ms, failed_count = [], 0
    while time.monotonic() < deadline:
        time.sleep(random.expovariate(DECISIONS_PER_SECOND))
        usable = [connection for connection in connections if connection.is_usable]
        start = time.monotonic()
        if exchange_messages(random.sample(usable, min(KEYS_PER_DECISION, len(usable)))):
            latencies_ms.append(round((time.monotonic() - start) * 1000, 1))
        else:
            failed_count += 1
    return {"time": round(start_time, 2), "latencies_ms": latencies_ms, "failed_count": failed_count}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=("serve", "measure"))
    parser.add_argument("addresses", type=parse_address, nargs="+")
    parser.add_argument("--seconds", type=int, default=30)
    options = parser.parse_args()
    if options.mode == "serve":
        socketserver.ThreadingTCPServer.allow_reuse_address = True
        socketserver.ThreadingTCPServer(options.addresses[0], EchoHandler).serve_forever()
    else:
        connections = [Connection(address) for address in options.addresses]
        for _ in range(options.seconds):
            print(json.dumps(measure_second(connections), separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
