#!/usr/bin/env python3
"""Times a hedged TCP echo of three keys. That is the floor: the machines' and the network's share of a decision's latency.

  echo.py serve HOST:PORT          on each node's machine
  echo.py measure HOST:PORT...     on a decision client's machine; prints a JSON line for each second

Each decision asks three servers for each key at once. Its latency is that of a client that would have asked them
HEDGE_DELAY_MS apart, and counts from the time at which the decision was due.
"""

import argparse
import json
import random
import selectors
import socket
import struct
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

# A decision's id, the attempt's index, and padding to the size of a read.
MESSAGE = struct.Struct("<IB123x")
KEY_COUNT = 3
REPLICA_COUNT = 3
DECISIONS_PER_SECOND = 40
HEDGE_DELAY_MS = 15
TIMEOUT_MS = 1000
CONNECT_TIMEOUT_SECONDS = 30

Address = tuple[str, int]


@dataclass
class Decision:
    due_time: float
    latencies_ms: list[float] = field(default_factory=lambda: [TIMEOUT_MS] * KEY_COUNT * REPLICA_COUNT)

    def compute_latency_ms(self, attempt_count: int) -> float:
        """Returns the latency of a client that makes at most attempt_count attempts for each key."""
        return round(max(
            min(self.latencies_ms[key * REPLICA_COUNT + attempt] + attempt * HEDGE_DELAY_MS for attempt in range(attempt_count))
            for key in range(KEY_COUNT)), 1)


def parse_address(text: str) -> Address:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def register_connection(selector: selectors.BaseSelector, connection: socket.socket) -> socket.socket:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    selector.register(connection, selectors.EVENT_READ, bytearray())
    return connection


def serve_echoes(address: Address) -> None:
    selector = selectors.DefaultSelector()
    listener = socket.create_server(address, backlog=512)
    selector.register(listener, selectors.EVENT_READ)
    while True:
        for key, _ in selector.select():
            if key.fileobj is listener:
                register_connection(selector, listener.accept()[0])
                continue
            try:
                key.fileobj.sendall(data := key.fileobj.recv(65536))
            except OSError:
                data = b""
            if not data:
                selector.unregister(key.fileobj)
                key.fileobj.close()


def receive_messages(selector: selectors.BaseSelector, timeout_seconds: float) -> Iterator[tuple[int, int]]:
    for key, _ in selector.select(timeout_seconds):
        if not (data := key.fileobj.recv(65536)):
            raise ConnectionError(f"the echo server at {key.fileobj.getpeername()} closed its connection")
        key.data.extend(data)
        while len(key.data) >= MESSAGE.size:
            yield MESSAGE.unpack_from(key.data)
            del key.data[:MESSAGE.size]


def print_expired_decisions(pending: dict[int, Decision], now: float) -> None:
    expired = [pending.pop(id) for id, decision in list(pending.items()) if (now - decision.due_time) * 1000 > TIMEOUT_MS]
    if expired:
        print(json.dumps({
            "time": round(time.time() - (now - expired[len(expired) // 2].due_time), 1),
            "hedged_ms": [decision.compute_latency_ms(REPLICA_COUNT) for decision in expired],
            "unhedged_ms": [decision.compute_latency_ms(1) for decision in expired]}, separators=(",", ":")), flush=True)


def measure_echoes(addresses: list[Address]) -> None:
    selector = selectors.DefaultSelector()
    connections = [register_connection(selector, socket.create_connection(address, CONNECT_TIMEOUT_SECONDS)) for address in addresses]
    pending: dict[int, Decision] = {}
    due_time = report_time = time.monotonic()
    decision_id = 0
    while True:
        now = time.monotonic()
        while due_time <= now:
            decision_id += 1
            pending[decision_id] = Decision(due_time)
            replicas = [connection for _ in range(KEY_COUNT) for connection in random.sample(connections, REPLICA_COUNT)]
            for index, connection in enumerate(replicas):
                connection.sendall(MESSAGE.pack(decision_id, index))
            due_time += random.expovariate(DECISIONS_PER_SECOND)
        for answered_id, index in receive_messages(selector, max(0.0, due_time - time.monotonic())):
            if decision := pending.get(answered_id):
                decision.latencies_ms[index] = (time.monotonic() - decision.due_time) * 1000
        if now - report_time >= 1:
            print_expired_decisions(pending, now)
            report_time = now


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=("serve", "measure"))
    parser.add_argument("addresses", type=parse_address, nargs="+")
    options = parser.parse_args()
    if options.mode == "serve":
        serve_echoes(options.addresses[0])
    elif len(options.addresses) < REPLICA_COUNT:
        parser.error(f"expected at least {REPLICA_COUNT} addresses, got {len(options.addresses)}")
    else:
        measure_echoes(options.addresses)


if __name__ == "__main__":
    main()
