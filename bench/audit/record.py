#!/usr/bin/env python3
"""Sends HTTP, Kafka and backfill traffic to a running cluster, and records each request and response as JSON Lines.

All `sent` and `received` times are milliseconds of this machine's monotonic clock. The cluster must not have the audit's
views yet. Each request uses the token of the least role that permits it. SIGTERM ends the load early.
"""

import argparse
import http.client
import itertools
import json
import os
import random
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from urllib.parse import urlsplit

from model import (ACKNOWLEDGED, BITS_PER_KEY, BUDGET_MS, BULK_STREAM, ENTITIES, STREAM_ENTITIES, Record, build_pipeline,
                   get_view_name)
from schema_changes import EXPIRING_STREAM, PROFILE_VIEW, RETENTION_MS, build_profile_pipeline, create_profile_events
from values import compute_features, create_identifier, create_values

OPEN_KEY_COUNT = 40
HTTP_TIMEOUT_SECONDS = 7
READ_BACK_TIMEOUT_SECONDS = 120
KAFKA_DRAIN_TIMEOUT_SECONDS = 30
BULK_EVENTS_PER_KEY = 4000
BULK_CARDINALITIES = (1, 2, 64, 65, 236, 255, 256, 257, 300, 1000, 100_000)
DAY_MS = 86_400_000
# With this age, `event_time` is below `source_time` + 100 ms at any permitted clock error, so it alone orders the event.
MIN_AGE_MS = 160


def get_monotonic_ms() -> float:
    return time.monotonic() * 1000


def get_epoch_ms() -> int:
    return int(time.time() * 1000)


class Connection:
    """One thread's keep-alive HTTPS connection to a node."""

    def __init__(self, url: str, ca_file: Path, tokens: dict[str, str]) -> None:
        self.tokens = tokens
        context = ssl.create_default_context(cafile=ca_file)
        self.connection = http.client.HTTPSConnection(urlsplit(url).netloc, timeout=HTTP_TIMEOUT_SECONDS, context=context)

    def send_request(self, role: str, method: str, path: str, body: object = None) -> Record:
        """Returns the times, the HTTP status and the response. The status is 0 after a transport error."""
        sent, sent_epoch = get_monotonic_ms(), get_epoch_ms()
        try:
            self.connection.request(method, path, None if body is None else json.dumps(body),
                                    {"Authorization": "Bearer " + self.tokens[role]})
            reply = self.connection.getresponse()
            status, response = reply.status, json.loads(reply.read() or "{}")
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            status, response = 0, {"error": repr(error)}
        return {"sent": sent, "received": get_monotonic_ms(), "sent_epoch": sent_epoch,
                "received_epoch": get_epoch_ms(), "http_status": status, "response": response}


class Recorder:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.ca_file = arguments.credentials / "ca.pem"
        self.tokens = {role: (arguments.credentials / f"{role}.token").read_text().strip()
                       for role in ("read", "write", "export", "admin")} | {"unknown": "not-a-token"}
        self.bulk_keys = [f"bulk-{index}" for index in range(arguments.bulk_keys)]
        self.bulk_sample: list[Record] = []
        self.output = arguments.output.open("w")
        self.lock = threading.Lock()
        self.stopped = threading.Event()
        self.serials = itertools.count()
        self.open_keys: dict[str, list[str]] = {entity: [] for entity in ENTITIES}
        self.keys: dict[str, list[str]] = {entity: [] for entity in ENTITIES}
        self.bit_counts: dict[str, int] = {}
        self.acknowledged: list[tuple[float, str, Record]] = []
        self.active_version = 1
        self.schema_version = 0
        self.profile_keys: list[str] = []

    def connect_all(self) -> list[Connection]:
        return [Connection(url, self.ca_file, self.tokens) for url in self.arguments.urls]

    def get_environment(self, role: str) -> dict[str, str]:
        return os.environ | {"FRESHPIPE_CA_FILE": str(self.ca_file), "FRESHPIPE_TOKEN": self.tokens[role]}

    def write_record(self, kind: str, record: Record) -> None:
        line = json.dumps({"kind": kind} | record) + "\n"
        with self.lock:
            self.output.write(line)

    def allocate_bit(self, entity: str) -> tuple[str, int]:
        """Returns a skewed choice of key, and its next unused bit. The caller holds the lock."""
        open_keys = self.open_keys[entity]
        if len(open_keys) < OPEN_KEY_COUNT:
            open_keys.append(create_identifier(entity, len(self.keys[entity])))
            self.keys[entity].append(open_keys[-1])
        key = open_keys[int(random.random() ** 2 * len(open_keys))]
        bit = self.bit_counts.get(key, 0)
        self.bit_counts[key] = bit + 1
        if bit + 1 == BITS_PER_KEY:
            open_keys.remove(key)
        return key, 1 << bit

    def create_event(self, stream: str, origin: str, is_valid: bool = True, is_refused: bool = False) -> Record:
        """Records and returns a new event. With `is_refused`, its request or batch must fail, so it is never applied."""
        # Times are multiples of 250 ms, so that events tie. Backfill rows overlap the live events' times.
        age_ms = random.choice((0, 0, 0, 0, 0, -1500, random.randrange(4000), random.randrange(20 * DAY_MS)))
        event_time = (get_epoch_ms() - (abs(age_ms) + 1000 if origin == "backfill" else age_ms + MIN_AGE_MS)) // 250 * 250
        with self.lock:
            serial = next(self.serials)
            event: Record = {"event_id": create_identifier("e", serial), "event_time": event_time, "serial": serial}
            event |= create_values(40, extreme_share=0.1)
            for entity in STREAM_ENTITIES[stream]:
                event[f"{entity}_id"], event[f"{entity}_bit"] = self.allocate_bit(entity)
        if not is_valid:
            event |= random.choice(({"serial": "text"}, {"event_time": event_time - 40 * DAY_MS},
                                    {"event_time": get_epoch_ms() + DAY_MS}))
        self.write_record("event", {"stream": stream, "origin": origin, "valid": is_valid and not is_refused,
                                    "event": event, "sent": get_monotonic_ms()})
        return event

    def choose_resends(self, stream: str, is_live: bool) -> list[Record]:
        """Returns altered copies of acknowledged events, which must change nothing because the stored copy wins."""
        resends = []
        for depth in (50, 5000, len(self.acknowledged)) if self.acknowledged else ():
            created, event_stream, event = self.acknowledged[-1 - random.randrange(min(depth, len(self.acknowledged)))]
            if event_stream != stream or (not is_live and event["event_time"] > get_epoch_ms() - 1000):
                continue
            is_restamped = is_live and get_monotonic_ms() - created < 90_000 and random.random() < 0.5
            event_time = get_epoch_ms() if is_restamped else event["event_time"]
            is_truncated = not is_live and random.random() < 0.5
            resends.append(event | {"serial": -1, "event_time": event_time // 1000 * 1000 if is_truncated else event_time})
        return resends

    def read_context(self, connections: list[Connection], node: int, client: str, request: Record) -> Record:
        exchange = connections[node].send_request("read", "POST", "/v1/context", request)
        token = exchange["response"].pop("session_token", None)
        self.write_record("read", exchange | {"node": node, "client": client, "token_length": len(token or ""),
                                              "request": request | {"session_token": "session_token" in request}})
        return exchange | {"token": token}

    def create_read_request(self) -> Record:
        reads = []
        for entity in ENTITIES * 2:
            candidates = list(self.open_keys[entity]) if random.random() < 0.8 else self.keys[entity]
            candidates = self.bulk_keys if random.random() < 0.05 else candidates
            read: Record = {"view": get_view_name(entity), "key": random.choice(candidates or ["unknown"])}
            if random.random() < 0.15:
                read["version"] = max(1, self.active_version - random.randrange(2))
            reads.append(read)
        return {"reads": reads, "on_stale": random.choice(("refuse", "mark")),
                "max_staleness_ms": random.choice((BUDGET_MS,) * 4 + (30,))}

    def run_http_writer(self, client: str) -> None:
        """Writes batches through random nodes, resends until each is acknowledged, and reads within the same session."""
        connections, token = self.connect_all(), None
        while not self.stopped.wait(0.05):
            stream = random.choice(list(STREAM_ENTITIES))
            created = get_monotonic_ms()
            batch_size = 20 if random.random() < 0.05 else random.randint(1, 4)
            events = [self.create_event(stream, "http", random.random() > 0.01) for _ in range(batch_size)]
            pending = events + (self.choose_resends(stream, True) if random.random() < 0.3 else [])
            while pending and not self.stopped.is_set():
                node = random.randrange(len(connections))
                query = f"?session_token={token}" if token else ""
                exchange = connections[node].send_request("write", "POST", f"/v1/streams/{stream}/events{query}", pending)
                token = exchange["response"].pop("session_token", token)
                self.write_record("write", exchange | {"node": node, "client": client,
                                                       "ids": [event["event_id"] for event in pending],
                                                       "altered": [event["serial"] == -1 for event in pending]})
                results = exchange["response"].get("results") or [{"status": "UNKNOWN"}] * len(pending)
                self.acknowledged += [(created, stream, event) for event, result in zip(pending, results)
                                      if result["status"] in ACKNOWLEDGED and event in events]
                # A restamped copy is not sent again, since it could then arrive after the 2 minutes for resends.
                pending = [event for event, result in zip(pending, results)
                           if result["status"] == "UNKNOWN" and event in events]
                time.sleep(0.05 if pending else 0)
            if token:
                reads = [{"view": get_view_name(e), "key": events[-1][f"{e}_id"]} for e in STREAM_ENTITIES[stream]]
                request = {"reads": reads, "session_token": token, "on_stale": "mark"}
                token = self.read_context(connections, random.randrange(len(connections)), client, request)["token"] or token

    def run_reader(self, client: str, consistency: str, fixed_node: int | None, keeps_token: bool) -> None:
        connections, token = self.connect_all(), None
        while not self.stopped.wait(0.04):
            request = self.create_read_request() | {"consistency": consistency}
            if token and keeps_token:
                request["session_token"] = token
            node = random.randrange(len(connections)) if fixed_node is None else fixed_node
            name = client if keeps_token or consistency == "latest" else ""
            token = self.read_context(connections, node, name, request)["token"] or token

    def run_kafka_producer(self, client: str, acks: str, role: str, batch_size: int) -> None:
        """With a `batch_size` above 1, sends record batches of that size, of which a third have one invalid event."""
        command = [self.arguments.java, "-cp", self.arguments.class_path, str(Path(__file__).with_name("KafkaPipe.java")),
                   self.arguments.kafka_addresses, client, acks, "5" if batch_size == 1 else "10000"]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8", bufsize=1,
                                   stderr=subprocess.DEVNULL, env=self.get_environment(role))
        assert process.stdin and process.stdout
        results, pending_ids = process.stdout, set[str]()

        def record_results() -> None:
            for line in results:
                event_id, status = line.rstrip("\n").split("\t")
                self.write_record("kafka", {"client": client, "id": event_id, "status": status, "ordered": acks == "all",
                                            "received": get_monotonic_ms(), "received_epoch": get_epoch_ms()})
                pending_ids.remove(event_id)

        reader = threading.Thread(target=record_results)
        reader.start()
        while not self.stopped.wait(0.02 * batch_size**2 if role == "write" else 2):
            if len(pending_ids) >= (200 if role == "write" else 1):
                continue
            stream = random.choice(list(STREAM_ENTITIES))
            invalid_index = random.randrange(3 * batch_size) if batch_size > 1 else batch_size
            for index in range(batch_size):
                event = self.create_event(stream, client, index != invalid_index, role != "write")
                pending_ids.add(event["event_id"])
                process.stdin.write(f"{stream}\t{event['event_id']}\t{json.dumps(event)}\n")
            if batch_size > 1:
                process.stdin.write("\n")
        process.stdin.close()
        reader.join(KAFKA_DRAIN_TIMEOUT_SECONDS)
        if reader.is_alive():
            process.kill()
            reader.join()
        if process.wait() != 0:
            raise RuntimeError(f"producer {client} ended with code {process.returncode} and {len(pending_ids)} pending events")

    def import_rows(self, stream: str, rows: Iterable[Record], role: str = "write", url: str | None = None) -> Record:
        url = url or random.choice(self.get_lasting_urls())
        with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
            file.writelines(json.dumps(row) + "\n" for row in rows)
            file.flush()
            command = [self.arguments.freshpipe, "backfill", stream, file.name, "--url", url]
            result = subprocess.run(command, capture_output=True, text=True, check=False, env=self.get_environment(role))
        return {"exit_code": result.returncode, "error": result.stderr[-300:], "summary": result.stdout[-300:],
                "received": get_monotonic_ms()}

    def get_lasting_urls(self) -> list[str]:
        return [url for url in self.arguments.urls if url not in self.arguments.transient_urls]

    def create_bulk_rows(self) -> Iterator[Record]:
        """Yields many events for few keys, so that replays ship bases and distinct counts pass their exact limit."""
        now = get_epoch_ms()
        for index, key in enumerate(self.bulk_keys):
            cardinality = BULK_CARDINALITIES[index % len(BULK_CARDINALITIES)]
            rows = [{"event_id": create_identifier("b", index * BULK_EVENTS_PER_KEY + row),
                     "event_time": now - 1000 - random.randrange(20 * DAY_MS)} | {f"{entity}_id": key for entity in ENTITIES}
                    | create_values(cardinality, extreme_share=index % 2 / 50) for row in range(BULK_EVENTS_PER_KEY)]
            self.write_record("bulk_key", {"key": key, "expected": compute_features(rows)})
            self.bulk_sample += random.sample(rows, 50)
            yield from rows

    def run_role_probes(self) -> None:
        """Sends requests whose token lacks the role. None may succeed, and no event of theirs may be applied."""
        connections = self.connect_all()
        while not self.stopped.wait(5):
            event = self.create_event(BULK_STREAM, "forbidden", is_refused=True)
            requests = {"write": (f"/v1/streams/{BULK_STREAM}/events", [event]), "admin": ("/v1/pipeline", build_pipeline(1)),
                        "read": ("/v1/context", self.create_read_request())}
            for role, (required_role, (path, body)) in itertools.product(("read", "write", "unknown"), requests.items()):
                if role != required_role:
                    exchange = random.choice(connections).send_request(role, "POST", path, body)
                    self.write_record("role_probe", exchange | {"role": role, "path": path})
            self.write_record("backfill", self.import_rows(BULK_STREAM, [event], "read") | {"ids": [event["event_id"]]})

    def run_backfill(self) -> None:
        while not self.stopped.wait(3):
            stream = random.choice(list(STREAM_ENTITIES))
            events = [self.create_event(stream, "backfill") for _ in range(150)]
            rows = events + [row for _ in range(20) for row in self.choose_resends(stream, False)]
            if stream == BULK_STREAM:
                rows += [row | {"label": "resent"} for row in random.sample(self.bulk_sample, 50)]
            event_ids = [event["event_id"] for event in events]
            # The altered resends are conflicts, so only the first import can exit 0.
            for imported_rows in (events, rows):
                self.write_record("backfill", self.import_rows(stream, imported_rows)
                                  | {"ids": event_ids, "altered_count": len(imported_rows) - len(events)})

    def send_command(self, connections: list[Connection], method: str, path: str, body: object = None) -> Record:
        """Sends a command to random nodes until one gives a definite answer."""
        while True:
            exchange = random.choice(connections).send_request("admin", method, path, body)
            if method != "GET":
                self.write_record("command", exchange | {"method": method, "path": path})
            if 0 < exchange["http_status"] < 500 or self.stopped.wait(0.5):
                return exchange

    def build_version(self, connections: list[Connection], version: int) -> bool:
        query = "" if version % 4 else "?rebuild=true"
        self.send_command(connections, "POST", "/v1/pipeline" + query, build_pipeline(version))
        return self.wait_until_ready(connections, {get_view_name(entity) for entity in ENTITIES}, version)

    def wait_until_ready(self, connections: list[Connection], names: set[str], version: int) -> bool:
        while not self.stopped.wait(0.5):
            views = self.send_command(connections, "GET", "/v1/views")["response"].get("views", [])
            if names <= {view["name"] for view in views if view["version"] == version and view["state"] == "READY"}:
                return True
        return False

    def run_replays(self) -> None:
        connections = self.connect_all()
        while not self.stopped.wait(3) and self.build_version(connections, version := self.active_version + 1):
            for view in map(get_view_name, ENTITIES):
                self.send_command(connections, "POST", f"/v1/views/{view}/versions/{version}/promote")
            self.active_version = version
            for view in map(get_view_name, ENTITIES if version > 2 else ()):
                self.send_command(connections, "DELETE", f"/v1/views/{view}/versions/{version - 2}")

    def run_schema_changes(self) -> None:
        """Adds fields and features to a stream with a short retention. Writers use a field once its apply has succeeded."""
        connections = self.connect_all()
        while not self.stopped.wait(3):
            version, sent_epoch = self.schema_version + 1, get_epoch_ms()
            path = "/v1/pipeline" + ("" if version % 3 else "?rebuild=true")
            exchange = self.send_command(connections, "POST", path, build_profile_pipeline(version))
            self.write_record("schema_change", {"version": version, "sent_epoch": sent_epoch, "received_epoch": get_epoch_ms()})
            if exchange["http_status"] != 200 and not self.stopped.is_set():
                raise RuntimeError(f"apply of {PROFILE_VIEW} version {version} failed: {exchange}")
            self.schema_version += exchange["http_status"] == 200
            if self.wait_until_ready(connections, {PROFILE_VIEW}, version) and version > 1:
                self.send_command(connections, "POST", f"/v1/views/{PROFILE_VIEW}/versions/{version}/promote")
                self.send_command(connections, "DELETE", f"/v1/views/{PROFILE_VIEW}/versions/{version - 1}")

    def run_profile_writer(self, node: int) -> None:
        connection = self.connect_all()[node]
        while not self.stopped.wait(0.1):
            if version := self.schema_version:
                serial, event_time = next(self.serials), get_epoch_ms() - random.randrange(MIN_AGE_MS, RETENTION_MS // 2)
                events = create_profile_events(serial, event_time, version)
                exchange = connection.send_request("write", "POST", f"/v1/streams/{EXPIRING_STREAM}/events", events)
                if exchange["http_status"] == 200 and all(r["status"] in ACKNOWLEDGED for r in exchange["response"]["results"]):
                    self.write_record("profile_write", exchange | {"node": node, "serial": serial, "event_time": event_time,
                                                                   "version": version})
                    self.profile_keys.append(str(serial))

    def run_profile_reader(self, node: int) -> None:
        """Reads the same keys as the other nodes' readers in the same 200 ms, so that replicas can be compared."""
        connection = self.connect_all()[node]
        while not self.stopped.wait(0.2):
            if key_count := len(self.profile_keys) // 50 * 50:
                generator = random.Random(get_epoch_ms() // 200)
                indexes = [key_count - 1 - generator.randrange(min(depth, key_count)) for depth in (50, 500, 1500, key_count)]
                self.read_profiles(connection, node, [self.profile_keys[index] for index in indexes], "session")

    def read_profiles(self, connection: Connection, node: int, keys: list[str], consistency: str) -> bool:
        request = {"reads": [{"view": PROFILE_VIEW, "key": key} for key in keys], "consistency": consistency, "on_stale": "mark"}
        exchange = connection.send_request("read", "POST", "/v1/context", request)
        results = [result | {"features": {name: value for name, value in result["features"].items() if value is not None}}
                   for result in exchange["response"].get("results", ()) if "features" in result]
        self.write_record("profile_read", {"node": node, "sent": exchange["sent"], "results": results})
        return len(results) == len(keys)

    def read_rejected_records(self, connection: Connection) -> None:
        for stream in STREAM_ENTITIES:
            path = f"/v1/streams/{stream}/rejected"
            query = ""
            while entries := connection.send_request("export", "GET", path + query)["response"]["records"]:
                self.write_record("rejected", {"ids": [json.loads(entry["value"])["event_id"] for entry in entries]})
                query = f"?after_id={entries[-1]['id']}"

    def read_back(self) -> None:
        """Reads every key through every lasting node, with both consistencies."""
        connections, deadline = self.connect_all(), time.monotonic() + READ_BACK_TIMEOUT_SECONDS
        reads = [{"view": get_view_name(entity), "key": key} for entity in ENTITIES
                 for key in self.keys[entity] + self.bulk_keys]
        nodes = [self.arguments.urls.index(url) for url in self.get_lasting_urls()]
        self.write_record("read_back", {"nodes": nodes})
        for node, consistency, start in itertools.product(nodes, ("latest", "session"), range(0, len(reads), 200)):
            request = {"reads": reads[start:start + 200], "consistency": consistency}
            client = "read-back" if consistency == "latest" else ""
            while self.read_context(connections, node, client, request)["http_status"] != 200 and time.monotonic() < deadline:
                time.sleep(0.5)
        for node, start in zip(itertools.cycle(nodes), range(0, len(self.profile_keys), 200)):
            keys = self.profile_keys[start:start + 200]
            while not self.read_profiles(connections[node], node, keys, "latest") and time.monotonic() < deadline:
                time.sleep(0.5)
        self.read_rejected_records(connections[nodes[0]])

    def run_all(self) -> None:
        if not self.build_version(self.connect_all(), 1):
            raise RuntimeError("stopped before version 1 was READY")
        if (result := self.import_rows(BULK_STREAM, self.create_bulk_rows(), url=self.arguments.urls[0]))["exit_code"] != 0:
            raise RuntimeError(f"the bulk import failed: {result['error']}")
        print("The bulk rows are imported, and the load starts.", flush=True)
        tasks: list[tuple[Callable[..., None], tuple[object, ...]]] = [
            (self.run_backfill, ()), (self.run_replays, ()), (self.run_role_probes, ()), (self.run_schema_changes, ()),
            (self.run_kafka_producer, ("kafka-all", "all", "write", 1)),
            (self.run_kafka_producer, ("kafka-one", "1", "write", 1)),
            (self.run_kafka_producer, ("kafka-batch", "all", "write", 4)),
            (self.run_kafka_producer, ("kafka-forbidden", "1", "read", 1))]
        for node in range(len(self.arguments.urls)):
            tasks += [(self.run_http_writer, (f"writer-{node}",)),
                      (self.run_profile_writer, (node,)), (self.run_profile_reader, (node,)),
                      (self.run_reader, (f"latest-{node}", "latest", node, False)),
                      (self.run_reader, (f"tokenless-{node}", "session", node, False)),
                      (self.run_reader, (f"session-{node}", "session", None, True))]
        threads = [threading.Thread(target=task, args=arguments) for task, arguments in tasks]
        for thread in threads:
            thread.start()
        self.stopped.wait(self.arguments.seconds)
        self.stopped.set()
        for thread in threads:
            thread.join()
        self.read_back()
        self.output.close()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--urls", required=True, type=lambda text: text.split(","),
                        help="every node's https:// URL; the first must be running at the start")
    parser.add_argument("--transient-urls", default=[], type=lambda text: text.split(","),
                        help="those of --urls whose nodes leave the cluster during the run")
    parser.add_argument("--credentials", required=True, type=Path, help="the directory with ca.pem and each role's token")
    parser.add_argument("--bulk-keys", type=int, default=22,
                        help="keys with 4,000 events each; replays ship bases from about 5 for each partition")
    parser.add_argument("--kafka-addresses", required=True, help="comma-separated host:port")
    parser.add_argument("--class-path", required=True, help="contains kafka-clients and slf4j-api")
    parser.add_argument("--java", default="java")
    parser.add_argument("--freshpipe", default="./freshpipe", help="the command that runs backfills")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--output", required=True, type=Path)
    recorder = Recorder(parser.parse_args())
    signal.signal(signal.SIGTERM, lambda *_: recorder.stopped.set())

    def record_exception(failure: threading.ExceptHookArgs) -> None:
        recorder.write_record("recorder_error", {"error": repr(failure.exc_value)})
        threading.__excepthook__(failure)

    threading.excepthook = record_exception
    recorder.run_all()
    return 0


if __name__ == "__main__":
    sys.exit(main())
