package io.freshpipe.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshpipe.core.node.SequenceTable;
import io.freshpipe.server.kafka.FaultProxy.Fault;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs librdkafka and the Java producer through proxies that drop, damage and disconnect. */
@Timeout(120)
class ProducerFaultTest {
  private static final int EVENT_COUNT = 200;
  private static final int EVENTS_PER_INVALID_RECORD = 20;

  private final FakeBackend backend = new FakeBackend();
  private final List<AutoCloseable> resources = new ArrayList<>();

  @TempDir Path directory;

  enum Client {
    LIBRDKAFKA,
    JAVA
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  /**
   * Older versions of librdkafka resend after a damaged topic name, but not after a damaged batch.
   */
  @ParameterizedTest
  @CsvSource({"JAVA, FLIP_BIT", "LIBRDKAFKA, FLIP_BIT", "LIBRDKAFKA, FLIP_TOPIC_BIT"})
  void storesEveryAcknowledgedEventWhenTheFirstResentBatchIsDamaged(Client client, Fault damage)
      throws Exception {
    Queue<Fault> faults = new ConcurrentLinkedQueue<>();
    for (int round = 0; round < 5; round++) {
      faults.addAll(Collections.nCopies(15, Fault.NONE));
      faults.addAll(List.of(Fault.DROP, Fault.DROP, Fault.DISCONNECT, damage));
    }
    produceAndCheck(client, () -> Objects.requireNonNullElse(faults.poll(), Fault.NONE));
    assertThat(faults).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void storesEveryAcknowledgedEventInOrderAcrossFailoversAndLostSequences(Client client)
      throws Exception {
    Random random = new Random(1);
    List<Fault> faults =
        List.of(Fault.FLIP_BIT, Fault.FLIP_BIT, Fault.DISCONNECT, Fault.FORWARD_AND_DISCONNECT);
    produceAndCheck(
        client,
        () -> {
          if (random.nextInt(12) > 0) {
            return Fault.NONE;
          }
          backend.unreachableNodeIds.clear();
          backend.unreachableNodeIds.add(1 + random.nextInt(3));
          if (random.nextBoolean()) {
            backend.sequences = new SequenceTable();
          }
          return faults.get(random.nextInt(faults.size()));
        });
  }

  @Test
  void librdkafkaKeepsItsOrderWhenTheLeaderChangesDuringItsOneRequest() throws Exception {
    int[] ports = {
      startNode(() -> Fault.NONE), startNode(() -> Fault.NONE), startNode(() -> Fault.NONE)
    };
    backend.setPorts(ports);
    int leaderId =
        new MetadataHandler(backend)
            .describeCluster(new MetadataRequestData(), (short) 4, "127.0.0.1/single", false)
            .join()
            .controllerId();
    backend.writeGate = new CompletableFuture<>();
    Process process =
        startKcat(
            "127.0.0.1:" + ports[0],
            TestRequests.listIds(10).stream().map(TestRequests::createEvent).toList(),
            "client.id=single",
            "max.in.flight=1",
            "topic.metadata.refresh.interval.ms=50",
            "enable.sparse.connections=false",
            "socket.timeout.ms=5000");
    await().until(() -> backend.writeGate.getNumberOfDependents() == 1);

    // The first write never completes.
    backend.writeGate = CompletableFuture.completedFuture(null);
    backend.unreachableNodeIds.add(leaderId);

    assertThat(awaitKcat(process)).isZero();
    assertThat(backend.getStoredIds()).isEqualTo(TestRequests.listIds(10));
  }

  @Test
  void librdkafkaKeepsItsOrderAfterARetriableError() throws Exception {
    Queue<Fault> faults = new ConcurrentLinkedQueue<>(List.of(Fault.NONE, Fault.FLIP_TOPIC_BIT));
    Supplier<Fault> nextFault = () -> Objects.requireNonNullElse(faults.poll(), Fault.NONE);
    int[] ports = {startNode(nextFault), startNode(nextFault), startNode(nextFault)};
    backend.setPorts(ports);

    assertThat(
            awaitKcat(
                startKcat(
                    "127.0.0.1:" + ports[0],
                    TestRequests.listIds(10).stream().map(TestRequests::createEvent).toList(),
                    "max.in.flight=1")))
        .isZero();
    assertThat(faults).isEmpty();
    assertThat(backend.getStoredIds()).isEqualTo(TestRequests.listIds(10));
  }

  private void produceAndCheck(Client client, Supplier<Fault> faults) throws Exception {
    int[] ports = {startNode(faults), startNode(faults), startNode(faults)};
    backend.setPorts(ports);
    List<String> values = new ArrayList<>();
    for (int id = 0; id < EVENT_COUNT; id++) {
      values.add(TestRequests.createEvent(id));
      if (id % EVENTS_PER_INVALID_RECORD == 0) {
        values.add("invalid " + id);
      }
    }
    long failedCount = 0;
    if (client == Client.JAVA) {
      produceWithJava("127.0.0.1:" + ports[0], values);
    } else {
      failedCount =
          awaitKcat(
              startKcat(
                  "127.0.0.1:" + ports[0],
                  values,
                  "enable.idempotence=true",
                  "socket.timeout.ms=1000"));
    }
    assertThat(backend.getStoredIds().stream().map(Integer::valueOf))
        .isSorted()
        .hasSizeGreaterThan(EVENT_COUNT / 2);
    assertThat(values.size() - failedCount)
        .as("acknowledged records")
        .isLessThanOrEqualTo(backend.getStoredCount() + backend.countDistinctRejectedValues());
  }

  private int startNode(Supplier<Fault> faults) throws IOException {
    KafkaServer server =
        new KafkaServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            backend,
            KafkaAuthenticator.ALLOW_ALL,
            _ -> {},
            KafkaLimits.DEFAULT);
    FaultProxy proxy = new FaultProxy(server.getPort(), faults);
    resources.addAll(List.of(proxy, server));
    return proxy.getPort();
  }

  private static void produceWithJava(String address, List<String> values) throws Exception {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            address,
            "batch.size",
            256,
            "retry.backoff.ms",
            5,
            "retry.backoff.max.ms",
            20,
            "reconnect.backoff.ms",
            5,
            "request.timeout.ms",
            1000);
    try (Producer<String, String> producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (Future<RecordMetadata> result :
          values.stream()
              .map(value -> producer.send(new ProducerRecord<>("payments", value)))
              .toList()) {
        result.get();
      }
    }
  }

  private Process startKcat(String address, List<String> values, String... settings)
      throws IOException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "kcat"))),
        "kcat is not on PATH; .ci/run installs it");
    Path output = directory.resolve("kcat.log");
    Process process =
        new ProcessBuilder(
                "kcat",
                "-P",
                "-E",
                "-b",
                address,
                "-t",
                "payments",
                "-F",
                Files.write(directory.resolve("kcat.conf"), List.of(settings)).toString(),
                "-Xbatch.num.messages=2",
                "-Xretry.backoff.ms=5",
                "-Xreconnect.backoff.ms=5",
                "-Xreconnect.backoff.max.ms=20",
                "-l",
                Files.write(directory.resolve("values.txt"), values).toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    resources.add(process::destroyForcibly);
    return process;
  }

  /** Returns the number of reported failures, since librdkafka may not resend a damaged batch. */
  private long awaitKcat(Process process) throws Exception {
    Path output = directory.resolve("kcat.log");
    process.waitFor();
    assertThat(Files.readString(output)).doesNotContain("FATAL");
    return Files.readAllLines(output).stream()
        .filter(line -> line.contains("Delivery failed"))
        .count();
  }
}
