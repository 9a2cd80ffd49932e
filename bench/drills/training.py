"""The drill of training sets: their rows equal the contexts that were served while nodes failed."""

import asyncio
import hashlib
import itertools
import json
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from bursts import FAULT_SECONDS, cut_off_node, kill_node, pause_node
from cluster import LocalCluster, run_cluster
from harness import REPOSITORY_ROOT, Drill, Json, get_time_ms, measure_directory_bytes, wait_until

sys.path.append(str(REPOSITORY_ROOT / "clients" / "python"))
from freshpipe import AsyncClient, EventWrite, KeyRead

DECISION_COUNT = 1_000_000
PROCESS_COUNT = 2
CALLS_PER_PROCESS = 48
MAX_CALL_COUNT = 20
VIEWS = ["cards", "pairs", "merchants"]
PIPELINE = """
streams:
  payments:
    retention: 35d
    fields: {card_id: string, merchant_id: long, amount: double, country: string}
    keys: {card: card_id, merchant: merchant_id}
views:
  cards:
    version: VERSION
    entity: card
    request: {amount: double}
    features:
      count: {stream: payments, function: count, window: VERSION0s, resolution: 100ms}
      spend: {stream: payments, function: sum, value: amount, window: 1d}
      deviation: {stream: payments, function: stddev, value: amount, window: 1m}
      p90: {stream: payments, function: quantile, value: amount, quantile: 0.9, window: 2m}
      decayed: {stream: payments, function: decayed_sum, value: amount, half_life: VERSIONm, window: 1h}
      countries: {stream: payments, function: top_k, value: country, n: 2, window: 1m}
      amounts: {stream: payments, function: last_n, value: amount, n: 3, window: 1h}
      first_country: {stream: payments, function: first, value: country, window: 1m}
      last_country: {stream: payments, function: last, value: country}
    derived: {ratio: request.amount / (spend + 1)}
  pairs:
    version: 1
    entity: card
    group_by: [merchant_id]
    features:
      mean: {stream: payments, function: avg, value: amount, window: 1d}
  merchants:
    version: 1
    entity: merchant
    features:
      card_count: {stream: payments, function: count_distinct, value: card_id, window: 30s}
      max_amount: {stream: payments, function: max, value: amount, window: 1m}
"""

# By event id and view version, a digest of the served features.
Digests = dict[tuple[str, str], bytes]


def hash_values(values: Iterable[object]) -> bytes:
    """The text of a float has all of its bits."""
    return hashlib.blake2b(repr(list(values)).encode(), digest_size=8).digest()


def create_payment(generator: random.Random, event_id: int) -> Json:
    """A few keys are busy. One event in ten is up to an hour late, and one in fifty is future-dated."""
    lateness = generator.choices([0, int(3_600_000 ** generator.random()), -5000], [88, 10, 2])[0]
    return {
        "event_id": str(event_id), "event_time": get_time_ms() - lateness,
        "card_id": f"c-{int(100_000 ** generator.random())}", "merchant_id": int(1000 ** generator.random()),
        "amount": generator.lognormvariate(3, 3), "country": generator.choice(["US", "US", "DE", "BR", None]),
    }


async def send_decisions(urls: list[str], process_index: int) -> Digests:
    generator = random.Random(process_index)
    event_ids = iter(range(process_index, DECISION_COUNT, PROCESS_COUNT))
    digests: Digests = {}

    async def decide_payment(client: AsyncClient, event: Json) -> None:
        for call_index in range(MAX_CALL_COUNT):
            context = await client.read_context(
                [KeyRead(view) for view in VIEWS], write=EventWrite("payments", event, retry=call_index > 0))
            for result in context.results:
                if result.before_write and result.features:
                    digest = hash_values(result.features.values())
                    if digests.setdefault((event["event_id"], f"{result.view}:{result.version}"), digest) != digest:
                        raise AssertionError(f"a retry of {event} got another context: {result}")
            if context.write and context.write.is_acknowledged:
                return
        raise TimeoutError(f"{event} is not acknowledged after {MAX_CALL_COUNT} calls")

    async def run_caller(index: int) -> None:
        async with AsyncClient(urls[index % len(urls):] + urls[:index % len(urls)]) as client:
            for event_id in event_ids:
                await decide_payment(client, create_payment(generator, event_id))

    await asyncio.gather(*map(run_caller, range(CALLS_PER_PROCESS)))
    return digests


def run_clients(urls: list[str], process_index: int) -> Digests:
    return asyncio.run(send_decisions(urls, process_index))


def apply_version(drill: Drill, cluster: LocalCluster, version: int) -> None:
    pipeline_file = drill.directory / "pipeline.yaml"
    pipeline_file.write_text(PIPELINE.replace("VERSION", str(version)))
    cluster.run_command("apply", pipeline_file, "--wait", "--url", cluster.get_url(1))


def write_training_set(drill: Drill, cluster: LocalCluster) -> Path:
    """Kills a node during the command's first run, then kills the command, and runs it again."""
    output = drill.directory / "rows.jsonl"
    arguments = ["training-set", "payments", f"--output={output}", f"--url={cluster.get_url(1)}"]
    arguments += [f"--view={view}" for view in ["cards:1", "cards:2", "pairs", "merchants"]]
    with subprocess.Popen([REPOSITORY_ROOT / "freshpipe", *arguments]) as command:
        wait_until(lambda: measure_directory_bytes(Path(f"{output}.freshpipe-job")) > 200 << 20, "200 MiB of rows", 600)
        kill_node(cluster, 2)
        command.send_signal(signal.SIGKILL)
    drill.check_condition(not output.exists(), "the first run is interrupted")
    cluster.run_command(*arguments)
    return output


def compare_rows(output: Path, digests: Digests) -> Counter[str]:
    """Removes the digests of the file's rows."""
    prefixes = {"cards:1": "cards_v1__", "cards:2": "cards_v2__", "pairs:1": "pairs__", "merchants:1": "merchants__"}
    counts: Counter[str] = Counter()
    with output.open("rb") as lines:
        for row in map(json.loads, lines):
            counts["row_count"] += 1
            for view, prefix in prefixes.items():
                if digest := digests.pop((row["event_id"], view), None):
                    is_equal = digest == hash_values(value for name, value in row.items() if name.startswith(prefix))
                    counts[f"equal_{prefix.rstrip('_')}_count" if is_equal else "different_count"] += 1
    return counts


def run_training(drill: Drill) -> None:
    """Kills, pauses and cuts off each node in turn, and promotes a version. Training rows must equal the answers."""
    with run_cluster(drill) as cluster, ProcessPoolExecutor(PROCESS_COUNT) as executor:
        apply_version(drill, cluster, 1)
        urls = [cluster.get_url(node_id) for node_id in cluster.get_node_ids()]
        clients = [executor.submit(run_clients, urls, index) for index in range(PROCESS_COUNT)]
        faults = itertools.cycle(itertools.product(cluster.get_node_ids(), [pause_node, cut_off_node, kill_node]))
        fault_count = 0
        while not all(client.done() for client in clients):
            time.sleep(10 * FAULT_SECONDS)
            node_id, run_fault = next(faults)
            run_fault(cluster, node_id)
            cluster.wait_until_ready(*cluster.get_node_ids())
            fault_count += 1
            if fault_count == 2:
                apply_version(drill, cluster, 2)
                cluster.run_command("promote", "cards", 2, "--url", cluster.get_url(1))
        digests = {key: digest for client in clients for key, digest in client.result().items()}
        counts = compare_rows(write_training_set(drill, cluster), digests)
        for name, count in {"fault_count": fault_count, "different_count": 0, **counts}.items():
            drill.record_figure(name, count)
        drill.check_condition(counts["row_count"] == DECISION_COUNT and not digests, "each event has one row")
        drill.check_condition(counts["different_count"] == 0, "each row equals its before_write results")
        drill.check_condition(min(counts["equal_cards_v1_count"], counts["equal_cards_v2_count"]) > 0, "both versions answer")
        drill.check_condition(counts["equal_pairs_count"] > 0.99 * DECISION_COUNT, "99% of the results are before_write")


DRILLS = {"training": run_training}
