"""Delivers a session's results for one key in the order of their offsets, so that none is overtaken.

The order has a timeout. Only `Session` keeps offsets from decreasing.
"""

import asyncio
import time
from bisect import bisect_left, insort
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import count
from typing import NamedTuple

# How long a slow call may delay another call's result, in addition to that call's own duration.
_MAX_DELAY_S = 0.1

# A key, with its view's name or its partition. Views of one entity share the partition, and a view
# identifies the key across a split.
KeyId = tuple[str | int, str]


class PendingResult(NamedTuple):
    offset: int
    is_position: bool


@dataclass(eq=False)
class Call:
    """An undelivered call. Its request in progress may read `unanswered_keys`."""

    index: int
    started_at: float
    unanswered_keys: Collection[str] = ()
    results: Mapping[KeyId, PendingResult] = field(default_factory=dict)
    is_answered: bool = False
    awaited_call: "Call | None" = None
    awaits_position: bool = False
    # The calls that this one overtakes, since they wait for it, and whether in a position.
    skipped_calls: set[tuple["Call", bool]] = field(default_factory=set)
    waiters: list["Call"] = field(default_factory=list)
    has_changed: asyncio.Event = field(default_factory=asyncio.Event)


class DeliveryOrder:
    def __init__(self) -> None:
        self._indexes = count()
        # The time of each request, in ascending order.
        self._unanswered_by_key: dict[str, dict[Call, float]] = {}
        self._results_by_key: dict[KeyId, list[tuple[int, int, Call]]] = {}

    @contextmanager
    def open_call(self) -> Iterator[Call]:
        call = Call(next(self._indexes), time.monotonic())
        try:
            yield call
        finally:
            self.update_call(call, (), {})

    def update_call(
        self, call: Call, unanswered_keys: Collection[str], results: Mapping[KeyId, PendingResult]
    ) -> None:
        """Makes other calls wait for `results`, and for a request that is sent now."""
        for key in call.unanswered_keys:
            self._remove_unanswered_key(call, key)
        for key_id, result in call.results.items():
            entries = self._results_by_key[key_id]
            del entries[bisect_left(entries, (result.offset, call.index))]
            if not entries:
                del self._results_by_key[key_id]
        call.unanswered_keys, call.results = unanswered_keys, results
        call.is_answered, call.awaited_call = False, None
        now = time.monotonic()
        for key in unanswered_keys:
            self._unanswered_by_key.setdefault(key, {})[call] = now
        for key_id, result in results.items():
            insort(self._results_by_key.setdefault(key_id, []), (result.offset, call.index, call))
        for waiter in call.waiters:
            waiter.awaited_call = None
            waiter.has_changed.set()
        call.waiters.clear()

    async def wait_for_lower_offsets(
        self, call: Call, results: Mapping[KeyId, PendingResult], timeout_s: float
    ) -> bool:
        """Returns whether `call` had to wait before it can deliver `results`."""
        answered_at = time.monotonic()
        deadline = answered_at + timeout_s
        # After a fault has delayed this call, the others resume over a similar time.
        slow_call_deadline = min(deadline, 2 * answered_at - call.started_at + _MAX_DELAY_S)
        has_waited = False
        while (now := time.monotonic()) < deadline:
            other = self._find_preceding_call(call, results, answered_at, now < slow_call_deadline)
            if other is None:
                break
            if not has_waited:
                self.update_call(call, (), results)
                call.is_answered = has_waited = True
            call.awaited_call = other
            other.waiters.append(call)
            call.has_changed.clear()
            _break_cycle(call)
            delay_s = (deadline if other.is_answered else slow_call_deadline) - now
            timer = asyncio.get_running_loop().call_later(delay_s, call.has_changed.set)
            try:
                await call.has_changed.wait()
            finally:
                timer.cancel()
                call.awaited_call = None
        return has_waited

    def _find_preceding_call(
        self,
        call: Call,
        results: Mapping[KeyId, PendingResult],
        answered_at: float,
        awaits_slow_calls: bool,
    ) -> Call | None:
        for key_id, result in results.items():
            entries = self._results_by_key.get(key_id, [])
            for index in reversed(range(bisect_left(entries, (result.offset,)))):
                *_, other = entries[index]
                is_position = other.results[key_id].is_position
                is_awaited = other is not call and (other.is_answered or awaits_slow_calls)
                if is_awaited and (other, is_position) not in call.skipped_calls:
                    call.awaits_position = is_position
                    return other
        for _, key in results:
            for other, sent_at in list(self._unanswered_by_key.get(key, {}).items()):
                if sent_at >= answered_at:
                    break
                if other is not call and awaits_slow_calls:
                    return other
                # A slow call delays the key's other results only once.
                self._remove_unanswered_key(other, key)
        return None

    def _remove_unanswered_key(self, call: Call, key: str) -> None:
        calls = self._unanswered_by_key.get(key, {})
        if calls.pop(call, None) is not None and not calls:
            del self._unanswered_by_key[key]


def _break_cycle(first_call: Call) -> None:
    """Two keys can have opposite orders, so that calls wait for each other.

    One then overtakes another, if possible in a result that is no position.
    """
    overtaking_call = call = first_call
    while call.awaited_call is not None:
        overtaking_call = overtaking_call if call.awaits_position else call
        call = call.awaited_call
        if call is first_call and overtaking_call.awaited_call is not None:
            skipped_call = overtaking_call.awaited_call, overtaking_call.awaits_position
            overtaking_call.skipped_calls.add(skipped_call)
            overtaking_call.awaited_call = None
            overtaking_call.has_changed.set()
            return
