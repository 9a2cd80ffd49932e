package io.freshpipe.client.routing;

import io.freshpipe.client.routing.WriteOperation.PendingRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writers of one partition's {@link DeferredKeys}. Producers share one until it stalls, as when
 * a lookup waits for the object store. Each of its producers then has its own until that is idle,
 * so that one producer's lookup delays no other.
 */
final class DeferredWriters {
  private static final long MAX_SHARED_STALL_NANOS = Scheduler.SECOND;
  // Each writer adds a waiting write at the leader, whose limit current events need too.
  private static final int MAX_SEPARATE_WRITERS = 32;

  private final Scheduler scheduler;
  private final Supplier<PartitionWriter> writerFactory;
  private final Scheduler.Timer stallTimer;
  private final Map<@Nullable Object, PartitionWriter> writersByProducer = new LinkedHashMap<>();
  private @Nullable PartitionWriter sharedWriter;

  DeferredWriters(Scheduler scheduler, Supplier<PartitionWriter> writerFactory) {
    this.scheduler = scheduler;
    this.writerFactory = writerFactory;
    stallTimer = scheduler.createTimer(this::separateStalledProducers);
  }

  List<PartitionWriter> listWriters() {
    if (writersByProducer.isEmpty()) {
      return sharedWriter == null ? List.of() : List.of(sharedWriter);
    }
    List<PartitionWriter> writers = new ArrayList<>(writersByProducer.values());
    if (sharedWriter != null) {
      writers.add(sharedWriter);
    }
    return writers;
  }

  /** Returns the writer that may have earlier records of {@code producer}, or null. */
  @Nullable PartitionWriter findWriter(@Nullable Object producer) {
    PartitionWriter writer = writersByProducer.get(producer);
    if (writer != null && writer.isActive()) {
      return writer;
    }
    writersByProducer.remove(producer);
    return sharedWriter;
  }

  void addRecord(PendingRecord record) {
    PartitionWriter writer = findWriter(record.getProducer());
    if (writer == null) {
      sharedWriter = writerFactory.get();
      writer = sharedWriter;
    }
    writer.addRecord(record);
    scheduleStallCheck();
  }

  private void scheduleStallCheck() {
    stallTimer.scheduleNoLaterThan(scheduler.getNow() + MAX_SHARED_STALL_NANOS / 4);
  }

  private void separateStalledProducers() {
    writersByProducer.values().removeIf(writer -> !writer.isActive());
    PartitionWriter writer = sharedWriter;
    if (writer != null
        && writersByProducer.size() < MAX_SEPARATE_WRITERS
        && writer.isStalledSince(scheduler.getNow() - MAX_SHARED_STALL_NANOS)
        && writer.awaitsSharedBatch()) {
      List<PendingRecord> records = new ArrayList<>();
      writer.drainRecords(records);
      for (PendingRecord record : records) {
        if (writersByProducer.size() < MAX_SEPARATE_WRITERS) {
          writersByProducer.computeIfAbsent(record.getProducer(), producer -> writerFactory.get());
        }
        writersByProducer.getOrDefault(record.getProducer(), writer).addRecord(record);
      }
    }
    if (!writersByProducer.isEmpty() || (writer != null && writer.isActive())) {
      scheduleStallCheck();
    }
  }
}
