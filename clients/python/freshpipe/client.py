"""Reads and writes with a session, failover and resends."""

import json
import math
import os
import ssl
import threading
import time
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from typing import Any, Literal
from urllib.parse import quote, urlencode

from .results import Context, KeyRead, ReadResult, ReadStatus, WriteResult, WriteStatus
from .transport import NodeConnection, NodeError

STALENESS_BUDGET_MS = 2000

_MAX_READ_ATTEMPTS = 3
# The rest of an attempt's time is for the round trip, so that a refusal arrives with its cause.
_NODE_TIMEOUT_FRACTION = 0.8
# A node reports UNKNOWN after 5 s.
_WRITE_ATTEMPT_TIMEOUT_S = 7.0
_MIN_BACKOFF_S = 0.02
_MAX_BACKOFF_S = 1.0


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
        self._lock = threading.Lock()

    def __enter__(self) -> "Client":  # noqa: PYI034 (typing.Self needs Python 3.11)
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def session_token(self) -> str | None:
        """Covers every write and read of this client so far."""
        return self._session_token

    def close(self) -> None:
        with self._lock:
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
        backoff_s = _MIN_BACKOFF_S
        with self._lock:
            deadline = time.monotonic() + timeout_ms / 1000
            while pending and (remaining_s := deadline - time.monotonic()) > 0:
                attempt = self._send_events(stream, [encoded[i] for i in pending], remaining_s)
                for index, result in zip(pending, attempt, strict=True):
                    results[index] = result
                pending = [i for i in pending if results[i].status is WriteStatus.UNKNOWN]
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

        If a node's answer is not fresh, up to two more nodes are asked within `timeout_ms`. A
        cluster failure gives REFUSED results; only a bad request raises RequestError.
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
        with self._lock:
            deadline = time.monotonic() + timeout_ms / 1000
            answers: list[tuple[list[dict[str, Any]], float]] = []

            def judge_answer(answer: tuple[list[dict[str, Any]], float]) -> Context:
                results, sent_at = answer
                elapsed_ms = math.ceil((time.monotonic() - sent_at) * 1000)
                return Context(
                    tuple(_classify_freshness(r, elapsed_ms, max_staleness_ms, on_stale) for r in results)
                )

            for attempts_left in range(min(len(self._nodes), _MAX_READ_ATTEMPTS), 0, -1):
                sent_at = time.monotonic()
                if answers and sent_at >= deadline:
                    break
                timeout_s = max(deadline - sent_at, 0.001) / attempts_left
                answers.append((self._send_reads(request, reads, timeout_s), sent_at))
                context = judge_answer(answers[-1])
                if context.status is ReadStatus.FRESH:
                    return context
                self._select_next_node()
            # Earlier answers have aged meanwhile, so all are judged again.
            return min(map(judge_answer, answers), key=_rank_context)

    def _send_events(self, stream: str, events: list[str], remaining_s: float) -> list[WriteResult]:
        path = f"/v1/streams/{quote(stream, safe='')}/events"
        if self._session_token:
            path += "?" + urlencode({"session_token": self._session_token})
        timeout_s = min(remaining_s, _WRITE_ATTEMPT_TIMEOUT_S)
        try:
            results = self._post_json(path, f"[{','.join(events)}]", len(events), timeout_s)
        except NodeError as error:
            return [WriteResult(WriteStatus.UNKNOWN, error=str(error))] * len(events)
        return [
            WriteResult(
                WriteStatus(r["status"]), r.get("source_time"), r.get("offsets", {}), r.get("error")
            )
            for r in results
        ]

    def _send_reads(
        self, request: Mapping[str, object], reads: Sequence[KeyRead], timeout_s: float
    ) -> list[dict[str, Any]]:
        node_timeout_ms = math.ceil(timeout_s * 1000 * _NODE_TIMEOUT_FRACTION)
        body = {**request, "timeout_ms": node_timeout_ms, "session_token": self._session_token}
        try:
            return self._post_json(
                "/v1/context", json.dumps(_omit_none(body)), len(reads), timeout_s
            )
        except NodeError as error:
            return [{**vars(read), "status": "REFUSED", "error": str(error)} for read in reads]

    def _post_json(
        self, path: str, body: str, result_count: int, timeout_s: float
    ) -> list[dict[str, Any]]:
        reply = self._nodes[0].post_json(path, body.encode(), result_count, timeout_s)
        self._session_token = reply.get("session_token") or self._session_token
        return list(reply["results"])

    def _select_next_node(self) -> None:
        self._nodes.append(self._nodes.pop(0))


def _classify_freshness(
    result: Mapping[str, Any], elapsed_ms: int, max_staleness_ms: int, on_stale: str
) -> ReadResult:
    """Adds `elapsed_ms` to the node's bound, and lowers the status if that exceeds the limit."""
    status = ReadStatus(result["status"])
    error = result.get("error")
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
        error=error,
    )


def _rank_context(context: Context) -> tuple[int, float]:
    bound_ms = context.staleness_bound_ms
    return list(ReadStatus).index(context.status), math.inf if bound_ms is None else bound_ms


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
