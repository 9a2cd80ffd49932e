"""Sends a decision to further nodes, within a budget."""

import asyncio
import math
import time
from collections.abc import Mapping
from dataclasses import replace
from typing import Any

from .answers import Answer, classify_resend, create_refusal
from .encoding import encode_json
from .results import Context, ReadStatus, WriteStatus
from .transport import (
    ConnectError,
    NodeConnections,
    NodeError,
    Reply,
    RequestError,
    check_certificates,
)

_MAX_HEDGE_DELAY_S = 0.05
_HEDGES_PER_CALL = 0.1
_MAX_HEDGE_COUNT = 20.0
_MAX_SILENCE_S = 0.25
# The lowest timeout_ms that a node accepts.
_MIN_TIMEOUT_S = 0.001
# The rest of an attempt's time is for the round trip, so that a refusal arrives with its cause.
_NODE_TIMEOUT_FRACTION = 0.9


class _RepeatBudget:
    """Limits the further attempts of calls that end with no fresh answer, for each set of views.

    A view that is stale on all nodes thus leaves the other views their attempts.
    """

    def __init__(self) -> None:
        self._spent_counts: dict[frozenset[str], float] = {}

    def refund_attempts(self, views: frozenset[str], attempt_count: float) -> None:
        spent_count = self._spent_counts.pop(views, 0) - attempt_count
        if spent_count > 0:
            self._spent_counts[views] = spent_count

    def try_acquire_attempts(self, views: frozenset[str], attempt_count: int) -> bool:
        spent_count = self._spent_counts.get(views, 0) + attempt_count
        if spent_count > _MAX_HEDGE_COUNT:
            return False
        self._spent_counts[views] = spent_count
        return True


class HedgedRequests:
    """Limits one client's hedges to a share of its calls, so that they add little to an overload."""

    def __init__(self) -> None:
        self._hedge_count = _MAX_HEDGE_COUNT
        self._repeats = _RepeatBudget()
        self._timers_by_attempt: dict[asyncio.Task[Reply], asyncio.TimerHandle] = {}

    async def send_request(
        self, untried_nodes: list[NodeConnections], request: Mapping[str, Any], timeout_s: float
    ) -> tuple[Answer, Context]:
        """Asks `untried_nodes` in turn, and removes them, until an answer is final.

        Every attempt may last until the deadline.
        """
        self._hedge_count = min(_MAX_HEDGE_COUNT, self._hedge_count + _HEDGES_PER_CALL)
        views = frozenset(read["view"] for read in request["reads"])
        self._repeats.refund_attempts(views, _HEDGES_PER_CALL)
        # The further attempts that this call has taken from the views' budget.
        repeat_count = 0
        asks_all_nodes = False
        deadline = time.monotonic() + timeout_s
        hedge_delay_s = min(_MAX_HEDGE_DELAY_S, timeout_s / len(untried_nodes))
        attempts: dict[asyncio.Task[Reply], tuple[NodeConnections, float]] = {}
        answers: list[Answer] = []
        errors: list[NodeError] = []
        # The attempts that may have stored the event, and those among them without `retry`.
        sent_count = 0
        first_attempts: set[asyncio.Task[Reply]] = set()
        needs_retry = False
        remaining_s = max(timeout_s, _MIN_TIMEOUT_S)
        try:
            while (untried_nodes or attempts) and remaining_s > 0:
                # An attempt is a hedge unless every earlier one has failed, or its node is silent.
                is_hedge = not all(is_silent(node) for node, _ in attempts.values())
                is_allowed = needs_retry or asks_all_nodes
                if untried_nodes and not is_allowed:
                    if not any("session_token" in answer.reply for answer in answers):
                        is_allowed = not is_hedge or self._try_acquire_hedge(views)
                        repeat_count += is_hedge and is_allowed
                    elif self._repeats.try_acquire_attempts(views, len(untried_nodes)):
                        # Only asking all nodes shows whether one of them is fresh.
                        repeat_count += len(untried_nodes)
                        is_allowed = asks_all_nodes = True
                if untried_nodes and is_allowed:
                    node = untried_nodes.pop(0)
                    post = _post_request(node, request, remaining_s, is_retry=sent_count > 0)
                    task = asyncio.create_task(post)
                    attempts[task] = node, time.monotonic()
                    if sent_count == 0 and not request.get("write", {}).get("retry"):
                        first_attempts.add(task)
                    sent_count += 1
                    needs_retry = False
                elif attempts:
                    hedge_delay_s *= 2
                else:
                    break
                wait_s = min(hedge_delay_s, remaining_s) if untried_nodes else remaining_s
                done, _ = await asyncio.wait(attempts, timeout=wait_s, return_when="FIRST_COMPLETED")
                for task in done:
                    try:
                        reply = task.result()
                    except NodeError as error:
                        errors.append(error)
                        sent_count -= isinstance(error, ConnectError)
                        reply = create_refusal(request, str(error))
                    except RequestError as error:
                        # The exception means that nothing was applied, which another attempt may be.
                        if "write" not in request or sent_count == 1:
                            raise
                        sent_count -= 1
                        reply = create_refusal(request, str(error))
                    answers.append(Answer(request, *attempts.pop(task), reply))
                    context = answers[-1].create_context()
                    status = None if context.write is None else context.write.status
                    sent_count -= status is WriteStatus.REJECTED
                    if (
                        status is WriteStatus.DUPLICATE
                        and task in first_attempts
                        and sent_count > 1
                    ):
                        # A later attempt may have stored a key first. Only a retry gets that
                        # key's position, and this node is known to respond.
                        untried_nodes.insert(0, answers[-1].node)
                        needs_retry = True
                    elif _is_final(context, sent_count):
                        self._repeats.refund_attempts(views, repeat_count)
                        return answers[-1], context
                remaining_s = deadline - time.monotonic()
        except asyncio.CancelledError:
            deadline = time.monotonic()
            raise
        finally:
            for task in attempts:
                self._detach_attempt(task, deadline)
        check_certificates(errors, len(answers) + len(attempts))
        refusal = create_refusal(request, f"no node answered within {timeout_s * 1000:.0f} ms")
        answers += [Answer(request, *attempt, refusal) for attempt in attempts.values()]
        best = min(answers, key=Answer.compute_rank)
        context = best.create_context()
        if context.write is not None and sent_count > 0:
            context = replace(context, write=classify_resend(context.write))
        return best, context

    async def close(self) -> None:
        loop = asyncio.get_running_loop()
        tasks = [task for task in self._timers_by_attempt if task.get_loop() is loop]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _try_acquire_hedge(self, views: frozenset[str]) -> bool:
        if self._hedge_count < 1 or not self._repeats.try_acquire_attempts(views, 1):
            return False
        self._hedge_count -= 1
        return True

    def _detach_attempt(self, task: asyncio.Task[Reply], deadline: float) -> None:
        """Lets an attempt run until `deadline`, since cancelling it closes its connection."""
        self._timers_by_attempt[task] = task.get_loop().call_later(
            deadline - time.monotonic(), task.cancel
        )
        task.add_done_callback(self._discard_attempt)

    def _discard_attempt(self, task: asyncio.Task[Reply]) -> None:
        self._timers_by_attempt.pop(task).cancel()
        if not task.cancelled():
            task.exception()


def is_silent(node: NodeConnections) -> bool:
    return node.measure_silence() > _MAX_SILENCE_S


async def _post_request(
    node: NodeConnections, request: Mapping[str, Any], timeout_s: float, *, is_retry: bool
) -> Reply:
    body = {**request, "timeout_ms": math.ceil(timeout_s * 1000 * _NODE_TIMEOUT_FRACTION)}
    is_write = "write" in request
    if is_write and is_retry:
        body["write"] = {**request["write"], "retry": True}
    content = encode_json(body).encode()
    return await node.post_json("/v1/context", content, len(request["reads"]), is_write=is_write)


def _is_final(context: Context, sent_count: int) -> bool:
    """Returns whether no other attempt can give a better answer."""
    if context.status is not ReadStatus.FRESH:
        return False
    if context.write is None or context.write.is_acknowledged:
        return True
    return context.write.status is WriteStatus.REJECTED and sent_count == 0
