"""The order of one client's results, and its choice of nodes."""

import asyncio
import multiprocessing
import socket
import unittest
from collections.abc import Mapping, Sequence
from datetime import datetime, timezone
from decimal import Decimal
from enum import Enum
from types import MappingProxyType
from typing import Any
from unittest import mock

from freshpipe import AsyncClient, Context, EventWrite, KeyRead, ReadStatus, WriteStatus

from .stub_node import Reply, StubNode

READS = [KeyRead("card_risk", "c-1")]
WRITE = EventWrite("payments", {"event_id": "p-1", "event_time": 1, "card": "c-1"})
RETRY = EventWrite("payments", {**WRITE.event, "event_time": 2}, retry=True)
OTHER_WRITE = EventWrite("payments", {**WRITE.event, "event_id": "p-2"})
TIMEOUT_MS = 20_000


def create_result(offset: int, **properties: object) -> dict[str, object]:
    result = {"view": "card_risk", "key": "c-1", "partition": 7, "status": "FRESH"}
    served = {"staleness_bound_ms": 5, "offset": offset, "features": {"count": offset}}
    return {**result, **served, "evaluated_at": 1000, **properties}


def create_reply(*results: object, write: str | None = None, token: str = "t") -> Reply:
    status = None if write is None else {"status": write}
    # The client adds no transit time, so a busy machine makes no answer stale.
    body = {"session_token": token, "results": results, "write": status, "waited_ms": TIMEOUT_MS}
    return Reply(body)


def list_offsets(context: Context) -> list[tuple[int | None, bool]]:
    return [(result.offset, result.before_write) for result in context.results]


class SessionTest(unittest.IsolatedAsyncioTestCase):
    def create_client(self, *nodes: StubNode | str) -> AsyncClient:
        for node in nodes:
            if isinstance(node, StubNode):
                self.addCleanup(node.close)
        client = AsyncClient([node if isinstance(node, str) else node.url for node in nodes])
        self.addAsyncCleanup(client.close)
        return client

    def create_paused_node(self) -> str:
        """Returns a URL that accepts connections and never reads them."""
        server = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(server.close)
        return f"http://127.0.0.1:{server.getsockname()[1]}"

    async def start_held_read(
        self, client: AsyncClient, node: StubNode, reads: Sequence[KeyRead] = READS, **options: Any
    ) -> asyncio.Task[Context]:
        """Returns once `node` has the request."""
        request_count = len(node.requests)
        task = asyncio.create_task(client.read_context(reads, timeout_ms=TIMEOUT_MS, **options))
        while len(node.requests) == request_count:
            await asyncio.sleep(0.001)
        return task

    async def test_overtaken_read_takes_the_result_of_an_equal_read(self) -> None:
        slow_reply = create_reply(create_result(4)).hold()
        node = StubNode(slow_reply, create_reply(create_result(9)))
        client = self.create_client(node)
        slow_read = await self.start_held_read(client, node)
        await client.read_context(READS, timeout_ms=TIMEOUT_MS)
        slow_reply.release()

        (result,) = (await slow_read).results

        self.assertEqual((result.offset, result.features), (9, {"count": 9}))
        self.assertEqual(len(node.requests), 2)

    async def test_read_that_another_view_overtook_is_repeated(self) -> None:
        slow_reply = create_reply(create_result(4)).hold()
        other_reply = create_reply(create_result(9, view="other"))
        node = StubNode(slow_reply, other_reply, create_reply(create_result(10)))
        client = self.create_client(node)
        slow_read = await self.start_held_read(client, node)
        await client.read_context([KeyRead("other", "c-1")], timeout_ms=TIMEOUT_MS)
        slow_reply.release()

        self.assertEqual(list_offsets(await slow_read), [(10, False)])
        self.assertEqual(node.requests[2][1]["consistency"], "latest")

    async def test_overtaken_decision_is_not_repeated(self) -> None:
        slow_reply, other_reply = (
            create_reply(create_result(offset, has_request_fields=False), write="ACCEPTED")
            for offset in (4, 9)
        )
        node = StubNode(slow_reply.hold(), other_reply)
        client = self.create_client(node)
        slow_read = await self.start_held_read(client, node, write=WRITE)
        await client.read_context(READS, write=OTHER_WRITE, timeout_ms=TIMEOUT_MS)
        slow_reply.release()

        self.assertEqual(list_offsets(await slow_read), [(9, False)])
        self.assertEqual(len(node.requests), 2)

    async def test_overtaken_position_is_read_again_and_the_other_key_keeps_its_own(self) -> None:
        card = create_result(4, before_write=True, has_request_fields=True)
        slow_reply = create_reply(card, {**card, "key": "d-1"}, write="ACCEPTED").hold()
        node = StubNode(
            slow_reply,
            create_reply({**card, "offset": 9}, write="ACCEPTED"),
            create_reply(create_result(10), write="DUPLICATE"),
        )
        client = self.create_client(node)
        reads = [*READS, KeyRead("card_risk", "d-1")]
        slow_read = await self.start_held_read(client, node, reads, write=WRITE)
        await client.read_context(READS, write=OTHER_WRITE, timeout_ms=TIMEOUT_MS)
        slow_reply.release()

        context = await slow_read

        self.assertEqual(list_offsets(context), [(10, False), (4, True)])
        self.assertIs(context.write and context.write.status, WriteStatus.ACCEPTED)
        self.assertFalse(node.requests[2][1]["write"]["retry"])

    @mock.patch("freshpipe.ordering._MAX_DELAY_S", 60)
    async def test_positions_arrive_in_the_order_of_their_offsets(self) -> None:
        slow_reply, other_reply = (
            create_reply(create_result(offset, before_write=True), write="ACCEPTED")
            for offset in (4, 9)
        )
        node = StubNode(slow_reply.hold(), other_reply)
        client = self.create_client(node)
        decisions = [
            await self.start_held_read(client, node, [KeyRead("card_risk")], write=write)
            for write in (WRITE, OTHER_WRITE)
        ]
        while client.session_token is None:
            await asyncio.sleep(0.001)
        slow_reply.release()

        offsets = [list_offsets(await each) for each in asyncio.as_completed(decisions)]

        self.assertEqual(offsets, [[(4, True)], [(9, True)]])

    async def assert_positions_are_ordered(
        self, event: Mapping[str, object], read: KeyRead, reply_keys: Sequence[str]
    ) -> None:
        """The first decision has `event` and `read`, the lower offset, and the later reply."""
        slow_reply, other_reply = (
            create_reply(create_result(offset, key=key, before_write=True), write="ACCEPTED")
            for offset, key in zip((4, 9), reply_keys, strict=True)
        )
        node = StubNode(slow_reply.hold(), other_reply, create_reply(create_result(10)))
        client = self.create_client(node)
        decisions = [
            await self.start_held_read(client, node, [read], write=EventWrite("payments", event)),
            await self.start_held_read(client, node, [KeyRead("card_risk")], write=OTHER_WRITE),
        ]
        while client.session_token is None:
            await asyncio.sleep(0.001)
        slow_reply.release()

        offsets = [list_offsets(await each) for each in asyncio.as_completed(decisions)]

        self.assertEqual(offsets, [[(4, True)], [(9, True)]])

    @mock.patch("freshpipe.ordering._MAX_DELAY_S", 60)
    async def test_positions_are_ordered_for_each_spelling_of_an_event_key(self) -> None:
        cases: list[tuple[object, str]] = [
            ({"issuer": {"id": "c-1"}}, "c-1"),
            (MappingProxyType({"id": 7.0}), "7"),
            (Enum("Card", {"FIRST": "c-1"}, type=str)["FIRST"], "c-1"),
            (datetime(2027, 1, 7, tzinfo=timezone.utc), "2027-01-07T00:00:00.000+00:00"),
            ("007", "007"),
            ("-0", "0"),
            ("09007199254740993", "9007199254740993"),
            ("1e" + "9" * 30, "1e" + "9" * 30),
            *((card, "7") for card in ("007", "+7", "7.", ".7E1", 7.0, Decimal("7.00"))),
        ]
        for card, key in cases:
            with self.subTest(card=card, key=key):
                event = {**WRITE.event, "card": card}
                await self.assert_positions_are_ordered(event, KeyRead("card_risk"), [key, key])

    @mock.patch("freshpipe.ordering._MAX_DELAY_S", 60)
    async def test_positions_are_ordered_across_spellings_of_a_read_key(self) -> None:
        event = {**WRITE.event, "card": "007"}
        await self.assert_positions_are_ordered(event, KeyRead("card_risk", "007"), ["007", "7"])

    async def test_read_is_not_below_a_result_for_another_spelling_of_its_key(self) -> None:
        # Equal numbers in different partitions are distinct string keys.
        for other_partition, expected_offset in (7, 10), (8, 4):
            slow_reply = create_reply(create_result(4, key="007")).hold()
            other_reply = create_reply(create_result(9, key="7", partition=other_partition))
            node = StubNode(slow_reply, other_reply, create_reply(create_result(10, key="007")))
            client = self.create_client(node)
            slow_read = await self.start_held_read(client, node, [KeyRead("card_risk", "007")])
            await client.read_context([KeyRead("card_risk", "7")], timeout_ms=TIMEOUT_MS)
            slow_reply.release()

            self.assertEqual(list_offsets(await slow_read), [(expected_offset, False)])

    @mock.patch("freshpipe.ordering._MAX_DELAY_S", 60)
    async def test_position_that_arrives_first_precedes_a_higher_one_that_it_awaited(self) -> None:
        replies = [
            create_reply(create_result(offset, before_write=True), write="ACCEPTED").hold()
            for offset in (4, 9)
        ]
        node = StubNode(*replies)
        client = self.create_client(node)
        decisions = [
            await self.start_held_read(client, node, write=write) for write in (WRITE, OTHER_WRITE)
        ]
        replies[0].release()
        while client.session_token is None:
            await asyncio.sleep(0.001)
        replies[1].release()

        offsets = [list_offsets(await each) for each in asyncio.as_completed(decisions)]

        self.assertEqual(offsets, [[(4, True)], [(9, True)]])

    async def test_opposite_orders_of_two_keys_cost_one_position(self) -> None:
        def create_positions(card_offset: int, device_offset: int) -> Reply:
            position = create_result(card_offset, before_write=True, has_request_fields=False)
            device = {**position, "key": "d-1", "offset": device_offset}
            return create_reply(position, device, write="ACCEPTED").hold()

        replies = [create_positions(4, 7), create_positions(5, 6)]
        node = StubNode(*replies)
        client = self.create_client(node)
        reads = [*READS, KeyRead("card_risk", "d-1")]
        decisions = [
            await self.start_held_read(client, node, reads, write=write)
            for write in (WRITE, OTHER_WRITE)
        ]
        for reply in replies:
            reply.release()

        first, second = [list_offsets(await each) for each in asyncio.as_completed(decisions)]

        self.assertTrue(all(is_position for _, is_position in first))
        self.assertEqual([offset for offset, _ in second], [5, 7])
        self.assertCountEqual([is_position for _, is_position in second], [True, False])

    async def test_position_below_an_earlier_result_becomes_a_latest_read(self) -> None:
        node = StubNode(
            create_reply(create_result(4)),
            create_reply(create_result(0, before_write=True), write="DUPLICATE"),
            create_reply(create_result(4), write="DUPLICATE"),
        )
        client = self.create_client(node)
        await client.read_context(READS, timeout_ms=TIMEOUT_MS)

        context = await client.read_context(READS, write=RETRY, timeout_ms=TIMEOUT_MS)

        self.assertEqual(list_offsets(context), [(4, False)])
        self.assertFalse(node.requests[2][1]["write"]["retry"])

    async def test_position_before_an_earlier_write_becomes_a_latest_read(self) -> None:
        node = StubNode(
            Reply({"results": [{"status": "ACCEPTED", "source_time": 1000}]}),
            create_reply(create_result(0, before_write=True), write="DUPLICATE"),
            create_reply(create_result(1), write="DUPLICATE"),
        )
        client = self.create_client(node)
        await client.write_events("payments", [WRITE.event])

        context = await client.read_context(READS, write=RETRY, timeout_ms=TIMEOUT_MS)

        self.assertEqual(list_offsets(context), [(1, False)])

    @mock.patch("freshpipe.session._RETRY_WINDOW_S", 60)
    async def test_retry_continues_the_session_of_its_first_send(self) -> None:
        node = StubNode(
            create_reply(create_result(3), token="before"),
            create_reply(create_result(3), write="UNKNOWN", token="after"),
            create_reply(create_result(3, before_write=True), write="DUPLICATE"),
        )
        client = self.create_client(node)
        await client.read_context(READS, timeout_ms=TIMEOUT_MS)
        await client.read_context(READS, write=WRITE, timeout_ms=TIMEOUT_MS)

        context = await client.read_context(READS, write=RETRY, timeout_ms=TIMEOUT_MS)

        self.assertEqual(list_offsets(context), [(3, True)])
        body = node.requests[2][1]
        self.assertEqual((body["session_token"], body["consistency"]), ("before", "latest"))

    @mock.patch("freshpipe.session._RETRY_WINDOW_S", 60)
    async def test_retry_is_not_below_the_result_of_its_first_send(self) -> None:
        node = StubNode(
            create_reply(create_result(4), write="UNKNOWN"),
            create_reply(create_result(3, before_write=True), write="DUPLICATE"),
            create_reply(create_result(4), write="DUPLICATE"),
        )
        client = self.create_client(node)
        await client.read_context(READS, write=WRITE, timeout_ms=TIMEOUT_MS)

        context = await client.read_context(READS, write=RETRY, timeout_ms=TIMEOUT_MS)

        self.assertEqual(list_offsets(context), [(4, False)])

    async def test_first_attempt_that_its_hedge_overtook_for_one_key_is_retried(self) -> None:
        card, device = create_result(0, before_write=True), create_result(1, key="d-1")
        first_reply = create_reply(card, device, write="DUPLICATE").hold()
        position = {**device, "offset": 0, "before_write": True}
        first = StubNode(first_reply, create_reply(card, position, write="DUPLICATE"))
        second = StubNode(Reply(None, delay_s=30))
        client = self.create_client(first, second)
        reads = [KeyRead("card_risk"), KeyRead("device_risk")]
        decision = asyncio.create_task(client.read_context(reads, write=WRITE, timeout_ms=TIMEOUT_MS))
        while not second.requests:
            await asyncio.sleep(0.001)
        first_reply.release()

        self.assertEqual(list_offsets(await decision), [(0, True), (0, True)])

    async def test_event_is_rejected_only_if_every_attempt_was(self) -> None:
        rejection = create_reply(create_result(0, status="STALE"), write="REJECTED")
        expected_statuses = [(rejection, WriteStatus.REJECTED), (Reply(None), WriteStatus.UNKNOWN)]
        for second_reply, expected_status in expected_statuses:
            client = self.create_client(StubNode(rejection), StubNode(second_reply))
            context = await client.read_context(READS, write=WRITE, timeout_ms=TIMEOUT_MS)
            self.assertIs(context.write and context.write.status, expected_status)

    @mock.patch("freshpipe.hedging._MAX_SILENCE_S", 60)
    async def test_stale_answers_use_the_hedge_budget(self) -> None:
        nodes = [StubNode(create_reply(create_result(0, status="STALE"))) for _ in range(3)]
        client = self.create_client(*nodes)
        for _ in range(30):
            await client.read_context(READS, timeout_ms=TIMEOUT_MS)
        self.assertLessEqual(sum(len(node.requests) for node in nodes), 30 + 20 + 3)

    async def test_stale_view_leaves_another_view_its_repeats(self) -> None:
        stale_reply = create_reply(create_result(0, status="STALE"))
        nodes = [StubNode(stale_reply), StubNode(stale_reply)]
        client = self.create_client(*nodes)
        for _ in range(39):
            await client.read_context([KeyRead("silent", "c-1")], timeout_ms=TIMEOUT_MS)
        request_count = sum(len(node.requests) for node in nodes)

        for _ in range(5):
            await client.read_context(READS, timeout_ms=TIMEOUT_MS)

        self.assertEqual(sum(len(node.requests) for node in nodes), request_count + 10)

    @mock.patch("freshpipe.hedging._MAX_HEDGE_DELAY_S", 60)
    async def test_leaves_a_silent_node_after_a_cancelled_call(self) -> None:
        node = StubNode(create_reply(create_result(0)))
        client = self.create_client(self.create_paused_node(), node)
        with self.assertRaises(asyncio.TimeoutError):
            await asyncio.wait_for(client.read_context(READS, timeout_ms=120_000), 0.3)
        await asyncio.sleep(0.3)

        context = await asyncio.wait_for(client.read_context(READS, timeout_ms=120_000), 20)

        self.assertIs(context.status, ReadStatus.FRESH)

    @mock.patch("freshpipe.admission._MAX_ACTIVE_CALLS", 1)
    @mock.patch("freshpipe.admission._PERMIT_DURATION_S", 60)
    async def test_backlog_sends_the_newest_call_first_and_no_expired_one(self) -> None:
        slow_reply = create_reply(create_result(0)).hold()
        node = StubNode(slow_reply, create_reply(create_result(0)))
        client = self.create_client(node)
        slow_read = await self.start_held_read(client, node)

        def start_read(request: Mapping[str, object], timeout_ms: int) -> asyncio.Task[Context]:
            return asyncio.create_task(client.read_context(READS, request=request, timeout_ms=timeout_ms))

        waiting_reads = [start_read({"index": index}, TIMEOUT_MS) for index in range(2)]
        self.assertIs((await start_read({"index": 2}, 1)).status, ReadStatus.REFUSED)
        slow_reply.release()
        await asyncio.gather(slow_read, *waiting_reads)

        self.assertEqual([body["request"]["index"] for _, body in node.requests[1:]], [1, 0])

    @mock.patch("freshpipe.admission._MAX_ACTIVE_CALLS", 1)
    async def test_stalled_call_keeps_out_no_other(self) -> None:
        slow_reply = create_reply(create_result(0)).hold()
        node = StubNode(slow_reply, create_reply(create_result(0)))
        client = self.create_client(node)
        slow_read = await self.start_held_read(client, node)

        context = await client.read_context(READS, timeout_ms=TIMEOUT_MS)

        self.assertEqual((context.status, slow_read.done()), (ReadStatus.FRESH, False))
        slow_reply.release()
        await slow_read

    async def test_abandoned_request_ends_with_a_reset(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as server:
            client = self.create_client(f"http://127.0.0.1:{server.getsockname()[1]}")
            write = asyncio.create_task(client.write_events("payments", [WRITE.event]))
            connection, _ = await asyncio.to_thread(server.accept)
            with connection:
                await asyncio.to_thread(connection.recv, 1)
                write.cancel()

                with self.assertRaises(ConnectionResetError):
                    await asyncio.to_thread(connection.makefile("rb").read)

    async def test_forked_process_leaves_its_parents_connections_usable(self) -> None:
        client = self.create_client(StubNode(create_reply(create_result(0))))
        await client.read_context(READS, timeout_ms=TIMEOUT_MS)
        child = multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(client.close()), daemon=True
        )
        child.start()
        child.join(30)

        context = await client.read_context(READS, timeout_ms=10_000)

        self.assertEqual((child.exitcode, context.status), (0, ReadStatus.FRESH))
