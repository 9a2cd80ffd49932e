#!/usr/bin/env python3
"""Times a bare three-way TCP echo, which is the network's share of a decision's latency.

  echo.py serve HOST:PORT                      on each node's machine
  echo.py measure HOST:PORT... [--seconds N]   on a decision client's machine; prints one JSON line
"""

import argparse
import json
import random
import socket
import socketserver
import statistics
import time

MESSAGE = bytes(128)
KEYS_PER_DECISION = 3
DECISIONS_PER_SECOND = 100
TIMEOUT_SECONDS = 60


class EchoHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        while message := self.request.recv(len(MESSAGE)):
            self.request.sendall(message)


def parse_address(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def measure_latencies_ms(addresses: list[tuple[str, int]], seconds: int) -> list[float]:
    streams = [socket.create_connection(address, TIMEOUT_SECONDS).makefile("rwb") for address in addresses]
    latencies_ms = []
    deadline = time.monotonic() + seconds
    while (start := time.monotonic()) < deadline:
        selected = random.sample(streams, min(KEYS_PER_DECISION, len(streams)))
        for stream in selected:
            stream.write(MESSAGE)
            stream.flush()
        for stream in selected:
            if stream.read(len(MESSAGE)) != MESSAGE:
                raise ConnectionError("an echo server closed its connection")
        latencies_ms.append((time.monotonic() - start) * 1000)
        time.sleep(random.expovariate(DECISIONS_PER_SECOND))
    return latencies_ms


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
        quantiles = statistics.quantiles(measure_latencies_ms(options.addresses, options.seconds), n=1000, method="inclusive")
        indexes = {"echo_p50_ms": 499, "echo_p99_ms": 989, "echo_p999_ms": 998}
        print(json.dumps({name: round(quantiles[index], 2) for name, index in indexes.items()}))


if __name__ == "__main__":
    main()
