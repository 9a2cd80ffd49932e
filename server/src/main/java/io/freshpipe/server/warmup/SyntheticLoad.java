package io.freshpipe.server.warmup;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Writes and decisions with random values, for any pipeline. */
final class SyntheticLoad {
  private static final int EVENTS_PER_WRITE = 3;

  /** Strings and numbers are log-uniform up to this, so that some keys are busy. */
  private static final int VALUE_COUNT = 50_000;

  /** One of this many events is late, as many are resent, and as many fields are null. */
  private static final int EVENTS_PER_EXCEPTION = 100;

  private static final int MAX_PREFIX_LENGTH = 37;
  private static final long MAX_LATENESS_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final FreshpipeClient client;
  private final List<StreamSchema> streams;
  private final Map<Integer, List<KeyRead>> readsByStreamId = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom();
  private long eventCount;

  /** {@code catalog} is the client's, and has a stream. */
  SyntheticLoad(FreshpipeClient client, Catalog catalog) {
    this.client = client;
    streams = catalog.streams().stream().filter(stream -> !stream.isTable()).toList();
    for (StreamSchema stream : streams) {
      readsByStreamId.put(
          stream.id(),
          catalog.views().stream()
              .map(ViewEntry::definition)
              .filter(view -> !TableSchema.isTableView(view))
              .filter(view -> stream.findKey(view.entityId()) != null)
              .map(view -> KeyRead.ofEvent(view.name()))
              .toList());
    }
  }

  /** Sends a write, and a decision with {@code write}. The result is whether both were stored. */
  CompletableFuture<Boolean> sendRequests() {
    List<EncodedEvent> events =
        Stream.generate(() -> createEvent(drawStream())).limit(EVENTS_PER_WRITE).toList();
    CompletableFuture<Boolean> isStored =
        client.write(events).thenApply(results -> results.getFirst().isAcknowledged());
    if (random.nextInt(EVENTS_PER_EXCEPTION) < EVENTS_PER_WRITE) {
      isStored =
          isStored
              .thenCompose(_ -> client.write(events.getFirst()))
              .thenApply(result -> result.isAcknowledged());
    }
    StreamSchema stream = drawStream();
    List<KeyRead> reads = readsByStreamId.getOrDefault(stream.id(), List.of());
    return reads.isEmpty()
        ? isStored
        : isStored.thenCombine(
            client.decide(createEvent(stream), reads),
            (isWriteStored, context) ->
                isWriteStored && context.write() != null && context.write().isAcknowledged());
  }

  private StreamSchema drawStream() {
    return streams.get(random.nextInt(streams.size()));
  }

  private EncodedEvent createEvent(StreamSchema stream) {
    Map<String, Object> properties = new HashMap<>();
    for (int index = 0; index < stream.fields().size(); index++) {
      if (!stream.isLookedUp(index) && (isKey(stream, index) || !drawException())) {
        properties.put(stream.fields().get(index).name(), drawValue(stream.fields().get(index)));
      }
    }
    long latenessMillis = drawException() ? random.nextLong(MAX_LATENESS_MILLIS) : 0;
    eventCount++;
    properties.put(
        stream.eventIdField(), hasLongId(stream) ? eventCount : formatString(eventCount));
    properties.put(stream.eventTimeField(), System.currentTimeMillis() - latenessMillis);
    return client.encode(stream.name(), properties);
  }

  private static boolean hasLongId(StreamSchema stream) {
    return stream.fields().stream()
        .anyMatch(
            field -> field.name().equals(stream.eventIdField()) && field.type() == FieldType.LONG);
  }

  private static boolean isKey(StreamSchema stream, int fieldIndex) {
    return stream.keys().stream().anyMatch(key -> key.fieldIndex() == fieldIndex);
  }

  private boolean drawException() {
    return random.nextInt(EVENTS_PER_EXCEPTION) == 0;
  }

  /** Hashes and codecs have a branch for each range of lengths. */
  private static String formatString(long number) {
    return "x".repeat((int) (number % MAX_PREFIX_LENGTH)) + number;
  }

  private Object drawValue(StreamSchema.Field field) {
    long number = (long) Math.pow(VALUE_COUNT, random.nextDouble());
    return switch (field.type()) {
      case STRING -> formatString(number);
      case LONG -> number;
      case DOUBLE -> number * random.nextDouble();
      case BOOLEAN -> random.nextBoolean();
    };
  }
}
