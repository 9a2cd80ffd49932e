"""Limits the reads that one client starts, so that it recovers from a backlog."""

import asyncio
from collections import OrderedDict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

_MAX_ACTIVE_CALLS = 128
# A call that waits this long uses no CPU, and must not keep out the reads of other partitions.
_PERMIT_DURATION_S = 0.25


class CallAdmission:
    """Admits the newest waiting call first, since the oldest would time out after using the CPU."""

    def __init__(self) -> None:
        self._loop: asyncio.AbstractEventLoop | None = None
        self._permits: set[asyncio.Future[bool]] = set()
        self._waiters: OrderedDict[asyncio.Future[bool], None] = OrderedDict()

    @asynccontextmanager
    async def admit_call(self, timeout_s: float) -> AsyncIterator[bool]:
        """Yields whether the call was admitted within `timeout_s`."""
        loop = asyncio.get_running_loop()
        if self._loop is not loop:
            self._loop, self._permits, self._waiters = loop, set(), OrderedDict()
        permit: asyncio.Future[bool] = loop.create_future()
        self._waiters[permit] = None
        self._admit_waiters()
        timer = None
        try:
            if not permit.done():
                timer = loop.call_later(timeout_s, self._end_permit, permit)
                await permit
                timer.cancel()
            if permit.result():
                timer = loop.call_later(_PERMIT_DURATION_S, self._end_permit, permit)
            yield permit.result()
        finally:
            if timer is not None:
                timer.cancel()
            self._end_permit(permit)

    def _end_permit(self, permit: asyncio.Future[bool]) -> None:
        self._waiters.pop(permit, None)
        self._permits.discard(permit)
        if not permit.done():
            permit.set_result(False)
        self._admit_waiters()

    def _admit_waiters(self) -> None:
        while self._waiters and len(self._permits) < _MAX_ACTIVE_CALLS:
            permit, _ = self._waiters.popitem()
            if not permit.done():
                permit.set_result(True)
                self._permits.add(permit)
