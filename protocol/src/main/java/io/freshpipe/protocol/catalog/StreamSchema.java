package io.freshpipe.protocol.catalog;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stream's definition. Ids start at 1. Fields and keys are only appended, so their indexes are
 * stable.
 *
 * @param eventIdField the input property that holds the event id; {@code event_id} by default
 * @param eventTimeField the input property that holds the event time; {@code event_time} by default
 * @param sources the declared producers, or empty
 * @param rejectsInvalidBatch whether one invalid Kafka record fails its whole batch
 * @param retentionHorizon replicas may delete events with an earlier event time; 0 if none may be
 *     deleted
 * @param firstHorizon the first {@code retentionHorizon} above 0, or 0
 * @param topic null if the stream never had one, and in a client's catalog
 * @param legacyOrder null in metadata from before 0.3.0, until its migration is committed
 * @param rejectsUnknownFields whether a property that is no field makes an event invalid
 * @param retentionGrowth null if the retention was never extended
 * @param minAcceptedTime the stream has never accepted an earlier event time. It is 0 if unknown,
 *     as for a stream from before feature level 4, and in a client's catalog.
 * @param retentionSuspension null if no cold copy has been restored
 * @param hasLoweredHorizon whether wrong clocks have set a horizon, so that {@code firstHorizon}
 *     does not show the stream's age
 * @param table null unless the stream is a table's, which needs feature level 5
 * @param lookups null if there is none. They need feature level 5
 * @param reference null if there is none. It needs feature level 5
 * @param windowTimeField null if the event time chooses the bucket. It needs feature level 5
 */
public record StreamSchema(
    int id,
    String name,
    long retentionMillis,
    List<Field> fields,
    List<KeyBinding> keys,
    String eventIdField,
    String eventTimeField,
    List<String> sources,
    boolean rejectsInvalidBatch,
    long retentionHorizon,
    long firstHorizon,
    @Nullable StreamTopic topic,
    @Nullable LegacyOrder legacyOrder,
    boolean rejectsUnknownFields,
    @Nullable RetentionGrowth retentionGrowth,
    long minAcceptedTime,
    @Nullable RetentionSuspension retentionSuspension,
    boolean hasLoweredHorizon,
    @Nullable TableSchema table,
    @Nullable List<Lookup> lookups,
    @Nullable StreamReference reference,
    @Nullable String windowTimeField) {
  public StreamSchema {
    lookups = lookups == null || lookups.isEmpty() ? null : List.copyOf(lookups);
  }

  /** Creates a stream with the default options. */
  public StreamSchema(
      int id,
      String name,
      long retentionMillis,
      List<Field> fields,
      List<KeyBinding> keys,
      String eventIdField,
      String eventTimeField,
      List<String> sources) {
    this(
        id,
        name,
        retentionMillis,
        fields,
        keys,
        eventIdField,
        eventTimeField,
        sources,
        false,
        0,
        0,
        null,
        LegacyOrder.NONE,
        false,
        null,
        0,
        null,
        false,
        null,
        null,
        null,
        null);
  }

  /** Returns whether a field from {@code startIndex} on holds the event's id or time. */
  public boolean hasIdentityFieldFrom(int startIndex) {
    for (int index = startIndex; index < fields.size(); index++) {
      if (isIdentityField(fields.get(index))) {
        return true;
      }
    }
    return false;
  }

  public boolean hasAddedKey() {
    return keys.stream().anyMatch(key -> key.addedTime() != 0);
  }

  /**
   * Returns how many of the first keys producers write. They write a later one only for an event
   * that has no earlier key. Rekeys end in the order of the keys.
   */
  public int countWrittenKeys() {
    int count = 0;
    while (count < keys.size()
        && (!keys.get(count).isRekeying() || keys.get(count).isInHandover())) {
      count++;
    }
    return count;
  }

  /** Returns whether the stream's writes must wait for the last copies of a rekey. */
  public boolean holdsWrites() {
    int index = countWrittenKeys();
    RekeyProgress progress = index < keys.size() ? keys.get(index).progress() : null;
    return progress != null && progress.holdsWrites();
  }

  /** Returns whether producers write a key whose rekey has not ended. */
  public boolean isInHandover() {
    return keys.get(countWrittenKeys() - 1).isInHandover();
  }

  public @Nullable KeyBinding findKey(int entityId) {
    for (KeyBinding key : keys) {
      if (key.entityId() == entityId) {
        return key;
      }
    }
    return null;
  }

  public StreamSchema withKeys(List<KeyBinding> newKeys) {
    return withFieldsAndKeys(fields, newKeys);
  }

  public StreamSchema withFieldsAndKeys(List<Field> newFields, List<KeyBinding> newKeys) {
    Copy copy = new Copy(this);
    copy.fields = newFields;
    copy.keys = newKeys;
    return copy.toSchema();
  }

  public StreamSchema withSources(List<String> newSources) {
    Copy copy = new Copy(this);
    copy.sources = List.copyOf(newSources);
    return copy.toSchema();
  }

  /**
   * Returns whether a client with an earlier schema encodes an event incompletely, although it
   * knows all of its names.
   */
  public boolean hasChangedEncoding() {
    return hasAddedKey()
        || fields.stream().anyMatch(field -> field.addedTime() != 0 && isIdentityField(field));
  }

  private boolean isIdentityField(Field field) {
    return field.name().equals(eventIdField) || field.name().equals(eventTimeField);
  }

  public StreamTopic getTopic() {
    return Objects.requireNonNullElse(topic, StreamTopic.NONE);
  }

  public StreamSchema withRetentionHorizon(long newHorizon) {
    Copy copy = new Copy(this);
    copy.retentionHorizon = newHorizon;
    copy.firstHorizon = firstHorizon == 0 ? newHorizon : firstHorizon;
    return copy.toSchema();
  }

  public StreamSchema withLegacyOrder(LegacyOrder newOrder) {
    Copy copy = new Copy(this);
    copy.legacyOrder = newOrder;
    return copy.toSchema();
  }

  public StreamSchema withTopic(StreamTopic newTopic) {
    Copy copy = new Copy(this);
    copy.topic = newTopic;
    return copy.toSchema();
  }

  public StreamSchema withRejectsUnknownFields(boolean rejects) {
    Copy copy = new Copy(this);
    copy.rejectsUnknownFields = rejects;
    return copy.toSchema();
  }

  public StreamSchema withRetention(long newRetentionMillis, @Nullable RetentionGrowth growth) {
    Copy copy = new Copy(this);
    copy.retentionMillis = newRetentionMillis;
    copy.retentionGrowth = growth;
    return copy.toSchema();
  }

  public StreamSchema withTable(TableSchema newTable) {
    Copy copy = new Copy(this);
    copy.table = newTable;
    return copy.toSchema();
  }

  public StreamSchema withLookups(List<Lookup> newLookups) {
    Copy copy = new Copy(this);
    copy.lookups = newLookups;
    return copy.toSchema();
  }

  public StreamSchema withReference(@Nullable StreamReference newReference) {
    Copy copy = new Copy(this);
    copy.reference = newReference;
    return copy.toSchema();
  }

  public StreamSchema withWindowTimeField(String field) {
    Copy copy = new Copy(this);
    copy.windowTimeField = field;
    return copy.toSchema();
  }

  /** Returns whether a lookup or the reference replaces a live event's own value of the field. */
  public boolean isFilled(int fieldIndex) {
    return isLookedUp(fieldIndex) || (reference != null && reference.fillsField(fieldIndex));
  }

  /** Returns the names of the tables, views and stream that a live write reads. */
  public List<String> listReadNames() {
    return Stream.concat(
            listActiveLookups().stream()
                .flatMap(lookup -> lookup.listSources().stream())
                .map(Lookup.Source::name),
            Stream.ofNullable(reference).map(StreamReference::stream))
        .toList();
  }

  /** Returns the lookups, with the removed ones. */
  public List<Lookup> getLookups() {
    return Objects.requireNonNullElse(lookups, List.of());
  }

  public List<Lookup> listActiveLookups() {
    return getLookups().stream().filter(lookup -> !lookup.isRemoved()).toList();
  }

  public boolean hasActiveLookups() {
    return lookups != null && lookups.stream().anyMatch(lookup -> !lookup.isRemoved());
  }

  /** Returns the lookup that has its value or its failure in the field, or null. */
  public @Nullable Lookup findLookup(int fieldIndex) {
    for (Lookup lookup : getLookups()) {
      if (lookup.fieldIndex() == fieldIndex || lookup.failureFieldIndex() == fieldIndex) {
        return lookup;
      }
    }
    return null;
  }

  /**
   * Returns the boolean field that is true if the lookup of a field failed, in this event or in the
   * one that it was copied from; or {@link Lookup#NO_FAILURE_INDEX}.
   */
  public int findFailureIndex(int fieldIndex) {
    for (StreamReference.Copy copy :
        reference == null ? List.<StreamReference.Copy>of() : reference.copies()) {
      if (copy.fieldIndex() == fieldIndex) {
        return copy.failureFieldIndex();
      }
    }
    Lookup lookup = findLookup(fieldIndex);
    return lookup != null && lookup.fieldIndex() == fieldIndex
        ? lookup.failureFieldIndex()
        : Lookup.NO_FAILURE_INDEX;
  }

  public boolean isLookedUp(int fieldIndex) {
    return findLookup(fieldIndex) != null;
  }

  public boolean isTable() {
    return table != null;
  }

  public StreamSchema withMinAcceptedTime(long time) {
    return withRetentionState(
        retentionHorizon, firstHorizon, time, retentionSuspension, hasLoweredHorizon);
  }

  public StreamSchema withRetentionSuspension(@Nullable RetentionSuspension suspension) {
    return withRetentionState(
        retentionHorizon, firstHorizon, minAcceptedTime, suspension, hasLoweredHorizon);
  }

  /**
   * Replaces a horizon that wrong clocks have set. They may also have set {@code minAcceptedTime},
   * which shows that the stream is from feature level 4.
   */
  public StreamSchema lowerHorizon(long newHorizon) {
    return withRetentionState(
        newHorizon, firstHorizon, 0, retentionSuspension, hasLoweredHorizon || minAcceptedTime > 0);
  }

  /**
   * Resets the horizon of a stream whose expired events, if any, are in {@link #getExpiredRecords}.
   *
   * @param time the new {@code minAcceptedTime}
   */
  public StreamSchema restartRetention(long time) {
    return withRetentionState(0, 0, time, retentionSuspension, hasLoweredHorizon);
  }

  private StreamSchema withRetentionState(
      long horizon,
      long newFirstHorizon,
      long newMinAcceptedTime,
      @Nullable RetentionSuspension suspension,
      boolean isLowered) {
    Copy copy = new Copy(this);
    copy.retentionHorizon = horizon;
    copy.firstHorizon = newFirstHorizon;
    copy.minAcceptedTime = Math.max(0, newMinAcceptedTime);
    copy.retentionSuspension = suspension;
    copy.hasLoweredHorizon = isLowered;
    return copy.toSchema();
  }

  public ExpiredRecords getExpiredRecords() {
    ExpiredRecords expired = retentionGrowth == null ? null : retentionGrowth.expiredRecords();
    return Objects.requireNonNullElse(expired, ExpiredRecords.NONE);
  }

  /** Returns the highest horizon that any replica may have applied. */
  public long computeMaxHorizon() {
    return Math.max(retentionHorizon, getExpiredRecords().computeEndTime());
  }

  /** Returns false while the horizon is known to precede every accepted event. */
  public boolean mayHaveExpiredEvents() {
    return retentionHorizon > minAcceptedTime;
  }

  /**
   * Returns whether no event has expired, and none would under a horizon for {@code timeMillis}.
   */
  public boolean retainsAllEventsAt(long timeMillis) {
    long ageMillis = computeExpiryTime(timeMillis) - minAcceptedTime;
    return minAcceptedTime > 0
        && !mayHaveExpiredEvents()
        && ageMillis >= 0
        && ageMillis <= computeHorizonMarginMillis();
  }

  /** Returns the oldest event time that is retained, and accepted, at {@code timeMillis}. */
  public long computeExpiryTime(long timeMillis) {
    return timeMillis
        - (retentionGrowth == null
            ? retentionMillis
            : retentionGrowth.limitRetention(retentionMillis, timeMillis));
  }

  /** Returns whether the stream has this retention, or had it before an extension. */
  public boolean hasHadRetention(long millis) {
    return millis == retentionMillis
        || (retentionGrowth != null && retentionGrowth.formerMillis().contains(millis));
  }

  /** Returns the least time by which the horizon trails the oldest event that can be accepted. */
  public long computeHorizonMarginMillis() {
    return retentionMillis / 30;
  }

  /** Returns the error message for a source that is not in {@link #sources}. */
  public String describeUndeclaredSource(String source) {
    return "stream '"
        + name
        + "' does not declare source '"
        + source
        + "'; its sources are "
        + sources
        + "; add it to 'sources' in the pipeline file";
  }

  /**
   * A named, nullable column.
   *
   * @param addedTime the cluster time at which an existing stream gained the field. It is 0 for the
   *     stream's first fields, for those that release 0.1.0 added, and in a client's catalog.
   * @param propagatedTime an event that was accepted before it may have been encoded without the
   *     field. It is {@link #PROPAGATING} until that is known, and 0 before feature level 4.
   */
  public record Field(String name, FieldType type, long addedTime, long propagatedTime) {
    public static final long PROPAGATING = Long.MAX_VALUE;

    public Field(String name, FieldType type) {
      this(name, type, 0);
    }

    public Field(String name, FieldType type, long addedTime) {
      this(name, type, addedTime, 0);
    }

    public Field withPropagatedTime(long time) {
      return new Field(name, type, addedTime, time);
    }

    /** Returns whether an event that was accepted at {@code acceptedTime} cannot have lost it. */
    public boolean isStoredAt(long acceptedTime) {
      return Math.max(addedTime, propagatedTime) <= acceptedTime;
    }
  }

  /**
   * Names the field that holds an entity's key. Entity ids are cluster-wide and start at 1.
   *
   * @param addedTime the cluster time at which an existing stream gained the key, or 0
   * @param rekeyedTime the cluster time from which an added key has had all earlier events, and
   *     producers write it; or 0
   * @param progress null unless those events are being copied. A client's catalog has only that of
   *     a handover
   * @param keepsEmptyValue whether an added key's empty string is stored also in an event that has
   *     no earlier key. It needs feature level 4
   * @param nextErasureId the id that separates the erasures before the key's addition from the
   *     later ones. It is 0 for a key from before feature level 4, and in a client's catalog
   * @param roundsToSeconds whether exactly the copies with a rounded log append time have a whole
   *     second. It is false for a key from before feature level 5, and in a client's catalog
   */
  public record KeyBinding(
      int entityId,
      String entity,
      int fieldIndex,
      long addedTime,
      long rekeyedTime,
      @Nullable RekeyProgress progress,
      boolean keepsEmptyValue,
      long nextErasureId,
      boolean roundsToSeconds) {
    public KeyBinding(int entityId, String entity, int fieldIndex) {
      this(entityId, entity, fieldIndex, 0, 0, null);
    }

    public KeyBinding(
        int entityId,
        String entity,
        int fieldIndex,
        long addedTime,
        long rekeyedTime,
        @Nullable RekeyProgress progress) {
      this(entityId, entity, fieldIndex, addedTime, rekeyedTime, progress, false, 0, false);
    }

    /** Returns the key as of feature level 4. */
    public KeyBinding withKeptEmptyValue() {
      return new KeyBinding(
          entityId,
          entity,
          fieldIndex,
          addedTime,
          rekeyedTime,
          progress,
          addedTime != 0,
          nextErasureId,
          roundsToSeconds);
    }

    public KeyBinding withRoundedSeconds() {
      return new KeyBinding(
          entityId,
          entity,
          fieldIndex,
          addedTime,
          rekeyedTime,
          progress,
          keepsEmptyValue,
          nextErasureId,
          true);
    }

    /**
     * Returns the lowest id of a batch of erasures that searches the key. Erasure ids can be ahead
     * of the cluster time, so {@code addedTime} alone does not exclude the earlier batches.
     */
    public long computeMinBatchId() {
      return addedTime == 0 ? 0 : Math.max(addedTime, nextErasureId);
    }

    /** Returns whether the key still lacks some of the stream's events. */
    public boolean isRekeying() {
      return addedTime != 0 && rekeyedTime == 0;
    }

    public boolean isInHandover() {
      return progress != null && progress.isHandover();
    }

    public boolean hasSameDefinition(KeyBinding other) {
      return entityId == other.entityId
          && entity.equals(other.entity)
          && fieldIndex == other.fieldIndex;
    }

    public KeyBinding withRekeyState(long newRekeyedTime, @Nullable RekeyProgress newProgress) {
      return new KeyBinding(
          entityId,
          entity,
          fieldIndex,
          addedTime,
          newRekeyedTime,
          newProgress,
          keepsEmptyValue,
          nextErasureId,
          roundsToSeconds);
    }
  }

  /** The components that can change, for the methods that return a changed stream. */
  private static final class Copy {
    private final StreamSchema original;
    long retentionMillis;
    List<Field> fields;
    List<KeyBinding> keys;
    List<String> sources;
    long retentionHorizon;
    long firstHorizon;
    @Nullable StreamTopic topic;
    @Nullable LegacyOrder legacyOrder;
    boolean rejectsUnknownFields;
    @Nullable RetentionGrowth retentionGrowth;
    long minAcceptedTime;
    @Nullable RetentionSuspension retentionSuspension;
    boolean hasLoweredHorizon;
    @Nullable TableSchema table;
    @Nullable List<Lookup> lookups;
    @Nullable StreamReference reference;
    @Nullable String windowTimeField;

    Copy(StreamSchema original) {
      this.original = original;
      retentionMillis = original.retentionMillis;
      fields = original.fields;
      keys = original.keys;
      sources = original.sources;
      retentionHorizon = original.retentionHorizon;
      firstHorizon = original.firstHorizon;
      topic = original.topic;
      legacyOrder = original.legacyOrder;
      rejectsUnknownFields = original.rejectsUnknownFields;
      retentionGrowth = original.retentionGrowth;
      minAcceptedTime = original.minAcceptedTime;
      retentionSuspension = original.retentionSuspension;
      hasLoweredHorizon = original.hasLoweredHorizon;
      table = original.table;
      lookups = original.lookups;
      reference = original.reference;
      windowTimeField = original.windowTimeField;
    }

    StreamSchema toSchema() {
      return new StreamSchema(
          original.id,
          original.name,
          retentionMillis,
          fields,
          keys,
          original.eventIdField,
          original.eventTimeField,
          sources,
          original.rejectsInvalidBatch,
          retentionHorizon,
          firstHorizon,
          topic,
          legacyOrder,
          rejectsUnknownFields,
          retentionGrowth,
          minAcceptedTime,
          retentionSuspension,
          hasLoweredHorizon,
          table,
          lookups,
          reference,
          windowTimeField);
    }
  }
}
