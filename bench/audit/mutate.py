#!/usr/bin/env python3
"""Alters a valid record in one way for each check of check.py, and exits 1 unless that check then fails."""

import argparse
import json
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from check import Checker
from model import Record, get_streams

Mutation = Callable[[list[Record]], None]
STREAM = "audit_transfers"
MASK = f"{STREAM}_mask"


def find_answers(records: list[Record], client: str) -> Iterator[tuple[Record, Record]]:
    """Yields the FRESH terminal results of the clients whose names start with `client`, with their records."""
    for record in records:
        if record["kind"] == "read" and record["client"].startswith(client):
            for result in record["response"].get("results", ()):
                if result["status"] == "FRESH" and result["view"] == "audit_terminal" and "bulk" not in result["key"]:
                    yield record, result


def find_result(records: list[Record], client: str = "latest") -> Record:
    return next(result for _, result in find_answers(records, client) if result["features"][f"{STREAM}_count"] > 5)


def find_write(records: list[Record], status: str) -> tuple[Record, Record]:
    return next((record, result) for record in records if record["kind"] == "write"
                for result in record["response"].get("results", ()) if result["status"] == status)


def roll_back_answer(client: str) -> Mutation:
    """Replaces a late answer of `client` with an earlier true answer that the same client had since passed."""

    def mutate(records: list[Record]) -> None:
        histories: dict[tuple[str, str], list[Record]] = {}
        for record, result in find_answers(records, client):
            history = histories.setdefault((record["client"], result["key"]), [])
            if history and history[-1]["features"][f"{STREAM}_count"] > history[0]["features"][f"{STREAM}_count"] + 20:
                result.update({name: history[0][name] for name in ("features", "offset", "evaluated_at")})
                return
            history.append(result)
        raise ValueError(f"no key of client {client} gained 20 events")

    return mutate


def change_feature(name: str, change: Callable[[int], int]) -> Mutation:
    def mutate(records: list[Record]) -> None:
        features = find_result(records)["features"]
        features[name] = change(features[name])

    return mutate


def drop_oldest_event(records: list[Record]) -> None:
    features = find_result(records)["features"]
    features[MASK] &= features[MASK] - 1
    features[f"{STREAM}_count"] -= 1


def lose_event_everywhere(origin: str) -> Mutation:
    """Removes one event from every answer, which is how a write that was acknowledged but not stored appears."""

    def mutate(records: list[Record]) -> None:
        event = next(r["event"] for r in records if r["kind"] == "event" and r["origin"] == origin and r["valid"])
        for record in records:
            for result in record["response"].get("results", ()) if record["kind"] == "read" else ():
                for stream in get_streams("account") if result["key"] == event["account_id"] and "features" in result else ():
                    if result["features"][f"{stream}_mask"] & event["account_bit"]:
                        result["features"][f"{stream}_mask"] -= event["account_bit"]
                        result["features"][f"{stream}_count"] -= 1

    return mutate


def reverse_batch_offsets(records: list[Record]) -> None:
    for record in records:
        for result in record["response"].get("results", ()) if record["kind"] == "write" else ():
            result["offsets"] = {entity: 10**12 - offset for entity, offset in result.get("offsets", {}).items()}


def accept_duplicates(records: list[Record]) -> None:
    for record in records:
        for result in record["response"].get("results", ()) if record["kind"] == "write" else ():
            result["status"] = result["status"].replace("DUPLICATE", "ACCEPTED")


def remove_read_back(records: list[Record]) -> None:
    records.remove(next(r for r in records if r.get("client") == "read-back" and r["http_status"] == 200))


def find_record(records: list[Record], kind: str, **fields: object) -> Record:
    return next(record for record in records if record["kind"] == kind and fields.items() <= record.items())


def change_bulk_distinct_count(lowest: int, highest: int, factor: float) -> Mutation:
    """Scales the expected distinct count of each bulk key for which it is from `lowest` to `highest`."""

    def mutate(records: list[Record]) -> None:
        for record in records:
            if record["kind"] == "bulk_key" and lowest <= record["expected"]["count_distinct_label"] <= highest:
                record["expected"]["count_distinct_label"] = int(record["expected"]["count_distinct_label"] * factor)

    return mutate


def apply_refused_event(origin: str) -> Mutation:
    """Adds an event that must never be applied to the read-back of its key."""

    def mutate(records: list[Record]) -> None:
        record = find_record(records, "event", origin=origin, valid=False)
        for read in (r for r in records if r.get("client") == "read-back" and r["http_status"] == 200):
            for result in read["response"]["results"]:
                if result["key"] == record["event"]["account_id"]:
                    result["features"][f"{record['stream']}_mask"] |= record["event"]["account_bit"]

    return mutate


def swap_tied_events(records: list[Record]) -> None:
    """Swaps the two newest events of each answer if their times are equal, so that only log order is violated."""
    event_times = {r["event"]["serial"]: r["event"]["event_time"] for r in records if r["kind"] == "event"}
    for _, result in find_answers(records, "latest"):
        features = result["features"]
        serials = features[f"{STREAM}_newest"]
        if len(serials) > 1 and event_times[serials[0]] == event_times[serials[1]]:
            serials[:2] = serials[1::-1]
            features[f"{STREAM}_last"] = serials[0]


def remove_profile_features(prefix: str) -> Mutation:
    """Makes the features whose names start with `prefix` null in the first node's answers."""

    def mutate(records: list[Record]) -> None:
        for record in records:
            for result in record["results"] if record["kind"] == "profile_read" and record["node"] == 0 else ():
                result["features"] = {name: value for name, value in result["features"].items() if not name.startswith(prefix)}

    return mutate


MUTATIONS: list[tuple[str, Mutation]] = [
    ("LOST_FIELD", remove_profile_features("immediate")),
    ("WRONG_RETENTION", remove_profile_features("delayed")),
    ("REPLICAS_DIFFER", remove_profile_features("delayed")),
    ("WRONG_WINDOW", remove_profile_features("event_count")),
    ("GROUPS_DIFFER", remove_profile_features("event_count_copy")),
    ("WRONG_ORDERED_VALUE", swap_tied_events),
    ("GROUPS_DIFFER", change_feature(f"{MASK}_copy_1", lambda mask: mask & mask - 1)),
    ("LOST_INVALID_RECORD", lambda records: find_record(records, "rejected")["ids"].clear()),
    ("WRONG_CONFLICT", lambda records: (result := find_write(records, "DUPLICATE")[1]).update(conflict="conflict" not in result)),
    ("WRONG_CONFLICT", lambda records: find_record(records, "backfill", exit_code=0).update(altered_count=1)),
    ("UNSENT_EVENT", apply_refused_event("kafka-batch")),
    ("UNSENT_EVENT", apply_refused_event("kafka-forbidden")),
    ("UNSENT_EVENT", apply_refused_event("forbidden")),
    ("INVALID_EVENT_ACKNOWLEDGED", lambda records: find_record(records, "kafka", client="kafka-forbidden").update(status="OK")),
    ("WRONG_REJECTION", lambda records: find_record(records, "kafka", status="OK").update(status="InvalidRecordException")),
    ("ROLE_NOT_ENFORCED", lambda records: find_record(records, "role_probe").update(http_status=200)),
    ("WRONG_VALUE", change_feature(f"{STREAM}_count_distinct_label", lambda count: count + 1)),
    ("WRONG_VALUE", change_feature(f"{STREAM}_max_amount", lambda amount: amount - 1)),
    ("WRONG_VALUE", change_bulk_distinct_count(256, 256, 255 / 256)),
    ("WRONG_VALUE", change_bulk_distinct_count(900, 4000, 1.07)),
    ("LOST_WRITE", lose_event_everywhere("http")),
    ("LOST_WRITE", lose_event_everywhere("kafka-all")),
    ("LOST_WRITE", lose_event_everywhere("kafka-one")),
    ("LOST_WRITE", lose_event_everywhere("backfill")),
    ("FALSE_BOUND", roll_back_answer("session")),
    ("BACKWARD_READ", roll_back_answer("session")),
    ("BACKWARD_LATEST_READ", roll_back_answer("latest")),
    ("OWN_WRITE_MISSING", roll_back_answer("writer")),
    ("NOT_A_PREFIX", drop_oldest_event),
    ("WRITE_ORDER", drop_oldest_event),
    ("WRONG_OFFSET", lambda records: find_result(records).update(offset=0)),
    ("DOUBLE_COUNT", change_feature(f"{STREAM}_count", lambda count: count + 1)),
    ("UNSENT_EVENT", change_feature(MASK, lambda mask: mask | 1 << 59)),
    ("WRONG_WINDOW", change_feature(f"{STREAM}_recent", lambda mask: mask ^ 1)),
    ("WRONG_ORDERED_VALUE", change_feature(f"{STREAM}_last", lambda _: -1)),
    ("WRONG_ORDERED_VALUE", lambda records: (features := find_result(records)["features"]).update(
        {f"{STREAM}_first": features[f"{STREAM}_last"]})),
    ("WRONG_VERSION", change_feature("version_tag", lambda version: version + 1)),
    ("FALSELY_FRESH", lambda records: find_result(records).update(staleness_bound_ms=2001)),
    ("REFUSAL_FORMAT", lambda records: find_result(records).update(status="REFUSED", error="stale")),
    ("RESPONSE_SUMMARY", lambda records: find_result(records).update(status="STALE")),
    ("BATCH_ORDER", reverse_batch_offsets),
    ("ACCEPTED_TWICE", accept_duplicates),
    ("WRONG_REJECTION", lambda records: find_write(records, "ACCEPTED")[1].update(status="REJECTED")),
    ("EARLY_UNKNOWN", lambda records: find_write(records, "ACCEPTED")[1].update(status="UNKNOWN")),
    ("SOURCE_TIME", lambda records: find_write(records, "ACCEPTED")[1].update(source_time=0)),
    ("VALID_REQUEST_REFUSED", lambda records: find_write(records, "ACCEPTED")[0].update(http_status=400)),
    ("UNREADABLE", remove_read_back),
    ("INCOMPLETE_RECORD", list.clear),
]


def find_violations(lines: list[str], mutation: Mutation) -> set[str]:
    records = [json.loads(line) for line in lines]
    mutation(records)
    checker = Checker(clock_error_ms=250)
    checker.check_records(records)
    return set(checker.violations)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="a record of about 30 s that check.py accepts")
    lines = parser.parse_args().record.read_text().splitlines()
    if violations := find_violations(lines, lambda _: None):
        parser.error(f"the unaltered record has violations: {sorted(violations)}")
    missed_count = 0
    for kind, mutation in MUTATIONS:
        violations = find_violations(lines, mutation)
        missed_count += kind not in violations
        print(f"{kind}: {'detected' if kind in violations else 'MISSED'}; all violations: {', '.join(sorted(violations))}")
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
