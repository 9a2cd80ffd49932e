"""Client for the freshpipe HTTP API."""

from .async_client import AsyncClient
from .client import Client
from .results import Context, EventWrite, KeyRead, ReadResult, ReadStatus, WriteResult, WriteStatus
from .training import read_training_set
from .transport import RequestError

__all__ = [
    "AsyncClient",
    "Client",
    "Context",
    "EventWrite",
    "KeyRead",
    "ReadResult",
    "ReadStatus",
    "RequestError",
    "WriteResult",
    "WriteStatus",
    "read_training_set",
]
