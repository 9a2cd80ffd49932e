"""Keeps a client's results in order. docs/decisions.md has the rules, under "Sessions"."""

import time
from collections import OrderedDict, deque
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from typing import Any

from .answers import Answer
from .encoding import encode_json
from .keys import get_entity_key, list_possible_keys, normalize_key
from .ordering import KeyId, PendingResult
from .results import Context, ReadResult, ReadStatus, WriteResult, WriteStatus
from .transport import Reply

# A node serves a position for 2 s, so a retry continues a call that ended within that time.
_RETRY_WINDOW_S = 2.0
# Only a result from within the retry window can be above a position. The rest is a margin.
_OFFSET_RETENTION_S = 2 * _RETRY_WINDOW_S


@dataclass(frozen=True, eq=False)
class Snapshot:
    """What a session had observed at `taken_at`.

    `token_count` tokens had arrived, and `write_time` was the highest `source_time` of its writes.
    """

    token: str | None
    token_count: int
    write_time: int
    taken_at: float


class Session:
    """A token, and the recent results that it omits because calls have overlapped."""

    def __init__(self, token: str | None) -> None:
        self.token = token
        self._token_count = 0
        self._write_time = 0
        # The snapshots of the reads in progress, oldest first.
        self._open_reads: OrderedDict[Snapshot, None] = OrderedDict()
        # By event, the time of its last call and the snapshot of its first.
        self._first_sends: OrderedDict[str, tuple[float, Snapshot]] = OrderedDict()
        # Each delivered result's time and offset, and all keys in the order of those times.
        self._offsets_by_key: dict[KeyId, deque[tuple[float, int]]] = {}
        self._delivered_keys: deque[KeyId] = deque()
        # By read, its last delivered result and the time, while an earlier call is in progress.
        self._results_by_read: OrderedDict[str, tuple[float, ReadResult]] = OrderedDict()
        self._views_without_request_fields: set[str] = set()

    def take_snapshot(self) -> Snapshot:
        return Snapshot(self.token, self._token_count, self._write_time, time.monotonic())

    def is_current(self, snapshot: Snapshot) -> bool:
        return snapshot.token_count == self._token_count

    def update_token(self, sent: Snapshot, reply: Reply) -> None:
        """`reply` answers a request with the token of `sent`."""
        token = reply.get("session_token")
        if token:
            # Tokens cannot be merged. After overlapping calls, the suffix makes each partition's
            # next read a latest one, which covers both. Equal tokens do not exclude an overlap,
            # since a write to an omitted partition leaves its token unchanged.
            self.token = token if self.is_current(sent) else token.rstrip("~") + "~"
            self._token_count += 1

    def record_writes(self, results: Sequence[WriteResult]) -> None:
        self._write_time = max([self._write_time, *(each.source_time or 0 for each in results)])

    @contextmanager
    def open_read(self, write: Mapping[str, Any] | None) -> Iterator[Snapshot]:
        """Yields the snapshot of the call, or for a retry that of the event's first call."""
        first_send = current = self.take_snapshot()
        self._open_reads[current] = None
        try:
            self._discard_expired_entries(current.taken_at)
            if write is None:
                yield current
                return
            event_json = _identify_event(write)
            if write["retry"] and event_json in self._first_sends:
                _, first_send = self._first_sends[event_json]
            self._first_sends[event_json] = current.taken_at, first_send
            self._first_sends.move_to_end(event_json)
            first_sends = self._first_sends
            try:
                yield first_send
            finally:
                # After a restore, this mapping is no longer the session's.
                first_sends[event_json] = time.monotonic(), first_send
                first_sends.move_to_end(event_json)
        finally:
            del self._open_reads[current]

    def list_ordered_keys(self, request: Mapping[str, Any]) -> set[str]:
        """Returns the possible keys of the results that can take no other result's features."""
        if "write" not in request:
            return set()
        # Only a node knows which values of an event are keys.
        keys = list_possible_keys(request["write"]["event"])
        for read in request["reads"]:
            if "key" in read and read["view"] not in self._views_without_request_fields:
                keys |= list_possible_keys(get_entity_key(read["key"]))
        return keys

    def replace_overtaken_results(
        self, first_send: Snapshot, answer: Answer, context: Context
    ) -> Context:
        """Replaces each result that is below one of the session.

        It gets the features of an equal read at that offset, or else is REFUSED.
        """
        results = list(context.results)
        is_first_copy = context.write is None or context.write.status is WriteStatus.ACCEPTED
        for index, properties in enumerate(answer.reply["results"]):
            result = results[index]
            if result.offset is None:
                continue
            is_earlier_position = result.before_write and not is_first_copy
            min_offset = self._find_last_offset(properties, first_send.taken_at)
            if is_earlier_position and self._has_observed_position(first_send, properties):
                error = "the position before the event is behind the session"
                results[index] = _refuse_result(result, error)
            elif result.offset < min_offset:
                read_id = None if is_earlier_position else _identify_read(answer, index)
                results[index] = self._adopt_result(read_id, result, min_offset)
        return replace(context, results=tuple(results))

    def record_delivery(self, answer: Answer, context: Context) -> None:
        now = time.monotonic()
        if context.write is not None:
            self.record_writes([context.write])
        for index, properties in enumerate(answer.reply["results"]):
            result = context.results[index]
            if properties.get("cause") == "CLUSTER_RESTORED":
                # A retry with a token from before the restore would be refused again.
                self._first_sends = OrderedDict()
            if result.offset is None:
                continue
            for key_id in _list_key_ids(properties):
                offsets = self._offsets_by_key.setdefault(key_id, deque())
                # Two entities can have an equal key in one partition.
                same_call_offset = offsets[-1][1] if offsets and offsets[-1][0] == now else 0
                offsets.append((now, max(result.offset, same_call_offset)))
                self._delivered_keys.append(key_id)
            if properties.get("has_request_fields") is False:
                self._views_without_request_fields.add(result.view)
            elif context.write is not None:
                self._views_without_request_fields.discard(result.view)
            read_id = _identify_read(answer, index) if len(self._open_reads) > 1 else None
            if read_id is not None:
                self._results_by_read[read_id] = now, replace(result, features=dict(result.features))
                self._results_by_read.move_to_end(read_id)

    def _has_observed_position(self, first_send: Snapshot, properties: Mapping[str, Any]) -> bool:
        """Returns whether a `before_write` result omits something observed by `first_send`.

        A node makes this check only for the offsets in the token.
        """
        return 0 < properties.get("evaluated_at", 0) <= first_send.write_time or any(
            delivered_at <= first_send.taken_at and offset > properties["offset"]
            for key_id in _list_key_ids(properties)
            for delivered_at, offset in self._offsets_by_key.get(key_id, ())
        )

    def _adopt_result(self, read_id: str | None, result: ReadResult, offset: int) -> ReadResult:
        """Returns `result` with the features of an equal read at `offset`, or else a refusal."""
        _, other = self._results_by_read.get(read_id or "", (0, None))
        if other is None or (other.offset, other.version) != (offset, result.version):
            return _refuse_result(result, f"offset {result.offset} is behind the session's {offset}")
        # A higher offset covers all that the read's own answer did, so its bound holds.
        return replace(
            other,
            status=result.status,
            staleness_bound_ms=result.staleness_bound_ms,
            error=result.error,
            features=dict(other.features),
            before_write=False,
        )

    def _find_last_offset(self, properties: Mapping[str, Any], start_time: float) -> int:
        """Returns the last offset that was delivered for a result's key since `start_time`, or 0."""
        last_offset = 0
        for key_id in _list_key_ids(properties):
            offsets = self._offsets_by_key.get(key_id)
            if offsets and offsets[-1][0] >= start_time:
                last_offset = max(last_offset, offsets[-1][1])
        return last_offset

    def _discard_expired_entries(self, now: float) -> None:
        oldest_start = next(iter(self._open_reads)).taken_at
        _discard_entries_before(self._first_sends, now - _RETRY_WINDOW_S)
        _discard_entries_before(self._results_by_read, oldest_start)
        while self._delivered_keys:
            offsets = self._offsets_by_key[self._delivered_keys[0]]
            if offsets[0][0] >= oldest_start - _OFFSET_RETENTION_S:
                break
            offsets.popleft()
            key_id = self._delivered_keys.popleft()
            if not offsets:
                del self._offsets_by_key[key_id]


def list_pending_results(reply: Reply, context: Context) -> dict[KeyId, PendingResult]:
    """Returns the first result for each key, which is its lowest."""
    results: dict[KeyId, PendingResult] = {}
    for result, properties in zip(context.results, reply["results"], strict=True):
        if result.offset is not None:
            key_id = _list_key_ids(properties)[-1]
            results.setdefault(key_id, PendingResult(result.offset, result.before_write))
    return results


def _refuse_result(result: ReadResult, error: str) -> ReadResult:
    return ReadResult(
        result.view, result.key, ReadStatus.REFUSED, version=result.version, error=error
    )


def _discard_entries_before(entries: OrderedDict[str, Any], min_time: float) -> None:
    """Each value of `entries` starts with its time, and those ascend."""
    while entries and next(iter(entries.values()))[0] < min_time:
        entries.popitem(last=False)


def _list_key_ids(properties: Mapping[str, Any]) -> list[KeyId]:
    key = properties.get("key")
    # "007" and "7" may be distinct string keys, whose offsets are comparable only in one partition.
    keys = {"view": str(get_entity_key(key)), "partition": normalize_key(key)}
    return [(properties[name], keys[name]) for name in keys if name in properties]


def _identify_event(write: Mapping[str, Any]) -> str:
    """A retry may have a new `event_time`."""
    properties = {name: value for name, value in write["event"].items() if name != "event_time"}
    return encode_json([write["stream"], properties])


def _identify_read(answer: Answer, index: int) -> str | None:
    """Returns None if the result may depend on a decision's event, so that no other read is equal."""
    request, properties = answer.request, answer.reply["results"][index]
    if "write" in request and properties.get("has_request_fields") is not False:
        return None
    fields = None if "write" in request else request.get("request")
    read = properties["view"], properties.get("key"), request["reads"][index].get("features")
    return repr(read) + (encode_json(fields) if fields else "")
