package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.Limits;
import io.freshpipe.client.LookupValues;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadResult;
import io.freshpipe.protocol.catalog.Lookup;
import io.freshpipe.protocol.catalog.Lookup.Source;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordCursor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the {@link LookupValues} that some events lack. See journal/lookups.md. */
final class LookupTask {
  /** The deadline of a task that waits until its lookups succeed, or it is cancelled. */
  static final long NO_DEADLINE = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final LookupReads reads;
  private final long deadline;
  private final Runnable callback;
  private final Scheduler.Timer endTimer;
  private final List<FieldLookup> lookups = new ArrayList<>();
  private final Set<ReferenceSearches.Search> searches = new LinkedHashSet<>();
  private int pendingCount;
  private boolean isEnded;

  /** The lookup of one field of one event. */
  private final class FieldLookup implements LookupReads.Waiter {
    private final Lookup lookup;
    private final StreamSchema.Field field;
    private final LookupValues values;
    private final List<Object> foundValues = new ArrayList<>(1);
    private boolean isAtFirstHop;
    private int pendingReadCount;
    private long boundMillis;
    private String lastError = "its read has no answer";
    private boolean isDone;

    FieldLookup(Lookup lookup, StreamSchema.Field field, LookupValues values) {
      this.lookup = lookup;
      this.field = field;
      this.values = values;
      isAtFirstHop = lookup.firstHop() != null;
    }

    Source getSource() {
      return isAtFirstHop ? Objects.requireNonNull(lookup.firstHop()) : lookup.source();
    }

    void readKeys(List<String> keys) {
      pendingReadCount = keys.size();
      for (String key : keys) {
        if (deadline == NO_DEADLINE) {
          reads.readShared(getSource(), key, this);
        } else {
          reads.readAlone(getSource(), key, deadline, this);
        }
      }
    }

    @Override
    public boolean isAbandoned() {
      return isDone || isEnded;
    }

    @Override
    public void onFailedAttempt(String error) {
      lastError = error;
    }

    @Override
    public void onResult(ReadResult result) {
      if (isAbandoned()) {
        return;
      }
      String feature = getSource().feature();
      String error =
          result.cause() == null ? result.features().getErrors().get(feature) : result.error();
      if (error == null && result.features().getIncompleteFeatures().contains(feature)) {
        error = "the feature is incomplete";
      }
      if (result.cause() == ReadCause.FORBIDDEN) {
        values.refuseEvent(
            field.name(), describeError("a writer must be able to read it: " + error));
        finishLookup();
      } else if (error != null) {
        failLookup(error);
      } else {
        boundMillis = Math.max(boundMillis, result.stalenessBoundMillis().orElse(0));
        addValue(result.features().getValues().get(feature));
      }
    }

    private void addValue(@Nullable Object value) {
      if (isAtFirstHop) {
        isAtFirstHop = false;
        Collection<?> elements =
            value instanceof List<?> list ? list : Collections.singleton(value);
        readKeys(
            elements.stream()
                .filter(Objects::nonNull)
                .map(Object::toString)
                .filter(key -> isKey(key.getBytes(StandardCharsets.UTF_8)))
                .distinct()
                .toList());
      } else {
        pendingReadCount--;
        // A ratio of no events is NaN, which no field can hold.
        if (value != null && !(value instanceof Double number && number.isNaN())) {
          foundValues.add(value);
        }
      }
      if (pendingReadCount == 0) {
        storeValue();
      }
    }

    private void storeValue() {
      try {
        Object value = LookupArithmetic.combineValues(foundValues, lookup.function(), field.type());
        values.putValue(field.name(), value, boundMillis);
        finishLookup();
      } catch (ArithmeticException e) {
        failLookup("the value is outside the range of the field's type");
      }
    }

    void failLookup(String error) {
      values.putFailure(field.name(), describeError(error));
      finishLookup();
    }

    String describeError(String cause) {
      return "the lookup of %s from %s failed: %s"
          .formatted(field.name(), getSource().describe(), cause);
    }

    private void finishLookup() {
      isDone = true;
      if (--pendingCount == 0) {
        endTask();
      }
    }
  }

  /**
   * Creates a task that runs {@code callback} once all added lookups have an entry. At {@code
   * deadline}, that of the remaining ones is a failure.
   */
  LookupTask(Scheduler scheduler, LookupReads reads, long deadline, Runnable callback) {
    this.scheduler = scheduler;
    this.reads = reads;
    this.deadline = deadline;
    this.callback = callback;
    endTimer = scheduler.createTimeout(this::failPendingLookups);
  }

  /**
   * Starts the lookups of {@code stream} that {@code values} lacks. The callback never runs within
   * this call.
   */
  void addEvent(EncodedEvent event, StreamSchema stream, LookupValues values) {
    RecordCursor record = RecordCursor.openRecord(event.getRecords().get(0).bytes());
    for (Lookup lookup : stream.getLookups()) {
      StreamSchema.Field field = stream.fields().get(lookup.fieldIndex());
      if (lookup.isRemoved() || values.containsField(field.name())) {
        continue;
      }
      byte[] key = lookup.key().evaluate(record);
      if (key == null || !isKey(key)) {
        values.putSkipped(field.name());
        continue;
      }
      countPendingStep();
      FieldLookup fieldLookup = new FieldLookup(lookup, field, values);
      lookups.add(fieldLookup);
      fieldLookup.readKeys(List.of(new String(key, StandardCharsets.UTF_8)));
    }
  }

  /** Resolves the reference of {@code event}, and runs {@code nextStep} before the task can end. */
  void addReference(
      EncodedEvent event, StreamSchema stream, LookupValues values, Runnable nextStep) {
    countPendingStep();
    String key = RecordCursor.openRecord(event.getRecords().get(0).bytes()).decodeKey();
    searches.add(
        reads
            .getSearches()
            .startSearch(
                stream,
                key,
                values,
                () -> isEnded,
                search -> {
                  searches.remove(search);
                  if (!isEnded) {
                    nextStep.run();
                    if (--pendingCount == 0) {
                      endTask();
                    }
                  }
                }));
  }

  private void countPendingStep() {
    if (pendingCount++ == 0 && deadline != NO_DEADLINE) {
      endTimer.scheduleAt(deadline);
    }
  }

  boolean isPending() {
    return pendingCount > 0 && !isEnded;
  }

  /** Returns why the task is pending. */
  String describeWait() {
    return lookups.stream()
        .filter(lookup -> !lookup.isDone)
        .map(lookup -> lookup.describeError(lookup.lastError))
        .findFirst()
        .or(() -> searches.stream().findFirst().map(ReferenceSearches.Search::describeWait))
        .orElse("");
  }

  void cancel() {
    isEnded = true;
    endTimer.cancel();
  }

  /** No row has an empty or oversized key. */
  private static boolean isKey(byte[] key) {
    return key.length > 0 && key.length <= Limits.MAX_KEY_BYTES;
  }

  private void failPendingLookups() {
    for (FieldLookup lookup : lookups) {
      if (!lookup.isDone) {
        lookup.failLookup(lookup.lastError + "; half of the decision's timeout has passed");
      }
    }
    if (!isEnded) {
      endTask();
    }
  }

  private void endTask() {
    cancel();
    if (!scheduler.isClosed()) {
      callback.run();
    }
  }
}
