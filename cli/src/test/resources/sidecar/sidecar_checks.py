"""Uses a sidecar through generated gRPC stubs and through the Python client.

The arguments are the cluster's URL, the sidecar's URL and the sidecar's gRPC address.
"""

import math
import sys
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import context_pb2 as messages
import context_pb2_grpc
import grpc
from freshpipe import Client, EventWrite, KeyRead, ReadStatus, RequestError, WriteStatus

CLUSTER_URL, SIDECAR_URL, GRPC_ADDRESS = sys.argv[1:]
STUB = context_pb2_grpc.ContextServiceStub(grpc.insecure_channel(GRPC_ADDRESS))
TIMEOUT_MS = 20_000
KINDS = {str: "string_value", int: "long_value", float: "double_value", bool: "boolean_value"}


def encode_value(value: Any) -> Any:
    return messages.Value() if value is None else messages.Value(**{KINDS[type(value)]: value})


def decode_value(value: Any) -> Any:
    kind = value.WhichOneof("kind")
    if kind == "list_value":
        return [decode_value(element) for element in value.list_value.values]
    return None if kind is None else (kind, getattr(value, kind))


def create_payment(card_id: str, **fields: Any) -> dict[str, Any]:
    now_ms = int(time.time() * 1000)
    return {"event_id": uuid.uuid4().hex, "event_time": now_ms, "card_id": card_id, **fields}


def encode_event(event: dict[str, Any]) -> Any:
    return messages.Event(fields={name: encode_value(value) for name, value in event.items()})


def write_events(*events: dict[str, Any], stream: str = "payments") -> Any:
    request = messages.WriteEventsRequest(stream=stream, events=map(encode_event, events))
    return STUB.WriteEvents(request)


def read_context(*reads: dict[str, Any], **options: Any) -> Any:
    options.setdefault("timeout_ms", TIMEOUT_MS)
    return STUB.ReadContext(messages.ReadContextRequest(reads=reads, **options))


class GrpcTest(unittest.TestCase):
    def assert_error(self, code: grpc.StatusCode, text: str, call: Any) -> None:
        with self.assertRaises(grpc.RpcError) as raised:
            call()
        self.assertEqual(raised.exception.code(), code)
        self.assertIn(text, raised.exception.details())

    def test_values_keep_their_types(self) -> None:
        payment = create_payment(
            "types", amount=2**63 - 1, rate=1.7e308, note="NaN", approved=False
        )
        second = {**payment, "event_id": "second", "event_time": payment["event_time"] + 1}
        written = write_events(payment, {**second, "note": "é😀"})

        response = read_context(
            {"view": "cards", "key": "types"}, session_token=written.session_token
        )

        self.assertEqual(response.status, messages.FRESH)
        self.assertTrue(response.HasField("staleness_bound_ms"))
        result = response.results[0]
        self.assertEqual((result.view, result.version, result.key), ("cards", 1, "types"))
        self.assertGreaterEqual(result.offset, written.results[1].offsets["card"])
        self.assertEqual(
            {name: decode_value(value) for name, value in result.features.items()},
            {
                "count": ("long_value", 2),
                "total": ("big_integer_value", str(2**64 - 2)),
                "max_amount": ("long_value", 2**63 - 1),
                "rate_sum": ("double_value", math.inf),
                "notes": [("string_value", "é😀"), ("string_value", "NaN")],
                "approved": ("boolean_value", False),
                "limit_per_payment": None,
            },
        )

    def test_decision_has_the_context_before_its_event(self) -> None:
        with Client(CLUSTER_URL) as cluster:
            cluster.write_rows("merchants", [{"merchant_id": "m-4", "category": "fuel"}])
        event = encode_event(
            create_payment("decision", merchant_id="m-4", approved=True, amount=1e7)
        )
        reads = {"view": "cards"}, {"view": "card_merchants"}, {"table": "merchants", "key": "m-4"}

        response = read_context(
            *reads, write={"stream": "payments", "event": event}, request={"limit": encode_value(7)}
        )

        self.assertEqual(response.write.status, messages.ACCEPTED, response)
        self.assertEqual(response.write.lookups["category"].status, messages.FRESH)
        card, group, row = response.results
        self.assertTrue(card.before_write)
        self.assertEqual(decode_value(card.features["count"]), ("long_value", 0))
        self.assertIn("limit_per_payment", card.feature_errors)
        self.assertEqual(list(group.group), [encode_value("m-4"), encode_value(True)])
        self.assertTrue(row.exists)
        self.assertEqual(row.features["category"].string_value, "fuel")
        later = read_context({"view": "card_merchants", "key": group.key, "group": group.group})
        self.assertEqual(later.results[0].features["count"].long_value, 1)
        retry = read_context(*reads, write={"stream": "payments", "event": event, "retry": True})
        self.assertEqual(retry.write.status, messages.DUPLICATE)

    def test_refused_read_has_the_status_ok(self) -> None:
        read = {"view": "cards", "key": "c"}
        refused = read_context(read, max_staleness_ms=0, timeout_ms=200)
        marked = read_context(read, max_staleness_ms=0, timeout_ms=2000, on_stale=messages.MARK)

        self.assertEqual(refused.status, messages.REFUSED)
        self.assertEqual(refused.error, refused.results[0].error)
        self.assertFalse(refused.results[0].features)
        self.assertEqual(marked.status, messages.STALE)
        self.assertEqual(marked.results[0].cause, messages.BOUND_EXCEEDED)

    def test_large_batch_has_one_result_for_each_event(self) -> None:
        events = [create_payment(f"batch-{index % 900}") for index in range(3000)]
        events[7]["amount"] = 12.5

        statuses = [result.status for result in write_events(*events).results]
        response = read_context(
            *({"view": "cards", "key": f"batch-{index}"} for index in range(900))
        )

        self.assertEqual(statuses.pop(7), messages.REJECTED)
        self.assertEqual(statuses, [messages.ACCEPTED] * 2999)
        self.assertEqual(
            sum(result.features["count"].long_value for result in response.results), 2999
        )

    def test_bad_request_names_its_cause_and_stores_nothing(self) -> None:
        invalid, missing = grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.NOT_FOUND
        payment = create_payment("bad")
        self.assert_error(missing, "refunds", lambda: write_events(payment, stream="refunds"))
        self.assert_error(missing, "devices", lambda: read_context({"view": "devices", "key": "d"}))
        self.assert_error(invalid, "reads", read_context)
        self.assert_error(invalid, "reads[0].key", lambda: read_context({"view": "cards"}))
        group_only = {"view": "card_merchants", "group": [encode_value("m")]}
        self.assert_error(invalid, "needs 'key'", lambda: read_context(group_only))
        not_finite = {**payment, "rate": math.nan}
        self.assert_error(invalid, "/1/rate is NaN", lambda: write_events(payment, not_finite))
        too_large = {**payment, "note": "x" * (4 << 20)}
        self.assert_error(
            grpc.StatusCode.RESOURCE_EXHAUSTED, "4194304", lambda: write_events(too_large)
        )
        raw_call = grpc.insecure_channel(GRPC_ADDRESS).unary_unary(
            "/freshpipe.v1.ContextService/WriteEvents"
        )
        self.assert_error(invalid, "is no WriteEventsRequest", lambda: raw_call(b"\xff"))
        self.assert_error(invalid, "unknown field numbers [15]", lambda: raw_call(b"\x78\x01"))
        compressed_call = partial(raw_call, bytes(5 << 20), compression=grpc.Compression.Gzip)
        self.assert_error(grpc.StatusCode.RESOURCE_EXHAUSTED, "decompressed", compressed_call)
        response = read_context({"view": "cards", "key": "bad"})
        self.assertEqual(decode_value(response.results[0].features["count"]), ("long_value", 0))


class PythonClientTest(unittest.TestCase):
    def test_session_covers_events_and_decisions(self) -> None:
        with Client(SIDECAR_URL) as client:
            [written] = client.write_events("payments", [create_payment("python")])
            write = EventWrite("payments", create_payment("python"))
            decision = client.read_context([KeyRead("cards")], write=write, timeout_ms=TIMEOUT_MS)
            with self.assertRaisesRegex(RequestError, CLUSTER_URL):
                client.write_rows("merchants", [{"merchant_id": "m-5"}])
            with Client(CLUSTER_URL, session_token=client.session_token) as successor:
                later = successor.read_context([KeyRead("cards", "python")], timeout_ms=TIMEOUT_MS)

        self.assertIs(written.status, WriteStatus.ACCEPTED)
        self.assertIs(decision.status, ReadStatus.FRESH)
        self.assertEqual(decision.results[0].features["count"], 1)
        self.assertEqual(later.results[0].features["count"], 2)

    def test_concurrent_callers_read_their_writes_in_the_shared_session(self) -> None:
        def count_payments(card_id: str) -> list[object]:
            counts = []
            for _ in range(20):
                client.write_events("payments", [create_payment(card_id)])
                response = read_context(
                    {"view": "cards", "key": card_id}, session_token=client.session_token
                )
                self.assertEqual(response.session_token, "sidecar")
                counts.append(response.results[0].features["count"].long_value)
            return counts

        with (
            Client(SIDECAR_URL, session_token="sidecar") as client,
            ThreadPoolExecutor(8) as executor,
        ):
            results = list(executor.map(count_payments, (f"shared-{index}" for index in range(8))))
            context = client.read_context([KeyRead("cards", "shared-0")], timeout_ms=TIMEOUT_MS)

        self.assertEqual(results, [list(range(1, 21))] * 8)
        self.assertEqual(context.results[0].features["count"], 20)
        with Client(CLUSTER_URL, session_token="sidecar") as client:
            with self.assertRaisesRegex(RequestError, "only at a sidecar"):
                client.read_context([KeyRead("cards", "shared-0")])


unittest.main(argv=sys.argv[:1])
