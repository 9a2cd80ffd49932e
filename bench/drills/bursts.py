"""The drill of decisions with `write`: concurrent payments of one card, while nodes fail."""

import asyncio
import itertools
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import AsyncExitStack
from dataclasses import dataclass

from cluster import LocalCluster, run_cluster
from harness import REPOSITORY_ROOT, Drill, get_time_ms

sys.path.append(str(REPOSITORY_ROOT / "clients" / "python"))
from freshpipe import AsyncClient, EventWrite, KeyRead, ReadResult, ReadStatus, WriteResult, WriteStatus

BURST_COUNT = 10_000
BURST_SIZE = 20
BURSTS_PER_SECOND = 40
PROCESS_COUNT = 2
MAX_CALL_COUNT = 20
FAULT_SECONDS = 3
KEYS_PER_READ = 250
# A retry's bound is about twice its position's age, and must be within the budget of 2 s.
MIN_RETRY_WINDOW_SECONDS = 0.8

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
    """One payment, with the results of each call for it."""

    bit: int
    calls: list[tuple[WriteResult, ReadResult]]
    client: AsyncClient
    start_time: float
    end_time: float


async def decide_payment(client: AsyncClient, card_id: str, index: int) -> Decision:
    """Retries until the payment is acknowledged and its context is fresh."""
    event = {"event_id": f"{card_id}/{index}", "event_time": get_time_ms(), "card_id": card_id, "bit": 1 << index}
    start = time.monotonic()
    calls: list[tuple[WriteResult, ReadResult]] = []
    while len(calls) < MAX_CALL_COUNT:
        context = await client.read_context(
            [KeyRead("card_activity")], write=EventWrite("payments", event, retry=bool(calls)))
        assert context.write is not None
        calls.append((context.write, context.results[0]))
        if context.status is ReadStatus.FRESH and context.write.is_acknowledged:
            return Decision(1 << index, calls, client, start, time.monotonic())
    raise TimeoutError(f"{event} has no fresh answer after {MAX_CALL_COUNT} calls: {calls[-1]}")


def find_violation(decisions: list[Decision]) -> str | None:
    """Checks every result of a burst, including those that were retried, against one order of its payments."""
    results_by_bit: dict[int, ReadResult] = {}
    offsets_by_bit: dict[int, int] = {}
    for decision in decisions:
        for write, result in decision.calls:
            if write.status is WriteStatus.ACCEPTED:
                offsets_by_bit[decision.bit] = write.offsets["card"]
            if not result.before_write or result.offset is None:
                continue
            first = results_by_bit.setdefault(decision.bit, result)
            if (first.offset, first.evaluated_at, first.features) != (result.offset, result.evaluated_at, result.features):
                return f"a retry got {result} after {first}"
            if offsets_by_bit.setdefault(decision.bit, result.offset + 1) != result.offset + 1:
                return f"{result} is not just before offset {offsets_by_bit[decision.bit]}"
            if write.status is WriteStatus.ACCEPTED and write.source_time != result.evaluated_at:
                return f"{result} is not evaluated at the acceptance of {write}"
    earlier_bits = 0
    for bit in sorted(results_by_bit, key=offsets_by_bit.__getitem__):
        features = results_by_bit[bit].features
        bits = features["payment_bits"]
        if (features["payment_count"] != bits.bit_count() or earlier_bits & ~bits
                or any((offset < offsets_by_bit[bit]) != bool(bits & other) for other, offset in offsets_by_bit.items())):
            return f"{results_by_bit[bit]} does not have exactly the payments before bit {bit} of {offsets_by_bit}"
        earlier_bits = bits | bit
    counts = sorted(result.features["payment_count"] for result in results_by_bit.values())
    return f"the counts are {counts}" if len(counts) == BURST_SIZE and counts != list(range(BURST_SIZE)) else None


def is_exception_permitted(exception: Decision, decisions: list[Decision]) -> bool:
    """Returns whether the position was too old, or the session had already received a result that has the payment."""
    return exception.end_time - exception.start_time >= MIN_RETRY_WINDOW_SECONDS or any(
        other.client is exception.client and other.end_time < exception.end_time
        and other.calls[-1][1].features["payment_bits"] & exception.bit for other in decisions)


async def send_bursts(urls: list[str], card_ids: list[str], interval_seconds: float) -> tuple[Counter[str], list[str]]:
    """Sends each card's burst through several clients. Returns the counts of the outcomes, and the violations."""
    counts: Counter[str] = Counter()
    violations = []

    async def send_burst(card_id: str) -> None:
        decisions = await asyncio.gather(
            *(decide_payment(clients[index % len(clients)], card_id, index) for index in range(BURST_SIZE)))
        exceptions = [decision for decision in decisions if not decision.calls[-1][1].before_write]
        counts.update(
            burst_count=1,
            exact_burst_count=int(not exceptions),
            exception_count=len(exceptions),
            early_exception_count=sum(not is_exception_permitted(each, decisions) for each in exceptions),
            duplicate_before_write_count=sum(
                write.status is WriteStatus.DUPLICATE and result.before_write
                for write, result in (decision.calls[-1] for decision in decisions)))
        if violation := find_violation(decisions):
            violations.append(violation)

    async with AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        clients = [await stack.enter_async_context(AsyncClient(urls[index:] + urls[:index])) for index in range(len(urls))]
        start = time.monotonic()
        for burst_index, card_id in enumerate(card_ids):
            await asyncio.sleep(start + burst_index * interval_seconds - time.monotonic())
            tasks.create_task(send_burst(card_id))
    return counts, violations


def run_clients(urls: list[str], card_ids: list[str], interval_seconds: float) -> tuple[Counter[str], list[str]]:
    return asyncio.run(send_bursts(urls, card_ids, interval_seconds))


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
    with run_cluster(drill) as cluster, ProcessPoolExecutor(PROCESS_COUNT) as executor:
        pipeline_file = drill.directory / "pipeline.yaml"
        pipeline_file.write_text(PIPELINE)
        cluster.run_command("apply", pipeline_file, "--wait", "--url", cluster.get_url(1))
        urls = [cluster.get_url(node_id) for node_id in cluster.get_node_ids()]
        card_ids = [f"c-{index}" for index in range(BURST_COUNT)]
        interval_seconds = PROCESS_COUNT / BURSTS_PER_SECOND / (drill.load_factor or 1)
        clients = [
            executor.submit(run_clients, urls, card_ids[index::PROCESS_COUNT], interval_seconds) for index in range(PROCESS_COUNT)]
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
        drill.check_condition(
            counts["early_exception_count"] == 0,
            f"within {MIN_RETRY_WINDOW_SECONDS} s, only an overtaken decision loses its position")
        drill.check_condition(count_incomplete_cards(cluster, card_ids) == 0, "each payment counts once")


DRILLS = {"bursts": run_bursts}
