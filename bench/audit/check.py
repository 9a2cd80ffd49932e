#!/usr/bin/env python3
"""Checks a record from record.py against the promises. Prints coverage counts, and exits 1 on a violation."""

import argparse
import gc
import itertools
import json
import math
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from model import (ACKNOWLEDGED, BUDGET_MS, BULK_STREAM, MASK_COPY_COUNT, NEWEST_COUNT, STREAM_ENTITIES, WINDOW_MS, Record,
                   get_streams, get_view_name, read_records)
from schema_changes import SchemaChecker
from values import compute_features, is_value_correct

UNKNOWN_DELAY_MS = 5000
MAX_ORDER_LEAD_MS = 100
MAX_TOKEN_LENGTH = 2047
BACKFILL_SUMMARY = re.compile(r"(?P<accepted>\d+) accepted.* rejected\.( Rows that conflict\D+(?P<conflicts>\d+))?")


@dataclass
class Event:
    """One event, as one of its keys sees it. `earlier_mask` has the bits of the events that must precede it."""

    bit: int
    serial: int
    stream: str
    origin: str
    event_time: int
    valid: bool
    sent: float
    body: Record = field(repr=False)
    acknowledged: float = math.inf
    first_seen: float = math.inf
    offset: int | None = None
    source_time: int | None = None
    offset_limit: float = math.inf
    earlier_mask: int = 0
    session: str = ""
    capped_order_range: tuple[int, int] | None = None


@dataclass
class Answer:
    result: Record
    sent: float
    received: float
    client: str
    node: int
    is_latest: bool
    has_token: bool
    mask: int = 0


@dataclass
class Key:
    entity: str
    events: list[Event] = field(default_factory=list)
    answers: list[Answer] = field(default_factory=list)
    expected_by_mask: dict[int, Record] = field(default_factory=dict)


class Checker:
    def __init__(self, clock_error_ms: float) -> None:
        self.clock_error_ms = clock_error_ms
        self.epoch_offset_ms = 0.0
        self.keys: dict[tuple[str, str], Key] = {}
        self.events: dict[str, dict[str, tuple[Key, Event]]] = {}
        self.nodes: set[int] = set()
        self.bulk_features: dict[str, Record] = {}
        self.load_start = math.inf
        self.counts: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.acknowledged_invalid_ids: set[str] = set()
        self.stored_invalid_ids: set[str] = set()
        self.schema_checker = SchemaChecker(self.require, self.counts, clock_error_ms)

    def require(self, condition: bool, kind: str, *details: object) -> None:
        self.counts[f"checked {kind}"] += 1
        if not condition:
            self.violations[kind].append(" ".join(map(str, details)))

    def get_key(self, entity: str, name: str) -> Key:
        return self.keys.setdefault((entity, name), Key(entity))

    def add_event(self, record: Record) -> None:
        body = record["event"]
        self.counts[f"events by {record['origin']}"] += 1
        copies = self.events[body["event_id"]] = {}
        for entity in STREAM_ENTITIES[record["stream"]]:
            key = self.get_key(entity, body[f"{entity}_id"])
            key.events.append(Event(body[f"{entity}_bit"], body["serial"], record["stream"], record["origin"],
                                    body["event_time"], record["valid"], record["sent"], body))
            copies[entity] = (key, key.events[-1])

    def acknowledge_event(self, event_id: str, received: float, session: str = "") -> None:
        for _, event in self.events[event_id].values():
            self.require(event.valid, "INVALID_EVENT_ACKNOWLEDGED", event)
            if event.acknowledged == math.inf:
                event.acknowledged, event.session = received, session

    def add_write(self, record: Record) -> None:
        self.epoch_offset_ms = record["sent_epoch"] - record["sent"]
        results = record["response"].get("results")
        self.counts[f"write requests with HTTP status {record['http_status']}"] += 1
        self.require(not 400 <= record["http_status"] < 500, "VALID_REQUEST_REFUSED", record)
        if results is None:
            return
        batch_offsets: dict[int, int] = {}
        has_unknown = any(result["status"] == "UNKNOWN" for result in results)
        self.require(record["http_status"] == (503 if has_unknown else 200), "RESPONSE_SUMMARY", record)
        for event_id, is_altered, result in zip(record["ids"], record["altered"], results, strict=True):
            status = result["status"]
            if status == "DUPLICATE":
                self.require(result.get("conflict", False) == is_altered, "WRONG_CONFLICT", event_id, record)
            self.counts[f"write results {status}"] += 1
            for entity, (key, event) in self.events[event_id].items():
                self.require((status == "REJECTED") != event.valid or status == "UNKNOWN", "WRONG_REJECTION", event_id, result)
                if status == "ACCEPTED":
                    offset = result["offsets"][entity]
                    self.require(event.acknowledged > record["sent"], "ACCEPTED_TWICE", event_id, result)
                    self.require(offset > batch_offsets.get(id(key), -1), "BATCH_ORDER", event_id, result)
                    self.counts["events after another of their key in a batch"] += id(key) in batch_offsets
                    event.offset = batch_offsets[id(key)] = offset
                    # With several keys, the result has only the latest source time.
                    event.source_time = result["source_time"] if len(result["offsets"]) == 1 else None
                if status in ACKNOWLEDGED:
                    event.offset_limit = min(event.offset_limit, result["offsets"][entity])
            if status == "ACCEPTED":
                self.require(record["sent_epoch"] - self.clock_error_ms <= result["source_time"]
                             <= record["received_epoch"] + self.clock_error_ms, "SOURCE_TIME", event_id, record)
            if status == "UNKNOWN":
                self.require(record["received"] - record["sent"] >= UNKNOWN_DELAY_MS, "EARLY_UNKNOWN", record)
            if status in ACKNOWLEDGED:
                self.acknowledge_event(event_id, record["received"], record["client"])

    def add_kafka_result(self, record: Record) -> None:
        self.counts[f"Kafka results {record['status']}"] += 1
        is_valid = all(event.valid for _, event in self.events[record["id"]].values())
        if record["status"] != "OK":
            self.require(not is_valid or record["status"] == "TimeoutException", "WRONG_REJECTION", record)
            return
        if not is_valid and record["client"] != "kafka-forbidden":
            self.acknowledged_invalid_ids.add(record["id"])
            return
        self.acknowledge_event(record["id"], record["received"])
        for key, event in self.events[record["id"]].values() if record["ordered"] else ():
            event.earlier_mask |= sum(
                other.bit for other in key.events if (other.origin, other.stream) == (event.origin, event.stream)
                and other.sent < event.sent and other.acknowledged < math.inf)

    def add_backfill(self, record: Record) -> None:
        self.counts[f"backfills with exit code {record['exit_code']}"] += 1
        is_valid = all(event.valid for _, event in self.events[record["ids"][0]].values())
        self.require("REJECTED" not in record["error"] or not is_valid, "WRONG_REJECTION", record["error"])
        if is_valid and (summary := BACKFILL_SUMMARY.search(record["summary"])):
            self.counts["altered rows in backfills"] += (altered_count := record["altered_count"])
            self.require(int(summary["conflicts"] or 0) == altered_count and record["exit_code"] == int(altered_count > 0),
                         "WRONG_CONFLICT", altered_count, record["summary"], record["error"])
            self.require(int(summary["accepted"]) <= len(record["ids"]), "ACCEPTED_TWICE", record["summary"])
        for event_id in record["ids"] if record["exit_code"] == 0 else ():
            self.acknowledge_event(event_id, record["received"])

    def add_rejected_records(self, record: Record) -> None:
        self.stored_invalid_ids.update(record["ids"])
        for event_id in record["ids"]:
            self.require(not any(event.valid for _, event in self.events[event_id].values()), "WRONG_REJECTION", event_id)

    def add_role_probe(self, record: Record) -> None:
        if record["http_status"]:
            self.require(record["http_status"] == (401 if record["role"] == "unknown" else 403), "ROLE_NOT_ENFORCED", record)

    def add_bulk_key(self, record: Record) -> None:
        self.bulk_features[record["key"]] = record["expected"]

    def add_read_back(self, record: Record) -> None:
        self.nodes = set(record["nodes"])

    def check_values(self, stream: str, expected: Record, result: Record) -> None:
        wrong = {name: (value, result["features"][f"{stream}_{name}"]) for name, value in expected.items()
                 if not is_value_correct(name, value, result["features"][f"{stream}_{name}"])}
        self.require(not wrong, "WRONG_VALUE", "(expected, actual):", wrong, result)

    def add_read(self, record: Record) -> None:
        request, results = record["request"], record["response"].get("results")
        self.counts[f"read requests with HTTP status {record['http_status']}"] += 1
        if results is None:
            # A version that the request names may have been dropped.
            is_dropped = record["http_status"] == 404 and any("version" in read for read in request["reads"])
            self.require(is_dropped or not 400 <= record["http_status"] < 500, "VALID_REQUEST_REFUSED", record)
            return
        worst = max((result["status"] for result in results), key=("FRESH", "STALE", "REFUSED").index)
        bounds = [result["staleness_bound_ms"] for result in results if result["status"] != "REFUSED"]
        self.require(record["response"]["status"] == worst and record["http_status"] == (503 if worst == "REFUSED" else 200)
                     and (worst == "REFUSED" or record["response"]["staleness_bound_ms"] == max(bounds))
                     and record["token_length"] <= MAX_TOKEN_LENGTH, "RESPONSE_SUMMARY", record)
        consistency = request.get("consistency", "session" if request["session_token"] else "latest")
        for read, result in zip(request["reads"], results, strict=True):
            self.counts[f"{consistency} results {result['status']}"] += 1
            if result["status"] == "REFUSED":
                self.require("features" not in result and bool(result["error"]), "REFUSAL_FORMAT", result)
                continue
            is_within_limit = result["staleness_bound_ms"] <= request.get("max_staleness_ms", BUDGET_MS)
            self.require(is_within_limit if result["status"] == "FRESH" else request.get("on_stale") == "mark",
                         "FALSELY_FRESH", request, result)
            self.require(all(result[name] == value for name, value in read.items())
                         and result["features"]["version_tag"] == result["version"], "WRONG_VERSION", read, result)
            if read["key"] in self.bulk_features:
                self.add_bulk_answer(record, result)
                continue
            self.get_key(read["view"].removeprefix(get_view_name("")), read["key"]).answers.append(Answer(
                result, record["sent"], record["received"], record["client"], record["node"], consistency == "latest",
                request["session_token"]))

    def add_bulk_answer(self, record: Record, result: Record) -> None:
        """Checks a key whose events were all acknowledged before the first read, unless the bound reaches back that far."""
        self.load_start = min(self.load_start, record["sent"])
        if record["sent"] - result["staleness_bound_ms"] > self.load_start:
            self.counts["answers for bulk keys"] += 1
            self.check_values(BULK_STREAM, self.bulk_features[result["key"]], result)

    def check_contents(self, key: Key, answer: Answer) -> None:
        """Decodes the answer's set of events, and recomputes the features that do not depend on log order."""
        features = answer.result["features"]
        for stream in get_streams(key.entity):
            mask = features[f"{stream}_mask"]
            answer.mask |= mask
            self.require(all(features[f"{stream}_mask_copy_{index}"] == mask for index in range(MASK_COPY_COUNT)),
                         "GROUPS_DIFFER", answer)
            events = [event for event in key.events if event.bit & mask and event.stream == stream and event.valid]
            self.require(features[f"{stream}_count"] == mask.bit_count(), "DOUBLE_COUNT", answer)
            self.require(sum(event.bit for event in events if event.sent < answer.received) == mask, "UNSENT_EVENT", answer)
            start = answer.result["evaluated_at"] - WINDOW_MS + 1
            self.require(features[f"{stream}_recent"] == sum(event.bit for event in events if event.event_time >= start),
                         "WRONG_WINDOW", answer)
            if mask not in key.expected_by_mask:
                key.expected_by_mask[mask] = compute_features(event.body for event in events)
            labels = {event.serial: event.body["label"] for event in events}
            newest_labels = [labels.get(serial) for serial in features[f"{stream}_newest"]]
            self.check_values(stream, key.expected_by_mask[mask] | {"newest_labels": newest_labels}, answer.result)
            for event in events:
                event.first_seen = min(event.first_seen, answer.received)

    def check_prefix(self, key: Key) -> dict[int, int]:
        """Checks that the answers form one chain. Returns the least answer offset that includes each bit."""
        answers = sorted(key.answers, key=lambda answer: answer.result["offset"])
        for lower, higher in itertools.pairwise(answers):
            is_same_offset = lower.result["offset"] == higher.result["offset"]
            self.require(lower.mask == higher.mask if is_same_offset else not lower.mask & ~higher.mask,
                         "NOT_A_PREFIX", lower, higher)
        return {event.bit: next((answer.result["offset"] for answer in answers if answer.mask & event.bit), -1)
                for event in key.events}

    def check_ordered_values(self, key: Key, answer: Answer, first_offsets: dict[int, int]) -> None:
        """Checks `first`, `last` and `last_n`. Tied events may be in either order if the record does not fix one."""
        features = answer.result["features"]
        for stream in get_streams(key.entity):
            events = {event.serial: event for event in key.events if event.bit & answer.mask and event.stream == stream}
            live_events = [event for event in events.values() if event.origin != "backfill"]

            def is_before(left: Event, right: Event) -> bool:
                (left_min, left_max), (right_min, _) = self.get_order_range(left), self.get_order_range(right)
                if left_min < left.event_time or right_min < right.event_time:
                    # A backfill row follows the newest live event with a lower event time.
                    if left.origin == "backfill":
                        return all(is_before(live, right) for live in live_events if live.event_time < left.event_time)
                    if right.origin == "backfill":
                        return any(live is left or is_before(left, live)
                                   for live in live_events if live.event_time < right.event_time)
                    if left_max == right_min and left.offset is not None and right.offset is not None:
                        return left.offset < right.offset
                    return left_max < right_min
                left_rank, right_rank = ((e.event_time, e.origin != "backfill") for e in (left, right))
                if left_rank != right_rank:
                    return left_rank < right_rank
                if left.offset is not None and right.offset is not None:
                    return left.offset < right.offset
                return first_offsets[left.bit] < first_offsets[right.bit] or bool(left.bit & right.earlier_mask)

            newest, first = features[f"{stream}_newest"], features[f"{stream}_first"]
            is_valid = (len(newest) == min(NEWEST_COUNT, len(events)) and features[f"{stream}_last"] == next(iter(newest), None)
                        and (first in events if events else first is None))
            if is_valid and events:
                is_valid = not any(is_before(other, events[first]) for other in events.values())
            for serial in newest:
                event = events.pop(serial, None)
                is_valid = is_valid and event is not None and not any(is_before(event, other) for other in events.values())
            self.require(is_valid, "WRONG_ORDERED_VALUE", stream, answer)

    def assign_capped_order_ranges(self, key: Key) -> None:
        """Orders each future-dated event at its source time, or at the latest time of the key's earlier events that are not future-dated.

        The range is a single time unless the record leaves open whether such an event is earlier, or future-dated.
        """
        accepted = sorted(((event.offset, event.source_time, event) for event in key.events
                           if event.offset is not None and event.source_time is not None), key=lambda entry: entry[0])
        for offset, source_time, event in accepted:
            if event.event_time < source_time + MAX_ORDER_LEAD_MS:
                continue
            min_time = max_time = source_time
            # Each answer is a prefix of the log, so it orders the events that it has before all others.
            earlier_mask, possibly_earlier_mask = event.earlier_mask, ~event.bit
            for answer in key.answers:
                if answer.mask & event.bit:
                    possibly_earlier_mask &= answer.mask
                else:
                    earlier_mask |= answer.mask
            for other in key.events:
                is_later = (other.earlier_mask & event.bit or not other.bit & possibly_earlier_mask
                            or (other.offset is not None and other.offset > offset))
                if is_later or not other.valid or other.origin == "backfill" or other.event_time >= source_time + MAX_ORDER_LEAD_MS:
                    continue
                other_min_time, other_max_time = self.get_order_range(other)
                if other_max_time < other.event_time:
                    continue
                max_time = max(max_time, other.event_time)
                is_earlier = earlier_mask & other.bit or other.offset_limit < offset
                if is_earlier and other_min_time == other.event_time:
                    min_time = max(min_time, other.event_time)
            event.capped_order_range = min_time, max_time
            self.counts[f"future-dated events with {'an exact' if min_time == max_time else 'a bounded'} order time"] += 1

    def get_order_range(self, event: Event) -> tuple[float, float]:
        """Returns the limits of the time that orders an event."""
        if event.source_time is not None:
            return event.capped_order_range or (event.event_time, event.event_time)
        min_acceptance = event.sent + self.epoch_offset_ms - self.clock_error_ms
        if event.origin == "backfill" or event.event_time < min_acceptance + MAX_ORDER_LEAD_MS:
            return event.event_time, event.event_time
        # An event that was further ahead is ordered at its acceptance, or after an earlier event that was less far ahead.
        max_acceptance = event.acknowledged + self.epoch_offset_ms + self.clock_error_ms
        return min_acceptance, min(event.event_time, max_acceptance + MAX_ORDER_LEAD_MS)

    def check_membership(self, key: Key, answer: Answer) -> None:
        offset, covered = answer.result["offset"], answer.sent - answer.result["staleness_bound_ms"]
        missing = [event for event in key.events if not event.bit & answer.mask]
        included = [event for event in key.events if event.bit & answer.mask]
        # An event that another answer has shown was accepted before that answer arrived.
        too_old = [e for e in missing if e.acknowledged < math.inf and min(e.acknowledged, e.first_seen) < covered]
        self.require(not too_old, "FALSE_BOUND", too_old, answer)
        earlier = [event for event in missing if event.acknowledged < answer.sent]
        self.counts["answers that lack an acknowledged event, within their bound"] += bool(earlier and not too_old)
        if answer.is_latest:
            self.require(not earlier, "LOST_WRITE", earlier, answer)
        if answer.has_token:
            self.require(all(event.session != answer.client for event in earlier), "OWN_WRITE_MISSING", earlier, answer)
        self.require(all(event.offset_limit > offset for event in missing)
                     and all(event.offset is None or event.offset <= offset for event in included), "WRONG_OFFSET", answer)
        self.require(not any(event.earlier_mask & ~answer.mask for event in included), "WRITE_ORDER", answer)

    def check_key(self, name: str, key: Key) -> None:
        for event in key.events:
            event.earlier_mask |= sum(other.bit for other in key.events if other.acknowledged < event.sent)
        for answer in key.answers:
            self.check_contents(key, answer)
        self.assign_capped_order_ranges(key)
        first_offsets = self.check_prefix(key)
        previous_by_client: dict[str, Answer] = {}
        highest_latest_offset = -1
        completed = sorted((answer for answer in key.answers if answer.is_latest), key=lambda answer: -answer.received)
        for answer in sorted(key.answers, key=lambda answer: answer.sent):
            self.check_membership(key, answer)
            self.check_ordered_values(key, answer, first_offsets)
            previous = previous_by_client.get(answer.client, answer)
            if answer.client:
                self.require(previous.result["offset"] <= answer.result["offset"], "BACKWARD_READ", previous, answer)
                previous_by_client[answer.client] = answer
            while completed and completed[-1].received < answer.sent:
                highest_latest_offset = max(highest_latest_offset, completed.pop().result["offset"])
            if answer.is_latest:
                self.require(highest_latest_offset <= answer.result["offset"], "BACKWARD_LATEST_READ", answer)
        if key.events:
            self.require({a.node for a in key.answers if a.client == "read-back"} == self.nodes, "UNREADABLE", name)

    def check_records(self, records: Iterable[Record]) -> None:
        handlers = {"event": self.add_event, "write": self.add_write, "kafka": self.add_kafka_result,
                    "backfill": self.add_backfill, "read": self.add_read, "role_probe": self.add_role_probe,
                    "bulk_key": self.add_bulk_key, "read_back": self.add_read_back, "rejected": self.add_rejected_records,
                    "schema_change": self.schema_checker.add_change, "profile_write": self.schema_checker.add_write,
                    "profile_read": self.schema_checker.reads.append}
        for record in records:
            if record["kind"] == "command":
                command = record["path"].split("/")[-1].strip("0123456789") or "drop"
                self.counts[f"commands {command} {record['http_status']}"] += 1
            elif record["kind"] == "recorder_error":
                self.require(False, "INCOMPLETE_RECORD", record)
            else:
                handlers[record["kind"]](record)
        self.require(bool(self.nodes and self.events), "INCOMPLETE_RECORD", "the record has no reads or no events")
        for event_id in self.acknowledged_invalid_ids:
            self.require(event_id in self.stored_invalid_ids, "LOST_INVALID_RECORD", event_id)
        self.schema_checker.check_reads()
        self.counts["keys"] = len(self.keys)
        for (_, name), key in self.keys.items():
            self.check_key(name, key)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--clock-error-ms", type=float, default=250, help="the wall clocks' error, for source_time")
    arguments = parser.parse_args()
    # The record's objects all live until the end, and searching them for cycles takes much of the time.
    gc.disable()
    checker = Checker(arguments.clock_error_ms)
    checker.check_records(read_records(arguments.record))
    print(json.dumps(checker.counts, sort_keys=True))
    for kind, details in checker.violations.items():
        print(f"{kind}: {len(details)} violations", *(detail[:1500] for detail in details[:3]), sep="\n  ")
    print(f"violation count: {sum(map(len, checker.violations.values()))}")
    return 1 if checker.violations else 0


if __name__ == "__main__":
    sys.exit(main())
