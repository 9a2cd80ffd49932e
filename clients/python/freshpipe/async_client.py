"""Reads and writes with a session, failover and resends."""

import asyncio
import os
import ssl
import time
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from http import HTTPStatus
from pathlib import Path
from typing import Any, Literal
from urllib.parse import quote, urlencode

from .admission import CallAdmission
from .answers import (
    Answer,
    classify_resend,
    create_refusal,
    merge_write_results,
    parse_explanation,
    parse_write_result,
)
from .encoding import encode_event, encode_json, list_events
from .hedging import HedgedRequests, is_silent
from .keys import normalize_key
from .ordering import Call, DeliveryOrder
from .results import (
    Context,
    EventWrite,
    Explanation,
    KeyRead,
    KeySource,
    ReadResult,
    ReadStatus,
    WriteResult,
    WriteStatus,
)
from .session import Session, Snapshot, list_pending_results
from .transport import (
    ConnectError,
    NodeConnections,
    NodeError,
    RequestError,
    check_certificates,
)

STALENESS_BUDGET_MS = 2000

_MAX_READ_ATTEMPTS = 3
_LIVENESS_DELAY_S = 0.25
_LIVENESS_TIMEOUT_S = 0.5
# A node reports UNKNOWN after 5 s.
_WRITE_ATTEMPT_TIMEOUT_S = 7.0
_MIN_BACKOFF_S = 0.02
_MAX_BACKOFF_S = 1.0
_MAX_BATCH_BYTES = 256 * 1024
# Concurrent decisions run between the slices of a large write.
_EVENTS_PER_SLICE = 256
# A node recognizes a resend of rows for 2 minutes.
_MAX_ROW_TIMEOUT_MS = 110_000


@dataclass(frozen=True)
class _WriteRoute:
    """Where a batch goes. Rows have no ids, so a node numbers them under the batch's `write_id`."""

    path: str
    has_rows: bool = False
    method: str = "POST"
    parameters: Mapping[str, object] = field(default_factory=dict)

    def assign_write_id(self) -> "_WriteRoute":
        write_id = {"write_id": uuid.uuid4().hex[-16:]} if self.has_rows else {}
        return replace(self, parameters={**self.parameters, **write_id})


class AsyncClient:
    """One session with a cluster, for the tasks of one event loop. Calls run concurrently."""

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        session_token: str | None = None,
        auth_token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        url_list = [urls] if isinstance(urls, str) else urls
        if not url_list:
            raise ValueError("urls is empty, expected at least one node's URL")
        if ca_file is not None:
            if ssl_context is not None:
                raise ValueError("ca_file and ssl_context are both set, expected at most one")
            if b"# revoked: " in Path(ca_file).read_bytes():
                raise ValueError(
                    f"the authority in {ca_file} has revoked nodes;"
                    " run 'freshpipe init revoke-node' again, and use the new ca.pem"
                )
            ssl_context = ssl.create_default_context(cafile=os.fspath(ca_file))
        self._nodes = [NodeConnections(url, auth_token, ssl_context) for url in url_list]
        self._session = Session(session_token)
        self._order = DeliveryOrder()
        self._admission = CallAdmission()
        self._requests = HedgedRequests()

    async def __aenter__(self) -> "AsyncClient":  # noqa: PYI034 (typing.Self needs Python 3.11)
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    @property
    def session_token(self) -> str | None:
        """Covers every write and read of this client so far."""
        return self._session.token

    async def close(self) -> None:
        await self._requests.close()
        for node in self._nodes:
            node.close()

    async def write_events(
        self, stream: str, events: Iterable[Any], *, timeout_ms: int = 30_000
    ) -> list[WriteResult]:
        """Writes `events`, which are mappings or a DataFrame's rows, in order.

        It resends those that are UNKNOWN, for `timeout_ms` for each batch.
        """
        _check_timeout(timeout_ms)
        route = _WriteRoute(f"/v1/streams/{quote(stream, safe='')}/events")
        return await self._write_objects(route, events, timeout_ms)

    async def write_rows(
        self, table: str, rows: Iterable[Any], *, timeout_ms: int = 30_000
    ) -> list[WriteResult]:
        """Replaces whole rows, which are mappings or a DataFrame's rows, in order.

        It resends a batch for `timeout_ms`, which never restores an earlier row.
        """
        _check_row_timeout(timeout_ms)
        route = _WriteRoute(f"/v1/tables/{quote(table, safe='')}/rows", has_rows=True)
        return await self._write_objects(route, rows, timeout_ms)

    async def delete_row(
        self, table: str, key: str | int, *, version: int | None = None, timeout_ms: int = 30_000
    ) -> WriteResult:
        """Deletes a row. A table with a `version_field` needs the deletion's `version`."""
        _check_row_timeout(timeout_ms)
        path = f"/v1/tables/{quote(table, safe='')}/rows/{quote(str(key), safe='')}"
        parameters = _omit_none({"version": version})
        route = _WriteRoute(path, has_rows=True, method="DELETE", parameters=parameters)
        return (await self._write_batch(route, {0: ""}, timeout_ms / 1000))[0]

    async def _write_objects(
        self, route: _WriteRoute, events: Iterable[Any], timeout_ms: int
    ) -> list[WriteResult]:
        results: dict[int, WriteResult] = {}
        encoded_events: dict[int, str] = {}
        unsent = WriteResult(WriteStatus.UNKNOWN, error="not sent, since an earlier event is UNKNOWN")
        for index, event in enumerate(list_events(events)):
            try:
                encoded_events[index] = encode_event(event)
                results[index] = unsent
            except ValueError as error:
                results[index] = WriteResult(WriteStatus.REJECTED, error=str(error))
            if index % _EVENTS_PER_SLICE == _EVENTS_PER_SLICE - 1:
                await asyncio.sleep(0)
        for batch_index, batch in enumerate(_split_batches(encoded_events)):
            try:
                results |= await self._write_batch(route, batch, timeout_ms / 1000)
            except RequestError as error:
                if batch_index == 0 and error.status_code != HTTPStatus.REQUEST_ENTITY_TOO_LARGE:
                    raise
                results |= dict.fromkeys(batch, WriteResult(WriteStatus.REJECTED, error=str(error)))
            if any(results[index].status is WriteStatus.UNKNOWN for index in batch):
                break
        return list(results.values())

    async def read_context(
        self,
        reads: Sequence[KeyRead],
        *,
        write: EventWrite | None = None,
        request: Mapping[str, object] | None = None,
        max_staleness_ms: int = STALENESS_BUDGET_MS,
        on_stale: Literal["refuse", "mark"] = "refuse",
        consistency: Literal["latest", "session"] | None = None,
        fallback: Literal["latest", "session"] | None = None,
        timeout_ms: int = 1000,
    ) -> Context:
        """Reads one decision's context, with `write` the one just before that event.

        If a node is slow or its answer is not fresh, up to two more nodes are asked within
        `timeout_ms`. A cluster failure gives REFUSED results; a bad request raises RequestError.
        """
        _check_timeout(timeout_ms)
        if not reads:
            raise ValueError("reads is empty, expected at least one KeyRead")
        body: dict[str, Any] = {
            "write": None if write is None else {**vars(write), "event": dict(write.event)},
            "reads": [_describe_read(read) for read in reads],
            "request": request,
            "max_staleness_ms": max_staleness_ms,
            "on_stale": on_stale,
            "consistency": consistency,
            "fallback": fallback,
        }
        body = _omit_none(body)
        deadline = time.monotonic() + timeout_ms / 1000
        async with self._admission.admit_call(timeout_ms / 1000) as is_admitted:
            if not is_admitted or time.monotonic() >= deadline:
                error = f"not sent, since the client's other calls took all {timeout_ms} ms"
                refusal = create_refusal(body, error)
                return Answer(body, self._nodes[0], time.monotonic(), refusal).create_context()
            with (
                self._session.open_read(body.get("write")) as first_send,
                self._order.open_call() as call,
            ):
                return await self._read_in_order(body, first_send, call, deadline)

    async def explain(
        self,
        result: ReadResult,
        *,
        request: Mapping[str, object] | None = None,
        timeout_ms: int = 30_000,
    ) -> Explanation:
        """Computes `result` again from history. `request` is that of its read.

        Add the fields that a decision took from its event. A feature that uses a request field which
        `request` does not name is in `incomplete_features`.

        Each node in turn gets `timeout_ms`. Raises NodeError if none of up to three answers.
        """
        _check_timeout(timeout_ms)
        if result.offset is None or result.evaluated_at is None:
            raise ValueError(f"result is {result.status.value}, and lacks offset or evaluated_at")
        names = "view", "version", "key", "offset", "evaluated_at"
        properties = {name: getattr(result, name) for name in names}
        body = encode_json(_omit_none({**properties, "request": request})).encode()
        errors: list[NodeError] = []
        for node in self._nodes[:_MAX_READ_ATTEMPTS]:
            post = node.post_request(
                "/v1/explain", body, lambda reply: "events" in reply, is_write=False
            )
            try:
                return parse_explanation(await asyncio.wait_for(post, timeout_ms / 1000))
            except asyncio.TimeoutError:
                errors.append(NodeError(f"{node.url}: no answer within {timeout_ms} ms"))
            except NodeError as error:
                errors.append(error)
        check_certificates(errors, len(errors))
        raise NodeError("; ".join(map(str, errors)))

    async def _read_in_order(
        self, body: dict[str, Any], first_send: Snapshot, call: Call, deadline: float
    ) -> Context:
        """Repeats the reads of `body` whose results would move the session backward."""
        if first_send.token is not None:
            body["session_token"] = first_send.token
        if not self._session.is_current(first_send):
            body["consistency"] = "latest"
        self._order.update_call(call, self._session.list_ordered_keys(body), {})
        answer, received = await self._send_read(body, deadline - time.monotonic())
        self._session.update_token(first_send, answer.reply)
        write = received.write
        needs_retry = write is not None and write.status is WriteStatus.UNKNOWN
        while True:
            context = self._session.replace_overtaken_results(first_send, answer, received)
            if not _list_refused_indexes(received, context):
                results = list_pending_results(answer.reply, context)
                timeout_s = _compute_order_timeout(body, context, deadline)
                if await self._order.wait_for_lower_offsets(call, results, timeout_s):
                    received = Context(answer.create_context().results, write)
                    context = self._session.replace_overtaken_results(first_send, answer, received)
            indexes = _list_refused_indexes(received, context)
            if not indexes or time.monotonic() >= deadline:
                context = Context(context.results, write)
                self._session.record_delivery(answer, context)
                return context
            if write is not None:
                # The repeat may store the event, and older results would be overtaken meanwhile.
                indexes += [i for i, result in enumerate(context.results) if not result.before_write]
            # In one decision, a key's later result is never below an earlier one.
            keys = {normalize_key(context.results[index].key) for index in indexes}
            indexes = [i for i, r in enumerate(context.results) if normalize_key(r.key) in keys]
            request = {**body, "reads": [body["reads"][i] for i in indexes], "consistency": "latest"}
            if write is not None:
                needs_retry &= not any(received.results[index].before_write for index in indexes)
                request["write"] = {**body["write"], "retry": needs_retry}
            results = list_pending_results(answer.reply, context)
            self._order.update_call(call, () if write is None else keys, results)
            repeat = await self._repeat_read(request, write, deadline)
            self._session.update_token(first_send, repeat.reply)
            answer = answer.replace_results(indexes, repeat)
            received = answer.create_context()
            write = merge_write_results(write, received.write)
            received = Context(received.results, write)

    async def _repeat_read(
        self, request: Mapping[str, Any], write: WriteResult | None, deadline: float
    ) -> Answer:
        """`write` is the result of the call's earlier requests."""
        sent_at = time.monotonic()
        try:
            answer, _ = await self._send_read(request, deadline - sent_at)
        except RequestError as error:
            # The exception means that nothing was applied.
            if write is None or write.status is WriteStatus.REJECTED:
                raise
            return Answer(request, self._nodes[0], sent_at, create_refusal(request, str(error)))
        return answer

    async def _send_read(self, body: Mapping[str, Any], timeout_s: float) -> tuple[Answer, Context]:
        self._demote_silent_nodes()
        nodes = self._nodes[:_MAX_READ_ATTEMPTS]
        untried_nodes = list(nodes)
        answer, context = await self._requests.send_request(untried_nodes, dict(body), timeout_s)
        self._nodes.sort(key=lambda node: node is not answer.node)
        # One node's stale answer does not show that another node is better.
        if context.status is not ReadStatus.FRESH and not untried_nodes:
            self._nodes.sort(key=lambda node: node in nodes)
        return answer, context

    def _demote_silent_nodes(self) -> None:
        """A call that its caller cancels before the first hedge never leaves its node by itself."""
        if is_silent(self._nodes[0]):
            self._nodes.append(self._nodes.pop(0))
            self._nodes.sort(key=is_silent)

    async def _write_batch(
        self, route: _WriteRoute, batch: Mapping[int, str], timeout_s: float
    ) -> dict[int, WriteResult]:
        route = route.assign_write_id()
        events = dict(batch)
        results: dict[int, WriteResult] = {}
        errors: dict[NodeConnections, NodeError] = {}
        backoff_s = _MIN_BACKOFF_S
        has_ambiguous_attempt = False
        deadline = time.monotonic() + timeout_s
        remaining_s = timeout_s
        self._demote_silent_nodes()
        while events and remaining_s > 0:
            node = self._nodes[0]
            is_sent = True
            sent = dict(batch if route.has_rows else events)
            try:
                attempt = await self._send_events(node, route, list(sent.values()), remaining_s)
            except NodeError as error:
                errors[node] = error
                check_certificates(errors.values(), len(self._nodes))
                attempt = [WriteResult(WriteStatus.UNKNOWN, error=str(error))] * len(sent)
                is_sent = not isinstance(error, ConnectError)
            except RequestError as error:
                if not has_ambiguous_attempt:
                    raise
                attempt = [WriteResult(WriteStatus.REJECTED, error=str(error))] * len(sent)
            for index, result in zip(sent, attempt, strict=True):
                if index not in events:
                    continue
                results[index] = classify_resend(result) if has_ambiguous_attempt else result
                if result.status is not WriteStatus.UNKNOWN:
                    del events[index]
            has_ambiguous_attempt |= is_sent
            if events:
                self._nodes.remove(node)
                self._nodes.append(node)
                await asyncio.sleep(min(backoff_s, deadline - time.monotonic()))
                backoff_s = min(backoff_s * 2, _MAX_BACKOFF_S)
            remaining_s = deadline - time.monotonic()
        return results

    async def _send_events(
        self, node: NodeConnections, route: _WriteRoute, events: list[str], remaining_s: float
    ) -> list[WriteResult]:
        snapshot = self._session.take_snapshot()
        parameters = _omit_none({**route.parameters, "session_token": snapshot.token or None})
        path = route.path + ("?" + urlencode(parameters) if parameters else "")
        timeout_s = min(remaining_s, _WRITE_ATTEMPT_TIMEOUT_S)
        deadline = time.monotonic() + timeout_s
        # In JSON Lines, an event that a node cannot parse is rejected alone.
        body = "\n".join(events).encode()
        post = node.post_json(path, body, len(events), is_write=True, method=route.method)
        task = asyncio.create_task(post)
        try:
            while True:
                wait_s = min(_LIVENESS_DELAY_S, deadline - time.monotonic())
                await asyncio.wait([task], timeout=wait_s)
                if task.done():
                    break
                if time.monotonic() >= deadline:
                    raise NodeError(f"{node.url}: no answer within {timeout_s * 1000:.0f} ms")
                # Hedging a slow write would add to an overload, so only an unresponsive node is left.
                if len(self._nodes) > 1:
                    await node.check_liveness(_LIVENESS_TIMEOUT_S)
            reply = task.result()
        finally:
            task.cancel()
        self._session.update_token(snapshot, reply)
        results = [parse_write_result(result) for result in reply["results"]]
        self._session.record_writes(results)
        return results


def _list_refused_indexes(received: Context, ordered: Context) -> list[int]:
    """Returns the indexes of the results that the session has refused."""
    pairs = enumerate(zip(received.results, ordered.results, strict=True))
    return [index for index, (first, second) in pairs if first.status is not second.status]


def _compute_order_timeout(body: Mapping[str, Any], context: Context, deadline: float) -> float:
    """Returns half of the time until `deadline`, or until a fresh result would become stale."""
    bounds_ms = (r.staleness_bound_ms or 0 for r in context.results if r.status is ReadStatus.FRESH)
    fresh_s: float = (body["max_staleness_ms"] - max(bounds_ms, default=0)) / 1000
    return min(fresh_s, deadline - time.monotonic()) / 2


def _split_batches(events: Mapping[int, str]) -> Iterator[dict[int, str]]:
    batch: dict[int, str] = {}
    byte_count = 0
    for index, event in events.items():
        if batch and byte_count + len(event) > _MAX_BATCH_BYTES:
            yield batch
            batch, byte_count = {}, 0
        batch[index] = event
        byte_count += len(event) + 1
    if batch:
        yield batch


def _describe_read(read: KeyRead) -> dict[str, object]:
    properties = _omit_none({"view": read.view, "version": read.version, "features": read.features})
    return properties if read.key is KeySource.EVENT else {**properties, "key": read.key}


def _check_timeout(timeout_ms: int) -> None:
    if timeout_ms <= 0:
        raise ValueError(f"timeout_ms is {timeout_ms}, expected a positive value")


def _check_row_timeout(timeout_ms: int) -> None:
    if not 0 < timeout_ms <= _MAX_ROW_TIMEOUT_MS:
        raise ValueError(f"timeout_ms is {timeout_ms}, expected 1 to {_MAX_ROW_TIMEOUT_MS}")


def _omit_none(properties: Mapping[str, object]) -> dict[str, object]:
    return {name: value for name, value in properties.items() if value is not None}
