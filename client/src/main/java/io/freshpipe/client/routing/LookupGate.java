package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventEncoder;
import io.freshpipe.client.LookupValues;
import io.freshpipe.client.routing.WriteOperation.PendingRecord;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a router's writes until their events have their lookups. A write also waits for the held
 * ones of its producer that share a key, and for no other. See journal/lookups.md.
 */
final class LookupGate {
  private final CoreContext context;
  private final EventEncoder encoder;
  private final LookupReads reads;
  private final boolean isForDecisions;
  private final boolean isForBackfill;
  private final Map<WriteOperation, HeldWrite> heldWrites = new LinkedHashMap<>();
  // By the hash of a producer and key. A collision only orders two writes.
  private final Map<Long, HeldWrite> lastWritesByKey = new HashMap<>();
  private final Deque<HeldWrite> unblockedWrites = new ArrayDeque<>();
  private Catalog checkedCatalog = Catalog.EMPTY;
  private boolean hasLookups;

  private final class HeldWrite {
    private final WriteOperation operation;
    private final Runnable release;
    private final List<Long> keyHashes = new ArrayList<>();
    private final List<HeldWrite> successors = new ArrayList<>(0);
    private int predecessorCount;
    private @Nullable LookupTask task;

    HeldWrite(WriteOperation operation, Runnable release) {
      this.operation = operation;
      this.release = release;
    }

    boolean isWaiting() {
      return !operation.isComplete() && task != null && task.isPending();
    }

    /** Starts the lookups that the events lack under the current catalog. */
    void startLookups() {
      LookupTask newTask =
          createTask(
              isForDecisions ? operation.getPacingDeadline() : LookupTask.NO_DEADLINE,
              () -> releaseWrites(this));
      operation.replaceEvents(event -> addEvent(event, newTask));
      task = newTask;
    }

    void followPredecessors() {
      for (EncodedEvent event : isForDecisions ? List.<EncodedEvent>of() : operation.getEvents()) {
        for (EncodedEvent.KeyRecord record : event.getRecords()) {
          Long hash = hashKey(operation.getProducer(), record);
          HeldWrite last = lastWritesByKey.put(hash, this);
          if (!equals(last)) {
            keyHashes.add(hash);
            followWrite(last);
          }
        }
      }
    }

    private void followWrite(@Nullable HeldWrite last) {
      if (last != null
          && (last.successors.isEmpty()
              || !equals(last.successors.get(last.successors.size() - 1)))) {
        last.successors.add(this);
        predecessorCount++;
      }
    }
  }

  LookupGate(
      CoreContext context, EventEncoder encoder, LookupReads reads, WriteRouter.Profile profile) {
    this.context = context;
    this.encoder = encoder;
    this.reads = reads;
    isForDecisions = profile.isDecision();
    isForBackfill = profile.isBackfill();
  }

  /** Returns whether a stream of {@code current} has a lookup that it lacks in {@code previous}. */
  static boolean addsLookup(Catalog previous, Catalog current) {
    for (StreamSchema stream : current.streams()) {
      StreamSchema former = previous.findStream(stream.id());
      if (former != null && former.getLookups().size() < stream.getLookups().size()) {
        return true;
      }
    }
    return false;
  }

  /** Returns false while no write can need the gate. */
  boolean isInUse() {
    Catalog catalog = context.routing().getTable().catalog();
    @SuppressWarnings("ReferenceEquality") // It only avoids a repeated search.
    boolean isChecked = catalog == checkedCatalog;
    if (!isChecked) {
      checkedCatalog = catalog;
      hasLookups =
          !isForBackfill
              && catalog.streams().stream()
                  .anyMatch(stream -> stream.hasActiveLookups() || stream.reference() != null);
    }
    return hasLookups || !heldWrites.isEmpty();
  }

  LookupTask createTask(long deadline, Runnable callback) {
    return new LookupTask(context.scheduler(), reads, deadline, callback);
  }

  /**
   * Starts the lookups that {@code event} lacks, and returns the event that will get the values.
   */
  EncodedEvent addEvent(EncodedEvent event, LookupTask task) {
    Catalog catalog = context.routing().getTable().catalog();
    // The key may be in a field that the stream has gained. Only the operation may add records.
    EncodedEvent current = encoder.encodeAgain(event);
    StreamSchema stream =
        current.awaitsReference() && current.matchesCatalog(catalog)
            ? current.findStream(catalog)
            : current.findStreamWithMissingLookup(catalog);
    if (stream == null) {
      return event;
    }
    LookupValues values = Objects.requireNonNullElseGet(event.getLookupValues(), LookupValues::new);
    EncodedEvent result = event.withLookupValues(values);
    if (current.awaitsReference()) {
      // A lookup's key can be a copied field.
      task.addReference(current, stream, values, () -> addEvent(result, task));
    } else {
      task.addEvent(current, stream, values);
    }
    return result;
  }

  /**
   * Runs {@code release} once {@code operation} may be dispatched, unless it has a result by then.
   */
  void admitOperation(WriteOperation operation, Runnable release) {
    HeldWrite write = new HeldWrite(operation, release);
    write.startLookups();
    if (!write.isWaiting() && heldWrites.isEmpty()) {
      release.run();
      return;
    }
    heldWrites.put(operation, write);
    write.followPredecessors();
    releaseWrites(write);
  }

  /**
   * Holds dispatched records whose stream may have gained a lookup, ahead of the writes that are
   * held already.
   *
   * @param records in submission order
   */
  void readmitRecords(List<PendingRecord> records, Consumer<PendingRecord> release) {
    Map<WriteOperation, List<PendingRecord>> recordsByOperation = new LinkedHashMap<>();
    for (PendingRecord record : records) {
      recordsByOperation
          .computeIfAbsent(record.getOperation(), key -> new ArrayList<>())
          .add(record);
    }
    List<HeldWrite> laterWrites = List.copyOf(heldWrites.values());
    heldWrites.clear();
    lastWritesByKey.clear();
    for (HeldWrite write : laterWrites) {
      Objects.requireNonNull(write.task).cancel();
    }
    recordsByOperation.forEach(
        (operation, held) -> admitOperation(operation, () -> held.forEach(release)));
    laterWrites.forEach(write -> admitOperation(write.operation, write.release));
  }

  /** Returns why {@code operation} is held, or null. */
  @Nullable String describeWait(WriteOperation operation) {
    HeldWrite write = heldWrites.get(operation);
    if (write == null) {
      return null;
    }
    return write.isWaiting()
        ? Objects.requireNonNull(write.task).describeWait()
        : "an earlier event of one of its keys waits for a lookup";
  }

  /** Must follow the timeout of {@code operation}. */
  void removeOperation(WriteOperation operation) {
    HeldWrite write = heldWrites.get(operation);
    if (write != null) {
      Objects.requireNonNull(write.task).cancel();
      releaseWrites(write);
    }
  }

  /** Releases {@code first} if it can be, and then the writes that waited only for it. */
  private void releaseWrites(HeldWrite first) {
    unblockedWrites.add(first);
    if (unblockedWrites.size() > 1) {
      // A release has run a callback, and the loop below continues afterwards.
      return;
    }
    for (; !unblockedWrites.isEmpty(); unblockedWrites.remove()) {
      tryReleaseWrite(unblockedWrites.element());
    }
  }

  private void tryReleaseWrite(HeldWrite write) {
    if (write.predecessorCount > 0
        || write.isWaiting()
        || !heldWrites.remove(write.operation, write)) {
      return;
    }
    write.keyHashes.forEach(hash -> lastWritesByKey.remove(hash, write));
    if (!write.operation.isComplete() && !context.scheduler().isClosed()) {
      write.release.run();
    }
    for (HeldWrite successor : write.successors) {
      if (--successor.predecessorCount == 0) {
        unblockedWrites.add(successor);
      }
    }
  }

  private static long hashKey(@Nullable Object producer, EncodedEvent.KeyRecord record) {
    RecordCursor cursor = RecordCursor.openRecord(record.bytes());
    long hash = Objects.hashCode(producer) * 31L + cursor.getEntityId();
    for (int i = 0; i < cursor.getKeyLength(); i++) {
      hash = hash * 0x9E3779B97F4A7C15L + record.bytes()[cursor.getKeyStart() + i];
    }
    return hash;
  }
}
