"""The drills that time a backfill and a training set, alone and beside the live load."""

import itertools
import json
import os
import random
import re
import resource
import shutil
import subprocess
import time
import uuid
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from cluster import LocalCluster, run_cluster
from harness import REPOSITORY_ROOT, Drill, get_time_ms
from load import run_load

DAY_COUNT = 30
DAY_MILLIS = 86_400_000
GENERATOR_CPU_COUNT = 2
LOAD_SECONDS = 15
MAX_AGE_RATIO = 1.25
VIEWS = ["card_activity", "device_activity", "merchant_activity"]
HEADER = "event_id,event_time,card_id,device_id,merchant_id,amount_minor,country,channel,approved\n"
COUNTRY_WEIGHTS = {"US": 820, "CA": 40, "GB": 30, "MX": 25, "DE": 20, "FR": 15, "BR": 15, "IN": 10, "JP": 10, "AU": 10, "NG": 5}


def draw_zipf_rank(generator: random.Random, key_count: int, exponent: float) -> int:
    return int((1 + generator.random() * (key_count ** (1 - exponent) - 1)) ** (1 / (1 - exponent)))


def write_day(file: Path, start_time: int, row_count: int) -> Path:
    """Writes a day's payments in time order, with the keys and values of kestrel.yaml on three nodes."""
    generator = random.Random(file.name)
    countries = generator.choices(list(COUNTRY_WEIGHTS), list(COUNTRY_WEIGHTS.values()), k=row_count)
    channels = generator.choices(["pos", "online", "atm"], [55, 40, 5], k=row_count)
    with file.open("w") as output:
        output.write(HEADER)
        for index in range(row_count):
            card = draw_zipf_rank(generator, 1_200_000, 0.9)
            device = card % 600_000 if generator.random() < 0.9 else generator.randrange(600_000)
            merchant = 0 if generator.random() < 0.08 else draw_zipf_rank(generator, 30_000, 0.8)
            output.write(
                f"{uuid.UUID(int=generator.getrandbits(128))},{start_time + index * DAY_MILLIS // row_count},"
                f"card-{card},device-{device},merchant-{merchant},{int(100 * 2000 ** generator.random())},"
                f"{countries[index]},{channels[index]},{generator.random() < 0.94}\n")
    return file


def write_payments(drill: Drill) -> list[Path]:
    """Returns a CSV file for each day of --history-events payments."""
    directory = drill.directory / "payments"
    directory.mkdir()
    start_time = get_time_ms() - DAY_COUNT * DAY_MILLIS
    with ProcessPoolExecutor() as executor:
        return list(executor.map(
            write_day, [directory / f"{day:02}.csv" for day in range(DAY_COUNT)],
            itertools.count(start_time, DAY_MILLIS), itertools.repeat(drill.history_event_count // DAY_COUNT)))


def measure_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_node_cpu_seconds(cluster: LocalCluster) -> float:
    statistics = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in cluster.get_nodes()]
    return sum(int(fields[13]) + int(fields[14]) for fields in statistics) / os.sysconf("SC_CLK_TCK")


def time_command(cluster: LocalCluster, name: str, *arguments: object) -> int:
    """Records the rate and the CPU time from the command's start to its exit. Returns the command's row count."""
    start, command_start, node_start = time.monotonic(), measure_child_cpu_seconds(), measure_node_cpu_seconds(cluster)
    output = cluster.run_command(*arguments, "--url", cluster.get_url(1))
    seconds = time.monotonic() - start
    row_count = int(re.findall(r"([\d,]+) rows", output)[0].replace(",", ""))
    cluster.drill.record_figure(name, {
        "seconds": round(seconds, 1), "rows_per_second": int(row_count / seconds),
        "node_cpu_s": round(measure_node_cpu_seconds(cluster) - node_start),
        "command_cpu_s": round(measure_child_cpu_seconds() - command_start)})
    return row_count


def check_row_count(drill: Drill, name: str, row_count: int, expected_row_count: int) -> None:
    drill.check_condition(row_count == expected_row_count, f"{name} has {expected_row_count} rows, not {row_count}")


def check_training_rows(cluster: LocalCluster, files: list[Path], row_count: int) -> None:
    """Checks that the training set, which also has the load's events, repeats no event and has every row of files."""
    drill = cluster.drill
    # A training set has one row for each label, so this converts the ids of the Parquet file to JSON.
    json_file = files[0].with_name("rows.jsonl")
    cluster.run_command(
        "training-set", "payments", f"--view={VIEWS[0]}", "--events", files[0].with_name("rows.parquet"),
        "--output", json_file, "--url", cluster.get_url(1))
    with json_file.open() as lines:
        event_ids = {json.loads(line)["event_id"] for line in lines}
    check_row_count(drill, "training_set", row_count, len(event_ids))
    missing_count = sum(line.split(",")[0] not in event_ids for file in files for line in file.read_text().splitlines()[1:])
    drill.check_condition(missing_count == 0, f"training_set has every imported row, but lacks {missing_count}")


def list_training_arguments(drill: Drill) -> list[str]:
    return ["training-set", "payments", *(f"--view={view}" for view in VIEWS), f"--output={drill.directory}/payments/rows.parquet"]


def run_bulk(drill: Drill) -> None:
    """Times a backfill of --history-events payments into an idle cluster, and training sets of one day and of all."""
    files = write_payments(drill)
    day_row_count = drill.history_event_count // DAY_COUNT
    pipeline_file = drill.directory / "pipeline.yaml"
    pipeline = (REPOSITORY_ROOT / "bench/workloads/kestrel.yaml").read_text().split("\npipeline:\n")[1]
    pipeline_file.write_text(pipeline.replace("      entity:", "      version: 1\n      entity:"))
    with run_cluster(drill) as cluster:
        cluster.run_command("apply", pipeline_file, "--wait", "--url", cluster.get_url(1))
        for name, day_count, arguments in (
            ("small_backfill", 1, ["backfill", "payments", files[0]]),
            ("small_training_set", 1, list_training_arguments(drill)),
            ("backfill", DAY_COUNT - 1, ["backfill", "payments", *files[1:]]),
            ("training_set", DAY_COUNT, list_training_arguments(drill)),
        ):
            check_row_count(drill, name, time_command(cluster, name, *arguments), day_count * day_row_count)
    shutil.rmtree(files[0].parent)


def run_bulk_live(drill: Drill) -> None:
    """Runs that backfill and that training set beside the nominal load, and compares context age p99.9."""
    files = write_payments(drill)
    row_count = drill.history_event_count // DAY_COUNT * DAY_COUNT
    drill.history_event_count = 30_000
    cpus = sorted(os.sched_getaffinity(0))
    row_counts: dict[str, int] = {}

    def measure_age(name: str, warm_up_seconds: int, *arguments: object) -> float:
        os.sched_setaffinity(0, cpus[:GENERATOR_CPU_COUNT])
        with run_load(cluster, LOAD_SECONDS, "--replay-rate", 0, warm_up_seconds=warm_up_seconds) as load:
            os.sched_setaffinity(0, cpus[GENERATOR_CPU_COUNT:] or cpus)
            if arguments:
                row_counts[name] = time_command(cluster, name, *arguments)
            result = load.collect_result(must_be_running=False)
        drill.record_figure(f"{name}_load", {key: result[key] for key in ("context_age_p999_ms", "read_p99_ms", "not_fresh_count")})
        return float(result["context_age_p999_ms"])

    with run_cluster(drill) as cluster:
        max_age = MAX_AGE_RATIO * measure_age("baseline", 25)
        for name, arguments in {"backfill": ["backfill", "payments", *files], "training_set": list_training_arguments(drill)}.items():
            drill.check_condition(measure_age(name, 6, *arguments) <= max_age, f"{name} keeps context age p99.9 within {max_age:.0f} ms")
        check_row_count(drill, "backfill", row_counts["backfill"], row_count)
        check_training_rows(cluster, files, row_counts["training_set"])
    shutil.rmtree(files[0].parent)


DRILLS = {"bulk": run_bulk, "bulk-live": run_bulk_live}
