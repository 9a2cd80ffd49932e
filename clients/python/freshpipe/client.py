"""Reads and writes with a session, failover and resends."""

import json
import math
import os
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Literal
from urllib.parse import quote, urlencode

from .results import Context, KeyRead, ReadResult, ReadStatus, WriteResult, WriteStatus
from .transport import NodeConnection, NodeError, Reply, RequestError

STALENESS_BUDGET_MS = 2000

_MAX_READ_ATTEMPTS = 3
_MAX_HEDGE_DELAY_S = 0.05
_LIVENESS_TIMEOUT_S = 0.5
# The rest of an attempt's time is for the round trip, so that a refusal arrives with its cause.
_NODE_TIMEOUT_FRACTION = 0.9
# A node reports UNKNOWN after 5 s.
_WRITE_ATTEMPT_TIMEOUT_S = 7.0
_MIN_BACKOFF_S = 0.02
_MAX_BACKOFF_S = 1.0
_CONNECT_ERRORS = (ConnectionRefusedError, socket.gaierror, ssl.SSLCertVerificationError)


@dataclass(frozen=True)
class _Answer:
    """One node's reply to a read."""

    node: NodeConnection
    sent_at: float
    reply: Reply


class Client:
    """One session with a cluster.

    Calls from several threads run one at a time, because session tokens cannot be merged. Use one
    client for each thread to run them in parallel.
    """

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
            ssl_context = ssl.create_default_context(cafile=os.fspath(ca_file))
        self._nodes = [NodeConnection(url, auth_token, ssl_context) for url in url_list]
        self._session_token = session_token
        self._locks_by_process_id: dict[int, threading.Lock] = {}

    def __enter__(self) -> "Client":  # noqa: PYI034 (typing.Self needs Python 3.11)
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def session_token(self) -> str | None:
        """Covers every write and read of this client so far."""
        return self._session_token

    def close(self) -> None:
        with self._get_lock():
            for node in self._nodes:
                node.close()

    def write_events(
        self, stream: str, events: Iterable[Mapping[str, object]], *, timeout_ms: int = 30_000
    ) -> list[WriteResult]:
        """Writes `events` in order, and resends those that are UNKNOWN until `timeout_ms`."""
        _check_timeout(timeout_ms)
        encoded = [json.dumps(dict(e), allow_nan=False, default=_encode_datetime) for e in events]
        results = [WriteResult(WriteStatus.UNKNOWN, error="not sent")] * len(encoded)
        pending = list(range(len(encoded)))
        errors: dict[NodeConnection, NodeError] = {}
        backoff_s = _MIN_BACKOFF_S
        has_ambiguous_attempt = False
        with self._get_lock():
            deadline = time.monotonic() + timeout_ms / 1000
            while pending and (remaining_s := deadline - time.monotonic()) > 0:
                is_sent = True
                try:
                    attempt = self._send_events(stream, [encoded[i] for i in pending], remaining_s)
                except NodeError as error:
                    errors[self._nodes[0]] = error
                    _check_certificates(errors.values(), len(self._nodes))
                    attempt = [WriteResult(WriteStatus.UNKNOWN, error=str(error))] * len(pending)
                    is_sent = not isinstance(error.__cause__, _CONNECT_ERRORS)
                except RequestError as error:
                    if not has_ambiguous_attempt:
                        raise
                    attempt = [WriteResult(WriteStatus.REJECTED, error=str(error))] * len(pending)
                for index, result in zip(pending, attempt, strict=True):
                    results[index] = _classify_resend(result) if has_ambiguous_attempt else result
                has_ambiguous_attempt |= is_sent
                pending = [
                    index
                    for index, result in zip(pending, attempt, strict=True)
                    if result.status is WriteStatus.UNKNOWN
                ]
                if pending:
                    self._select_next_node()
                    time.sleep(max(0, min(backoff_s, deadline - time.monotonic())))
                    backoff_s = min(backoff_s * 2, _MAX_BACKOFF_S)
        return results

    def read_context(
        self,
        reads: Sequence[KeyRead],
        *,
        max_staleness_ms: int = STALENESS_BUDGET_MS,
        on_stale: Literal["refuse", "mark"] = "refuse",
        consistency: Literal["latest", "session"] | None = None,
        timeout_ms: int = 1000,
    ) -> Context:
        """Reads one decision's context. Each bound includes the round trip.

        If a node is slow or its answer is not fresh, up to two more nodes are asked within
        `timeout_ms`. A cluster failure gives REFUSED results; a bad request raises RequestError.
        """
        _check_timeout(timeout_ms)
        if not reads:
            raise ValueError("reads is empty, expected at least one KeyRead")
        request = {
            "reads": [_omit_none(vars(read)) for read in reads],
            "max_staleness_ms": max_staleness_ms,
            "on_stale": on_stale,
            "consistency": consistency,
        }

        def classify_answer(answer: _Answer) -> Context:
            elapsed_ms = math.ceil((time.monotonic() - answer.sent_at) * 1000)
            # The bounds already include the time that the node waited for its slowest key.
            elapsed_ms = max(0, elapsed_ms - answer.reply.get("waited_ms", 0))
            return Context(
                tuple(
                    _classify_freshness(result, elapsed_ms, max_staleness_ms, on_stale)
                    for result in answer.reply["results"]
                )
            )

        with self._get_lock():
            answers = self._collect_answers(request, reads, timeout_ms / 1000, classify_answer)
            # Earlier answers have aged meanwhile, so all are classified again.
            best = min(answers, key=lambda answer: _rank_answer(answer, classify_answer(answer)))
            self._nodes.remove(best.node)
            self._nodes.insert(0, best.node)
            self._session_token = best.reply.get("session_token") or self._session_token
            context = classify_answer(best)
            if context.status is not ReadStatus.FRESH:
                self._nodes = self._nodes[_MAX_READ_ATTEMPTS:] + self._nodes[:_MAX_READ_ATTEMPTS]
            return context

    def _get_lock(self) -> threading.Lock:
        """Returns this process's lock. No thread would release one that was held at a fork."""
        return self._locks_by_process_id.setdefault(os.getpid(), threading.Lock())

    def _collect_answers(
        self,
        request: Mapping[str, object],
        reads: Sequence[KeyRead],
        timeout_s: float,
        classify_answer: Callable[[_Answer], Context],
    ) -> list[_Answer]:
        """Hedges a read until one answer is fresh. Every attempt may last until the deadline."""
        deadline = time.monotonic() + timeout_s
        untried_nodes = self._nodes[:_MAX_READ_ATTEMPTS]
        hedge_delay_s = min(_MAX_HEDGE_DELAY_S, timeout_s / len(untried_nodes))
        attempts: dict[Future[Reply], tuple[NodeConnection, float]] = {}
        answers: list[_Answer] = []
        errors: list[NodeError] = []
        remaining_s = timeout_s
        try:
            while (untried_nodes or attempts) and remaining_s > 0:
                if untried_nodes:
                    node, sent_at = untried_nodes.pop(0), time.monotonic()
                    body = self._encode_reads(request, remaining_s)
                    future = node.start_post("/v1/context", body, len(reads), remaining_s)
                    attempts[future] = node, sent_at
                wait_s = min(hedge_delay_s, remaining_s) if untried_nodes else remaining_s
                for future in wait(attempts, wait_s, FIRST_COMPLETED).done:
                    try:
                        reply = future.result()
                    except NodeError as error:
                        errors.append(error)
                        reply = _create_refusal(reads, str(error))
                    answers.append(_Answer(*attempts.pop(future), reply))
                    if classify_answer(answers[-1]).status is ReadStatus.FRESH:
                        return answers
                remaining_s = deadline - time.monotonic()
        finally:
            for future in attempts:
                future.cancel()
        _check_certificates(errors, len(answers) + len(attempts))
        refusal = _create_refusal(reads, f"no node answered within {timeout_s * 1000:.0f} ms")
        return answers + [_Answer(*attempt, refusal) for attempt in attempts.values()]

    def _encode_reads(self, request: Mapping[str, object], timeout_s: float) -> bytes:
        node_timeout_ms = math.ceil(timeout_s * 1000 * _NODE_TIMEOUT_FRACTION)
        body = {**request, "timeout_ms": node_timeout_ms, "session_token": self._session_token}
        return json.dumps(_omit_none(body)).encode()

    def _send_events(self, stream: str, events: list[str], remaining_s: float) -> list[WriteResult]:
        path = f"/v1/streams/{quote(stream, safe='')}/events"
        if self._session_token:
            path += "?" + urlencode({"session_token": self._session_token})
        timeout_s = min(remaining_s, _WRITE_ATTEMPT_TIMEOUT_S)
        node = self._nodes[0]
        body = f"[{','.join(events)}]".encode()
        future = node.start_post(path, body, len(events), timeout_s, is_write=True)
        try:
            # Hedging a slow write would add to an overload, so only an unresponsive node is left.
            while not wait([future], _LIVENESS_TIMEOUT_S).done and len(self._nodes) > 1:
                node.check_liveness(_LIVENESS_TIMEOUT_S)
            reply = future.result()
        finally:
            future.cancel()
        self._session_token = reply.get("session_token") or self._session_token
        return [
            WriteResult(
                WriteStatus(result["status"]),
                result.get("source_time"),
                result.get("offsets", {}),
                result.get("error"),
                result.get("conflict", False),
            )
            for result in reply["results"]
        ]

    def _select_next_node(self) -> None:
        self._nodes.append(self._nodes.pop(0))


def _classify_freshness(
    result: Mapping[str, Any], elapsed_ms: int, max_staleness_ms: int, on_stale: str
) -> ReadResult:
    """Adds `elapsed_ms` to the node's bound, and lowers the status if that exceeds the limit."""
    status = ReadStatus(result["status"])
    error = result.get("error") or result.get("warning")
    bound_ms = result.get("staleness_bound_ms")
    if bound_ms is not None:
        bound_ms += elapsed_ms
    if status is not ReadStatus.REFUSED and bound_ms is None:
        status, error = ReadStatus.REFUSED, "the answer has no staleness bound"
    elif status is ReadStatus.FRESH and bound_ms is not None and bound_ms > max_staleness_ms:
        status = ReadStatus.STALE if on_stale == "mark" else ReadStatus.REFUSED
        error = (
            f"the bound of {bound_ms} ms, with {elapsed_ms} ms in transit,"
            f" exceeds max_staleness_ms={max_staleness_ms}"
        )
    served: Mapping[str, Any] = {} if status is ReadStatus.REFUSED else result
    return ReadResult(
        view=result["view"],
        key=result["key"],
        status=status,
        staleness_bound_ms=bound_ms,
        version=result.get("version"),
        evaluated_at=served.get("evaluated_at"),
        offset=served.get("offset"),
        features=served.get("features", {}),
        feature_errors=served.get("feature_errors", {}),
        incomplete_features=tuple(served.get("incomplete_features", ())),
        error=error,
    )


def _classify_resend(result: WriteResult) -> WriteResult:
    """REJECTED means never applied, which a resend cannot show."""
    if result.status is not WriteStatus.REJECTED:
        return result
    error = f"an earlier attempt may be applied, and its resend was rejected: {result.error}"
    return WriteResult(WriteStatus.UNKNOWN, error=error)


def _create_refusal(reads: Sequence[KeyRead], error: str) -> Reply:
    return {"results": [{**vars(read), "status": "REFUSED", "error": error} for read in reads]}


def _check_certificates(errors: Iterable[NodeError], node_count: int) -> None:
    """Raises the verification error if all `node_count` nodes had one, since no retry can help."""
    causes = [e.__cause__ for e in errors if isinstance(e.__cause__, ssl.SSLCertVerificationError)]
    if len(causes) == node_count:
        raise causes[0]


def _rank_answer(answer: _Answer, context: Context) -> tuple[int, int, float, bool]:
    """Ranks a node's refusal, which has a token, before the client's own for a silent node."""
    bound_ms = context.staleness_bound_ms
    return (
        list(ReadStatus).index(context.status),
        sum(result.status is not ReadStatus.FRESH for result in context.results),
        math.inf if bound_ms is None else bound_ms,
        "session_token" not in answer.reply,
    )


def _check_timeout(timeout_ms: int) -> None:
    if timeout_ms <= 0:
        raise ValueError(f"timeout_ms is {timeout_ms}, expected a positive value")


def _omit_none(properties: Mapping[str, object]) -> dict[str, object]:
    return {name: value for name, value in properties.items() if value is not None}


def _encode_datetime(value: object) -> str:
    if isinstance(value, datetime) and value.utcoffset() is not None:
        return value.isoformat(timespec="milliseconds")
    raise TypeError(
        f"cannot encode {value!r}; expected a JSON value or a datetime with a time zone"
    )
