"""The arguments and results of reads and writes."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import Enum
from typing import Any


class WriteStatus(Enum):
    ACCEPTED = "ACCEPTED"
    DUPLICATE = "DUPLICATE"
    REJECTED = "REJECTED"
    UNKNOWN = "UNKNOWN"


class ReadStatus(Enum):
    FRESH = "FRESH"
    STALE = "STALE"
    REFUSED = "REFUSED"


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

    @property
    def is_acknowledged(self) -> bool:
        return self.status in (WriteStatus.ACCEPTED, WriteStatus.DUPLICATE)


@dataclass(frozen=True)
class KeyRead:
    """One key of one view. `version=None` selects the active version."""

    view: str
    key: str
    version: int | None = None


@dataclass(frozen=True)
class ReadResult:
    """The answer for one key. A REFUSED result has an `error` and no features."""

    view: str
    key: str
    status: ReadStatus
    staleness_bound_ms: int | None = None
    version: int | None = None
    evaluated_at: int | None = None
    offset: int | None = None
    features: Mapping[str, Any] = field(default_factory=dict)
    feature_errors: Mapping[str, str] = field(default_factory=dict)
    error: str | None = None
    incomplete_features: tuple[str, ...] = ()


@dataclass(frozen=True)
class Context:
    """One decision's results, in the order of its reads."""

    results: tuple[ReadResult, ...]

    @property
    def status(self) -> ReadStatus:
        """The worst status of the results."""
        return max((result.status for result in self.results), key=list(ReadStatus).index)

    @property
    def staleness_bound_ms(self) -> int | None:
        """The greatest bound of the results, or None if one has no bound."""
        bounds = [r.staleness_bound_ms for r in self.results if r.staleness_bound_ms is not None]
        return max(bounds) if len(bounds) == len(self.results) else None
