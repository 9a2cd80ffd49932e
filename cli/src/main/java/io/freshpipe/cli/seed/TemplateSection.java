package io.freshpipe.cli.seed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.bench.workload.Durations;
import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.SeededHistory;
import io.freshpipe.bench.workload.StreamModel;
import io.freshpipe.bench.workload.TemplateKeys;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The template partition's records of one stream for one of its entities. Immutable. */
final class TemplateSection {
  /** Records take their field values in turn from this many generated events. */
  private static final int SAMPLE_EVENT_COUNT = 1 << 18;

  private static final String HOT_KEY = "hot";

  private final Workload workload;
  private final StreamModel stream;
  private final int keySlot;
  private final int streamId;
  private final int entityId;
  private final List<TemplateKeys> keysBySlot;
  private final TemplateKeys keys;
  private final List<GeneratedEvent> samples;
  private final double hotKeyEventsPerSecond;

  /** Adds one key's fields to the event that {@code writer} has begun, and writes its record. */
  interface KeyWriter {
    void writeRecord(long offset, RandomGenerator random, RecordWriter writer, ByteWriter output);
  }

  /** A field is from {@code source} with a probability of {@code share}, and else from a sample. */
  private record FieldBias(Function<RandomGenerator, @Nullable String> source, double share) {
    static FieldBias createConstant(@Nullable String value, double share) {
      return new FieldBias(_ -> value, share);
    }
  }

  private TemplateSection(
      Workload workload,
      Catalog catalog,
      SeededHistory history,
      StreamModel stream,
      int keySlot,
      List<GeneratedEvent> events) {
    this.workload = workload;
    this.stream = stream;
    this.keySlot = keySlot;
    streamId = Objects.requireNonNull(catalog.findStream(stream.name())).id();
    entityId = stream.keySpaces().get(keySlot).findEntityId(catalog);
    keysBySlot =
        stream.keySpaces().stream()
            .map(keySpace -> new TemplateKeys(workload.getFile(), keySpace.getEntity(), history))
            .toList();
    keys = keysBySlot.get(keySlot);
    WorkloadFile.HotKey hotKey = workload.getFile().hotKey();
    hotKeyEventsPerSecond =
        hotKey != null
                && history.busiestPartitionPercent() != null
                && stream.id() == workload.getStreams().getFirst().id()
                && stream.keySpaces().get(keySlot).getEntity().equals(hotKey.entity())
            ? hotKey.maxPerSecond()
            : 0;
    samples = events.stream().filter(event -> event.stream().id() == stream.id()).toList();
  }

  static List<TemplateSection> createAll(
      Workload workload, Catalog catalog, SeededHistory history) {
    EventGenerator generator = new EventGenerator(workload, "template");
    List<GeneratedEvent> events =
        IntStream.range(0, SAMPLE_EVENT_COUNT)
            .mapToObj(sequence -> generator.createHistoricalEvent(0, sequence))
            .toList();
    List<TemplateSection> sections = new ArrayList<>();
    for (StreamModel stream : workload.getStreams()) {
      for (int slot = 0; slot < stream.keySpaces().size(); slot++) {
        sections.add(new TemplateSection(workload, catalog, history, stream, slot, events));
      }
    }
    return sections;
  }

  long countRecordsBefore(double trafficSeconds) {
    return countHotKeyRecordsBefore(trafficSeconds)
        + IntStream.range(0, keys.getRankCount())
            .mapToLong(rank -> keys.countEventsBefore(rank, stream.name(), trafficSeconds))
            .sum();
  }

  /** Adds one element to {@code writers} for each of the section's records in {@code span}. */
  void addKeyWriters(TemplateRecords.Span span, long ageMillis, List<KeyWriter> writers) {
    FieldBias[] commonBiases =
        stream.fieldNames().stream()
            .map(field -> FieldBias.createConstant(null, isFieldRead(field, ageMillis) ? 0 : 1))
            .toArray(FieldBias[]::new);
    for (int rank = 0; rank < keys.getRankCount(); rank++) {
      FieldBias[] biases = commonBiases.clone();
      for (int slot = 0; slot < keysBySlot.size(); slot++) {
        int field = stream.keyFieldIndexes().get(slot);
        if (slot == keySlot || biases[field].share == 0) {
          biases[field] =
              FieldBias.createConstant(formatKey(slot, rank, span), computeAffinity(slot));
        }
      }
      long recordCount =
          keys.countEventsBefore(rank, stream.name(), span.endSeconds())
              - keys.countEventsBefore(rank, stream.name(), span.startSeconds());
      writers.addAll(
          Collections.nCopies(
              (int) recordCount,
              createKeyWriter(formatKey(keySlot, rank, span).getBytes(UTF_8), biases)));
    }
    for (int slot = 0; slot < keysBySlot.size(); slot++) {
      int field = stream.keyFieldIndexes().get(slot);
      KeySpace space = stream.keySpaces().get(slot);
      if (slot == keySlot) {
        commonBiases[field] = FieldBias.createConstant(HOT_KEY, 1);
      } else if (commonBiases[field].share == 0) {
        // The samples have far fewer distinct keys than the hot key's events do.
        commonBiases[field] =
            new FieldBias(random -> space.formatKeyNumber(random.nextInt(space.getSize())), 1);
      }
    }
    long hotKeyRecordCount =
        countHotKeyRecordsBefore(span.endSeconds()) - countHotKeyRecordsBefore(span.startSeconds());
    writers.addAll(
        Collections.nCopies(
            (int) hotKeyRecordCount, createKeyWriter(HOT_KEY.getBytes(UTF_8), commonBiases)));
  }

  private long countHotKeyRecordsBefore(double trafficSeconds) {
    return (long) (hotKeyEventsPerSecond * trafficSeconds);
  }

  private String formatKey(int slot, int rank, TemplateRecords.Span span) {
    TemplateKeys slotKeys = keysBySlot.get(slot);
    int slotRank = rank % slotKeys.getRankCount();
    return slotKeys.formatKey(slotRank, slotKeys.computeGeneration(slotRank, span.dayMillis()));
  }

  /** Returns how often the key in {@code slot} is the one that is tied to the section's key. */
  private double computeAffinity(int slot) {
    if (slot == keySlot) {
      return 1;
    }
    boolean hasPrimary =
        stream.keySpaces().get(slot).getId() == 0 || stream.keySpaces().get(keySlot).getId() == 0;
    return hasPrimary ? Math.max(keys.getAffinity(), keysBySlot.get(slot).getAffinity()) : 0;
  }

  /** A replay skips a column that no window reaches, so nulls there save only disk space. */
  private boolean isFieldRead(String field, long ageMillis) {
    return ageMillis < SeededHistory.DENSE_MILLIS
        || workload.getViews().stream()
            .filter(view -> view.keySpace().getId() == stream.keySpaces().get(keySlot).getId())
            .flatMap(view -> view.spec().features().values().stream())
            .filter(feature -> feature.stream().equals(stream.name()))
            .filter(feature -> (feature.value() + " " + feature.where()).contains(field))
            .anyMatch(
                feature ->
                    feature.window() == null
                        || ageMillis < Durations.parse(feature.window()).toMillis() * 31 / 30);
  }

  private KeyWriter createKeyWriter(byte[] key, FieldBias[] biases) {
    return (offset, random, writer, output) -> {
      @Nullable Object[] values = samples.get((int) (offset % samples.size())).values();
      for (int field = 0; field < biases.length; field++) {
        switch (random.nextDouble() < biases[field].share
            ? biases[field].source.apply(random)
            : values[field]) {
          case null -> writer.addNull();
          case Long value -> writer.addLong(value);
          case Double value -> writer.addDouble(value);
          case Boolean value -> writer.addBoolean(value);
          case Object value -> writer.addString(value.toString());
        }
      }
      writer.writeRecord(streamId, entityId, key, output);
    };
  }
}
