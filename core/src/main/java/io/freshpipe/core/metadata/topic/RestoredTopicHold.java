package io.freshpipe.core.metadata.topic;

import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.RetentionGrowth;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restored cluster from reading a topic until the stream accepts all that it accepted in
 * the source after the backup. Each record is read once, so those values or events would be lost. A
 * stream with lookups or a reference also waits until the operator has resent what they read.
 */
public final class RestoredTopicHold {
  private RestoredTopicHold() {}

  /**
   * Returns what {@code later} accepted from {@code timeMillis}, the backup's time, on.
   *
   * @param hasIgnoredFields whether it ignored unknown fields for a part of that time
   */
  static PostBackupChanges describeStream(
      StreamSchema later, long timeMillis, boolean hasTopicChange, boolean hasIgnoredFields) {
    List<String> lookupInputs = listLookupInputs(later);
    return new PostBackupChanges(
        listNames(later),
        hasIgnoredFields || !later.rejectsUnknownFields(),
        later.retentionMillis(),
        computeStartTime(later, timeMillis),
        hasTopicChange,
        /* isUnknown= */ false,
        lookupInputs.isEmpty() ? null : lookupInputs);
  }

  /** Returns what the reference and the lookups of {@code stream} read, such as "table cards". */
  static List<String> listLookupInputs(StreamSchema stream) {
    return Stream.concat(
            Stream.ofNullable(stream.reference()).map(reference -> "stream " + reference.stream()),
            stream.listActiveLookups().stream()
                .flatMap(lookup -> lookup.listSources().stream())
                .map(source -> (source.isTable() ? "table " : "view ") + source.name()))
        .distinct()
        .toList();
  }

  /**
   * Returns why no topic may be read into {@code stream} yet, or null. A {@code timeMillis} that is
   * too early never ends a hold.
   */
  public static @Nullable String findWaitReason(
      PostBackupChanges changes, StreamSchema stream, long timeMillis) {
    if (changes.lookupInputs() != null) {
      return "the stream's records take values from %s, which may lack the writes since the restored backup; apply any later pipeline change again, resend or backfill those writes, then run 'freshpipe accept-loss %s'"
          .formatted(String.join(" and ", changes.lookupInputs()), stream.name());
    }
    if (changes.isUnknown()) {
      return "a cold copy was restored, and records that are read without the stream's later fields, keys and settings lose their values; apply any such change again, %sthen run 'freshpipe accept-loss %s'"
          .formatted(
              listLookupInputs(stream).isEmpty()
                  ? ""
                  : "resend or backfill the later writes that its lookups or its reference read, ",
              stream.name());
    }
    List<String> missingNames = new ArrayList<>(changes.names());
    missingNames.removeAll(listNames(stream));
    String reason;
    if (!missingNames.isEmpty()) {
      reason =
          "the stream got the fields %s after the restored backup, and records that are read without them lose their values; apply the pipeline with those fields"
              .formatted(missingNames);
    } else if (changes.ignoresUnknownFields() && stream.rejectsUnknownFields()) {
      reason =
          "the stream had 'on_unknown_field: ignore' after the restored backup, and records with such a field would be invalid; apply the pipeline with that setting and keep it until the topic's source is on time";
    } else if (stream.retentionMillis() < changes.retentionMillis()) {
      reason =
          "the stream got a longer retention after the restored backup, and earlier events would be skipped; apply the pipeline with that retention";
    } else if (computeStartTime(stream, timeMillis)
        > Math.max(changes.minEventTime(), timeMillis - stream.retentionMillis())) {
      reason =
          "the stream accepted events from %s on after the restored backup, and its retention is now limited to later ones; repeat the 'finalize-upgrade' or 'drop' that ended that limit and apply the pipeline again"
              .formatted(Instant.ofEpochMilli(changes.minEventTime()));
    } else {
      return null;
    }
    return "%s, or run 'freshpipe accept-loss %s'".formatted(reason, stream.name());
  }

  /** Unlike the expiry time, this keeps the limit of an extension after {@code timeMillis}. */
  private static long computeStartTime(StreamSchema stream, long timeMillis) {
    RetentionGrowth growth = stream.retentionGrowth();
    return Math.max(
        timeMillis - stream.retentionMillis(),
        growth == null ? Long.MIN_VALUE : growth.startTime());
  }

  /** A record that has only an added key would be stored as invalid without that key. */
  private static List<String> listNames(StreamSchema stream) {
    List<String> fieldNames = stream.fields().stream().map(StreamSchema.Field::name).toList();
    return Stream.concat(
            fieldNames.stream(),
            stream.keys().stream()
                .map(key -> fieldNames.get(key.fieldIndex()) + " as the key " + key.entity()))
        .toList();
  }
}
