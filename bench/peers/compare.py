#!/usr/bin/env python3
"""Runs Kafka + Flink + Redis and freshpipe alternately on the same CPUs, and prints one table.

Scenarios:
  paced       9,000 events/s and a 5x replay
  small       9,000 events/s and an unthrottled replay of the small history
  large       9,000 events/s and an unthrottled replay of the large history
  a number    that many events/s and a 5x replay
  limit       the peer at each of --limit-rates, then freshpipe at multiples of the highest valid one
"""

import argparse
import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PEERS_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_ROOT = PEERS_DIRECTORY.parent.parent
BASE_RATE = 9000
REPLAY_MULTIPLE = 5
# At a high rate a replay ends within seconds, and the gap before the next one counts against the
# average. The cap is therefore above the multiple that Result.is_valid requires.
HIGH_RATE_REPLAY_CAP = 6
# Both throttles are approximate, and both windows cut through requests in flight.
RATE_TOLERANCE = 0.98
MAX_VISIBLE_MS = 2000
MAX_NOT_FRESH_SHARE = 0.001
PEER_WARM_UP_PHASE = "rate=60000,linger_ms=5,replay=max,history=small,warmup_s=40,duration_s=1"
# Longer sink intervals and more replay threads raise the peer's highest rate, at a cost in latency.
PEER_HIGH_RATE_OPTIONS = ["--flink-linger-ms=100", "--replay-linger-ms=1000", "--replay-parallelism=6"]
FIRST_LIMIT_MULTIPLE = 2.0
LIMIT_MULTIPLE_STEP = 0.25
TABLE_HEADER = "system scenario acked/s replay/s visible_p999 read_p99 ack_p999 cores errors valid notes"


@dataclass(frozen=True)
class Scenario:
    name: str
    rate: int
    is_throttled: bool

    def is_high_rate(self) -> bool:
        return self.rate != BASE_RATE


@dataclass(frozen=True)
class Result:
    system: str
    scenario: Scenario
    acknowledged_rate: float
    replay_rate: float
    visible_p999_ms: float
    read_p99_ms: float
    ack_p999_ms: float
    server_cores: float
    error_count: int
    notes: str
    not_fresh_share: float = 0

    def is_valid(self) -> bool:
        min_rate = RATE_TOLERANCE * self.scenario.rate
        return (
            self.error_count == 0
            and self.not_fresh_share < MAX_NOT_FRESH_SHARE
            and self.acknowledged_rate >= min_rate
            and self.visible_p999_ms < MAX_VISIBLE_MS
            and (not self.scenario.is_throttled or self.replay_rate >= REPLAY_MULTIPLE * min_rate)
        )

    def format_row(self) -> str:
        return (
            f"{self.system} {self.scenario.name} {self.acknowledged_rate:.0f} {self.replay_rate:.0f} "
            f"{self.visible_p999_ms:.1f} {self.read_p99_ms:.2f} {self.ack_p999_ms:.1f} "
            f"{self.server_cores:.2f} {self.error_count} {'yes' if self.is_valid() else 'no'} {self.notes}"
        )


def parse_scenario(name: str) -> Scenario:
    if name in ("paced", "small", "large"):
        return Scenario(name, BASE_RATE, name == "paced")
    return Scenario(name, int(name), True)


def run_json_command(command: list[str]) -> Any:
    """Returns the last line of the output. An exit code of 1 with a report means violations."""
    process = subprocess.run(command, cwd=REPOSITORY_ROOT, stdout=subprocess.PIPE, text=True, check=False)
    if not process.stdout.strip():
        sys.exit(f"error: {' '.join(command)} exited with code {process.returncode} and no report")
    print(process.stdout, file=sys.stderr)
    return json.loads(process.stdout.splitlines()[-1])


def list_peer_settings(scenario: Scenario) -> list[str]:
    """Returns the candidates for the peer's best settings; see its README."""
    if scenario.name == "paced":
        return [f"replay={REPLAY_MULTIPLE},producer_count={count}" for count in (1, 6)]
    if scenario.is_throttled:
        return [f"replay={HIGH_RATE_REPLAY_CAP},linger_ms=400,producer_count=3"]
    return [f"replay=max,history={scenario.name}"]


def run_peer(options: argparse.Namespace, scenarios: list[Scenario]) -> list[Result]:
    """Starts one stack for the scenarios at the base rate, and one for the others."""
    results: list[Result] = []
    for is_high_rate, stack_options in ((False, []), (True, PEER_HIGH_RATE_OPTIONS)):
        selected = [scenario for scenario in scenarios if scenario.is_high_rate() == is_high_rate]
        if selected:
            results += run_peer_stack(options, selected, stack_options)
    return results


def run_peer_stack(options: argparse.Namespace, scenarios: list[Scenario], stack_options: list[str]) -> list[Result]:
    cases = [(scenario, settings) for scenario in scenarios for settings in list_peer_settings(scenario)]
    phases = [
        f"rate={scenario.rate},fsync=1,replay_idle=1,history=small,warmup_s=6,duration_s={options.duration},{settings}"
        for scenario, settings in cases
    ]
    uses_large_history = any("history=large" in settings for _, settings in cases)
    report = run_json_command(
        [
            str(PEERS_DIRECTORY / "kafka-flink-redis/run"),
            "stack",
            PEER_WARM_UP_PHASE,
            *phases,
            *stack_options,
            f"--server-cpus={options.server_cpus}",
            f"--load-cpus={options.load_cpus}",
            f"--partitions={options.peer_partitions}",
            f"--small-history-events={options.small_history_events}",
            f"--large-history-events={options.large_history_events if uses_large_history else 0}",
            *options.peer_option,
        ]
    )
    return [
        Result(
            "peer",
            scenario,
            phase["acknowledged_per_s"],
            phase["replay_events_per_s"],
            phase["freshness_from_send_ms"]["p999"],
            phase["read_ms"]["p99"],
            phase["ack_ms"]["p999"],
            phase["server_cores"],
            phase["send_errors"] + phase["read_misses"] + phase["invisible_probes"],
            f"producers={phase['producer_count']},lateness_p99={phase['generator_delay_ms']['p99']}",
        )
        for (scenario, _), phase in zip(cases, report["phases"][1:], strict=True)
    ]


def run_freshpipe(options: argparse.Namespace, scenario: Scenario) -> Result:
    replay_cap = HIGH_RATE_REPLAY_CAP if scenario.is_high_rate() else REPLAY_MULTIPLE
    history_events = options.large_history_events if scenario.name == "large" else options.small_history_events
    report = run_json_command(
        [
            "taskset",
            "-c",
            f"{options.server_cpus},{options.load_cpus}",
            options.freshpipe,
            "bench",
            "--workload=bench/workloads/card-only.yaml",
            f"--server-cpus={options.server_cpus}",
            f"--load-factor={scenario.rate / BASE_RATE}",
            f"--replay-rate={replay_cap if scenario.is_throttled else 'max'}",
            f"--history-events={history_events}",
            f"--warm-up={options.warm_up}s",
            f"--duration={options.duration}s",
            "--json",
            *options.bench_option,
        ]
    )
    return Result(
        "freshpipe",
        scenario,
        report["arrived_acknowledgment_count"] / options.duration,
        report["replay_events_per_second"],
        report["send_to_visible_p999_ms"],
        report["read_p99_ms"],
        report["ack_p999_ms"],
        report["server_cpu_cores"],
        report["violation_count"],
        f"not_fresh={report['not_fresh_count']},lateness_p99={report['generator_lateness_p99_ms']}",
        report["not_fresh_count"] / report["decision_count"],
    )


def search_limit(options: argparse.Namespace, results: list[Result]) -> None:
    """Adds runs to results. From FIRST_LIMIT_MULTIPLE, freshpipe steps up while valid, or down until valid."""
    peer_results = run_peer(options, [parse_scenario(rate) for rate in options.limit_rates.split(",")])
    results += peer_results
    valid_rates = [result.scenario.rate for result in peer_results if result.is_valid()]
    if not valid_rates:
        sys.exit(f"error: the peer held none of --limit-rates {options.limit_rates}")
    multiple = FIRST_LIMIT_MULTIPLE
    outcomes: set[bool] = set()
    while len(outcomes) < 2 and multiple >= 1:
        results.append(run_freshpipe(options, parse_scenario(str(round(multiple * max(valid_rates))))))
        outcomes.add(results[-1].is_valid())
        multiple += LIMIT_MULTIPLE_STEP if results[-1].is_valid() else -LIMIT_MULTIPLE_STEP


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="*", default=["paced", "small", "large", "limit"])
    parser.add_argument("--limit-rates", default="100000,130000,160000,200000,240000", help="ascending")
    parser.add_argument("--only", choices=("peer", "freshpipe"), help="runs one system")
    parser.add_argument("--peer-partitions", type=int, default=6)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--server-cpus", default="0-5")
    parser.add_argument("--load-cpus", default="6-21")
    parser.add_argument("--duration", type=int, default=20, help="measured seconds of each scenario")
    parser.add_argument("--warm-up", type=int, default=30, help="freshpipe's warm-up seconds, after the history")
    parser.add_argument("--small-history-events", type=int, default=4_000_000)
    parser.add_argument("--large-history-events", type=int, default=24_000_000)
    parser.add_argument("--freshpipe", default="./freshpipe", help="the command to measure")
    parser.add_argument("--peer-option", action="append", default=[], help="passed to the peer's `run`")
    parser.add_argument("--bench-option", action="append", default=[], help="passed to `freshpipe bench`")
    options = parser.parse_args()
    if options.only and "limit" in options.scenarios:
        parser.error("the scenario limit needs both systems; omit --only, or name other scenarios")
    scenarios = [parse_scenario(name) for name in options.scenarios if name != "limit"]
    results: list[Result] = []
    try:
        for _ in range(options.rounds):
            if options.only != "freshpipe":
                results += run_peer(options, scenarios)
            if options.only != "peer":
                for scenario in scenarios:
                    results.append(run_freshpipe(options, scenario))
            if "limit" in options.scenarios:
                search_limit(options, results)
    finally:
        print(TABLE_HEADER, *(result.format_row() for result in results), sep="\n")


if __name__ == "__main__":
    main()
