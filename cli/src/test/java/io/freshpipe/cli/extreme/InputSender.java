package io.freshpipe.cli.extreme;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.cli.Main;
import io.freshpipe.cli.cluster.LocalNode;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Sends input to one node through each interface, and records which events are acknowledged. */
record InputSender(
    LocalNode node,
    HttpClient http,
    Path inputDirectory,
    ValueGenerator values,
    ExpectedCounts expected) {
  // The order of Map.of differs between runs, and a mutation must not.
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS).build();
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(20);

  /** An HTTP response. {@code status} is 0 after a connection error or a timeout. */
  record Answer(int status, JsonNode json) {}

  static byte[] encodeJson(Object value) {
    return JSON.writeValueAsBytes(value);
  }

  void writeWithHttp(EventBatch batch) throws Exception {
    byte[] body =
        values.nextBoolean() ? encodeJson(batch.validEvents()) : joinLines(encodeEvents(batch));
    Answer answer = sendPost("/v1/streams/" + batch.stream() + "/events", body);
    String defaultStatus = answer.status() / 100 == 4 ? "REJECTED" : "UNKNOWN";
    for (int i = 0; i < batch.validEvents().size(); i++) {
      JsonNode status = answer.json().path("results").path(i).path("status");
      expected.recordResult(
          "HTTP", batch.validEvents().get(i), WriteStatus.valueOf(status.asString(defaultStatus)));
    }
  }

  void writeWithKafka(EventBatch batch) {
    KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                node.kafkaAddress(),
                "compression.type",
                values.selectElement(List.of("none", "gzip", "snappy", "lz4", "zstd")),
                "batch.size",
                values.selectElement(List.of(16 << 10, 1 << 20, 15 << 20)),
                "max.request.size",
                15 << 20,
                "buffer.memory",
                256 << 20,
                "linger.ms",
                1000),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    try {
      List<byte[]> encodedEvents = encodeEvents(batch);
      for (int i = 0; i < encodedEvents.size(); i++) {
        int index = i;
        var _ =
            producer.send(
                new ProducerRecord<>(batch.stream(), encodedEvents.get(index)),
                (_, failure) -> {
                  if (index < batch.validEvents().size()) {
                    expected.recordResult(
                        "Kafka",
                        batch.validEvents().get(index),
                        failure == null ? WriteStatus.ACCEPTED : WriteStatus.UNKNOWN);
                  }
                });
      }
    } finally {
      producer.close(WRITE_TIMEOUT);
    }
  }

  void writeWithJavaClient(EventBatch batch) {
    try (FreshpipeClient client =
        FreshpipeClient.builder()
            .bootstrap(node.clientAddress())
            .connectTimeout(Duration.ofMinutes(2))
            .connect()) {
      List<EncodedEvent> events =
          Stream.concat(batch.validEvents().stream(), batch.invalidEvents().stream())
              .map(event -> client.encode(batch.stream(), event))
              .toList();
      List<WriteResult> results =
          client.writeBlocking(events, WriteOptions.DEFAULT.withTimeout(WRITE_TIMEOUT));
      for (int i = 0; i < batch.validEvents().size(); i++) {
        expected.recordResult("Java", batch.validEvents().get(i), results.get(i).status());
      }
    }
  }

  /** Imports the valid events, which must succeed, and then a malformed file. */
  void writeWithBackfill(EventBatch batch) throws IOException {
    StringWriter output = new StringWriter();
    assertThat(runBackfill(batch.stream(), encodeFile(batch.validEvents()), output))
        .as("the exit code of backfill: %s", output)
        .isZero();
    batch
        .validEvents()
        .forEach(event -> expected.recordResult("backfill", event, WriteStatus.ACCEPTED));
    runBackfill(batch.stream(), values.mutateBytes(encodeFile(batch.invalidEvents())), output);
  }

  /** Sends a POST request, with or without gzip, and asserts that no handler fails. */
  Answer sendPost(String path, byte[] body) throws IOException, InterruptedException {
    boolean isCompressed = values.nextBoolean();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node.httpUrl() + path))
            .timeout(Duration.ofMinutes(1))
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(isCompressed ? compressBytes(body) : body));
    if (isCompressed) {
      request.header("Content-Encoding", "gzip");
    }
    HttpResponse<byte[]> response;
    try {
      response = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    } catch (IOException exception) {
      return new Answer(0, JSON.valueToTree(exception.toString()));
    }
    assertThat(response.statusCode()).as("the status of POST %s", path).isNotEqualTo(500);
    return new Answer(response.statusCode(), JSON.readTree(response.body()));
  }

  private int runBackfill(String stream, byte[] content, StringWriter output) throws IOException {
    Path file = Files.write(Files.createTempFile(inputDirectory, "rows", ""), content);
    return Main.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(output, true))
        .execute(
            "backfill", stream, file.toString(), "--strings", "verbatim", "--url", node.httpUrl());
  }

  /** Returns the JSON of the valid events, then that of the invalid ones and their mutations. */
  private List<byte[]> encodeEvents(EventBatch batch) {
    List<byte[]> encodedEvents = new ArrayList<>();
    batch.validEvents().forEach(event -> encodedEvents.add(encodeJson(event)));
    for (Map<String, Object> event : batch.invalidEvents()) {
      encodedEvents.add(encodeJson(event));
      encodedEvents.add(values.mutateBytes(encodeJson(event)));
    }
    return encodedEvents;
  }

  /** Returns CSV or JSON Lines, with or without gzip. */
  private byte[] encodeFile(List<Map<String, Object>> events) throws IOException {
    Stream<byte[]> lines =
        values.nextBoolean()
            ? events.stream().map(InputSender::encodeJson)
            : Stream.concat(Stream.of(events.getFirst().keySet()), events.stream().map(Map::values))
                .map(InputSender::encodeCsvRow);
    byte[] content = joinLines(lines.toList());
    return values.nextBoolean() ? compressBytes(content) : content;
  }

  private static byte[] encodeCsvRow(Collection<?> cells) {
    return cells.stream()
        .map(cell -> '"' + cell.toString().replace("\"", "\"\"") + '"')
        .collect(Collectors.joining(","))
        .getBytes(UTF_8);
  }

  private static byte[] joinLines(List<byte[]> lines) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (byte[] line : lines) {
      output.writeBytes(line);
      output.write('\n');
    }
    return output.toByteArray();
  }

  private static byte[] compressBytes(byte[] bytes) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(output)) {
      gzip.write(bytes);
    }
    return output.toByteArray();
  }
}
