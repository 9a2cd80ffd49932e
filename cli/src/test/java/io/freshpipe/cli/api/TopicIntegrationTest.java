package io.freshpipe.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.StringValue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Node processes that read a real broker's topics. Each test has a stream, a topic and a view of
 * one name.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TopicIntegrationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String AVRO_SCHEMA =
      """
      {"type": "record", "name": "Payment", "fields": [
        {"name": "eventId", "type": "string"},
        {"name": "eventTime", "type": {"type": "long", "logicalType": "timestamp-micros"}},
        {"name": "card", "type": {"type": "record", "name": "Card", "fields": [{"name": "id", "type": "string"}]}},
        AMOUNT_FIELD]}
      """;

  @TempDir static Path directory;
  private static KafkaFixture kafka;
  private static ClusterFixture fixture;
  private static KafkaProducer<byte[], byte[]> producer;

  @BeforeAll
  static void startServers() throws Exception {
    kafka = new KafkaFixture(directory.resolve("kafka"));
    fixture = new ClusterFixture(directory, kafka.createNodeConfig());
    fixture.getCluster().setExtraJvmOptions("-Xms128m", "-Xmx1g");
    fixture.startNodes();
    producer = createProducer(Map.of("bootstrap.servers", kafka.getAddress()));
  }

  @AfterAll
  static void stopServers() {
    Utils.closeQuietly(producer, "producer");
    Utils.closeQuietly(fixture, "nodes");
    Utils.closeQuietly(kafka, "Kafka");
  }

  @Test
  void loadsATopicAndCountsEachRecordOnceAcrossKilledNodes() throws Exception {
    kafka.createTopic("loaded", 4);
    for (var result :
        IntStream.range(0, 5000)
            .mapToObj(
                i ->
                    producer.send(
                        new ProducerRecord<>(
                            "loaded", i % 4, null, createJson(1, Duration.ofSeconds(i)))))
            .toList()) {
      result.get();
    }
    sendValue("loaded", 0, createJson(1, Duration.ofDays(3)));
    sendValue("loaded", 0, null);
    sendValue("loaded", 1, "not JSON".getBytes(UTF_8));
    applyTopic("loaded", "");
    waitForTotal("loaded", 5000);
    waitForStatus(
        "has tombstones (1 so far), which a stream ignores; to keep each key's newest row, define it under 'tables'");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(fixture.runSuccessfully("status").output())
                    .containsPattern("loaded +loaded +5,?003 +5,?003 +0 +1\\b"));
    assertThat(fixture.runSuccessfully("rejected", "loaded").output())
        .contains("loaded-1@1250", "not JSON");
    assertThat(
            fixture.getText(1, "/metrics")
                + fixture.getText(2, "/metrics")
                + fixture.getText(3, "/metrics"))
        .contains("freshpipe_topic_expired_records{stream=\"loaded\"} 1.0");

    fixture.getCluster().killNode(1);
    kafka.admin.createPartitions(Map.of("loaded", NewPartitions.increaseTo(6))).all().get();
    for (int partition = 0; partition < 6; partition++) {
      sendValue("loaded", partition, createJson(1, Duration.ZERO));
    }
    waitForTotal("loaded", 5006);

    // Without stored positions, the readers would miss these records.
    fixture.getCluster().killAllNodes();
    deleteRecords("loaded", 1000);
    fixture.startNodes();
    sendValue("loaded", 0, createJson(1, Duration.ZERO));
    waitForTotal("loaded", 5007);
  }

  @Test
  void tableFollowsACompactedTopicWithTombstones() throws Exception {
    kafka.createTopic("blocked", 1);
    setTopicConfig("blocked", "segment.ms", "100");
    setTopicConfig("blocked", "min.cleanable.dirty.ratio", "0");
    setTopicConfig("blocked", "cleanup.policy", "compact");
    long nowMillis = System.currentTimeMillis();
    sendRow("blocked", "a", "{\"card\": \"a\", \"reason\": \"compacted\"}", nowMillis);
    sendRow("blocked", "a", "{\"card\": \"a\", \"reason\": \"stolen\"}", nowMillis);
    waitUntilCompacted("blocked", 1, "z".getBytes(UTF_8), () -> "{}".getBytes(UTF_8));
    sendRow("blocked", "b", "{\"reason\": \"lower offset\"}", nowMillis);
    sendRow("blocked", "b", "{\"reason\": \"higher offset\"}", 1000);
    String table =
        "tables: {blocked: {key: card, fields: {card: string, reason: string}, topic: %s}}";
    String file =
        fixture.writeFile("blocked.yaml", table.formatted("{cluster: main, name: blocked}"));

    fixture.runSuccessfully("apply", file, "--wait");

    assertThat(readCurrentRow("blocked", "a").at("/features/reason").asString())
        .isEqualTo("stolen");
    assertThat(readCurrentRow("blocked", "b").at("/features/reason").asString())
        .isEqualTo("higher offset");
    sendRow("blocked", "{\"card\": \"a\"}", null, nowMillis);
    assertThat(readCurrentRow("blocked", "a").path("exists").asBoolean(true)).isFalse();

    fixture.callRoute(
        1, "POST", "/v1/tables/blocked/rows", "{\"card\": \"b\", \"reason\": \"direct\"}");
    fixture.runSuccessfully("apply", fixture.writeFile("none.yaml", table.formatted("none")));
    fixture.runSuccessfully("apply", file);
    assertThat(readCurrentRow("blocked", "a").path("exists").asBoolean(true)).isFalse();
    assertThat(readCurrentRow("blocked", "b").at("/features/reason").asString())
        .isEqualTo("direct");

    sendRow("blocked", "card:c", "{\"card\": \"c\"}", nowMillis);
    sendRow("blocked", "{}", null, nowMillis);
    waitForStatus("Topic blocked of table blocked has records whose key is not their row's");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(fixture.runSuccessfully("rejected", "blocked").output())
                    .contains("lacks the field card"));
    fixture.runSuccessfully("drop", "--table", "blocked");
  }

  @Test
  void rowIsNotFreshAfterKafkaRemovesItsUnreadTombstone() throws Exception {
    kafka.createTopic("unblocked", 1);
    setTopicConfig("unblocked", "segment.ms", "100");
    setTopicConfig("unblocked", "min.cleanable.dirty.ratio", "0");
    setTopicConfig("unblocked", "delete.retention.ms", "1");
    setTopicConfig("unblocked", "cleanup.policy", "compact");
    sendRow("unblocked", "deleted", "{}", System.currentTimeMillis());
    String table =
        "tables: {unblocked: {key: card, fields: {card: string}, topic: {cluster: main, name: unblocked}}}";
    fixture.runSuccessfully("apply", fixture.writeFile("unblocked.yaml", table), "--wait");
    assertThat(readCurrentRow("unblocked", "deleted").path("exists").asBoolean()).isTrue();

    fixture.getCluster().killAllNodes();
    try {
      sendRow("unblocked", "deleted", null, System.currentTimeMillis());
      sendRow("unblocked", "retained", "{}", System.currentTimeMillis());
      waitUntilCompacted("unblocked", 2, "z".getBytes(UTF_8), () -> "{}".getBytes(UTF_8));
    } finally {
      fixture.startNodes();
    }

    waitForStatus("a tombstone may be missing");
    String read = "{\"reads\": [{\"table\": \"unblocked\", \"key\": \"deleted\"}]}";
    assertThat(
            fixture
                .callRoute(2, "POST", "/v1/context", read)
                .json()
                .at("/results/0/status")
                .asString())
        .isIn("STALE", "REFUSED");

    fixture.runSuccessfully("drop", "--table", "unblocked");

    fixture.runSuccessfully("apply", fixture.writeFile("unblocked.yaml", table), "--wait");

    assertThat(readCurrentRow("unblocked", "retained").path("exists").asBoolean()).isTrue();
    assertThat(readCurrentRow("unblocked", "deleted").path("exists").asBoolean()).isFalse();
  }

  @Test
  void eventsOfATopicAndTheKafkaPortGetTheirLookups() throws Exception {
    kafka.createTopic("rated", 2);
    String table = "tables: {rates: {key: id, fields: {id: long, rate: long}}}";
    fixture.runSuccessfully("apply", fixture.writeFile("rates.yaml", table), "--wait");
    fixture.callRoute(
        1,
        "POST",
        "/v1/tables/rates/rows",
        "[{\"id\": 1, \"rate\": 10}, {\"id\": 2, \"rate\": 200}]");
    sendValue("rated", 0, createJson(1, Duration.ofHours(1)));
    String pipeline =
        createPipeline("rated", "")
            .replace(
                "amount: long}",
                "amount: long, rate: long}\n    lookups: {rate: {table: rates, key: amount, field: rate}}")
            .replace("value: amount", "value: rate");
    fixture.runSuccessfully("apply", fixture.writeFile("rated.yaml", pipeline), "--wait");
    waitForTotal("rated", 10);

    sendValue("rated", 1, createJson(2, Duration.ZERO));
    sendValue("rated", 1, createJson(3, Duration.ZERO));
    sendToKafkaPort("rated", createJson(2, Duration.ZERO), 3);

    waitForTotal("rated", 410);
  }

  @Test
  void tombstoneWithAnAvroOrBinaryKeyDeletesItsRow() throws Exception {
    kafka.createTopic("bins", 1);
    int schemaId = kafka.registerSchema("bins-key", "AVRO", "\"long\"");
    for (String bin : List.of("411111", "550000", "370000")) {
      sendRow("bins", bin, "{}", System.currentTimeMillis());
    }
    ByteArrayOutputStream avroKey = startValue(schemaId);
    EncoderFactory.get().directBinaryEncoder(avroKey, null).writeLong(411111);
    for (byte[] key :
        List.of(avroKey.toByteArray(), ByteBuffer.allocate(Long.BYTES).putLong(550000).array())) {
      producer.send(new ProducerRecord<>("bins", key, null)).get();
    }
    String table =
        "tables: {bins: {key: bin, fields: {bin: long}, topic: {cluster: main, name: bins, format: avro}}}";

    fixture.runSuccessfully("apply", fixture.writeFile("bins.yaml", table), "--wait");

    for (String bin : List.of("411111", "550000", "370000")) {
      assertThat(readCurrentRow("bins", bin).path("exists").asBoolean())
          .as(bin)
          .isEqualTo(bin.equals("370000"));
    }
  }

  /** It is last, since the erasure's batch rebuilds every view. */
  @Test
  @Order(Integer.MAX_VALUE)
  void invalidRecordThatIsReadAfterAnErasureLosesTheKey() throws Exception {
    kafka.createTopic("backlog", 1);
    String value = "{\"card\":{\"id\":\"c\"},\"before\":{\"card\":{\"id\":\"%s\"}}}";
    sendValue("backlog", 0, value.formatted("erased-card").getBytes(UTF_8));
    String pipeline = createPipeline("backlog", "").replaceAll(".*topic:.*\n", "");
    fixture.runSuccessfully("apply", fixture.writeFile("backlog.yaml", pipeline), "--wait");
    fixture.runSuccessfully("erase", "card", "erased-card");

    applyTopic("backlog", "");

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        fixture
                            .callRoute(1, "GET", "/v1/streams/backlog/rejected", "")
                            .json()
                            .findValuesAsString("value"))
                    .containsExactly(value.formatted("***********")));
  }

  @Test
  void startsAtTheApplyAndIsStaleBehindAnOpenTransaction() throws Exception {
    kafka.createTopic("transacted", 1);
    sendValue("transacted", 0, createJson(1000, Duration.ZERO));
    applyTopic("transacted", ", start: latest");
    sendValue("transacted", 0, createJson(1, Duration.ZERO));
    try (var transactional =
        createProducer(Map.of("bootstrap.servers", kafka.getAddress(), "transactional.id", "t"))) {
      transactional.initTransactions();
      transactional.beginTransaction();
      transactional.send(new ProducerRecord<>("transacted", createJson(100, Duration.ZERO))).get();
      sendValue("transacted", 0, createJson(2, Duration.ZERO));
      waitForProblem("transacted", "a transaction is open");
      transactional.abortTransaction();
      transactional.beginTransaction();
      transactional.send(new ProducerRecord<>("transacted", createJson(4, Duration.ZERO))).get();
      transactional.commitTransaction();
    }
    waitForTotal("transacted", 7);

    kafka.sendSignal(kafka.broker, "STOP");
    try {
      waitForProblem("transacted", "does not answer");
    } finally {
      kafka.sendSignal(kafka.broker, "CONT");
    }
    waitForTotal("transacted", 7);
  }

  @Test
  void staysStaleAfterALossUntilItIsAccepted() throws Exception {
    applyTopic("lossy", "");
    waitForProblem("lossy", "the topic does not exist");
    kafka.createTopic("lossy", 1);
    waitForTotal("lossy", 0);
    fixture.getCluster().killAllNodes();
    sendValue("lossy", 0, createJson(100, Duration.ZERO));
    sendValue("lossy", 0, createJson(1, Duration.ZERO));
    deleteRecords("lossy", 1);
    fixture.startNodes();
    waitForProblem("lossy", "offsets 0 to 0 of Kafka partition 0 expired unread");
    fixture.runSuccessfully("accept-loss", "lossy");
    waitForTotal("lossy", 1);

    kafka.admin.deleteTopics(List.of("lossy")).all().get();
    kafka.createTopic("lossy", 1);
    try (var newProducer = createProducer(Map.of("bootstrap.servers", kafka.getAddress()))) {
      newProducer.send(new ProducerRecord<>("lossy", createJson(2, Duration.ZERO))).get();
    }
    waitForProblem("lossy", "was deleted");
    assertThat(fixture.callRoute(1, "DELETE", "/v1/streams/lossy/topic/loss", "").status())
        .isEqualTo(200);
    waitForTotal("lossy", 3);
  }

  @Test
  void decodesAvroFromATopicAndTheKafkaPortAndWaitsForTheRegistry() throws Exception {
    String first = AVRO_SCHEMA.replace("AMOUNT_FIELD", "{\"name\": \"amount\", \"type\": \"int\"}");
    String second =
        AVRO_SCHEMA.replace(
            "AMOUNT_FIELD", "{\"name\": \"minor\", \"aliases\": [\"amount\"], \"type\": \"long\"}");
    int firstId = kafka.registerSchema("avro-value", "AVRO", first);
    int secondId = kafka.registerSchema("avro-value", "AVRO", second);
    kafka.createTopic("avro", 1);
    applyTopic("avro", ", format: avro");
    sendValue("avro", 0, createAvro(firstId, 1));
    sendValue("avro", 0, createAvro(9999, 100));
    // On two cores, loading a parser's classes can outlast a write's wait for its schema.
    sendToKafkaPort("avro", createAvro(firstId, 2), Integer.MAX_VALUE);
    // No node has fetched this schema, so with no retry the write must wait for it.
    String unfetched = first.replace("\"type\": \"int\"", "\"type\": \"int\", \"default\": 0");
    sendToKafkaPort(
        "avro", createAvro(kafka.registerSchema("new-value", "AVRO", unfetched), 16), 0);
    waitForTotal("avro", 19);

    kafka.sendSignal(kafka.registry, "STOP");
    try {
      sendValue("avro", 0, createAvro(secondId, 4));
      waitForProblem("avro", "the schema registry did not answer");
    } finally {
      kafka.sendSignal(kafka.registry, "CONT");
    }
    waitForTotal("avro", 23);
    assertThat(
            fixture
                .callRoute(1, "GET", "/v1/streams/avro/rejected", "")
                .json()
                .findValuesAsString("reason"))
        .singleElement()
        .asString()
        .contains("has no", "9999");

    sendValue("avro", 0, createAvro(secondId + 100, 200));
    sendValue("avro", 0, createAvro(secondId, 8));
    waitForProblem("avro", "freshpipe accept-loss avro");
    assertThat(fixture.runSuccessfully("accept-loss", "avro").output())
        .contains("[" + (secondId + 100) + "]");
    waitForTotal("avro", 31);
  }

  @Test
  void acceptsTheLossOfASchemaThatBlocksAProducerAtTheKafkaPort() throws Exception {
    int schemaId =
        kafka.registerSchema(
            "port-value",
            "AVRO",
            AVRO_SCHEMA.replace("AMOUNT_FIELD", "{\"name\": \"amount\", \"type\": \"long\"}"));
    String pipeline = createPipeline("port", "").replace("name: port", "format: avro");
    fixture.runSuccessfully("apply", fixture.writeFile("port.yaml", pipeline), "--wait");
    try (var direct =
        createProducer(
            Map.of("bootstrap.servers", fixture.getCluster().getNode(2).kafkaAddress()))) {
      var invalidResult =
          direct.send(new ProducerRecord<>("port", 0, null, createAvro(schemaId + 200, 100)));
      var result = direct.send(new ProducerRecord<>("port", 0, null, createAvro(schemaId, 1)));
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(fixture.callRoute(2, "GET", "/v1/status", "").json().toString())
                      .contains("freshpipe accept-loss port"));
      assertThat(result).isNotDone();

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(fixture.runSuccessfully("accept-loss", "port").output())
                      .contains("[" + (schemaId + 200) + "]"));

      invalidResult.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      result.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
    waitForTotal("port", 1);
    assertThat(fixture.runSuccessfully("rejected", "port").output()).contains("has no");
  }

  @Test
  void decodesProtobufWithAReference() throws Exception {
    kafka.registerSchema(
        "card.proto",
        "PROTOBUF",
        "syntax = \"proto3\"; package pay; message Card { string id = 1; }");
    int id =
        kafka.registerSchema(
            "proto-value",
            "PROTOBUF",
            """
        syntax = "proto3";
        package pay;
        import "card.proto";
        message Payment { int64 event_id = 1; int64 event_time = 2; Card card = 3; int64 amount = 4; }
        """,
            "card.proto");
    kafka.createTopic("proto", 1);
    applyTopic("proto", ", format: protobuf");
    sendValue("proto", 0, createProtobuf(id, 1));
    // On two cores, loading the Protobuf compiler's classes can outlast the wait for a schema.
    sendToKafkaPort("proto", createProtobuf(id, 2), Integer.MAX_VALUE);
    waitForTotal("proto", 3);
  }

  @Test
  void namesAnUnknownClusterAndAWrongPassword() throws Exception {
    String pipeline = createPipeline("refused", "");
    assertThat(
            fixture
                .runCommand(
                    "apply", fixture.writeFile("typo.yaml", pipeline.replace("main", "mian")))
                .errors())
        .contains("kafka_clusters.mian", "[main, wrong_password]");
    fixture.runSuccessfully(
        "apply",
        fixture.writeFile("refused.yaml", pipeline.replace("main", "wrong_password")),
        "--wait");
    waitForProblem("refused", "Authentication failed");
    fixture.runSuccessfully(
        "apply", fixture.writeFile("none.yaml", "streams: {refused: {topic: none}}"));
    waitForTotal("refused", 0);
  }

  @Test
  void staysFreshBesideANodeThatKafkaRefuses() throws Exception {
    kafka.createTopic("covered", 3);
    applyTopic("covered", "");
    waitForTotal("covered", 0);
    Path manifest = fixture.getCluster().getDirectory().resolve("cluster.json");

    try {
      Files.writeString(manifest, Files.readString(manifest).replace("secret", "expired"));
      fixture.getCluster().restartNode(1);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(fixture.runSuccessfully("status").output())
                      .containsPattern("Topic covered.*Authentication failed"));
      for (int partition = 0; partition < 3; partition++) {
        // The former reader continues for 2 s.
        Thread.sleep(1500);
        sendValue("covered", partition, createJson(1, Duration.ZERO));
      }
      waitForTotal("covered", 3);
    } finally {
      Files.writeString(manifest, Files.readString(manifest).replace("expired", "secret"));
      fixture.getCluster().restartNode(1);
      fixture.getCluster().waitUntilReady(1);
    }
  }

  @Test
  void readsAStalledPartitionsRecordsAgainAfterItsBufferWasFull() throws Exception {
    kafka.createTopic("stalled", 1);
    applyTopic("stalled", "");
    waitForTotal("stalled", 0);
    int partition = readView("stalled", 2000).at("/results/0/partition").asInt();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(
              fixture
                  .callRoute(
                      nodeId,
                      "POST",
                      "/v1/faults",
                      "{\"stage\": \"log\", \"partition\": %d, \"delay_ms\": 8000, \"duration_ms\": 8000}"
                          .formatted(partition))
                  .status())
          .isEqualTo(200);
    }
    // 30 MB, which is more than the readers' share of the heap.
    for (int i = 0; i < 300; i++) {
      sendValue(
          "stalled",
          0,
          (new String(createJson(1, Duration.ZERO), UTF_8) + " ".repeat(100_000)).getBytes(UTF_8));
    }
    waitForTotal("stalled", 300);
  }

  @Test
  void reportsCompactedRecordsAfterThePolicyHasReturnedToDelete() throws Exception {
    kafka.createTopic("compacted", 1);
    setTopicConfig("compacted", "segment.ms", "100");
    setTopicConfig("compacted", "min.cleanable.dirty.ratio", "0");
    setTopicConfig("compacted", "cleanup.policy", "compact");
    for (long amount : List.of(100L, 1L)) {
      producer
          .send(new ProducerRecord<>("compacted", new byte[1], createJson(amount, Duration.ZERO)))
          .get();
    }
    waitUntilCompacted("compacted", 1, new byte[2], () -> createJson(0, Duration.ZERO));
    setTopicConfig("compacted", "cleanup.policy", "delete");

    applyTopic("compacted", "");
    waitForProblem("compacted", "were compacted unread");
    waitForStatus("to read a compacted topic, define it under 'tables'");
    fixture.runSuccessfully("accept-loss", "compacted");
    waitForTotal("compacted", 1);
  }

  @Test
  void readsPastCompressedRecordsThatExceedTheLimitsOfAPollAndAValue() throws Exception {
    kafka.createTopic("packed", 1);
    try (var compressing =
        createProducer(
            Map.of(
                "bootstrap.servers",
                kafka.getAddress(),
                "compression.type",
                "zstd",
                "max.request.size",
                20 << 20))) {
      for (int paddingBytes : List.of(900_000, 900_000, 900_000, 17 << 20, 900_000, 0)) {
        byte[] value =
            (new String(createJson(1, Duration.ZERO), UTF_8) + " ".repeat(paddingBytes))
                .getBytes(UTF_8);
        var _ = compressing.send(new ProducerRecord<>("packed", value));
      }
    }
    applyTopic("packed", "");
    waitForTotal("packed", 5);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(fixture.runSuccessfully("rejected", "packed").output())
                    .contains("packed-0@3", "exceeds the limit"));
  }

  @Test
  void countsAndEvaluatesALoadedRecordAsIfItHadBeenReadLive() throws Exception {
    kafka.createTopic("dated", 1);
    long nowMillis = System.currentTimeMillis();
    // Three events share an id, and the last one has a resend with a new time.
    for (long ageMinutes : List.of(30 * 60L, 12 * 60L, 60L, 59L)) {
      long timeMillis = nowMillis - TimeUnit.MINUTES.toMillis(ageMinutes);
      String event =
          "{\"event_id\": 1, \"event_time\": %d, \"card\": {\"id\": \"c\"}, \"amount\": %d}"
              .formatted(timeMillis, ageMinutes > 60 ? ageMinutes : 1);
      producer
          .send(new ProducerRecord<>("dated", 0, timeMillis, null, event.getBytes(UTF_8)))
          .get();
    }
    applyTopic("dated", "");
    waitForTotal("dated", 12 * 60 + 1);

    Path output = directory.resolve("dated.jsonl");
    fixture.runSuccessfully(
        "training-set", "dated", "--view", "dated", "--output", output.toString());
    // At the time of the load, the first event would be outside the second one's window.
    assertThat(Files.readAllLines(output))
        .extracting(line -> JsonMapper.shared().readTree(line))
        .extracting(row -> row.path("dated__total").asLong(0))
        .containsExactly(0L, 30 * 60L, 12 * 60L);
  }

  /** Waits until the topic has lost its records below {@code firstOffset}. */
  private static void waitUntilCompacted(
      String topic, long firstOffset, byte[] fillerKey, Supplier<byte[]> fillerValue) {
    TopicPartition partition = new TopicPartition(topic, 0);
    try (var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of("bootstrap.servers", kafka.getAddress()),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(List.of(partition));
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () -> {
                // Only an append closes a segment, and only closed segments are compacted.
                producer.send(new ProducerRecord<>(topic, fillerKey, fillerValue.get())).get();
                consumer.seek(partition, 0);
                assertThat(consumer.poll(Duration.ofSeconds(1)))
                    .first()
                    .extracting(ConsumerRecord::offset)
                    .isEqualTo(firstOffset);
              });
    }
  }

  private static void sendRow(String topic, String key, String value, long timestamp)
      throws Exception {
    byte[] bytes = value == null ? null : value.getBytes(UTF_8);
    producer.send(new ProducerRecord<>(topic, 0, timestamp, key.getBytes(UTF_8), bytes)).get();
  }

  /** Returns the first result whose bound covers the start of this call. */
  private static JsonNode readCurrentRow(String table, String key) {
    long startNanos = System.nanoTime();
    return await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> {
              long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
              String body =
                  "{\"reads\": [{\"table\": \"%s\", \"key\": \"%s\"}], \"timeout_ms\": 100, \"max_staleness_ms\": %d}"
                      .formatted(table, key, Math.clamp(elapsedMillis, 1, 2000));
              return fixture.callRoute(2, "POST", "/v1/context", body).json().at("/results/0");
            },
            result -> result.path("status").asString().equals("FRESH"));
  }

  private static void waitForStatus(String message) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(fixture.runSuccessfully("status").output()).contains(message));
  }

  private static void setTopicConfig(String topic, String name, String value) throws Exception {
    kafka
        .admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, topic),
                List.of(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET))))
        .all()
        .get();
  }

  private static String createPipeline(String name, String topicOptions) {
    return """
        streams:
          NAME:
            retention: 2d
            fields: {card.id: string, amount: long}
            keys: {card: card.id}
            topic: {cluster: main, name: NAME%s}
        views:
          NAME: {version: 1, entity: card, features: {total: {stream: NAME, function: sum, value: amount, window: 1d}}}
        """
        .formatted(topicOptions)
        .replace("NAME", name);
  }

  private static void applyTopic(String name, String topicOptions) throws IOException {
    fixture.runSuccessfully(
        "apply", fixture.writeFile(name + ".yaml", createPipeline(name, topicOptions)), "--wait");
  }

  /** Asserts the total of the first answer whose bound covers the start of this call. */
  private static void waitForTotal(String view, long expectedTotal) {
    long startNanos = System.nanoTime();
    JsonNode answer =
        await()
            .atMost(TIMEOUT)
            .pollInterval(Duration.ofMillis(10))
            .until(
                () -> {
                  long elapsedMillis =
                      TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
                  return readView(view, Math.clamp(elapsedMillis, 1, 2000));
                },
                json -> json.path("status").asString().equals("FRESH"));
    assertThat(answer.at("/results/0/features/total").asLong(0)).isEqualTo(expectedTotal);
  }

  private static void waitForProblem(String name, String cause) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              assertThat(
                      fixture
                          .callRoute(2, "GET", "/v1/status", "")
                          .json()
                          .path("problems")
                          .findValuesAsString("message"))
                  .anyMatch(
                      message -> message.startsWith("Topic " + name) && message.contains(cause));
              assertThat(readView(name, 2000).toString()).contains("REFUSED", "kafka:" + name);
            });
  }

  private static JsonNode readView(String view, long maxStalenessMillis) throws Exception {
    return fixture
        .callRoute(
            2,
            "POST",
            "/v1/context",
            "{\"reads\": [{\"view\": \"%s\", \"key\": \"c\"}], \"max_staleness_ms\": %d}"
                .formatted(view, maxStalenessMillis))
        .json();
  }

  private static void deleteRecords(String topic, long endOffset) throws Exception {
    kafka
        .admin
        .deleteRecords(
            Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(endOffset)))
        .all()
        .get();
  }

  private static void sendValue(String topic, int partition, byte[] value) throws Exception {
    producer.send(new ProducerRecord<>(topic, partition, null, value)).get();
  }

  private static void sendToKafkaPort(String stream, byte[] value, int retryCount)
      throws Exception {
    try (var direct =
        createProducer(
            Map.of(
                "bootstrap.servers",
                fixture.getCluster().getNode(2).kafkaAddress(),
                "retries",
                retryCount))) {
      direct.send(new ProducerRecord<>(stream, value)).get();
    }
  }

  private static KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> properties) {
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private static byte[] createJson(long amount, Duration age) {
    return "{\"event_id\": \"%s\", \"event_time\": %d, \"card\": {\"id\": \"c\"}, \"amount\": %d}"
        .formatted(UUID.randomUUID(), System.currentTimeMillis() - age.toMillis(), amount)
        .getBytes(UTF_8);
  }

  private static byte[] createAvro(int schemaId, long amount) throws IOException {
    ByteArrayOutputStream output = startValue(schemaId);
    BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(output, null);
    encoder.writeString("e-" + amount);
    encoder.writeLong(System.currentTimeMillis() * 1000);
    encoder.writeString("c");
    encoder.writeLong(amount);
    return output.toByteArray();
  }

  private static byte[] createProtobuf(int schemaId, long amount) throws IOException {
    ByteArrayOutputStream output = startValue(schemaId);
    CodedOutputStream encoder = CodedOutputStream.newInstance(output);
    encoder.writeSInt32NoTag(0);
    encoder.writeInt64(1, amount);
    encoder.writeInt64(2, System.currentTimeMillis());
    encoder.writeMessage(3, StringValue.of("c"));
    encoder.writeInt64(4, amount);
    encoder.flush();
    return output.toByteArray();
  }

  private static ByteArrayOutputStream startValue(int schemaId) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.writeBytes(ByteBuffer.allocate(5).putInt(1, schemaId).array());
    return output;
  }
}
