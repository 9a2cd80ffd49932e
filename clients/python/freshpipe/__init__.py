"""Client for the freshpipe HTTP API."""

from .async_client import AsyncClient
from .client import Client
from .results import (
    Context,
    EventWrite,
    Explanation,
    KeyRead,
    LookupResult,
    ReadResult,
    ReadStatus,
    StoredEvent,
    WriteResult,
    WriteStatus,
)
from .training import read_training_set
from .transport import NodeError, RequestError

__all__ = [
    "AsyncClient",
    "Client",
    "Context",
    "EventWrite",
    "Explanation",
    "KeyRead",
    "LookupResult",
    "NodeError",
    "ReadResult",
    "ReadStatus",
    "RequestError",
    "StoredEvent",
    "WriteResult",
    "WriteStatus",
    "read_training_set",
]
