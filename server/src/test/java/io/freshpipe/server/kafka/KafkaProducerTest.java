package io.freshpipe.server.kafka;

import static io.freshpipe.server.kafka.TestRequests.createEvent;
import static io.freshpipe.server.kafka.TestRequests.listIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.freshpipe.protocol.catalog.FieldType;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the stock Java producer against three listeners that share a fake cluster. */
@Timeout(60)
class KafkaProducerTest {
  private final FakeBackend backend = new FakeBackend();
  private final List<KafkaServer> servers = new ArrayList<>();
  private volatile String requiredToken;

  @BeforeEach
  void startServers() throws IOException {
    KafkaAuthenticator authenticator =
        token -> requiredToken == null || requiredToken.equals(token) ? null : "unknown token";
    for (int i = 0; i < 3; i++) {
      servers.add(
          new KafkaServer(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              backend,
              authenticator,
              _ -> {},
              KafkaLimits.DEFAULT));
    }
    backend.setPorts(servers.stream().mapToInt(KafkaServer::getPort).toArray());
  }

  @AfterEach
  void stopServers() {
    servers.forEach(KafkaServer::close);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void keepsOrderWithEveryCodec(String codec) throws Exception {
    try (Producer<String, String> producer = createProducer(Map.of("compression.type", codec))) {
      awaitAll(sendEvents(producer, 0, 2000));
    }
    assertThat(backend.getStoredIds()).isEqualTo(listIds(2000));
  }

  @Test
  void keepsOrderAcrossTimedOutWrites() throws Exception {
    backend.timedOutWrites = number -> number % 7 == 3 && number < 60;
    try (Producer<String, String> producer = createProducer(Map.of())) {
      awaitAll(sendEvents(producer, 0, 2000));
    }
    assertThat(backend.getStoredIds()).isEqualTo(listIds(2000));
  }

  @Test
  void failsOverInOrderBeforeTheNodeIsMarkedDown() throws Exception {
    try (Producer<String, String> producer = createProducer(Map.of())) {
      awaitAll(sendEvents(producer, 0, 100));
      int leaderId = producer.partitionsFor("payments").getFirst().leader().id();
      backend.writeGate = new CompletableFuture<>();
      int writeCount = backend.writeCount.get();
      List<Future<RecordMetadata>> results = sendEvents(producer, 100, 1000);
      await().until(() -> backend.writeCount.get() > writeCount);
      backend.unreachableNodeIds.add(leaderId);
      servers.get(leaderId - 1).close();
      backend.writeGate = CompletableFuture.completedFuture(null);
      awaitAll(results);
    }
    assertThat(backend.getStoredIds()).isEqualTo(listIds(1000));
  }

  @Test
  void acknowledgesOnlyAfterTheWriteWithAcksOne() throws Exception {
    backend.writeGate = new CompletableFuture<>();
    try (Producer<String, String> producer = createProducer(Map.of("acks", "1"))) {
      Future<RecordMetadata> result = sendEvents(producer, 0, 1).getFirst();
      await()
          .during(Duration.ofMillis(200))
          .until(() -> backend.writeCount.get() == 1 && !result.isDone());
      backend.writeGate.complete(null);
      result.get();
    }
    assertThat(backend.getStoredIds()).containsExactly("0");
  }

  @Test
  void writesWhatAClosedProducerSentWithAcksZero() throws Exception {
    backend.writeGate = new CompletableFuture<>();
    try (Producer<String, String> producer = createProducer(Map.of("acks", "0"))) {
      awaitAll(sendEvents(producer, 0, 500));
    }
    backend.writeGate.complete(null);
    await().untilAsserted(() -> assertThat(backend.getStoredIds()).isEqualTo(listIds(500)));
  }

  @Test
  void reportsTheInvalidRecordOfAFailedBatchAndContinues() throws Exception {
    backend.setCatalog(PipelineChangeTest.createCatalog(1, FieldType.LONG, true));
    try (Producer<String, String> producer = createProducer(Map.of("linger.ms", 20_000))) {
      List<Future<RecordMetadata>> results = sendEvents(producer, 0, 1);
      results.add(
          producer.send(new ProducerRecord<>("payments", createEvent("bad", "\"amount\":\"x\""))));
      producer.flush();
      assertThatThrownBy(results.get(0)::get).hasMessageContaining("part of a batch");
      assertThatThrownBy(results.get(1)::get)
          .hasCauseInstanceOf(InvalidRecordException.class)
          .hasMessageContaining("amount");
      results = sendEvents(producer, 5, 6);
      producer.flush();
      awaitAll(results);
    }
    assertThat(backend.getStoredIds()).containsExactly("5");
  }

  @Test
  void acknowledgesAValidRecordBesideAnInvalidOne() throws Exception {
    sendValidAndInvalidRecord().getFirst().get();

    assertThat(backend.getStoredIds()).containsExactly("0");
  }

  @Test
  @ExpectedToFail(
      value = "A response has one error code for a batch, so its valid records would fail too",
      withExceptions = AssertionError.class)
  void reportsAnInvalidRecordByDefault() {
    assertThatThrownBy(sendValidAndInvalidRecord().getLast()::get)
        .hasCauseInstanceOf(InvalidRecordException.class);
  }

  private List<Future<RecordMetadata>> sendValidAndInvalidRecord() {
    try (Producer<String, String> producer = createProducer(Map.of("linger.ms", 20_000))) {
      List<Future<RecordMetadata>> results = sendEvents(producer, 0, 1);
      results.add(
          producer.send(new ProducerRecord<>("payments", createEvent("bad", "\"amount\":\"x\""))));
      producer.flush();
      return results;
    }
  }

  @Test
  void refusesTransactions() {
    try (Producer<String, String> producer = createProducer(Map.of("transactional.id", "t"))) {
      assertThatThrownBy(producer::initTransactions)
          .hasStackTraceContaining("does not support transactions");
    }
  }

  @Test
  void requiresTheTokenAsSaslPassword() throws Exception {
    requiredToken = "secret";
    try (Producer<String, String> producer = createProducer(Map.of("max.block.ms", 300))) {
      assertThatThrownBy(() -> awaitAll(sendEvents(producer, 0, 1)))
          .hasCauseInstanceOf(TimeoutException.class);
    }
    try (Producer<String, String> producer = createSaslProducer("wrong")) {
      assertThatThrownBy(() -> awaitAll(sendEvents(producer, 1, 2)))
          .hasStackTraceContaining("unknown token");
    }
    try (Producer<String, String> producer = createSaslProducer("secret")) {
      awaitAll(sendEvents(producer, 2, 3));
    }
    assertThat(backend.getStoredIds()).containsExactly("2");
  }

  private Producer<String, String> createSaslProducer(String password) {
    return createProducer(
        Map.of(
            "security.protocol",
            "SASL_PLAINTEXT",
            "sasl.mechanism",
            "PLAIN",
            "sasl.jaas.config",
            "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"u\" password=\""
                + password
                + "\";"));
  }

  private Producer<String, String> createProducer(Map<String, Object> overrides) {
    Map<String, Object> config =
        new HashMap<>(
            Map.of(
                "bootstrap.servers",
                "127.0.0.1:" + servers.getFirst().getPort(),
                "batch.size",
                1024,
                "retry.backoff.ms",
                5,
                "reconnect.backoff.ms",
                5));
    config.putAll(overrides);
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }

  private static List<Future<RecordMetadata>> sendEvents(
      Producer<String, String> producer, int startId, int endId) {
    List<Future<RecordMetadata>> results = new ArrayList<>();
    for (int id = startId; id < endId; id++) {
      results.add(producer.send(new ProducerRecord<>("payments", createEvent(id))));
    }
    return results;
  }

  private static void awaitAll(List<Future<RecordMetadata>> results) throws Exception {
    for (Future<RecordMetadata> result : results) {
      result.get();
    }
  }
}
