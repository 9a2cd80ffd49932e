"""A drill's settings and results, and functions that all drills use."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = str(REPOSITORY_ROOT / "freshpipe")
MIB = 1 << 20

Json = dict[str, Any]


@dataclass
class Drill:
    """One drill's settings, and the figures and failed expectations that it has recorded."""

    directory: Path
    base_port: int
    server_cpus: str | None
    history_event_count: int
    # The HTTP URL of a running cluster's node, or None for a local cluster.
    url: str | None = None
    load_factor: float | None = None
    # A built checkout of the previous release, which the cluster and the load then start with.
    previous_checkout: Path | None = None
    figures: Json = field(default_factory=dict)
    failures: list[str] = field(default_factory=list)

    def get_launcher(self) -> str:
        return str(self.previous_checkout / "freshpipe") if self.previous_checkout else LAUNCHER

    def record_figure(self, name: str, value: object) -> None:
        self.figures[name] = round(value, 2) if isinstance(value, float) else value
        print(f"{name}: {self.figures[name]}", flush=True)

    def check_condition(self, condition: bool, expectation: str) -> None:
        if not condition:
            self.failures.append(expectation)
            print(f"FAILED: {expectation}", flush=True)


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: float = 120) -> float:
    """Returns the seconds until condition is true. A node that does not answer counts as false."""
    start = time.monotonic()
    while time.monotonic() - start < timeout_seconds:
        try:
            if condition():
                return time.monotonic() - start
        except OSError:
            pass
        time.sleep(0.25)
    raise TimeoutError(f"timed out after {timeout_seconds} s waiting for {description}")


def measure_directory_bytes(directory: Path, pattern: str = "*") -> int:
    return sum(file.stat().st_size for file in directory.rglob(pattern) if file.is_file())


def get_time_ms() -> int:
    return int(time.time() * 1000)
