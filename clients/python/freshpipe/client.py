"""The blocking client."""

import asyncio
import os
import ssl
import threading
from collections.abc import Coroutine, Iterable, Mapping, Sequence
from functools import partial
from typing import Any, Literal, TypeVar

from .async_client import STALENESS_BUDGET_MS, AsyncClient
from .encoding import list_events
from .results import Context, EventWrite, Explanation, KeyRead, ReadResult, WriteResult

_Result = TypeVar("_Result")

# A forked process has neither its parent's threads nor the use of its connections.
_loops_by_process_id: dict[int, asyncio.AbstractEventLoop] = {}


class Client:
    """An AsyncClient on a background thread. Calls from several threads run concurrently."""

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        session_token: str | None = None,
        auth_token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        self._create_client = partial(
            AsyncClient, urls, auth_token=auth_token, ca_file=ca_file, ssl_context=ssl_context
        )
        self._newest_client = self._create_client(session_token=session_token)
        self._clients_by_process_id = {os.getpid(): self._newest_client}

    def __enter__(self) -> "Client":  # noqa: PYI034 (typing.Self needs Python 3.11)
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def session_token(self) -> str | None:
        """Covers every write and read of this client so far."""
        return self._newest_client.session_token

    def close(self) -> None:
        _run_coroutine(self._get_client().close())

    def write_events(
        self, stream: str, events: Iterable[Any], *, timeout_ms: int = 30_000
    ) -> list[WriteResult]:
        """See AsyncClient.write_events."""
        # A generator runs on the caller's thread, since it may block.
        event_list = list_events(events)
        return _run_coroutine(
            self._get_client().write_events(stream, event_list, timeout_ms=timeout_ms)
        )

    def write_rows(
        self, table: str, rows: Iterable[Any], *, timeout_ms: int = 30_000
    ) -> list[WriteResult]:
        """See AsyncClient.write_rows."""
        row_list = list_events(rows)
        return _run_coroutine(self._get_client().write_rows(table, row_list, timeout_ms=timeout_ms))

    def delete_row(
        self, table: str, key: str | int, *, version: int | None = None, timeout_ms: int = 30_000
    ) -> WriteResult:
        """See AsyncClient.delete_row."""
        return _run_coroutine(
            self._get_client().delete_row(table, key, version=version, timeout_ms=timeout_ms)
        )

    def read_context(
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
        """See AsyncClient.read_context."""
        return _run_coroutine(
            self._get_client().read_context(
                reads,
                write=write,
                request=request,
                max_staleness_ms=max_staleness_ms,
                on_stale=on_stale,
                consistency=consistency,
                fallback=fallback,
                timeout_ms=timeout_ms,
            )
        )

    def explain(
        self,
        result: ReadResult,
        *,
        request: Mapping[str, object] | None = None,
        timeout_ms: int = 30_000,
    ) -> Explanation:
        """See AsyncClient.explain."""
        return _run_coroutine(
            self._get_client().explain(result, request=request, timeout_ms=timeout_ms)
        )

    def _get_client(self) -> AsyncClient:
        process_id = os.getpid()
        if process_id not in self._clients_by_process_id:
            client = self._create_client(session_token=self.session_token)
            self._newest_client = self._clients_by_process_id.setdefault(process_id, client)
        return self._clients_by_process_id[process_id]


def _run_coroutine(coroutine: Coroutine[Any, Any, _Result]) -> _Result:
    process_id = os.getpid()
    if process_id not in _loops_by_process_id:
        loop = asyncio.new_event_loop()
        if _loops_by_process_id.setdefault(process_id, loop) is loop:
            threading.Thread(target=loop.run_forever, name="freshpipe", daemon=True).start()
        else:
            loop.close()
    future = asyncio.run_coroutine_threadsafe(coroutine, _loops_by_process_id[process_id])
    try:
        return future.result()
    finally:
        future.cancel()
