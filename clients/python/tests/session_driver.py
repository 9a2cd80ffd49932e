"""Runs the calls of SessionRulesIntegrationTest on one client. The argument is a node's URL.

Each input line is a JSON object with `key`, and for a decision `event` and `retry`. Each output
line has the result's `offset` and `before_write`.
"""

import json
import sys

from freshpipe import Client, EventWrite, KeyRead

if __name__ == "__main__":
    with Client(sys.argv[1]) as client:
        for call in map(json.loads, sys.stdin):
            write = EventWrite("payments", call["event"], call["retry"]) if "event" in call else None
            context = client.read_context([KeyRead("cards", call["key"])], write=write, timeout_ms=20_000)
            (result,) = context.results
            print(json.dumps({"offset": result.offset, "before_write": result.before_write}), flush=True)
