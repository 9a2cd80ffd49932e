"""The arguments and results of reads and writes."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum
from typing import Any


class WriteStatus(Enum):
    ACCEPTED = "ACCEPTED"
    DUPLICATE = "DUPLICATE"
    REJECTED = "REJECTED"
    UNKNOWN = "UNKNOWN"


class ReadStatus(Enum):
    """From best to worst. SKIPPED is the result of a null key."""

    SKIPPED = "SKIPPED"
    FRESH = "FRESH"
    STALE = "STALE"
    REFUSED = "REFUSED"


STATUS_RANKS = {status: rank for rank, status in enumerate(ReadStatus)}


@dataclass(frozen=True)
class LookupResult:
    """How a write filled a field. REFUSED means that the lookup failed, and comes with `error`."""

    status: ReadStatus
    staleness_bound_ms: int | None = None
    error: str | None = None


@dataclass(frozen=True)
class WriteResult:
    """The result of one event. `source_time` and `offsets` are set if it is acknowledged.

    `conflict` is true for a DUPLICATE whose fields differ from the stored copy's, which wins.
    """

    status: WriteStatus
    source_time: int | None = None
    offsets: Mapping[str, int] = field(default_factory=dict)
    error: str | None = None
    conflict: bool = False
    lookups: Mapping[str, LookupResult] = field(default_factory=dict)

    @property
    def is_acknowledged(self) -> bool:
        return self.status in (WriteStatus.ACCEPTED, WriteStatus.DUPLICATE)


class KeySource(Enum):
    EVENT = "EVENT"


@dataclass(frozen=True)
class KeyRead:
    """One key of one view or table. `version=None` selects the active version.

    The key of a view with `group_by` is a list. An omitted key comes from the written event.
    """

    view: str
    key: str | int | Sequence[object] | KeySource | None = KeySource.EVENT
    version: int | None = None
    features: Sequence[str] | None = None


@dataclass(frozen=True)
class EventWrite:
    """The event of a decision. `retry` asks for the context of an earlier call with this event."""

    stream: str
    event: Mapping[str, object]
    retry: bool = False


@dataclass(frozen=True)
class ReadResult:
    """The answer for one key. A REFUSED result has an `error` and no features.

    `exists` says whether a table has the row. It is None for a view, and without an answer.
    """

    view: str
    key: Any
    status: ReadStatus
    staleness_bound_ms: int | None = None
    version: int | None = None
    evaluated_at: int | None = None
    offset: int | None = None
    features: Mapping[str, Any] = field(default_factory=dict)
    feature_errors: Mapping[str, str] = field(default_factory=dict)
    error: str | None = None
    incomplete_features: tuple[str, ...] = ()
    before_write: bool = False
    exists: bool | None = None


@dataclass(frozen=True)
class Context:
    """One decision's results, in the order of its reads."""

    results: tuple[ReadResult, ...]
    write: WriteResult | None = None

    @property
    def status(self) -> ReadStatus:
        """The worst status of the results that are not SKIPPED."""
        statuses = [ReadStatus.FRESH, *(result.status for result in self.results)]
        return max(statuses, key=STATUS_RANKS.__getitem__)

    @property
    def staleness_bound_ms(self) -> int | None:
        """The greatest bound of the results that are not SKIPPED, or None if one has no bound."""
        bounds = [r.staleness_bound_ms for r in self.results if r.status is not ReadStatus.SKIPPED]
        return None if None in bounds else max(filter(None, bounds), default=0)


@dataclass(frozen=True)
class StoredEvent:
    """An event as one of its keys has stored it. Times are in epoch milliseconds."""

    offset: int
    stream: str
    event_id: str
    event_time: int
    source_time: int
    fields: Mapping[str, Any]


@dataclass(frozen=True)
class Explanation:
    """A past answer's features, and the events in their windows by ascending offset."""

    features: Mapping[str, Any]
    feature_errors: Mapping[str, str]
    incomplete_features: tuple[str, ...]
    events: tuple[StoredEvent, ...]
    has_earlier_events: bool
