package io.freshpipe.cli.api;

import static io.freshpipe.cli.api.ClusterFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Kafka producers against node processes. */
class KafkaIntegrationTest extends SharedClusterTest {
  @Test
  void appliesValidEventsAndKeepsInvalidRecordsAcrossARestartOfAllNodes() throws Exception {
    String poison =
        createPayment("p-2", System.currentTimeMillis(), "mixed").put("amount", "x").toString();
    try (KafkaProducer<String, String> producer = createProducer(true)) {
      for (Future<RecordMetadata> result :
          sendBatch(
              producer,
              "payments",
              createEvent("p-1"),
              poison,
              null,
              "\033[2J",
              createEvent("p-3"))) {
        result.get();
      }
      fixture.getCluster().killAllNodes();
      fixture.startNodes();
      sendBatch(producer, "payments", createEvent("p-4")).getFirst().get();
    }
    assertThat(fixture.readFeatures("mixed").path("count_1d").asInt()).isEqualTo(3);
    JsonNode records = listRejected("payments");
    assertThat(records.findValuesAsString("value")).containsExactly(poison, "\033[2J");
    assertThat(records.get(0).path("reason").asString()).contains("amount");
    await()
        .untilAsserted(
            () ->
                assertThat(
                        fixture.getText(1, "/metrics")
                            + fixture.getText(2, "/metrics")
                            + fixture.getText(3, "/metrics"))
                    .contains("freshpipe_rejected_records{stream=\"payments\"} 2.0"));

    assertThat(fixture.runSuccessfully("rejected", "payments", "--clear").output())
        .contains("client checkout", poison)
        .doesNotContain("\033");
    assertThat(listRejected("payments")).isEmpty();
    assertThat(fixture.runCommand("rejected", "paymnets").errors()).contains("unknown stream");
  }

  @Test
  void pagesAndClearsManyInvalidRecordsOfAllPartitions() throws Exception {
    fixture.runSuccessfully(
        "apply",
        fixture.writeFile(
            "noisy.yaml",
            "streams: {noisy: {retention: 1d, fields: {card_id: string}, keys: {card: card_id}}}"));
    List<String> values =
        IntStream.range(0, 400)
            .mapToObj(index -> index + "x".repeat(index % 10 == 0 ? 500_000 : 10))
            .toList();
    try (KafkaProducer<String, String> producer = createProducer(false)) {
      for (Future<RecordMetadata> result :
          sendBatch(producer, "noisy", values.toArray(String[]::new))) {
        result.get();
      }
    }
    assertThat(
            fixture.callRoute(3, "DELETE", "/v1/streams/noisy/rejected?max_count=399", "").status())
        .isEqualTo(409);

    JsonNode listing =
        fixture.runSuccessfully("rejected", "noisy", "--json", "--clear").parseJson();
    assertThat(listing.findValuesAsString("value"))
        .map(String::hashCode)
        .containsExactlyInAnyOrderElementsOf(values.stream().map(String::hashCode).toList());
    assertThat(listRejected("noisy")).isEmpty();
  }

  @Test
  void unknownFieldIsRejectedOnEveryInputPath(@TempDir Path directory) throws Exception {
    fixture.runSuccessfully(
        "apply",
        fixture.writeFile(
            "exact.yaml",
            "streams: {exact: {retention: 1d, on_unknown_field: reject, fields: {card_id: string}, keys: {card: card_id}}}"));
    long time = System.currentTimeMillis() - 60_000;
    String event = createPayment("e-1", time, "c").put("amout", 5).toString();
    String expectedError = "'amout', which is not a field of stream 'exact'";
    try (KafkaProducer<String, String> producer = createProducer(true)) {
      sendBatch(producer, "exact", event).getFirst().get();
    }

    assertThat(listRejected("exact").findValuesAsString("reason"))
        .singleElement()
        .asString()
        .contains(expectedError);
    assertThat(fixture.callRoute(1, "POST", "/v1/streams/exact/events", event).json().toString())
        .contains("REJECTED", expectedError);
    for (String file :
        List.of(
            fixture.writeFile("exact.jsonl", event),
            fixture.writeFile(
                "exact.csv", "event_id,event_time,card_id,amout\ne-1," + time + ",c,5\n"))) {
      ClusterFixture.CommandResult result = fixture.runCommand("backfill", "exact", file);
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errors()).contains(expectedError).doesNotContain("Exception");
    }

    Path partitionedFile = Files.createDirectory(directory.resolve("day=1")).resolve("exact.csv");
    Files.writeString(partitionedFile, "event_id,event_time,Card ID\ne-1," + time + ",c\n");
    assertThat(fixture.runSuccessfully("backfill", "exact", partitionedFile.toString()).output())
        .contains("1 accepted");
  }

  @Test
  void failsTheWholeBatchOfAStreamThatRejectsBatches() throws Exception {
    fixture.runSuccessfully(
        "apply",
        fixture.writeFile(
            "strict.yaml",
            """
        streams:
          strict: {retention: 1d, on_invalid: reject_batch, fields: {card_id: string}, keys: {card: card_id}}
        views:
          strict_cards: {version: 1, entity: card, features: {event_count: {stream: strict, function: count, window: 1h}}}
        """),
        "--wait");
    try (KafkaProducer<String, String> producer = createProducer(true)) {
      List<Future<RecordMetadata>> results =
          sendBatch(producer, "strict", createEvent("s-1"), "{}");
      assertThatThrownBy(results.get(0)::get).hasMessageContaining("part of a batch");
      assertThatThrownBy(results.get(1)::get).hasMessageContaining("event_id");
      sendBatch(producer, "strict", null, createEvent("s-2")).getLast().get();
    }
    assertThat(
            fixture
                .runSuccessfully("get", "strict_cards", "mixed", "--json")
                .parseJson()
                .findValue("event_count")
                .asInt())
        .isEqualTo(1);
    assertThat(listRejected("strict")).isEmpty();
  }

  private static JsonNode listRejected(String stream) throws Exception {
    ClusterFixture.Answer answer =
        fixture.callRoute(2, "GET", "/v1/streams/" + stream + "/rejected", "");
    assertThat(answer.status()).isEqualTo(200);
    return answer.json().path("records");
  }

  private static String createEvent(String eventId) {
    return createPayment(eventId, System.currentTimeMillis(), "mixed").toString();
  }

  private static List<Future<RecordMetadata>> sendBatch(
      KafkaProducer<String, String> producer, String topic, String... values) {
    List<Future<RecordMetadata>> results =
        Stream.of(values).map(value -> producer.send(new ProducerRecord<>(topic, value))).toList();
    producer.flush();
    return results;
  }

  private static KafkaProducer<String, String> createProducer(boolean isIdempotent)
      throws IOException {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            fixture.getCluster().getNode(1).kafkaAddress(),
            "client.id",
            "checkout",
            "enable.idempotence",
            isIdempotent,
            "linger.ms",
            20_000),
        new StringSerializer(),
        new StringSerializer());
  }
}
