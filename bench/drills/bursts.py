"""The drill of decisions with `write`: concurrent payments of one card, while nodes fail."""

import http.client
import itertools
import json
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from urllib.parse import urlsplit

from cluster import LocalCluster, run_cluster
from harness import Drill, Json, get_time_ms

BURST_COUNT = 10_000
BURST_SIZE = 20
BURSTS_PER_SECOND = 40
CLIENT_COUNT = 4
THREADS_PER_CLIENT = 200
DECISION_TIMEOUT_MS = 500
SOCKET_TIMEOUT_SECONDS = 0.7
MAX_ATTEMPT_COUNT = 40
FAULT_SECONDS = 3
KEYS_PER_READ = 250

# Payment i of a burst has the bit 2^i, so payment_bits shows exactly which payments an answer has.
PIPELINE = """
streams:
  payments: {retention: 1d, fields: {card_id: string, bit: long}, keys: {card: card_id}}
views:
  card_activity:
    version: 1
    entity: card
    features:
      payment_count: {stream: payments, function: count, window: 1h}
      payment_bits: {stream: payments, function: sum, value: bit, window: 1h}
"""


@dataclass
class Decision:
    """One payment, with every answer that its attempts got."""

    bit: int
    answers: list[Json]
    attempt_count: int


class Client(threading.local):
    """Retries a decision at the next node until it is acknowledged and fresh."""

    def __init__(self, urls: list[str]) -> None:
        self.connections = [
            http.client.HTTPConnection(urlsplit(url).netloc, timeout=SOCKET_TIMEOUT_SECONDS) for url in urls]

    def decide_payment(self, card_id: str, index: int) -> Decision:
        event = {"event_id": f"{card_id}/{index}", "event_time": get_time_ms(), "card_id": card_id, "bit": 1 << index}
        answers: list[Json] = []
        for attempt in range(MAX_ATTEMPT_COUNT):
            connection = self.connections[(index + attempt) % len(self.connections)]
            body = {
                "write": {"stream": "payments", "event": event, "retry": attempt > 0},
                "reads": [{"view": "card_activity"}],
                "timeout_ms": DECISION_TIMEOUT_MS,
            }
            try:
                connection.request("POST", "/v1/context", json.dumps(body).encode())
                answer = json.load(connection.getresponse())
            except (OSError, http.client.HTTPException):
                connection.close()
                continue
            if "write" in answer:
                answers.append(answer)
                if answer["status"] == "FRESH" and answer["write"]["status"] in ("ACCEPTED", "DUPLICATE"):
                    return Decision(1 << index, answers, attempt + 1)
        raise TimeoutError(f"{event} has no fresh answer after {MAX_ATTEMPT_COUNT} attempts: {answers[-1:]}")


def find_violation(decisions: list[Decision]) -> str | None:
    """Checks every answer of a burst, including those that were retried, against one order of its payments."""
    results_by_bit: dict[int, Json] = {}
    offsets_by_bit: dict[int, int] = {}
    for decision in decisions:
        for answer in decision.answers:
            (result,), write = answer["results"], answer["write"]
            if write["status"] == "ACCEPTED":
                offsets_by_bit[decision.bit] = write["offsets"]["card"]
            if not result["before_write"]:
                continue
            first = results_by_bit.setdefault(decision.bit, result)
            if any(first[name] != result[name] for name in ("offset", "evaluated_at", "features")):
                return f"a retry got {result} after {first}"
            if offsets_by_bit.setdefault(decision.bit, result["offset"] + 1) != result["offset"] + 1:
                return f"{result} is not just before offset {offsets_by_bit[decision.bit]}"
            if write["status"] == "ACCEPTED" and write["source_time"] != result["evaluated_at"]:
                return f"{result} is not evaluated at the acceptance of {write}"
    earlier_bits = 0
    for bit, result in sorted(results_by_bit.items(), key=lambda item: int(item[1]["offset"])):
        bits = result["features"]["payment_bits"]
        if (result["features"]["payment_count"] != bits.bit_count() or earlier_bits & ~bits
                or any((offset <= result["offset"]) != bool(bits & other) for other, offset in offsets_by_bit.items())):
            return f"{result} does not have exactly the payments before bit {bit}; the offsets are {offsets_by_bit}"
        earlier_bits = bits | bit
    counts = sorted(result["features"]["payment_count"] for result in results_by_bit.values())
    return f"the counts are {counts}" if len(counts) == BURST_SIZE and counts != list(range(BURST_SIZE)) else None


def run_client(urls: list[str], card_ids: list[str]) -> tuple[Counter[str], list[str]]:
    """Sends a burst for each card, and returns the counts of the outcomes, and the violations."""
    client = Client(urls)
    start = time.monotonic()
    bursts = []
    with ThreadPoolExecutor(THREADS_PER_CLIENT) as executor:
        for burst_index, card_id in enumerate(card_ids):
            time.sleep(max(0.0, start + burst_index * CLIENT_COUNT / BURSTS_PER_SECOND - time.monotonic()))
            bursts.append([executor.submit(client.decide_payment, card_id, index) for index in range(BURST_SIZE)])
    counts: Counter[str] = Counter()
    violations = []
    for burst in bursts:
        decisions = [future.result() for future in burst]
        marked_count = sum(not decision.answers[-1]["results"][0]["before_write"] for decision in decisions)
        counts.update(
            burst_count=1,
            exact_burst_count=int(marked_count == 0),
            not_before_write_count=marked_count,
            retried_count=sum(decision.attempt_count > 1 for decision in decisions),
            duplicate_before_write_count=sum(
                last["write"]["status"] == "DUPLICATE" and last["results"][0]["before_write"]
                for last in (decision.answers[-1] for decision in decisions)))
        if violation := find_violation(decisions):
            violations.append(violation)
    return counts, violations


def kill_node(cluster: LocalCluster, node_id: int) -> None:
    cluster.stop_nodes(node_id)
    time.sleep(FAULT_SECONDS)
    cluster.start_nodes(node_id)


def pause_node(cluster: LocalCluster, node_id: int) -> None:
    cluster.send_signal(node_id, signal.SIGSTOP)
    time.sleep(FAULT_SECONDS)
    cluster.send_signal(node_id, signal.SIGCONT)


def cut_off_node(cluster: LocalCluster, node_id: int) -> None:
    peer_ids = [peer_id for peer_id in cluster.get_node_ids() if peer_id != node_id]
    cluster.fetch_json(
        node_id, "/v1/faults", {"stage": "network", "peers": peer_ids, "duration_ms": FAULT_SECONDS * 1000})
    time.sleep(FAULT_SECONDS)


def count_incomplete_cards(cluster: LocalCluster, card_ids: list[str]) -> int:
    expected = {"payment_count": BURST_SIZE, "payment_bits": (1 << BURST_SIZE) - 1}
    reads = [{"view": "card_activity", "key": card_id} for card_id in card_ids]
    return sum(
        result["features"] != expected
        for start in range(0, len(reads), KEYS_PER_READ)
        for result in cluster.fetch_json(1, "/v1/context", {"reads": reads[start:start + KEYS_PER_READ]})["results"])


def run_bursts(drill: Drill) -> None:
    """Kills, pauses and cuts off each node in turn. 20 concurrent payments of a card must see the counts 0 to 19."""
    with run_cluster(drill) as cluster, ProcessPoolExecutor(CLIENT_COUNT) as executor:
        pipeline_file = drill.directory / "pipeline.yaml"
        pipeline_file.write_text(PIPELINE)
        cluster.run_command("apply", pipeline_file, "--wait", "--url", cluster.get_url(1))
        urls = [cluster.get_url(node_id) for node_id in cluster.get_node_ids()]
        card_ids = [f"c-{index}" for index in range(BURST_COUNT)]
        clients = [executor.submit(run_client, urls, card_ids[index::CLIENT_COUNT]) for index in range(CLIENT_COUNT)]
        counts: Counter[str] = Counter()
        faults = itertools.cycle(itertools.product(cluster.get_node_ids(), [pause_node, cut_off_node, kill_node]))
        while not all(client.done() for client in clients):
            # A node leads its share again 2 s after it has recovered.
            time.sleep(FAULT_SECONDS + 1)
            node_id, run_fault = next(faults)
            run_fault(cluster, node_id)
            counts[f"{run_fault.__name__}_count"] += 1
            cluster.wait_until_ready(*cluster.get_node_ids())
        violations: list[str] = []
        for client in clients:
            counts.update(client.result()[0])
            violations += client.result()[1]
        for name, count in counts.items():
            drill.record_figure(name, count)
        drill.record_figure("violation_count", len(violations))
        drill.check_condition(not violations, f"each before_write result is exact, but {violations[:3]}")
        drill.check_condition(counts["exact_burst_count"] >= BURST_COUNT * 0.99, "99% of the bursts have no exception")
        drill.check_condition(count_incomplete_cards(cluster, card_ids) == 0, "each payment counts once")


DRILLS = {"bursts": run_bursts}
