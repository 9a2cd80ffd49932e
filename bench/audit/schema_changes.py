"""A stream with a short retention that gains fields and features, and the checks of its answers.

Version N adds the field `immediate_N` with its windowless `last`, and a windowless `last` of `delayed_N`. That field has
existed for DELAY_VERSION_COUNT versions, so retention has already removed some of its values. Each version also redefines
`event_count_copy`, so dropping it leaves an unused feature, and the cluster regroups the windowless ones.
"""

from collections import Counter, defaultdict
from collections.abc import Callable

from model import Record

EXPIRING_STREAM = "audit_expiring"
PROFILE_VIEW = "audit_profile"
RETENTION_MS = 20_000
DELAY_VERSION_COUNT = 6


def list_fields(version: int, delay_version_count: int = DELAY_VERSION_COUNT) -> list[str]:
    return ([f"immediate_{number + 1}" for number in range(version)]
            + [f"delayed_{number + 1}" for number in range(version + delay_version_count)])


def build_profile_pipeline(version: int) -> Record:
    stream = {"retention": f"{RETENTION_MS}ms", "keys": {"profile": "profile_id"},
              "fields": {"profile_id": "string"} | dict.fromkeys(list_fields(version), "long")}
    features = {name: {"stream": EXPIRING_STREAM, "function": "last", "value": name} for name in list_fields(version, 0)}
    features["event_count"] = {"stream": EXPIRING_STREAM, "function": "count", "window": f"{RETENTION_MS}ms", "resolution": "1ms"}
    features["event_count_copy"] = features["event_count"] | {"where": f"delayed_1 > {-1 - version}"}
    return {"streams": {EXPIRING_STREAM: stream},
            "views": {PROFILE_VIEW: {"version": version, "entity": "profile", "features": features}}}


def create_profile_events(serial: int, event_time: int, version: int) -> list[Record]:
    """Returns a key's only two events. The second is 1 ms older, so retention must keep the first."""
    return [{"event_id": f"p-{serial}-{age_ms}", "event_time": event_time - age_ms, "profile_id": str(serial)}
            | dict.fromkeys(list_fields(version), value) for age_ms, value in ((0, serial), (1, -1))]


class SchemaChecker:
    def __init__(self, require: Callable[..., None], counts: Counter[str], clock_error_ms: float) -> None:
        self.require = require
        self.counts = counts
        self.clock_error_ms = clock_error_ms
        self.changes: dict[int, Record] = {}
        self.writes: dict[str, Record] = {}
        self.reads: list[Record] = []
        self.first_values: dict[tuple[str, int], int | None] = {}
        self.included_times: dict[int, set[int]] = defaultdict(set)
        self.excluded_times: dict[int, set[int]] = defaultdict(set)

    def add_change(self, record: Record) -> None:
        self.changes[record["version"]] = record

    def add_write(self, record: Record) -> None:
        self.writes[str(record["serial"])] = record

    def check_reads(self) -> None:
        unread_keys = set(self.writes)
        for read in self.reads:
            for result in read["results"]:
                write = self.writes[result["key"]]
                is_covered = write["received"] < read["sent"] - result["staleness_bound_ms"]
                if is_covered or all(result["offset"] >= r["offsets"]["profile"] for r in write["response"]["results"]):
                    unread_keys.discard(result["key"])
                    self.check_answer(write, result)
        # All keys must have the same minimum time.
        for version, times in self.included_times.items():
            self.require(max(self.excluded_times[version], default=0) < min(times), "WRONG_RETENTION", version, min(times))
        self.require(not unread_keys, "UNREADABLE", PROFILE_VIEW, sorted(unread_keys))
        self.counts.update({"schema changes": len(self.changes), "profile keys": len(self.writes)})

    def check_answer(self, write: Record, result: Record) -> None:
        features, event_time = result["features"], write["event_time"]
        expected_count = sum(time > result["evaluated_at"] - RETENTION_MS for time in (event_time, event_time - 1))
        self.require(features.get("event_count") == expected_count, "WRONG_WINDOW", write, result)
        self.require(features.get("event_count_copy") == features.get("event_count"), "GROUPS_DIFFER", write, result)
        self.counts["profile answers"] += 1
        self.counts["profile answers past retention"] += expected_count == 0
        for version in range(1, result["version"] + 1):
            expected = write["serial"] if version <= write["version"] else None
            self.require(features.get(f"immediate_{version}") == expected, "LOST_FIELD", version, write, result)
            value, change = features.get(f"delayed_{version}"), self.changes[version]
            is_sent = version <= write["version"] + DELAY_VERSION_COUNT
            is_retained = event_time > change["received_epoch"] - RETENTION_MS + self.clock_error_ms
            is_expired = event_time < change["sent_epoch"] - RETENTION_MS - self.clock_error_ms
            self.counts["values that had expired when their feature was applied"] += is_sent and is_expired
            self.require(not (is_sent and is_retained) if value is None else value == write["serial"] and is_sent and not is_expired,
                         "WRONG_RETENTION", value, change, write, result)
            if is_sent:
                (self.excluded_times if value is None else self.included_times)[version].add(event_time)
            self.require(self.first_values.setdefault((result["key"], version), value) == value,
                         "REPLICAS_DIFFER", value, change, write, result)
