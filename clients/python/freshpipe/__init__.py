"""Client for the freshpipe HTTP API."""

from .client import Client
from .results import Context, KeyRead, ReadResult, ReadStatus, WriteResult, WriteStatus
from .transport import RequestError

__all__ = [
    "Client",
    "Context",
    "KeyRead",
    "ReadResult",
    "ReadStatus",
    "RequestError",
    "WriteResult",
    "WriteStatus",
]
