"""Converts the nodes' replies to results, and ranks the replies to one decision."""

import math
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, fields, replace
from typing import Any

from .results import (
    STATUS_RANKS,
    Context,
    Explanation,
    LookupResult,
    ReadResult,
    ReadStatus,
    StoredEvent,
    WriteResult,
    WriteStatus,
)
from .transport import NodeConnections, Reply


@dataclass(frozen=True)
class Answer:
    """One node's reply to `request`."""

    request: Mapping[str, Any]
    node: NodeConnections
    sent_at: float
    reply: Reply

    def create_context(self) -> Context:
        """Classifies the results by their age now."""
        elapsed_ms = math.ceil((time.monotonic() - self.sent_at) * 1000)
        # The bounds already include the time that the node waited for its slowest key.
        elapsed_ms = max(0, elapsed_ms - self.reply.get("waited_ms", 0))
        max_staleness_ms, on_stale = self.request["max_staleness_ms"], self.request["on_stale"]
        results = tuple(
            _classify_freshness(result, elapsed_ms, max_staleness_ms, on_stale)
            for result in self.reply["results"]
        )
        write = self.reply.get("write")
        return Context(results, None if write is None else parse_write_result(write))

    def replace_results(self, indexes: Sequence[int], repeat: "Answer") -> "Answer":
        """Returns this answer with the results of `repeat`, which has the reads at `indexes`."""
        age_ms = math.ceil((repeat.sent_at - self.sent_at) * 1000)
        age_ms += repeat.reply.get("waited_ms", 0) - self.reply.get("waited_ms", 0)
        results = [
            {**result, "staleness_bound_ms": result["staleness_bound_ms"] + max(0, age_ms)}
            if "staleness_bound_ms" in result
            else result
            for result in self.reply["results"]
        ]
        for index, result in zip(indexes, repeat.reply["results"], strict=True):
            results[index] = result
        return replace(repeat, request=self.request, reply={**repeat.reply, "results": results})

    def compute_rank(self) -> tuple[float, ...]:
        """Lower is better. A node's refusal, which has a token, precedes the client's own."""
        context = self.create_context()
        bound_ms = context.staleness_bound_ms
        return (
            context.write is not None and not context.write.is_acknowledged,
            STATUS_RANKS[context.status],
            -sum(result.status is ReadStatus.FRESH for result in context.results),
            -sum(result.before_write for result in context.results),
            math.inf if bound_ms is None else bound_ms,
            "session_token" not in self.reply,
        )


def parse_write_result(result: Mapping[str, Any]) -> WriteResult:
    return WriteResult(
        WriteStatus(result["status"]),
        result.get("source_time"),
        result.get("offsets", {}),
        result.get("error"),
        result.get("conflict", False),
        {
            name: LookupResult(
                ReadStatus(lookup["status"]), lookup.get("staleness_bound_ms"), lookup.get("error")
            )
            for name, lookup in result.get("lookups", {}).items()
        },
    )


def parse_explanation(reply: Reply) -> Explanation:
    names = [field.name for field in fields(StoredEvent)]
    return Explanation(
        reply["features"],
        reply.get("feature_errors", {}),
        tuple(reply.get("incomplete_features", ())),
        tuple(StoredEvent(*(event[name] for name in names)) for event in reply["events"]),
        reply.get("has_earlier_events", False),
    )


def classify_resend(result: WriteResult) -> WriteResult:
    """REJECTED means never applied, which a resend cannot show."""
    if result.status is not WriteStatus.REJECTED:
        return result
    error = f"an earlier attempt may be applied, and its resend was rejected: {result.error}"
    return WriteResult(WriteStatus.UNKNOWN, error=error)


def merge_write_results(
    earlier: WriteResult | None, later: WriteResult | None
) -> WriteResult | None:
    """Returns the result of an event that two consecutive requests have sent."""
    if earlier is None or later is None or earlier.status is WriteStatus.REJECTED:
        return later
    return earlier if earlier.is_acknowledged else classify_resend(later)


def create_refusal(request: Mapping[str, Any], error: str) -> Reply:
    """Returns the reply that stands for a node without one."""
    results = [{**read, "status": "REFUSED", "error": error} for read in request["reads"]]
    write = {"status": "UNKNOWN", "error": error} if "write" in request else None
    return {"results": results, "write": write}


def _classify_freshness(
    result: Mapping[str, Any], elapsed_ms: int, max_staleness_ms: int, on_stale: str
) -> ReadResult:
    """Adds `elapsed_ms` to the node's bound, and lowers the status if that exceeds the limit."""
    status = ReadStatus(result["status"])
    error = result.get("error") or result.get("warning")
    bound_ms = result.get("staleness_bound_ms")
    if bound_ms is not None:
        bound_ms += elapsed_ms
    if status in (ReadStatus.FRESH, ReadStatus.STALE) and bound_ms is None:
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
        key=result.get("key"),
        status=status,
        staleness_bound_ms=bound_ms,
        version=result.get("version"),
        evaluated_at=served.get("evaluated_at"),
        offset=served.get("offset"),
        features=served.get("features", {}),
        feature_errors=served.get("feature_errors", {}),
        incomplete_features=tuple(served.get("incomplete_features", ())),
        error=error,
        before_write=served.get("before_write", False),
        exists=served.get("exists"),
    )
