package io.freshpipe.core.base.erasure;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.ResendFilter;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordTimes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The retries of erased events that one leader has recognized by their earlier copies, and that the
 * {@link ResendFilter} lacks. After a partial write, the partition of another key has no such copy,
 * and stores the retry as a later event.
 */
public final class ErasedRetries {
  /** Bounds a node's report. The batch collects the ids of any further retries. */
  private static final int MAX_RETRY_COUNT = 1000;

  private final List<ErasedEvents> retries = new ArrayList<>();

  /**
   * Takes a duplicate whose earlier copy has a log append time of at most {@code copyTime}. If
   * {@code isConflict}, the record's own key is the only one that the copy is known to have.
   */
  public void addDuplicate(
      Catalog catalog, RecordCursor record, long logAppendTime, long copyTime, boolean isConflict) {
    long time = Math.min(record.getTimeMillis(), logAppendTime);
    if (copyTime >= time || copyTime > catalog.getErasures().lastId()) {
      return;
    }
    StreamSchema stream = catalog.findStream(record.getStreamId());
    StreamSchema.KeyBinding ownKey = stream == null ? null : stream.findKey(record.getEntityId());
    if (stream == null || ownKey == null) {
      return;
    }
    stream.keys().stream()
        .filter(binding -> !isConflict || binding.fieldIndex() == ownKey.fieldIndex())
        .flatMap(binding -> findErasures(catalog.getErasures(), stream, binding, record))
        .filter(erasure -> copyTime <= erasure.timeMillis() && erasure.timeMillis() < time)
        .forEach(erasure -> addRetry(catalog, erasure, stream, record));
  }

  /**
   * Takes a record that only a masked alias shows to be erased. That says nothing about its other
   * keys, or about any erasure of its own key but the last.
   */
  public void addMaskedDuplicate(Catalog catalog, RecordCursor record) {
    StreamSchema stream = catalog.findStream(record.getStreamId());
    StreamSchema.KeyBinding binding = stream == null ? null : stream.findKey(record.getEntityId());
    if (stream != null && binding != null) {
      findErasures(catalog.getErasures(), stream, binding, record)
          .max(Comparator.comparingLong(Erasure::timeMillis))
          .ifPresent(erasure -> addRetry(catalog, erasure, stream, record));
    }
  }

  /** Forgets the retries that {@code filter} has, and returns the others. */
  public List<ErasedEvents> pollMissingEvents(ResendFilter filter) {
    retries.removeIf(retry -> !filter.lacksRetry(retry));
    return List.copyOf(retries);
  }

  private static Stream<Erasure> findErasures(
      Erasures erasures,
      StreamSchema stream,
      StreamSchema.KeyBinding binding,
      RecordCursor record) {
    ByteBuffer key =
        binding.entityId() == record.getEntityId()
            ? ByteBuffer.wrap(record.getArray(), record.getKeyStart(), record.getKeyLength())
            : RecordEraser.findKeyField(stream, binding.fieldIndex(), record);
    return key == null
        ? Stream.empty()
        : erasures.findErasures(key.array(), key.position(), key.remaining()).stream()
            .filter(erasure -> erasure.entity().equals(binding.entity()));
  }

  private void addRetry(
      Catalog catalog, Erasure erasure, StreamSchema stream, RecordCursor record) {
    long idHash =
        erasure.hashEventId(
            stream.name(), record.getArray(), record.getEventIdStart(), record.getEventIdLength());
    long maxTime = RecordTimes.computeMaxCopyTime(record.getTimeMillis());
    ErasedEvents retry =
        ErasedEvents.fromIds(
            erasure.id(), maxTime, List.of(new ErasedEvents.ErasedId(idHash, 0, maxTime)));
    if (retries.size() < MAX_RETRY_COUNT
        && catalog.getErasures().getResendFilter().lacksRetry(retry)) {
      retries.add(retry);
    }
  }
}
