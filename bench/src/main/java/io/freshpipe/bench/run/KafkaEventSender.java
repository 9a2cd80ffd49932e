package io.freshpipe.bench.run;

import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.bench.check.WriteOutcome;
import io.freshpipe.bench.workload.GeneratedEvent;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Sends events with Kafka's Java producer, whose batching and idempotence keep their defaults. */
final class KafkaEventSender implements EventSender, AutoCloseable {
  // A node answers REQUEST_TIMED_OUT after 5 s.
  private static final int REQUEST_TIMEOUT_MILLIS = 6000;

  private final KafkaProducer<byte[], byte[]> producer;
  private final boolean hasKeys;

  KafkaEventSender(String bootstrapServers, String clientId, boolean hasKeys) {
    this.hasKeys = hasKeys;
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "client.id",
            clientId,
            "request.timeout.ms",
            REQUEST_TIMEOUT_MILLIS,
            "delivery.timeout.ms",
            (int) TIMEOUT.toMillis());
    producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  @Override
  public CompletableFuture<List<WriteOutcome>> sendEvents(List<TrackedWrite> writes) {
    List<CompletableFuture<WriteOutcome>> outcomes = writes.stream().map(this::sendEvent).toList();
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> outcomes.stream().map(CompletableFuture::join).toList());
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private CompletableFuture<WriteOutcome> sendEvent(TrackedWrite write) {
    ByteArrayOutputStream value = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonMapper.shared().createGenerator(value)) {
      HttpEventSender.writeEvent(json, write.getEvent());
    }
    GeneratedEvent event = write.getEvent();
    byte[] key =
        hasKeys
            ? event.stream()
                .keySpaces()
                .getFirst()
                .formatKey(event.keyIndexes()[0])
                .getBytes(StandardCharsets.UTF_8)
            : null;
    CompletableFuture<WriteOutcome> outcome = new CompletableFuture<>();
    Future<?> _ =
        producer.send(
            new ProducerRecord<>(event.stream().name(), key, value.toByteArray()),
            (_, failure) ->
                outcome.complete(
                    new WriteOutcome(
                        write,
                        failure == null
                            ? WriteOutcome.Status.ACKNOWLEDGED
                            : WriteOutcome.Status.UNKNOWN,
                        new long[0],
                        Objects.toString(failure, ""))));
    return outcome;
  }
}
