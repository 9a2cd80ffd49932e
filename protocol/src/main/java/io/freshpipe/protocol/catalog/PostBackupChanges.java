package io.freshpipe.protocol.catalog;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a restore found in its source's later catalogs about the streams with one name.
 *
 * @param names those of the fields and keys
 * @param retentionMillis the longest retention
 * @param minEventTime the earliest event time that was accepted, from the backup's time on
 * @param hasTopicChange whether a topic was added, replaced or removed. The catalogs have no
 *     offsets, so the restored cluster cannot verify that it reads every record that its source
 *     read.
 * @param isUnknown whether a cold copy was restored, which has no later catalogs
 * @param lookupInputs what the lookups and the reference read, which may lack later writes until
 *     the operator has resent them. It is null instead of empty, since the encoding of an entry
 *     without any is part of earlier restores' ids.
 */
public record PostBackupChanges(
    List<String> names,
    boolean ignoresUnknownFields,
    long retentionMillis,
    long minEventTime,
    boolean hasTopicChange,
    boolean isUnknown,
    @Nullable List<String> lookupInputs) {
  public static final PostBackupChanges UNKNOWN =
      new PostBackupChanges(
          List.of(), false, 0, Long.MAX_VALUE, false, /* isUnknown= */ true, null);

  public static final PostBackupChanges TOPIC_CHANGE =
      new PostBackupChanges(
          List.of(), false, 0, Long.MAX_VALUE, /* hasTopicChange= */ true, false, null);

  /**
   * The entry in {@link StreamSchema#sources} for {@code hasTopicChange}. Nothing reports for it,
   * so the views are stale with any topic or none. The name is valid in {@code retired_sources},
   * which is the only way in which release 0.3.0 can remove it.
   */
  public static final String SOURCE_NAME = "restore.topics";

  public static PostBackupChanges ofLookupInputs(List<String> lookupInputs) {
    return new PostBackupChanges(List.of(), false, 0, Long.MAX_VALUE, false, false, lookupInputs);
  }

  /** Also accepts the name that earlier builds of 0.4.0 have stored. */
  public static boolean isSourceName(String name) {
    return name.equals(SOURCE_NAME) || name.equals("restore:topics");
  }

  public PostBackupChanges merge(PostBackupChanges other) {
    return new PostBackupChanges(
        Stream.concat(names.stream(), other.names.stream()).distinct().toList(),
        ignoresUnknownFields || other.ignoresUnknownFields,
        Math.max(retentionMillis, other.retentionMillis),
        Math.min(minEventTime, other.minEventTime),
        hasTopicChange || other.hasTopicChange,
        isUnknown || other.isUnknown,
        lookupInputs == null && other.lookupInputs == null
            ? null
            : Stream.concat(Stream.ofNullable(lookupInputs), Stream.ofNullable(other.lookupInputs))
                .flatMap(List::stream)
                .distinct()
                .toList());
  }

  public PostBackupChanges withoutLookupInputs() {
    return new PostBackupChanges(
        names,
        ignoresUnknownFields,
        retentionMillis,
        minEventTime,
        hasTopicChange,
        isUnknown,
        null);
  }
}
