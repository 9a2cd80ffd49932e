import asyncio
import multiprocessing
import socket
import ssl
import tempfile
import time
import unittest
from datetime import datetime, timezone
from unittest import mock
from urllib.parse import parse_qs, urlsplit

from freshpipe import (
    AsyncClient,
    Client,
    EventWrite,
    KeyRead,
    LookupResult,
    NodeError,
    ReadResult,
    ReadStatus,
    RequestError,
    StoredEvent,
    WriteStatus,
)

from .stub_node import Reply, StubNode

READS = [KeyRead("card_risk", "c-1")]
NO_RESPONSE = Reply(None)


def create_answer(bound_ms: int, status: str = "FRESH", token: str = "read") -> object:
    result = {"view": "card_risk", "key": "c-1", "status": status, "features": {"count": 3}}
    return {"session_token": token, "results": [{**result, "staleness_bound_ms": bound_ms}]}


def create_write_reply(*statuses: str, token: str = "write") -> Reply:
    return Reply({"session_token": token, "results": [{"status": s} for s in statuses]})


class ClientTest(unittest.TestCase):
    def create_client(self, *nodes: StubNode) -> Client:
        for node in nodes:
            self.addCleanup(node.close)
        client = Client([node.url for node in nodes])
        self.addCleanup(client.close)
        return client

    def test_refuses_to_expose_the_auth_token(self) -> None:
        with self.assertRaisesRegex(ValueError, "without TLS"):
            Client("http://node.invalid:7001", auth_token="secret")
        with self.assertRaises(ValueError) as caught:
            Client("http://127.0.0.1:7001", auth_token="secret\n")
        self.assertNotIn("secret", str(caught.exception))

    def test_refuses_a_ca_file_whose_authority_has_revoked_nodes(self) -> None:
        with tempfile.NamedTemporaryFile(buffering=0) as file:
            file.write(b"# revoked: CN=node-4,O=test\n")
            with self.assertRaisesRegex(ValueError, "revoke-node"):
                Client("https://127.0.0.1:7001", ca_file=file.name)

    def test_explains_a_result_on_the_next_node(self) -> None:
        event = StoredEvent(7, "payments", "p-1", 90, 95, {"amount": 3})
        node = StubNode(Reply({"features": {"count": 1}, "events": [vars(event)]}))
        client = self.create_client(StubNode(NO_RESPONSE), node)
        result = ReadResult("card_risk", "c-1", ReadStatus.FRESH, 5, 2, evaluated_at=100, offset=7)

        explanation = client.explain(result, request={"amount": 4})

        self.assertEqual((explanation.features, explanation.events), ({"count": 1}, (event,)))
        expected = {"view": "card_risk", "version": 2, "key": "c-1", "offset": 7}
        expected |= {"evaluated_at": 100, "request": {"amount": 4}}
        self.assertEqual(node.requests, [("/v1/explain", expected)])
        with self.assertRaisesRegex(ValueError, "REFUSED"):
            client.explain(ReadResult("card_risk", "c-1", ReadStatus.REFUSED))
        with self.assertRaisesRegex(NodeError, "no slack"):
            self.create_client(StubNode(Reply({"error": "no slack"}, 503))).explain(result)

    def test_reports_incomplete_features(self) -> None:
        result = {"view": "card_risk", "key": "c-1", "status": "FRESH", "staleness_bound_ms": 5}
        answer = {"session_token": "a", "results": [{**result, "incomplete_features": ["count"]}]}
        context = self.create_client(StubNode(Reply(answer))).read_context(READS)
        self.assertEqual(context.results[0].incomplete_features, ("count",))

    def test_reports_the_cause_of_a_stale_result(self) -> None:
        result = {"view": "card_risk", "key": "c-1", "status": "STALE", "staleness_bound_ms": 9000}
        node = StubNode(Reply({"results": [{**result, "warning": "source east is behind"}]}))
        context = self.create_client(node).read_context(READS, on_stale="mark", timeout_ms=20_000)
        self.assertEqual(context.results[0].error, "source east is behind")

    def test_passes_the_newest_token_to_reads_and_writes(self) -> None:
        node = StubNode(
            create_write_reply("ACCEPTED", token="first"),
            Reply(create_answer(5, token="a+b")),
            create_write_reply("ACCEPTED", token="last"),
        )
        client = self.create_client(node)
        client.write_events("payments", [{}])
        self.assertEqual(client.read_context(READS).results[0].features, {"count": 3})
        client.write_events("a/b", [{}])
        self.assertEqual(node.requests[1][1]["session_token"], "first")
        self.assertEqual(node.requests[2][0], "/v1/streams/a%2Fb/events?session_token=a%2Bb")
        self.assertEqual(client.session_token, "last")

    def test_sends_the_fallback_only_if_it_is_set(self) -> None:
        node = StubNode(Reply(create_answer(5)))
        client = self.create_client(node)
        client.read_context(READS)
        client.read_context(READS, fallback="session")
        self.assertEqual([body.get("fallback") for _, body in node.requests], [None, "session"])

    def test_hedges_a_share_of_the_calls_to_slow_nodes_and_keeps_connections(self) -> None:
        first = StubNode(Reply(create_answer(5), delay_s=0.06))
        second = StubNode(Reply(create_answer(5), delay_s=0.2))
        client = self.create_client(first, second)
        with mock.patch("freshpipe.hedging._MAX_SILENCE_S", 60):
            for _ in range(50):
                client.read_context(READS, timeout_ms=20_000)
        self.assertLessEqual(len(first.requests) + len(second.requests), 50 + 20 + 5)
        self.assertLess(len(first.client_ports) + len(second.client_ports), 15)

    def test_leaves_a_silent_node_with_an_empty_hedge_budget(self) -> None:
        nodes = StubNode(Reply(None, delay_s=30)), StubNode(Reply(create_answer(5)))
        with mock.patch("freshpipe.hedging._MAX_HEDGE_COUNT", 0):
            context = self.create_client(*nodes).read_context(READS, timeout_ms=20_000)
        self.assertIs(context.status, ReadStatus.FRESH)

    def test_leaves_two_silent_nodes_with_an_empty_hedge_budget(self) -> None:
        nodes = [StubNode(Reply(None, delay_s=30)) for _ in range(2)]
        working_node = StubNode(Reply(create_answer(5)))
        with mock.patch("freshpipe.hedging._MAX_HEDGE_COUNT", 0):
            client = self.create_client(*nodes, working_node)
            for _ in range(100):
                if not working_node.requests:
                    client.read_context(READS, timeout_ms=100)
        self.assertTrue(working_node.requests)

    def test_adds_the_round_trip_before_it_classifies_freshness(self) -> None:
        client = self.create_client(StubNode(Reply(create_answer(1990), delay_s=0.02)))
        refused = client.read_context(READS, timeout_ms=20_000)
        self.assertEqual((refused.status, refused.results[0].features), (ReadStatus.REFUSED, {}))
        marked = client.read_context(READS, on_stale="mark", timeout_ms=20_000)
        self.assertEqual(marked.status, ReadStatus.STALE)
        self.assertEqual(marked.results[0].features, {"count": 3})
        self.assertGreaterEqual(marked.staleness_bound_ms or 0, 2010)

    def test_fails_over_and_stays_with_the_working_node(self) -> None:
        failed, working = StubNode(NO_RESPONSE), StubNode(Reply(create_answer(5)))
        client = self.create_client(failed, working)
        for _ in range(2):
            self.assertEqual(client.read_context(READS).status, ReadStatus.FRESH)
        self.assertEqual((len(failed.requests), len(working.requests)), (1, 2))

    def test_fails_over_from_a_node_that_does_not_answer(self) -> None:
        client = self.create_client(
            StubNode(Reply(None, delay_s=30)), StubNode(Reply(create_answer(5)))
        )
        self.assertEqual(client.read_context(READS).status, ReadStatus.FRESH)

    def create_client_with_paused_node(self, *nodes: StubNode) -> Client:
        """The first URL accepts connections and never reads them."""
        paused = socket.create_server(("127.0.0.1", 0))
        client = Client([f"http://127.0.0.1:{paused.getsockname()[1]}", *(n.url for n in nodes)])
        for resource in (paused, client, *nodes):
            self.addCleanup(resource.close)
        return client

    def test_gives_healthy_nodes_the_rest_of_the_timeout_beside_a_paused_node(self) -> None:
        second, third = StubNode(Reply(create_answer(5))), StubNode(Reply(create_answer(5)))
        client = self.create_client_with_paused_node(second, third)
        self.assertEqual(client.read_context(READS, timeout_ms=30_000).status, ReadStatus.FRESH)
        self.assertGreater((second.requests + third.requests)[0][1]["timeout_ms"], 20_000)

    def test_write_leaves_a_paused_node_before_the_attempt_timeout(self) -> None:
        client = self.create_client_with_paused_node(StubNode(create_write_reply("ACCEPTED")))
        (result,) = client.write_events("payments", [{}], timeout_ms=6500)
        self.assertEqual(result.status, WriteStatus.ACCEPTED)

    def test_raises_a_certificate_failure_of_every_node_without_retry(self) -> None:
        client = Client(["https://127.0.0.1:1", "https://127.0.0.1:2"])
        failure = ssl.SSLCertVerificationError("certificate verify failed")
        with mock.patch("asyncio.open_connection", side_effect=failure) as connect:
            self.assertRaises(ssl.SSLCertVerificationError, client.write_events, "payments", [{}])
            self.assertRaises(ssl.SSLCertVerificationError, client.read_context, READS)
        self.assertEqual(connect.call_count, 4)

    def test_reads_conflict_from_the_results_of_a_503(self) -> None:
        results = [{"status": "DUPLICATE", "conflict": True}, {"status": "UNKNOWN"}]
        node = StubNode(Reply({"results": results}, 503), create_write_reply("ACCEPTED"))
        written = self.create_client(node).write_events("payments", [{}, {}])
        self.assertEqual(
            [(result.status.name, result.conflict) for result in written],
            [("DUPLICATE", True), ("ACCEPTED", False)],
        )

    def test_reads_the_lookups_of_a_write(self) -> None:
        lookups = {"category": {"status": "FRESH", "staleness_bound_ms": 14}}
        node = StubNode(Reply({"results": [{"status": "ACCEPTED", "lookups": lookups}]}))
        [written] = self.create_client(node).write_events("payments", [{}])
        self.assertEqual(written.lookups, {"category": LookupResult(ReadStatus.FRESH, 14)})

    def test_resends_all_rows_of_a_batch_with_its_write_id(self) -> None:
        node = StubNode(
            create_write_reply("ACCEPTED", "UNKNOWN"), create_write_reply("DUPLICATE", "ACCEPTED")
        )
        client = self.create_client(node)
        rows = [{"id": "a"}, {"id": "b"}]
        written = client.write_rows("merchants", rows)
        client.write_rows("merchants", rows)
        self.assertEqual([result.status for result in written], [WriteStatus.ACCEPTED] * 2)
        self.assertEqual([body for _, body in node.requests], [rows] * 3)
        ids = [parse_qs(urlsplit(path).query)["write_id"] for path, _ in node.requests]
        self.assertEqual(ids[0], ids[1])
        self.assertNotEqual(ids[0], ids[2])

    def test_deletes_a_row_by_its_encoded_key(self) -> None:
        node = StubNode(create_write_reply("ACCEPTED"))
        self.assertTrue(self.create_client(node).delete_row("t", "a/b", version=3).is_acknowledged)
        self.assertRegex(node.requests[0][0], r"^/v1/tables/t/rows/a%2Fb\?version=3&")

    def test_ages_a_stale_answer_while_it_asks_other_nodes(self) -> None:
        client = self.create_client(
            StubNode(Reply(create_answer(3000, "STALE"))), StubNode(Reply(None, delay_s=0.1))
        )
        context = client.read_context(READS, on_stale="mark", timeout_ms=20_000)
        self.assertEqual(context.status, ReadStatus.STALE)
        self.assertGreaterEqual(context.staleness_bound_ms or 0, 3100)

    def test_refuses_when_no_node_has_results(self) -> None:
        client = self.create_client(StubNode(Reply({"error": "no metadata"}, 503)))
        context = client.read_context(READS)
        self.assertEqual((context.status, context.staleness_bound_ms), (ReadStatus.REFUSED, None))
        self.assertIn("no metadata", context.results[0].error or "")

    def test_reconnects_after_an_idle_connection_was_closed(self) -> None:
        client = self.create_client(StubNode(Reply(create_answer(5), closes_connection=True)))
        for _ in range(2):
            self.assertEqual(client.read_context(READS).status, ReadStatus.FRESH)

    def test_repeats_a_read_whose_reused_connection_fails(self) -> None:
        client = self.create_client(
            StubNode(Reply(create_answer(5)), NO_RESPONSE, Reply(create_answer(5)))
        )
        for _ in range(2):
            self.assertEqual(client.read_context(READS, timeout_ms=20_000).status, ReadStatus.FRESH)

    def test_reads_the_chunked_response_of_a_proxy(self) -> None:
        client = self.create_client(StubNode(Reply(create_answer(5), is_chunked=True)))
        for _ in range(2):
            self.assertEqual(client.read_context(READS, timeout_ms=20_000).status, ReadStatus.FRESH)

    def test_takes_the_token_of_a_refusal_beside_an_unreachable_node(self) -> None:
        result = {"view": "card_risk", "key": "c-1", "status": "REFUSED"}
        restored = StubNode(Reply({"session_token": "restored", "results": [result]}, 503))
        client = self.create_client(StubNode(NO_RESPONSE), restored)
        with mock.patch("freshpipe.hedging._MAX_HEDGE_DELAY_S", 10):
            client.read_context(READS, timeout_ms=20_000)
        self.assertEqual(client.session_token, "restored")

    def test_does_not_add_the_time_that_the_node_waited(self) -> None:
        result = {"view": "card_risk", "key": "c-1", "status": "FRESH", "staleness_bound_ms": 1350}
        client = self.create_client(StubNode(Reply({"waited_ms": 1350, "results": [result]})))
        with (
            mock.patch("freshpipe.hedging.time", monotonic=lambda: 0),
            mock.patch("freshpipe.answers.time", monotonic=lambda: 1.5),
        ):
            context = client.read_context(READS, timeout_ms=20_000)
        self.assertEqual((context.status, context.staleness_bound_ms), (ReadStatus.FRESH, 1500))

    def test_raises_for_a_bad_request(self) -> None:
        client = self.create_client(StubNode(Reply({"error": "unknown view"}, 404)))
        with self.assertRaisesRegex(RequestError, "404: unknown view"):
            client.read_context(READS)

    def test_resends_only_unknown_events_in_order(self) -> None:
        first = StubNode(create_write_reply("UNKNOWN", "ACCEPTED", "REJECTED", "UNKNOWN"))
        last = StubNode(create_write_reply("DUPLICATE", "ACCEPTED"))
        client = self.create_client(first, StubNode(NO_RESPONSE), last)
        results = client.write_events("payments", ({"event_id": name} for name in "abcd"))
        self.assertEqual(
            [result.status.name for result in results],
            ["DUPLICATE", "ACCEPTED", "REJECTED", "ACCEPTED"],
        )
        self.assertEqual(last.requests[0][1], [{"event_id": "a"}, {"event_id": "d"}])

    def test_rejected_resend_stays_unknown(self) -> None:
        for rejection in (create_write_reply("REJECTED"), Reply({"error": "unknown token"}, 401)):
            node = StubNode(create_write_reply("ACCEPTED", "UNKNOWN"), rejection)
            results = self.create_client(node).write_events("payments", [{}, {}])
            self.assertEqual([result.status.name for result in results], ["ACCEPTED", "UNKNOWN"])
            self.assertEqual(len(node.requests), 2)

    def test_rejected_resend_after_a_reused_connection_failed_stays_unknown(self) -> None:
        node = StubNode(create_write_reply("ACCEPTED"), NO_RESPONSE, create_write_reply("REJECTED"))
        client = self.create_client(node)
        client.write_events("payments", [{}])
        self.assertEqual(client.write_events("payments", [{}])[0].status, WriteStatus.UNKNOWN)
        self.assertEqual(len(node.requests), 3)

    def test_rejects_an_event_after_an_idle_connection_was_closed(self) -> None:
        rejection = Reply(create_write_reply("REJECTED").body, closes_connection=True)
        client = self.create_client(StubNode(rejection))
        client.write_events("payments", [{}])
        ((reader, _),) = client._get_client()._nodes[0]._idle_connections
        while not reader.at_eof():
            time.sleep(0.001)
        self.assertEqual(client.write_events("payments", [{}])[0].status, WriteStatus.REJECTED)

    def test_forked_process_continues_the_session_on_its_own_connection(self) -> None:
        node = StubNode(Reply(create_answer(5)))
        client = self.create_client(node)
        client.read_context(READS, timeout_ms=20_000)
        child = multiprocessing.get_context("fork").Process(
            target=lambda: client.read_context(READS, timeout_ms=20_000), daemon=True
        )
        child.start()
        child.join(30)
        client.read_context(READS, timeout_ms=20_000)
        self.assertEqual((child.exitcode, len(node.requests), len(node.client_ports)), (0, 3, 2))
        self.assertEqual(node.requests[1][1]["session_token"], "read")

    def test_token_of_overlapping_calls_requires_latest_reads(self) -> None:
        node = StubNode(create_write_reply("ACCEPTED", token="unchanged"))
        self.addCleanup(node.close)

        async def write_concurrently() -> str | None:
            async with AsyncClient(node.url, session_token="unchanged") as client:
                await asyncio.gather(*(client.write_events("payments", [{}]) for _ in range(2)))
                return client.session_token

        self.assertEqual(asyncio.run(write_concurrently()), "unchanged~")

    def test_resends_a_decision_as_a_retry(self) -> None:
        result = {"view": "v", "status": "FRESH", "staleness_bound_ms": 5, "before_write": True}
        skipped = {"view": "w", "key": None, "status": "SKIPPED"}
        first = StubNode(NO_RESPONSE)
        second = StubNode(Reply({"results": [result, skipped], "write": {"status": "DUPLICATE"}}))
        context = self.create_client(first, second).read_context(
            [KeyRead("v"), KeyRead("w", None)], write=EventWrite("payments", {}), timeout_ms=20_000
        )
        self.assertEqual((context.status, context.results[0].before_write), (ReadStatus.FRESH, True))
        self.assertEqual(context.staleness_bound_ms, context.results[0].staleness_bound_ms)
        resent = second.requests[0][1]
        self.assertEqual(resent["write"], {"stream": "payments", "event": {}, "retry": True})
        self.assertEqual(resent["reads"], [{"view": "v"}, {"view": "w", "key": None}])

    def test_sends_no_batch_after_one_that_stays_unknown(self) -> None:
        node = StubNode(create_write_reply("ACCEPTED"), create_write_reply("UNKNOWN"))
        events = [{"event_id": name, "note": "x" * 200_000} for name in "abc"]
        results = self.create_client(node).write_events("payments", events, timeout_ms=2000)
        self.assertEqual([r.status.name for r in results], ["ACCEPTED", "UNKNOWN", "UNKNOWN"])
        self.assertEqual({body[0]["event_id"] for _, body in node.requests}, {"a", "b"})

    def test_reports_unknown_at_the_timeout(self) -> None:
        client = self.create_client(StubNode(create_write_reply("UNKNOWN")))
        (result,) = client.write_events("payments", [{}], timeout_ms=200)
        self.assertEqual(result.status, WriteStatus.UNKNOWN)

    def test_rejects_only_the_events_that_cannot_be_encoded(self) -> None:
        node = StubNode(create_write_reply("ACCEPTED"))
        events = [
            {"event_time": datetime(2027, 1, 7)},  # noqa: DTZ001
            {"event_time": datetime(2027, 1, 7, tzinfo=timezone.utc)},
            {"amount": float("nan")},
        ]
        results = self.create_client(node).write_events("payments", events)
        self.assertEqual([r.status.name for r in results], ["REJECTED", "ACCEPTED", "REJECTED"])
        self.assertRegex(results[0].error or "", "event_time.*time zone")
        self.assertEqual(node.requests[0][1], [{"event_time": "2027-01-07T00:00:00.000+00:00"}])
